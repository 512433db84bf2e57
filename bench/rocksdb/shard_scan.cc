#include "bench/rocksdb/shard_scan.h"

#include <deque>
#include <string>

#include "base/check.h"
#include "base/text.h"

namespace tallyfold::rocks {
namespace {

// After this many steps over one key's versions, a seek is cheaper.
constexpr int kStepsBeforeSeek = 16;

class ShardBuilder {
 public:
  ShardBuilder(const Database& shard, Version version, const NodeSink& sink)
      : scan_(shard, version, {}), version_(version), sink_(sink) {}

  std::uint64_t key_count() const { return key_count_; }

  // Consumes the leaves under `path`.
  Result<Node::Child> Build(const Prefix& path) {
    TF_TRY(LookAhead());
    if (ahead_.empty() || !path.Contains(ahead_[0].key_hash)) return Node::Child();
    if (ahead_.size() == 1 || !path.Contains(ahead_[1].key_hash)) {
      const Node::Child leaf = ahead_.front();
      ahead_.pop_front();
      return leaf;
    }
    Node node;
    while (!ahead_.empty() && path.Contains(ahead_[0].key_hash)) {
      const std::size_t nibble = NibbleAt(ahead_[0].key_hash, path.length);
      TF_ASSIGN(node.children[nibble], Build(ChildPath(path, nibble)));
    }
    TF_TRY(sink_({path, version_}, node));
    return node.AsChild(version_);
  }

 private:
  // The next two leaves tell whether a subtree is empty, a leaf or a node.
  Status LookAhead() {
    while (!ended_ && ahead_.size() < 2) {
      TF_ASSIGN(const bool found, scan_.Advance());
      ended_ = !found;
      if (ended_) break;
      const Hash& key_hash = scan_.id().path.bits;
      if (Sha256(scan_.entry().key) != key_hash) {
        return Error(Code::kCorrupt, "the key stored at {} has another hash", ToHex(key_hash));
      }
      const Hash leaf_hash = LeafHash(key_hash, Sha256(scan_.entry().value));
      ahead_.push_back({Subtree::Leaf(leaf_hash), scan_.id().version, key_hash});
      ++key_count_;
    }
    return {};
  }

  EntryScan scan_;
  const Version version_;
  const NodeSink& sink_;
  std::deque<Node::Child> ahead_;
  bool ended_ = false;
  std::uint64_t key_count_ = 0;
};

}  // namespace

EntryScan::EntryScan(const Database& shard, Version version, const Prefix& prefix)
    : shard_(shard), version_(version), prefix_(prefix), scan_(shard.NewScan()) {
  scan_->Seek(RecordKey(RecordId::Entry(prefix.bits, version)));
}

Result<bool> EntryScan::Advance() {
  int steps = 0;
  while (scan_->Valid()) {
    TF_ASSIGN(const RecordId id, DecodeEntryKey(scan_->key().ToStringView()));
    if (!prefix_.Contains(id.path.bits)) return false;
    const bool decided = started_ && id.path == id_.path;
    if (!decided && id.version <= version_) {
      started_ = true;
      id_ = id;
      if (scan_->value().empty()) continue;
      TF_ASSIGN(entry_, DecodeEntry(scan_->value().ToStringView()));
      return true;
    }
    if (++steps % kStepsBeforeSeek != 0) {
      scan_->Next();
    } else if (decided) {
      scan_->Seek(RecordKey(RecordId::Entry(id.path.bits, Version{0})) + '\0');
    } else {
      scan_->Seek(RecordKey(RecordId::Entry(id.path.bits, version_)));
    }
  }
  TF_TRY(shard_.Check(scan_->status()));
  return false;
}

Result<std::vector<Snapshot::Change>> ReadChanges(const Database& shard, Version version,
                                                  const Hash& key_hash, std::size_t limit) {
  std::vector<Snapshot::Change> changes;
  const auto scan = shard.NewScan();
  scan->Seek(RecordKey(RecordId::Entry(key_hash, version)));
  for (; scan->Valid() && changes.size() < limit; scan->Next()) {
    TF_ASSIGN(const RecordId id, DecodeEntryKey(scan->key().ToStringView()));
    if (id.path.bits != key_hash) break;
    changes.push_back({.version = id.version});
    if (scan->value().empty()) continue;
    TF_ASSIGN(const Entry entry, DecodeEntry(scan->value().ToStringView()));
    changes.back().value.emplace(entry.value);
  }
  TF_TRY(shard.Check(scan->status()));
  return changes;
}

Result<BuiltShard> BuildShard(const Database& shard, std::size_t index, Version version,
                              const NodeSink& sink) {
  ShardBuilder builder(shard, version, sink);
  TF_ASSIGN(const Node::Child root, builder.Build(Prefix::Nth(index, kShardBits)));
  return BuiltShard{root, builder.key_count()};
}

}  // namespace tallyfold::rocks
