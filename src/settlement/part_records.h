#pragma once

#include <cstddef>
#include <vector>

#include "settlement/settler.h"

namespace tallyfold {

// The events and write sets of one part of a plan.
struct PartRecords {
  // Where a put's stored value lies in `write_sets`.
  struct StoredPut {
    std::size_t number = 0;  // Among the block's puts.
    std::size_t offset = 0;
    std::size_t length = 0;
  };

  ByteList events;
  ByteList write_sets;
  std::vector<StoredPut> puts;
};

// Several threads may record a part each, once the whole block has run.
PartRecords RecordPart(const BlockPlan& plan, const BlockState& state, const BlockPlan::Part& part,
                       PartEffects effects);

}  // namespace tallyfold
