#include "orderer/campaign.h"

#include <algorithm>
#include <chrono>
#include <utility>

#include "protocol/era.h"

namespace tallyfold::orderer {
namespace {

using std::chrono::milliseconds;

constexpr std::size_t kCountedFailures = 4;
constexpr int kHearingHeartbeats = 5;
// The first may have been sent before a stall of the whole network ended.
constexpr std::size_t kAppealsBeforeClaim = 2;
// These count takeover times.
constexpr int kLongestQuestion = 8;
constexpr int kClaimLife = 3;
// A disk may also hang for good, and another stub may hear a quorum without it.
constexpr int kFirstWaitForSyncs = 12;
constexpr int kMostDoublingsOfThat = 6;

wire::BlockId BaseOf(const wire::Grant& grant) { return PledgeOf({}, grant).base; }

Status CheckBase(const EpochView& view, const wire::Grant& grant, WorkerPool& workers) {
  if (view.epoch() > Epoch{0} && BaseOf(grant).version <= view.floor()) return {};
  const Genesis& genesis = view.genesis();
  if (grant.certificate) return CheckCertificate(genesis, *grant.certificate, &workers);
  return grant.confirmed ? CheckCommitted(genesis, *grant.confirmed, &workers) : Status();
}

auto HighestOf(const std::map<NodeId, wire::Grant>& grants) {
  return std::ranges::max_element(grants, {},
                                  [](const auto& entry) { return BaseOf(entry.second).version; });
}

// `granters` has each one's round trip.
std::vector<NodeId> Nearest(std::vector<NodeId> holders, const std::map<NodeId, Duration>& granters,
                            Duration margin) {
  const auto round_trip = [&](NodeId holder) { return granters.at(holder); };
  const Duration least = round_trip(std::ranges::min(holders, {}, round_trip));
  std::erase_if(holders, [&](NodeId holder) { return round_trip(holder) > least + margin; });
  return holders;
}

}  // namespace

void Campaign::StandBy(Time now) {
  claiming_.reset();
  hearing_.reset();
  avoided_.reset();
  failures_ = 0;
  claims_outlasted_ = 0;
  NoteObstacle({});
  Postpone(now);
}

// A higher term than the appeal's may be only this stub's own claim, which came to nothing.
void Campaign::OnAppeal(const wire::Appeal& appeal, Time now) {
  if (claiming_) return;
  if (appeal.is_stopping) return ClaimAbove(appeal.term, now);
  Postpone(now);
  highest_ = std::max(highest_, appeal.term);
  if (!hearing_ || now >= hearing_->lapses_at) {
    hearing_ = {NewQuestion(), now + kHearingHeartbeats * context_.timing.heartbeat};
  }
  if (hearing_->canvass.replies().size() < context_.genesis.quorum()) {
    hearing_->canvass.Drive(context_.messenger, now);
  } else if (++hearing_->appeals_since_quorum == kAppealsBeforeClaim) {
    Claim(now);
  }
}

// It asks from halfway, so that the answers are on their way when the silence is enough.
void Campaign::NoteSilence(NodeId stub, const Vigil::Silence& silence) {
  if (silence.so_far >= silence.enough / 2 && context_.genesis.IsStub(stub)) {
    // Standbys claim one after another here too.
    const std::size_t turn = context_.rank() - (context_.RankOf(stub) < context_.rank() ? 1 : 0);
    suspect_ = {context_.genesis.KeyOf(stub), silence.enough,
                silence.so_far - context_.timing.retry * turn >= silence.enough};
  } else if (std::exchange(suspect_, std::nullopt)) {
    asking_.reset();
  }
}

bool Campaign::HearsAnother(const wire::Answer& answer) const {
  if (answer.live_stub.value_or(context_.badge.key) == context_.badge.key) return false;
  return !suspect_ || answer.live_stub != suspect_->key ||
         std::cmp_less(answer.stub_silence_ms, suspect_->least_silence / milliseconds(1));
}

void Campaign::OnRefused(const wire::Objection& objection, Time now) {
  if (claiming_) return;
  avoided_ = objection.block;
  avoid_until_.reset();
  ClaimAbove(objection.term, now);
}

void Campaign::ClaimAbove(Term term, Time now) {
  highest_ = std::max(highest_, term);
  Claim(now);
}

void Campaign::OnAnswer(NodeId from, const wire::Answer& answer) {
  if (hearing_ && hearing_->canvass.Add(from, answer)) highest_ = std::max(highest_, answer.term);
  if (hearing_ && !answer.can_vote) hearing_->canvass.Reject(from);
  if (!asking_ || !asking_->Add(from, answer)) return;
  was_answered_ = true;
  told_ = std::max(told_, answer.term);
  highest_ = std::max(highest_, answer.term);
  if (HearsAnother(answer)) asking_->Reject(from);
}

void Campaign::OnGrant(NodeId from, const wire::Grant& grant) {
  if (grant.is_syncing) {
    if (claiming_ && grant.nonce == claim_nonce_) AwaitSyncs(from, context_.runtime.Now());
    return;
  }
  Seats& seats = context_.seats;
  if (seats.Refuse(from, grant.seat, context_.messenger)) return;
  if (!claiming_ || !claiming_->Add(from, grant)) return;
  if (claiming_->second() != nullptr && claiming_->second()->contains(from)) {
    if (grant.granted && !IsSigned(from, claiming_->second()->at(from)))
      return claiming_->RejectSecond(from);
    round_trips_.try_emplace(from, context_.runtime.Now() - claimed_at_);
  }
  fence_ = std::max(fence_, grant.fence);
  seats.Learn(grant.seatings);
  claiming_->RejectIf([&](NodeId validator, const wire::Grant& one) {
    return !one.granted || wire::IsGivenUp(one, fence_) || seats.IsSuperseded(validator, one.seat);
  });
  if (grant.granted) return context_.clock.Note(from, grant.clock_ms, context_.runtime.Now());
  // A validator that has restarted refuses the term that it granted, and the others may do.
  if (grant.term <= claimed_ && Headcount(context_.genesis, claiming_->first()).suffices()) {
    return claiming_->RenewSoon();
  }
  told_ = std::max(told_, grant.term);
  highest_ = std::max(highest_, grant.term);
  BackOff(context_.runtime.Now());
}

// One bad signature would spoil the whole warrant.
bool Campaign::IsSigned(NodeId from, const wire::Grant& grant) const {
  const wire::SecondRound round{context_.badge, context_.view->epoch(), claimed_,
                                wire::HashOf(roll_)};
  return grant.signature && grant.ticket == roll_[Number(from)] &&
         IsSignedBy(context_.genesis.KeyOf(from), wire::PledgeMessage(round, PledgeOf(from, grant)),
                    *grant.signature);
}

std::optional<Inheritance> Campaign::Drive(Time now) {
  if (!claiming_ && (now >= ask_at_ || (suspect_ && failures_ == 0))) DriveAsking(now);
  return claiming_ ? DriveClaiming(now) : std::nullopt;
}

void Campaign::Postpone(Time now) {
  asking_.reset();
  asks_early_ = false;
  // Standbys wake one after another, so that they seldom compete.
  ask_at_ = now + context_.timing.takeover + context_.timing.retry * context_.rank();
}

Canvass<wire::Answer> Campaign::NewQuestion() {
  return {context_.genesis, context_.self(), context_.NewAsk(), context_.timing.retry,
          context_.timing.heartbeat};
}

void Campaign::DriveAsking(Time now) {
  const Timing& timing = context_.timing;
  const bool is_early = now < ask_at_;
  // Old answers lapse, since another stub may have begun meanwhile.
  if (asking_ && now >= give_up_at_) {
    asking_.reset();
    ask_for_ = was_answered_ ? timing.takeover
                             : std::min(2 * ask_for_, kLongestQuestion * timing.takeover);
  }
  if (std::exchange(asks_early_, is_early) != is_early || !asking_) {
    asking_ = is_early ? Canvass<wire::Answer>(context_.genesis, context_.self(), context_.NewAsk(),
                                               timing.retry / 2, timing.retry / 2)
                       : NewQuestion();
    was_answered_ = false;
    give_up_at_ = now + ask_for_;
  }
  const Headcount count(context_.genesis, asking_->replies());
  if (count.suffices() && (!is_early || suspect_->is_gone)) {
    if (is_early) {
      context_.Log(Severity::kInfo, "takes over from a stub that nobody has heard for {} ms",
                   suspect_->least_silence / milliseconds(1));
    }
    // Validators would not grant what only another stub, or this one's memory, speaks for.
    if (highest_ > MiddleOfEra(told_)) highest_ = told_;
    return Claim(now);
  }
  if (count.too_blank()) NoteObstacle(count.Describe());
  asking_->Drive(context_.messenger, now);
}

void Campaign::NoteObstacle(std::string obstacle) {
  if (context_.status.obstacle.empty() && !obstacle.empty()) {
    context_.Log(Severity::kWarning, "it cannot take a term: {}", obstacle);
  }
  context_.status.obstacle = std::move(obstacle);
}

void Campaign::Claim(Time now) {
  const Timing& timing = context_.timing;
  // While their lists agree each stub has its own terms, so of two that claim at once, one wins
  // everywhere. Otherwise they may split a term's grants, and both back off.
  // A rival that dies during each claim raises the term faster than the news of it comes, so a
  // stub that was refused aims further each time.
  const std::size_t stubs = context_.genesis.ListedStubs().size();
  claimed_ = Term{Number(highest_) + 1 + 2 * stubs * std::min(failures_, kCountedFailures)};
  while ((Number(claimed_) - 1) % stubs != context_.rank() % stubs) {
    claimed_ = Next(claimed_);
  }
  highest_ = claimed_;
  context_.clock = QuorumClock(context_.genesis.quorum());  // The grants bring the time.
  NoteObstacle({});
  asking_.reset();
  hearing_.reset();
  claiming_.emplace(
      context_.genesis, timing, NewClaim(nullptr),
      [this](const Grants& first) { return NewClaim(&first); }, timing.retry, now);
  syncing_.clear();
  give_up_at_ = now + kClaimLife * timing.takeover + 2 * (ask_for_ - timing.takeover);
}

Canvass<wire::Grant> Campaign::NewClaim(const Grants* first) {
  claimed_at_ = context_.runtime.Now();
  round_trips_.clear();
  wire::Claim claim{claimed_, context_.runtime.Random(), first != nullptr, context_.badge};
  if (first != nullptr) {
    roll_.assign(context_.genesis.validators.size(), {});
    for (const auto& [validator, grant] : *first) roll_[Number(validator)] = grant.ticket;
    claim.roll = wire::HashOf(roll_);
  } else {
    claim_nonce_ = claim.nonce;
  }
  return {context_.genesis, context_.self(), claim, context_.timing.retry,
          context_.timing.heartbeat};
}

std::optional<Inheritance> Campaign::InheritFrom(const Grants& grants) {
  Pledges pledges;
  wire::Warrant warrant{roll_};
  for (const auto& [validator, grant] : grants) {
    warrant.pledges.push_back(pledges[validator] = PledgeOf(validator, grant));
  }
  const EpochView& view = *context_.view;
  std::optional<Heritage> heritage = Inherit(context_.genesis, claimed_, pledges, FloorOf(view));
  if (!heritage) return std::nullopt;

  std::optional<Certificate> certificate = HighestOf(grants)->second.certificate;
  if (view.floor_certificate() != nullptr && heritage->base.version == view.floor())
    certificate = *view.floor_certificate();
  if (const std::optional<Certificate> returned = std::exchange(context_.returned, std::nullopt);
      returned && heritage->IsPassedBy(*returned)) {
    heritage->GoOnFrom(*returned);
    certificate = warrant.returned = returned;
  }
  Inheritance inheritance{.term = claimed_,
                          .base = heritage->base,
                          .certificate = std::move(certificate),
                          .fence = heritage->fence,
                          .drops_change = heritage->drops_change,
                          .warrant = std::move(warrant)};
  for (const auto& [granter, grant] : grants) inheritance.granters[granter] = round_trips_[granter];
  for (const LatestVote& latest : heritage->blocks) {
    inheritance.blocks.push_back(
        {latest.vote.block, latest.holders, latest.vote.term,
         Nearest(latest.holders, inheritance.granters, context_.timing.retry / 2)});
  }
  return inheritance;
}

std::optional<Inheritance> Campaign::DriveClaiming(Time now) {
  while (claiming_->done()) {
    const std::map<NodeId, wire::Grant>& grants = *claiming_->second();
    const std::optional<Grants> chosen = ChooseQuorum(grants, now);
    if (!chosen) break;
    const auto& [validator, grant] = *HighestOf(*chosen);
    if (CheckBase(*context_.view, grant, context_.workers).ok()) {
      std::optional<Inheritance> inheritance = InheritFrom(*chosen);
      if (!inheritance) {
        avoided_.reset();
        NoteObstacle(
            "an earlier stub ordered two blocks for one version, and it takes more "
            "validators to tell which may have been certified");
        break;
      }
      NoteObstacle({});
      return inheritance;
    }
    claiming_->RejectSecond(validator);
  }
  if (now >= give_up_at_) {
    BackOff(now);
    if (now > claimed_at_ + kFirstWaitForSyncs * context_.timing.takeover) {
      ++claims_outlasted_;
      // A standby has its turn once validators no longer name this claimant.
      ask_at_ += kClaimLife * context_.timing.takeover;
    }
  } else {
    claiming_->Drive(context_.messenger, now);
  }
  return std::nullopt;
}

// Leaving a grant out is the same as its being lost, and a block that may have committed is known
// to every quorum.
std::optional<Campaign::Grants> Campaign::ChooseQuorum(const Grants& all, Time now) {
  if (!avoided_) return all;
  Grants others = all;
  std::erase_if(others, [this](const auto& entry) {
    return std::ranges::count(entry.second.voted, *avoided_, &wire::Voted::block) > 0;
  });
  if (Headcount(context_.genesis, others).suffices()) return others;
  if (!avoid_until_) avoid_until_ = std::min(now + context_.timing.takeover, give_up_at_);
  if (now < *avoid_until_ && all.size() < context_.genesis.validators.size()) return std::nullopt;
  return all;
}

void Campaign::AwaitSyncs(NodeId syncing, Time now) {
  if (!context_.genesis.IsValidator(syncing) || claiming_->second() != nullptr) return;
  syncing_.insert(syncing);
  std::erase_if(syncing_, [this](NodeId one) { return claiming_->first().contains(one); });
  const Duration takeover = context_.timing.takeover;
  const Duration longest =
      kFirstWaitForSyncs * takeover * (1 << std::min(2 * claims_outlasted_, kMostDoublingsOfThat));
  if (syncing_.size() + claiming_->first().size() < context_.genesis.quorum() ||
      now > claimed_at_ + longest) {
    return;
  }
  give_up_at_ = std::max(give_up_at_, now + kClaimLife * takeover);
  if (now < claimed_at_ + takeover) return;
  NoteObstacle(fmt::format("the disks of {} validators, such as {}, are slow to sync its term",
                           syncing_.size(), context_.genesis.Describe(syncing)));
}

void Campaign::BackOff(Time now) {
  claiming_.reset();
  const Duration longest = context_.timing.Backoff(std::min(++failures_, kCountedFailures));
  ask_at_ = now + Duration(context_.runtime.Random() % longest.count());
}

}  // namespace tallyfold::orderer
