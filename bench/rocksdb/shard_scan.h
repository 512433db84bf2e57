#pragma once

// Reads that go through a shard in key order, without the tree.

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <vector>

#include "bench/rocksdb/database.h"
#include "bench/rocksdb/format.h"

namespace tallyfold::rocks {

// The entries of one shard that are present at a version and lie under a prefix, in order.
class EntryScan {
 public:
  EntryScan(const Database& shard, Version version, const Prefix& prefix);

  // Moves to the first entry or the next. Gives false after the last.
  Result<bool> Advance();
  const RecordId& id() const { return id_; }
  // Good until the next Advance.
  const Entry& entry() const { return entry_; }

 private:
  const Database& shard_;
  const Version version_;
  const Prefix prefix_;
  const std::unique_ptr<rocksdb::Iterator> scan_;
  bool started_ = false;
  RecordId id_;
  Entry entry_;
};

Result<std::vector<Snapshot::Change>> ReadChanges(const Database& shard, Version version,
                                                  const Hash& key_hash, std::size_t limit);

struct BuiltShard {
  Node::Child root;
  std::uint64_t key_count = 0;
};
using NodeSink = std::function<Status(const RecordId&, const Node&)>;

// Builds a shard's part of the tree from its stored keys and values, in constant memory. Nodes
// reach `sink` in the order of their keys.
Result<BuiltShard> BuildShard(const Database& shard, std::size_t index, Version version,
                              const NodeSink& sink);

}  // namespace tallyfold::rocks
