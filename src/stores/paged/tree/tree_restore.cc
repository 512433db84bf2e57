// The tree from its checkpoints. Records come newest first, and each goes under those before it:
//
//   the node has       a record gives it                an amendment gives it
//   nothing            all                              its root, and part of its delta
//   only amendments    its page, and the rest of that   more of that
//   a record           nothing                          nothing
//
// Every change since the lap began has a record or an amendment, and a start reads all of those. So
// a region's image, whenever in the lap it was taken, is just the oldest of its nodes' records. The
// region is absent until that has been laid under the others and has given its root. Nothing walks
// into an absent region, so none of its buckets can change.

#include <algorithm>
#include <functional>
#include <utility>

#include "base/check.h"
#include "stores/paged/format/delta.h"
#include "stores/paged/tree/tree.h"

namespace tallyfold::paged {
namespace {

// So many have their cache misses side by side.
constexpr std::size_t kRecordsPerFetch = 32;
// Others get the locks after this many. A mutex is not fair, so a sweep also reads no more at once.
constexpr std::size_t kRegionsPerLock = 32;
constexpr std::size_t kNodesPerScan = 65536;

}  // namespace

std::vector<std::uint64_t> Tree::TopsOf(std::span<const Hash> key_hashes) {
  std::vector<std::uint64_t> tops(key_hashes.size());
  std::ranges::transform(key_hashes, tops.begin(), &Hash::top);
  return tops;
}

bool Tree::RestoreDelta(NodeId id, std::string_view older) {
  if (older.empty()) return true;
  std::string merged;
  if (nodes_[id].link != 0) older = merged = WithRecords(older, cache_.DeltaOf(nodes_[id]));
  if (older.size() > UINT16_MAX) return false;
  cache_.PutBare(id, older);
  return true;
}

bool Tree::RestoreNode(const NodeRecord& record) {
  if (restored_[record.id]) return true;
  Node& node = nodes_[record.id];
  if (record.left_child != 0) {
    if (node.hashed()) return false;
    nodes_.RestoreInner(node, record);
  } else {
    if (!RestoreDelta(record.id, record.delta)) return false;
    node.hashed() ? nodes_.SetPage(node, record.page) : nodes_.RestoreBucket(node, record);
  }
  restored_[record.id] = true;
  return true;
}

bool Tree::RestoreAmendment(const Amendment& amendment) {
  if (restored_[amendment.id]) return true;
  Node& node = nodes_[amendment.id];
  if (!node.hashed()) nodes_.SetSubtree(node, amendment.root);
  return RestoreDelta(amendment.id, amendment.records);
}

// It goes backwards, since a node that changed while its slice was taken has a second record. Each
// step is a loop of its own, so that its cache misses overlap.
template <auto kRead, auto kRestore>
bool Tree::RestoreEach(std::string_view bytes) {
  std::vector<std::pair<NodeId, const char*>> listed;
  Reader reader(bytes);
  while (!reader.done()) {
    const char* const start = reader.rest().data();
    listed.emplace_back(kRead(reader, nodes_.size()).id, start);
  }
  if (!reader.ok()) return false;
  std::size_t left = 0;
  for (const auto& one : listed) {
    listed[left] = one;
    left += restored_[one.first] ? 0 : 1;
  }
  while (left-- > 0) {
    const auto& [later, its_bytes] = listed[left - std::min(left, kRecordsPerFetch)];
    PrefetchLine(&nodes_[later]);
    PrefetchLine(its_bytes);
    const Node& soon = nodes_[listed[left - std::min(left, kRecordsPerFetch / 2)].first];
    if (soon.hashed()) nodes_.PrefetchDetail(soon);
    if (!soon.inner) cache_.Prefetch(soon);
    Reader one(bytes.substr(listed[left].second - bytes.data()));
    if (!(this->*kRestore)(kRead(one, nodes_.size()))) return false;
  }
  return true;
}

Status Tree::RestoreNodes(std::size_t node_count, std::string_view amendments,
                          std::string_view records) {
  const BothLocks locks(*this);
  nodes_.Grow(node_count);
  restored_.resize(nodes_.size());
  const bool fits = RestoreEach<ReadNodeRecord, &Tree::RestoreNode>(records) &&
                    RestoreEach<ReadAmendment, &Tree::RestoreAmendment>(amendments);
  return fits ? Status() : Error(Code::kCorrupt, "a checkpoint's nodes are malformed");
}

void Tree::StartRegions(std::size_t depth) {
  const BothLocks locks(*this);
  nodes_.StartRegions(depth);
}

Status Tree::LeaveAbsent(std::shared_ptr<const RegionImages> images) {
  const BothLocks locks(*this);
  for (const RegionFile& file : images->files()) {
    for (const NodeId root : file.list.roots) {
      if (root >= nodes_.size() || !nodes_.IsRegion(root) || !nodes_[root].hashed()) {
        return Error(Code::kCorrupt, "a checkpoint has an image of a region that it lacks");
      }
      nodes_.SetAbsent(root, true);
    }
  }
  images_bytes_ = images->memory_bytes();
  images_ = std::move(images);
  has_absent_regions_ = true;
  return {};
}

Status Tree::LoadRegionsOf(std::span<const std::uint64_t> tops) {
  if (!has_absent_regions_) return {};
  std::unique_lock lock(mutex_);
  std::vector<NodeId> roots = nodes_.AbsentAbove(tops);
  lock.unlock();
  return LoadRegions(std::move(roots));
}

Status Tree::LoadRegionsOf(std::span<const Hash> key_hashes) {
  if (!has_absent_regions_) return {};
  return LoadRegionsOf(TopsOf(key_hashes));
}

Status Tree::LoadRegionsFrom(std::uint64_t first, std::uint64_t last, std::size_t most) {
  if (!has_absent_regions_) return {};
  std::vector<std::uint64_t> tops{first};
  while (tops.size() < most) {
    const std::uint64_t end = Place::Of(tops.back(), nodes_.region_depth()).last();
    if (end >= last) break;
    tops.push_back(end + 1);
  }
  return LoadRegionsOf(tops);
}

Status Tree::LoadRegionsAmong(NodeId begin, NodeId end, const std::atomic<bool>& stopping) {
  while (begin < end && has_absent_regions_) {
    if (stopping) return Error(Code::kCancelled, "loading the tree was interrupted");
    std::vector<NodeId> roots;
    std::unique_lock lock(mutex_);
    end = std::min<std::size_t>(end, restored_.size());
    const std::size_t stop = std::min<std::size_t>(end, begin + kNodesPerScan);
    for (; begin < stop && roots.size() < kRegionsPerLock; ++begin) {
      if (nodes_.IsAbsent(begin)) roots.push_back(begin);
    }
    lock.unlock();
    TF_TRY(LoadRegions(std::move(roots)));
  }
  return {};
}

Status Tree::LoadAllRegions(const std::atomic<bool>& stopping) {
  return LoadRegionsAmong(0, UINT32_MAX, stopping);
}

// Several threads may read one image. The first to bring it wins.
Status Tree::LoadRegions(std::vector<NodeId> roots) {
  if (roots.empty()) return {};
  std::ranges::sort(roots);
  roots.erase(std::ranges::unique(roots).begin(), roots.end());
  std::unique_lock lock(mutex_);
  const std::shared_ptr<const RegionImages> images = images_;
  Status status;
  const auto is_here = [this](NodeId root) { return !nodes_.IsAbsent(root); };
  // A checkpoint may remove a file meanwhile, once all its regions have been loaded.
  for (std::size_t tried = SIZE_MAX;;) {
    std::erase_if(roots, is_here);
    if (roots.empty()) return {};
    if (std::exchange(tried, roots.size()) == roots.size()) return status;
    lock.unlock();
    status = images->Read(roots, std::bind_front(&Tree::RestoreRegions, this, std::cref(*images)));
    if (status.code() != Code::kCorrupt) return status;
    lock.lock();
  }
}

Status Tree::RestoreRegions(const RegionImages& source, std::span<const NodeId> roots,
                            std::span<const std::string_view> images) {
  const FileSet page_files = pages_.Numbers();
  const auto damaged = [&](NodeId root) {
    const std::string path = source.PathOf(root);
    return Error(Code::kCorrupt, "an image in {} does not fit its region", path).At({.file = path});
  };
  for (std::size_t next = 0; next < roots.size();) {
    const std::lock_guard layout(layout_mutex_);
    std::unique_lock lock(mutex_);
    std::vector<NodeId> filled;
    for (; next < roots.size() && filled.size() < kRegionsPerLock; ++next) {
      if (!nodes_.IsAbsent(roots[next])) continue;
      Reader reader(images[next]);
      while (!reader.done()) {
        const NodeRecord record = ReadNodeRecord(reader, restored_.size());
        if (!reader.ok() || restored_[record.id]) continue;
        const bool lacks_page = record.left_child == 0 && !page_files[record.page.file()];
        if (lacks_page || !RestoreNode(record)) reader.Fail();
      }
      if (!reader.ok()) return damaged(roots[next]);
      filled.push_back(roots[next]);
    }
    // Each by itself only to tell which is wrong.
    if (!nodes_.EndAbsence(filled)) {
      for (const NodeId root : filled) {
        if (!nodes_.EndAbsence({&root, 1})) return damaged(root);
      }
    }
    ForgetRestoring();
    lock.unlock();
    Trim();
  }
  return {};
}

void Tree::ForgetRestoring() {
  if (nodes_.absent_count() > 0) return;
  restored_ = std::vector<bool>();
  images_ = nullptr;
  images_bytes_ = 0;
  has_absent_regions_ = false;
}

Status Tree::CountPages() {
  const BothLocks locks(*this);
  for (NodeId id = 0; id < nodes_.size(); ++id) {
    if (!nodes_[id].inner) TF_TRY(pages_.Count(nodes_.PageOf(nodes_[id])));
  }
  return {};
}

}  // namespace tallyfold::paged
