// The tree after a mass delete.

#include "stores/paged/format/chain.h"
#include "stores/paged/tree/tree.h"

namespace tallyfold::paged {

void Tree::Forget(std::span<const BucketHandle> handles, std::uint64_t forget_before) {
  const std::lock_guard layout(layout_mutex_);
  for (const BucketHandle& handle : handles) {
    const NodeId id = handle.page.node;
    const Bucket* bucket = cache_.Find(nodes_[id]);
    if (bucket == nullptr || bucket->whole == 0) {
      if (!HasPageOf(handle) || cache_.DeltaOf(nodes_[id]) != handle.delta) continue;
      bucket = handle.bucket.get();
    }
    const BucketRef smaller = WithoutForgotten(*bucket, forget_before);
    if (smaller == nullptr) continue;
    const std::lock_guard lock(mutex_);
    ReplaceWithDirty(id, *smaller);
  }
  Trim();
}

void Tree::ReleaseFreeMemory() {
  const BothLocks locks(*this);
  cache_.Gather();
  pool_.ReleaseFree();
}

bool Tree::IsLoggedFrom(const Place& place, std::uint64_t position) const {
  const std::lock_guard lock(mutex_);
  const Node& node = nodes_[NodeAt(place)];
  return nodes_.SplitPosition(node) >= position || HeadOf(nodes_.ChainOf(node)) >= position;
}

void Tree::CopyHistory(const Tree& other) {
  const BothLocks locks(*this);
  nodes_.CopyHistory(kRootNode, other.nodes_, kRootNode);
}

}  // namespace tallyfold::paged
