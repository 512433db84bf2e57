#pragma once

// Which data directory's marker depends on a placed folder's data (H7).
//
// A path and an inode cannot say: a new volume may have both of the old one's, and a copy that is
// put in a directory's place looks just as it did after a crash. So the folder says it:
//
//   FOLDER/claim               a random token, the store's progress in the last durable marker, and
//                              the sequence number of the marker that first had that progress
//   DIR/claim.TOKEN            empty
//   DIR/claim.TOKEN.SEQUENCE   empty: a token that was replaced at that sequence number, followed
//   by
//                              .VERSION if the directory then had a commit point
//
// The progress is raised after the marker's write, and before anyone learns of the version. The
// token is replaced before a marker gives its commit point up, and when a folder comes that does
// not bear it. The old one is kept, since a volume that is away still bears it, but it does not
// cover what another directory has claimed under it since.
//
// So the directory that used the folder last has the token, wherever it crashed. It is behind the
// claim's version only if it has discarded that without the folder, or under an earlier release,
// and then its sequence number is the higher. Every start raises that number, in a copy too, so
// while the store has the claim's version, a retired token must show that the directory had it. One
// that fails these tests may be a new directory or an older copy, and cut what the other committed.

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "engine/marker.h"
#include "engine/site.h"

namespace tallyfold {

struct Claim {
  std::uint64_t token = 0;
  std::optional<Progress> progress;
  std::uint64_t sequence = 0;

  // Whether it shows a commit that the marker lacks.
  bool IsAheadOf(const OverallMarker& marker) const {
    return progress && marker.commit_point() < progress->version;
  }
};

// Nothing if it is damaged, or missing as under an earlier release.
Result<std::optional<Claim>> ReadClaim(Disk& disk, const std::string& folder);
Result<bool> HoldsToken(Disk& disk, const std::string& directory, const Claim& claim);
// Whether the directory had reached the claim's version when it retired the claim's token.
Result<bool> HadReached(Disk& disk, const std::string& directory, const Claim& claim);
Status RemoveClaim(Disk& disk, const std::string& folder);
// What a claim of this marker's says of the store.
std::optional<Progress> ProgressOf(const OverallMarker& marker, const std::string& store);

// An engine's claims on its placed folders. One thread at a time may call it. Each `sequence` is
// MarkerFiles::sequence at the time of the call.
class Claims {
 public:
  struct Place {
    std::string store;
    std::string folder;
    std::optional<Claim> standing;  // Empty if it has none that counts.
  };

  // Comes before `next` is written. A folder whose disk is full gets its claim from Raise.
  static Result<Claims> Stake(const Site& site, std::span<const Place> places,
                              const OverallMarker& next, const MarkerFiles& files);

  // A claim counts only beside its owner, so Raise also retries an owner that found no room.
  using Signing = std::function<Status(const Site&)>;
  void SignLater(Signing sign) { unsigned_.push_back(std::move(sign)); }

  // The marker is durable in both copies. So are the claims on return.
  Status Raise(const Site& site, const OverallMarker& marker, std::uint64_t sequence);

 private:
  struct Held {
    std::string store;
    std::string folder;
    std::unique_ptr<File> file;  // Null until there has been room for it.
    Claim claim;

    Status Create(Disk& disk);
  };

  void RetryWhatFoundNoRoom(const Site& site);

  std::vector<Held> held_;
  std::vector<Signing> unsigned_;
};

}  // namespace tallyfold
