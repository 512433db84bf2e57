#include "rpc/client/client.h"

#include <algorithm>
#include <map>
#include <ranges>
#include <set>

#include "base/check.h"
#include "replica/replica.h"
#include "rpc/cards/courier.h"
#include "rpc/client/attempts.h"
#include "rpc/client/channel.h"
#include "rpc/errors.h"

namespace tallyfold {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

constexpr Duration kRestartAllowance = 2s;

// An answer is late after twice the usual time, within these bounds, and more for a large request.
constexpr Duration kLeastLateness = 100ms;
constexpr Duration kFirstLateness = 500ms;
constexpr Duration kLatenessPerByte = 250ns;
// More would only add to the load of a network that is slow everywhere.
constexpr std::size_t kMostAttemptsAtOnce = 1 + Hedges::kMostScouts;
// When this many nodes are overloaded the network is, and each further one is asked after a pause.
constexpr std::size_t kRefusalsOfAnOverload = 2;
// After this many attempts in a row have run out of time, they may be crowding one thin link.
constexpr std::size_t kSilencesOfACrowd = 2;
// A copy of so large a request fills such a link long after it is given up. So it gets one second
// copy at most, and none once an attempt is lost.
constexpr std::size_t kLargeRequestBytes = 1 << 20;
// A node is silent after this many times what its pings take, and this share of an attempt's time.
constexpr int kPingsOfSilence = 3;
constexpr int kAttemptPerSilence = 50;
// It then looks this often for another that answers, and pings so many.
constexpr Duration kLookGap = 20ms;
constexpr std::size_t kWitnesses = 3;

enum class Prospect : std::uint8_t {
  kFinal,      // Every honest node would say the same, so a second node's word is enough.
  kElsewhere,  // Another node may do better, but this one will not.
  kLater,      // This node or another may do better in a moment.
};

Prospect ProspectOf(Code code) {
  switch (code) {
    case Code::kOk:
    case Code::kInvalid:
    case Code::kNotFound:
    case Code::kExists:
      return Prospect::kFinal;
    case Code::kNotReady:
    case Code::kUnavailable:
    case Code::kOverloaded:
    case Code::kCancelled:
    case Code::kDiskFull:
    case Code::kIo:
      return Prospect::kLater;
    default:
      return Prospect::kElsewhere;
  }
}

// These are no sign that a node is unwell.
bool IsAboutTheLedger(Code code) {
  return code == Code::kNotYetCommitted || code == Code::kPruned ||
         ProspectOf(code) == Prospect::kFinal;
}

// These say nothing of any other node, and asking again would not change them.
bool IsOwnRefusal(Code code) { return code == Code::kPruned || code == Code::kDenied; }

// Whatever kept a reply from being proved, it is no refusal of the request.
Status AsFailedCheck(const Status& error) {
  if (error.code() == Code::kNotYetCommitted) return {Code::kUnavailable, error.message()};
  return ProspectOf(error.code()) == Prospect::kFinal ? Status(Code::kCorrupt, error.message())
                                                      : error;
}

bool IsConnecting(grpc_connectivity_state state) {
  return state == GRPC_CHANNEL_IDLE || state == GRPC_CHANNEL_CONNECTING;
}

struct Answer {
  Status status;
  bool connected = false;
  bool had_no_effect = false;
  bool from_node = false;
  Clock::time_point at{};
};

Answer AnswerOf(const Endpoint& node, const grpc::Status& reported) {
  const Status status = FromGrpc(reported);
  if (!FailedToConnect(reported)) {
    return {status.During(node.name), true, IsFromNode(reported) && OrderedNothing(status.code()),
            IsFromNode(reported)};
  }
  const Endpoint current = Current(node);
  if (const Result<Validity> validity = ValidityOf(current.certificate); validity.ok()) {
    const Status dates = validity->Check().During("cannot reach " + node.name);
    if (!dates.ok()) return {Status(Code::kUnavailable, dates.message()), false, true};
  }
  // gRPC's account is a chain of causes, of which only the last is of use.
  const std::size_t last = status.message().rfind(": ");
  return {Error(Code::kUnavailable, "cannot reach {} at {}{}", node.name, current.address,
                last == std::string::npos ? "" : status.message().substr(last)),
          false, true};
}

}  // namespace

// One request's way round the nodes.
class Client::Tour {
 public:
  Tour(Client& client, const Errand& errand, Epoch epoch, Clock::time_point give_up_at)
      : client_(client),
        options_(client.options_),
        errand_(errand),
        epoch_(epoch),
        channels_(client.channels_),
        give_up_at_(give_up_at) {
    const auto heard = std::ranges::find(options_.nodes, errand.manner.heard, &Endpoint::name);
    if (!errand.manner.heard.empty() && heard != options_.nodes.end()) {
      failures_[heard - options_.nodes.begin()].status = {Code::kDenied, "no other node is known"};
    }
    BeginRound();
  }
  Tour(const Tour&) = delete;
  ~Tour() { options_.hedges->ReturnScouts(scouts_); }

  Verdict Run() {
    for (;;) {
      if (Clock::now() >= look_at_) LookForSilence();
      if (Clock::now() >= start_at_) StartNext();
      if (start_at_ == kNever && attempts_.size() == 0) {
        return {Conclusion(), in_doubt_, Count(std::mem_fn(&Answer::from_node)) > 0};
      }
      const std::optional<Attempts::Ended> ended = attempts_.Await(std::min(start_at_, look_at_));
      if (!ended) continue;
      silent_.erase(ended->node);
      Answer answer = AnswerOf(options_.nodes[ended->node], ended->status);
      if (answer.status.ok() || answer.from_node)
        options_.liveness->NoteAnswer(options_.nodes[ended->node], Clock::now());
      if (answer.status.ok() && Accept(*ended, answer))
        return {{}, in_doubt_ || attempts_.size() > 0};
      in_doubt_ = in_doubt_ || !answer.had_no_effect;
      NoteFailure(*ended, std::move(answer));
      if (Count(IsFinal) > 1) return {Conclusion(), in_doubt_ || attempts_.size() > 0};
    }
  }

 private:
  static constexpr Clock::time_point kNever = Clock::time_point::max();

  void BeginRound() {
    round_ = options_.ranking->Order(options_.nodes, client_.current_, Clock::now());
    std::ranges::reverse(round_);
    std::erase_if(round_, [this](std::size_t node) {
      const auto failure = failures_.find(node);
      return attempts_.contains(node) ||
             (failure != failures_.end() && HasSaidAll(failure->second));
    });
  }

  void StartNext() {
    const Clock::time_point now = Clock::now();
    const bool patient = options_.patience > 0s;
    start_at_ = kNever;
    if ((started_ && patient && now > give_up_at_) || attempts_.size() >= MostAtOnce()) return;
    if (round_.empty()) {
      if (!IsWorthAnotherRound(now)) return;
      Pause(now);
      return BeginRound();
    }
    if (AwaitsOwnConnection() || (attempts_.size() > scouts_ + silent_.size() && !MayCopy())) {
      start_at_ = now + Lateness() / 2;
      return;
    }
    if (attempts_.size() > 0 && !silent_.contains(attempted_)) PreferLiveNode();
    attempted_at_ = now;
    was_overtaken_ = false;

    const std::size_t node = attempted_ = round_.back();
    round_.pop_back();
    cards_known_[node] = CardsKnown(node);
    if (options_.ranking->HasFailedSince(options_.nodes[node],
                                         std::exchange(client_.asked_at_[node], now)))
      channels_.erase(node);
    const Channel channel = ChannelTo(node);
    if (std::exchange(started_, true)) ++client_.retries_;
    const Duration left = std::max<Duration>(give_up_at_ - now, options_.attempt_timeout / 4);
    attempts_.Start(node, patient ? std::min(timeout_, left) : timeout_,
                    [this, node, channel](grpc::ClientContext& context) {
                      grpc::Status status = errand_.send(node, channel, context);
                      if (FailedToConnect(status)) SeekCard(options_.nodes[node]);
                      return status;
                    });
    if (!errand_.manner.hedge || !options_.hedge) return;
    start_at_ = now + Lateness();
    if (errand_.bytes < kLargeRequestBytes) look_at_ = now + Liveness::kQuiet;
  }

  const Channel& ChannelTo(std::size_t node) {
    Channel& channel = channels_[node];
    if (!channel) channel = OpenChannel(options_.nodes[node], options_.identity);
    return channel;
  }

  // The request goes on at once if the latest attempt's node answers no ping, and another does.
  // Without such a witness, it may be this client that is starved or cut off.
  void LookForSilence() {
    const Clock::time_point now = Clock::now();
    look_at_ = kNever;
    if (!attempts_.contains(attempted_) || round_.empty()) return;
    const Endpoint& node = options_.nodes[attempted_];
    Liveness& liveness = *options_.liveness;
    // A handshake is slow on a busy machine, and a copy would need another.
    const bool is_connected = ChannelTo(attempted_)->GetState(false) == GRPC_CHANNEL_READY;
    if (is_connected) PingIfDue(attempted_, now);
    const std::optional<Liveness::Silence> silence = liveness.SilenceOf(node);
    if (!silence) {
      look_at_ =
          std::max(liveness.NextPing(node), now + (is_connected ? kLookGap : Liveness::kQuiet));
      return;
    }
    const Duration patience =
        std::max(Liveness::kQuiet, options_.attempt_timeout / kAttemptPerSilence) +
        kPingsOfSilence * silence->usual + kLatenessPerByte * errand_.bytes;
    const Clock::time_point halfway = silence->since + patience / 2;
    look_at_ = std::clamp(halfway, now + kLookGap, now + Liveness::kQuiet);
    if (now < halfway) return;

    const auto witness = std::find_if(round_.rbegin(), round_.rend(), [&](std::size_t other) {
      return liveness.WasHeardSince(options_.nodes[other], silence->since);
    });
    if (witness == round_.rend()) {
      for (const std::size_t other : round_ | std::views::reverse | std::views::take(kWitnesses))
        PingIfDue(other, now);
    } else if (now >= silence->since + patience) {
      std::rotate(round_.rbegin(), witness, std::next(witness));
      options_.ranking->NoteSlow(node, now);
      silent_.insert(attempted_);
      start_at_ = now;
      look_at_ = kNever;
    }
  }

  void PingIfDue(std::size_t node, Clock::time_point now) {
    while (pings_.Await(now)) {
    }
    if (pings_.contains(node) || !options_.liveness->BeginPing(options_.nodes[node], now)) return;
    pings_.Start(node, timeout_,
                 [this, node, channel = ChannelTo(node)](grpc::ClientContext& context) {
                   const bool was_answered = Ping(channel, context);
                   options_.liveness->EndPing(options_.nodes[node], was_answered, Clock::now());
                   return grpc::Status::OK;
                 });
  }

  void Pause(Clock::time_point now) {
    start_at_ = now + pause_;
    pause_ = std::min<Duration>(2 * pause_, 250ms);
  }

  // A node that answers later requests is not what holds this one up.
  bool IsWellSince(std::size_t node, Clock::time_point time) const {
    return options_.ranking->HasAnsweredSince(options_.nodes[node], time);
  }

  // A copy would need a connection too, and on a busy machine would only slow this one down.
  bool AwaitsOwnConnection() const {
    return attempts_.contains(attempted_) && IsWellSince(attempted_, attempted_at_) &&
           IsConnecting(channels_.at(attempted_)->GetState(/*try_to_connect=*/false));
  }

  // When a pause of the ledger ends, answers come in any order. So it looks twice.
  bool MayCopy() {
    Hedges& hedges = *options_.hedges;
    if (std::exchange(was_overtaken_, hedges.IsOvertaken(attempted_at_))) return true;
    if (!hedges.TakeScout()) return false;
    ++scouts_;
    return true;
  }

  // Nodes often die together, and a copy that went to another of them would wait as long again.
  void PreferLiveNode() {
    const auto live = std::find_if(round_.rbegin(), round_.rend(),
                                   [this](std::size_t node) { return IsWellSince(node, began_); });
    if (live != round_.rend()) std::rotate(round_.rbegin(), live, std::next(live));
  }

  std::uint64_t CardsKnown(std::size_t node) const {
    const std::shared_ptr<CardBook>& cards = options_.nodes[node].cards;
    return cards ? cards->changes() : 0;
  }

  std::size_t MostAtOnce() const {
    if (errand_.bytes >= kLargeRequestBytes) return in_doubt_ ? 1 : 2;
    return silences_ >= kSilencesOfACrowd ? 1 : kMostAttemptsAtOnce;
  }

  Duration Lateness() const {
    Duration late = client_.usual_ ? std::max(2 * *client_.usual_, kLeastLateness) : kFirstLateness;
    if (options_.patience > 0s) late = std::min<Duration>(late, options_.patience / 4);
    return late + kLatenessPerByte * errand_.bytes;
  }

  // How many nodes last failed in such a way.
  template <typename Predicate>
  std::size_t Count(Predicate is_such) const {
    return std::ranges::count_if(failures_, [&](const auto& each) { return is_such(each.second); });
  }

  std::size_t CountOf(Code code) const {
    return Count([code](const Answer& answer) { return answer.status.code() == code; });
  }

  static bool IsFinal(const Answer& answer) {
    return ProspectOf(answer.status.code()) == Prospect::kFinal;
  }

  static bool HasSaidAll(const Answer& answer) {
    return IsFinal(answer) || IsOwnRefusal(answer.status.code());
  }

  bool IsRefused() const {
    const bool one_is_enough =
        errand_.manner.refusal_is_doubt || Count(HasSaidAll) == options_.nodes.size();
    return Count(IsFinal) >= (one_is_enough ? 1U : 2U);
  }

  // A few nodes may only be behind, and so is one that lacks what another has pruned.
  bool IsBeyondTheLedger() const {
    const std::size_t willing = options_.nodes.size() - CountOf(Code::kDenied);
    return CountOf(Code::kPruned) == 0 && 3 * CountOf(Code::kNotYetCommitted) > 2 * willing;
  }

  bool IsWorthAnotherRound(Clock::time_point now) const {
    if (IsRefused() || IsBeyondTheLedger() || now + pause_ > give_up_at_) return false;
    if (options_.follows_validators && options_.book->epoch() != epoch_) return false;
    const bool all_down = Count([](const Answer& answer) { return answer.connected; }) == 0;
    if (all_down && now - began_ > kRestartAllowance && !options_.outlast_outages) return false;
    return Count([](const Answer& answer) {
             const Code code = answer.status.code();
             return ProspectOf(code) == Prospect::kLater || code == Code::kNotYetCommitted;
           }) > 0;
  }

  bool Accept(const Attempts::Ended& ended, Answer& answer) {
    const Clock::time_point now = Clock::now();
    client_.current_ = ended.node;
    if (const Status checked = errand_.check(ended.node); !checked.ok()) {
      answer.status = AsFailedCheck(checked)
                          .During("checking its reply")
                          .During(options_.nodes[ended.node].name);
      return false;
    }
    options_.ranking->NoteAnswered(options_.nodes[ended.node], ended.began);
    options_.hedges->NoteAnswered(ended.began);
    for (const std::size_t outrun : attempts_.BeganBefore(ended.began)) {
      if (!IsWellSince(outrun, ended.began))
        options_.ranking->NoteSlow(options_.nodes[outrun], now);
    }
    const Duration took = now - ended.began;
    client_.usual_ = client_.usual_ ? *client_.usual_ + (took - *client_.usual_) / 8 : took;
    return true;
  }

  void NoteFailure(const Attempts::Ended& ended, Answer answer) {
    const Clock::time_point now = Clock::now();
    const Code code = answer.status.code();
    // A busy node says so at once. Moving all its clients would add their handshakes to the load.
    const bool is_busy = code == Code::kOverloaded && answer.from_node;
    const bool is_own_delay =
        ended.status.error_code() == grpc::DEADLINE_EXCEEDED &&
        IsWellSince(ended.node, ended.began) &&
        IsConnecting(channels_.at(ended.node)->GetState(/*try_to_connect=*/false));
    if (!IsAboutTheLedger(code) && !is_busy && !is_own_delay) {
      if (now - ended.began < std::min(Lateness(), timeout_ / 2)) {
        options_.ranking->NoteFailed(options_.nodes[ended.node], now);
      } else {
        options_.ranking->NoteSlow(options_.nodes[ended.node], now);
      }
      // A new connection is tried at once, where an old one would wait before it reconnects.
      channels_.erase(ended.node);
    }
    // It may have another address or certificate than was tried.
    if (!answer.connected && CardsKnown(ended.node) != cards_known_[ended.node]) {
      round_.push_back(ended.node);
    }
    const bool ran_out = now - ended.began > timeout_ * 3 / 4;
    if (ran_out) timeout_ = std::min(2 * timeout_, std::max<Duration>(options_.patience, 30s));
    silences_ = ended.status.error_code() == grpc::DEADLINE_EXCEEDED ? silences_ + 1 : 0;
    answer.at = now;
    failures_[ended.node] = std::move(answer);
    start_at_ = now;
    if (is_busy && options_.patience > 0s && CountOf(code) >= kRefusalsOfAnOverload) Pause(now);
  }

  // How much an error says.
  int Weight(const Answer& answer) const {
    const Code code = answer.status.code();
    if (IsFinal(answer)) return 6;
    if (code == Code::kNotYetCommitted) return IsBeyondTheLedger() ? 5 : 2;
    if (IsOwnRefusal(code)) return code == Code::kPruned ? 1 : 0;
    return answer.connected ? 4 : 3;
  }

  // The error that says the most.
  Status Conclusion() const {
    const Answer& most = std::ranges::max_element(failures_, {}, [this](const auto& each) {
                           return std::pair(Weight(each.second), each.second.at);
                         })->second;
    const Code code = most.status.code();
    if (IsFinal(most) && !IsRefused()) {
      return Error(Code::kUnavailable, "no second node confirms this: {}", most.status.ToString());
    }
    const bool is_unfounded = code == Code::kNotYetCommitted
                                  ? !IsBeyondTheLedger()
                                  : IsOwnRefusal(code) && failures_.size() < options_.nodes.size();
    if (is_unfounded)
      return Error(Code::kUnavailable, "not every node answered: {}", most.status.message());
    if (IsOwnRefusal(code) || IsAboutTheLedger(code)) return most.status;
    for (const auto& [node, other] : failures_) {
      if (!IsOwnRefusal(other.status.code())) continue;
      return Error(code, "{}, and it may have what others refuse ({})", most.status.message(),
                   other.status.ToString());
    }
    return most.status;
  }

  Client& client_;
  const ClientOptions& options_;
  const Errand& errand_;
  const Epoch epoch_;  // That of the nodes.
  std::map<std::size_t, Channel>& channels_;
  const Clock::time_point began_ = Clock::now();
  const Clock::time_point give_up_at_;
  Clock::time_point start_at_ = began_;  // Of the next attempt.
  Clock::time_point look_at_ = kNever;
  std::set<std::size_t> silent_;  // Nodes with an attempt that it no longer expects an answer to.
  Duration timeout_ = options_.attempt_timeout;
  Duration pause_ = 10ms;
  std::size_t attempted_ = 0;  // The node of the latest attempt.
  Clock::time_point attempted_at_;
  bool was_overtaken_ = false;  // That attempt, at the last look.
  std::size_t scouts_ = 0;
  bool started_ = false;
  bool in_doubt_ = false;
  std::size_t silences_ = 0;                // Attempts in a row that ran out of time.
  std::vector<std::size_t> round_;          // The nodes still to ask, with the next at the back.
  std::map<std::size_t, Answer> failures_;  // Each node's last.
  std::map<std::size_t, std::uint64_t> cards_known_;  // When each was last tried.

  Attempts pings_;
  Attempts attempts_;
};

ClientOptions ClientOptions::Only(const Endpoint& node) const {
  ClientOptions options = *this;
  options.nodes = {node};
  options.follows_validators = false;
  return options;
}

Client::Client(ClientOptions options) : options_(std::move(options)) {
  TF_CHECK(!options_.nodes.empty());
  current_ = options_.first_node % options_.nodes.size();
}

void Client::Connect() {
  Channel& channel = channels_[current_];
  if (!channel) channel = OpenChannel(options_.nodes[current_], options_.identity);
  const gpr_timespec deadline = DeadlineAfter(options_.attempt_timeout);
  for (;;) {
    const grpc_connectivity_state state = channel->GetState(/*try_to_connect=*/true);
    if (!IsConnecting(state) || !channel->WaitForStateChange(state, deadline)) return;
  }
}

void Client::MoveTo(std::size_t node) {
  if (node < options_.nodes.size()) current_ = node;
}

bool Client::FollowValidators() {
  const std::shared_ptr<CardBook>& book = options_.book;
  const std::uint64_t changes = book->changes();
  if (std::exchange(followed_changes_, changes) == changes || book->epoch() == Epoch{0})
    return false;
  std::vector<Endpoint> nodes;
  for (Member& member : book->Members()) {
    Endpoint& node = member.endpoint;
    node.cards = book;
    const bool was_asked = std::ranges::count(options_.nodes, node.name, &Endpoint::name) > 0;
    if (node.validates ? !node.address.empty() : was_asked) nodes.push_back(std::move(node));
  }
  const auto identity = [](const Endpoint& node) { return std::tie(node.name, node.certificate); };
  if (nodes.empty() || std::ranges::equal(nodes, options_.nodes, {}, identity, identity))
    return false;
  const auto same = std::ranges::find(nodes, current_node().name, &Endpoint::name);
  current_ = same != nodes.end() ? same - nodes.begin() : current_ % nodes.size();
  options_.nodes = std::move(nodes);
  channels_.clear();
  return true;
}

Client::Verdict Client::TourEachEpoch(const Errand& errand) {
  const Clock::time_point give_up_at = Clock::now() + options_.patience;
  const auto tour = [&](Epoch epoch) {
    errand.prepare(options_.nodes.size());
    return Tour(*this, errand, epoch, give_up_at).Run();
  };
  if (!options_.follows_validators) return tour({});
  CardBook& book = *options_.book;
  for (bool in_doubt = false;;) {
    const Epoch epoch = book.epoch();
    // Validators that it learns of only as its time ends still get one attempt.
    const bool is_last = options_.patience > 0s && Clock::now() > give_up_at;
    FollowValidators();
    Verdict verdict = tour(epoch);
    in_doubt = verdict.in_doubt = verdict.in_doubt || in_doubt;
    if (is_last || IsAboutTheLedger(verdict.status.code())) return verdict;
    // Validators that have retired may still answer, if only to refuse.
    if (verdict.reached_a_node && book.epoch() == epoch && book.TakeTurnToSeek("")) SeekNews(book);
    if (book.epoch() == epoch && !FollowValidators()) return verdict;
  }
}

Client::Verdict Client::FailOver(const Errand& errand) {
  Verdict verdict = TourEachEpoch(errand);
  // That took every node's word, and a caller that is walking old history will need it again.
  if (verdict.status.code() == Code::kPruned) return verdict;
  for (auto next = channels_.begin(); channels_.size() > kMostAttemptsAtOnce;) {
    next = next->first == current_ ? std::next(next) : channels_.erase(next);
  }
  return verdict;
}

}  // namespace tallyfold
