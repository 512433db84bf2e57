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
constexpr std::uint64_t kHotPerMeanHeat = 4;
constexpr std::size_t kMostChosen = 64;
// A key in a thin bucket takes about as much memory as this many do in a whole one.
constexpr float kWholeKeysPerThinKey = 6;
// Most keys that have changed once lately will not change again, and keeping one costs hashing.
constexpr float kLeastThinHeat = 1.2F;
constexpr std::size_t kThinKeyBytes = 280;
// While this part of their budget is unused, the bar for thin buckets falls by a step at each
// whole bucket that gives way.
constexpr std::size_t kBudgetPerSpareByte = 32;
constexpr Warmth kBarStep = 1.0F / 1024;
// The weight of each new sample in a running mean.
constexpr float kSampleWeight = 1.0F / 128;

}  // namespace

void BucketCache::Put(NodeId id, BucketRef bucket) {
  Node& node = nodes_[id];
  if (bucket == nullptr) return Remove(id);
  if (bucket->whole == 0) {
    if (!bucket->bare() && node.form() == Node::Form::kThin) {
      return thin_.Replace(node, std::move(bucket));
    }
    Remove(id);
    return thin_.Add(id, std::move(bucket), bar_);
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

const BucketCache::WholeSlot* BucketCache::ColdestIdle() {
  const WholeSlot* coldest = nullptr;
  for (std::size_t sample = 0; coldest == nullptr && sample < kFruitlessSamples; ++sample) {
    unsigned least_heat = UINT8_MAX + 1;
    for (std::size_t i = std::min(kSampledSlots, whole_.size()); i > 0; --i) {
      if (++next_whole_ >= whole_.size()) next_whole_ = 0;
      const WholeSlot& slot = whole_[next_whole_];
      const Node& node = nodes_[slot.node];
      if (node.heat >= least_heat || node.dirty() || slot.bucket.use_count() > 1) continue;
      coldest = &slot;
      least_heat = node.heat;
    }
  }
  return coldest;
}

std::size_t BucketCache::HotKeyRoom(std::size_t thin_limit_bytes) const {
  return (thin_limit_bytes - std::min(thin_limit_bytes, thin_.memory_bytes())) / kThinKeyBytes;
}

Warmth BucketCache::LeastBar(Warmth now) const {
  return now + std::log2(std::max(kWholeKeysPerThinKey * usual_heat_, kLeastThinHeat));
}

std::vector<Thinning> BucketCache::ChooseToThin(const Budget& budget, Warmth now) {
  std::vector<Thinning> chosen;
  if (memory_bytes() <= budget.limit_bytes) return chosen;
  const Warmth least_bar = LeastBar(now);
  const bool has_spare =
      thin_.memory_bytes() < budget.thin_bytes - budget.thin_bytes / kBudgetPerSpareByte;
  std::size_t thin_bytes = thin_.memory_bytes();
  std::size_t chosen_bytes = 0;
  for (std::size_t fruitless = 0; memory_bytes() > budget.limit_bytes + chosen_bytes &&
                                  chosen.size() < kMostChosen && fruitless < kFruitlessSamples;) {
    const ThinCache::Slot* const thin = thin_.Coldest();
    const bool is_over = thin_bytes > budget.thin_bytes;
    const bool is_last_try = fruitless + 1 == kFruitlessSamples;
    const bool whole_gives_way =
        thin == nullptr || is_last_try || (!is_over && thin->warmth > least_bar);
    if (const WholeSlot* const whole = whole_gives_way ? ColdestIdle() : nullptr) {
      if (has_spare && bar_ > least_bar) bar_ -= kBarStep;
      chosen.push_back({whole->node, whole->bucket, Bar(now)});
    } else if (thin == nullptr) {
      break;
    } else if (thin->bucket.use_count() == 1) {
      chosen.push_back({thin->node, thin->bucket, std::max(thin->warmth, least_bar)});
      thin_bytes -= std::min(thin_bytes, thin->bucket->memory_bytes());
      if (is_over) RaiseBar(thin->warmth);
    } else {
      ++fruitless;
      continue;
    }
    chosen_bytes += chosen.back().bucket->memory_bytes();
  }
  return chosen;
}

void BucketCache::RaiseBar(Warmth evicted) {
  bar_ = bar_ == kNeverChanged || evicted == kNeverChanged
             ? std::max(bar_, evicted)
             : std::lerp(bar_, evicted, kSampleWeight);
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
  has_thinned_ = true;
  if (thinning.bucket->whole != 0) {
    usual_heat_ = std::lerp(usual_heat_, thinning.mean_heat, kSampleWeight);
  }
  Remove(thinning.node);
  if (thinning.thinned != nullptr) {
    thin_.Add(thinning.node, std::move(thinning.thinned), thinning.coldest);
  }
}

}  // namespace tallyfold::paged
