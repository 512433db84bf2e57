#include "merkle/sparse_tree.h"

#include <algorithm>
#include <array>
#include <bit>

#include "base/check.h"
#include "merkle/forest.h"
#include "merkle/sha256_lanes.h"

namespace tallyfold {
namespace {

constexpr Hash kEmptyHash{};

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
  Forest forest;
  forest.Reserve(std::min(leaf_count, Forest::kGoodLeafCount));
  for (std::size_t i = 0; i < runs.size(); ++i) {
    const std::span<const Hash> leaves = runs[i].leaf_hashes;
    if (leaves.size() < 2) {
      out[i] = leaves.empty() ? Subtree{} : Subtree::Leaf(leaves.front());
    } else if (leaves.size() <= Forest::kGoodLeafCount) {
      out[i].shape = Subtree::Shape::kInner;
      if (forest.leaf_count() + leaves.size() > Forest::kGoodLeafCount) forest.Flush();
      forest.Begin(runs[i].depth, out[i].hash);
      for (std::size_t j = 0; j < leaves.size(); ++j) forest.Add(runs[i].key_hashes[j], leaves[j]);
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
