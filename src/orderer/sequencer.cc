#include "orderer/sequencer.h"

#include <algorithm>
#include <chrono>
#include <utility>

#include "protocol/block_check.h"
#include "protocol/era.h"
#include "protocol/shards.h"
#include "protocol/window.h"
#include "settlement/change.h"

namespace tallyfold::orderer {
namespace {

using std::chrono::microseconds;
using std::chrono::milliseconds;
using std::chrono::nanoseconds;

// Patience grows with the bytes that are under way, as if they moved at 10 MB/s.
constexpr Duration kTimePerByte = nanoseconds(100);
// When commits are slow, blocks are spaced so that about this many are under way.
constexpr int kBlocksUnderWay = 6;
// A bare quorum may wait for one slow member, whose time for a block grows with the block.
// Otherwise smaller blocks would only give those who return more versions to replay.
constexpr int kBlocksUnderWayWhenHeldUp = 12;
// How long a slow network's retries are recognised for, in takeover times.
constexpr int kLongestMemory = 15;
// On a fast one, only for this many versions, since a node that prunes must still hold the place.
constexpr std::uint64_t kLateCopyVersions = 16;
// The retry of a large block that was slow to cross may be just as slow to come. So the block is
// remembered for as long again, if it took this many takeover times, and for the last at most.
constexpr std::size_t kLargeBlockBytes = std::size_t{256} << 10;
constexpr int kSlowCrossing = 2;
constexpr int kLongestLingering = 60;
// How long a term lasts with no progress while offers show a busy link, in takeover times.
constexpr int kLongestCrawl = 10;
// Once a quorum has a block, a standby could do better only by reaching other validators.
constexpr int kLongestWaitForDisks = 60;
// How long sealing is held back for a bare quorum, in takeover times. Logs grow meanwhile.
constexpr int kLongestBareQuorum = 60;
// Most of a small block's cost is fixed, so it gathers transactions while the last is under way.
// That keeps weak machines from filling their cores with blocks, and costs fast ones little.
constexpr std::size_t kSmallBlockTransactions = 1000;
constexpr Duration kLongestGathering = milliseconds(28);

// It falls faster than it rises, so that one slow spell is soon forgotten.
void Smooth(Duration& average, Duration sample, Duration longest) {
  const Duration change = std::min(sample, longest) - average;
  average += change / (change > Duration{} ? 8 : 4);
}

}  // namespace

Sequencer::Sequencer(StubContext& context, Yielder& yielder, Retriever& retriever,
                     Inheritance inheritance, const Unfinished& unfinished)
    : context_(context),
      yielder_(yielder),
      retriever_(retriever),
      term_(inheritance.term),
      began_(context.runtime.Now()),
      inherited_version_(inheritance.base.version),
      inherited_head_(inheritance.head()),
      fence_(inheritance.fence),
      roster_(context, inheritance.granters, began_),
      intake_(context, term_),
      inherited_(inheritance.blocks.begin(), inheritance.blocks.end()),
      progressed_at_(began_),
      head_(inheritance.base),
      certificate_(std::move(inheritance.certificate)),
      review_at_(began_) {
  Resume(unfinished);
  Broadcast({.certificate = certificate_,
             .origins = OrderWithoutSending(unfinished),
             .seatings = context.seats.List(),
             .warrant = std::move(inheritance.warrant)},
            began_);
  // Nodes serve only a version with a certificate of its own, so no client could bring the next.
  // And only a certificate draws the fence that voids a change which it has dropped.
  const bool needs_block =
      inheritance.drops_change || (!certificate_ && head_.version > Version{0});
  if (needs_block && inherited_head_ == inherited_version_) OrderEmptyBlock(began_);
}

// Validators outside the quorum may have executed blocks that it had not logged, and would have to
// reopen their stores to drop them. After what it inherits a stub may order anything, so it goes on
// with those, as if one of the quorum had voted for them.
void Sequencer::Resume(const Unfinished& unfinished) {
  const bool follows = unfinished.term < term_ && EraOf(unfinished.term) == EraOf(term_);
  for (const BlockPointer& block : unfinished.blocks) {
    const wire::BlockId last = inherited_.empty() ? head_ : inherited_.back().block;
    if (!follows || wire::ParentOf(*block) != last) continue;
    inherited_.push_back({wire::IdOf(*block), {}, unfinished.term});
    inherited_head_ = block->version;
  }
  retriever_.Seek({inherited_.begin(), inherited_.end()}, began_);
  for (const BlockPointer& block : unfinished.blocks) retriever_.Take(block, began_);
}

// If the links worked a moment ago, validators have these blocks, and naming the last orders all.
// A second copy would fill the links just as a backlog needs them. Whoever lacks one fetches it.
OriginFacts Sequencer::OrderWithoutSending(const Unfinished& unfinished) {
  OriginFacts facts;
  if (began_ > unfinished.progressed_at + 2 * context_.timing.takeover) return facts;
  for (const BlockPointer& block : unfinished.blocks) {
    if (inherited_.empty() || EraOf(inherited_.back().term) != EraOf(term_)) break;
    if (inherited_.front().block != wire::IdOf(*block) || block->parent != head_.hash) continue;
    Slot& slot = AddSlot(AsInherited(block), began_);
    inherited_.pop_front();
    facts.origins.push_back(slot.origin);
    slot.is_coded = head_is_coded_ = true;
    relayed_head_ = head_;
  }
  return facts;
}

Intake::NewBlock Sequencer::AsInherited(BlockPointer block) const {
  Origin origin{term_, block->version, inherited_.front().term};
  const std::uint64_t cost_bytes = CostOf(block->transactions).memory_bytes;
  return {std::move(block), std::move(origin), cost_bytes};
}

// A change must be judged afresh. And until an era has its fence, what it inherits draws that.
Unfinished Sequencer::ListUnfinished() const {
  Unfinished unfinished{term_, progressed_at_};
  if (EraOf(term_) > EraOf(fence_.term)) return unfinished;
  for (const Slot& slot : slots_) {
    if (slot.is_coded && slot.block->version > acknowledged_ &&
        !IsLoneChange(slot.block->transactions)) {
      unfinished.blocks.push_back(slot.block);
    }
  }
  return unfinished;
}

void Sequencer::OrderEmptyBlock(Time now) {
  const Version next = Next(head_.version);
  Order({MakeBlock(next, head_.hash, {}), {term_, next, std::nullopt, {Origin::Part{}}}}, now);
}

void Sequencer::OnBallot(NodeId from, const wire::Ballot& ballot) {
  if (!context_.genesis.IsValidator(from)) return;
  const Time now = context_.runtime.Now();
  if (EndIfClosed(from, ballot.term)) {
    // One that has heard no quorum just now may have been replaced meanwhile.
    const bool is_current =
        roster_.VotersSince(now - 2 * context_.timing.heartbeat) >= context_.genesis.quorum();
    closed_for_healer_ = ballot.closed_for_healer && is_current && ballot.term == Next(term_);
    return;
  }
  roster_.NoteBallot(from, ballot.term == term_ ? ballot.committed : std::nullopt, ballot.can_vote,
                     now);
  if (ballot.term == term_) roster_.NoteFollowed(from, ballot.followed);
  has_ballots_ = true;

  for (const auto& [header, signature, held_us] : ballot.votes) {
    Slot* const slot = SlotAt(header.version);
    if (ballot.term != term_ || slot == nullptr || header.block != slot->block->hash) continue;
    if (const Duration delay = now - slot->ordered_at;
        roster_.NoteVote(from, header.version, delay)) {
      slot->voted_at.push_back(now);
      if (std::cmp_less_equal(held_us, delay / microseconds(1)))
        slot->crossings.push_back(delay - microseconds(held_us));
    }
    if (header.version > certified()) slot->tally.Add(header, {from, signature});
  }
  // A validator that has committed a version no longer votes for it, and may be needed to.
  if (const std::optional<Certificate>& offered = ballot.certificate;
      offered && offered->header.version > certified()) {
    const Slot* const slot = SlotAt(offered->header.version);
    if (slot != nullptr && slot->block->hash == offered->header.block &&
        CheckCertificate(context_.genesis, *offered, &context_.workers).ok()) {
      Publish(*offered, now);
    } else {
      EndIfReturned(from, *offered);
    }
  }
}

// It counts only a validator that will vote once the bulletins reach it.
void Sequencer::OnAnswer(NodeId from, const wire::Answer& answer) {
  if (!context_.genesis.IsValidator(from) || EndIfClosed(from, answer.term)) return;
  if (answer.can_vote && answer.fence.term <= term_) {
    roster_.NoteBallot(from, std::nullopt, /*can_vote=*/true, context_.runtime.Now());
  }
}

bool Sequencer::EndIfClosed(NodeId validator, Term its_term) {
  if (its_term <= term_) return false;
  ended_ = fmt::format("{} is at term {}", context_.genesis.Describe(validator), Number(its_term));
  return true;
}

// Only after permits can an earlier term have certified more than this one inherited. Validators
// that have followed it would never vote for this term's blocks.
void Sequencer::EndIfReturned(NodeId from, const Certificate& offered) {
  const Term own = certificate_ ? certificate_->term : Term{0};
  const bool has_returned = !ended_ && own < term_ && offered.term < term_ &&
                            EraOf(offered.term) >= EraOf(own) &&
                            offered.header.version > inherited_head_ && !fence_.Voids(offered) &&
                            CheckCertificate(context_.genesis, offered, &context_.workers).ok();
  if (!has_returned) return;
  context_.returned = offered;
  ended_ = fmt::format("{} has come back with version {}", context_.genesis.Describe(from),
                       Number(offered.header.version));
}

void Sequencer::OnOffer(NodeId from, wire::Offer offer) {
  offered_at_ = context_.runtime.Now();
  context_.EndStage(BlockStage::kOffered, Next(head_.version));
  NoteClients(from);
  intake_.OnOffer(from, std::move(offer));
}

void Sequencer::OnRecall(NodeId from, const wire::Recall& recall) {
  NoteClients(from);
  intake_.OnRecall(from, recall);
}

// On a thin link ballots stop while a block crawls out. A new term would only add to the load,
// since every waiting submission is then offered again.
void Sequencer::NoteClients(NodeId from) {
  const Time now = context_.runtime.Now();
  if (context_.genesis.IsValidator(from) &&
      now < progressed_at_ + kLongestCrawl * context_.timing.takeover) {
    roster_.NoteHeard(from, now);
  }
}

void Sequencer::OnWant(NodeId from, const wire::Want& want) {
  const Time now = context_.runtime.Now();
  // Without relays the stub has few to serve, and is their quickest source.
  const bool may_send = roster_.relays() == 0 || repairs_.Allows(now);
  wire::Supply supply{GatherWanted(may_send ? want : wire::Want{}, [&](const wire::BlockId& id) {
    return TakeForSupply(id, from, now);
  })};
  repairs_.Spend(supply.blocks, now);
  if (want.certificate_above && certified() > *want.certificate_above) {
    supply.certificate = certificate_;
  }
  if (!supply.blocks.empty() || supply.certificate) {
    context_.messenger.Send(from, std::move(supply));
  }
}

void Sequencer::OnTrace(NodeId from, const wire::Trace& trace) {
  if (const Slot* const slot = SlotAt(trace.version)) {
    context_.messenger.Send(from, wire::Traced{{{slot->origin}}});
  }
}

// A vote stands for the blocks before it too.
void Sequencer::OnObjection(NodeId from, const wire::Objection& objection) {
  if (objection.term != term_ || !context_.genesis.IsValidator(from)) return;
  for (auto slot = slots_.rbegin();
       slot != slots_.rend() && slot->block->version >= objection.block.version; ++slot) {
    if (slot->block->version > objection.followed) continue;
    if (std::optional<Certificate> votes = slot->tally.Collect(BlockingCount(context_.genesis))) {
      return context_.messenger.Send(from, wire::Backing{*std::move(votes)});
    }
  }
}

// Whoever waits asks again, so a wish that cannot be met now is dropped.
void Sequencer::OnWantTick(const wire::WantTick& want) {
  const Time now = context_.runtime.Now();
  if (ended_ || !inherited_.empty() || !WindowHasRoom(now)) return;
  if (const auto tick = intake_.CutWantedTick(head_, want.after_ms)) Order(*tick, now);
}

Time Sequencer::Drive(Time now) {
  if (std::exchange(has_ballots_, false)) {
    CertifyHighest(now);
    Acknowledge(now);
  }
  if (!inherited_.empty()) OrderInherited(now);
  if (inherited_.empty() && intake_.has_change()) DriveChange(now);
  if (inherited_.empty()) CutBlocks(now);
  intake_.Report(acknowledged_);
  intake_.ForgetThrough(Answered(now), now);
  if (now >= heartbeat_at_) Broadcast({.dissent = Dissent()}, now);
  const Slot* const oldest = SlotAt(Next(acknowledged_));
  // Only relays are replaced when they die.
  const std::size_t relays = std::min(roster_.relays(), Fed().size());
  yielder_.DriveOrdering(relays > 0 ? Fed().first(relays) : Fed(),
                         kTimePerByte * (oldest != nullptr ? BlockBytes(*oldest->block) : 0),
                         inherited_.empty() ? StuckFor(now) : retriever_.OverdueFor(now), now);
  if (now >= review_at_) Review(now);

  OrdererStatus& status = context_.status;
  status.ordered = head_.version;
  status.certified = certified();
  status.acknowledged = acknowledged_;
  status.queued_transactions = intake_.transactions();

  const bool waits_to_cut = inherited_.empty() && !intake_.empty() && WindowHasRoom(now);
  return std::min({heartbeat_at_, review_at_, waits_to_cut ? NextCut() : Time::max()});
}

Duration Sequencer::StuckFor(Time now) {
  const Slot* const next = SlotAt(Next(certified()));
  if (next == nullptr || next->voted_at.size() >= context_.genesis.quorum()) return {};
  const Duration waited = now - std::max(next->ordered_at, progressed_at_) -
                          Duration(kTimePerByte * BlockBytes(*next->block));
  const bool has_crossed = roster_.CountHolding(next->block->version) >= context_.genesis.quorum();
  const int patience = has_crossed ? kLongestWaitForDisks : kLongestCrawl;
  return waited > patience * context_.timing.takeover ? waited : Duration{};
}

Sequencer::Slot* Sequencer::SlotAt(Version version) {
  const std::uint64_t age = Number(head_.version) - Number(version);
  return version <= head_.version && age < slots_.size() ? &slots_[slots_.size() - 1 - age]
                                                         : nullptr;
}

bool Sequencer::WindowHasRoom(Time now) {
  if (Number(head_.version) >= Number(acknowledged_) + kWindowVersions ||
      window_bytes_ >= std::min(most_window_bytes_, context_.pacer.allowance_bytes())) {
    return false;
  }
  // A validator may have to hold all of the window at once, so a dear block has it to itself.
  const std::uint64_t shared_bytes = context_.genesis.block_limit.shared_cost_bytes();
  if (window_cost_bytes_ > 0 &&
      std::max(window_cost_bytes_, intake_.front_cost_bytes()) > shared_bytes) {
    return false;
  }
  // Behind a slow commit more blocks would only queue, and most of a block's cost is fixed.
  const Slot* const oldest = SlotAt(Next(acknowledged_));
  return oldest == nullptr || oldest == &slots_.back() ||
         now < oldest->ordered_at + context_.timing.takeover;
}

// On a slow network a member asks again before the answer has reached it. So it gets a block again
// only once the block is twice as old as when it was last sent.
BlockPointer Sequencer::TakeForSupply(const wire::BlockId& id, NodeId asker, Time now) {
  Slot* const slot = SlotAt(id.version);
  if (slot == nullptr || slot->block->hash != id.hash) return nullptr;
  Time& again_at = slot->supply_again_at.try_emplace(asker, now).first->second;
  if (now < again_at) return nullptr;
  again_at = now + std::min(now - slot->ordered_at, 2 * context_.timing.takeover);
  return slot->block;
}

void Sequencer::OrderInherited(Time now) {
  for (; !inherited_.empty(); inherited_.pop_front()) {
    const BlockPointer block = retriever_.Find(inherited_.front().block.version);
    if (block == nullptr || block->parent != head_.hash) break;
    Order(AsInherited(block), now);
    if (EndsEpoch(*block)) {
      intake_.EndEpoch();
      inherited_.resize(1);
    }
  }
  if (inherited_.empty()) return;

  avoided_ = retriever_.TakeBlockToAvoid(now);
  if (avoided_) {
    ended_ = "a block that few validators hold is slow to come, so it tries a quorum without them";
    return;
  }
  retriever_.Drive(now);
  const Duration takeover = context_.timing.takeover;
  const Time supplied_at = retriever_.progressed_at();
  if (now > std::max(supplied_at, offered_at_) + 2 * takeover ||
      now > supplied_at + kLongestCrawl * takeover) {
    ended_ = "no validator supplied a block that must be ordered again";
  }
}

void Sequencer::CutBlocks(Time now) {
  while (!intake_.empty() && WindowHasRoom(now) && (now >= NextCut() || intake_.HasFullBlock())) {
    if (AnswerRepeatedBlock()) continue;
    Order(intake_.Cut(head_), now);
    cut_at_ = now + BlockInterval();
  }
}

// Every block that can still commit is on this term's chain, so a search of it is complete. Whose
// an inherited block is, only the replicas can tell, once they have committed it.
bool Sequencer::AnswerRepeatedBlock() {
  const wire::Offer& offer = intake_.front();
  if (!offer.whole_block_after) return false;
  const Version after = *offer.whole_block_after;
  if (after > head_.version || (after < head_.version && SlotAt(Next(after)) == nullptr)) {
    intake_.PlaceFront({});
    return true;
  }
  for (const Slot& slot : slots_) {
    if (slot.block->version > after && slot.request().value_or(offer.request) == offer.request &&
        slot.block->transactions == offer.transactions) {
      intake_.PlaceFront(slot.request() ? wire::IdOf(*slot.block) : wire::BlockId{});
      return true;
    }
  }
  return false;
}

Sequencer::Slot& Sequencer::AddSlot(const Intake::NewBlock& next, Time now) {
  auto& [block, origin, cost_bytes] = next;
  head_ = wire::IdOf(*block);
  context_.EndStage(BlockStage::kCut, head_.version);
  slot_bytes_ += BlockBytes(*block);
  if (head_.version > acknowledged_) {
    window_bytes_ += BlockBytes(*block);
    window_cost_bytes_ += cost_bytes;
  }
  repairs_.Earn(*block);
  ++context_.status.blocks_ordered;
  context_.status.transactions_ordered += block->transactions.size();
  slots_.push_back({block, cost_bytes, now, {context_.genesis, term_, context_.workers}, origin});
  slots_.back().bytes_under_way = window_bytes_;
  return slots_.back();
}

void Sequencer::Order(const Intake::NewBlock& next, Time now) {
  Slot& slot = AddSlot(next, now);
  const std::size_t bytes = BlockBytes(*slot.block);
  wire::Bulletin bulletin{.block = slot.block, .origins = {{slot.origin}}};
  head_is_coded_ = roster_.relays() > 0 && bytes >= context_.options.least_coded_bytes &&
                   bytes <= kMostCodedBlockBytes;
  slot.is_coded = head_is_coded_;
  if (head_is_coded_) {
    BroadcastInShards(std::move(bulletin));
  } else {
    relayed_head_ = head_;
    Broadcast(std::move(bulletin), now);
  }
  context_.EndStage(BlockStage::kSent, head_.version);
}

Time Sequencer::NextCut() const {
  const bool gathers = !context_.options.block_interval && !slots_.empty() &&
                       head_.version > acknowledged_ &&
                       intake_.transactions() < kSmallBlockTransactions;
  return gathers ? std::max(cut_at_, slots_.back().ordered_at + kLongestGathering) : cut_at_;
}

Duration Sequencer::BlockInterval() const {
  const Duration least = context_.options.block_interval.value_or(
      std::max<Duration>(milliseconds(4), microseconds(200) * context_.genesis.validators.size()));
  // A bare quorum waits twice for whoever has lost a packet or stalled, and more briefly for its
  // pin. Larger blocks would only
  // lengthen that, and so grow again.
  const Duration chance = std::min(5 * wait_for_stragglers_ / 2, time_to_acknowledge_ / 2);
  const bool is_held_up = quorum_is_bare_ && chance > time_to_acknowledge_ / 4;
  const int blocks = is_held_up ? kBlocksUnderWayWhenHeldUp : kBlocksUnderWay;
  return std::max(least, (time_to_acknowledge_ - chance) / blocks);
}

// A certificate confirms every earlier version too, so under backlog the others are skipped.
void Sequencer::CertifyHighest(Time now) {
  for (auto slot = slots_.rbegin(); slot != slots_.rend() && slot->block->version > certified();
       ++slot) {
    if (std::optional<Certificate> certificate = slot->tally.Certify()) {
      // One stall moves it little, but links that are always slow take it past the takeover time.
      const Duration takeover = context_.timing.takeover;
      Smooth(time_to_certify_, now - slot->ordered_at,
             std::clamp(3 * time_to_certify_ / 2, takeover, 3 * takeover));
      return Publish(*std::move(certificate), now);
    }
  }
}

void Sequencer::Publish(Certificate certificate, Time now) {
  SlotAt(certificate.header.version)->certified_at = now;
  context_.EndStage(BlockStage::kVotes, certificate.header.version);
  // Until an era has certified something, the versions that it would give up may still return.
  if (certificate.term == term_ && EraOf(term_) > EraOf(fence_.term)) {
    fence_ = {term_, inherited_head_};
  }
  relayed_head_ = std::max(relayed_head_, wire::IdOf(certificate.header));
  certificate_ = std::move(certificate);
  retriever_.ForgetThrough(certified());
  Broadcast({.certificate = certificate_}, now);
}

void Sequencer::Acknowledge(Time now) {
  const Version reached = roster_.QuorumCommitted();
  if (reached <= acknowledged_) return;
  std::optional<Duration> slowest;
  for (Version version = std::min(reached, head_.version); version > acknowledged_;
       version = Previous(version)) {
    const Slot* const slot = SlotAt(version);
    if (slot == nullptr) break;
    window_bytes_ -= BlockBytes(*slot->block);
    window_cost_bytes_ -= slot->cost_bytes;
    context_.status.ordered_to_acknowledged.Add(now - slot->ordered_at);
    slowest = now - slot->ordered_at;
    if (const Duration takeover = context_.timing.takeover;
        BlockBytes(*slot->block) >= kLargeBlockBytes && *slowest >= kSlowCrossing * takeover) {
      intake_.RememberUntil(version, now + std::min(*slowest, kLongestLingering * takeover));
    }
  }
  if (slowest) Smooth(time_to_acknowledge_, *slowest, 3 * context_.timing.takeover);
  for (Slot& slot : slots_) {
    if (slot.block->version > acknowledged_ && slot.block->version <= reached) LearnPace(slot, now);
  }
  acknowledged_ = reached;
  context_.EndStage(BlockStage::kReports, reached);
  // Reads wait for this news, and no certificate is due that would bring it.
  if (reached >= head_.version)
    heartbeat_at_ = std::min(heartbeat_at_, now + context_.timing.retry / 10);
  progressed_at_ = now;

  while (!slots_.empty() && slots_.front().block->version <= std::min(reached, certified()) &&
         (slots_.size() > 2 * kWindowVersions || slot_bytes_ > 2 * most_window_bytes_)) {
    slot_bytes_ -= BlockBytes(*slots_.front().block);
    slots_.pop_front();
  }
}

// Validators had an inherited block before it was sent. The crossing is that of the same share of
// those who can vote, since the last of a bare quorum shows one machine's stalls, and not the
// links.
void Sequencer::LearnPace(Slot& slot, Time now) {
  const std::size_t quorum = context_.genesis.quorum();
  if (slot.origin.inherited_from || slot.crossings.size() < quorum) return;
  std::ranges::sort(slot.crossings);
  const std::size_t up = std::max(quorum, roster_.ReadySince(slot.ordered_at));
  const std::size_t usual = (quorum * up - 1) / context_.genesis.validators.size();
  context_.pacer.Note({slot.bytes_under_way, slot.crossings[usual], now - slot.ordered_at});
  Smooth(wait_for_stragglers_, slot.voted_at[quorum - 1] - slot.voted_at[usual],
         context_.timing.takeover);
}

// A client's copy for a second node may arrive just after a quorum has committed. On a slow
// network, nodes answer their clients and pass on retries well after that.
Version Sequencer::Answered(Time now) {
  const Duration takeover = context_.timing.takeover;
  const bool is_slow = time_to_acknowledge_ >= takeover / 2;
  const auto is_recent = [&](const Slot& slot) {
    if (is_slow) return now < slot.ordered_at + kLongestMemory * takeover;
    return now < slot.ordered_at + takeover &&
           Number(slot.block->version) + kLateCopyVersions > Number(acknowledged_);
  };
  Version version = acknowledged_;
  while (SlotAt(version) != nullptr && is_recent(*SlotAt(version))) version = Previous(version);
  return version;
}

void Sequencer::Review(Time now) {
  const Timing& timing = context_.timing;
  review_at_ = now + timing.retry / 4;
  const Duration transfer = kTimePerByte * window_bytes_;
  context_.status.validators_heard = roster_.HeardSince(now - 2 * timing.takeover - transfer);
  if (context_.status.validators_heard < context_.genesis.quorum()) {
    ended_ = fmt::format("it hears only {} validators", context_.status.validators_heard);
    return;
  }
  AskIfSilent(now);
  WatchSpares(now);
  ready_ = inherited_.empty() &&
           roster_.ReadySince(now - 2 * timing.takeover - transfer) >= context_.genesis.quorum();

  // On full links a block that is late is only queued, and repairs would queue with it.
  const bool queues = roster_.relays() > 0 && context_.pacer.links_are_full();
  Roster::Due due{.patience = timing.retry + (queues ? 2 : 1) * time_to_certify_ + transfer};
  const Time long_ago = now - due.patience;
  if (began_ <= long_ago) due.committed = inherited_version_;
  // A reminder overtakes the newest blocks, so naming those would make them be fetched twice.
  wire::BlockId overdue = slots_.empty() ? head_ : wire::ParentOf(*slots_.front().block);
  for (const Slot& slot : slots_) {
    if (slot.ordered_at <= long_ago) {
      overdue = wire::IdOf(*slot.block);
      due.voted = overdue.version;
    }
    if (slot.certified_at && *slot.certified_at <= long_ago) due.committed = slot.block->version;
  }
  std::vector<NodeId> recipients = roster_.Review(due, now);
  context_.status.reminders_sent += recipients.size();

  if (now >= standbys_at_) {
    standbys_at_ = now + timing.heartbeat;
    // Its own large blocks may be what holds the ballots up, and a standby's would do the same.
    const bool deaf =
        roster_.VotersSince(now - timing.takeover - 2 * transfer) < context_.genesis.quorum();
    const bool appeals = yielder_.Appeals(deaf, head_.version > certified(), now);
    for (const NodeId stub : context_.genesis.ListedStubs()) {
      if (stub == context_.self()) continue;
      if (appeals) {
        context_.messenger.Send(stub, wire::Appeal{term_});
      } else {
        recipients.push_back(stub);
      }
    }
  }
  if (recipients.empty()) return;
  const wire::Bytes reminder = Sign(
      {.head = overdue,
       .holders = roster_.relays() > 0 ? roster_.Holders(overdue.version) : std::vector<NodeId>()});
  for (const NodeId recipient : recipients) context_.messenger.Send(recipient, reminder);
}

void Sequencer::WatchSpares(Time now) {
  const std::size_t quorum = context_.genesis.quorum();
  const std::size_t spares = context_.genesis.validators.size() - quorum;
  const Duration takeover = context_.timing.takeover;
  const bool has_spares = roster_.ReadySince(now - takeover / 2) > quorum + spares / 2;
  if (has_spares) context_.had_spares_at = now;
  quorum_is_bare_ = !has_spares && now < context_.had_spares_at + kLongestBareQuorum * takeover;
}

void Sequencer::AskIfSilent(Time now) {
  const Timing& timing = context_.timing;
  if (now < ask_at_ || roster_.HeardSince(now - timing.takeover / 2) >= context_.genesis.quorum()) {
    return;
  }
  ask_at_ = now + timing.heartbeat;
  const wire::Bytes ask = wire::Encode(wire::Ask{.badge = context_.badge}, context_.view->epoch());
  for (const NodeId validator : roster_.route()) context_.messenger.Send(validator, ask);
}

std::span<const NodeId> Sequencer::Fed() const {
  const std::span route = roster_.route();
  return route.first(std::min(context_.options.fan_out, route.size()));
}

wire::Bytes Sequencer::Sign(wire::Bulletin bulletin) {
  bulletin.stub = context_.self();
  bulletin.term = term_;
  bulletin.serial = ++serial_;
  bulletin.certified = certified();
  bulletin.acknowledged = acknowledged_;
  bulletin.fence = fence_;
  bulletin.ready = ready_;
  bulletin.quorum_is_bare = quorum_is_bare_;
  bulletin.links_are_full = context_.pacer.links_are_full();
  return wire::SignBulletin(bulletin, *context_.options.key, context_.view->epoch());
}

void Sequencer::Broadcast(wire::Bulletin bulletin, Time now) {
  bulletin.head = relayed_head_;
  bulletin.route = roster_.route();
  bulletin.fan_out = static_cast<std::uint32_t>(Fed().size());
  const bool has_block = bulletin.block != nullptr;
  const bool is_first = bulletin.warrant.has_value();
  bulletin.prompt = head_is_coded_;
  wire::Bytes bytes = Sign(std::move(bulletin));
  if (has_block || is_first) bytes = wire::Pack(std::move(bytes));
  if (is_first) first_bulletin_ = bytes;
  for (const NodeId validator : Fed()) context_.messenger.Send(validator, bytes);
  heartbeat_at_ = now + context_.timing.heartbeat;
}

void Sequencer::BroadcastInShards(wire::Bulletin bulletin) {
  bulletin.head = head_;
  bulletin.fan_out = 0;
  const wire::Bytes bytes = wire::Pack(Sign(std::move(bulletin)));
  const std::vector<NodeId> holders = roster_.NextShardHolders(ShardsFor(bytes->size()));
  const wire::ShardLabel label{.term = term_,
                               .serial = serial_,
                               .shards = static_cast<std::uint8_t>(holders.size()),
                               .epoch = context_.view->epoch()};
  for (wire::Shard& shard : CutIntoShards(*bytes, label, *context_.options.key)) {
    const NodeId holder = holders[shard.index];
    context_.messenger.Send(holder, std::move(shard));
  }
}

// Headers that differ once differ for good, so the first version that shows it is enough.
std::vector<Certificate> Sequencer::Dissent() {
  for (Slot& slot : slots_) {
    if (slot.block->version <= certified()) continue;
    if (std::vector<Certificate> dissent = slot.tally.Dissent(); !dissent.empty()) return dissent;
  }
  return {};
}

}  // namespace tallyfold::orderer
