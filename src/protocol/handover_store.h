#pragma once

// The handovers in a directory (M8). Nothing can sign them again, so they are kept twice, and
// nothing ever removes one. One thread at a time may use a directory.

#include <span>
#include <string>
#include <vector>

#include "protocol/members.h"
#include "tallyfold/directory.h"
#include "tallyfold/disk.h"

namespace tallyfold {

// Verifies what is stored from the founders on. A directory with none gives epoch 0. It is kCorrupt
// if no copy is sound, and kMismatch if they are another ledger's.
Result<MemberChain> ReadHandovers(Disk& disk, const std::string& directory,
                                  const ValidatorSet& founders, WorkerPool* workers = nullptr);

// On return both copies durably hold at least the chain. It rewrites only a copy that is shorter or
// damaged, so a node also calls it with what it has just read.
Status WriteHandovers(Disk& disk, const std::string& directory, const MemberChain& chain);

// The same two for a command that has no genesis, and so goes by checksums alone.
struct StoredHandovers {
  std::vector<std::string> encoded;  // Of the longer copy.
  Status damage;                     // Of either.
};
Result<StoredHandovers> ReadStoredHandovers(Disk& disk, const std::string& directory,
                                            const Identity& identity);
Status WriteHandovers(Disk& disk, const std::string& directory, const Identity& identity,
                      const std::vector<std::string>& encoded);
// Whether the header names the founders, or the record of one of the handovers.
bool LeadTo(const Hash& founders, std::span<const std::string> handovers, const Header& header);

}  // namespace tallyfold
