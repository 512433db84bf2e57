#pragma once

// Ties committed headers to the replica's newest certificate. Any thread may call these.

#include <span>
#include <vector>

#include "replica/replica.h"
#include "rpc/memory/read_room.h"
#include "tallyfold/v1/confirmation.pb.h"

namespace tallyfold {

Status Confirm(const Replica& replica, const Header& header, v1::Confirmation& out);

// The confirmations of versions that follow one another, for the disk reads of one. The other
// paths are computed from the records in hand.
class RunConfirmations {
 public:
  // The run is not empty. Of its first version only the header is used.
  static Result<RunConfirmations> Of(const Replica& replica, std::span<const VersionRecords> run);

  // The header is one of the run's.
  void Confirm(const Header& header, v1::Confirmation& out) const;

 private:
  Version first_{};
  std::optional<Certificate> certificate_;
  std::vector<std::vector<Hash>> paths_;  // The certified version itself has none.
};

// The header before the snapshot's, which shows where the snapshot's leaves begin.
Result<Header> ParentOf(const Engine& engine, const Snapshot& snapshot, ReadRoom::Claim& claim);

}  // namespace tallyfold
