#pragma once

// Merges changes into buckets. A commit and recovery's replay both come here.

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "stores/paged/format/record.h"
#include "stores/paged/tree/tree.h"
#include "tallyfold/block.h"

namespace tallyfold::paged {

// Where a replayed update already lies in the log.
struct Logged {
  Version version{};
  std::uint64_t position = 0;
  std::optional<Digest> replaced;
};

struct RewriteJob {
  // In hash order. In a replay one key may come many times, oldest first.
  std::span<const Update> updates;
  // A commit logs each update in `frame`. A replay has one of `logged` for each instead.
  FrameWriter* frame = nullptr;
  std::span<const Logged> logged;
  // History before this position is forgotten, and with it keys that were deleted by then.
  std::uint64_t horizon = 0;
};

struct Rewritten {
  // One for each handle. Some may need splitting. One that is whole and has no delta needs a page.
  std::vector<HashedBucket> buckets;
  std::int64_t added_keys = 0;
};

// The buckets are loaded. Fails only if a replayed update does not follow from its bucket.
Result<Rewritten> RewriteBuckets(const RewriteJob& job, const Located& located);

}  // namespace tallyfold::paged
