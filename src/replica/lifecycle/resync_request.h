#pragma once

// An operator's request that a node discard its stores, keep its vote log, and sync from its peers.
// It is the name of a file in the data directory, so it outlasts a restart and needs no free block.
// While it stands, the node tells its peers that they cannot rely on its history (H1).

#include <optional>
#include <string>

#include "protocol/halt_record.h"
#include "tallyfold/disk.h"

namespace tallyfold {

struct ResyncRequest {
  // The operator agrees to lose whatever no peer holds.
  bool last_copy = false;
  // Only reading sets this. The request lifted a halt as contradicted, so it gives that history up.
  bool gives_up = false;

  friend bool operator==(const ResyncRequest&, const ResyncRequest&) = default;
};

// A node that halted as contradicted holds a history that its peers do not, whatever their
// versions.
Status CheckResyncOfHalt(const std::optional<HaltRecord>& halt, ResyncRequest request);

// These take the node's data directory. Reading is safe at any time. The others need a node that is
// not running, and a running one has Replica::Resync.

// The request lifts the present halt in the same atomic step, and no later one.
Status RequestResync(Disk& disk, const std::string& directory, ResyncRequest request = {});
Result<std::optional<ResyncRequest>> ReadResyncRequest(Disk& disk, const std::string& directory);
// The halt that a request for the last copy lifted, if there was one and it is readable.
Result<std::optional<HaltRecord>> ReadLiftedHalt(Disk& disk, const std::string& directory);
// For a request that has been carried out.
Status ClearResyncRequest(Disk& disk, const std::string& directory);
// For one that must not be. It puts back the halt that the request lifted.
Status WithdrawResyncRequest(Disk& disk, const std::string& directory);

}  // namespace tallyfold
