#pragma once

// Watches sealing from the thread that commits, since one range may take the sealer very long. As
// the unsealed logs grow, it first has the disk give sealing more, then ends the sealer's rests,
// and at last slows commits (backlog.h). It also says when the logs are about to take the room that
// sealing them needs.

#include <mutex>

#include "base/io_purpose.h"
#include "engine/commit.h"
#include "engine/sealing/backlog.h"
#include "engine/sealing/pace.h"
#include "engine/sealing/room.h"

namespace tallyfold {

// Any thread may call it.
class CommitBrake {
 public:
  CommitBrake(StoreSet& stores, Gate& gate, BackgroundPace& pace, const SealingRoom& room,
              IoBacklog& io_backlog);

  // Every version before this one has been taken into a range.
  void NoteProgress(Version next);
  // Comes before each run of blocks, and may wait.
  void Apply();
  // Follows that. If so, the caller should seal before it commits any more.
  bool IsShortOfRoom();

 private:
  Duration Measure();

  const Site& site_;
  StoreSet& stores_;
  Gate& gate_;
  BackgroundPace& pace_;
  const SealingRoom& room_;
  IoBacklog& io_backlog_;

  std::mutex mutex_;  // Guards the rest.
  Version taken_{};   // The newest such version.
  LogMeter meter_;
  Backlog backlog_;
  Time warn_at_{};
  std::uint64_t written_bytes_ = 0;
  std::uint64_t written_when_looked_ = 0;  // At the room.
};

}  // namespace tallyfold
