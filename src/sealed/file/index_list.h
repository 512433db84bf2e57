#pragma once

#include <cstddef>
#include <string_view>
#include <vector>

#include "sealed/file/sectors.h"

namespace tallyfold::sealed {

inline constexpr std::size_t kPiecesPerList = 256;

// One list of the index of pieces.h.
struct IndexList {
  // Of a full list of a table, whose labels are the longest.
  static constexpr std::size_t kMemoryBytes = (80 + sizeof(Hash)) * kPiecesPerList;

  ByteList labels;
  std::vector<Extent> extents;
  std::vector<Hash> hashes;  // Of what lies there. Empty unless a digest is expected.

  // kCorrupt unless the labels ascend.
  static Result<IndexList> Decode(std::string_view bytes, std::size_t label_bytes);
};

}  // namespace tallyfold::sealed
