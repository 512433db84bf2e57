#pragma once

#include "base/coding.h"
#include "tallyfold/block.h"

namespace tallyfold {

// The next write of a write set, for a caller that would not have DecodeWriteSet allocate.
inline Write ReadWrite(Reader& reader) {
  Write write{.key = reader.ReadBytes()};
  if (const std::uint64_t tag = reader.ReadVarint(); tag != 0)
    write.value = reader.ReadRaw(tag - 1);
  return write;
}

}  // namespace tallyfold
