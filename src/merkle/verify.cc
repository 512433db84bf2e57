// Every check here rests on one fact. Leaves and inner nodes are hashed under different tags, and
// nothing hashes to zero, so a path that reaches the trusted root shows the true node at each of
// its levels and the true sibling beside it.

#include "merkle/verify.h"

#include <algorithm>
#include <functional>
#include <vector>

#include "base/check.h"
#include "base/text.h"
#include "merkle/sha256_lanes.h"

namespace tallyfold {
namespace {

// Returns the leaf's key hash.
Result<Hash> VerifyLeaf(const Hash& root, const LeafProof& leaf) {
  const Hash key_hash = Sha256(leaf.key);
  if (leaf.siblings.size() > kMaxTreeDepth ||
      RootAbove(LeafHash(key_hash, Sha256(leaf.value)), key_hash, leaf.siblings) != root) {
    return Error(Code::kCorrupt, "the path of {} does not lead to the state root", Quote(leaf.key));
  }
  return key_hash;
}

enum class Side : std::uint8_t { kLeft, kRight };

// Whether a leaf is the outermost one on `side` of the subtree that its path enters at `depth`.
bool IsOutermost(const LeafProof& leaf, const Hash& key_hash, std::size_t depth, Side side) {
  for (; depth < leaf.siblings.size(); ++depth) {
    const Side sibling_side = key_hash.Bit(depth) ? Side::kLeft : Side::kRight;
    if (sibling_side == side && leaf.siblings[depth] != Hash{}) return false;
  }
  return true;
}

Status VerifyAbsence(const Hash& root, const Hash& key_hash, const StateProof& proof) {
  if (!proof.left && !proof.right && root != Hash{}) {
    return Error(Code::kCorrupt, "the proof holds no leaf");
  }
  Hash left;
  Hash right;
  if (proof.left) {
    TF_ASSIGN(left, VerifyLeaf(root, *proof.left));
  }
  if (proof.right) {
    TF_ASSIGN(right, VerifyLeaf(root, *proof.right));
  }
  if ((proof.left && left >= key_hash) || (proof.right && right <= key_hash)) {
    return Error(Code::kCorrupt, "the key does not lie between its neighbours");
  }
  const std::size_t below_fork = proof.left && proof.right ? SharedBits(left, right) + 1 : 0;
  if ((proof.left && !IsOutermost(*proof.left, left, below_fork, Side::kRight)) ||
      (proof.right && !IsOutermost(*proof.right, right, below_fork, Side::kLeft))) {
    return Error(Code::kCorrupt, "other keys lie between the neighbours");
  }
  return {};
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

Result<Value> VerifyStateProof(const Hash& root, std::string_view key, const StateProof& proof) {
  if (!proof.leaf) {
    if (const Status absent = VerifyAbsence(root, Sha256(key), proof); !absent.ok()) {
      return absent.During(fmt::format("checking that {} is absent", Quote(key)));
    }
    return Value();
  }
  if (proof.leaf->key != key || proof.left || proof.right) {
    return Error(Code::kCorrupt, "the proof is not one for {}", Quote(key));
  }
  TF_TRY(VerifyLeaf(root, *proof.leaf).status());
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
