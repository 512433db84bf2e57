#include "bench/rocksdb/tree_reader.h"

#include <optional>
#include <utility>

#include "base/check.h"

namespace tallyfold::rocks {
namespace {

// Where a walk along a prefix ended: at the prefix, or above it at one leaf or none.
struct Descent {
  std::vector<Hash> siblings;
  std::optional<RecordId> leaf;
};

Result<Descent> Descend(Records& records, Version version, const Prefix& target) {
  Descent descent;
  RecordId id = RecordId::Root(version);
  while (true) {
    TF_ASSIGN(const Node node, records.ReadNode(id));
    std::size_t first = 0;
    for (std::size_t count = kNodeWidth;; count /= 2) {
      const Subtree here = node.Fold(first, count);
      if (here.shape == Subtree::Shape::kLeaf) {
        const Node::Child& leaf = node.FirstChild(first);
        descent.leaf = RecordId::Entry(leaf.key_hash, leaf.version);
      }
      const std::size_t depth = descent.siblings.size();
      if (here.shape != Subtree::Shape::kInner || depth == target.length) return descent;
      if (count == 1) break;
      const std::size_t half = count / 2;
      const bool right = target.bits.Bit(depth);
      descent.siblings.push_back(node.Fold(right ? first : first + half, half).hash);
      if (right) first += half;
    }
    id = {ChildPath(id.path, first), node.children[first].version};
  }
}

Result<std::optional<LeafProof>> ProveLeaf(Records& records, Version version,
                                           const Hash& key_hash) {
  TF_ASSIGN(Descent descent, Descend(records, version, Prefix::Of(key_hash, kMaxTreeDepth)));
  if (!descent.leaf || descent.leaf->path.bits != key_hash) return std::nullopt;
  TF_ASSIGN(const std::string bytes, records.Read(*descent.leaf));
  TF_ASSIGN(const Entry entry, DecodeEntry(bytes));
  return LeafProof{std::string(entry.key), std::string(entry.value), std::move(descent.siblings)};
}

enum class Side : std::uint8_t { kLeft, kRight };

// The key hash under a node that is nearest to `key_hash` on one side.
Result<std::optional<Hash>> FindNeighbour(Records& records, const RecordId& id,
                                          const Hash& key_hash, Side side) {
  TF_ASSIGN(const Node node, records.ReadNode(id));
  const auto beyond = [&](const Hash& a, const Hash& b) {
    return side == Side::kLeft ? a < b : a > b;
  };
  for (std::size_t step = 0; step < kNodeWidth; ++step) {
    const std::size_t nibble = side == Side::kLeft ? kNodeWidth - 1 - step : step;
    const Node::Child& child = node.children[nibble];
    if (child.is_leaf() && beyond(child.key_hash, key_hash)) return child.key_hash;
    if (!child.is_node()) continue;
    const Prefix path = ChildPath(id.path, nibble);
    if (!path.Contains(key_hash) && !beyond(path.bits, key_hash)) continue;
    TF_ASSIGN(std::optional<Hash> found,
              FindNeighbour(records, {path, child.version}, key_hash, side));
    if (found) return found;
  }
  return std::nullopt;
}

Result<std::optional<LeafProof>> ProveNeighbour(Records& records, Version version,
                                                const Hash& key_hash, Side side) {
  TF_ASSIGN(const std::optional<Hash> neighbour,
            FindNeighbour(records, RecordId::Root(version), key_hash, side));
  if (!neighbour) return std::nullopt;
  return ProveLeaf(records, version, *neighbour);
}

// Records to read next, each with the run of keys that leads to it.
struct Frontier {
  std::vector<RecordId> ids;
  std::vector<std::pair<std::size_t, std::size_t>> runs;

  void Add(const RecordId& id, std::size_t begin, std::size_t end) {
    ids.push_back(id);
    runs.emplace_back(begin, end);
  }
};

}  // namespace

Status ReadValues(Records& records, Version version, std::span<const Hash> key_hashes,
                  RecordCache::Match match, std::span<Value> values) {
  Frontier nodes;
  Frontier entries;
  nodes.Add(RecordId::Root(version), 0, key_hashes.size());
  while (!nodes.ids.empty()) {
    const Frontier level = std::exchange(nodes, {});
    TF_ASSIGN(const std::vector<std::string> encoded, records.Read(level.ids, match));
    for (std::size_t i = 0; i < encoded.size(); ++i) {
      TF_ASSIGN(const Node node, DecodeNode(encoded[i]));
      const Prefix& path = level.ids[i].path;
      for (auto [key, end] = level.runs[i]; key < end;) {
        const std::size_t begin = key++;
        const std::size_t nibble = NibbleAt(key_hashes[begin], path.length);
        const Node::Child& child = node.children[nibble];
        if (child.is_node()) {
          while (key < end && NibbleAt(key_hashes[key], path.length) == nibble) ++key;
          nodes.Add({ChildPath(path, nibble), child.version}, begin, key);
        } else if (child.is_leaf() && child.key_hash == key_hashes[begin]) {
          entries.Add(RecordId::Entry(child.key_hash, child.version), begin, key);
        }
      }
    }
  }
  TF_ASSIGN(const std::vector<std::string> encoded, records.Read(entries.ids, match));
  for (std::size_t i = 0; i < encoded.size(); ++i) {
    TF_ASSIGN(const Entry entry, DecodeEntry(encoded[i]));
    values[entries.runs[i].first].emplace(entry.value);
  }
  return {};
}

Status Preload(Records& records, const Prefix& path, const Node& node) {
  std::vector<RecordId> entries;
  for (std::size_t nibble = 0; nibble < kNodeWidth; ++nibble) {
    const Node::Child& child = node.children[nibble];
    if (child.is_leaf()) entries.push_back(RecordId::Entry(child.key_hash, child.version));
    if (!child.is_node()) continue;
    const Prefix child_path = ChildPath(path, nibble);
    TF_ASSIGN(const Node below, records.ReadNode({child_path, child.version}));
    TF_TRY(Preload(records, child_path, below));
  }
  return records.Read(entries, RecordCache::Match::kExact).status();
}

Result<StateProof> ProveKey(Records& records, Version version, const Hash& key_hash) {
  StateProof proof;
  TF_ASSIGN(proof.leaf, ProveLeaf(records, version, key_hash));
  if (proof.leaf) return proof;
  TF_ASSIGN(proof.left, ProveNeighbour(records, version, key_hash, Side::kLeft));
  TF_ASSIGN(proof.right, ProveNeighbour(records, version, key_hash, Side::kRight));
  return proof;
}

Result<Chunk> ProvePrefix(Records& records, Version version, const Prefix& prefix) {
  TF_ASSIGN(Descent descent, Descend(records, version, prefix));
  Chunk chunk{.prefix = prefix, .siblings = std::move(descent.siblings)};
  if (descent.leaf && !prefix.Contains(descent.leaf->path.bits)) {
    TF_ASSIGN(const std::string bytes, records.Read(*descent.leaf));
    TF_ASSIGN(const Entry entry, DecodeEntry(bytes));
    chunk.outside_leaf = {.key_hash = descent.leaf->path.bits, .value_hash = Sha256(entry.value)};
  }
  return chunk;
}

}  // namespace tallyfold::rocks
