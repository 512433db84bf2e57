#pragma once

#include <cstdint>
#include <map>
#include <vector>

#include "lab/thin/record_file.h"

namespace tallyfold::thin {

// Says which record holds the newest bytes of each part of a file. A part with none is zeros.
class Extents {
 public:
  struct Extent {
    std::uint64_t begin = 0;
    std::uint64_t end = 0;
    RecordPlace record;
  };

  std::uint64_t size_bytes() const { return size_bytes_; }
  // In order, and cut to the range.
  std::vector<Extent> Within(std::uint64_t begin, std::uint64_t end) const;

  void Add(const Extent& extent);
  void Truncate(std::uint64_t size_bytes);

 private:
  void Clear(std::uint64_t begin, std::uint64_t end);
  void SplitAt(std::uint64_t offset);

  std::map<std::uint64_t, Extent> by_end_;
  std::uint64_t size_bytes_ = 0;
};

}  // namespace tallyfold::thin
