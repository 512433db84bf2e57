#pragma once

// Deletes archives. That happens only when the engine holds their versions, when retention has
// passed them, or when an operator drops them (H1).
//
// An attached archive is first marked as dropped in the engine's marker, so that whoever next calls
// RemoveDroppedArchive finishes what a crash has interrupted. All of these may be repeated.

#include "upgrade/archives.h"

namespace tallyfold {

// Removes the files of the archive in this directory, and the folders that this leaves empty. It
// spares one whose marker names another ledger or validator set. kLocked if something else uses it.
Status RemoveArchive(const EngineOptions& options, Disk& disk, const Identity& own);

// `options` are the live engine's.

// Gives up its attached archive, and removes it.
Status DropAttachedArchive(Engine& engine, const EngineOptions& options, Disk& disk);
// Removes one that was given up, by that call or by the engine's retention.
Status RemoveDroppedArchive(Engine& engine, const EngineOptions& options, Disk& disk);

// Removes the unattached archives once the options' retention window, which ends at `newest`, has
// passed all their versions. The caller holds the directory.
Status ExpireUnattachedArchives(const EngineOptions& options, Disk& disk, Version newest);

}  // namespace tallyfold
