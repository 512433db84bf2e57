#include "stores/paged/cache/bucket_cache.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "stores/paged/tree/bucket_builder.h"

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
// A key in a thin bucket takes about as much memory as this many do in a whole one.
constexpr float kWholeKeysPerThinKey = 6;
constexpr std::size_t kThinKeyBytes = 280;
// The weight of each new sample in a running mean.
constexpr float kSampleWeight = 1.0F / 128;

}  // namespace

BucketCache::~BucketCache() {
  for (const PackedSlot& slot : packed_) pool_.Free(slot.block, slot.size_bytes);
}

void BucketCache::Put(NodeId id, BucketRef bucket) {
  Node& node = nodes_[id];
  if (bucket == nullptr) return Remove(id);
  if (bucket->whole == 0) {
    if (!bucket->bare() && node.form() == Node::Form::kThin) {
      return thin_.Replace(node, std::move(bucket));
    }
    Remove(id);
    return thin_.Add(id, std::move(bucket), evicted_warmth_);
  }
  whole_bytes_ += bucket->memory_bytes();
  if (IsWhole(node)) {
    whole_bytes_ -= std::exchange(whole_[node.slot()].bucket, std::move(bucket))->memory_bytes();
    return;
  }
  Remove(id);
  node.SetSlot(Node::Form::kWhole, whole_.size());
  whole_.push_back({std::move(bucket), id});
}

void BucketCache::Remove(NodeId id) {
  Node& node = nodes_[id];
  if (IsWhole(node)) {
    whole_bytes_ -= TakeSlot(whole_, nodes_, node).bucket->memory_bytes();
  } else if (IsPacked(node)) {
    const PackedSlot slot = TakeSlot(packed_, nodes_, node);
    packed_bytes_ -= slot.memory_bytes();
    pool_.Free(slot.block, slot.size_bytes);
  } else if (node.form() != Node::Form::kAbsent) {
    thin_.Remove(node);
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
  node.SetSlot(Node::Form::kPacked, packed_.size());
  packed_.push_back(slot);
}

void BucketCache::Offer(const Packing& packing, const Budget& budget) {
  // The cache and the offer hold one reference each. Any other is a block that is about to use it.
  const bool idle = packing.bucket.use_count() == 2;
  if (idle && !IsHot(nodes_[packing.node]) && whole_bytes_ > WholeLimit(budget)) Pack(packing);
}

std::size_t BucketCache::HotKeyRoom(std::size_t limit_bytes) const {
  const std::size_t taken_bytes = thin_.memory_bytes() + limit_bytes / kLimitPerCleanWholeByte;
  return (limit_bytes - std::min(limit_bytes, taken_bytes)) / kThinKeyBytes;
}

Warmth BucketCache::LeastBar(Warmth now) const {
  return now + std::log2(kWholeKeysPerThinKey * usual_heat_);
}

std::vector<Thinning> BucketCache::ChooseToThin(const Budget& budget, Warmth now) {
  std::vector<Thinning> chosen;
  if (memory_bytes() <= budget.limit_bytes) return chosen;
  const Warmth least_bar = LeastBar(now);
  const std::size_t least_whole_bytes =
      budget.dirty_bytes + budget.limit_bytes / kLimitPerCleanWholeByte;
  std::size_t whole_bytes = whole_bytes_;
  std::size_t chosen_bytes = 0;
  for (std::size_t fruitless = 0; memory_bytes() > budget.limit_bytes + chosen_bytes &&
                                  chosen.size() < kMostChosen && fruitless < kFruitlessSamples;) {
    const ThinCache::Slot* const thin = thin_.Coldest();
    const bool whole_gives_way =
        thin == nullptr || (thin->warmth > least_bar && whole_bytes > least_whole_bytes);
    if (const WholeSlot* const whole = whole_gives_way ? ColdestIdle() : nullptr) {
      chosen.push_back({whole->node, whole->bucket, Bar(now)});
      whole_bytes -= whole->bucket->memory_bytes();
    } else if (thin == nullptr) {
      break;
    } else if (thin->bucket.use_count() == 1) {
      chosen.push_back({thin->node, thin->bucket, std::max(thin->warmth, least_bar)});
      evicted_warmth_ = evicted_warmth_ == kNeverChanged || thin->warmth == kNeverChanged
                            ? std::max(evicted_warmth_, thin->warmth)
                            : std::lerp(evicted_warmth_, thin->warmth, kSampleWeight);
    } else {
      ++fruitless;
      continue;
    }
    chosen_bytes += chosen.back().bucket->memory_bytes();
  }
  return chosen;
}

void BucketCache::Gather(std::size_t node_count) {
  std::vector<BucketRef*> buckets;
  for (; node_count > 0; --node_count) {
    next_to_gather_ = (next_to_gather_ + 1) % nodes_.size();
    const Node& node = nodes_[next_to_gather_];
    if (node.inner() || node.form() == Node::Form::kAbsent) continue;
    buckets.push_back(IsWhole(node) ? &whole_[node.slot()].bucket : &thin_.Of(node));
    PrefetchLine(buckets.back());
  }
  for (const BucketRef* bucket : buckets) PrefetchLine(bucket->get());
  for (BucketRef* bucket : buckets) GatherBucket(pool_, *bucket);
}

void BucketCache::PutThinned(Thinning& thinning) {
  if (thinning.bucket->whole != 0) {
    usual_heat_ = std::lerp(usual_heat_, thinning.mean_heat, kSampleWeight);
  }
  Remove(thinning.node);
  if (thinning.thinned != nullptr) {
    thin_.Add(thinning.node, std::move(thinning.thinned), thinning.coldest);
  }
}

}  // namespace tallyfold::paged
