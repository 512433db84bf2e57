#include "stores/paged/cache/bucket_cache.h"

#include <cstring>

#include "base/check.h"

namespace tallyfold::paged {

std::string BucketCache::DeltaOf(const Node& node) const {
  if (node.has_cells) return BucketAt(node.link).Delta();
  if (node.link == 0) return {};
  const char* const record = slots_.At(node.link);
  DeltaLength length = 0;
  std::memcpy(&length, record, sizeof(length));
  return {record + sizeof(length), length};
}

void BucketCache::Install(NodeId id, SlotStore::Link link) {
  Node& node = nodes_[id];
  StandingAt(link) = node.has_cells ? StandingOf(node) : Standing();
  if (BucketAt(link).whole != 0) {
    whole_bytes_ += slots_.Footprint(link);
    ++whole_count_;
  }
  Remove(id);
  // Otherwise the new record has just taken the old one's slot.
  if (node.link == 0) node.link = link;
  node.has_cells = true;
}

void BucketCache::Put(NodeId id, const Bucket& bucket) {
  const SlotStore::Link link = slots_.Add(id, sizeof(Standing) + bucket.size_bytes());
  std::memcpy(&BucketAt(link), &bucket, bucket.size_bytes());
  Install(id, link);
  StandingOf(nodes_[id]).saved = Standing::Saved::kNo;
}

void BucketCache::PutBare(NodeId id, std::string_view delta) {
  Remove(id);
  if (delta.empty()) return;
  const DeltaLength length = delta.size();
  TF_CHECK(length == delta.size());
  nodes_[id].link = slots_.Add(id, sizeof(length) + length);
  char* const record = slots_.At(nodes_[id].link);
  std::memcpy(record, &length, sizeof(length));
  delta.copy(record + sizeof(length), length);
}

void BucketCache::Patch(NodeId id, const BucketPatch& patch) {
  Bucket& old = BucketAt(nodes_[id].link);
  if (patch.entry_count != old.entry_count && old.whole == 0) {
    StandingOf(nodes_[id]).saved = Standing::Saved::kNo;
  }
  const std::size_t size_bytes = sizeof(Standing) + patch.HeaderAfter(old).size_bytes();
  if (SlotStore::Suits(nodes_[id].link, size_bytes)) return patch.Apply(old, old);
  const SlotStore::Link link = slots_.Add(id, size_bytes);
  patch.Apply(old, BucketAt(link));
  Install(id, link);
}

void BucketCache::Strip(NodeId id) { PutBare(id, DeltaOf(nodes_[id])); }

void BucketCache::Remove(NodeId id) {
  Node& node = nodes_[id];
  if (node.link == 0) return;
  if (node.has_cells && BucketAt(node.link).whole != 0) {
    whole_bytes_ -= BytesOf(node);
    --whole_count_;
  }
  node.has_cells = false;
  const SlotStore::Link link = std::exchange(node.link, 0);
  if (const std::optional<NodeId> moved = slots_.Remove(link)) nodes_[*moved].link = link;
}

}  // namespace tallyfold::paged
