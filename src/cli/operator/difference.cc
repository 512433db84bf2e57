#include "cli/operator/difference.h"

#include <algorithm>
#include <map>
#include <set>

#include "base/check.h"
#include "merkle/sha256.h"
#include "settlement/execution.h"

namespace tallyfold {
namespace {

constexpr Duration kTimeout = std::chrono::seconds(30);
constexpr std::size_t kChunkBytes = 64 << 10;

// Both sides' values, by key.
using Pairs = std::map<std::string, std::pair<Value, Value>>;

Result<Header> HeaderOf(Source& source, Version version) {
  TF_ASSIGN(const SnapshotHead head, source.Lease({version, version}, kTimeout));
  TF_TRY(source.Release(version, kTimeout));
  return head.header;
}

Result<BlockRecords> RecordsOf(Source& source, Version version) {
  TF_ASSIGN(AnchoredRecords anchored, source.ReadRecords({version, version}, kTimeout));
  return std::move(anchored.version.records);
}

void ListKeys(const Pairs& pairs, Difference& difference) {
  for (const auto& [key, values] : pairs) {
    if (values.first == values.second || difference.keys.size() == kMaxListedKeys) continue;
    difference.keys.push_back({ShardOf(Sha256(key)), key, values.first, values.second});
  }
}

void ListShards(Difference& difference) {
  std::set<std::size_t> shards;
  for (const KeyDifference& key : difference.keys) shards.insert(key.shard);
  for (const std::size_t shard : shards)
    difference.stores.push_back(fmt::format("state_{:02}", shard));
}

void CompareRecords(const BlockRecords& here, const BlockRecords& there, Difference& difference) {
  const auto compare = [&](const char* store, ByteList BlockRecords::* list) {
    const ByteList& ours = here.*list;
    const ByteList& theirs = there.*list;
    if (ours == theirs) return;
    std::size_t index = 0;
    while (index < std::min(ours.size(), theirs.size()) && ours[index] == theirs[index]) ++index;
    difference.first_transaction = std::min(index, difference.first_transaction.value_or(index));
    if (difference.stores.empty() || difference.stores.back() != store) {
      difference.stores.emplace_back(store);
    }
  };
  compare("transactions", &BlockRecords::transactions);
  compare("events", &BlockRecords::outcomes);
  compare("events", &BlockRecords::events);
  compare("write_sets", &BlockRecords::write_sets);
}

// Reads the leftmost chunk under the prefix from both sides. The hashes beside its path then say
// which of the other subtrees differ, so equal parts of the state are never read.
Status CompareState(Source& here, Source& there, const Prefix& prefix, Difference& difference) {
  const auto read = [&](Source& source, const Prefix& wanted) {
    return source.ReadChunk({difference.version, wanted, kChunkBytes}, kTimeout);
  };
  TF_ASSIGN(Chunk ours, read(here, prefix));
  TF_ASSIGN(Chunk theirs, read(there, ours.prefix));
  while (ours.prefix != theirs.prefix) {
    TF_ASSIGN(ours, read(here, theirs.prefix));
    TF_ASSIGN(theirs, read(there, ours.prefix));
  }
  Pairs pairs;
  for (std::size_t i = 0; i < ours.entries.size(); ++i) {
    pairs[std::string(ours.entries.keys[i])].first = ours.entries.values[i];
  }
  for (std::size_t i = 0; i < theirs.entries.size(); ++i) {
    pairs[std::string(theirs.entries.keys[i])].second = theirs.entries.values[i];
  }
  ListKeys(pairs, difference);

  for (std::size_t depth = ours.prefix.length;
       depth-- > prefix.length && difference.keys.size() < kMaxListedKeys;) {
    const bool is_known = depth < std::min(ours.siblings.size(), theirs.siblings.size());
    if (is_known && ours.siblings[depth] == theirs.siblings[depth]) continue;
    TF_TRY(CompareState(here, there, Prefix::Of(ours.prefix.bits, depth).Child(true), difference));
  }
  return {};
}

Status Explain(Source& here, Source& there, Difference& difference) {
  const Version version = difference.version;
  TF_ASSIGN(const SnapshotHead ours, here.Lease({version, version}, kTimeout));
  TF_ASSIGN(const SnapshotHead theirs, there.Lease({version, version}, kTimeout));
  if (!difference.is_oldest_shared) {
    TF_ASSIGN(const BlockRecords our_records, RecordsOf(here, version));
    TF_ASSIGN(const BlockRecords their_records, RecordsOf(there, version));
    CompareRecords(our_records, their_records, difference);
  }
  difference.stores.emplace_back("metadata");
  if (ours.header.accumulator_root != theirs.header.accumulator_root) {
    difference.stores.emplace_back("accumulator");
  }
  if (ours.header.state_root != theirs.header.state_root) {
    difference.stores.emplace_back("merkle");
    for (std::size_t shard = 0; shard < kShardCount; ++shard) {
      TF_TRY(CompareState(here, there, Prefix::Nth(shard, kShardBits), difference));
    }
    ListShards(difference);
  }
  TF_TRY(here.Release(version, kTimeout));
  return there.Release(version, kTimeout);
}

Status AddLastWrites(const ByteList& write_sets, Value Pairs::mapped_type::* side, Pairs& pairs) {
  TF_ASSIGN(const std::vector<Write> writes, DecodeWriteSet(write_sets.bytes()));
  for (const Write& write : writes) pairs[std::string(write.key)].*side = write.value;
  return {};
}

}  // namespace

Result<Comparison> CompareLedgers(Source& here, Source& there) {
  TF_ASSIGN(const Offer ours, here.Describe(kTimeout));
  TF_ASSIGN(const Offer theirs, there.Describe(kTimeout));
  Comparison comparison{ours.newest.header.version, theirs.newest.header.version};
  const auto floor_of = [](const Offer& offer) {
    const std::vector<VersionSpan> spans = offer.spans();
    return spans.empty() ? offer.floor : spans.back().first;
  };
  const std::uint64_t oldest = Number(std::max(floor_of(ours), floor_of(theirs)));
  const std::uint64_t newest = Number(std::min(comparison.newest_here, comparison.newest_there));
  if (oldest > newest) return Error(Code::kPruned, "the two sides hold no version in common");

  // A header binds its parent, so once two histories differ they differ for good.
  std::uint64_t low = oldest;
  std::uint64_t high = newest + 1;
  while (low < high) {
    const Version probe{high > newest ? newest : low + (high - low) / 2};
    TF_ASSIGN(const Header our_header, HeaderOf(here, probe));
    TF_ASSIGN(const Header their_header, HeaderOf(there, probe));
    if (our_header == their_header) {
      low = Number(probe) + 1;
    } else {
      high = Number(probe);
    }
  }
  if (low > newest) return comparison;
  comparison.difference = {.version = Version{low}, .is_oldest_shared = low == oldest};
  TF_TRY(Explain(here, there, *comparison.difference));
  return comparison;
}

Result<std::optional<Difference>> CompareNextBlock(const Snapshot& here, Source& there,
                                                   WorkerPool& workers) {
  Difference difference{.version = Next(here.header().version)};
  TF_ASSIGN(const BlockRecords theirs, RecordsOf(there, difference.version));
  TF_ASSIGN(const BlockPlan plan,
            PlanBlock(MakeBlock(difference.version, here.header().block, theirs.transactions),
                      here.header(), workers));
  std::vector<std::string_view> keys;
  keys.reserve(plan.read_slots.size());
  for (const Slot slot : plan.read_slots) keys.push_back(plan.keys[slot]);
  TF_ASSIGN(const std::vector<Value> values, here.Get(keys));
  TF_ASSIGN(const Execution ours, ExecuteBlock(plan, values, workers));

  CompareRecords({theirs.transactions, ours.outcomes, ours.events, ours.write_sets}, theirs,
                 difference);
  if (difference.stores.empty()) return std::nullopt;
  Pairs pairs;
  TF_TRY(AddLastWrites(ours.write_sets, &Pairs::mapped_type::first, pairs));
  TF_TRY(AddLastWrites(theirs.write_sets, &Pairs::mapped_type::second, pairs));
  ListKeys(pairs, difference);
  ListShards(difference);
  return difference;
}

}  // namespace tallyfold
