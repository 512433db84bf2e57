#include "sealed/table/table_builder.h"

#include <algorithm>
#include <bit>
#include <numeric>
#include <utility>

#include "base/check.h"
#include "merkle/sha256.h"
#include "merkle/sha256_lanes.h"

namespace tallyfold::sealed {
namespace {

constexpr int kOffsetBits = 13;
constexpr std::size_t kChunkBytes = 1 << kOffsetBits;
// Such a row gets a chunk of its own, and ends a batch.
constexpr std::size_t kLongRowBytes = 1 << 10;
constexpr std::size_t kBatchRows = 256;
constexpr std::size_t kPrefetchedRows = 16;

// A row's rank is the bits of its key's hash that follow the shard's, then the number of its chunk,
// and its offset there. So rows of one key sort as they were added, unless some are long.
using Rank = std::uint64_t;
constexpr int kPlaceBits = 36;
constexpr int kOrderBits = 64 - kPlaceBits;
constexpr Rank kPlaceMask = (Rank{1} << kPlaceBits) - 1;

// A row is that order (four bytes), and the length of the rest (varint): the key as PackKey gives
// it, the version less the builder's first, the index and the kind of value (varints), and the
// value.
enum ValueKind : std::uint8_t { kDeletion, kNumber, kBytes };
using Order = std::uint32_t;

struct PackedEntry {
  PackedEntry(std::string_view bytes, Version first) {
    Reader reader(bytes);
    key = PackedKey::Read(reader, reader);
    version = Version{Number(first) + reader.ReadVarint()};
    index = reader.ReadVarint();
    kind = ValueKind{reader.ReadByte()};
    if (kind == kNumber) big_endian_number = __builtin_bswap64(reader.ReadVarint());
    rest = reader.rest();
  }

  std::optional<std::string_view> value() const {
    if (kind != kNumber) return kind == kBytes ? std::optional(rest) : std::nullopt;
    return std::string_view(reinterpret_cast<const char*>(&big_endian_number), sizeof(Rank));
  }
  Hash KeyHash() const {
    ByteSink plain;
    return Sha256(key.AppendTo(plain));
  }
  friend bool operator<(const PackedEntry& a, const PackedEntry& b) {
    return a.key == b.key ? std::pair(a.version, a.index) < std::pair(b.version, b.index)
                          : a.KeyHash() < b.KeyHash();
  }

  PackedKey key;
  Version version{};
  std::uint32_t index = 0;
  ValueKind kind = kDeletion;
  std::uint64_t big_endian_number = 0;
  std::string_view rest;
};

template <typename Visit>
void ForEachRank(std::span<const ByteSink> chunks, const Visit& visit) {
  for (std::size_t number = 0; number < chunks.size(); ++number) {
    for (Reader rows(chunks[number].view()); !rows.done(); rows.ReadBytes()) {
      const std::size_t offset = chunks[number].size() - rows.rest().size();
      visit(Rank{rows.ReadFixed32()} << kPlaceBits | number << kOffsetBits | offset);
    }
  }
}

// Hashes are even, so a count of their first bits leaves only a few keys to sort in each place.
std::vector<Rank> SortedRanks(std::span<const ByteSink> chunks, std::size_t row_count) {
  const int bits = std::clamp<int>(std::bit_width(row_count / 8), 1, 16);
  std::vector<std::uint32_t> next(std::size_t{1} << bits);
  ForEachRank(chunks, [&](Rank rank) { ++next[rank >> (64 - bits)]; });
  std::exclusive_scan(next.begin(), next.end(), next.begin(), 0U);
  std::vector<Rank> ranks(row_count);
  ForEachRank(chunks, [&](Rank rank) { ranks[next[rank >> (64 - bits)]++] = rank; });
  auto begin = ranks.begin();
  for (const std::uint32_t count : next) {
    const auto end = ranks.begin() + count;
    if (!std::is_sorted(begin, end)) std::sort(begin, end);
    begin = end;
  }
  return ranks;
}

// The entries of one key share its hashing.
Status Unpack(std::span<const PackedEntry> entries, TableWriter& out) {
  std::vector<std::size_t> starts;
  starts.reserve(entries.size() + 1);
  std::size_t key_bytes = 0;
  for (std::size_t i = 0; i < entries.size(); ++i) {
    if (i > 0 && entries[i].key == entries[i - 1].key) continue;
    starts.push_back(i);
    key_bytes += entries[i].key.size();
  }
  ByteSink unpacked;
  unpacked.Reserve(key_bytes);
  std::vector<std::string_view> keys(starts.size());
  for (std::size_t key = 0; key < keys.size(); ++key) {
    keys[key] = entries[starts[key]].key.AppendTo(unpacked);
  }
  std::vector<Hash> hashes(keys.size());
  Sha256Many(keys, hashes);
  starts.push_back(entries.size());
  for (std::size_t key = 0; key < keys.size(); ++key) {
    for (const PackedEntry& entry : entries.first(starts[key + 1]).subspan(starts[key])) {
      TF_TRY(out.Add({{hashes[key], entry.version, entry.index}, keys[key], entry.value()}));
    }
  }
  return {};
}

}  // namespace

Status TableBuilder::Add(Version version, const ByteList& write_sets) {
  return ForEachEntry(version, 0, write_sets, [this](const Entry& entry) { Add(entry); });
}

void TableBuilder::Add(const Entry& entry) {
  const auto& [key_hash, version, index] = entry.position;
  if (!first_) first_ = version;
  packed_.Clear();
  PackKey(entry.key, packed_, packed_);
  packed_.AppendVarint(Number(version) - Number(*first_));
  packed_.AppendVarint(index);
  std::string_view value = entry.value.value_or("");
  const bool is_number = value.size() == sizeof(std::uint64_t);
  packed_.AppendVarint(is_number ? kNumber : entry.value ? kBytes : kDeletion);
  if (is_number) packed_.AppendVarint(Reader(std::exchange(value, {})).ReadFixed64());
  const std::size_t length = packed_.size() + value.size();
  const std::size_t most_bytes = sizeof(Order) + ByteSink::kLongestVarintBytes + length;

  Shard& shard = shards_[ShardOf(key_hash)];
  const bool is_long = length >= kLongRowBytes;
  const bool needs_chunk = is_long || most_bytes > shard.room_bytes;
  if (needs_chunk) {
    TF_CHECK(shard.chunks.size() <= kPlaceMask >> kOffsetBits);
    if (!is_long) shard.open_chunk = shard.chunks.size();
    shard.chunks.emplace_back(is_long ? most_bytes : kChunkBytes);
    shard.chunk_bytes += sizeof(ByteSink) + (is_long ? most_bytes : kChunkBytes);
  }
  ByteSink& chunk = is_long ? shard.chunks.back() : shard.chunks[shard.open_chunk];
  const Order order = __builtin_bswap32(key_hash.top() << kShardBits >> (64 - kOrderBits));
  std::memcpy(chunk.Extend(sizeof(order)), &order, sizeof(order));
  chunk.AppendVarint(length);
  chunk.Append(packed_.view());
  chunk.Append(value);
  if (!is_long) shard.room_bytes = kChunkBytes - chunk.size();
  ++shard.row_count;
}

std::size_t TableBuilder::memory_bytes() const {
  // Shards are sorted a few at a time.
  std::size_t bytes =
      sizeof(Rank) * std::ranges::max_element(shards_, {}, &Shard::row_count)->row_count;
  for (const Shard& shard : shards_) bytes += shard.chunk_bytes;
  return bytes;
}

Status TableBuilder::Drain(std::size_t shard, TableWriter& out) {
  const Shard taken = std::exchange(shards_.at(shard), {});
  std::vector<Rank> ranks = SortedRanks(taken.chunks, taken.row_count);
  const auto from = [&](Rank rank) {
    const std::string_view chunk = taken.chunks[(rank & kPlaceMask) >> kOffsetBits].view();
    return chunk.substr(rank % kChunkBytes + sizeof(Order));
  };
  const auto entry_of = [&](Rank rank) {
    return PackedEntry(Reader(from(rank)).ReadBytes(), *first_);
  };
  const auto prefetch_after = [&](std::size_t i) {
    if (i + kPrefetchedRows >= ranks.size()) return;
    const char* const row = from(ranks[i + kPrefetchedRows]).data();
    __builtin_prefetch(row);
    __builtin_prefetch(row + 48);
  };
  // Rows that tie are nearly always of one key, and were added in order.
  const auto settle_tie = [&](std::size_t begin) {
    std::size_t end = begin + 1;
    const auto ties = [&] {
      return end < ranks.size() && (ranks[end] ^ ranks[begin]) <= kPlaceMask;
    };
    if (!ties()) return end;
    bool is_sorted = true;
    for (PackedEntry last = entry_of(ranks[begin]); ties(); ++end) {
      prefetch_after(end);
      const PackedEntry entry = entry_of(ranks[end]);
      is_sorted = is_sorted && std::exchange(last, entry) < entry;
    }
    if (!is_sorted) {
      std::sort(ranks.begin() + begin, ranks.begin() + end,
                [&](Rank a, Rank b) { return entry_of(a) < entry_of(b); });
    }
    return end;
  };
  std::vector<PackedEntry> batch;
  for (std::size_t i = 0, settled = 0; i < ranks.size(); ++i) {
    prefetch_after(i);
    if (i == settled) settled = settle_tie(i);
    batch.push_back(entry_of(ranks[i]));
    if (batch.size() < kBatchRows && batch.back().key.size() < kLongRowBytes) continue;
    TF_TRY(Unpack(batch, out));
    batch.clear();
  }
  return Unpack(batch, out);
}

}  // namespace tallyfold::sealed
