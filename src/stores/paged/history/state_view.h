#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <utility>
#include <vector>

#include "stores/paged/format/crown.h"
#include "stores/paged/history/shard_view.h"
#include "stores/paged/shard.h"
#include "tallyfold/proof.h"

namespace tallyfold::paged {

// The whole state at one version, for one call on one thread. A recent version costs one page read
// for each key that is not cached, and all of a call's pages are read together.
class StateView {
 public:
  // Only ReadTip does without the version's crown.
  StateView(Shards shards, Version version, const Crown* crown, TierMemo* memo)
      : shards_(shards), version_(version), crown_(crown), memo_(memo) {}

  // Whether pruning has overtaken the call, which must then be made again on a new view.
  bool stale() const;

  // The version is the tip, and the hashes are ascending and of one shard.
  Status ReadTip(std::span<const Hash> key_hashes, std::span<Value> values);
  Result<std::vector<Value>> Get(std::span<const Hash> key_hashes);
  // A value that comes from the log is found by way of its path to the root.
  Result<std::vector<Value>> GetChecked(std::span<const Hash> key_hashes);
  Result<std::vector<Snapshot::EntrySize>> Sizes(std::span<const Hash> key_hashes);
  Result<std::vector<Snapshot::Change>> Changes(const Hash& key_hash, Version floor,
                                                std::size_t limit);
  Result<std::vector<StateProof>> Prove(std::span<const Hash> key_hashes);
  Result<std::vector<StateProof>> ProveKnownKeys(std::span<const Hash> key_hashes);
  Result<std::optional<Chunk>> Export(const Prefix& prefix, std::size_t limit_bytes);

 private:
  // The way from the root towards a hash, and the present entries under where it has got to.
  struct Path {
    Hash target;
    std::vector<Subtree> siblings;
    std::vector<Entry> entries;

    // Goes down one level.
    void Narrow();
    // Goes down to one of its entries.
    void NarrowTo(std::size_t index);
  };

  // What the buckets hold for some keys, in the order of their hashes.
  struct Lookup {
    std::vector<std::pair<std::uint64_t, std::size_t>> order;  // Each one's top, and who asked.
    std::vector<Entry> entries;
    std::vector<bool> at_version;  // If not, the entry is the tip's.
    KeySources found;
  };

  Result<ShardView*> ViewOf(std::size_t shard);
  Result<Lookup> LookUp(std::span<const Hash> key_hashes);
  // `rewind` turns entries of the tip into this version's.
  Result<std::vector<Value>> ValuesOf(std::span<const Hash> key_hashes,
                                      const std::function<Status(std::span<Entry* const>)>& rewind);
  // Applies a step of ShardView to entries of any shards.
  Status ByShard(std::span<Entry* const> entries,
                 Status (ShardView::*step)(std::span<Entry* const>));
  // A path has no entries if it reaches `depth_limit` above its bucket.
  Result<std::vector<Path>> PathsTo(std::span<const Hash> targets,
                                    std::size_t depth_limit = kMaxTreeDepth);
  Status DescendOld(Path& path, std::size_t depth_limit);
  // The path to the nearest entry on one side of the path's target.
  Result<std::optional<Path>> Neighbour(Path path, bool right);
  enum class OwnKeys : std::uint8_t { kWanted, kKnown };
  Result<std::vector<StateProof>> ProofsOf(std::span<const Hash> key_hashes, OwnKeys own_keys);
  Result<bool> Collect(const Prefix& prefix, std::size_t limit_bytes, EntryList& entries);

  const Shards shards_;
  const Version version_;
  const Crown* const crown_;
  TierMemo* const memo_;
  std::array<std::unique_ptr<ShardView>, kShardCount> views_;
  std::vector<BucketRef> buckets_;
};

}  // namespace tallyfold::paged
