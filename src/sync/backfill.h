#pragma once

// Builds the history below a synced node's floor, while the node serves.
//
// The history goes into a second engine, the archive: a snapshot at the lowest floor that a peer
// offers, then every block up to the main engine's floor, through the code of a live commit. All
// of it is proved against the header at that floor, which the node already trusts. The archive
// recovers like any engine, so a backfill resumes wherever it stopped, and readers see none of it
// until the main engine attaches it with one marker write.
//
// H4  It leaves commits a tenth of the space that the ledger can use, or room for the state to
//     double if that is more. Where the history does not fit beside that, it deletes what it has
//     fetched and fails with kDiskFull.

#include "sync/history_replay.h"
#include "sync/session.h"
#include "tallyfold/engine.h"

namespace tallyfold {

// `options` are the main engine's, with the memory and threads that the archive may use.
//
// Success means that there is nothing more to do: the history is attached, the engine has a
// retention window, or no source holds anything below its floor. After an error, call it again
// later. It must have returned before the main engine begins another restore.
Status Backfill(SyncSession& session, Engine& engine, Disk& disk, const EngineOptions& options,
                const RunExecutor& execute);

// Frees the space of an archive that has not been attached, and says whether there was one. No
// backfill may be running.
Result<bool> AbandonBackfill(Disk& disk, const EngineOptions& options);

}  // namespace tallyfold
