#pragma once

// Decides when a full disk takes back older history that is not attached yet (H4). That may be the
// only copy (H1), so it goes only on the word of a member that was asked since the disk filled.
// After permits a number does not say whose history it is, and a member must also show its last
// header.

#include <cstddef>
#include <optional>
#include <vector>

#include "replica/custody/census.h"
#include "replica/custody/holder_poll.h"
#include "replica/lifecycle/storage.h"

namespace tallyfold::replica {

// Runs on the replica's loop.
class SpaceWatch {
 public:
  SpaceWatch(Context& context, Census& census)
      : context_(context), census_(census), poll_(context, census) {}

  // What other members hold, whenever it is time to try. Each try must end with NoteTried.
  std::optional<Storage::HeldElsewhere> Drive(Time now, bool disk_is_full);
  void NoteTried(const Storage::Yielded& tried);

 private:
  void AskForTheHeader(const std::vector<NodeId>& holders);

  Context& context_;
  Census& census_;
  HolderPoll poll_;
  bool disk_was_full_ = false;
  bool trying_ = false;
  Storage::Yielded tried_;
  std::optional<Header> shown_;  // The latest that a member gave.
  std::size_t headers_asked_ = 0;
};

}  // namespace tallyfold::replica
