#pragma once

// What a restore from a backup does to the files that a node keeps beside its stores. A
// function that takes the data directory needs the caller to hold its lock.
//
// A restore never lowers the commit point in a validator's vote log (A2), unless it was told to go
// back. The node goes on reporting that version, and reaches it before it votes. A vote log that a
// restore creates or empties is blank (A9).

#include <cstdint>
#include <optional>
#include <string>

#include "protocol/era.h"
#include "sync/backup/backup.h"

namespace tallyfold::replica {

// Has the vote log, if there is one, take over the commit point that the stores are about to lose.
Status KeepCommitPoint(Disk& disk, const std::string& directory, const Committed& committed);

// Readies the node to start on what was restored. Returns the later version that it will first have
// to fetch from its peers, if there is one. Going back fences off the terms before `era` (A11),
// for as long as the pin keeps this mark and the epoch lasts.
Result<CommitPoint> SettleRestoredNode(Disk& disk, const std::string& directory,
                                       const Restored& restored, bool go_back,
                                       std::uint64_t pin_mark = 0, Epoch epoch = {},
                                       Term era = PresentEra());

// Release 0.2.0 let a node run on an unfinished restore, and left the record there for good. If the
// directory shows that this happened, its stores are the node's ledger, so this removes the record.
// It takes the lock itself.
Status ForgetOvertakenRestore(Disk& disk, const EngineOptions& options, bool is_validator);

}  // namespace tallyfold::replica
