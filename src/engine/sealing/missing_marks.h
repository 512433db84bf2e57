#pragma once

#include "engine/gate.h"

namespace tallyfold {

struct MissingMarks {
  std::uint64_t range = sealed::kLiveRange;
  std::uint8_t shard = 0;
  VersionSpan versions;
};

// Those that neither a file nor a log has, unless the shards are so small that they need none. The
// view is of a live engine. Does no I/O.
std::vector<MissingMarks> FindMissingMarks(const View& view);

}  // namespace tallyfold
