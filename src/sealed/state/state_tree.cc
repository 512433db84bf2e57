#include "sealed/state/state_tree.h"

#include <algorithm>

#include "base/check.h"
#include "merkle/verify.h"
#include "sealed/state/subtree_hasher.h"

namespace tallyfold::sealed {
namespace {

// A scan keeps this many levels, so the next one reads a small share of the same entries.
constexpr std::size_t kScannedLevels = 8;
// For the deepest marks of two shards, and what lies under a dozen of them.
constexpr std::size_t kOwnPartsBytes = 768 << 10;

Status WrongAt(const Prefix& place) {
  return Error(Code::kCorrupt, "the sealed files of shard {} do not give its node at depth {}",
               ShardOf(place.bits), place.length);
}

Result<TreePart> Build(StateSource& source, const Prefix& top) {
  std::vector<Subtree> lowest;
  if (top.length == kShardBits) {
    TF_ASSIGN(const std::vector<Hash> marks, source.MarksOf(ShardOf(top.bits)));
    std::ranges::transform(marks, std::back_inserter(lowest), &Subtree::Inner);
    if (!marks.empty()) return TreePart(top, lowest);
  }
  const std::size_t depth = std::min(top.length + kScannedLevels, kMaxTreeDepth);
  lowest.resize(std::size_t{1} << (depth - top.length));
  std::optional<Hash> last;
  SubtreeHasher hasher(top);
  const auto finish = [&] {
    if (last) lowest[BitsOf(*last, top.length, depth)] = hasher.Finish();
  };
  TF_TRY(source.Scan(top, [&](const Entry& entry) {
    const Hash& key_hash = entry.position.key_hash;
    // The hasher asserts the order, which a false file may break.
    if (last >= key_hash || SharedBits(top.bits, key_hash) < top.length) return false;
    if (!last || SharedBits(*last, key_hash) < depth) {
      finish();
      hasher = SubtreeHasher(Prefix::Of(key_hash, depth));
    }
    hasher.Add(key_hash, *entry.value);
    last = key_hash;
    return true;
  }));
  finish();
  return TreePart(top, lowest);
}

}  // namespace

Result<ShardRoots> ShardRootsOf(StateSource& source) {
  ShardRoots roots;
  for (std::size_t shard = 0; shard < kShardCount; ++shard) {
    TF_ASSIGN(const TreePart part, Build(source, Prefix::Nth(shard, kShardBits)));
    roots[shard] = part.nodes[1];
  }
  return roots;
}

StateTree::StateTree(const ShardRoots& roots, StateSource& source, PartCache* shared)
    : source_(source), crown_({}, roots), own_(kOwnPartsBytes, 1), shared_(shared) {}

Result<std::span<const Subtree>> StateTree::ChildrenAt(const Path& path) {
  if (path.end.length < kShardBits) return crown_.ChildrenOf(path.end, path.node.hash);
  last_ = own_.Find(path.end, path.node.hash);
  if (last_ == nullptr && shared_ != nullptr) last_ = shared_->Find(path.end, path.node.hash);
  if (last_ == nullptr) {
    TF_ASSIGN(TreePart built, Build(source_, path.end));
    if (built.nodes[1].hash != path.node.hash) return WrongAt(path.end);
    last_ = std::make_shared<const TreePart>(std::move(built));
    own_.Add(last_);
    if (shared_ != nullptr) shared_->Add(last_);
  }
  return last_->ChildrenOf(path.end, path.node.hash);
}

Result<StateTree::Path> StateTree::Descend(const Prefix& target, std::optional<bool> then_right) {
  Path path{.node = crown_.nodes[1]};
  while (path.node.shape == Subtree::Shape::kInner) {
    const bool has_arrived = path.end.length >= target.length;
    if (has_arrived && !then_right) break;
    TF_ASSIGN(const std::span<const Subtree> children, ChildrenAt(path));
    if (!JoinIsInner(children[0].shape, children[1].shape)) {
      // The records have the right hash for this shard, under a false shape.
      path.node = Join(children[0], children[1]);
      break;
    }
    bool right = has_arrived ? *then_right : target.bits.Bit(path.end.length);
    if (has_arrived && children[right ? 1 : 0].empty()) right = !right;
    path.end = path.end.Child(right);
    path.node = children[right ? 1 : 0];
    path.siblings.push_back(children[right ? 0 : 1].hash);
  }
  return path;
}

Status StateTree::Scan(const Prefix& prefix, const Stack::Visitor& visit) {
  if (prefix.length >= kShardBits) return source_.Scan(prefix, visit);
  bool wants_more = true;
  for (std::size_t shard = 0; shard < kShardCount && wants_more; ++shard) {
    const Prefix whole = Prefix::Nth(shard, kShardBits);
    if (!prefix.Contains(whole.bits)) continue;
    TF_TRY(source_.Scan(whole, [&](const Entry& entry) { return wants_more = visit(entry); }));
  }
  return {};
}

// A leaf is believed only once its entry has been found in its place.
Result<LeafProof> StateTree::LeafAt(const Path& path) {
  std::optional<LeafProof> leaf;
  TF_TRY(Scan(path.end, [&](const Entry& entry) {
    if (LeafHash(entry.position.key_hash, Sha256(*entry.value)) == path.node.hash) {
      leaf = {std::string(entry.key), std::string(*entry.value), path.siblings};
    }
    return false;
  }));
  if (!leaf) return WrongAt(path.end);
  return *std::move(leaf);
}

Result<std::optional<LeafProof>> StateTree::Beside(const Path& path, bool right) {
  for (std::size_t depth = path.siblings.size(); depth-- > 0;) {
    if (path.end.bits.Bit(depth) == right || path.siblings[depth] == Hash{}) continue;
    TF_ASSIGN(const Path other, Descend(Prefix::Of(path.end.bits, depth).Child(right), !right));
    TF_ASSIGN(LeafProof leaf, LeafAt(other));
    return std::optional(std::move(leaf));
  }
  return std::nullopt;
}

Result<StateProof> StateTree::Prove(const Hash& key_hash) {
  TF_ASSIGN(const Path path, Descend(Prefix::Of(key_hash, kMaxTreeDepth)));
  StateProof proof;
  if (!path.node.empty()) {
    TF_ASSIGN(LeafProof leaf, LeafAt(path));
    const Hash found = Sha256(leaf.key);
    if (found == key_hash) return StateProof{.leaf = std::move(leaf)};
    (found < key_hash ? proof.left : proof.right) = std::move(leaf);
  }
  for (const bool right : {false, true}) {
    std::optional<LeafProof>& neighbour = right ? proof.right : proof.left;
    if (neighbour) continue;
    TF_ASSIGN(neighbour, Beside(path, right));
  }
  return proof;
}

Result<std::optional<Chunk>> StateTree::Export(const Prefix& prefix, std::size_t limit_bytes) {
  Chunk chunk{.prefix = prefix};
  std::size_t total_bytes = 0;
  bool fits = true;
  TF_TRY(Scan(prefix, [&](const Entry& entry) {
    total_bytes += entry.key.size() + entry.value->size();
    fits = total_bytes <= limit_bytes || chunk.entries.size() == 0;
    if (fits) chunk.entries.Add(entry.position.key_hash, entry.key, *entry.value);
    return fits;
  }));
  if (!fits) return std::nullopt;

  TF_ASSIGN(const Path path, Descend(prefix));
  chunk.siblings = path.siblings;
  if (chunk.entries.size() == 0 && !path.node.empty()) {
    TF_ASSIGN(const LeafProof leaf, LeafAt(path));
    chunk.outside_leaf = {Sha256(leaf.key), Sha256(leaf.value)};
  }
  TF_TRY(VerifyChunk(crown_.nodes[1].hash, chunk).status());
  return std::optional(std::move(chunk));
}

}  // namespace tallyfold::sealed
