#include "replica/replica.h"

#include <atomic>
#include <mutex>
#include <utility>

#include "base/blocking_mutex.h"
#include "protocol/shards.h"
#include "protocol/window.h"
#include "replica/protocol.h"

namespace tallyfold {
namespace {

using Done = replica::Lifecycle::Done;
using SnapshotPointer = std::shared_ptr<const Snapshot>;

Status CheckOptions(const ReplicaOptions& options) {
  const Genesis& genesis = options.genesis;
  TF_TRY(CheckGenesis(genesis));
  if (genesis.IsStub(options.self)) {
    return Error(Code::kInvalid, "member {} is an ordering stub, not a replica",
                 Number(options.self));
  }
  if (genesis.IsValidator(options.self) &&
      (!options.key || options.key->public_key() != genesis.KeyOf(options.self))) {
    return Error(Code::kInvalid, "{} needs the signing key that the genesis names for it",
                 genesis.Describe(options.self));
  }
  if (genesis.IsValidator(options.self) && options.pin.empty()) {
    return Error(Code::kInvalid, "{} needs a path for its pin", genesis.Describe(options.self));
  }
  if (!genesis.state.read) return Error(Code::kInvalid, "the genesis has no opening state");
  return CheckTiming(options.timing);
}

bool IsSafeToRepeat(const Submission& submission) {
  if (submission.whole_block_after || IsLoneChange(submission.transactions)) return true;
  for (std::size_t i = 0; i < submission.transactions.size(); ++i) {
    if (!SenderOf(submission.transactions[i]) && !IsCover(submission.transactions[i])) return false;
  }
  return true;
}

// A follower that only other operators list may ask how far the ledger has got, and nothing else.
bool IsOpenToGuests(const wire::Message& message) {
  const auto* const ask = std::get_if<wire::Ask>(&message);
  return ask != nullptr ? !ask->raise_to && !ask->badge
                        : std::holds_alternative<wire::Inventory>(message);
}

// Carries calls from any thread to the loop, and the loop's status back.
class ThreadedReplica final : public Replica {
 public:
  ThreadedReplica(ReplicaOptions options, Disk& disk, Runtime& runtime, Transport& transport)
      : context_(std::move(options), disk, runtime, transport),
        storage_(context_),
        protocol_(context_, storage_),
        stopping_(runtime),
        opened_(runtime.NewCondition()) {
    context_.loop.Start("replica", [this] {
      const Time next = protocol_.Drive();
      Publish();
      DeliverKept();
      return next;
    });
  }

  ~ThreadedReplica() override { Stop(); }

  void OnMessage(NodeId link, std::shared_ptr<const std::string> bytes) override {
    const std::shared_ptr<const EpochView> view = context_.SharedView();
    const Genesis& genesis = view->genesis();
    const NodeId from = view->MemberAt(link);
    // A validator takes no blocks from a follower, and so spends no memory on expanding them.
    if (genesis.IsValidator(view->self()) && genesis.IsFollower(from) && wire::IsPacked(*bytes)) {
      ++messages_dropped_;
      return;
    }
    Result<wire::Message> message =
        context_.messenger.Receive(genesis, context_.runtime, from, *bytes);
    if (message.ok() && wire::EpochOf(*bytes) != view->epoch()) {
      context_.loop.Offer(
          wire::PlainSize(*bytes), [this, link, bytes, message = *std::move(message)] {
            context_.handovers.OnStranger(link, wire::EpochOf(*bytes), message, bytes);
          });
      return;
    }
    if (message.ok() && !genesis.IsListed(from) && !IsOpenToGuests(*message)) return;
    if (auto* const shard = message.ok() ? std::get_if<wire::Shard>(&*message) : nullptr) {
      bytes = TakeShard(view, from, std::move(*shard), bytes);
      if (bytes == nullptr || wire::EpochOf(*bytes) != view->epoch()) return;
      message = wire::Decode(genesis, *bytes);
    }
    // A copy of a dear block for each who asks would not fit beside its commit. They ask again.
    // A stub may have nobody else to ask.
    if (auto* const want = message.ok() ? std::get_if<wire::Want>(&*message) : nullptr;
        want != nullptr && !HasRoomForLargeMessage() && !genesis.IsStub(from)) {
      want->block = {};
    }
    const int dear = genesis.block_limit.IsSurelyDear(wire::PlainSize(*bytes)) ? 1 : 0;
    dear_unjudged_ += dear;
    const std::size_t held = bytes->size() + (wire::IsPacked(*bytes) ? wire::PlainSize(*bytes) : 0);
    const bool taken = message.ok() && context_.loop.Offer(held, [this, from, bytes, dear,
                                                                  message = *std::move(message)] {
      if (wire::EpochOf(*bytes) == context_.epoch()) protocol_.OnMessage(from, message, bytes);
      dear_handled_ += dear;
    });
    if (taken) return;
    dear_unjudged_ -= dear;
    ++messages_dropped_;
  }

  bool HasRoomForLargeMessage() const override { return dear_unjudged_ == 0 && !is_full_; }

  Result<std::string> OnCall(NodeId from, std::string_view request) override {
    if (request.starts_with(replica::kSeatCall)) return AnswerAboutSeat(from, request.substr(1));
    if (!IsSyncRequest(request)) return Error(Code::kInvalid, "a member sent an unknown request");
    // What is committed proves itself, so a node that is still starting may pass it on (A5).
    if (Status refusal = Refusal();
        refusal.code() == Code::kHalted || refusal.code() == Code::kCancelled) {
      return refusal;
    }
    return storage_.Serve(from, request);
  }

  Status WaitUntilOpen() override {
    std::unique_lock lock(mutex_);
    opened_->Wait(lock, [this] { return opening_ || stopped_; });
    return opening_.value_or(Stopped());
  }

  void Stop() override {
    const std::lock_guard one_at_a_time(stopping_);
    {
      const std::lock_guard lock(mutex_);
      if (std::exchange(stopped_, true)) return;
      opened_->NotifyAll();
    }
    context_.loop.Stop();
    protocol_.Stop();
  }

  ReplicaStatus status() const override {
    std::unique_lock lock(mutex_);
    ReplicaStatus status = status_;
    lock.unlock();
    status.backfill = storage_.backfill_progress();
    if (engine() != nullptr) status.counters.repairs = engine()->statistics().repairs;
    status.counters.messages_sent = context_.messenger.messages_sent;
    status.counters.bytes_sent = context_.messenger.bytes_sent;
    status.counters.messages_received = context_.messenger.messages_received;
    status.counters.bytes_received = context_.messenger.bytes_received;
    status.counters.messages_dropped = messages_dropped_;
    return status;
  }

  MemberChain members() const override { return context_.SharedView()->chain(); }

  void LearnMembers(MemberChain chain) override {
    context_.loop.Post([this, chain = std::move(chain)] { context_.handovers.Learn(chain); });
  }

  const Engine* engine() const override { return storage_.engine(); }

  Status MakeRoom(std::uint64_t bytes) override {
    TF_TRY(Refusal());
    return storage_.engine()->MakeRoom(bytes);
  }

  void Submit(Submission submission, Duration timeout, SubmitCallback done) override {
    if (submission.transactions.empty() && !submission.whole_block_after) {
      return done(Error(Code::kInvalid, "the submission has no transactions"));
    }
    if (Status checked = CheckBlock(submission.transactions); !checked.ok()) return done(checked);
    const Status fits = context_.options.genesis.block_limit.Check(CostOf(submission.transactions));
    if (!fits.ok()) return done(fits);
    const bool as_block = submission.whole_block_after.has_value();
    if (Status fit = CheckSubmitted(submission.transactions, as_block); !fit.ok()) return done(fit);
    if (Status refusal = Refusal(); !refusal.ok()) return done(std::move(refusal));
    const Result<bool> has_rules = context_.rules.Pass(*this, submission.transactions);
    if (!has_rules.ok()) return done(has_rules.status());
    // A change has a block of its own anyway, and its handover shows a retry for what it is.
    if (IsLoneChange(submission.transactions)) submission.whole_block_after.reset();
    const bool safe_to_repeat = IsSafeToRepeat(submission);
    const auto request = std::make_shared<replica::Submitter::Request>(replica::Submitter::Request{
        std::move(submission), safe_to_repeat, DeadlineOf(timeout), done, *has_rules});
    Admit(done, ListBytes(request->submission.transactions),
          [this, request] { protocol_.submitter().Submit(std::move(*request)); });
  }

  Result<Acknowledgement> Submit(Submission submission, Duration timeout) override {
    const Time deadline = DeadlineOf(timeout);
    if (Refusal().ok()) TF_TRY(context_.rules.CatchUp(*this, submission.transactions, timeout));
    return Await<Result<Acknowledgement>>(context_.runtime, [&](SubmitCallback done) {
      Submit(std::move(submission), deadline - context_.runtime.Now(), std::move(done));
    });
  }

  void FreshVersion(Duration timeout, VersionCallback done) override {
    Admit(done, 0, [this, deadline = DeadlineOf(timeout), done] {
      protocol_.reads().AwaitFresh(deadline, done);
    });
  }

  Result<SnapshotPointer> ReadFresh(Duration timeout) override {
    TF_ASSIGN(const Version version,
              Await<Result<Version>>(context_.runtime, [&](VersionCallback done) {
                FreshVersion(timeout, std::move(done));
              }));
    return ReadAt(version);
  }

  Version pinned() const override { return protocol_.pinned(); }

  Result<SnapshotPointer> ReadAt(Version version) const override {
    TF_TRY(Refusal());
    return engine()->ReadAt(version);
  }

  Result<CertifiedSnapshot> ReadCertified() const override {
    TF_TRY(Refusal());
    const std::optional<Committed> committed = engine()->committed();
    const Status catching_up = replica::RefusalOf(ReplicaState::kCatchingUp, "it fell behind");
    if (!committed || context_.SharedView()->IsRetired(committed->header)) return catching_up;
    CertifiedSnapshot certified;
    if (committed->header.version != Version{0}) {
      TF_ASSIGN(Confirmation confirmation, DecodeConfirmation(committed->certificate));
      if (confirmation.certificate.header != committed->header) return catching_up;
      certified.certificate = std::move(confirmation.certificate);
    }
    TF_ASSIGN(certified.snapshot, engine()->ReadAt(committed->header.version));
    return certified;
  }

  void WaitForVersion(Version version, Duration timeout, VersionCallback done) override {
    Admit(done, 0, [this, version, deadline = DeadlineOf(timeout), done] {
      protocol_.reads().AwaitVersion(version, deadline, done);
    });
  }

  Result<Version> WaitForVersion(Version version, Duration timeout) override {
    return Await<Result<Version>>(context_.runtime, [&](VersionCallback done) {
      WaitForVersion(version, timeout, std::move(done));
    });
  }

  void AskForTick(std::uint64_t after_ms) override {
    context_.loop.Offer(0, [this, after_ms] { protocol_.AskForTick({after_ms}); });
  }

  Status ClearHalt() override {
    if (!status().halt) return Error(Code::kInvalid, "the node is not halted");
    return Command([this](const Done& done) { protocol_.lifecycle().ClearHalt(done); });
  }

  Status Resync(ResyncRequest request) override {
    return Command([&](const Done& done) { protocol_.lifecycle().Resync(request, done); });
  }

  Result<std::string> DropHistory(DropRequest request) override {
    std::string description;
    TF_TRY(Command([&](const Done& done) {
      protocol_.lifecycle().DropHistory(request, [&description, done](Result<std::string> dropped) {
        if (dropped.ok()) description = *dropped;
        done(dropped.status());
      });
    }));
    return description;
  }

 private:
  struct EpochShards {
    EpochShards(std::shared_ptr<const EpochView> of, std::size_t limit_bytes)
        : view(std::move(of)), collector(view->genesis(), limit_bytes) {}

    const std::shared_ptr<const EpochView> view;
    ShardCollector collector;
  };

  static Status Stopped() { return Error(Code::kCancelled, "the node is stopping"); }

  // Returns the bulletin that the shard completes, if any. Shards never wait for the loop.
  wire::Bytes TakeShard(const std::shared_ptr<const EpochView>& view, NodeId from,
                        wire::Shard shard, const wire::Bytes& bytes) {
    std::unique_lock lock(shards_mutex_);
    if (shards_ == nullptr || shards_->view->epoch() < view->epoch()) {
      shards_ = std::make_shared<EpochShards>(
          view, std::max(LeastRoomForShards(view->genesis()),
                         context_.MemoryShare(128, 0, 2 * kWindowBytes)));
    }
    const std::shared_ptr<EpochShards> shards = shards_;
    lock.unlock();
    if (shards->view != view) return nullptr;
    const Result<ShardCollector::Outcome> outcome =
        view->genesis().IsValidator(view->self()) && !view->genesis().IsFollower(from)
            ? shards->collector.Add(from, std::move(shard))
            : Error(Code::kDenied, "followers have no part in shards");
    if (!outcome.ok()) {
      ++messages_dropped_;
      return nullptr;
    }
    if (outcome->pass_on) context_.SendToOtherValidators(*view, bytes);
    return outcome->bulletin;
  }

  // Runs on the loop. Those of a still later epoch are kept again, and wait for that one.
  void DeliverKept() {
    if (!context_.handovers.HasKept(context_.epoch()) || protocol_.IsEntering()) return;
    for (const auto& [link, bytes] : context_.handovers.TakeKept()) OnMessage(link, bytes);
  }

  Result<std::string> AnswerAboutSeat(NodeId link, std::string_view request) {
    const Result<wire::Message> message = wire::Decode(context_.options.genesis, request);
    const auto* const seated = message.ok() ? std::get_if<wire::Seated>(&*message) : nullptr;
    if (seated == nullptr) return Error(Code::kInvalid, "a member sent a malformed seat");
    return Await<Result<std::string>>(context_.runtime, [&](const auto& done) {
      const auto reply = [this, link, epoch = wire::EpochOf(request), own = *seated, done] {
        done(protocol_.seat_probe().Reply(context_.view->MemberAt(link), epoch, own));
      };
      if (!context_.loop.Post(reply)) done(Stopped());
    });
  }

  Time DeadlineOf(Duration timeout) const {
    return context_.runtime.Now() + std::min<Duration>(timeout, std::chrono::hours(24 * 365));
  }

  Status Refusal() const {
    const std::lock_guard lock(mutex_);
    return stopped_ ? Stopped() : replica::RefusalOf(status_.state, status_.reason);
  }

  // Hands a client's call to the loop, or else fails it.
  template <typename Callback>
  void Admit(const Callback& done, std::size_t bytes, EventLoop::Task task) {
    if (Status refusal = Refusal(); !refusal.ok()) return done(std::move(refusal));
    if (context_.loop.Offer(bytes, std::move(task))) return;
    const Status refusal = Refusal();
    done(refusal.ok() ? Error(Code::kOverloaded, "the node's queue is full") : refusal);
  }

  // Gives an operator's command to the loop, and waits for its answer.
  Status Command(const std::function<void(const Done&)>& give) {
    return Await<Status>(context_.runtime, [&](const Done& done) {
      if (!context_.loop.Post([give, done] { give(done); })) done(Stopped());
    });
  }

  // Runs on the loop.
  void Publish() {
    is_full_ = protocol_.IsFull();
    dear_unjudged_ -= std::exchange(dear_handled_, 0);
    const Time now = context_.runtime.Now();
    const std::lock_guard lock(mutex_);
    protocol_.Describe(status_);
    if (!opening_ && protocol_.lifecycle().opening()) {
      opening_ = protocol_.lifecycle().opening();
      opened_->NotifyAll();
    }
    if (now < list_peers_at_) return;
    list_peers_at_ = now + context_.timing.heartbeat;
    status_.history = protocol_.DescribeHistory();
    status_.peers.clear();
    for (const auto& [node, peer] : context_.peers) {
      status_.peers.push_back({context_.view->LinkOf(node), now - peer.heard, peer.committed});
    }
  }

  replica::Context context_;
  replica::Storage storage_;
  replica::Protocol protocol_;
  std::mutex shards_mutex_;
  std::shared_ptr<EpochShards> shards_;  // Guarded by shards_mutex_.
  BlockingMutex stopping_;
  std::atomic<std::uint64_t> messages_dropped_ = 0;
  std::atomic<bool> is_full_ = false;
  // Messages with a dear block that `is_full_` does not reflect yet.
  std::atomic<int> dear_unjudged_ = 0;
  int dear_handled_ = 0;  // Those of them that the loop has taken. Only the loop uses it.

  mutable std::mutex mutex_;  // Guards everything below.
  const std::unique_ptr<Condition> opened_;
  ReplicaStatus status_;
  Time list_peers_at_ = Time::min();
  std::optional<Status> opening_;
  bool stopped_ = false;
};

}  // namespace

Result<std::unique_ptr<Replica>> Replica::Start(ReplicaOptions options, Disk& disk,
                                                Runtime& runtime, Transport& transport) {
  TF_TRY(CheckOptions(options));
  return std::make_unique<ThreadedReplica>(std::move(options), disk, runtime, transport);
}

}  // namespace tallyfold
