// The tree for those who meet a bad page.

#include <algorithm>

#include "base/check.h"
#include "stores/paged/tree/tree.h"

namespace tallyfold::paged {
namespace {

// A walk lets others have the lock after this many.
constexpr std::size_t kBucketsPerStep = 1024;

}  // namespace

Status Tree::MendPages(std::span<BucketHandle* const> handles, const Status& damage) {
  return page_mender_ && page_mender_(handles).ok() ? Status() : damage;
}

Status Tree::UnsealOrMend(std::span<const PageHandle> pages, std::span<const Extent> bytes,
                          const BodyVisitor& visit) {
  std::vector<PageHandle> sought;
  Status damage;
  for (std::size_t i = 0; i < pages.size(); ++i) {
    const Result<std::string_view> body = pages_.Unseal(pages[i], bytes[i].bytes);
    body.ok() ? visit(pages[i], *body) : sought.push_back(pages[i]);
    if (damage.ok()) damage = body.status();
  }
  return damage.ok() || !page_mender_ ? damage : MendUnread(std::move(sought), damage);
}

Status Tree::MendUnread(std::vector<PageHandle> sought, const Status& damage) {
  if (sought.empty()) return {};
  // A node does not know its place, so all the buckets are walked.
  TF_TRY(LoadAllRegions());
  std::ranges::sort(sought, {}, &PageHandle::node);
  std::vector<BucketHandle> handles;
  for (std::optional<std::uint64_t> top = place_.bits; top;) {
    const std::lock_guard lock(mutex_);
    for (std::size_t step = 0; step < kBucketsPerStep && top; ++step) {
      const Reached bucket = nodes_.FindBucket(*top);
      const Place place = bucket.place();
      const auto page = std::ranges::lower_bound(sought, bucket.id, {}, &PageHandle::node);
      if (page != sought.end() && page->node == bucket.id)
        handles.push_back({.place = place, .page = *page});
      top = place.last() == place_.last() ? std::nullopt : std::optional(place.last() + 1);
    }
  }
  std::vector<BucketHandle*> live;
  {
    const std::lock_guard lock(mutex_);
    for (BucketHandle& handle : handles) {
      if (!HasPageOf(handle)) continue;
      handle = UnloadedHandle(handle.page.node, handle.place);
      live.push_back(&handle);
    }
  }
  return live.empty() ? Status() : MendPages(live, damage);
}

std::vector<BucketHandle> Tree::ReplacePages(std::span<const BucketHandle> handles) {
  std::vector<BucketHandle> changed;
  const BothLocks locks(*this);
  for (const BucketHandle& handle : handles) {
    if (!HasPageOf(handle)) continue;
    const NodeId id = handle.page.node;
    if (cache_.DeltaOf(nodes_[id]) == handle.delta) {
      PutDirty(id, {handle.bucket, handle.root});
    } else {
      changed.emplace_back(UnloadedHandle(id, handle.place)).bucket = handle.bucket;
    }
  }
  return changed;
}

}  // namespace tallyfold::paged
