#pragma once

// An operator's `history drop`, the only command that deletes an archive (H1).
//
//   step       the node                                          after a crash
//   surveying  stops filling in, and tells its peers that it     the command is forgotten
//              is discarding
//   checking   asks them who keeps what it would delete          the same
//   deleting   gives attached archives up in its marker, and     the next start deletes those.
//   Peers
//              then unlinks the files                            never counted on the others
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
  void Begin(DropRequest request, Done done);
  void Drive(Time now);
  // Ends a command that is waiting for its peers.
  void Cancel(const Status& cause);
  // Nothing may be filled in meanwhile, and no peer may rely on this node.
  bool under_way() const { return under_way_; }

 private:
  struct Plan {
    DropRequest request;
    FoundArchive outermost;
    std::vector<Stake> stakes;
    std::string description;
  };
  struct Checking {
    Plan plan;
    Done done;
    DiscardCheck check;
  };

  // These three run off the loop.
  Result<Plan> Survey(DropRequest request) const;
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
