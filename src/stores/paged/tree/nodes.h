#pragma once

// The tree above a shard's buckets, which is in memory. Buckets merge only into a new tree, so
// a node keeps its id once its version is committed. For each bucket there are
//
//   16 bytes   two nodes, which are all that a search reads
//   40 bytes   its root and its page
//   10 bytes   the hashes of inner nodes, without the lowest two levels, which are joined when
//   needed
//    8 bytes   the position of a split, unless the base has it

#include <array>
#include <cstdint>
#include <deque>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "base/coding.h"
#include "merkle/sparse_tree.h"
#include "stores/paged/cache/chunk_pool.h"
#include "stores/paged/checkpoint/page_files.h"
#include "stores/paged/format/place.h"
#include "stores/paged/tree/hash_plan.h"
#include "stores/paged/tree/node_record.h"
#include "stores/paged/tree/prefetch.h"

namespace tallyfold::paged {

inline constexpr NodeId kRootNode = 0;

struct Node {
  static constexpr int kDetailBits = 27;

  // An inner node's left child, which the right one follows. For a bucket, its record in the cache,
  // or zero.
  std::uint32_t link = 0;
  std::uint32_t detail : kDetailBits = 0;  // Where its hash is kept, or zero if it is not.
  std::uint32_t shape : 2 = 0;             // Set if its hash is kept.
  bool inner : 1 = false;
  bool changed : 1 = false;    // Since the last checkpoint was captured.
  bool has_cells : 1 = false;  // Its record in the cache is more than a delta.

  NodeId child(bool right) const { return link + (right ? 1 : 0); }
  bool hashed() const { return detail != 0; }
};
static_assert(sizeof(Node) == 8);

struct Reached {
  std::uint64_t top;
  NodeId id;
  std::uint32_t depth;

  Place place() const { return Place::Of(top, depth); }
};

// Not thread-safe.
class Nodes {
 public:
  explicit Nodes(ChunkPool& pool);

  std::size_t size() const { return nodes_.size(); }
  std::size_t memory_bytes() const;
  Node& operator[](NodeId id) { return nodes_[id]; }
  const Node& operator[](NodeId id) const { return nodes_[id]; }

  // Never moves a node.
  void Grow(std::size_t size);
  // Those that go have left the cache.
  void Shrink(std::size_t size);

  Reached FindBucket(std::uint64_t top) const;
  std::vector<Reached> FindBuckets(std::span<const Hash> key_hashes) const;

  // The root, buckets and tier nodes are always hashed.
  void PrefetchDetail(const Node& node) const {
    PrefetchMemory(&details_[node.detail], sizeof(Detail));
  }
  Subtree SubtreeOf(const Node& node) const;
  HashPlan::Future PlanSubtree(const Node& node, HashPlan& plan) const;
  void SetSubtree(Node& node, const Subtree& subtree);
  // The node must be hashed.
  void SwapSubtree(Node& node, Subtree& subtree) {
    std::swap(details_[node.detail].hash, subtree.hash);
    node.shape = static_cast<int>(std::exchange(subtree.shape, ShapeOf(node)));
  }

  // A bucket's page. It has none while it is dirty.
  PageAddress PageOf(const Node& bucket) const { return {details_[bucket.detail].location}; }
  bool IsDirty(const Node& node) const { return !node.inner && PageOf(node) == PageAddress{}; }
  void SetPage(Node& bucket, PageAddress page) { DetailOf(bucket).location = page.word; }

  // Makes a bucket, which has left the cache, an inner node over two blank ones. The position is
  // that of the record that split it, or zero if the base has it split.
  void Split(Node& bucket, std::size_t depth, std::uint64_t position);
  // Makes a node that is not in the cache a bucket with no root and no page.
  void Blank(Node& node);
  void Unhash(Node& node);
  std::uint64_t SplitPosition(const Node& inner) const;
  // Whether it was an inner node when the change log ended at `bound`.
  bool InnerAt(const Node& node, std::uint64_t bound) const {
    return node.inner && SplitPosition(node) < bound;
  }

  // The chain of a tier node's records.
  const std::string& ChainOf(const Node& tier) const {
    return chains_[details_[tier.detail].location];
  }
  std::string& MutableChain(Node& tier);
  // Gives each inner node at or under `id` the split position and the chain of its like in `other`.
  void CopyHistory(NodeId id, const Nodes& other, NodeId other_id);

  // Computes every inner hash that is to be kept at or under `tops`, which lie `depth` levels down,
  // except in absent regions. kCorrupt if they are not trees.
  struct Met {
    std::size_t count = 0;
    bool has_blank = false;  // A bucket with neither a page nor cells.
  };
  Result<Met> Rehash(std::span<const NodeId> tops, std::size_t depth);

  // A checkpoint's record of one node.
  void Encode(NodeId id, std::string_view delta, std::string& out) const;
  // The node has no hash yet.
  void RestoreBucket(Node& node, const NodeRecord& record);
  void RestoreInner(Node& node, const NodeRecord& record);

  // Regions, as in checkpoint/region_files.h.

  // Makes each inner node of this tier the root of one, from now on.
  void StartRegions(std::size_t depth);
  std::size_t region_depth() const { return region_depth_; }  // Zero if there are none.
  // Whether it is under no region's root.
  bool IsUpper(NodeId id) const {
    if (region_depth_ == 0 || id == kRootNode) return true;
    return (id - 1) / 2 < upper_.size() && upper_[(id - 1) / 2];
  }
  bool IsRegion(NodeId id) const {
    return region_depth_ != 0 && nodes_[id].inner && IsUpper(id) && !IsUpper(nodes_[id].link);
  }
  // Appends the nodes under this one.
  void AppendDescendants(NodeId id, std::vector<NodeId>& ids) const;

  // The root of an absent region has its hash, and the nodes under it may be blank.
  bool IsAbsent(NodeId id) const { return id < absent_.size() && absent_[id]; }
  void SetAbsent(NodeId root, bool absent);
  std::size_t absent_count() const { return absent_count_; }
  // The roots of the absent regions that hold these tops. They may repeat.
  std::vector<NodeId> AbsentAbove(std::span<const std::uint64_t> tops) const;
  // Returns false, and leaves them all absent, unless the nodes under each root give its hash.
  bool EndAbsence(std::span<const NodeId> roots);

 private:
  static constexpr std::size_t kSplitsPerBlock = 32;
  using SplitBlock = std::array<std::uint64_t, kSplitsPerBlock>;

  struct Detail {
    Hash hash;
    std::uint64_t location = 0;  // A bucket's page, or the index of an inner node's chain.
  };

  static Subtree::Shape ShapeOf(const Node& node) {
    return static_cast<Subtree::Shape>(node.shape);
  }
  // Gives the node one if it has none.
  Detail& DetailOf(Node& node) {
    if (!node.hashed()) node.detail = NewDetail();
    return details_[node.detail];
  }
  std::uint32_t NewDetail();
  void SetSplitPosition(const Node& inner, std::uint64_t position);
  bool KeepsHash(const Node& inner, std::size_t depth) const;
  void SetChildrenUpper(const Node& inner, bool upper);

  ChunkedArray<Node> nodes_;
  ChunkedArray<Detail> details_;  // The first stays blank.
  std::vector<std::uint32_t> free_details_;
  std::deque<std::string> chains_{1};  // The first stays empty.
  std::vector<std::uint32_t> free_chains_;
  // By half the id of the left child. A block of zeros is null.
  std::vector<std::unique_ptr<SplitBlock>> splits_;
  std::size_t split_blocks_ = 0;

  std::size_t region_depth_ = 0;
  std::vector<bool> upper_;   // By half the id of the left sibling. Those past its end are not.
  std::vector<bool> absent_;  // By id. The same.
  std::size_t absent_count_ = 0;
};

}  // namespace tallyfold::paged
