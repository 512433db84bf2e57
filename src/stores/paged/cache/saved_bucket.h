#pragma once

// What a checkpoint saves of a cached bucket, so that a start can have it back without its page.
//
// A thin bucket is saved as its cells and their entries, beside the address of its page. Changes to
// those entries do not outdate it, since the delta has them. Anything else does, and is noticed:
//
//   since it was saved             on loading
//   a new page                     the address differs, or its file was started later (HotFiles)
//   a new key                      more of the delta's records have their keys
//   a change in an unheld cell     it does not give the root that the tree holds
//
// The first two matter because a root covers neither chains nor deleted keys. Of a whole bucket
// only the place is saved, since its page is as small.

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/coding.h"
#include "stores/paged/format/page_entries.h"
#include "stores/paged/tree/bucket_builder.h"
#include "stores/paged/tree/handles.h"

namespace tallyfold::paged {

struct SavedBucket {
  NodeId node = 0;
  Place place;
  PageAddress page;  // Zero if it was whole, when nothing follows.
  std::uint64_t entry_count = 0;
  std::uint64_t keyed_records = 0;  // In its delta.
  std::string_view cells;
  std::string_view body;

  bool was_whole() const { return page == PageAddress{}; }
};

// Passes over a bucket that holds no entry.
void PutSavedBucket(std::string& out, NodeId id, PageAddress page, const Bucket& bucket);
SavedBucket ReadSavedBucket(Reader& reader);

// It keeps its memory from one group to the next. For one thread.
class BucketReviver {
 public:
  // Gives each handle the bucket that was saved thin for it, if that is still right. Returns those.
  std::vector<BucketHandle*> Revive(std::span<const SavedBucket> saved,
                                    std::span<BucketHandle> handles);

 private:
  std::vector<std::string> held_deltas_;
  PageEntries entries_;
  BucketBuilder builder_{BucketBuilder::Roots::kWanted};
  std::vector<HashedBucket> built_;
};

}  // namespace tallyfold::paged
