#pragma once

// The record of a restore from a backup that has not finished (P5).
//
// Such a restore commits version after version on its way, and none of them may be taken for the
// ledger's. So its record is durable before its first byte, and goes only after its last version
// has been read back. While the file is there, whatever it holds, the directory has no commit point
// for anyone but the restore.

#include <optional>
#include <string>

#include "tallyfold/engine.h"

namespace tallyfold {

struct RestoreRecord {
  Header snapshot;  // Where the restore began.
  // Where it is to end. Format 1 does not say, and the release that wrote that format also let
  // nodes run on the directory, so there the stores may hold more than the restore's own work.
  std::optional<Version> target;

  friend bool operator==(const RestoreRecord&, const RestoreRecord&) = default;
};

// kNotFound if there is none, and kCorrupt or kNewerFormat if it cannot be understood.
Result<RestoreRecord> ReadRestoreRecord(Disk& disk, const std::string& directory);

// These are durable on return. The caller holds the directory's lock.

// For the time in which a restore discards what was there. The file is empty, so it needs no free
// block, and no later run takes what it finds beside it for a restore's own work.
Status WriteEmptyRestoreRecord(Disk& disk, const std::string& directory);
Status WriteRestoreRecord(Disk& disk, const std::string& directory, const Header& snapshot,
                          Version target);
Status RemoveRestoreRecord(Disk& disk, const std::string& directory);

// kNotReady, saying what to do, if the directory has a record and the caller is not its restore.
Status CheckNoUnfinishedRestore(const EngineOptions& options, Disk& disk);

}  // namespace tallyfold
