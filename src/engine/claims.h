#pragma once

// Which data directory's marker depends on a placed folder's data (H7).
//
// A path and an inode cannot say: a new volume may have both of the old one's, and a copy that is
// put in a directory's place looks just as it did after a crash. So the folder says it:
//
//   FOLDER/claim       a random token, and the store's progress in the last durable marker
//   DIR/claim.TOKEN    empty
//
// The progress is raised after the marker's write, and before anyone learns of the version. Before
// a marker gives its commit point up, the token is replaced. So the directory that used the folder
// last has the token, and is never behind the claim, wherever it crashed. One that fails either
// test is a new directory or an older copy, and would cut what the other has committed.

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "engine/marker.h"
#include "engine/site.h"

namespace tallyfold {

struct Claim {
  std::uint64_t token = 0;
  std::optional<Progress> progress;

  // Whether it shows a commit that the marker lacks.
  bool IsAheadOf(const OverallMarker& marker) const {
    return progress && marker.commit_point() < progress->version;
  }
};

// Nothing if it is damaged, or missing as under an earlier release.
Result<std::optional<Claim>> ReadClaim(Disk& disk, const std::string& folder);
Result<bool> HoldsToken(Disk& disk, const std::string& directory, const Claim& claim);
Status RemoveClaim(Disk& disk, const std::string& folder);
// What a claim of this marker's says of the store.
std::optional<Progress> ProgressOf(const OverallMarker& marker, const std::string& store);

// An engine's claims on its placed folders. One thread at a time may call it.
class Claims {
 public:
  struct Place {
    std::string store;
    std::string folder;
    std::optional<Claim> standing;  // Empty if it has none that counts.
  };

  // Comes before `next` is written. A folder whose disk is full is left with no claim.
  static Result<Claims> Stake(const Site& site, std::span<const Place> places,
                              const OverallMarker& next);

  // The marker is durable in both copies. So are the claims on return.
  Status Raise(const Site& site, const OverallMarker& marker);

 private:
  struct Held {
    std::string store;
    std::unique_ptr<File> file;
    Claim claim;
  };

  std::vector<Held> held_;
};

}  // namespace tallyfold
