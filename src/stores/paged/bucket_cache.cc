#include "stores/paged/bucket_cache.h"

#include <algorithm>
#include <optional>
#include <utility>

namespace tallyfold::paged {
namespace {

// One node's heat is halved for every so many uses, so a count spans dozens of uses a bucket.
constexpr std::uint64_t kUsesPerCooling = 16;
// An eviction takes the coldest of this many slots.
constexpr std::size_t kSampledSlots = 16;
// Shrinking gives up after this many samples in a row that held nothing to evict.
constexpr std::size_t kFruitlessSamples = 16;

}  // namespace

void BucketCache::Put(NodeId id, BucketRef bucket) {
  Node& node = nodes_[id];
  memory_bytes_ += bucket->memory_bytes();
  if (node.link == 0) {
    slots_.push_back({std::move(bucket), id});
    node.link = slots_.size();
  } else {
    memory_bytes_ -= std::exchange(slots_[node.link - 1].bucket, std::move(bucket))->memory_bytes();
  }
}

BucketRef BucketCache::Remove(NodeId id) {
  const std::uint32_t link = nodes_[id].link;
  if (link == 0) return {};
  std::swap(slots_[link - 1], slots_.back());
  nodes_[slots_[link - 1].node].link = link;
  nodes_[id].link = 0;
  BucketRef bucket = std::move(slots_.back().bucket);
  slots_.pop_back();
  memory_bytes_ -= bucket->memory_bytes();
  return bucket;
}

void BucketCache::CountUse(Node& node) {
  if (node.heat < UINT8_MAX) ++node.heat;
  if (++uses_ % kUsesPerCooling != 0) return;
  next_to_cool_ = (next_to_cool_ + 1) % nodes_.size();
  nodes_[next_to_cool_].heat /= 2;
}

void BucketCache::Shrink(std::size_t limit_bytes, std::vector<BucketRef>& evicted) {
  std::size_t fruitless = 0;
  while (memory_bytes_ > limit_bytes && fruitless < kFruitlessSamples) {
    std::optional<NodeId> coldest;
    unsigned least_heat = UINT8_MAX + 1;
    for (std::size_t i = std::min(kSampledSlots, slots_.size()); i > 0; --i) {
      if (++next_slot_ >= slots_.size()) next_slot_ = 0;
      const Slot& slot = slots_[next_slot_];
      const Node& node = nodes_[slot.node];
      if (node.heat >= least_heat || node.dirty() || slot.bucket.shared()) continue;
      coldest = slot.node;
      least_heat = node.heat;
    }
    fruitless = coldest ? 0 : fruitless + 1;
    if (coldest) evicted.push_back(Remove(*coldest));
  }
}

}  // namespace tallyfold::paged
