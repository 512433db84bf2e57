#pragma once

// Builds the history below a synced node's floor, while the node serves.
//
// The history goes into a second engine, the archive: a snapshot at the lowest floor that a peer
// offers, then every block up to the main engine's floor, through the code of a live commit. All
// of it is proved against the header at that floor, which the node already trusts. The archive
// recovers like any engine, so a backfill resumes wherever it stopped, and readers see none of it
// until the main engine attaches it with one marker write.
//
// If a peer later offers history below an attached archive, that archive is given one of its own.
//
// An archive also outlasts a resync or a restore. It is taken further only once its last header has
// been proved to be an ancestor of the floor's.
//
// H4  It leaves commits a tenth of the space that the ledger can use, or room for the state to
//     double if that is more. Where the history does not fit beside that, it pauses with kDiskFull.
// H1  It deletes no version that it has fetched, and mends damage in place.

#include <cstdint>
#include <functional>
#include <memory>
#include <span>

#include "sync/history_replay.h"
#include "sync/session.h"
#include "tallyfold/engine.h"

namespace tallyfold {

struct BackfillLimits {
  // The size of an archive that an operator has dropped. A backfill begins no other unless a
  // quarter more than that would fit.
  std::uint64_t dropped_bytes = 0;
  // Called before these versions are replayed. What it gives is held until they have committed.
  std::function<Result<std::unique_ptr<Pin>>(std::span<const HistoryVersion>)> make_room;
};

// `options` are the main engine's, with the memory and threads that the archive may use.
//
// It adds one archive. Success means that there is nothing more to do with these sources: the
// history is attached, the engine has a retention window, or no source holds anything below its
// floor. After an error, call it again later. It must have returned before the main engine begins
// another restore.
Status Backfill(SyncSession& session, Engine& engine, Disk& disk, const EngineOptions& options,
                const RunExecutor& execute, const BackfillLimits& limits = {});

}  // namespace tallyfold
