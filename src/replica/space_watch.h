#pragma once

// Decides when a full disk takes back older history that is not attached yet (H4). That may be the
// only copy (H1), so it goes only on the word of a member that was asked since the disk filled.

#include <optional>
#include <vector>

#include "replica/census.h"

namespace tallyfold::replica {

// Runs on the replica's loop.
class SpaceWatch {
 public:
  SpaceWatch(Context& context, Census& census) : context_(context), census_(census) {}

  // What other members hold, whenever it is time to try. Each try must end with NoteTried.
  std::optional<std::vector<VersionRange>> Drive(Time now, bool disk_is_full);
  void NoteTried(bool kept);

 private:
  std::vector<VersionRange> HeldSince(Time time) const;

  Context& context_;
  Census& census_;
  bool disk_was_full_ = false;
  bool trying_ = false;
  bool kept_ = false;  // By the last try.
  std::optional<Time> asked_at_;
};

}  // namespace tallyfold::replica
