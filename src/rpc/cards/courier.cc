#include "rpc/cards/courier.h"

#include <algorithm>
#include <array>
#include <condition_variable>
#include <map>
#include <random>
#include <utility>

#include "base/check.h"
#include "rpc/links/lane.h"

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
// For news that a client cannot do without.
constexpr Duration kLongPatience = 10s;
constexpr std::size_t kMostBytes = kMaxHandoverBytes + 2 * links::kMaxPieceBytes;

void SendInPieces(Strand& strand, std::string_view bytes, FrameKind last) {
  for (; bytes.size() > links::kMaxPieceBytes; bytes.remove_prefix(links::kMaxPieceBytes)) {
    strand.Send(FrameKind::kPiece, bytes.substr(0, links::kMaxPieceBytes));
  }
  strand.Send(last, bytes);
}

class Answerer final : public Strand::Owner {
 public:
  explicit Answerer(std::function<Result<std::string>(std::string_view)> answer)
      : answer_(std::move(answer)) {}

  Status OnSecured(Strand& /*strand*/) override { return {}; }
  Status OnFrame(Strand& strand, FrameKind kind, std::string_view body) override {
    if (!answer_) return Error(Code::kInvalid, "a connection carries one question");
    if (question_.append(body).size() > kMostBytes)
      return Error(Code::kInvalid, "the question is too long");
    if (kind == FrameKind::kPiece) return {};
    TF_ASSIGN(const std::string answer,
              std::exchange(answer_, nullptr)(std::exchange(question_, {})));
    SendInPieces(strand, answer, FrameKind::kWelcome);
    return {};
  }

 private:
  std::function<Result<std::string>(std::string_view)> answer_;
  std::string question_;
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
    SendInPieces(strand, question_, FrameKind::kHello);
    return {};
  }
  Status OnFrame(Strand& strand, FrameKind kind, std::string_view body) override {
    std::string& answer = answers_[&strand].append(body);
    if (answer.size() > kMostBytes) return Error(Code::kCorrupt, "the answer is too long");
    if (kind == FrameKind::kPiece) return {};
    if (done_) std::exchange(done_, nullptr)(std::move(answer));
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
  std::map<const Strand*, std::string> answers_;
};

// Followers come last, since they need not be reachable.
std::vector<std::string> AddressesToAsk(const CardBook& book, std::string_view first) {
  std::vector<Member> members = book.Members();
  std::ranges::shuffle(members, std::mt19937(std::random_device()()));
  std::ranges::stable_sort(members, {}, [&](const Member& member) {
    return std::pair(member.endpoint.name != first, member.role == Role::kFollower);
  });
  std::vector<std::string> addresses;
  for (const Member& member : members) {
    if (!member.endpoint.address.empty()) addresses.push_back(member.endpoint.address);
  }
  return addresses;
}

// Asks a few members at a time, until one has answered and `is_enough` holds.
bool Seek(CardBook& book, const std::string& first, Duration patience,
          const std::function<bool()>& is_enough) {
  const std::vector<std::string> addresses = AddressesToAsk(book, first);
  const auto deadline = std::chrono::steady_clock::now() + patience;
  std::mutex mutex;  // Guards the next two.
  std::size_t ended = 0;
  bool answered = false;
  std::condition_variable changed;
  const auto done = [&](bool has_answered) {
    const std::lock_guard lock(mutex);
    ++ended;
    answered = answered || has_answered;
    changed.notify_all();
  };
  const auto is_over = [&] { return answered && is_enough(); };
  const std::unique_ptr<Runtime> runtime = NewRealRuntime();
  Courier courier(*runtime);
  for (std::size_t asked = 0; asked < addresses.size();) {
    const std::size_t end = std::min(asked + kAskedAtOnce, addresses.size());
    while (asked < end) courier.Consult(addresses[asked++], book, {}, first, done);
    std::unique_lock lock(mutex);
    // A name may take longer than a connection, and must not keep the next members from being
    // asked.
    const auto next_turn = std::min(deadline, std::chrono::steady_clock::now() + kPatience);
    changed.wait_until(lock, asked < addresses.size() ? next_turn : deadline,
                       [&] { return is_over() || ended == asked; });
    if (std::chrono::steady_clock::now() >= deadline) break;
    if (!is_over()) continue;
    changed.wait_for(lock, kGrace, [&] { return ended == asked; });
    break;
  }
  const std::lock_guard lock(mutex);
  return answered;
}

}  // namespace

std::shared_ptr<Strand::Owner> NewCardAnswerer(
    std::function<Result<std::string>(std::string_view question)> answer) {
  return std::make_shared<Answerer>(std::move(answer));
}

Courier::Courier(Runtime& runtime, Of whom)
    : whom_(whom),
      tls_(TlsContext::Side::kDialling, {}, std::array{kCardProtocol}),
      loop_("courier", runtime) {}

void Courier::Ask(const std::string& address, std::string question, Done done) {
  lookups_.Start(address, [this, question = std::move(question),
                           done = std::move(done)](const Lookups::Found& found) {
    loop_.Post([this, found, question, done] { Dial(found, question, done); });
  });
}

void Courier::Dial(const Lookups::Found& found, const std::string& question, const Done& done) {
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
}

void Courier::Consult(const std::string& address, CardBook& book, const std::vector<Card>& offered,
                      const std::string& first, const std::function<void(bool)>& done) {
  const Epoch known = book.epoch();
  Ask(address, book.Question(offered, first), [=, this, &book](const Result<std::string>& answer) {
    if (!answer.ok()) return done(false);
    const std::optional<Epoch> theirs = book.TakeAnswer(*answer);
    if (book.epoch() != known) return Consult(address, book, offered, first, done);
    if (whom_ == Of::kClient || !theirs || *theirs >= known) return done(true);
    // Only with the handovers can it take the card of a validator that joined by them.
    Tell(address, book, *theirs, [=, this, &book](bool is_level) {
      if (!is_level) return done(false);
      Ask(address, book.Question(offered, first),
          [done](const Result<std::string>& taken) { done(taken.ok()); });
    });
  });
}

void Courier::Tell(const std::string& address, CardBook& book, Epoch known,
                   const std::function<void(bool)>& done) {
  Ask(address, book.Notice(known), [=, this, &book](const Result<std::string>& answer) {
    const std::optional<Epoch> reached = answer.ok() ? book.TakeAnswer(*answer) : std::nullopt;
    if (!reached || *reached <= known) return done(false);
    *reached < book.epoch() ? Tell(address, book, *reached, done) : done(true);
  });
}

void SeekCard(const Endpoint& endpoint) {
  if (!endpoint.cards || !endpoint.cards->TakeTurnToSeek(endpoint.name)) return;
  Seek(*endpoint.cards, endpoint.name, kPatience, [] { return true; });
}

bool SeekNews(CardBook& book, const std::function<bool()>& is_enough) {
  if (is_enough) return Seek(book, "", kLongPatience, is_enough);
  return Seek(book, "", kPatience, [] { return true; });
}

}  // namespace tallyfold
