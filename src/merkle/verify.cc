// Every check here rests on one fact. Leaves and inner nodes are hashed under different tags, and
// nothing hashes to zero, so a path that reaches the trusted root shows the true node at each of
// its levels and the true sibling beside it.

#include "merkle/verify.h"

#include <algorithm>
#include <functional>
#include <vector>

#include "base/check.h"
#include "base/text.h"
#include "merkle/absence.h"
#include "merkle/sha256_lanes.h"

namespace tallyfold {
namespace {

bool LeadsTo(const Hash& root, const HashedLeaf& leaf) {
  return leaf.siblings.size() <= kMaxTreeDepth &&
         RootAbove(LeafHash(leaf.key_hash, leaf.value_hash), leaf.key_hash, leaf.siblings) == root;
}

enum class Side : std::uint8_t { kLeft, kRight };

// Whether a leaf is the outermost one on `side` of the subtree that its path enters at `depth`.
bool IsOutermost(const HashedLeaf& leaf, std::size_t depth, Side side) {
  for (; depth < leaf.siblings.size(); ++depth) {
    const Side sibling_side = leaf.key_hash.Bit(depth) ? Side::kLeft : Side::kRight;
    if (sibling_side == side && leaf.siblings[depth] != Hash{}) return false;
  }
  return true;
}

Status CheckEntries(const Prefix& prefix, const EntryList& entries) {
  if (entries.keys.size() != entries.size() || entries.values.size() != entries.size()) {
    return Error(Code::kCorrupt, "a chunk's lists differ in length");
  }
  const std::vector<Hash>& claimed = entries.key_hashes;
  if (claimed.empty()) return {};
  if (std::ranges::adjacent_find(claimed, std::greater_equal()) != claimed.end()) {
    return Error(Code::kCorrupt, "a chunk's entries are out of order or repeated");
  }
  if (!prefix.Contains(claimed.front()) || !prefix.Contains(claimed.back())) {
    return Error(Code::kCorrupt, "a chunk holds an entry from outside its prefix");
  }
  std::vector<Hash> actual(claimed.size());
  Sha256Many(entries.keys, actual);
  if (actual != claimed) return Error(Code::kCorrupt, "a chunk's key does not match its hash");
  return {};
}

Status CheckPathShape(const Chunk& chunk) {
  const Prefix& prefix = chunk.prefix;
  if (prefix.length > kMaxTreeDepth || Prefix::Of(prefix.bits, prefix.length) != prefix) {
    return Error(Code::kCorrupt, "a chunk's prefix is malformed");
  }
  const bool stops_short = chunk.siblings.size() < prefix.length;
  if (chunk.siblings.size() > prefix.length || (stops_short && chunk.entries.size() > 1)) {
    return Error(Code::kCorrupt, "a chunk's path does not end at its prefix");
  }
  if (chunk.outside_leaf &&
      (chunk.entries.size() != 0 || prefix.Contains(chunk.outside_leaf->key_hash))) {
    return Error(Code::kCorrupt, "a chunk's outside leaf does not show it to be empty");
  }
  return {};
}

}  // namespace

std::optional<HashedLeaf> Hashed(const std::optional<LeafProof>& leaf) {
  if (!leaf) return std::nullopt;
  return HashedLeaf{Sha256(leaf->key), Sha256(leaf->value), leaf->siblings};
}

Status VerifyAbsence(const Hash& root, const Hash& key_hash, const std::optional<HashedLeaf>& left,
                     const std::optional<HashedLeaf>& right) {
  if (!left && !right && root != Hash{}) return Error(Code::kCorrupt, "the proof holds no leaf");
  if ((left && !LeadsTo(root, *left)) || (right && !LeadsTo(root, *right))) {
    return Error(Code::kCorrupt, "a neighbour's path does not lead to the state root");
  }
  if ((left && left->key_hash >= key_hash) || (right && right->key_hash <= key_hash)) {
    return Error(Code::kCorrupt, "the key does not lie between its neighbours");
  }
  const std::size_t below_fork =
      left && right ? SharedBits(left->key_hash, right->key_hash) + 1 : 0;
  if ((left && !IsOutermost(*left, below_fork, Side::kRight)) ||
      (right && !IsOutermost(*right, below_fork, Side::kLeft))) {
    return Error(Code::kCorrupt, "other keys lie between the neighbours");
  }
  return {};
}

Result<Value> VerifyStateProof(const Hash& root, std::string_view key, const StateProof& proof) {
  if (!proof.leaf) {
    const Status absent = VerifyAbsence(root, Sha256(key), Hashed(proof.left), Hashed(proof.right));
    if (!absent.ok()) return absent.During(fmt::format("checking that {} is absent", Quote(key)));
    return Value();
  }
  if (proof.leaf->key != key || proof.left || proof.right) {
    return Error(Code::kCorrupt, "the proof is not one for {}", Quote(key));
  }
  if (!LeadsTo(root, *Hashed(proof.leaf))) {
    return Error(Code::kCorrupt, "the path of {} does not lead to the state root", Quote(key));
  }
  return Value(proof.leaf->value);
}

Result<Subtree> VerifyChunk(const Hash& root, const Chunk& chunk) {
  TF_TRY(CheckPathShape(chunk));
  TF_TRY(CheckEntries(chunk.prefix, chunk.entries));
  const Subtree subtree = RootOf(chunk.entries, chunk.prefix.length);
  const Hash path_end = chunk.outside_leaf
                            ? LeafHash(chunk.outside_leaf->key_hash, chunk.outside_leaf->value_hash)
                            : subtree.hash;
  if (RootAbove(path_end, chunk.prefix.bits, chunk.siblings) != root) {
    return Error(Code::kCorrupt, "a chunk does not lead to the state root");
  }
  return subtree;
}

}  // namespace tallyfold
