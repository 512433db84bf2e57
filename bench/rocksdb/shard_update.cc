#include "bench/rocksdb/shard_update.h"

#include <utility>
#include <vector>

#include "base/check.h"

namespace tallyfold::rocks {
namespace {

class ShardUpdater {
 public:
  ShardUpdater(Records& records, Version version, std::span<const Update> updates)
      : records_(records), version_(version), updates_(updates), leaf_hashes_(updates.size()) {
    std::vector<Hash> key_hashes;
    std::vector<std::string_view> values;
    for (const Update& update : updates) {
      key_hashes.push_back(update.key_hash);
      values.push_back(update.value.value_or(""));
    }
    LeafHashes(key_hashes, values, leaf_hashes_);
  }

  Result<ShardUpdate> Run(const Prefix& path, const Node::Child& old_root) && {
    result_.root = old_root;
    if (!updates_.empty()) TF_TRY(Change(path, 0, updates_.size(), result_.root));
    result_.entries.version = version_;
    result_.entries.digest = result_.root.subtree.hash;
    result_.entries.parts.push_back(std::move(entries_));
    return std::move(result_);
  }

 private:
  // Applies updates_[begin, end), which all lie under `path`, to the subtree there.
  Status Change(const Prefix& path, std::size_t begin, std::size_t end, Node::Child& child) {
    const bool same_key = child.is_leaf() && child.key_hash == updates_[begin].key_hash;
    if (end - begin == 1 && (child.subtree.empty() || same_key)) {
      ChangeLeaf(begin, child);
      return {};
    }
    Node node;
    if (child.is_node()) {
      TF_ASSIGN(node, records_.ReadNode({path, child.version}));
    } else if (child.is_leaf()) {
      node.children[NibbleAt(child.key_hash, path.length)] = child;
    }
    for (std::size_t stop = begin; begin < end; begin = stop) {
      const std::size_t nibble = NibbleAt(updates_[begin].key_hash, path.length);
      while (stop < end && NibbleAt(updates_[stop].key_hash, path.length) == nibble) ++stop;
      TF_TRY(Change(ChildPath(path, nibble), begin, stop, node.children[nibble]));
    }
    child = node.AsChild(version_);
    if (child.is_node()) AddNode(records_, {path, version_}, node, result_.nodes);
    return {};
  }

  void ChangeLeaf(std::size_t index, Node::Child& child) {
    const Update& update = updates_[index];
    if (!update.value && child.subtree.empty()) return;
    result_.added_keys += (update.value ? 1 : 0) - (child.is_leaf() ? 1 : 0);
    result_.entries.key_hashes.push_back(update.key_hash);

    const RecordId id = RecordId::Entry(update.key_hash, version_);
    PutRecordKey(entries_.keys.buffer(), id);
    entries_.keys.EndItem();
    if (!update.value) {
      entries_.values.EndItem();
      child = {};
      return;
    }
    PutEntry(entries_.values.buffer(), {update.key, *update.value});
    entries_.values.EndItem();
    records_.cache().Insert(id, entries_.values[entries_.values.size() - 1]);
    child = {Subtree::Leaf(leaf_hashes_[index]), version_, update.key_hash};
  }

  Records& records_;
  const Version version_;
  const std::span<const Update> updates_;
  std::vector<Hash> leaf_hashes_;
  RecordList entries_;
  ShardUpdate result_;
};

}  // namespace

Result<ShardUpdate> UpdateShard(Records& records, Version version, std::size_t shard,
                                const Node::Child& old_root, std::span<const Update> updates) {
  return ShardUpdater(records, version, updates).Run(Prefix::Nth(shard, kShardBits), old_root);
}

void AddNode(Records& records, const RecordId& id, const Node& node, RecordList& nodes) {
  PutRecordKey(nodes.keys.buffer(), id);
  nodes.keys.EndItem();
  PutNode(nodes.values.buffer(), node);
  nodes.values.EndItem();
  records.cache().Insert(id, nodes.values[nodes.values.size() - 1]);
}

}  // namespace tallyfold::rocks
