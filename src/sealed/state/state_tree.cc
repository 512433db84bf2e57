#include "sealed/state/state_tree.h"

#include <algorithm>
#include <bit>

#include "base/check.h"
#include "merkle/subtree_hasher.h"
#include "merkle/verify.h"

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

Result<std::optional<TreePart>> MarksAt(StateSource& source, const Prefix& shard) {
  TF_ASSIGN(const std::vector<Hash> marks, source.MarksOf(ShardOf(shard.bits)));
  if (marks.empty()) return std::nullopt;
  std::vector<Subtree> lowest;
  std::ranges::transform(marks, std::back_inserter(lowest), &Subtree::Inner);
  return std::optional(TreePart(shard, lowest));
}

Result<TreePart> Build(StateSource& source, const Prefix& top) {
  if (top.length == kShardBits) {
    TF_ASSIGN(std::optional<TreePart> marks, MarksAt(source, top));
    if (marks) return *std::move(marks);
  }
  const std::size_t depth = std::min(top.length + kScannedLevels, kMaxTreeDepth);
  std::vector<Subtree> lowest(std::size_t{1} << (depth - top.length));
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

Result<StateTree::Path> StateTree::DescendToMark(const Hash& key_hash) {
  TF_ASSIGN(Path shard, Descend(Prefix::Of(key_hash, kShardBits)));
  if (shard.node.shape != Subtree::Shape::kInner) return shard;
  std::shared_ptr<const TreePart> marks = own_.Find(shard.end, shard.node.hash);
  if (marks == nullptr) {
    TF_ASSIGN(std::optional<TreePart> read, MarksAt(source_, shard.end));
    if (!read) return shard;
    if (read->nodes[1].hash != shard.node.hash) return WrongAt(shard.end);
    marks = std::make_shared<const TreePart>(*std::move(read));
    own_.Add(marks);
  }
  return Descend(Prefix::Of(key_hash, kShardBits + std::countr_zero(marks->nodes.size() / 2)));
}

Result<std::vector<Value>> StateTree::Get(std::span<const Hash> key_hashes) {
  std::vector<Value> values(key_hashes.size());
  for (std::size_t next = 0; next < key_hashes.size();) {
    TF_ASSIGN(const Path path, DescendToMark(key_hashes[next]));
    SubtreeHasher hasher(path.end);
    std::optional<Hash> last;
    const auto take = [&](const Entry& entry) {
      const Hash& key_hash = entry.position.key_hash;
      if (last >= key_hash || !path.end.Contains(key_hash)) return false;
      hasher.Add(last.emplace(key_hash), *entry.value);
      for (; next < key_hashes.size() && key_hashes[next] <= key_hash; ++next) {
        if (key_hashes[next] == key_hash) values[next] = *entry.value;
      }
      return true;
    };
    if (!path.node.empty()) TF_TRY(Scan(path.end, take));
    if (hasher.Finish().hash != path.node.hash) return WrongAt(path.end);
    while (next < key_hashes.size() && path.end.Contains(key_hashes[next])) ++next;
  }
  return values;
}

Result<Hash> StateTree::NodeAt(const Prefix& prefix) {
  TF_ASSIGN(const Path path, Descend(prefix));
  if (path.end.length == prefix.length || path.node.empty()) return path.node.hash;
  // One leaf stands for a wider place.
  TF_ASSIGN(const LeafProof leaf, LeafAt(path));
  return prefix.Contains(Sha256(leaf.key)) ? path.node.hash : Hash{};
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
