#include "rpc/cards/courier.h"

#include <algorithm>
#include <array>
#include <condition_variable>
#include <random>
#include <utility>

#include "base/check.h"

namespace tallyfold {
namespace {

using namespace std::chrono_literals;
using links::FrameKind;
using links::Strand;

constexpr Duration kPatience = 2s;
// A client asks this many members at once, and the next ones only if none of them answers.
constexpr std::size_t kAskedAtOnce = 4;
// Once one has answered, it waits this long for any that knows more.
constexpr Duration kGrace = 100ms;

class Answerer final : public Strand::Owner {
 public:
  explicit Answerer(std::function<Result<std::string>(std::string_view)> answer)
      : answer_(std::move(answer)) {}

  Status OnSecured(Strand& /*strand*/) override { return {}; }
  Status OnFrame(Strand& strand, FrameKind /*kind*/, std::string_view body) override {
    if (!answer_) return Error(Code::kInvalid, "a connection carries one question");
    TF_ASSIGN(const std::string answer, std::exchange(answer_, nullptr)(body));
    strand.Send(FrameKind::kWelcome, answer);
    return {};
  }

 private:
  std::function<Result<std::string>(std::string_view)> answer_;
};

// Owns a strand to each of a host's addresses, and takes the first answer.
class Asker final : public Strand::Owner {
 public:
  Asker(std::string question, std::size_t strands, Courier::Done done)
      : question_(std::move(question)), strands_(strands), done_(std::move(done)) {}

  Status OnSecured(Strand& strand) override {
    if (strand.socket().protocol() != kCardProtocol) {
      return Error(Code::kUnavailable, "it knows nothing of cards");
    }
    strand.Send(FrameKind::kHello, question_);
    return {};
  }
  Status OnFrame(Strand& /*strand*/, FrameKind /*kind*/, std::string_view body) override {
    if (done_) std::exchange(done_, nullptr)(std::string(body));
    return Error(Code::kCancelled, "the question has been answered");
  }
  void OnClosed(Strand& /*strand*/, const Status& reason) override { OnFailure(reason); }
  void OnFailure(const Status& reason) {
    if (--strands_ == 0 && done_) std::exchange(done_, nullptr)(reason);
  }

 private:
  const std::string question_;
  std::size_t strands_;
  Courier::Done done_;
};

// The member's own comes first.
std::vector<std::string> AddressesToAsk(const Endpoint& sought) {
  std::vector<std::string> addresses = {Current(sought).address};
  for (const Member& member : sought.cards->Members()) {
    if (member.role != Role::kFollower && member.endpoint.name != sought.name) {
      addresses.push_back(member.endpoint.address);
    }
  }
  std::shuffle(addresses.begin() + 1, addresses.end(), std::mt19937(std::random_device()()));
  return addresses;
}

}  // namespace

std::shared_ptr<Strand::Owner> NewCardAnswerer(
    std::function<Result<std::string>(std::string_view question)> answer) {
  return std::make_shared<Answerer>(std::move(answer));
}

Courier::Courier(Runtime& runtime)
    : tls_(TlsContext::Side::kDialling, {}, std::array{kCardProtocol}), loop_("courier", runtime) {}

void Courier::Ask(const std::string& address, std::string question, Done done) {
  loop_.Post(
      [this, found = Resolve(address), question = std::move(question), done = std::move(done)] {
        if (!found.ok()) return done(found.status());
        const auto asker = std::make_shared<Asker>(question, found->size(), done);
        for (const SocketAddress& one : *found) {
          Result<Socket> socket = Socket::Dial(one, tls_);
          if (!socket.ok()) {
            asker->OnFailure(socket.status());
            continue;
          }
          const auto strand = std::make_shared<Strand>(loop_, *std::move(socket), asker);
          strand->Start();
          loop_.After(kPatience,
                      [strand] { strand->Close(Error(Code::kUnavailable, "no answer in time")); });
        }
      });
}

void SeekCard(const Endpoint& endpoint) {
  if (!endpoint.cards || !endpoint.cards->TakeTurnToSeek(endpoint.name)) return;
  const std::vector<std::string> addresses = AddressesToAsk(endpoint);
  const std::string question = endpoint.cards->Question({}, endpoint.name);
  const auto deadline = std::chrono::steady_clock::now() + kPatience;
  std::mutex mutex;  // Guards the next two.
  std::size_t ended = 0;
  bool answered = false;
  std::condition_variable changed;
  const auto done = [&](const Result<std::string>& answer) {
    if (answer.ok()) endpoint.cards->TakeAnswer(*answer);
    const std::lock_guard lock(mutex);
    ++ended;
    answered = answered || answer.ok();
    changed.notify_all();
  };
  const std::unique_ptr<Runtime> runtime = NewRealRuntime();
  Courier courier(*runtime);
  for (std::size_t asked = 0; asked < addresses.size();) {
    const std::size_t end = std::min(asked + kAskedAtOnce, addresses.size());
    while (asked < end) courier.Ask(addresses[asked++], question, done);
    std::unique_lock lock(mutex);
    if (!changed.wait_until(lock, deadline, [&] { return answered || ended == asked; })) return;
    if (!answered) continue;
    changed.wait_for(lock, kGrace, [&] { return ended == asked; });
    return;
  }
}

}  // namespace tallyfold
