#include "lab/thin/extents.h"

#include <algorithm>

namespace tallyfold::thin {

std::vector<Extents::Extent> Extents::Within(std::uint64_t begin, std::uint64_t end) const {
  std::vector<Extent> found;
  for (auto next = by_end_.upper_bound(begin); next != by_end_.end(); ++next) {
    const Extent& extent = next->second;
    if (extent.begin >= end) break;
    found.push_back({std::max(begin, extent.begin), std::min(end, extent.end), extent.record});
  }
  return found;
}

void Extents::Add(const Extent& extent) {
  Clear(extent.begin, extent.end);
  by_end_.emplace(extent.end, extent);
  size_bytes_ = std::max(size_bytes_, extent.end);
}

void Extents::Truncate(std::uint64_t size_bytes) {
  Clear(size_bytes, UINT64_MAX);
  size_bytes_ = size_bytes;
}

void Extents::Clear(std::uint64_t begin, std::uint64_t end) {
  SplitAt(begin);
  SplitAt(end);
  by_end_.erase(by_end_.upper_bound(begin), by_end_.upper_bound(end));
}

void Extents::SplitAt(std::uint64_t offset) {
  const auto around = by_end_.upper_bound(offset);
  if (around == by_end_.end() || around->second.begin >= offset) return;
  by_end_.emplace(offset, Extent{around->second.begin, offset, around->second.record});
  around->second.begin = offset;
}

}  // namespace tallyfold::thin
