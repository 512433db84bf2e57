#include "replica/commit/fetcher.h"

#include <algorithm>
#include <utility>

#include "protocol/window.h"
#include "sync/history_fetch.h"
#include "sync/remote_source.h"

namespace tallyfold::replica {
namespace {

// After this many Wants in vain, the blocks have probably left peers' memory.
constexpr std::size_t kAttemptsBeforeHistory = 3;
// After this many to helpers, it tries the stub and any validator in turn.
constexpr std::size_t kAttemptsAtHelpers = 3;
// In takeover times.
constexpr int kStrandedRest = 5;

SyncOptions HistoryOptions(const Context& context) {
  SyncOptions options;
  options.memory_bytes = context.MemoryShare(16, 1 << 20, 64 << 20);
  // Each brings one large block a round trip, and together they must outrun the ledger.
  options.requests = std::max(std::min<std::size_t>(context.options.engine.threads, 8),
                              context.MemoryShare(12 << 20, 4, 16));
  // A batch commits only whole, and until then holds hundreds of times its size.
  options.piece_bytes = context.MemoryShare(4096, 64 << 10, 2 << 20);
  options.pool.first_timeout = 2 * context.timing.takeover;
  // Long enough for the pool to double that timeout twice, for peers that are merely slow.
  options.pool.patience = 15 * context.timing.takeover;
  return options;
}

}  // namespace

// One run of FetchHistory. Its thread hands batches to the loop one at a time.
class Fetcher::HistoryFetch {
 public:
  HistoryFetch(Context& context, std::span<const NodeId> peers, Version after,
               Committer::Proof anchor)
      : context_(context),
        anchor_(std::move(anchor)),
        session_(context.runtime, PatientSources(peers), HistoryOptions(context)),
        taken_(context.runtime.NewCondition()),
        thread_(context.runtime.Spawn("catch-up", [this, after] { Run(after); })) {}

  ~HistoryFetch() { Cancel(); }

  void Cancel() {
    session_.Cancel();
    const std::lock_guard lock(mutex_);
    cancelled_ = true;
    ready_.reset();
    holds_large_ = false;
    taken_->NotifyAll();
  }

  std::optional<HistoryBatch> Take() {
    const std::lock_guard lock(mutex_);
    if (ready_) taken_->NotifyAll();
    return std::exchange(ready_, std::nullopt);
  }

  void SetFull(bool is_full) {
    const std::lock_guard lock(mutex_);
    if (std::exchange(is_full_, is_full) && !is_full) taken_->NotifyAll();
  }

  // Says that the batches which were taken no longer fill the node.
  void Resume() {
    const std::lock_guard lock(mutex_);
    if (!ready_ && std::exchange(holds_large_, false)) taken_->NotifyAll();
  }

  // Nothing until the fetch has ended and its last batch has been taken.
  std::optional<Status> outcome() const {
    const std::lock_guard lock(mutex_);
    return ready_ ? std::nullopt : outcome_;
  }

  const Committer::Proof& anchor() const { return anchor_; }
  SyncProgress progress() const { return session_.progress(); }

 private:
  // A full node turns a large reply away. Asking again at once would have it read for nothing.
  Sources PatientSources(std::span<const NodeId> peers) {
    Sources sources;
    for (const NodeId peer : peers) {
      const auto call = [this, peer](std::string_view request, Duration timeout) {
        Result<std::string> reply = context_.messenger.transport().Call(peer, request, timeout);
        if (reply.status().code() != Code::kOverloaded) return reply;
        std::unique_lock lock(mutex_);
        taken_->Wait(lock, [this] { return !is_full_ || cancelled_; });
        return reply;
      };
      sources.push_back(NewRemoteSource(fmt::format("peer {}", Number(peer)), call));
    }
    return sources;
  }

  void Run(Version after) {
    Status status = FetchHistory(
        session_,
        {.after = after, .anchor = anchor_.header, .large_in_turn = true, .first_span = 1},
        [this](HistoryBatch batch) { return HandOver(std::move(batch)); });
    const std::lock_guard lock(mutex_);
    outcome_ = std::move(status);
    WakeLoop();
  }

  Status HandOver(HistoryBatch batch) {
    std::unique_lock lock(mutex_);
    if (!cancelled_) {
      holds_large_ = batch.bytes() > kWindowBytes / 2;
      ready_ = std::move(batch);
    }
    WakeLoop();
    // The next large batch is fetched only once this call has returned.
    taken_->Wait(lock, [this] { return !ready_ && !holds_large_; });
    if (cancelled_) return Error(Code::kCancelled, "the catch-up is no longer needed");
    return {};
  }

  void WakeLoop() {
    context_.loop.Post([] {});
  }

  Context& context_;
  const Committer::Proof anchor_;
  SyncSession session_;

  mutable std::mutex mutex_;  // Guards the next six.
  const std::unique_ptr<Condition> taken_;
  std::optional<HistoryBatch> ready_;
  std::optional<Status> outcome_;
  bool holds_large_ = false;
  bool is_full_ = false;
  bool cancelled_ = false;

  const std::unique_ptr<Thread> thread_;
};

Fetcher::Fetcher(Context& context, Committer& committer, const Relay& relay)
    : context_(context),
      committer_(committer),
      relay_(relay),
      poll_at_(context.runtime.Now() + context.timing.takeover) {}

Fetcher::~Fetcher() = default;

void Fetcher::NoteCommitted(NodeId validator, Version version) {
  // The bulletins bring certificates anyway, for as long as they come.
  if (version <= committer_.certified() || relay_.LiveStub(context_.runtime.Now())) return;
  reporter_ = validator;
  reported_ = version;
}

void Fetcher::Enter() {
  reporter_.reset();
  supplier_.reset();
  gap_.reset();
  reported_ = {};
  attempts_ = 0;
}

void Fetcher::OnSupply(NodeId from, const wire::Supply& supply) {
  bool useful = false;
  if (supply.certificate && LacksCertificate() &&
      supply.certificate->header.version > committer_.certified()) {
    useful = committer_.AddCertificate(*supply.certificate);
  }
  // Only what a trusted hash names is kept, so a peer cannot crowd out real blocks.
  std::optional<BlockId> wanted = committer_.missing();
  for (const BlockPointer& block : supply.blocks) {
    if (wire::IdOf(*block) != wanted) continue;
    committer_.AddBlock(block);
    wanted = wire::ParentOf(*block);
    supplier_ = from;
    useful = true;
  }
  if (useful) attempts_ = 0;
}

Time Fetcher::Drive(Time now) {
  const Chain::Link* const next = committer_.chain().At(Next(committer_.chain().base().version));
  if (next == nullptr || !next->header) unsynced_at_ = now;
  DriveHistory(now);
  PollPeer(now);
  if (!committer_.missing() && !LacksCertificate()) {
    attempts_ = 0;
    gap_.reset();
    return Time::max();
  }
  if (RepairsFromPeers(now)) {
    NoteGap(now);
    if (now < gap_->ask_from) return gap_->ask_from;
  }
  if (IsFull() || (attempts_ > 0 && now < want_at_)) return Time::max();
  SendWant();
  const Duration backoff = context_.timing.Backoff(std::min<std::size_t>(1 + attempts_ / 3, 4));
  want_at_ = now + std::max(backoff, RepairsFromPeers(now) ? Grace() : Duration{});
  ++attempts_;
  return Time::max();
}

bool Fetcher::RepairsFromPeers(Time now) const {
  return context_.is_validator() && relay_.is_relayed() && relay_.LiveStub(now);
}

// A lost packet costs a round trip, and a commit takes at least one. So there is little to wait for
// at one site, and a node that has committed nothing since it started does not wait at all.
Duration Fetcher::Grace() const {
  return std::min(2 * context_.timing.retry, committer_.latency().Quantile(0.5));
}

void Fetcher::NoteGap(Time now) {
  const Version tip = committer_.chain().tip().version;
  if (gap_ && (tip < gap_->block || committer_.certified() < gap_->certificate)) return;
  const std::optional<BlockId>& missing = committer_.missing();
  gap_ = {missing ? std::max(missing->version, Next(tip)) : Version{0}, Announced(), now + Grace()};
  attempts_ = 0;
}

bool Fetcher::IsFull() const {
  if (!committer_.attached() || !committer_.HoldsDearBlock()) return false;
  const Chain& chain = committer_.chain();
  const Chain::Link* const next = chain.At(Next(chain.base().version));
  return next != nullptr && (!next->header || committer_.CanDrain() ||
                             context_.runtime.Now() < unsynced_at_ + kLongestWaitForVotes);
}

SyncProgress Fetcher::progress() const { return history_ ? history_->progress() : SyncProgress{}; }

// The answer comes to NoteCommitted. A follower finds another parent instead.
void Fetcher::PollPeer(Time now) {
  if (now < poll_at_ || !context_.is_validator() || !committer_.attached()) return;
  if (relay_.LiveStub(now)) return;
  poll_at_ = now + context_.timing.heartbeat;
  if (const std::optional<NodeId> peer = context_.RandomValidator()) {
    context_.messenger.Send(*peer, wire::Ask{context_.runtime.Random()});
  }
}

Version Fetcher::Announced() const {
  return std::max(relay_.news() ? relay_.news()->certified : Version{0}, reported_);
}

bool Fetcher::LacksCertificate() const {
  return committer_.attached() && Announced() > committer_.certified();
}

void Fetcher::SendWant() {
  const Chain& chain = committer_.chain();
  const Version tip = chain.tip().version;
  wire::Want want;
  if (const std::optional<BlockId>& missing = committer_.missing();
      missing && Number(missing->version) <= Number(tip) + 2 * kWindowVersions) {
    want.block = *missing;
    want.above = missing->version > tip ? tip : chain.base().version;
  }
  if (LacksCertificate()) want.certificate_above = committer_.certified();
  if (want.block.version == Version{0} && !want.certificate_above) return;
  if (const std::optional<NodeId> source = NextSource()) context_.messenger.Send(*source, want);
}

std::optional<NodeId> Fetcher::NextHelper(Time now) {
  const std::span helpers = relay_.Helpers(now);
  if (helpers.empty()) return relay_.LiveStub(now);
  const std::optional<NodeId> supplier = std::exchange(supplier_, std::nullopt);
  if (std::ranges::find(helpers, supplier) != helpers.end()) return supplier;
  return helpers[context_.runtime.Random() % helpers.size()];
}

std::optional<NodeId> Fetcher::NextSource() {
  const Time now = context_.runtime.Now();
  if (RepairsFromPeers(now) && attempts_ < kAttemptsAtHelpers) return NextHelper(now);
  const std::optional<NodeId> stub = relay_.LiveStub(now);
  if (stub && attempts_ == 0) return relay_.news()->sender;
  if (stub && attempts_ % 2 == 1) return context_.is_validator() ? stub : relay_.news()->sender;
  if (reporter_ && attempts_ == 0) return reporter_;
  // A report that nobody backs is not chased for ever.
  if (attempts_ > 2 * kAttemptsBeforeHistory) reported_ = Version{0};
  // Those that a change removed may be the only ones to hold it (M6).
  if (committer_.chain().tip().version < context_.view->floor()) {
    const std::vector<NodeId> links = context_.LikelySources();
    if (!links.empty())
      return context_.view->MemberAt(links[context_.runtime.Random() % links.size()]);
  }
  return context_.RandomValidator();
}

void Fetcher::DriveHistory(Time now) {
  const Chain& chain = committer_.chain();
  if (history_ != nullptr) {
    history_->SetFull(IsFull());
    if (!committer_.attached() || committer_.IsVoid(history_->anchor())) {
      history_->Cancel();
    } else if (!IsFull() && (!chain.full() || !committer_.CanDrain())) {
      history_->Resume();
      if (const std::optional<HistoryBatch> batch = history_->Take()) {
        committer_.AddHistory(*batch, history_->anchor());
        context_.loop.Post([] {});  // The committer has work.
      }
    }
    const std::optional<Status> outcome = history_->outcome();
    if (!outcome) return;
    history_.reset();
    attempts_ = 0;
    if (outcome->ok()) keeps_sources_until_ = now + context_.timing.takeover;
    if (outcome->ok() || outcome->code() == Code::kCancelled) return;
    pruned_ = outcome->code() == Code::kPruned && committer_.missing();
    // A stranded node goes on asking, in case a peer with more history comes back.
    const bool again = pruned_ && pruned_at_ == chain.base().version;
    if (!again) context_.Log(Severity::kWarning, "catching up: {}", outcome->message());
    if (pruned_) pruned_at_ = chain.base().version;
    history_at_ =
        now + (again ? kStrandedRest * context_.timing.takeover : context_.timing.heartbeat);
    return;
  }

  const std::optional<BlockId>& missing = committer_.missing();
  if (!missing || missing->version > committer_.proved() || now < history_at_) return;
  if (IsFull()) return;
  const bool far = Number(missing->version) > Number(chain.tip().version) + kWindowVersions;
  if (!far && attempts_ <= kAttemptsBeforeHistory) return;
  if (std::optional<Committer::Proof> anchor = committer_.CheckedAnchor()) {
    if (now >= keeps_sources_until_) sources_ = context_.LikelySources();
    history_ =
        std::make_unique<HistoryFetch>(context_, sources_, chain.settled(), *std::move(anchor));
  }
}

}  // namespace tallyfold::replica
