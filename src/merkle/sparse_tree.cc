#include "merkle/sparse_tree.h"

#include <algorithm>
#include <array>
#include <bit>
#include <numeric>
#include <utility>

#include "base/check.h"
#include "merkle/sha256_lanes.h"

namespace tallyfold {
namespace {

constexpr Hash kEmptyHash{};

// Hashes several runs together from the bottom up, with all the nodes of one depth in the lanes.
//
// Two neighbouring leaves fork at the depth where their key hashes first differ. The node there
// joins the subtree that ends at the one with the subtree that starts at the other, and then rises
// past empty siblings until it reaches a fork of its own. So sorting the forks by depth lists every
// node, with no search and next to no branch that depends on a hash.
class Forest {
 public:
  // Enough to fill the lanes at nearly every depth, and few enough to stay in the cache.
  static constexpr std::size_t kMaxLeaves = 4096;

  explicit Forest(std::size_t leaf_count) { slots_.reserve(std::min(leaf_count, kMaxLeaves) + 1); }

  // The run has from two leaves to kMaxLeaves. Its root is in `out` once Flush has returned.
  void Add(const LeafRun& run, Hash& out) {
    const std::span<const Hash> keys = run.key_hashes;
    if (slots_.size() + keys.size() > kMaxLeaves) Flush();
    roots_.emplace_back(slots_.size(), &out);
    for (std::size_t i = 0; i < keys.size(); ++i) {
      const int fork = i == 0 ? kNoFork : static_cast<int>(SharedBits(keys[i - 1], keys[i]));
      TF_CHECK(i == 0 || (std::cmp_less_equal(run.depth, fork) && keys[i - 1] < keys[i]));
      slots_.push_back({.key_hash = &keys[i],
                        .hash = &run.leaf_hashes[i],
                        .other_end = static_cast<Index>(slots_.size()),
                        .fork = static_cast<std::int16_t>(fork),
                        .root_depth = static_cast<std::int16_t>(run.depth)});
    }
  }

  void Flush() {
    if (slots_.empty()) return;
    slots_.push_back({.fork = kNoFork});
    nodes_.resize(slots_.size());
    rising_.resize(slots_.size());
    jobs_.resize(slots_.size());
    const std::vector<Index> forks = ForksDeepestFirst();
    auto next = forks.begin();
    for (int depth = slots_[*next].fork; next != forks.end() || rising_count_ != 0; --depth) {
      job_count_ = 0;
      for (const Rising rising : std::span(rising_).first(std::exchange(rising_count_, 0))) {
        PassEmptySibling(rising, depth);
      }
      for (; next != forks.end() && slots_[*next].fork == depth; ++next) JoinAt(*next, depth);
      Sha256Nodes(kInnerTag, std::span(jobs_).first(job_count_));
    }
    for (const auto& [first, out] : roots_) *out = nodes_[first];
    slots_.clear();
    roots_.clear();
  }

 private:
  using Index = std::uint16_t;
  static constexpr int kNoFork = -1;

  // One leaf. `hash` and `other_end` describe the largest subtree so far that starts or ends here.
  struct Slot {
    const Hash* key_hash;
    const Hash* hash;
    Index other_end;
    std::int16_t fork;  // From the leaf before it.
    std::int16_t root_depth;
  };

  // A subtree of two leaves or more, on its way up to the node at `parent_depth`.
  struct Rising {
    Index first;
    std::int16_t parent_depth;
  };

  std::vector<Index> ForksDeepestFirst() const {
    std::array<Index, kMaxTreeDepth + 2> starts{};
    const auto rank = [](const Slot& slot) { return kMaxTreeDepth - 1 - slot.fork; };
    for (const Slot& slot : slots_) ++starts[rank(slot) + 1];
    std::partial_sum(starts.begin(), starts.end(), starts.begin());
    std::vector<Index> forks(slots_.size());
    for (std::size_t i = 0; i < slots_.size(); ++i) {
      forks[starts[rank(slots_[i])]++] = static_cast<Index>(i);
    }
    forks.resize(starts[kMaxTreeDepth - 1]);  // The slots with no fork came last.
    return forks;
  }

  void JoinAt(Index middle, int depth) {
    const Index first = slots_[middle - 1].other_end;
    const Index last = slots_[middle].other_end;
    Slot& slot = slots_[first];
    jobs_[job_count_++] = {slot.hash, slots_[middle].hash, &nodes_[first]};
    slot.hash = &nodes_[first];
    slot.other_end = last;
    slots_[last].other_end = first;
    const int parent_depth = std::max<int>({slot.fork, slots_[last + 1].fork, slot.root_depth - 1});
    KeepIfRising({first, static_cast<std::int16_t>(parent_depth)}, depth);
  }

  void PassEmptySibling(Rising rising, int depth) {
    Hash* node = &nodes_[rising.first];
    std::array<const Hash*, 2> children = {&kEmptyHash, &kEmptyHash};
    children[slots_[rising.first].key_hash->Bit(depth) ? 1 : 0] = node;
    jobs_[job_count_++] = {children[0], children[1], node};
    KeepIfRising(rising, depth);
  }

  void KeepIfRising(Rising rising, int depth) {
    rising_[rising_count_] = rising;
    rising_count_ += rising.parent_depth < depth - 1 ? 1 : 0;
  }

  std::vector<Slot> slots_;
  std::vector<std::pair<std::size_t, Hash*>> roots_;  // Each run's first slot, and its result.
  std::vector<Hash> nodes_;  // A subtree's hash lies at the index of its first leaf.
  std::vector<Rising> rising_;
  std::size_t rising_count_ = 0;
  std::vector<NodeJob> jobs_;
  std::size_t job_count_ = 0;
};

std::array<LeafRun, 2> Children(const LeafRun& run) {
  TF_CHECK(run.depth < kMaxTreeDepth);  // Only equal key hashes get this far together.
  const auto& [keys, leaves, depth] = run;
  const std::size_t left_count =
      std::ranges::partition_point(keys, [&](const Hash& key) { return !key.Bit(run.depth); }) -
      keys.begin();
  return {LeafRun{keys.first(left_count), leaves.first(left_count), depth + 1},
          LeafRun{keys.subspan(left_count), leaves.subspan(left_count), depth + 1}};
}

}  // namespace

void LeafHashes(std::span<const Hash> key_hashes, std::span<const std::string_view> values,
                std::span<Hash> out) {
  Sha256Many(values, out);
  Sha256Nodes(kLeafTag, key_hashes, out, out);
}

std::vector<Hash> LeafHashes(const EntryList& entries) {
  std::vector<Hash> hashes(entries.size());
  Sha256Many(entries.values, hashes);
  Sha256Nodes(kLeafTag, entries.key_hashes, hashes, hashes);
  return hashes;
}

void JoinPairs(std::span<const Subtree> children, std::span<Subtree> out) {
  TF_CHECK(children.size() == 2 * out.size());
  // Children are copied aside, because `out` may overwrite them before their turn in the lanes.
  constexpr std::size_t kBatch = 64;
  std::array<Hash, 2 * kBatch> copies;
  std::array<NodeJob, kBatch> jobs;
  std::size_t waiting = 0;
  for (std::size_t i = 0; i < out.size(); ++i) {
    const Subtree left = children[2 * i];
    const Subtree right = children[2 * i + 1];
    if (!JoinIsInner(left.shape, right.shape)) {
      out[i] = Join(left, right);
      continue;
    }
    out[i].shape = Subtree::Shape::kInner;
    copies[2 * waiting] = left.hash;
    copies[2 * waiting + 1] = right.hash;
    jobs[waiting] = {&copies[2 * waiting], &copies[2 * waiting + 1], &out[i].hash};
    if (++waiting == kBatch) {
      Sha256Nodes(kInnerTag, jobs);
      waiting = 0;
    }
  }
  Sha256Nodes(kInnerTag, std::span(jobs).first(waiting));
}

Subtree JoinLevel(std::span<const Subtree> level) {
  TF_CHECK(std::has_single_bit(level.size()));
  std::vector<Subtree> parents(level.size() / 2);
  while (level.size() > 1) {
    const std::span<Subtree> above = std::span(parents).first(level.size() / 2);
    JoinPairs(level, above);
    level = above;
  }
  return level.front();
}

void RootsOf(std::span<const LeafRun> runs, std::span<Subtree> out) {
  TF_CHECK(runs.size() == out.size());
  std::size_t leaf_count = 0;
  for (const LeafRun& run : runs) {
    TF_CHECK(run.key_hashes.size() == run.leaf_hashes.size());
    leaf_count += run.key_hashes.size();
  }
  Forest forest(leaf_count);
  for (std::size_t i = 0; i < runs.size(); ++i) {
    const std::span<const Hash> leaves = runs[i].leaf_hashes;
    if (leaves.size() < 2) {
      out[i] = leaves.empty() ? Subtree{} : Subtree::Leaf(leaves.front());
    } else if (leaves.size() <= Forest::kMaxLeaves) {
      out[i].shape = Subtree::Shape::kInner;
      forest.Add(runs[i], out[i].hash);
    } else {
      std::array<Subtree, 2> halves;
      RootsOf(Children(runs[i]), halves);
      out[i] = Join(halves[0], halves[1]);
    }
  }
  forest.Flush();
}

Subtree RootOf(const LeafRun& run) {
  Subtree root;
  RootsOf({&run, 1}, {&root, 1});
  return root;
}

Subtree RootOf(const EntryList& entries, std::size_t depth) {
  return RootOf({entries.key_hashes, LeafHashes(entries), depth});
}

void TrimSiblings(std::vector<Hash>& siblings) {
  while (!siblings.empty() && siblings.back() == kEmptyHash) siblings.pop_back();
}

Hash RootAbove(Hash node, const Hash& path, std::span<const Hash> siblings) {
  TF_CHECK(siblings.size() <= kMaxTreeDepth);
  for (std::size_t depth = siblings.size(); depth-- > 0;) {
    node = path.Bit(depth) ? InnerHash(siblings[depth], node) : InnerHash(node, siblings[depth]);
  }
  return node;
}

std::size_t SharedBits(const Hash& a, const Hash& b) {
  if (a.top() != b.top()) return std::countl_zero(a.top() ^ b.top());
  for (std::size_t i = sizeof(a.top()); i < a.bytes.size(); ++i) {
    const std::uint8_t difference = a.bytes[i] ^ b.bytes[i];
    if (difference != 0) return 8 * i + std::countl_zero(difference);
  }
  return kMaxTreeDepth;
}

}  // namespace tallyfold
