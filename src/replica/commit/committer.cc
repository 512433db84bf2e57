#include "replica/commit/committer.h"

#include <algorithm>
#include <iterator>
#include <utility>

#include "base/text.h"
#include "protocol/era.h"
#include "protocol/window.h"
#include "settlement/ledger_view.h"

namespace tallyfold::replica {
namespace {

constexpr std::size_t kMostProofs = 2 * kWindowVersions;
// An executed transfer holds 3 to 14 KB until it commits, mostly in the buckets that it replaced.
constexpr std::uint64_t kMemoryPerKeyBytes = 10 << 10;
// A node that is far behind serves no clients, so it has the memory for this many more. Where
// memory sets the network's pace, it could otherwise never gain on the others.
constexpr std::uint64_t kCatchingUpKeys = 1'024;

std::optional<MemberRecord> ChangeMadeBy(const Chain::Link& link) {
  if (!link.header || !IsLoneChange(link.block->transactions)) return std::nullopt;
  const Result<Receipt> receipt = DecodeReceipt(link.block->version, 0, link.outcomes[0]);
  if (!receipt.ok() || receipt->outcome != Outcome::kOk) return std::nullopt;
  return DecodeChange(link.block->transactions[0])->record;
}

}  // namespace

Committer::Committer(Context& context, FenceKeeper& fences,
                     std::function<bool(const BlockId&)> is_logged)
    : context_(context),
      fences_(fences),
      key_tables_(context.genesis.validators, context.MemoryShare(64, 0, SIZE_MAX)),
      chain_(context.MemoryShare(64, 1 << 20, 2 * WindowBytesUnder(context.genesis.block_limit))),
      excuses_{std::move(is_logged), [this](Version version) { return IsCertified(version); }} {}

void Committer::Adopt(std::optional<Committed> committed) {
  if (!committed || !committed_ || committed->header != committed_->header) {
    context_.origins.ForgetCommitted();
    ++jumps_;
  }
  MoveTo(std::move(committed));
}

void Committer::MoveTo(std::optional<Committed> committed) {
  if (!committed || !committed_ || committed->header != committed_->header) {
    ForgetDoubt();
    ending_.reset();
  }
  committed_ = std::move(committed);
  chain_.Rebase(committed_ ? wire::IdOf(committed_->header) : BlockId{});
  proofs_.erase(proofs_.begin(), proofs_.upper_bound(chain_.base().version));
  order_.followed = std::min(order_.followed, chain_.tip().version);

  directly_certified_ = true;
  if (const Certificate* const floor = context_.view->floor_certificate();
      floor != nullptr && chain_.base().version < floor->header.version) {
    AddProof({floor->header, std::make_shared<Certificate>(*floor)});
  }
  if (!committed_) return;
  Result<Confirmation> confirmation = DecodeConfirmation(committed_->certificate);
  if (!confirmation.ok()) return;  // Version 0 has none.
  const Header header = confirmation->certificate.header;
  directly_certified_ = header == committed_->header;
  context_.origins.NoteCommitted(confirmation->certificate.term, committed_->header.version);
  AddProof({.header = header,
            .certificate = std::make_shared<Certificate>(std::move(confirmation->certificate)),
            .checked = true});
}

void Committer::NoteMembers(const MemberRecord& record) {
  if (record.epoch > context_.epoch()) ending_ = record;
}

void Committer::Enter() {
  key_tables_.Replace(context_.genesis.validators);
  if (ending_ && ending_->epoch <= context_.epoch()) ending_.reset();
  proofs_.clear();
  newest_.reset();
  ForgetDoubt();
  ForgetOrder();
  reports_.clear();
  MoveTo(committed_);
}

void Committer::ForgetOrder() {
  order_ = {};
  warrants_.Forget();
}

// What is committed is certified, and so keeps all that was certified before it.
bool Committer::KeepsHeritage(Version version) const {
  const Heritage* const heritage = warrants_.HeritageOf(order_.term);
  if (heritage == nullptr) return false;
  const BlockId required = heritage->RequiredFor(version);
  if (required.version <= chain_.base().version) return true;
  const Chain::Link* const link = chain_.At(required.version);
  return link != nullptr && link->block->hash == required.hash;
}

bool Committer::IsVoid(const Proof& proof) const {
  return fence().Voids(proof.header.version, proof.certificate->term) ||
         context_.view->IsRetired(proof.certificate->header) ||
         (std::ranges::count(disowned_, proof.certificate->header) > 0 &&
          chain_.Find(wire::IdOf(proof.certificate->header)) == nullptr);
}

void Committer::DisownNewest() {
  ++disownings_;
  if (reported_.certified >= certified()) reported_ = {};
  const Version kept = std::max(chain_.tip().version, reported_.certified);
  disowned_.push_back(newest_->header);
  newest_.reset();
  for (auto& [version, proof] : std::exchange(proofs_, {})) {
    const Header& header = proof.certificate->header;
    if (header.version > kept) disowned_.push_back(header);
    AddProof(std::move(proof));
  }
  Adopt(committed_);
}

bool Committer::IsOrderDisowned() const {
  return order_.certified > certified() &&
         std::ranges::count(disowned_, order_.certified, &Header::version) > 0;
}

void Committer::Attach(Engine& engine) {
  const auto report = [this, number = ++pipelines_](EventLoop::Task task) {
    context_.loop.Post([this, number, task = std::move(task)] {
      if (attached() && number == pipelines_) task();
    });
  };
  Pipeline::Listener listener{.on_stage = context_.options.on_stage};
  listener.on_synced = [this, report](AppliedBlock applied) {
    report([this, moved = std::make_shared<AppliedBlock>(std::move(applied))] {
      OnSynced(std::move(*moved));
    });
  };
  listener.on_committed = [this, report](const Committed& committed) {
    report([this, committed] { OnCommitted(committed); });
  };
  listener.on_failed = [this, report](const Status& error) {
    report([this, error] { failure_ = error; });
  };
  pipeline_ = std::make_shared<Pipeline>(engine, context_.runtime, std::move(listener));
  pushed_ = synced_ = marking_ = chain_.base().version;
}

std::shared_ptr<Pipeline> Committer::Detach() {
  chain_.ForgetExecution();
  pushed_ = synced_ = marking_ = Version{0};
  costs_.clear();
  missing_.reset();
  failure_ = {};
  outdated_ = false;
  return std::exchange(pipeline_, nullptr);
}

void Committer::OnBulletin(const wire::Bulletin& bulletin, Term lowest_term) {
  if (bulletin.block != nullptr) AddBlock(bulletin.block);
  // A validator takes its newest certificate's term, which no warrant bears out if it is later.
  if (bulletin.certificate && bulletin.certificate->term > bulletin.term) {
    AddCertificate(*bulletin.certificate);
  } else if (bulletin.certificate) {
    AddProof({bulletin.certificate->header, std::make_shared<Certificate>(*bulletin.certificate)});
  }

  if (bulletin.term < std::max(lowest_term, order_.term)) return;
  if (bulletin.head == chain_.base()) ForgetDoubt();
  if (bulletin.term > order_.term) order_ = {bulletin.term, bulletin.head};
  order_.head = std::max(order_.head, bulletin.head);
  order_.certified = std::max(order_.certified, bulletin.certified);
  // Each head is followed as it comes, in case a later one has a gap behind it.
  if (attached()) FollowStub(bulletin.head);
}

void Committer::OnAnswer(NodeId validator, const wire::Answer& answer) {
  reports_[validator] = {answer.term, answer.committed.value_or(Version{0})};
}

void Committer::AddBlock(BlockPointer block) {
  context_.EndStage(BlockStage::kReceived, block->version);
  chain_.AddStray(std::move(block), context_.runtime.Now());
}

bool Committer::AddCertificate(Certificate certificate) {
  Proof proof{certificate.header, std::make_shared<Certificate>(std::move(certificate))};
  if (IsVoid(proof) || !Check(proof)) return false;
  AddProof(std::move(proof));
  return true;
}

bool Committer::AddCommitted(const Committed& committed) {
  ++context_.counters.certificates_checked;
  if (fence().Voids(committed) ||
      !CheckCommitted(context_.genesis, committed, context_.workers).ok()) {
    return false;
  }
  Confirmation confirmation = *DecodeConfirmation(committed.certificate);
  const auto certificate = std::make_shared<Certificate>(std::move(confirmation.certificate));
  if (certificate->header.version >= reported_.certified)
    reported_ = {committed.header.version, certificate->header.version};
  std::erase(disowned_, certificate->header);
  AddProof({committed.header, certificate, std::move(confirmation.path), true});
  AddProof({certificate->header, certificate, {}, true});
  return true;
}

bool Committer::AddAncestor(const Committed& committed) {
  ForgetDoubt();
  if (!AddCommitted(committed)) return false;
  owes_proof_ = doubt_.has_value();
  return true;
}

std::optional<Version> Committer::doubted() const {
  return doubt_ ? std::optional(doubt_->header.version) : std::nullopt;
}

bool Committer::is_passed_over() const {
  if (!committed_ || chain_.base().version <= context_.view->floor()) return false;
  const Version own = committed_->header.version;
  const std::uint64_t own_era = EraOf(TermOf(*committed_));
  // Blocks that are only ordered may be of another history, however far they reach.
  if (order_.certified < own && EraOf(order_.term) > own_era) return true;
  // Until it hears an era's stub, the validators' answers show where that may begin.
  const auto is_behind = [&](const auto& entry) {
    const Report& report = entry.second;
    return report.committed < own && EraOf(report.term) > std::max(own_era, EraOf(order_.term));
  };
  return std::cmp_greater_equal(std::ranges::count_if(reports_, is_behind),
                                context_.genesis.over_a_third());
}

void Committer::Resolve(const Header& own) {
  if (doubted() != own.version) return;
  Compare(own, *doubt_);
  ForgetDoubt();
}

void Committer::ForgetDoubt() {
  doubt_.reset();
  owes_proof_ = false;
}

void Committer::AddHistory(const HistoryBatch& batch, const Proof& anchor) {
  if (IsVoid(anchor)) return;
  for (const HistoryVersion& version : batch.versions) {
    if (committed_ && version.header.version == Next(committed_->header.version) &&
        version.block->parent != committed_->header.block) {
      return Convict(HaltReason::kContradicted, committed_->header, batch.parent,
                     *anchor.certificate);
    }
    NoteReplacements(chain_.Extend(version.block));
  }
  context_.counters.versions_fetched += batch.versions.size();
  const HistoryVersion& last = batch.last();
  if (last.header == anchor.header) return AddProof(anchor);
  Result<std::vector<Hash>> path =
      ExtendPath(last.header, last.path, anchor.header, anchor.path, anchor.certificate->header);
  if (path.ok()) AddProof({last.header, anchor.certificate, *std::move(path), true});
}

void Committer::Drive(Term lowest_term) {
  if (!attached()) return;
  missing_.reset();
  ApplyFence();
  if (verdict_) return;
  FollowCertificate();
  if (order_.term >= lowest_term) FollowStub(order_.head);
  if (outdated_ || verdict_) return;

  gate_.Admit(chain_, excuses_);
  FeedPipeline();
  if (marking_ <= chain_.base().version) CommitHighestReady();
}

bool Committer::CanDrain() const {
  const auto is_of_a_link = [this](const auto& proof) {
    return chain_.At(proof.first)->block->hash == proof.second.header.block;
  };
  return std::any_of(proofs_.begin(), proofs_.upper_bound(chain_.tip().version), is_of_a_link);
}

bool Committer::HoldsDearBlock() const {
  // One that an earlier term left behind may stay until a new block replaces it.
  if (order_.head.version <= chain_.base().version) return false;
  return std::any_of(costs_.upper_bound(chain_.base().version), costs_.end(),
                     [this](auto& block) { return IsDear(block.second); });
}

bool Committer::IsDear(const BlockCost& cost) const {
  return cost.memory_bytes > context_.genesis.block_limit.shared_cost_bytes();
}

std::optional<Committer::Proof> Committer::CheckedAnchor() {
  if (proofs_.empty() || !Check(proofs_.rbegin()->second)) return std::nullopt;
  return proofs_.rbegin()->second;
}

void Committer::AddProof(Proof proof) {
  const Version version = proof.header.version;
  // The handover has proved this header, which the epoch's own keys cannot.
  if (const Certificate* const floor = context_.view->floor_certificate();
      floor != nullptr && proof.certificate->header == floor->header) {
    proof.certificate = std::make_shared<Certificate>(*floor);
    proof.checked = true;
  }
  if (IsVoid(proof)) return;
  if (proof.certificate->header.version > certified() && !fence().Voids(*proof.certificate)) {
    newest_ = proof.certificate;
    context_.EndStage(BlockStage::kCertified, certified());
  }
  if (version <= chain_.base().version) return CompareWithCommitted(std::move(proof));

  const auto known = proofs_.find(version);
  if (known == proofs_.end() || !known->second.checked || proof.path.empty()) {
    proofs_.insert_or_assign(version, std::move(proof));
  }
  if (proofs_.size() > kMostProofs) DropSpareProof();
}

// A node that lags needs the oldest, to commit what it has, and the newest, to know where to go.
// The versions between two proofs must be held uncommitted together, so the rest are thinned evenly
// where their blocks are in memory: up to the tip, and near the newest.
void Committer::DropSpareProof() {
  const auto worth = [this](auto proof) {
    const double gap = Number(std::next(proof)->first) - Number(std::prev(proof)->first);
    const std::uint64_t age =
        proof->first <= chain_.tip().version ? 0 : Number(proved()) - Number(proof->first);
    return std::pair(proof->second.checked, gap / static_cast<double>(kWindowVersions + age));
  };
  auto spare = std::next(proofs_.begin());
  for (auto proof = spare; std::next(proof) != proofs_.end(); ++proof) {
    if (worth(proof) < worth(spare)) spare = proof;
  }
  proofs_.erase(spare);
}

bool Committer::Check(Proof& proof) {
  if (proof.checked) return true;
  ++context_.counters.certificates_checked;
  const Status status =
      CheckCertificate(context_.genesis, *proof.certificate, context_.workers, &key_tables_);
  proof.checked = status.ok();
  if (!status.ok()) context_.Log(Severity::kWarning, "ignored: {}", status.message());
  return proof.checked;
}

void Committer::CompareWithCommitted(Proof proof) {
  if (!committed_) return;
  const Chain::Link* const recent = chain_.At(proof.header.version);
  std::optional<Header> own = recent != nullptr ? recent->header : std::nullopt;
  if (proof.header.version == committed_->header.version) own = committed_->header;
  if (own) return Compare(*own, proof);
  if (!owes_proof_) doubt_ = std::move(proof);
}

bool Committer::IsOfEarlierEra(const Certificate& other) const {
  return committed_->header.validators == context_.view->chain().newest().hash &&
         EraOf(other.term) < EraOf(TermOf(*committed_));
}

// The history of an earlier era has no say against this node's.
void Committer::Compare(const Header& own, Proof& proof) {
  if (own == proof.header || IsOfEarlierEra(*proof.certificate)) return;
  if (Check(proof)) Convict(HaltReason::kContradicted, own, proof.header, *proof.certificate);
}

void Committer::FindNewestAgain() {
  newest_.reset();
  for (auto& [version, proof] : std::exchange(proofs_, {})) AddProof(std::move(proof));
  Adopt(committed_);
}

bool Committer::IsCertified(Version version) {
  if (version > chain_.settled() || proofs_.empty()) return false;
  if (Check(proofs_.rbegin()->second)) return true;
  proofs_.erase(std::prev(proofs_.end()));
  chain_.Unsettle();
  FindNewestAgain();
  return false;
}

void Committer::ApplyFence() {
  const Fence now = fence();
  if (std::exchange(applied_, now) != now) {
    std::erase_if(proofs_, [&](const auto& entry) { return IsVoid(entry.second); });
    if (newest_ && now.Voids(*newest_)) FindNewestAgain();
  }
  ConvictIfGivenUp();
}

void Committer::ConvictIfGivenUp() {
  if (verdict_ || !committed_) return;
  const Fence now = fence();
  const bool is_past_handover = context_.view->Voids(committed_->header);
  if (!is_past_handover && !now.Voids(*committed_)) return;
  verdict_ = {HaltReason::kContradicted,
              fmt::format("this node committed version {} of a history that was given up: the "
                          "network went on from version {} without it",
                          Number(committed_->header.version),
                          Number(is_past_handover ? context_.view->floor() : now.version)),
              committed_->header};
  fences_.AddTo(*verdict_, *committed_);
}

void Committer::CompareWithVotes(const Certificate& votes) {
  const Chain::Link* const link = chain_.At(votes.header.version);
  if (link == nullptr || !link->header || link->header->block != votes.header.block ||
      *link->header == votes.header) {
    return;
  }
  if (CheckVotes(context_.genesis, votes, context_.genesis.over_a_third(), context_.workers).ok()) {
    Convict(HaltReason::kOutvoted, *link->header, votes.header, votes);
  }
}

void Committer::Convict(HaltReason reason, const Header& own, const Header& signed_header,
                        const Certificate& others) {
  // That is the plainer reason, though a certificate may be compared before the fence is applied.
  if (reason == HaltReason::kContradicted) ConvictIfGivenUp();
  if (verdict_) return;
  // A node that was restored from a backup has no fence, but this shows that there was one.
  if (reason == HaltReason::kContradicted && IsOfEarlierEra(others)) {
    fences_.Learn(FenceOf(*committed_));
    if (fence().Voids(others)) return;
  }
  if (reason == HaltReason::kContradicted && EraOf(others.term) > EraOf(TermOf(*committed_))) {
    fences_.GiveUp(*committed_);
  }
  const auto describe = [](const Header& header) {
    return fmt::format("version {} with state root {} and accumulator root {}",
                       Number(header.version), ToHex(header.state_root),
                       ToHex(header.accumulator_root));
  };
  verdict_ = {reason,
              fmt::format("this node {} {}, but {} validators signed for {}",
                          reason == HaltReason::kContradicted ? "committed" : "computed",
                          describe(own), others.votes.size(), describe(signed_header)),
              own, others};
  if (reason == HaltReason::kContradicted) fences_.AddTo(*verdict_, *committed_);
  if (own.version == Version{1} && own.parent != signed_header.parent) {
    verdict_->message += ". Their genesis has another opening state than this node's";
  }
}

void Committer::NoteReplacements(const Chain::Reached& reached) {
  if (reached.replaced == 0) return;
  context_.counters.blocks_replaced += reached.replaced;
  order_.followed = std::min(order_.followed, reached.kept);
  outdated_ = outdated_ || reached.kept < pushed_;
}

void Committer::FollowCertificate() {
  if (proofs_.empty()) return;
  Proof& newest = proofs_.rbegin()->second;
  const Chain::Reached reached = chain_.Follow(
      wire::IdOf(newest.header), Chain::Authority::kCertificate, /*past_limit=*/!CanDrain());
  NoteReplacements(reached);
  missing_ = reached.missing;
  if (reached.contradicts && Check(newest)) {
    Convict(HaltReason::kContradicted, committed_->header, newest.header, *newest.certificate);
  }
}

void Committer::FollowStub(const BlockId& head) {
  // Only a later term can have certified something that this one's blocks would replace.
  if (newest_ && newest_->term > order_.term) return;
  const Chain::Reached reached = chain_.Follow(head, Chain::Authority::kStub);
  NoteReplacements(reached);
  if (reached.through) order_.followed = std::max(order_.followed, *reached.through);
  if (!missing_) missing_ = reached.missing;
}

void Committer::FeedPipeline() {
  if (pushed_ == chain_.tip().version) return;
  costs_.erase(costs_.begin(), costs_.upper_bound(chain_.base().version));
  BlockCost held;
  for (const auto& [version, cost] : costs_) held += cost;
  bool holds_dear = std::ranges::any_of(costs_, [this](auto& one) { return IsDear(one.second); });
  const bool is_far_behind = Number(proved()) > Number(chain_.base().version) + kWindowVersions;
  const std::uint64_t usual_keys = context_.options.engine.memory_bytes / kMemoryPerKeyBytes;
  // A node that has more memory than the network's least can have more under way. A dear block
  // still goes alone, since the fetcher and the links count on that.
  const std::uint64_t own_bytes =
      BlockLimit(context_.options.engine.memory_bytes).shared_cost_bytes();
  const std::uint64_t shared_bytes =
      std::max(own_bytes, context_.genesis.block_limit.shared_cost_bytes());
  // Nothing commits, and so no memory is freed, until the first certified version has executed.
  const Version needed = proofs_.empty() ? Version{0} : proofs_.begin()->first;
  while (pushed_ < chain_.tip().version) {
    const Chain::Link& link = *chain_.At(Next(pushed_));
    if (!link.is_admitted) return;
    const bool must_go = costs_.empty() || pushed_ < needed;
    const bool may_gain = is_far_behind && costs_.size() < kWindowVersions;
    const std::uint64_t most_keys = usual_keys + (may_gain ? kCatchingUpKeys : 0);
    const bool is_full = holds_dear || held.keys > most_keys || held.memory_bytes > shared_bytes;
    if (!must_go && is_full) return;
    const BlockCost cost = link.findings->cost;
    if (!must_go && IsDear(cost)) return;
    holds_dear = holds_dear || IsDear(cost);
    pushed_ = Next(pushed_);
    held += costs_[pushed_] = cost;
    pipeline_->Push(link.block);
  }
}

void Committer::CommitHighestReady() {
  for (auto next = proofs_.upper_bound(synced_); next != proofs_.begin();) {
    Proof& proof = (--next)->second;
    const Header& own = *chain_.At(proof.header.version)->header;
    // Another block's certificate compares nothing. That block will replace this one.
    if (own.block != proof.header.block) continue;
    if (!Check(proof)) {
      next = proofs_.erase(next);
      continue;
    }
    if (own != proof.header) {
      return Convict(HaltReason::kRootMismatch, own, proof.header, *proof.certificate);
    }
    marking_ = own.version;
    return pipeline_->Commit({own, EncodeConfirmation(*proof.certificate, proof.path)});
  }
}

void Committer::OnSynced(AppliedBlock applied) {
  if (outdated_) return;
  synced_ = applied.header.version;
  Chain::Link& link = *chain_.At(synced_);
  link.header = applied.header;
  link.outcomes = std::move(applied.outcomes);
}

void Committer::OnCommitted(const Committed& committed) {
  context_.EndStage(BlockStage::kMarker, committed.header.version);
  const Time now = context_.runtime.Now();
  for (Version version = chain_.base().version; version < committed.header.version;) {
    version = Next(version);
    const Chain::Link* const link = chain_.At(version);
    if (link == nullptr) break;
    ++context_.counters.versions_committed;
    context_.counters.transactions_committed += link->block->transactions.size();
    if (link->arrived) latency_.Add(now - *link->arrived);
  }
  const Chain::Link* const last = chain_.At(committed.header.version);
  const std::optional<MemberRecord> change = last != nullptr ? ChangeMadeBy(*last) : std::nullopt;
  MoveTo(committed);
  if (change) NoteMembers(*change);
}

}  // namespace tallyfold::replica
