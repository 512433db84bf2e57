#pragma once

// An operator's `history drop`, the only command that deletes older history (H1).
//
//   step       the node                                          after a crash
//   surveying  stops filling in, and tells its peers that it     the command is forgotten
//              is discarding
//   checking   asks them who keeps what it would delete          the same
//   deleting   gives the history up in its marker, and then      the next start deletes them
//              unlinks the files
//
// No step takes disk space.

#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "replica/custody/discard_check.h"
#include "replica/custody/drop_request.h"
#include "replica/lifecycle/storage.h"

namespace tallyfold::replica {

// Runs on the replica's loop, and leaves the disk to `jobs`.
class HistoryDrop {
 public:
  HistoryDrop(Context& context, Census& census, Storage& storage, EventLoop& jobs)
      : context_(context), census_(census), storage_(storage), jobs_(jobs) {}

  // It is given a description of what the request deletes. Any thread may be the one to call it.
  using Done = std::function<void(Result<std::string>)>;
  void Begin(const DropRequest& request, Done done);
  void Drive(Time now);
  // Ends a command that is waiting for its peers.
  void Cancel(const Status& cause);
  // Nothing may be filled in meanwhile, and no peer may rely on this node.
  bool under_way() const { return under_way_; }

 private:
  struct Plan {
    DropRequest request;
    std::optional<FoundArchive> archive;  // The outermost that goes.
    CommitPoint ranges_below;             // As for Engine::DropOlder, if any range goes.
    bool ends_wait_for_room = false;      // Of a resync. Nothing else goes then.
    bool has_unproved = false;
    std::vector<Stake> stakes;
    std::string description;
  };
  struct Checking {
    Plan plan;
    Done done;
    DiscardCheck check;
  };

  // These run off the loop.
  Result<Plan> Survey(const DropRequest& request) const;
  Status AddArchives(Plan& plan) const;
  Status AddWhatLacksRoom(Plan& plan) const;
  Status AddRanges(Plan& plan) const;
  Status AddUnproved(Plan& plan) const;
  Status CarryOut(const Plan& plan);
  void End(const Done& done, Result<std::string> outcome);

  Context& context_;
  Census& census_;
  Storage& storage_;
  EventLoop& jobs_;
  bool under_way_ = false;
  std::optional<Checking> checking_;
};

}  // namespace tallyfold::replica
