#pragma once

// How sealed files of versions below the floor become part of an older range (older_range.h).
// Whoever fills a gap writes and proves them as Drafts, and gives them to Lifecycle::AddOlder in
// batches, oldest first. One write of the overall marker lists a batch and makes it readable, so a
// crash loses at most drafts, which the next start removes.

#include <functional>
#include <vector>

#include "disk/stoppable_disk.h"
#include "engine/gate.h"
#include "engine/sealing/draft_disk.h"

namespace tallyfold {

struct OlderBatch {
  // Each has been read back and proved, as in sealed/sealing.h. The records and all the tables hold
  // the same consecutive versions, and the last of those is at most the next range's first, or the
  // floor. They follow a range's last version, or else start a range with every shard's snapshot at
  // the version before, and perhaps its records. Marks may be left out.
  std::vector<sealed::ListedFile> files;
  Header last;
  // Unless the engine holds that version: a header that it does hold from beyond the gap, and the
  // inclusion proof of the last header's leaf in it.
  Header anchor;
  std::vector<Hash> path;
  // If set, it ends the wait for the sealer's turn, which a merge may make long, with kCancelled.
  std::function<bool()> given_up;
};

// The bridge of a range that ends with `last`. `next` is the first version from there on that the
// view holds, and the rest are as in a batch.
Result<Bridge> ProveAncestor(const View& view, const Header& last, Version next,
                             const Header& anchor, std::span<const Hash> path);

struct OlderChange {
  sealed::CatalogChange files;
  std::vector<OlderRange> ranges;  // All of them.
};
// kInvalid if the batch breaks the rules above, and kMismatch if it is no ancestor of the view.
Result<OlderChange> PlanBatch(const View& view, OlderBatch batch);

// A workshop on a DraftDisk. It uses no store, so it may outlast a rollback. Any thread may use it.
class Drafts {
 public:
  // Once `should_stop` is true, the workshop's reads fail with kCancelled.
  Drafts(const Site& site, std::function<bool()> should_stop);

  sealed::Workshop& workshop() { return workshop_; }

 private:
  DraftDisk spared_;
  StoppableDisk disk_;
  SealedFiles files_;
  sealed::Workshop workshop_ = files_.WorkshopOn(disk_);
};

}  // namespace tallyfold
