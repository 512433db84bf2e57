#include "orderer/yielder.h"

#include <algorithm>
#include <chrono>
#include <utility>

namespace tallyfold::orderer {
namespace {

using std::chrono::microseconds;
using std::chrono::milliseconds;

// These count heartbeats.
constexpr int kProbeGap = 2;
constexpr int kBeatenEnough = 15;
constexpr int kThinRoundTrip = 50;
constexpr int kMemory = 6000;
// A standby's try lasts twice what this stub reports, and a few seconds.
constexpr int kReportsRemembered = 4;
constexpr int kLeastPersistence = 1200;
constexpr int kPersistenceGrowth = 4;
// A stub is starved if it waits this many times as long for a processor as a standby does.
constexpr int kStarvedRatio = 5;
// About how often it has to wake for one commit.
constexpr int kWakesPerCommit = 4;

}  // namespace

void Yielder::OnEcho(NodeId from, const wire::Echo& echo) {
  if (probe_) probe_->Add(from, echo);
}

void Yielder::OnAnswer(NodeId from, const wire::Answer& answer) {
  if (question_) question_->Add(from, answer);
}

void Yielder::OnPace(NodeId from, const wire::Pace& pace, Time now) {
  if (!context_.genesis.IsStub(from)) return;
  standbys_[from] = {milliseconds(pace.round_trip_ms), microseconds(pace.lateness_us), now};
}

void Yielder::DriveOrdering(std::span<const NodeId> fed, Duration allowance, Duration overdue_for,
                            Time now) {
  const Timing& timing = context_.timing;
  DriveProbe(fed, now);
  std::erase_if(standbys_,
                [&](const auto& entry) { return now > entry.second.heard + timing.takeover; });
  Duration bar = Duration::max();
  bool is_starved = false;
  for (const auto& [standby, report] : standbys_) {
    bar = std::min(bar, 2 * report.round_trip + timing.heartbeat);
    is_starved = is_starved || IsStarvedBeside(report, now);
  }
  overdue_for_ = overdue_for;
  const bool beaten = is_starved || RoundTrip(now) - allowance > bar || overdue_for > bar;
  // A thin link drains now and then, so a good moment takes back only its own length.
  const Duration step = now - std::max(std::exchange(judged_at_, now), now - timing.heartbeat);
  const Duration enough = kBeatenEnough * timing.heartbeat;
  beaten_for_ = std::clamp(beaten_for_ + (beaten ? step : -step), Duration{}, enough);
  const bool is_due = gives_way() ? beaten_for_ > Duration{} : beaten_for_ == enough;
  if (is_due && !gives_way()) {
    missed_bar_ = bar;
    std::string cause =
        fmt::format("it needs {} ms to reach a quorum", RoundTrip(now) / milliseconds(1));
    if (overdue_for > bar) cause = "a block is slow to come, or to reach a quorum";
    if (is_starved) cause = "it is starved of processor time";
    context_.Log(Severity::kWarning, "asks a standby to take over: {}", cause);
  }
  phase_ = is_due ? Phase::kGivingWay : Phase::kSteady;
}

bool Yielder::Appeals(bool is_deaf, bool has_blocks, Time now) {
  if (!ordering_since_) ordering_since_ = now;
  if (std::exchange(stuck_at_, context_.status.certified) != context_.status.certified) {
    persistence_ = {};
    left_work_ = false;
  }
  if (!is_deaf && !gives_way()) return false;
  if (!has_blocks && !IsReceiving()) return true;
  if (now < *ordering_since_ + persistence_) return false;
  left_work_ = true;
  return true;
}

std::vector<NodeId> Yielder::Standbys() const {
  std::vector<NodeId> standbys;
  standbys.reserve(standbys_.size());
  for (const auto& [standby, report] : standbys_) standbys.push_back(standby);
  std::ranges::stable_sort(standbys, {},
                           [this](NodeId one) { return standbys_.at(one).round_trip; });
  return standbys;
}

bool Yielder::IsStarvedBeside(const Report& standby, Time now) const {
  const Duration own = lateness_.mean();
  return own > std::max(context_.timing.heartbeat / 10, kStarvedRatio * standby.lateness) &&
         standby.round_trip < RoundTrip(now) + kWakesPerCommit * own;
}

bool Yielder::IsReceiving() const {
  for (std::size_t i = 0; i < context_.genesis.validators.size(); ++i) {
    const NodeId link = context_.view->LinkOf(Genesis::Validator(i));
    if (context_.messenger.transport().IsArriving(link)) return true;
  }
  return false;
}

void Yielder::DriveStandingBy(Time now) {
  const Duration heartbeat = context_.timing.heartbeat;
  if (phase_ == Phase::kDraining) TimeDraining(now);
  const Duration before = round_trip_.value_or(Duration{});
  if (DriveProbe({}, now)) {
    // A slow probe was repeated many times, and the next one queues behind those repeats.
    const bool is_clearing = 2 * *round_trip_ < before;
    if (phase_ == Phase::kDraining || (phase_ == Phase::kWeighing && IsReceiving())) {
      // The links beyond the quorum's may not have drained yet, and offers hold up the echoes.
      weigh_at_ = now + context_.timing.takeover;
      phase_ = Phase::kWeighing;
    } else if (phase_ == Phase::kWeighing && probed_at_ >= weigh_at_ && !is_clearing) {
      if (*round_trip_ > missed_bar_) thin_until_ = now;
      phase_ = Phase::kSteady;
    }
  }
  if (!round_trip_ || now < report_at_) return;
  report_at_ = now + heartbeat;
  const Duration thin_round_trip = std::max(kThinRoundTrip * heartbeat, held_up_for_);
  const Duration expected =
      std::max(RoundTrip(now), now < thin_until_ ? thin_round_trip : Duration{});
  const wire::Pace pace{static_cast<std::uint32_t>(expected / milliseconds(1)),
                        static_cast<std::uint32_t>(lateness_.mean() / microseconds(1))};
  for (const NodeId stub : context_.genesis.ListedStubs()) {
    if (stub != context_.self()) context_.messenger.Send(stub, pace);
  }
}

void Yielder::OnTermEnded(Time now) {
  const Duration heartbeat = context_.timing.heartbeat;
  ordering_since_.reset();
  if (std::exchange(left_work_, false))
    persistence_ = std::max(kLeastPersistence * heartbeat, kPersistenceGrowth * persistence_);
  if (!gives_way()) return;
  phase_ = Phase::kDraining;
  beaten_for_ = {};
  const bool gave_way_over_a_block = overdue_for_ > RoundTrip(now);
  held_up_for_ = std::max(RoundTrip(now), overdue_for_);
  timed_at_ = answered_at_ = now;
  question_.reset();
  // The probe under way is ahead of some blocks, so its return would not show that they have left.
  probe_.reset();
  probed_at_ = Time::min();
  Duration memory = kMemory * heartbeat;
  // Its own link may have been sound, so it stays out only for as long as the standby's try may
  // take.
  if (gave_way_over_a_block) {
    memory =
        std::min(memory, kReportsRemembered * std::max(kThinRoundTrip * heartbeat, held_up_for_));
  }
  thin_until_ = now + memory;
}

void Yielder::TimeDraining(Time now) {
  const Timing& timing = context_.timing;
  const Time since = std::exchange(timed_at_, now);
  if (now < answered_at_ + 2 * timing.takeover) held_up_for_ += now - since;

  const Duration gap = timing.takeover / 2;
  if (!question_) {
    if (now < answered_at_ + gap) return;
    question_.emplace(context_.genesis, context_.self(), context_.NewAsk(), gap, gap);
  }
  if (question_->replies().size() < context_.genesis.quorum()) {
    return question_->Drive(context_.messenger, now);
  }
  answered_at_ = now;
  question_.reset();
}

bool Yielder::DriveProbe(std::span<const NodeId> fed, Time now) {
  const Genesis& genesis = context_.genesis;
  const Duration gap = kProbeGap * context_.timing.heartbeat;
  if (!probe_) {
    if (genesis.ListedStubs().size() == 1 || now < probed_at_ + gap) return false;
    probe_.emplace(genesis, context_.self(), wire::Probe{context_.runtime.Random(), context_.badge},
                   gap, gap);
    probed_at_ = now;
  }
  // In a large network a quorum can answer over links that carry no blocks.
  const auto& echoes = probe_->replies();
  const std::size_t fed_echoes =
      std::ranges::count_if(fed, [&](NodeId validator) { return echoes.contains(validator); });
  if (echoes.size() < genesis.quorum() || 2 * fed_echoes < fed.size()) {
    probe_->Drive(context_.messenger, now);
    return false;
  }
  round_trip_ = now - probed_at_;
  probe_.reset();
  return true;
}

Duration Yielder::RoundTrip(Time now) const {
  return std::max(round_trip_.value_or(Duration{}), probe_ ? now - probed_at_ : Duration{});
}

}  // namespace tallyfold::orderer
