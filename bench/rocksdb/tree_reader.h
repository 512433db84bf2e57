#pragma once

// Reads that walk down from a version's root. A leaf names the version of its entry, so values
// are point lookups and an absent key costs no read of a shard.

#include <span>
#include <vector>

#include "bench/rocksdb/records.h"
#include "tallyfold/proof.h"

namespace tallyfold::rocks {

// Walks a level at a time, so that each level's misses are one read. Fastest on ascending hashes.
// With Match::kOrNewer it may run beside an update, whose keys then have either value.
Status ReadValues(Records& records, Version version, std::span<const Hash> key_hashes,
                  RecordCache::Match match, std::span<Value> values);

// Reads every record under a node into the cache, in the order in which they are stored.
Status Preload(Records& records, const Prefix& path, const Node& node);

Result<StateProof> ProveKey(Records& records, Version version, const Hash& key_hash);

// A chunk with everything but its entries.
Result<Chunk> ProvePrefix(Records& records, Version version, const Prefix& prefix);

}  // namespace tallyfold::rocks
