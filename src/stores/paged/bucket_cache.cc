#include "stores/paged/bucket_cache.h"

#include <algorithm>
#include <utility>

namespace tallyfold::paged {
namespace {

// One node's heat is halved for every so many uses, so a count spans dozens of uses a bucket.
constexpr std::uint64_t kUsesPerCooling = 16;
// An eviction takes the coldest of this many slots.
constexpr std::size_t kSampledSlots = 16;
// Shrinking gives up after this many samples in a row that held nothing to evict.
constexpr std::size_t kFruitlessSamples = 16;
// Clean buckets may stay whole within this part of the limit.
constexpr std::size_t kLimitPerCleanWholeByte = 16;
constexpr std::uint64_t kHotPerMeanHeat = 4;
constexpr std::size_t kMostChosen = 64;
// What a packed bucket takes beyond its page, on average.
constexpr std::size_t kPackedExtraBytes = 128;

}  // namespace

BucketCache::~BucketCache() {
  for (const PackedSlot& slot : packed_) pool_.Free(slot.block, slot.size_bytes);
}

void BucketCache::Put(NodeId id, BucketRef bucket) {
  Node& node = nodes_[id];
  whole_bytes_ += bucket->memory_bytes();
  if (IsWhole(node)) {
    whole_bytes_ -= std::exchange(whole_[SlotOf(node)].bucket, std::move(bucket))->memory_bytes();
    return;
  }
  Remove(id);
  whole_.push_back({std::move(bucket), id});
  node.link = whole_.size();
}

template <typename Slot>
Slot BucketCache::TakeSlot(std::vector<Slot>& slots, NodeId id) {
  Node& node = nodes_[id];
  Slot& slot = slots[SlotOf(node)];
  std::swap(slot, slots.back());
  nodes_[slot.node].link = node.link;
  node.link = 0;
  Slot taken = std::move(slots.back());
  slots.pop_back();
  return taken;
}

void BucketCache::Remove(NodeId id) {
  if (IsWhole(nodes_[id])) {
    whole_bytes_ -= TakeSlot(whole_, id).bucket->memory_bytes();
  } else if (IsPacked(nodes_[id])) {
    const PackedSlot slot = TakeSlot(packed_, id);
    packed_bytes_ -= slot.memory_bytes();
    pool_.Free(slot.block, slot.size_bytes);
  }
}

void BucketCache::CountUse(Node& node) {
  if (node.heat < UINT8_MAX) ++node.heat;
  if (++uses_ % kUsesPerCooling != 0) return;
  next_to_cool_ = (next_to_cool_ + 1) % nodes_.size();
  nodes_[next_to_cool_].heat /= 2;
}

bool BucketCache::IsHot(const Node& node) const {
  // A lap of cooling takes two nodes' worth of uses for each bucket, and the mean swings between
  // one lap's uses and two.
  const std::uint64_t mean_heat = std::min(uses_ / BucketCount(), 3 * kUsesPerCooling);
  return node.heat > kHotPerMeanHeat * (mean_heat + 1);
}

template <typename Slot, typename Eligible>
const Slot* BucketCache::Coldest(const std::vector<Slot>& slots, std::size_t& next,
                                 Eligible eligible) const {
  const Slot* coldest = nullptr;
  unsigned least_heat = UINT8_MAX + 1;
  for (std::size_t i = std::min(kSampledSlots, slots.size()); i > 0; --i) {
    if (++next >= slots.size()) next = 0;
    const Slot& slot = slots[next];
    const std::uint8_t heat = nodes_[slot.node].heat;
    if (heat >= least_heat || !eligible(slot)) continue;
    coldest = &slot;
    least_heat = heat;
  }
  return coldest;
}

const BucketCache::WholeSlot* BucketCache::ColdestIdle() {
  const auto idle = [this](const WholeSlot& slot) {
    return !nodes_[slot.node].dirty() && slot.bucket.use_count() == 1;
  };
  for (std::size_t i = 0; i < kFruitlessSamples; ++i) {
    if (const WholeSlot* coldest = Coldest(whole_, next_whole_, idle)) return coldest;
  }
  return nullptr;
}

// Packing begins before the cache is full. Blocks that are freed here and there leave no room for
// blocks of another size, so a cache that first filled with whole buckets would pass its limit.
std::size_t BucketCache::WholeLimit(const Budget& budget) const {
  const std::size_t others_bytes =
      (BucketCount() - whole_.size()) * (budget.page_bytes / BucketCount() + kPackedExtraBytes);
  return std::max(budget.limit_bytes - std::min(budget.limit_bytes, others_bytes),
                  budget.dirty_bytes + budget.limit_bytes / kLimitPerCleanWholeByte);
}

std::vector<Packing> BucketCache::Shrink(const Budget& budget) {
  std::vector<Packing> chosen;
  std::size_t chosen_bytes = 0;
  const std::size_t whole_limit_bytes = std::min(WholeLimit(budget), budget.limit_bytes);
  while (whole_bytes_ > whole_limit_bytes + chosen_bytes && chosen.size() < kMostChosen) {
    const WholeSlot* coldest = ColdestIdle();
    if (coldest == nullptr) break;
    chosen.push_back({coldest->node, coldest->bucket});
    chosen_bytes += coldest->bucket->memory_bytes();
  }
  while (chosen.empty() && !packed_.empty() && memory_bytes() > budget.limit_bytes) {
    Remove(Coldest(packed_, next_packed_, [](const PackedSlot&) { return true; })->node);
  }
  return chosen;
}

void BucketCache::Pack(const Packing& packing) {
  Node& node = nodes_[packing.node];
  if (!Holds(node, packing.bucket)) return;
  Remove(packing.node);
  const PackedSlot slot{static_cast<char*>(pool_.Allocate(packing.packed.size())),
                        static_cast<std::uint32_t>(packing.packed.size()), packing.node};
  packing.packed.copy(slot.block, packing.packed.size());
  packed_bytes_ += slot.memory_bytes();
  packed_.push_back(slot);
  node.link = kPackedBit | packed_.size();
}

void BucketCache::Offer(const Packing& packing, const Budget& budget) {
  // The cache and the offer hold one reference each. Any other is a block that is about to use it.
  const bool idle = packing.bucket.use_count() == 2;
  if (idle && !IsHot(nodes_[packing.node]) && whole_bytes_ > WholeLimit(budget)) Pack(packing);
}

}  // namespace tallyfold::paged
