#include "merkle/accumulator.h"

#include <algorithm>
#include <bit>
#include <map>
#include <optional>
#include <utility>

#include "base/check.h"
#include "merkle/sha256.h"
#include "merkle/sha256_lanes.h"

namespace tallyfold {
namespace {

constexpr std::uint8_t kNodeTag = 0x01;

// Waking a worker costs about as much as hashing some hundreds of nodes.
constexpr std::size_t kNodesPerTask = 2048;

Hash NodeHash(const Hash& left, const Hash& right) { return Sha256Node(kNodeTag, left, right); }

void HashPairs(std::span<const Hash> children, std::span<Hash> parents, WorkerPool* workers) {
  if (workers == nullptr || parents.size() <= kNodesPerTask) {
    Sha256Nodes(kNodeTag, children, parents);
    return;
  }
  workers->ForRanges(parents.size(), kNodesPerTask, [&](std::size_t begin, std::size_t end) {
    Sha256Nodes(kNodeTag, children.subspan(2 * begin, 2 * (end - begin)),
                parents.subspan(begin, end - begin));
  });
}

Hash RootOfPeaks(std::span<const Hash> peaks) {
  if (peaks.empty()) return Sha256({});
  Hash root = peaks.back();
  for (std::size_t i = peaks.size() - 1; i-- > 0;) root = NodeHash(peaks[i], root);
  return root;
}

// The leaves [begin, end) under one node of the tree, which need not be complete.
struct Range {
  std::uint64_t begin = 0;
  std::uint64_t end = 0;

  std::uint64_t size() const { return end - begin; }
  friend auto operator<=>(const Range&, const Range&) = default;
};

// A walk down from the root. Building a proof and checking one both follow it.
struct Walk {
  Range reached;
  std::vector<Range> beside;  // Bottom first.
};

// Walks towards `leaf` until `stop` accepts the node reached.
template <typename Stop>
Walk WalkTowards(std::uint64_t leaf, std::uint64_t size, const Stop& stop) {
  Walk walk{.reached = {0, size}};
  while (!stop(walk.reached)) {
    const std::uint64_t middle = walk.reached.begin + std::bit_floor(walk.reached.size() - 1);
    const Range left{walk.reached.begin, middle};
    const Range right{middle, walk.reached.end};
    walk.beside.push_back(leaf < middle ? right : left);
    walk.reached = leaf < middle ? left : right;
  }
  std::ranges::reverse(walk.beside);
  return walk;
}

Walk WalkToLeaf(std::uint64_t index, std::uint64_t size) {
  return WalkTowards(index, size, [](const Range& node) { return node.size() == 1; });
}

// Stops at the old tree's last peak, which is a node of both trees.
Walk WalkToOldEdge(std::uint64_t old_size, std::uint64_t new_size) {
  return WalkTowards(old_size - 1, new_size,
                     [&](const Range& node) { return node.end == old_size; });
}

Result<std::vector<Hash>> FetchPeaks(Range range, const NodeSource& source) {
  std::vector<Hash> peaks;
  while (range.size() > 0) {
    const auto level = static_cast<std::uint32_t>(std::bit_width(range.size()) - 1);
    TF_ASSIGN(peaks.emplace_back(), source({level, range.begin >> level}));
    range.begin += std::uint64_t{1} << level;
  }
  return peaks;
}

Result<std::vector<Hash>> FetchRoots(std::span<const Range> ranges, const NodeSource& source) {
  std::vector<Hash> roots;
  for (const Range& range : ranges) {
    TF_ASSIGN(const std::vector<Hash> peaks, FetchPeaks(range, source));
    roots.push_back(RootOfPeaks(peaks));
  }
  return roots;
}

struct Climbed {
  Hash root;
  Hash root_of_left_part;  // Of the leaves up to the end of the node that the climb began at.
};

// Climbs back up a walk, from the hash of the node that it reached. Nothing if `siblings` has the
// wrong length.
std::optional<Climbed> Climb(const Walk& walk, const Hash& start, std::span<const Hash> siblings) {
  if (siblings.size() != walk.beside.size()) return std::nullopt;
  Climbed climbed{start, start};
  for (std::size_t i = 0; i < siblings.size(); ++i) {
    if (walk.beside[i].begin < walk.reached.begin) {
      climbed = {NodeHash(siblings[i], climbed.root),
                 NodeHash(siblings[i], climbed.root_of_left_part)};
    } else {
      climbed.root = NodeHash(climbed.root, siblings[i]);
    }
  }
  return climbed;
}

// The nodes on the way from a run's last leaf to the root, those beside that way, and the peaks
// that the run started from.
std::map<Range, Hash> NodesAround(const ProvedLeaves& run, const Walk& walk) {
  std::map<Range, Hash> nodes;
  Range reached = walk.reached;
  Hash hash = run.leaf_hashes.back();
  for (std::size_t i = 0; i < walk.beside.size(); ++i) {
    const Range& sibling = walk.beside[i];
    nodes[reached] = hash;
    nodes[sibling] = run.last_proof[i];
    hash =
        sibling < reached ? NodeHash(run.last_proof[i], hash) : NodeHash(hash, run.last_proof[i]);
    reached = {std::min(reached.begin, sibling.begin), std::max(reached.end, sibling.end)};
  }
  Range peak;
  for (const Hash& root : run.start.peaks()) {
    peak = {peak.end, peak.end + std::bit_floor(run.start.size() - peak.end)};
    nodes[peak] = root;
  }
  return nodes;
}

bool IsConsistent(const TreeHead& older, const TreeHead& newer, std::span<const Hash> proof) {
  if (older.size > newer.size) return false;
  if (older.size == 0 && older.root != RootOfPeaks({})) return false;
  if (older.size == newer.size) return proof.empty() && older.root == newer.root;
  if (older.size == 0) return proof.empty();

  // The proof opens with the old tree's last peak, unless that is the old root itself.
  const Walk walk = WalkToOldEdge(older.size, newer.size);
  Hash start = older.root;
  if (walk.reached.begin != 0) {
    if (proof.empty()) return false;
    start = proof.front();
    proof = proof.subspan(1);
  }
  const std::optional<Climbed> climbed = Climb(walk, start, proof);
  return climbed && climbed->root == newer.root && climbed->root_of_left_part == older.root;
}

}  // namespace

Hash AccumulatorLeafHash(std::string_view leaf) {
  return Sha256Stream().Add({&kAccumulatorLeafTag, 1}).Add(leaf).Finish();
}

Result<Frontier> Frontier::FromPeaks(std::uint64_t size, std::vector<Hash> peaks) {
  if (std::cmp_not_equal(peaks.size(), std::popcount(size))) {
    return Error(Code::kCorrupt, "an accumulator of {} leaves cannot have {} peaks", size,
                 peaks.size());
  }
  Frontier frontier;
  frontier.size_ = size;
  frontier.peaks_ = std::move(peaks);
  return frontier;
}

Hash Frontier::Root() const { return RootOfPeaks(peaks_); }

CompletedNodes Frontier::Append(std::span<const Hash> leaf_hashes, WorkerPool* workers) {
  CompletedNodes completed;
  std::vector<Hash> new_peaks;  // Lowest first.
  CompletedNodes::Level level{size_, {leaf_hashes.begin(), leaf_hashes.end()}};
  while (!level.hashes.empty()) {
    const std::uint64_t end_index = level.first_index + level.hashes.size();
    CompletedNodes::Level above{level.first_index / 2, {}};
    above.hashes.resize(end_index / 2 - above.first_index);

    std::span<const Hash> children = level.hashes;
    std::span<Hash> parents = above.hashes;
    // A level that starts at an odd index completes an old peak, which is the lowest one left.
    if (level.first_index % 2 == 1) {
      parents.front() = NodeHash(peaks_.back(), children.front());
      peaks_.pop_back();
      children = children.subspan(1);
      parents = parents.subspan(1);
    }
    if (end_index % 2 == 1) new_peaks.push_back(children.back());
    HashPairs(children.first(2 * parents.size()), parents, workers);
    completed.levels.push_back(std::exchange(level, std::move(above)));
  }
  peaks_.insert(peaks_.end(), new_peaks.rbegin(), new_peaks.rend());
  size_ += leaf_hashes.size();
  return completed;
}

Hash AccumulatorRoot(std::span<const Hash> leaf_hashes) {
  Frontier frontier;
  frontier.Append(leaf_hashes);
  return frontier.Root();
}

Result<Frontier> FrontierAt(std::uint64_t size, const NodeSource& source) {
  TF_ASSIGN(std::vector<Hash> peaks, FetchPeaks({0, size}, source));
  return Frontier::FromPeaks(size, std::move(peaks));
}

Result<std::vector<Hash>> ProveInclusion(std::uint64_t index, std::uint64_t size,
                                         const NodeSource& source) {
  if (index >= size) {
    return Error(Code::kInvalid, "an accumulator of {} leaves has no leaf {}", size, index);
  }
  return FetchRoots(WalkToLeaf(index, size).beside, source);
}

Result<std::vector<std::vector<Hash>>> ProveFromLastLeaf(const ProvedLeaves& run,
                                                         std::span<const std::uint64_t> indexes,
                                                         std::uint64_t size) {
  const std::uint64_t last = run.start.size() + run.leaf_hashes.size() - 1;
  const Walk last_walk = WalkToLeaf(std::min(last, size - 1), size);
  if (last >= size || last_walk.beside.size() != run.last_proof.size()) {
    return Error(Code::kInvalid, "the proof is not of leaf {} among {}", last, size);
  }
  const std::map<Range, Hash> around = NodesAround(run, last_walk);
  // Any other node beside the way to one of the leaves ends within the run, which completed it.
  const CompletedNodes completed = Frontier(run.start).Append(run.leaf_hashes);
  const auto root_of = [&](const Range& range) {
    if (const auto node = around.find(range); node != around.end()) return node->second;
    const CompletedNodes::Level& level = completed.levels[std::countr_zero(range.size())];
    return level.hashes[range.begin / range.size() - level.first_index];
  };
  std::vector<std::vector<Hash>> proofs;
  for (const std::uint64_t index : indexes) {
    TF_CHECK(index >= run.start.size() && index <= last);
    std::vector<Hash>& proof = proofs.emplace_back();
    for (const Range& range : WalkToLeaf(index, size).beside) proof.push_back(root_of(range));
  }
  return proofs;
}

// Below the node where the two leaves' ways part, the older proof has the siblings. At that node
// and above it, they are on the next leaf's way or beside it.
Result<std::vector<Hash>> ExtendInclusion(std::uint64_t index, std::span<const Hash> older_proof,
                                          const NextLeaf& next, std::uint64_t size) {
  if (index >= next.index || next.index >= size ||
      older_proof.size() != WalkToLeaf(index, next.index).beside.size() ||
      next.proof.size() != WalkToLeaf(next.index, size).beside.size()) {
    return Error(Code::kCorrupt, "the proofs of leaves {} and {} do not fit a tree of {}", index,
                 next.index, size);
  }
  const std::map<Range, Hash> around =
      NodesAround({Frontier(), {&next.hash, 1}, next.proof}, WalkToLeaf(next.index, size));
  std::vector<Hash> proof;
  for (const Range& sibling : WalkToLeaf(index, size).beside) {
    const auto found = around.find(sibling);
    proof.push_back(found != around.end() ? found->second : older_proof[proof.size()]);
  }
  return proof;
}

Result<std::vector<Hash>> ProveConsistency(std::uint64_t old_size, std::uint64_t new_size,
                                           const NodeSource& source) {
  if (old_size > new_size) {
    return Error(Code::kInvalid, "an accumulator of {} leaves never had {}", new_size, old_size);
  }
  if (old_size == 0 || old_size == new_size) return std::vector<Hash>();
  Walk walk = WalkToOldEdge(old_size, new_size);
  if (walk.reached.begin != 0) walk.beside.insert(walk.beside.begin(), walk.reached);
  return FetchRoots(walk.beside, source);
}

Status VerifyInclusion(const TreeHead& tree, std::uint64_t index, const Hash& leaf_hash,
                       std::span<const Hash> proof) {
  if (index < tree.size) {
    const std::optional<Climbed> climbed = Climb(WalkToLeaf(index, tree.size), leaf_hash, proof);
    if (climbed && climbed->root == tree.root) return {};
  }
  return Error(Code::kCorrupt, "the proof does not place leaf {} in the accumulator of {} leaves",
               index, tree.size);
}

Status VerifyConsistency(const TreeHead& older, const TreeHead& newer,
                         std::span<const Hash> proof) {
  if (IsConsistent(older, newer, proof)) return {};
  return Error(Code::kCorrupt, "the proof does not extend the accumulator from {} leaves to {}",
               older.size, newer.size);
}

std::vector<AccumulatorNode> SubtreesOf(std::uint64_t begin, std::uint64_t end) {
  std::vector<AccumulatorNode> nodes;
  while (begin < end) {
    const auto level =
        static_cast<std::uint32_t>(std::countr_zero(begin | std::bit_floor(end - begin)));
    nodes.push_back({level, begin >> level});
    begin += std::uint64_t{1} << level;
  }
  return nodes;
}

Status VerifyLeaves(const TreeHead& tree, std::span<const PlacedLeaf> leaves,
                    std::span<const Hash> between) {
  const auto wrong = [] {
    return Error(Code::kCorrupt, "the proof does not place the leaves in the accumulator");
  };
  std::vector<Hash> peaks;
  std::uint64_t size = 0;
  const auto append = [&](AccumulatorNode node, Hash hash) {
    for (std::uint64_t carry = node.index; carry % 2 == 1; carry /= 2) {
      hash = NodeHash(peaks.back(), hash);
      peaks.pop_back();
    }
    peaks.push_back(hash);
    size = (node.index + 1) << node.level;
  };
  const auto fill_to = [&](std::uint64_t end) {
    for (const AccumulatorNode node : SubtreesOf(size, end)) {
      if (between.empty()) break;
      append(node, between.front());
      between = between.subspan(1);
    }
    return size == end;
  };
  for (const PlacedLeaf& leaf : leaves) {
    if (leaf.index >= tree.size || !fill_to(leaf.index)) return wrong();
    append({0, leaf.index}, leaf.hash);
  }
  if (!fill_to(tree.size) || !between.empty() || RootOfPeaks(peaks) != tree.root) return wrong();
  return {};
}

}  // namespace tallyfold
