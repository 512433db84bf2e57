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
// H4  It leaves commits a tenth of the space that the ledger can use, or room for the state to
//     double if that is more. Where the history does not fit beside that, it deletes what it has
//     fetched and fails with kDiskFull.
// H1  What it has fetched may have become the only copy. Neither a full disk nor damage deletes it,
//     unless a member offers those versions at that time.

#include <cstdint>
#include <functional>
#include <memory>
#include <span>

#include "sync/history_replay.h"
#include "sync/session.h"
#include "tallyfold/engine.h"

namespace tallyfold {

struct BackfillLimits {
  // The size of the last archive that was deleted for lack of space. A backfill begins none unless
  // a quarter more than that would fit, and updates it when it deletes one.
  std::uint64_t* outgrown_bytes = nullptr;
  // Called before these versions are replayed. What it gives is held until they have committed.
  std::function<Result<std::unique_ptr<Pin>>(std::span<const HistoryVersion>)> make_room;
  // Asks afresh whether one member that is not damaged, halted or about to discard its stores holds
  // all these versions. An offer says none of that.
  std::function<bool(Version first, Version last)> has_sound_holder;
};

// `options` are the main engine's, with the memory and threads that the archive may use.
//
// It adds one archive. Success means that there is nothing more to do with these sources: the
// history is attached, the engine has a retention window, or no source holds anything below its
// floor. After an error, call it again later. It must have returned before the main engine begins
// another restore.
Status Backfill(SyncSession& session, Engine& engine, Disk& disk, const EngineOptions& options,
                const RunExecutor& execute, const BackfillLimits& limits = {});

// Deletes an archive that has not been attached, and gives the bytes that it held. No backfill may
// be running.
Result<std::uint64_t> AbandonBackfill(Disk& disk, const EngineOptions& options);

}  // namespace tallyfold
