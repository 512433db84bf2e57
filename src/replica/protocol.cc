#include "replica/protocol.h"

#include <algorithm>
#include <utility>

#include "base/text.h"
#include "protocol/window.h"
#include "sync/throttle.h"

namespace tallyfold::replica {
namespace {

// Seats are synced, so a stub's word must leave room for its validator to take later ones.
std::vector<wire::Seating> WithRoomAbove(std::vector<wire::Seating> seatings) {
  std::erase_if(seatings, [](auto& one) { return one.seat.number > UINT64_MAX - UINT32_MAX; });
  return seatings;
}

}  // namespace

Status RefusalOf(ReplicaState state, const std::string& reason) {
  if (state == ReplicaState::kServing) return {};
  if (state == ReplicaState::kHalted) return Error(Code::kHalted, "the node halted: {}", reason);
  return Error(Code::kNotReady, "the node is not serving ({}): {}", StateName(state), reason);
}

Protocol::Protocol(Context& context, Storage& storage)
    : context_(context),
      storage_(storage),
      relay_(context),
      fences_(context),
      committer_(context, fences_,
                 [this](const BlockId& id) { return voter_.Find(id) != nullptr; }),
      ancestors_(context, storage, committer_),
      voter_(context, committer_, fences_),
      seat_probe_(context, voter_),
      fetcher_(std::in_place, context, committer_, relay_),
      census_(context,
              [this] {
                Census::Own own = lifecycle_.inventory();
                own.holding.saw_given_up = dead_end_watch_.saw_given_up();
                return own;
              }),
      lifecycle_(context, storage, committer_, voter_, *fetcher_, census_),
      stall_watch_(context, census_, committer_, relay_, voter_),
      submitter_(context, committer_, relay_),
      reads_(context, voter_.seats()) {}

void Protocol::Stop() {
  const Status stopped = Error(Code::kCancelled, "the node is stopping");
  submitter_.FailAll(stopped);
  reads_.FailAll(stopped);
  ancestors_.Stop();
  fences_.Stop();  // A halt's record may be waiting for it.
  lifecycle_.Stop();
  voter_.Stop();
  seat_probe_.Stop();
  submitter_.Stop();
  fetcher_.reset();
}

void Protocol::OnMessage(NodeId from, const wire::Message& message, const wire::Bytes& bytes) {
  context_.peers[from].heard = context_.runtime.Now();
  if (IsEntering() && !std::holds_alternative<wire::Want>(message) &&
      !std::holds_alternative<wire::Inventory>(message)) {
    return context_.handovers.Keep(context_.view->LinkOf(from), bytes);
  }
  if (const auto* bulletin = std::get_if<wire::Bulletin>(&message)) {
    WarrantKeeper& warrants = committer_.warrants();
    if (warrants.Admit(from, *bulletin, bytes, voter_.term())) OnBulletin(from, *bulletin, bytes);
    for (const auto& held : warrants.TakeReleased())
      OnBulletin(held.from, held.bulletin, held.bytes);
  } else if (std::holds_alternative<wire::WantWarrant>(message)) {
    committer_.warrants().OnWant(from);
  } else if (const auto* ask = std::get_if<wire::Ask>(&message)) {
    OnAsk(from, *ask);
  } else if (const auto* answer = std::get_if<wire::Answer>(&message)) {
    OnAnswer(from, *answer);
  } else if (const auto* claim = std::get_if<wire::Claim>(&message)) {
    if (Believes(from, claim->badge)) voter_.OnClaim(from, *claim);
  } else if (const auto* want = std::get_if<wire::Want>(&message)) {
    OnWant(from, *want);
  } else if (const auto* supply = std::get_if<wire::Supply>(&message)) {
    fetcher_->OnSupply(from, *supply);
    if (Startup* const startup = lifecycle_.startup()) startup->OnSupply(*supply);
  } else if (const auto* inventory = std::get_if<wire::Inventory>(&message)) {
    census_.OnInventory(from, *inventory);
  } else if (const auto* placements = std::get_if<wire::Placements>(&message)) {
    submitter_.OnPlacements(from, *placements);
  } else if (const auto* trace = std::get_if<wire::Trace>(&message)) {
    submitter_.OnTrace(from, *trace);
  } else if (const auto* traced = std::get_if<wire::Traced>(&message)) {
    submitter_.OnTraced(from, *traced);
  } else if (const auto* probe = std::get_if<wire::Probe>(&message)) {
    if (Believes(from, probe->badge)) context_.messenger.Send(from, wire::Echo{probe->nonce});
  } else if (std::holds_alternative<wire::Subscribe>(message)) {
    relay_.OnSubscribe(from);
  } else if (const auto* seated = std::get_if<wire::Seated>(&message)) {
    if (context_.genesis.IsValidator(from)) voter_.LearnSeats({&seated->seating, 1});
    if (context_.genesis.IsStub(from)) voter_.LearnSeats(WithRoomAbove({seated->seating}));
    if (seated->seating.validator == from) relay_.OpenLaneTo(from);
  } else if (const auto* closing = std::get_if<wire::Closing>(&message)) {
    if (context_.genesis.IsValidator(from)) OnClosing(closing->closing);
  } else if (const auto* muster = std::get_if<wire::Muster>(&message)) {
    OnMuster(from, *muster);
  } else if (const auto* backing = std::get_if<wire::Backing>(&message)) {
    if (context_.genesis.IsStub(from)) committer_.gate().OnBacking(backing->votes);
  } else if (const auto* tick = std::get_if<wire::WantTick>(&message)) {
    if (context_.is_validator()) AskForTick(*tick);
  }
}

void Protocol::AskForTick(const wire::WantTick& want) {
  if (!context_.is_validator()) {
    const std::size_t any = context_.runtime.Random() % context_.genesis.validators.size();
    context_.messenger.Send(Genesis::Validator(any), want);
  } else if (const std::optional<NodeId> stub = relay_.LiveStub(context_.runtime.Now())) {
    context_.messenger.Send(*stub, want);
  }
}

Time Protocol::Drive() {
  const Time now = context_.runtime.Now();
  if (context_.handovers.chain().epoch() > context_.epoch() && context_.options.epochs.link)
    Enter(now);
  voter_.DriveEntering(now);
  relay_.Drive(now);
  committer_.warrants().Drive(now);
  voter_.LearnFenceOfPermit();
  committer_.Drive(voter_.term());
  briskness_.NoteCommitted(committer_.chain().base().version, now);
  const bool was_attached = committer_.attached();
  lifecycle_.Drive(now);
  // Both before the vote log is written afresh, and once the stores are empty.
  if (std::exchange(gives_up_, voter_.gives_up()) != voter_.gives_up()) ForgetHistory();
  // Any stores that are discarded may have been of a longer history, though it never halted.
  if (std::exchange(has_version_, committer_.committed().has_value()) && !committer_.committed()) {
    submitter_.ForgetAcknowledged();
    pinned_.Enter();
  }
  const Startup* const startup = lifecycle_.startup();
  const CommitPoint target = startup != nullptr ? startup->target() : std::nullopt;
  voter_.Drive(lifecycle_.may_vote(), target.value_or(Version{0}));
  if (context_.is_validator() && voter_.CanVote())
    committer_.gate().Object(committer_.order().term, committer_.order().followed, now);
  if (!IsEntering()) fences_.Drive(now);
  ancestors_.Drive(now);
  seat_probe_.Drive(now, relay_.LiveStub(now).has_value());
  const Time fetch_at = fetcher_->Drive(now);
  census_.Drive(now);
  if (!lifecycle_.halt() && committer_.attached()) dead_end_watch_.Drive(now);
  storage_.SetLate(CommitsAreLate(now));
  storage_.SetUrgent(context_.is_validator() && relay_.LiveStub(now) &&
                     relay_.news()->quorum_is_bare);

  Lifecycle::Standing standing = StandingForClients(now);
  if (standing.state != standing_.state && !lifecycle_.halt()) {
    context_.Log(Severity::kInfo, "{} at version {}{}{}", StateName(standing.state),
                 Number(committer_.chain().base().version), standing.reason.empty() ? "" : ": ",
                 standing.reason);
  }
  standing_ = std::move(standing);
  stall_watch_.Drive(now, standing_.state == ReplicaState::kServing, submitter_.unplaced_bytes());

  const Time clients_at = DriveClients(now);
  if (committer_.attached() && !was_attached) return now;
  return std::min({clients_at, fetch_at, now + context_.timing.retry / 2});
}

void Protocol::Describe(ReplicaStatus& status) const {
  status.state = standing_.state;
  status.reason = standing_.reason;
  status.halt = lifecycle_.halt();
  status.stall = stall_watch_.stall();
  status.sync = {};
  if (standing_.state != ReplicaState::kServing) {
    status.sync = committer_.attached() ? fetcher_->progress() : storage_.sync_progress();
  }
  status.committed.reset();
  if (committer_.committed()) status.committed = committer_.committed()->header;
  status.certified = committer_.certified();
  status.ordered = std::max(committer_.order().head.version, status.certified);
  status.acknowledged = submitter_.acknowledged();
  status.noted = std::max(voter_.reached(), storage_.given_up());
  const Pin& pin = voter_.pin();
  const bool pin_counts =
      pin.epoch >= context_.epoch() && !fences_.agreed().Voids(pin.version, pin.certified_in);
  status.pin = pin_counts ? pin.version : Version{0};
  status.epoch = context_.epoch();
  status.validates = context_.is_validator();
  if (std::exchange(status.closed, voter_.closed()) != voter_.closed()) {
    status.closing = status.closed ? EncodeHandover(*voter_.pin().closing) : "";
  }
  status.term = voter_.term();
  status.certified_term = committer_.newest() ? committer_.newest()->term : Term{0};
  status.fence = fences_.told();
  status.healed = voter_.healed();
  status.blank = voter_.blank() && !voter_.founding();
  status.pin_failing = voter_.pin_failing();
  status.stub = relay_.LiveStub(context_.runtime.Now());
  if (status.stub) status.stub = context_.view->LinkOf(*status.stub);
  status.pending_submissions = submitter_.pending();
  status.counters = context_.counters;
  status.ordered_to_committed = committer_.latency();
}

HistoryStatus Protocol::DescribeHistory() const {
  // First, so that a range which is bridged meanwhile is not missed.
  EngineStatistics statistics;
  if (storage_.engine() != nullptr) statistics = storage_.engine()->statistics();
  const std::vector<Holding> holdings = census_.Holdings();
  const Version newest = std::max(committer_.certified(), committer_.chain().base().version);
  HistoryStatus history{.own = holdings.front(),
                        .set_aside = std::move(statistics.set_aside),
                        .ranges = CountHolders(holdings, newest),
                        .members = holdings.size(),
                        .leases = storage_.lease_holders()};
  history.paused_bytes = storage_.paused_bytes();
  history.withholds = history.paused_bytes > 0 || statistics.archive_unopened ||
                      !statistics.sealed.out_of_reach.empty();
  history.gaps = history.own.Gaps(/*keeps_all=*/!context_.options.engine.prunes());
  if (!history.gaps.empty() || history.paused_bytes > 0)
    history.obstacle = storage_.backfill_obstacle();
  return history;
}

void Protocol::OnBulletin(NodeId from, const wire::Bulletin& bulletin, const wire::Bytes& bytes) {
  fences_.Learn(committer_.warrants().FenceIn(bulletin));
  voter_.LearnSeats(WithRoomAbove(bulletin.seatings));
  if (bulletin.term < fences_.fence().term) return;
  if (!relay_.OnBulletin(from, bulletin, bytes) || lifecycle_.halt()) return;
  if (bulletin.block != nullptr) repairs_.Earn(*bulletin.block);
  // Its warrant has shown that a quorum granted the term.
  voter_.RaiseTerm(bulletin.term);
  committer_.OnBulletin(bulletin, voter_.term());
  // A stub repeats split votes for as long as its term lasts. Healing ends that term or passes
  // them, so they cannot halt a validator again once its halt is cleared.
  if (bulletin.term == voter_.term() && (voter_.healed() || !context_.is_validator())) {
    for (const Certificate& votes : bulletin.dissent) committer_.CompareWithVotes(votes);
  }
  voter_.OnBulletin(bulletin);
  // Until it has read its fence, this may be a stub that acknowledged what was given up.
  if (voter_.open()) submitter_.OnBulletin(bulletin);
}

bool Protocol::Believes(NodeId from, const std::optional<wire::Badge>& badge) {
  const Genesis& genesis = context_.genesis;
  if (!genesis.IsStub(from) || !badge) return false;
  if (*badge == wire::BadgeOf(genesis, from)) return true;
  context_.messenger.NoteUnlistedStub(
      context_.runtime, from,
      badge->key == genesis.KeyOf(from)
          ? fmt::format("the genesis file of {} has another ledger id or other validators",
                        genesis.Describe(from))
          : fmt::format("{} has the key {}, which this member's genesis file does not list for it",
                        genesis.Describe(from), ToHex(badge->key.view())));
  context_.messenger.Send(from, wire::Unlisted{});
  return false;
}

void Protocol::OnAsk(NodeId from, const wire::Ask& ask) {
  if (ask.raise_to && !context_.genesis.IsValidator(from)) return;
  if (context_.genesis.IsStub(from)) {
    if (!Believes(from, ask.badge)) return;
    voter_.NoteStub();
    // Only a stub that orders asks in this way, while its bulletins are held up.
    if (!ask.of_unhealed_too) relay_.NoteOrdering(from);
  }
  if (ask.seating && context_.genesis.IsValidator(from)) voter_.LearnSeats({&*ask.seating, 1});
  // A healer would set out for a history that the network does not have.
  const std::optional<HaltRecord>& halt = lifecycle_.halt();
  if (!context_.is_validator() && halt && halt->reason == HaltReason::kContradicted) return;
  voter_.ShowClosing(from);
  std::optional<wire::Answer> answer = voter_.OnAsk(ask);
  if (!answer) return;
  if (const auto last = voter_.seats().Of(from); last && ask.wants_evidence && !ask.raise_to) {
    answer->seatings = {*last};
  }
  // A distant stub takes longer to win a term than a standby waits before it asks.
  const Time now = context_.runtime.Now();
  answer->is_brisk = briskness_.IsBrisk(now, context_.timing);
  std::optional<NodeId> live_stub = relay_.LiveStub(now);
  // Nor may the stub that a claim has just deposed outbid it at once, though the claimant may have
  // died.
  const bool is_deposed =
      live_stub == from && now < voter_.claimed_at() + 2 * context_.timing.heartbeat;
  const std::optional<NodeId> claimant = voter_.Claimant(now);
  if (claimant && (!live_stub || is_deposed)) live_stub = claimant;
  if (live_stub) {
    answer->live_stub = context_.genesis.KeyOf(*live_stub);
    const Time heard = std::max(context_.peers[*live_stub].heard, relay_.heard_at());
    answer->stub_silence_ms = (now - heard) / std::chrono::milliseconds(1);
  }
  context_.messenger.Send(from, *std::move(answer));
}

void Protocol::OnAnswer(NodeId from, const wire::Answer& answer) {
  const bool is_validator = context_.genesis.IsValidator(from);
  if (is_validator) {
    fences_.Learn(answer.fence);
    voter_.NoteTermOfPeer(answer.term);
    voter_.LearnSeats(answer.seatings);
    if (voter_.seats().Refuse(from, answer.seat, context_.messenger)) return;
    if (wire::IsGivenUp(answer, fences_.fence())) fences_.NoteDissent(from);
  }
  if (wire::IsGivenUp(answer, fences_.fence())) return;
  if (Startup* const startup = lifecycle_.startup()) startup->OnAnswer(from, answer);
  if (!is_validator) return;
  committer_.OnAnswer(from, answer);
  context_.peers[from].committed = answer.committed;
  // Such a validator cannot tell which history a report is of, so its healer chooses.
  // Until its vote log is open, it may be one.
  const bool is_lost = context_.is_validator() &&
                       (!voter_.open() || voter_.blank() || voter_.lacks_permitted_version());
  if (answer.committed && !is_lost) fetcher_->NoteCommitted(from, *answer.committed);
  reads_.OnAnswer(from, answer);
  pinned_.SetFence(fences_.fence());
  if (voter_.open()) pinned_.OnAnswer(from, answer.pinned);
}

void Protocol::OnWant(NodeId from, const wire::Want& want) {
  const Time now = context_.runtime.Now();
  // Nothing commits until a new stub has the blocks that it inherits.
  const bool may_send =
      !relay_.is_relayed() || context_.genesis.IsStub(from) || repairs_.Allows(now);
  wire::Supply supply{GatherWanted(may_send ? want : wire::Want{}, [this](const BlockId& id) {
    const BlockPointer block = committer_.chain().Find(id);
    return block != nullptr ? block : voter_.Find(id);
  })};
  repairs_.Spend(supply.blocks, now);
  if (want.certificate_above && committer_.certified() > *want.certificate_above) {
    supply.certificate = *committer_.newest();
  }
  if (!supply.blocks.empty() || supply.certificate) {
    context_.messenger.Send(from, std::move(supply));
  }
}

// With no fence between them, the other history used the same terms and versions as the ledger.
void Protocol::ForgetHistory() {
  context_.origins.ForgetAbove(Term{0});
  relay_.ForgetNews();
  committer_.ForgetOrder();
  submitter_.ForgetStub();
}

Time Protocol::DriveClients(Time now) {
  const Status refusal = RefusalOf(standing_.state, standing_.reason);
  // Submissions outlast a rollback, since they may already be ordered.
  if (lifecycle_.halt()) submitter_.FailAll(refusal);
  context_.origins.SetFence(fences_.fence());
  pinned_.SetFence(fences_.fence());
  storage_.SetPinned(pinned_.version());
  context_.EndStage(BlockStage::kAcknowledged, submitter_.acknowledged());
  submitter_.Drive(now, refusal.ok() ? storage_.engine() : nullptr, voter_.term());
  if (!refusal.ok()) {
    reads_.FailAll(refusal);
    return Time::max();
  }
  wire::Answer own;
  CommitPoint own_pin;
  if (voter_.healed() && voter_.takes_part()) {
    own = {.committed = voter_.committed()->header.version,
           .pinned = voter_.Pinned(/*for_fresh_read=*/true)};
    own_pin = voter_.Pinned(/*for_fresh_read=*/false);
  }
  const Version committed = committer_.chain().base().version;
  pinned_.Drive(now,
                {committed, submitter_.acknowledged(), own_pin, relay_.LiveStub(now).has_value()});
  storage_.SetPinned(pinned_.version());
  return reads_.Drive(now, std::move(own), committer_.committed()->header, pinned_.version());
}

bool Protocol::CommitsAreLate(Time now) const {
  const Version next = Next(committer_.chain().base().version);
  const Chain::Link* const link = committer_.chain().At(next);
  if (link == nullptr || !link->arrived || !link->is_admitted) return false;
  return IsLate({.age = now - *link->arrived,
                 .synced = link->header.has_value(),
                 .certified = committer_.certified() >= next},
                committer_.latency().Quantile(0.5), context_.timing.retry);
}

}  // namespace tallyfold::replica
