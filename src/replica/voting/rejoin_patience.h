#pragma once

// How long a healer waits for the ledger to pass its horizon (A16) before it closes the term
// instead (A8). Waiting spares every client a pause, and leaves the network a validator short. So
// it waits only for a ledger that moves briskly, and one that needs it gets it within a second.
// Safety depends on none of this.

#include <algorithm>
#include <cstdint>
#include <deque>

#include "protocol/lead.h"
#include "protocol/timing.h"
#include "tallyfold/types.h"

namespace tallyfold::replica {

// Whether a node's commits come so fast that a healer's wait would be over in eight takeover times.
class Briskness {
 public:
  void NoteCommitted(Version version, Time now) {
    if (!marks_.empty() && marks_.back().version == version) return;
    marks_.push_back({version, now});
    while (marks_.size() > 1 && Number(marks_[1].version) + kVersions <= Number(version))
      marks_.pop_front();
    // A restore may go back.
    if (marks_.front().version > version) marks_ = {{version, now}};
  }

  bool IsBrisk(Time now, const Timing& timing) const {
    return marks_.size() > 1 &&
           Number(marks_.front().version) + kVersions <= Number(marks_.back().version) &&
           now < marks_[1].at + 2 * timing.takeover && now < marks_.back().at + timing.takeover;
  }

 private:
  static constexpr std::uint64_t kVersions = kLeadVersions / 4;

  struct Mark {
    Version version{};
    Time at;
  };
  std::deque<Mark> marks_;  // From the last that is kVersions below the newest.
};

class RejoinPatience {
 public:
  struct Scene {
    bool is_brisk = false;     // By some validator's word.
    bool may_certify = false;  // The others that can vote, or have not said, are a quorum.
    Time certified_at = Time::min();
    bool is_idle = false;    // The stub has nothing under way.
    bool is_behind = false;  // The healer is too far back to vote anyway.
    bool advances = false;   // It has committed more since the last scene, or is taking a snapshot.
  };

  RejoinPatience(const Timing& timing, Time now) : takeover_(timing.takeover), began_(now) {}

  bool Waits(const Scene& scene, Time now) {
    if (scene.is_brisk) ends_at_ = std::max(ends_at_, began_ + kLongestWait * takeover_);
    if (scene.is_behind && scene.advances) ends_at_ = now + kLongestWait * takeover_;
    const Time moved_at = std::max(scene.certified_at, scene.may_certify ? began_ : Time::min());
    return now < ends_at_ && now < moved_at + LongestStandstill(scene);
  }

 private:
  static constexpr int kLongestWait = 10;  // In takeover times.

  Duration LongestStandstill(const Scene& scene) const {
    if (scene.is_idle) return takeover_ / 2;
    return scene.is_behind ? 3 * takeover_ : takeover_;
  }

  Duration takeover_;
  Time began_;
  Time ends_at_ = Time::min();
};

}  // namespace tallyfold::replica
