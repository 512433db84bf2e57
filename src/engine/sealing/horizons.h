#pragma once

// Sealed files replace the logs below the horizons, which the overall marker holds. A horizon rises
// to a version only when all of these hold:
//
//   - The records hold every retained version up to it, the floor included.
//   - Each shard's tables lead up to it from the shard's base or from a snapshot.
//   - Whatever marks the logs hold up to it have been sealed.
//   - Each shard's durable checkpoint is at or above it, so a restart replays nothing below it.
//   - Each file that replaces a frame has been read back since the stores were opened (H6).
//
//   step                                          thread   after a crash in it
//   files are read back, and checkpoints taken    sealer   the old horizons stand
//   the overall marker takes the new horizons     sealer   either stands, with all its frames
//   once earlier readers have left, frames go     upkeep   the next start drops them

#include <optional>

#include "engine/sealing/pace.h"
#include "engine/sealing/publisher.h"
#include "engine/sealing/seal_marks.h"

namespace tallyfold {

// The logs grow by about this much at most before they are sealed. Once they hold as much, what has
// been sealed goes without delay.
inline constexpr std::uint64_t kLongLogsBytes = 384 << 20;

// For the sealer's thread.
class HorizonRaiser {
 public:
  HorizonRaiser(StoreSet& stores, Gate& gate, Committer& committer,
                const sealed::Workshop& workshop, BackgroundPace& pace, Publisher& publisher,
                MarksSealer& marks);

  // Proofs are quicker from the logs, so a sealed version stays in short ones for one more interval
  // of sealing, unless the disk is nearly full.
  Status RaiseIfDue(bool lacks_room);
  // kNotReady if it falls short of the versions that the logs always keep before `committed`.
  Status RaiseNow(Version committed);

  // Two of the steps before logs go, which a discard takes too.
  Status SealFloor();
  Status ReadBack(Version first, Version last);
  // A commit point, less the versions that the logs always keep.
  Version Highest(Version committed) const;

 private:
  struct Waiting {
    Version version{};
    Time until;
  };

  // How far the records and the tables can stand in for the logs, up to that.
  Version Replaced() const;
  // The oldest retained version that some log holds.
  Version Lowest() const;
  Status RaiseTo(Version version);

  const Site& site_;
  StoreSet& stores_;
  Gate& gate_;
  Committer& committer_;
  const sealed::Workshop& workshop_;
  BackgroundPace& pace_;
  Publisher& publisher_;
  MarksSealer& marks_;
  std::optional<Waiting> waiting_;
  std::optional<Version> asked_;  // Of the checkpoints.
  Version checkpointed_{};
  std::uint64_t written_when_checkpointed_;
};

}  // namespace tallyfold
