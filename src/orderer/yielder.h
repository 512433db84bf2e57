#pragma once

// Decides when the stub that orders should give way to a standby with a much better link. It
// changes only who asks for the next term, so safety does not depend on it.
//
// Every stub keeps timing a probe to a quorum. A probe queues behind blocks, so it shows a thin
// link as well as a late one. Standbys report their times, and the stub that orders compares them
// with its own. Slow validators, and a network that is slow everywhere, slow all stubs alike.
//
// A standby's link is idle, so it may prove just as thin. A stub that has given way therefore
// reports a very long time for some minutes, unless its link is late even without the blocks. That
// time is at least what its last blocks took to leave, so the standby has time to send the same.
// An outage holds a probe up too, so the wait counts only while a quorum answers a question that
// passes blocks.
//
// No probe shows a thin way in, since its echo passes blocks. So the time for which an inherited
// block has been overdue counts like a probe's. So does a long wait for any block's certificate,
// since a route may pass small packets and no others.
//
// Short pauses hardly show in a probe either, though every commit meets several. So a stub that
// waits far longer for a processor than a standby does gives way too, unless that one's link is
// worse by more.
//
// Each term sends a large block and its offers afresh. So a stub that gets the term back with
// nothing certified since its appeal makes no other for a while, and ever longer, as long as it has
// work.

#include <cstdint>
#include <map>
#include <optional>
#include <span>
#include <vector>

#include "orderer/lateness_meter.h"
#include "orderer/stub_context.h"
#include "protocol/canvass.h"

namespace tallyfold::orderer {

// Runs on the stub's loop.
class Yielder {
 public:
  explicit Yielder(StubContext& context) : context_(context) {}

  void OnEcho(NodeId from, const wire::Echo& echo);
  void OnAnswer(NodeId from, const wire::Answer& answer);
  void OnPace(NodeId from, const wire::Pace& pace, Time now);

  // `fed` are the validators that the stub sends blocks to, and `allowance` is the time that one
  // block may take on a good link. `overdue_for` is zero unless it still lacks an inherited block,
  // or has long had no certificate for one that it sent.
  void DriveOrdering(std::span<const NodeId> fed, Duration allowance, Duration overdue_for,
                     Time now);
  // Whether to appeal now. `has_blocks` says that some are not certified yet.
  bool Appeals(bool is_deaf, bool has_blocks, Time now);
  void DriveStandingBy(Time now);
  void OnTermEnded(Time now);

  // The standbys that have reported lately, the fastest first.
  std::vector<NodeId> Standbys() const;
  // Whether this stub orders, and a standby has been much faster for a while.
  bool gives_way() const { return phase_ == Phase::kGivingWay; }

 private:
  enum class Phase : std::uint8_t {
    kSteady,
    kGivingWay,
    kDraining,  // It gave way, and its probe still waits behind its last blocks.
    kWeighing,  // Its probe shows the same link without them.
  };
  struct Report {
    Duration round_trip{};
    Duration lateness{};
    Time heard;
  };

  bool IsStarvedBeside(const Report& standby, Time now) const;
  bool IsReceiving() const;
  void TimeDraining(Time now);
  // Returns whether a probe has just come back.
  bool DriveProbe(std::span<const NodeId> fed, Time now);
  // Of the last probe, or of the one under way if that has taken longer.
  Duration RoundTrip(Time now) const;

  StubContext& context_;
  LatenessMeter lateness_{context_.runtime, context_.timing};
  Phase phase_ = Phase::kSteady;

  std::optional<Canvass<wire::Echo>> probe_;
  Time probed_at_ = Time::min();
  std::optional<Duration> round_trip_;

  std::map<NodeId, Report> standbys_;
  Time judged_at_ = Time::min();
  Duration beaten_for_{};
  Duration overdue_for_{};

  std::optional<Time> ordering_since_;
  bool left_work_ = false;  // In this term, it has appealed with work under way.
  Version stuck_at_{};      // What was certified then.
  Duration persistence_{};  // For how long of a term it does not do that again.

  Time report_at_ = Time::min();
  // These are of when it last gave way.
  Duration missed_bar_{};
  Duration held_up_for_{};
  Time timed_at_;
  std::optional<Canvass<wire::Answer>> question_;
  Time answered_at_;  // By a quorum.
  Time weigh_at_;
  Time thin_until_ = Time::min();
};

}  // namespace tallyfold::orderer
