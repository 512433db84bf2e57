#include "bench/rocksdb/rocks_state.h"

#include <algorithm>
#include <array>
#include <atomic>
#include <utility>

#include "base/check.h"
#include "base/coding.h"
#include "bench/rocksdb/records.h"
#include "bench/rocksdb/shard_scan.h"
#include "bench/rocksdb/shard_update.h"
#include "bench/rocksdb/tree_reader.h"

namespace tallyfold {
namespace rocks {
namespace {

// RocksDB's reads block, so it takes many threads to keep a disk busy.
constexpr std::size_t kReadersPerWorker = 4;
constexpr std::size_t kMinKeysPerRead = 16;
// What the cache needs for an account and its share of the tree.
constexpr std::uint64_t kCachedBytesPerKey = 300;

class RocksState final : public State {
 public:
  explicit RocksState(const StateOptions& options)
      : workers_(*options.workers),
        records_(options, SettingsFor(options.memory_bytes, workers_.width())),
        readers_(*options.runtime, "rocksdb-read", kReadersPerWorker * workers_.width()) {}

  std::vector<Store*> stores() override {
    std::vector<Store*> stores;
    for (const auto& database : records_.databases()) stores.push_back(database.get());
    return stores;
  }

  Result<Hash> Resume(Version floor, Version version) override {
    const auto databases = records_.databases();
    TF_TRY(readers_.TryEach(databases.size(),
                            [&](std::size_t index) { return databases[index]->OpenAt(version); }));
    floor_ = floor;
    tip_ = version;
    OnCommitted(version);
    TF_ASSIGN(const std::string count, records_.merkle().Get(KeyCountKey(version)));
    key_count_ = Reader(count).ReadVarint();
    TF_ASSIGN(root_, records_.ReadNode(RecordId::Root(version)));
    if (key_count_ * kCachedBytesPerKey <= records_.cache().capacity_bytes()) TF_TRY(PreloadAll());
    return root_.Fold().hash;
  }

  Result<std::vector<Prefix>> BeginLoad(Version version) override {
    floor_ = version;
    tip_ = version;
    TF_TRY(readers_.TryEach(
        kShardCount, [&](std::size_t shard) { return records_.shard(shard).OpenForLoad(); }));
    std::vector<Prefix> loaded;
    const std::string tag(1, kChunkTag);
    for (std::size_t shard = 0; shard < kShardCount; ++shard) {
      const auto scan = records_.shard(shard).NewScan();
      for (scan->Seek(tag); scan->Valid() && scan->key().starts_with(tag); scan->Next()) {
        TF_ASSIGN(loaded.emplace_back(), DecodeChunkKey(scan->key().ToStringView()));
      }
      TF_TRY(records_.shard(shard).Check(scan->status()));
    }
    return loaded;
  }

  Status LoadChunk(const Prefix& prefix, const EntryList& entries) override {
    Database& shard = records_.shard(ShardOf(prefix.bits));
    Database::BulkFile file(shard);
    std::string key;
    std::string value;
    for (std::size_t i = 0; i < entries.size(); ++i) {
      key.clear();
      value.clear();
      PutRecordKey(key, RecordId::Entry(entries.key_hashes[i], tip_));
      PutEntry(value, {entries.keys[i], entries.values[i]});
      TF_TRY(file.Add(key, value));
    }
    TF_TRY(file.Ingest());
    return shard.PutDurably(ChunkKey(prefix), {});
  }

  Result<Hash> FinishLoad() override {
    // An earlier try may have left part of a tree.
    TF_TRY(records_.merkle().Cut(std::nullopt));
    TF_TRY(records_.merkle().OpenForLoad());
    key_count_ = 0;
    TF_TRY(workers_.TryEach(kShardCount, [&](std::size_t shard) { return FinishShard(shard); }));
    return StageRoot(tip_, {});
  }

  Result<std::unique_ptr<Pin>> Prefetch(std::span<const Hash> key_hashes) override {
    TF_TRY(Read(readers_, tip_, key_hashes, RecordCache::Match::kOrNewer).status());
    return std::make_unique<Pin>();
  }

  Result<std::vector<Value>> ReadTip(std::span<const Hash> key_hashes) override {
    return Read(workers_, tip_, key_hashes, RecordCache::Match::kOrNewer);
  }

  Result<Hash> Apply(Version version, std::span<const Update> updates) override {
    TF_CHECK(version == Next(tip_));
    std::array<ShardUpdate, kShardCount> shards;
    TF_TRY(workers_.TryEach(kShardCount, [&](std::size_t shard) -> Status {
      const auto own = std::ranges::equal_range(
          updates, shard, {}, [](const Update& update) { return ShardOf(update.key_hash); });
      TF_ASSIGN(shards[shard], UpdateShard(records_, version, shard, root_.children[shard], own));
      return {};
    }));
    std::vector<RecordList> nodes;
    for (std::size_t shard = 0; shard < kShardCount; ++shard) {
      root_.children[shard] = shards[shard].root;
      key_count_ += shards[shard].added_keys;
      nodes.push_back(std::move(shards[shard].nodes));
      records_.shard(shard).Stage(std::move(shards[shard].entries));
    }
    return StageRoot(version, std::move(nodes));
  }

  void OnCommitted(Version version) override { records_.cache().SetCommitted(version); }

  Result<std::vector<Value>> Get(Version version, std::span<const Hash> key_hashes) override {
    return Read(readers_, version, key_hashes, RecordCache::Match::kExact);
  }

  Result<std::vector<StateProof>> Prove(Version version,
                                        std::span<const Hash> key_hashes) override {
    std::vector<StateProof> proofs(key_hashes.size());
    TF_TRY(readers_.TryEach(key_hashes.size(), [&](std::size_t index) -> Status {
      TF_ASSIGN(proofs[index], ProveKey(records_, version, key_hashes[index]));
      return {};
    }));
    return proofs;
  }

  Result<std::vector<Snapshot::Change>> Changes(Version version, const Hash& key_hash,
                                                std::size_t limit, Version /*floor*/) override {
    return ReadChanges(records_.shard(ShardOf(key_hash)), version, key_hash, limit);
  }

  Result<std::unique_ptr<Pin>> Lease(Version /*version*/) override {
    return std::make_unique<Pin>();
  }

  Result<std::optional<Chunk>> Export(Version version, const Prefix& prefix,
                                      std::size_t limit_bytes) override {
    TF_ASSIGN(Chunk chunk, ProvePrefix(records_, version, prefix));
    EntryList& entries = chunk.entries;
    const std::size_t first = ShardOf(prefix.bits);
    const std::size_t count = kShardCount >> std::min<std::size_t>(prefix.length, kShardBits);
    for (std::size_t shard = first; shard < first + count; ++shard) {
      EntryScan scan(records_.shard(shard), version, prefix);
      while (true) {
        TF_ASSIGN(const bool found, scan.Advance());
        if (!found) break;
        entries.Add(scan.id().path.bits, scan.entry().key, scan.entry().value);
        const std::size_t bytes = entries.keys.bytes().size() + entries.values.bytes().size();
        if (entries.size() > 1 && bytes > limit_bytes) return std::nullopt;
      }
    }
    return chunk;
  }

  std::uint64_t key_count() const override { return key_count_; }

  Result<Version> PrepareFloor(Version /*wanted*/) override { return floor_; }
  Result<bool> DropBelow(Version /*floor*/) override { return true; }

  Result<Hash> Verify(Version version) override {
    TF_TRY(records_.merkle().VerifyChecksums());
    Node root;
    TF_TRY(workers_.TryEach(kShardCount, [&](std::size_t shard) -> Status {
      TF_TRY(records_.shard(shard).VerifyChecksums());
      TF_ASSIGN(const BuiltShard built,
                BuildShard(records_.shard(shard), shard, version,
                           [](const RecordId&, const Node&) { return Status(); }));
      root.children[shard] = built.root;
      return {};
    }));
    return root.Fold().hash;
  }

 private:
  Result<std::vector<Value>> Read(WorkerPool& pool, Version version,
                                  std::span<const Hash> key_hashes, RecordCache::Match match) {
    std::vector<Value> values(key_hashes.size());
    const std::size_t grain = std::max(kMinKeysPerRead, values.size() / (2 * pool.width()));
    TF_TRY(pool.TryEach((values.size() + grain - 1) / grain, [&](std::size_t index) {
      const std::size_t begin = index * grain;
      const std::size_t count = std::min(grain, values.size() - begin);
      return ReadValues(records_, version, key_hashes.subspan(begin, count), match,
                        std::span(values).subspan(begin, count));
    }));
    return values;
  }

  // A state that fits in the cache gets there far sooner in key order than by random misses.
  Status PreloadAll() {
    return readers_.TryEach(kShardCount * kNodeWidth, [&](std::size_t index) -> Status {
      const Prefix shard = Prefix::Nth(index % kShardCount, kShardBits);
      const Node::Child& top = root_.children[index % kShardCount];
      if (!top.is_node()) return {};
      TF_ASSIGN(const Node whole, records_.ReadNode({shard, top.version}));
      Node part;
      part.children[index / kShardCount] = whole.children[index / kShardCount];
      return Preload(records_, shard, part);
    });
  }

  Status FinishShard(std::size_t index) {
    Database& shard = records_.shard(index);
    TF_TRY(shard.Compact());
    Database::BulkFile nodes(records_.merkle());
    std::string bytes;
    const NodeSink store = [&](const RecordId& id, const Node& node) {
      bytes.clear();
      PutNode(bytes, node);
      return nodes.Add(RecordKey(id), bytes);
    };
    TF_ASSIGN(const BuiltShard built, BuildShard(shard, index, tip_, store));
    TF_TRY(nodes.Ingest());
    root_.children[index] = built.root;
    key_count_ += built.key_count;
    shard.Stage({.version = tip_, .digest = built.root.subtree.hash});
    return {};
  }

  // Stages a version in the Merkle database, with root_ above `nodes`, and makes it the tip.
  Hash StageRoot(Version version, std::vector<RecordList> nodes) {
    RecordList& last = nodes.emplace_back();
    AddNode(records_, RecordId::Root(version), root_, last);
    last.keys.Add(KeyCountKey(version));
    PutVarint(last.values.buffer(), key_count_);
    last.values.EndItem();
    const Hash root = root_.Fold().hash;
    records_.merkle().Stage({.version = version, .parts = std::move(nodes), .digest = root});
    tip_ = version;
    return root;
  }

  WorkerPool& workers_;
  Records records_;
  WorkerPool readers_;

  Version floor_{};
  std::atomic<Version> tip_{};
  Node root_;  // At the tip. Only the committing thread uses it.
  std::atomic<std::uint64_t> key_count_ = 0;
};

}  // namespace
}  // namespace rocks

Result<std::unique_ptr<State>> OpenRocksState(const StateOptions& options) {
  return std::make_unique<rocks::RocksState>(options);
}

}  // namespace tallyfold
