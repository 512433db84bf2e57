#include "sealed/state/tree_part.h"

#include <algorithm>
#include <bit>
#include <utility>

namespace tallyfold::sealed {

std::size_t BitsOf(const Hash& hash, std::size_t begin, std::size_t end) {
  std::size_t number = 0;
  for (std::size_t bit = begin; bit < end; ++bit) number = 2 * number + (hash.Bit(bit) ? 1 : 0);
  return number;
}

TreePart::TreePart(const Prefix& place, std::span<const Subtree> lowest)
    : top(place), nodes(lowest.size()) {
  nodes.insert(nodes.end(), lowest.begin(), lowest.end());
  for (std::size_t count = lowest.size() / 2; count > 0; count /= 2) {
    JoinPairs(std::span(nodes).subspan(2 * count, 2 * count),
              std::span(nodes).subspan(count, count));
  }
}

std::span<const Subtree> TreePart::ChildrenOf(const Prefix& place, const Hash& hash) const {
  const int below = place.length - top.length;
  if (below < 0 || below >= std::countr_zero(nodes.size()) - 1 || !top.Contains(place.bits))
    return {};
  const std::size_t node = (std::size_t{1} << below) + BitsOf(place.bits, top.length, place.length);
  if (nodes[node].hash != hash) return {};
  return std::span(nodes).subspan(2 * node, 2);
}

std::shared_ptr<const TreePart> PartCache::Find(const Prefix& place, const Hash& hash) {
  const std::lock_guard lock(mutex_);
  const auto found = std::ranges::find_if(
      parts_, [&](const auto& part) { return !part->ChildrenOf(place, hash).empty(); });
  if (found == parts_.end()) return nullptr;
  parts_.splice(parts_.begin(), parts_, found);
  return parts_.front();
}

void PartCache::Add(std::shared_ptr<const TreePart> part) {
  if (part->memory_bytes() > largest_bytes_) return;
  const std::lock_guard lock(mutex_);
  held_bytes_ += part->memory_bytes();
  parts_.push_front(std::move(part));
  for (; held_bytes_ > memory_bytes_; parts_.pop_back())
    held_bytes_ -= parts_.back()->memory_bytes();
}

}  // namespace tallyfold::sealed
