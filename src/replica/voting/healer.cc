#include "replica/voting/healer.h"

#include <algorithm>
#include <functional>
#include <utility>
#include <vector>

#include "protocol/era.h"
#include "protocol/window.h"

namespace tallyfold::replica {
namespace {

using Answers = std::map<NodeId, wire::Answer>;

// Long enough to dial a distant member and hear its answer.
Duration WaitForOthers(const Timing& timing) { return 2 * timing.takeover; }
// Machines that get their power back together start within about this time.
Duration LongestGathering(const Timing& timing) { return 3 * timing.takeover; }
// In case it cannot catch up before it has healed.
Duration LongestSparing(const Timing& timing) { return 20 * timing.takeover; }

template <typename T>
T Highest(const Answers& answers, T wire::Answer::* field) {
  T highest{};
  for (const auto& [validator, answer] : answers) highest = std::max(highest, answer.*field);
  return highest;
}

}  // namespace

Healer::Healer(Context& context, const Committer& committer, Voter& voter, CommitTarget& target,
               Occasion occasion)
    : context_(context),
      committer_(committer),
      voter_(voter),
      target_(target),
      strangers_due_at_(context.runtime.Now() + context.options.calling_time),
      weighed_others_(occasion == Occasion::kCrossing) {
  Begin();
}

void Healer::OnAnswer(NodeId from, const wire::Answer& answer) {
  if (step_ != Step::kRounds || wire::IsGivenUp(answer, voter_.earlier_fence())) return;
  if (rejoin_ && rejoin_->OnAnswer(from, answer)) return;
  if (roll_call_ && roll_call_->OnAnswer(from, answer)) return;
  if (context_.genesis.IsValidator(from)) {
    rounds_->Add(from, answer);
  } else if (answer.nonce == first_ask_.nonce) {
    followers_.insert_or_assign(from, answer);
  }
}

void Healer::OnSupply(const wire::Supply& supply) {
  if (adoption_) adoption_->OnSupply(supply);
}

void Healer::Drive(Time now) {
  if (voter_.superseded()) return;
  // Only rounds that begin under a permit's fence close the terms before it.
  const bool has_gone_back = voter_.fences().goes_back() && committer_.fence() != fence_;
  if (target_.DropIfVoid() || has_gone_back || voter_.outranked() || voter_.boot() != boot_ ||
      (SeeksPermittedVersion() && step_ != Step::kRounds)) {
    Begin();
  }
  if (step_ == Step::kRounds) DriveRounds(now);
  if (step_ == Step::kCatchingUp && target_.reached()) {
    adoption_.emplace(context_, committer_, voter_,
                      LatestVotes(context_.genesis, *rounds_->second(), committer_.fence()));
    step_ = Step::kAdopting;
  }
  if (step_ == Step::kAdopting) DriveAdoption(now);
  if (step_ == Step::kSyncing) AskThoseBehind(now);
}

std::string Healer::obstacle() const {
  if (voter_.superseded()) {
    return "another process has the same key and has taken over. Stop one of the two, and restart "
           "this one if it is the one to keep";
  }
  switch (step_) {
    case Step::kRounds:
      break;
    case Step::kCatchingUp:
      return fmt::format("healing: it must reach version {}", Number(*target_.version()));
    case Step::kAdopting:
      return fmt::format("healing: fetching {} blocks that others voted for", adoption_->missing());
    case Step::kSyncing:
      return "healing: syncing its vote log";
  }
  if (waits_to_rejoin_ && rejoin_ && rejoin_->footing()) {
    return fmt::format("healing: it votes again once the ledger has passed version {}",
                       Number(rejoin_->footing()->horizon));
  }
  const Headcount first(context_.genesis, rounds_->first());
  if (voter_.lacks_permitted_version()) {
    const std::string others = first.suffices() ? "start a member that does" : first.Describe();
    return fmt::format("its permit needs version {}, which it does not hold; {}",
                       Number(voter_.permit()->version), others);
  }
  if (rounds_->done() && !weighed_others_)
    return "healing: asking the other members what they hold";
  if (rounds_->done() && FallsShortOfPin()) {
    return fmt::format(
        "its pin shows that it had committed version {}, which no member that it hears holds: "
        "start "
        "one that does, or give that version up with `tallyfold permit`",
        Number(voter_.pin().version));
  }
  if (first.suffices() && rounds_->second() != nullptr) {
    return "healing, in round two: " + Headcount(context_.genesis, *rounds_->second()).Describe();
  }
  const Version reached = Highest(rounds_->first(), &wire::Answer::reached);
  if (voter_.permit() && reached > voter_.held()) {
    return fmt::format(
        "a validator was restored from backups that reached version {}, so the ledger cannot go on "
        "from {}: restore that version, or go back",
        Number(reached), Number(voter_.held()));
  }
  if (voter_.permit_failure().ok()) return first.Describe();
  return fmt::format("{}; {}", voter_.permit_failure().message(), first.Describe());
}

void Healer::Begin() {
  voter_.BeginHealing();
  step_ = Step::kRounds;
  boot_ = voter_.boot();
  fence_ = committer_.fence();
  adoption_.reset();
  roll_call_.reset();
  patience_.reset();
  rejoin_.reset();
  waits_to_rejoin_ = false;
  begin_again_at_.reset();
  others_due_at_.reset();
  second_began_.reset();
  followers_.clear();
  earlier_followers_.clear();
  first_ask_ = target_.NewAsk();
  first_ask_.of_unhealed_too = true;
  const Timing& timing = context_.timing;
  const NodeId self = context_.self();
  // It outwaits the answerers' rest, since a second round that is put afresh may close a newer
  // term.
  rounds_.emplace(
      context_.genesis, timing,
      Canvass<wire::Answer>(context_.genesis, self, first_ask_, 2 * timing.retry,
                            timing.takeover / 2),
      [this](const Answers& first) { return AskAgain(first); }, timing.takeover,
      context_.runtime.Now());
  rounds_->Add(self, voter_.AnswerOf(first_ask_));
}

Canvass<wire::Answer> Healer::AskAgain(const Answers& first) {
  const bool is_unused =
      std::ranges::all_of(first, [](const auto& entry) { return entry.second.term_is_unused; });
  const Term highest = is_unused ? Term{0} : Highest(first, &wire::Answer::term);
  second_ask_ = target_.NewAsk();
  second_ask_.of_unhealed_too = true;
  // Nobody votes in term 0, so it needs no closing.
  second_ask_.raise_to = highest == Term{0} ? highest : Next(highest);
  // The fence of a node that goes back is true only of terms that a quorum has closed.
  second_ask_.raise_to = std::max(*second_ask_.raise_to, committer_.fence().term);
  second_ask_.seating = voter_.TakeSeat(*second_ask_.raise_to, first);
  Announce(*second_ask_.seating);
  answered_itself_ = false;
  roll_call_.reset();
  if (!second_began_) second_began_ = context_.runtime.Now();
  return {context_.genesis, context_.self(), second_ask_, context_.timing.retry,
          context_.timing.heartbeat};
}

// Those outside its quorum may be the ones that hear another process with its key.
void Healer::Announce(const wire::Seating& seating) {
  const wire::Bytes bytes = wire::Encode(wire::Seated{seating}, context_.epoch());
  for (NodeId member{0}; context_.genesis.IsValidator(member);
       member = NodeId{Number(member) + 1}) {
    if (member != context_.self()) context_.messenger.Send(member, bytes);
  }
  for (const NodeId stub : context_.genesis.ListedStubs()) context_.messenger.Send(stub, bytes);
}

void Healer::DriveRounds(Time now) {
  const auto is_void = [this](NodeId from, const wire::Answer& answer) {
    return wire::IsGivenUp(answer, committer_.fence()) ||
           voter_.seats().IsSuperseded(from, answer.seat);
  };
  rounds_->RejectIf(is_void);
  FollowFirstRound();
  FollowFollowers();
  AskFollowers(now);
  WatchLedger(now);
  if (SeeksPermittedVersion()) return rounds_->Poll(context_.messenger, now);
  if (DriveRejoin(now)) return Finish({});
  if (!HasHeardEnough() || begin_again_at_)
    rounds_->Drive(context_.messenger, now, WhomToSpare(now));
  AnswerItself();
  rounds_->RejectIf(is_void);
  UsePermit();
  if (!HasHeardEnough()) return;
  // A stub that has not heard of the seat would go on counting an earlier process.
  if (Highest(*rounds_->second(), &wire::Answer::seat_came_late)) return Begin();
  if (!IsClosedAtOnce(now)) return;
  if (AwaitsOthers(now)) {
    if (!HasHeardEveryValidator()) rounds_->Poll(context_.messenger, now);
    return;
  }
  // The next second round closes the terms that the certificate shows to have been used.
  if (!std::exchange(weighed_others_, true) && WeighOthers()) return Begin();
  if (FallsShortOfPin()) {
    if (!begin_again_at_) begin_again_at_ = now + 4 * context_.timing.takeover;
    if (now < *begin_again_at_) return;
    weighed_others_ = false;
    return Begin();
  }

  const Answers& second = *rounds_->second();
  if (const std::optional<NodeId> liar = target_.Raise(second_ask_, second)) {
    return rounds_->RejectSecond(*liar);
  }
  voter_.RaiseTerm(Highest(second, &wire::Answer::term));
  voter_.fences().Confirm();
  step_ = Step::kCatchingUp;
}

bool Healer::HasHeardEnough() const {
  if (!rounds_->done()) return false;
  const Answers& second = *rounds_->second();
  const CommitPoint committed = Highest(second, &wire::Answer::committed);
  return std::ranges::none_of(
      LatestVotes(context_.genesis, second, committer_.fence()),
      [&](const auto& latest) { return latest.second.is_open && latest.first > committed; });
}

void Healer::WatchLedger(Time now) {
  const Version before = std::exchange(certified_, committer_.order().certified);
  if (before != Version{0} && certified_ > before) certified_at_ = now;
}

bool Healer::IsBehind() const {
  return Number(voter_.held()) + kWindowVersions < Number(certified_);
}

bool Healer::WaitsToRejoin(Time now) {
  const Answers& first = rounds_->first();
  const std::size_t unable = std::ranges::count_if(
      first, [](const auto& entry) { return !entry.second.can_vote || !entry.second.live_stub; });
  const Committer::Order& order = committer_.order();
  const bool has_committed = std::exchange(held_, voter_.held()) != voter_.held();
  return patience_->Waits(
      {.is_brisk = Highest(first, &wire::Answer::is_brisk),
       .may_certify = context_.genesis.validators.size() - unable >= context_.genesis.quorum(),
       .certified_at = certified_at_,
       .is_idle = order.term != Term{0} && order.head.version <= order.certified &&
                  now >= certified_at_ + context_.timing.takeover / 2,
       .is_behind = IsBehind(),
       .advances = has_committed || !committer_.attached()},
      now);
}

// Only rounds close the terms that a permit gives up.
bool Healer::DriveRejoin(Time now) {
  const bool is_permitted = voter_.permit() && !voter_.permit()->founds();
  waits_to_rejoin_ = false;
  if (is_permitted || voter_.fences().goes_back()) return false;
  if (!patience_ && !Headcount(context_.genesis, rounds_->first()).suffices()) return false;
  if (!patience_) patience_.emplace(context_.timing, now);
  const Answers* const second = rounds_->second();
  waits_to_rejoin_ = WaitsToRejoin(now) && (second == nullptr || second->empty());
  if (!waits_to_rejoin_ || second == nullptr) return false;  // It takes its seat with that round.
  if (!rejoin_) rejoin_.emplace(context_, voter_, *second_ask_.seating);
  rejoin_->Drive(now);

  const std::optional<Rejoin::Footing>& footing = rejoin_->footing();
  if (!footing || !target_.reached() || voter_.held() < footing->horizon) return false;
  const Term certified_in = TermOf(*committer_.committed());
  const Pin& pin = voter_.pin();
  if (certified_in < footing->term) return false;
  if (pin.epoch == context_.epoch() && pin.IsAheadOf(certified_in, voter_.held())) return false;
  voter_.RaiseTerm(footing->term);
  context_.Log(Severity::kInfo, "rejoined term {} at version {}", Number(footing->term),
               Number(voter_.held()));
  return true;
}

// Whoever is missing for long must answer the second question again, or be replaced in it.
bool Healer::IsClosedAtOnce(Time now) {
  if (second_ask_.raise_to == Term{0}) return true;
  const Answers& second = *rounds_->second();
  if (!roll_call_) {
    roll_call_.emplace(context_, second);
    roll_call_ends_at_ = now + roll_call_patience_;
  }
  const std::vector<NodeId> missing = roll_call_->Missing(second);
  if (second.size() - missing.size() >= context_.genesis.quorum()) return true;
  roll_call_->Drive(now);
  if (now < roll_call_ends_at_) return false;
  for (const NodeId validator : missing) rounds_->RejectSecond(validator);
  roll_call_.reset();
  roll_call_patience_ = std::min(2 * roll_call_patience_, LongestSparing(context_.timing));
  return false;
}

// The second question ends the term, so while the ledger commits without this node it is held back,
// as a slow network might hold it. It waits for others that are away to start too, and for longer
// while this node is too far behind to vote. And it goes to voters first, since only they know how
// long to rest after the last change of term.
IsDeferred Healer::WhomToSpare(Time now) const {
  // If the term has ended anyway, the rounds cost nothing and are quicker.
  if (waits_to_rejoin_) return [this](NodeId) { return voter_.term() < second_ask_.raise_to; };
  const Duration waited = now - second_began_.value_or(now);
  const Answers& first = rounds_->first();
  const auto votes = [](const Answers::value_type& entry) {
    return entry.second.can_vote && entry.second.live_stub;
  };
  const std::size_t validators = context_.genesis.validators.size();
  const std::size_t voters = std::ranges::count_if(first, votes);
  const std::size_t unheard = validators - first.size();
  const std::size_t on_their_way = waited < context_.timing.takeover / 4 ? unheard : 0;
  // One slow dial hides a bare quorum, but not its certificates.
  const bool commits = now < certified_at_ + context_.timing.takeover;
  const bool is_early = waited < LongestGathering(context_.timing) &&
                        (commits || voters + on_their_way >= context_.genesis.quorum());
  const bool is_behind = waited < LongestSparing(context_.timing) && commits && IsBehind();
  if (!is_early && !is_behind) return {};
  // Answers from before the others had healed show too few voters, or none.
  const std::size_t voting = std::max(voters, commits ? context_.genesis.quorum() : 0);
  const bool gathers = voting + 2 < validators && (is_behind || !HaveAllTakenSeats());
  if (commits && !gathers && voters == 0) return {};
  return [this, &first, votes, gathers](NodeId validator) {
    if (!rounds_->second()->empty() || voter_.term() >= second_ask_.raise_to) return false;
    const auto answer = first.find(validator);
    return gathers || answer == first.end() || !votes(*answer);
  };
}

bool Healer::HaveAllTakenSeats() const {
  const auto is_seated = [this](const Answers::value_type& entry) {
    const std::optional<wire::Seating> seating = voter_.seats().Of(entry.first);
    return entry.second.seat || (seating && seating->seat.boot == entry.second.boot);
  };
  return HasHeardEveryValidator() && std::ranges::all_of(rounds_->first(), is_seated);
}

// The node need not wait for round two to begin catching up. Among too many blank disks it follows
// every report, but only once it has a permit, which says what was given up before. Even then it
// follows none below the permit's version, which may be of a history that no known fence voids.
void Healer::FollowFirstRound() {
  const Answers& first = rounds_->first();
  const Headcount count(context_.genesis, first);
  if (count.too_blank() && !std::exchange(said_too_blank_, true)) {
    context_.Log(Severity::kWarning, "it cannot heal: {}", count.Describe());
  }
  const CommitPoint highest = Highest(first, &wire::Answer::committed);
  if (!count.suffices() && FallsShortOfPermit(highest)) return;
  const bool hears_more = highest > std::max(target_.version(), CommitPoint(Version{0}));
  if (!(count.suffices() && !target_.version()) && !(NeedsPermit() && hears_more)) return;
  if (const std::optional<NodeId> liar = target_.Raise(first_ask_, first)) {
    rounds_->RejectFirst(*liar);
  }
}

// If the validators suffice, they have gone on, and a follower that is ahead was left out. They may
// have done so since they answered, so they are asked afresh once such a follower has been heard.
void Healer::FollowFollowers() {
  if (!NeedsPermit()) return;
  const auto is_ahead = [this](const Answers::value_type& report) {
    const CommitPoint committed = report.second.committed;
    return committed > target_.version() && !FallsShortOfPermit(committed);
  };
  const auto follow_earlier = [&] {
    for (const auto& report : std::exchange(earlier_followers_, {})) {
      if (is_ahead(report)) target_.Raise(earlier_ask_, {report});
    }
  };
  follow_earlier();
  Answers reports = std::exchange(followers_, {});
  if (std::ranges::none_of(reports, is_ahead)) return;
  earlier_ask_ = first_ask_;
  Begin();
  earlier_followers_ = std::move(reports);
  if (NeedsPermit()) follow_earlier();  // It is a quorum by itself.
}

// Each validator that can vote has asked the others itself, at its own start.
bool Healer::IsLedgerGoingOn() const {
  const std::size_t voters = std::ranges::count_if(
      *rounds_->second(), [](const auto& entry) { return entry.second.can_vote; });
  return voters > 0 && voters + 1 >= context_.genesis.quorum();
}

bool Healer::HasHeardEveryValidator() const {
  return rounds_->first().size() == context_.genesis.validators.size();
}

bool Healer::AwaitsOthers(Time now) const {
  const auto is_unheard = [this](NodeId follower) { return !followers_.contains(follower); };
  if (weighed_others_ || IsLedgerGoingOn()) return false;
  if (now < strangers_due_at_) return true;
  return (std::ranges::any_of(context_.genesis.ListedFollowers(), is_unheard) ||
          !HasHeardEveryValidator()) &&
         (!others_due_at_ || now < *others_due_at_);
}

// Followers, and validators that were too late for the second round. A follower may be anyone's, so
// only a certificate counts, and only once in a start. One of an era that the validators have left
// may be of a history whose fence has yet to reach this node.
bool Healer::WeighOthers() {
  if (IsLedgerGoingOn()) return false;
  const Answers& second = *rounds_->second();
  const std::uint64_t era = EraOf(std::max(voter_.term(), Highest(second, &wire::Answer::term)));
  const CommitPoint known = std::max(target_.version(), Highest(second, &wire::Answer::committed));

  std::vector<std::pair<NodeId, Committed>> reports;
  for (const Answers* const answers : {&std::as_const(followers_), &rounds_->first()}) {
    for (const auto& [member, answer] : *answers) {
      if (answer.evidence && answer.committed > context_.view->floor())
        reports.emplace_back(member, *answer.evidence);
    }
  }
  std::ranges::sort(reports, std::greater(), [](const auto& report) {
    return std::pair(EraOf(TermOf(report.second)), report.second.header.version);
  });
  return std::ranges::any_of(reports, [&](const auto& report) {
    const auto& [member, evidence] = report;
    const Term term = TermOf(evidence);
    const Version version = evidence.header.version;
    if (std::pair(EraOf(term), CommitPoint(version)) <= std::pair(era, known)) return false;
    const wire::Answer proved{.committed = version, .evidence = evidence, .certified_in = term};
    if (version == Version{0} || target_.Raise(first_ask_, {{member, proved}})) return false;
    if (EraOf(term) > era) voter_.fences().Learn(FenceOf(evidence));
    voter_.RaiseTerm(term);
    return true;
  });
}

// Within the limits on faults, a quorum has committed or voted for every certified block. Beyond
// them, its votes may be for the very block that would replace this one.
bool Healer::FallsShortOfPin() const {
  if (voter_.permit() && !voter_.permit()->founds()) return false;
  const Pin& pin = voter_.pin();
  if (pin.epoch < context_.epoch()) return false;
  // A validator can enter an era before it learns that the era has given up its commit point.
  if (committer_.fence().Voids(pin.version, pin.certified_in)) return false;
  const Answers& second = *rounds_->second();
  const CommitPoint committed =
      std::max(target_.version(), Highest(second, &wire::Answer::committed));
  Version known = std::max({voter_.held(), committed.value_or(Version{0}), context_.view->floor()});
  const std::map<Version, LatestVote> votes =
      LatestVotes(context_.genesis, second, committer_.fence());
  const auto latest = votes.find(pin.version);
  if (latest != votes.end() && latest->second.vote.block.hash == pin.block) known = pin.version;
  return pin.IsAheadOf(std::max(voter_.term(), Highest(second, &wire::Answer::term)), known);
}

bool Healer::NeedsPermit() const {
  const Headcount count(context_.genesis, rounds_->first());
  return voter_.permit() && (count.too_blank() || (count.has_quorum() && SeeksPermittedVersion()));
}

bool Healer::MayNeedPermit() const {
  return step_ == Step::kRounds && voter_.permit() && !voter_.permit()->founds() &&
         !Headcount(context_.genesis, rounds_->first()).suffices();
}

bool Healer::FallsShortOfPermit(CommitPoint version) const {
  return voter_.lacks_permitted_version() && voter_.permit()->version > version;
}

// Only where the rules would have it wait for ever, and only once it holds every version that it
// has heard of.
void Healer::UsePermit() {
  if (!voter_.blank() || !voter_.permit() || voter_.founding()) return;
  const Answers* const second = rounds_->second();
  const Answers& answers = second != nullptr ? *second : rounds_->first();
  if (!Headcount(context_.genesis, answers).too_blank() ||
      std::max(target_.version(), Highest(answers, &wire::Answer::committed)) > voter_.held()) {
    return;
  }
  if (Highest(rounds_->first(), &wire::Answer::reached) > voter_.held()) return;
  voter_.UsePermit(Highest(answers, &wire::Answer::term));
  context_.loop.Post([] {});  // Its own answers have changed.
}

// It moves past H last, since its own refusal would end the stub's term before the others choose
// to.
void Healer::AnswerItself() {
  const NodeId self = context_.self();
  const auto is_outdated = [&](const Answers& answers) {
    const auto own = answers.find(self);
    return own != answers.end() &&
           (own->second.blank != voter_.blank() || own->second.founding != voter_.founding());
  };
  if (is_outdated(rounds_->first())) rounds_->Add(self, voter_.AnswerOf(first_ask_));

  const Answers* const second = rounds_->second();
  if (second == nullptr || second->size() + 1 < context_.genesis.quorum()) return;
  if (std::exchange(answered_itself_, true) && !is_outdated(*second)) return;
  voter_.RaiseTerm(*second_ask_.raise_to);
  rounds_->Add(self, voter_.AnswerOf(second_ask_));
}

// A follower may be the only node that still holds the newest versions.
void Healer::AskFollowers(Time now) {
  const Timing& timing = context_.timing;
  if (!others_due_at_ && Headcount(context_.genesis, rounds_->first()).suffices()) {
    others_due_at_ = now + WaitForOthers(timing);
    ask_followers_at_ = now;
  }
  if (now < ask_followers_at_) return;
  const bool is_waiting = !weighed_others_ && now < others_due_at_;
  ask_followers_at_ = now + (is_waiting ? 2 * timing.heartbeat : timing.takeover);
  for (const NodeId follower : context_.genesis.ListedFollowers()) {
    context_.messenger.Send(follower, first_ask_);
  }
}

// Those that seemed to be going on without its versions may have been only catching up.
void Healer::AskThoseBehind(Time now) {
  if (!committer_.is_passed_over() || now < ask_behind_at_) return;
  ask_behind_at_ = now + context_.timing.heartbeat;
  if (const std::optional<NodeId> peer = context_.RandomValidator()) {
    context_.messenger.Send(*peer,
                            wire::Ask{.nonce = context_.runtime.Random(), .of_unhealed_too = true});
  }
}

void Healer::DriveAdoption(Time now) {
  adoption_->Drive(now);
  if (adoption_->IsStuck(now)) return Begin();
  if (adoption_->missing() > 0 || !target_.reached()) return;
  Finish(adoption_->blocks());
}

void Healer::Finish(const std::map<Version, VoteRecord::Voted>& adopted) {
  voter_.FinishHealing(adopted);
  adoption_.reset();
  rejoin_.reset();
  rounds_.reset();
  step_ = Step::kSyncing;
}

}  // namespace tallyfold::replica
