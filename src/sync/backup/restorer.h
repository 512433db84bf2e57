#pragma once

// Builds a data directory from backups: a snapshot by the code of a sync, then the blocks by the
// code of a commit.
//
// The record of the restore (engine/directory/restore_record.h) keeps everyone else off the
// directory until the end. It is also how a later run tells its own unfinished work from somebody's
// data.
//
//   stopped during            others find       the next run
//   discarding old data       no commit point   asks again, if any of it is left
//   loading or replaying      no commit point   goes on, or starts over if its work is damaged
//   reading back              no commit point   reads back again
//   removing the record       either            reads back again, or finds a ledger like any other

#include <span>
#include <string>

#include "sync/backup/backup.h"
#include "sync/backup/layout.h"

namespace tallyfold::backup {

// Succeeds if the options agree to the consequence.
Status AskToGiveUp(const RestoreOptions& options, const std::string& consequence);

// The folders are finished, and their manifests are checked. If a file turns out to be bad, it
// notes that in its folder and takes another route, for as long as there is one. It returns
// `restored` with its header set.
Result<Restored> RestoreVersion(const BackupContext& context, const RestoreOptions& options,
                                std::span<Folder> folders, Version version, Restored restored);

}  // namespace tallyfold::backup
