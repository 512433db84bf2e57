#include "stores/paged/cache/thin_cache.h"

#include <algorithm>
#include <utility>

namespace tallyfold::paged {
namespace {

constexpr std::size_t kSampledSlots = 64;

}  // namespace

void ThinCache::Add(NodeId id, BucketRef bucket, Warmth warmth) {
  memory_bytes_ += bucket->memory_bytes();
  if (!bucket->bare()) {
    nodes_[id].SetSlot(Node::Form::kThin, thin_.size());
    thin_.push_back({std::move(bucket), id, warmth});
    return;
  }
  if (free_bare_slots_.empty()) {
    free_bare_slots_.push_back(bare_.size());
    bare_.emplace_back();
  }
  nodes_[id].SetSlot(Node::Form::kBare, free_bare_slots_.back());
  bare_[free_bare_slots_.back()] = std::move(bucket);
  free_bare_slots_.pop_back();
}

void ThinCache::Replace(const Node& node, BucketRef bucket) {
  memory_bytes_ += bucket->memory_bytes();
  memory_bytes_ -= std::exchange(thin_[node.slot()].bucket, std::move(bucket))->memory_bytes();
}

void ThinCache::Remove(Node& node) {
  memory_bytes_ -= Of(node)->memory_bytes();
  if (node.form() == Node::Form::kThin) {
    TakeSlot(thin_, nodes_, node);
    return;
  }
  bare_[node.slot()] = {};
  free_bare_slots_.push_back(node.slot());
  node.link = 0;
}

const ThinCache::Slot* ThinCache::Coldest() {
  const Slot* coldest = nullptr;
  for (std::size_t i = std::min(kSampledSlots, thin_.size()); i > 0; --i) {
    if (++next_thin_ >= thin_.size()) next_thin_ = 0;
    const Slot& slot = thin_[next_thin_];
    if (coldest == nullptr || slot.warmth < coldest->warmth) coldest = &slot;
  }
  return coldest;
}

}  // namespace tallyfold::paged
