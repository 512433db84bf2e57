#pragma once

// Reads a change log back in batches of many frames, so that each is one rewrite of its buckets.

#include <cstddef>
#include <cstdint>
#include <functional>
#include <span>
#include <vector>

#include "log/log.h"
#include "stores/paged/format/record.h"
#include "stores/paged/tree/rewrite.h"
#include "stores/paged/tree/tree.h"

namespace tallyfold::paged {

// Visits the frames after `from` and up to `last`, about `batch_bytes` of them at a time. `from`
// may also be a base's, whose position is the start of its own frame. A frame that is too large is
// kInvalid, and is not read.
Status ScanFrames(const Log& log, Tip from, Version last, std::size_t batch_bytes,
                  const std::function<Status(std::span<const Frame>)>& visit,
                  std::uint64_t most_frame_bytes = UINT64_MAX);

// It points into its frames.
struct ReplayBatch {
  static Result<ReplayBatch> Of(std::span<const Frame> frames);

  struct TierMark {
    Place place;
    Version version;
    std::uint64_t position;
  };

  // These three go together, in hash order, and for one key oldest first.
  std::vector<Update> updates;
  std::vector<Logged> logged;
  std::vector<std::uint64_t> tops;

  std::vector<TierMark> tiers;
  std::vector<Record> splits;
  Subtree root;  // After the last frame.
};

}  // namespace tallyfold::paged
