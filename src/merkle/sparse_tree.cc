#include "merkle/sparse_tree.h"

#include <algorithm>
#include <array>
#include <bit>
#include <numeric>

#include "base/check.h"
#include "merkle/sha256_lanes.h"

namespace tallyfold {
namespace {

constexpr Hash kEmptyHash{};

// How many of these leaves go left at `depth`.
std::size_t CountLeft(std::span<const Hash> key_hashes, std::size_t depth) {
  TF_CHECK(depth < kMaxTreeDepth);  // Only equal key hashes get this far together.
  // A binary search with no branch on the bits, which no processor could predict.
  std::size_t first = 0;
  for (std::size_t count = key_hashes.size(); count > 1; count -= count / 2) {
    first += key_hashes[first + count / 2].Bit(depth) ? 0 : count / 2;
  }
  return first + (key_hashes[first].Bit(depth) ? 0 : 1);
}

// The leaves [begin, end) of a run, as one of its children.
LeafRun ChildRun(const LeafRun& run, std::size_t begin, std::size_t end) {
  return {run.key_hashes.subspan(begin, end - begin), run.leaf_hashes.subspan(begin, end - begin),
          run.depth + 1};
}

// Walks runs to list their inner nodes, then hashes those by height. Nodes of one height never
// depend on each other, so they can share the lanes whatever their depth or run.
class NodePlanner {
 public:
  // Where a subtree's hash will be once Flush has returned.
  struct Planned {
    const Hash* hash;
    std::uint16_t height;
  };

  explicit NodePlanner(std::size_t leaf_count) {
    const std::size_t expected_jobs = std::min(2 * leaf_count, kMaxWaitingJobs);
    jobs_.reserve(expected_jobs);
    heights_.reserve(expected_jobs);
  }

  // `scratch` has room for one hash for each leaf. A node is written over its first leaf's slot.
  Planned Plan(const LeafRun& run, Hash* scratch) {
    const std::size_t size = run.key_hashes.size();
    if (size < 2) return {size == 0 ? &kEmptyHash : run.leaf_hashes.data(), 0};
    const std::size_t middle = CountLeft(run.key_hashes, run.depth);
    const Planned left = Plan(ChildRun(run, 0, middle), scratch);
    const Planned right = Plan(ChildRun(run, middle, size), scratch + middle);
    const std::uint16_t height = std::max(left.height, right.height) + 1;
    jobs_.push_back({left.hash, right.hash, scratch});
    heights_.push_back(height);
    if (jobs_.size() == kMaxWaitingJobs) Flush();
    return {scratch, height};
  }

  void Flush() {
    if (jobs_.empty()) return;
    // A counting sort, after which ends[height] is where the jobs of that height end.
    std::vector<std::uint32_t> ends(*std::ranges::max_element(heights_) + 2);
    for (const std::uint16_t height : heights_) ++ends[height + 1];
    std::partial_sum(ends.begin(), ends.end(), ends.begin());
    sorted_.resize(jobs_.size());
    for (std::size_t i = 0; i < jobs_.size(); ++i) sorted_[ends[heights_[i]]++] = jobs_[i];

    for (std::size_t height = 1; height < ends.size(); ++height) {
      const std::size_t begin = ends[height - 1];
      Sha256Nodes(kInnerTag, std::span(sorted_).subspan(begin, ends[height] - begin));
    }
    jobs_.clear();
    heights_.clear();
  }

 private:
  // Enough to fill the lanes at nearly every height, and few enough to stay in the cache.
  static constexpr std::size_t kMaxWaitingJobs = 4096;

  std::vector<NodeJob> jobs_;
  std::vector<std::uint16_t> heights_;
  std::vector<NodeJob> sorted_;
};

Subtree JoinPlacedBelow(std::span<const PlacedSubtree> parts, std::size_t depth) {
  if (parts.empty()) return {};
  if (parts.front().prefix.length == depth) {
    TF_CHECK(parts.size() == 1);
    return parts.front().subtree;
  }
  const auto middle = std::ranges::partition_point(
      parts, [&](const PlacedSubtree& part) { return !part.prefix.bits.Bit(depth); });
  return Join(JoinPlacedBelow({parts.begin(), middle}, depth + 1),
              JoinPlacedBelow({middle, parts.end()}, depth + 1));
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

Subtree JoinPlaced(std::span<const PlacedSubtree> parts) { return JoinPlacedBelow(parts, 0); }

void RootsOf(std::span<const LeafRun> runs, std::span<Subtree> out) {
  TF_CHECK(runs.size() == out.size());
  std::size_t leaf_count = 0;
  for (const LeafRun& run : runs) {
    TF_CHECK(run.key_hashes.size() == run.leaf_hashes.size());
    leaf_count += run.key_hashes.size();
  }
  std::vector<Hash> scratch(leaf_count);
  NodePlanner planner(leaf_count);
  std::size_t first = 0;
  for (const LeafRun& run : runs) {
    planner.Plan(run, scratch.data() + first);
    first += run.key_hashes.size();
  }
  planner.Flush();

  first = 0;
  for (std::size_t i = 0; i < runs.size(); ++i) {
    const std::span<const Hash> leaves = runs[i].leaf_hashes;
    if (leaves.size() > 1) {
      out[i] = Subtree::Inner(scratch[first]);
    } else {
      out[i] = leaves.empty() ? Subtree{} : Subtree::Leaf(leaves.front());
    }
    first += leaves.size();
  }
}

Subtree RootOf(const LeafRun& run) {
  Subtree root;
  RootsOf({&run, 1}, {&root, 1});
  return root;
}

Subtree RootOf(const EntryList& entries, std::size_t depth) {
  return RootOf({entries.key_hashes, LeafHashes(entries), depth});
}

void AppendSiblings(const LeafRun& run, std::size_t index, std::vector<Hash>& siblings) {
  TF_CHECK(index < run.key_hashes.size());
  std::vector<LeafRun> beside;
  for (LeafRun path = run; path.key_hashes.size() > 1;) {
    const std::size_t middle = CountLeft(path.key_hashes, path.depth);
    const LeafRun left = ChildRun(path, 0, middle);
    const LeafRun right = ChildRun(path, middle, path.key_hashes.size());
    const bool goes_right = index >= middle;
    beside.push_back(goes_right ? left : right);
    path = goes_right ? right : left;
    if (goes_right) index -= middle;
  }
  std::vector<Subtree> roots(beside.size());
  RootsOf(beside, roots);
  for (const Subtree& root : roots) siblings.push_back(root.hash);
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
  for (std::size_t i = 0; i < a.bytes.size(); ++i) {
    const std::uint8_t difference = a.bytes[i] ^ b.bytes[i];
    if (difference != 0) return 8 * i + std::countl_zero(difference);
  }
  return kMaxTreeDepth;
}

}  // namespace tallyfold
