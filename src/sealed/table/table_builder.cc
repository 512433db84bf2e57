#include "sealed/table/table_builder.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "merkle/sha256.h"
#include "merkle/sha256_lanes.h"

namespace tallyfold::sealed {
namespace {

constexpr std::size_t kChunkBytes = 8 << 10;
// Such a row gets a chunk of its own, and ends a batch.
constexpr std::size_t kLongRowBytes = 1 << 10;
constexpr std::size_t kBatchRows = 256;
constexpr std::size_t kPrefetchedRows = 16;

// A row's bytes are the key as PackKey gives it, the version and the index (varints), whether there
// is a value (byte), and the value.
struct PackedEntry {
  explicit PackedEntry(std::string_view bytes) {
    Reader reader(bytes);
    key = PackedKey::Read(reader, reader);
    version = Version{reader.ReadVarint()};
    index = reader.ReadVarint();
    if (reader.ReadByte() != 0) value = reader.rest();
  }

  Hash KeyHash() const {
    std::string plain;
    key.AppendTo(plain);
    return Sha256(plain);
  }
  friend bool operator<(const PackedEntry& a, const PackedEntry& b) {
    return a.key == b.key ? std::pair(a.version, a.index) < std::pair(b.version, b.index)
                          : a.KeyHash() < b.KeyHash();
  }

  PackedKey key;
  Version version{};
  std::uint32_t index = 0;
  std::optional<std::string_view> value;
};

// The entries of one key share its hashing.
Status Unpack(std::span<const PackedEntry> entries, TableWriter& out) {
  const auto starts_key = [&](std::size_t i) {
    return i == 0 || entries[i].key != entries[i - 1].key;
  };
  ByteList keys;
  for (std::size_t i = 0; i < entries.size(); ++i) {
    if (!starts_key(i)) continue;
    entries[i].key.AppendTo(keys.buffer());
    keys.EndItem();
  }
  std::vector<Hash> hashes(keys.size());
  Sha256Many(keys, hashes);
  for (std::size_t i = 0, key = 0; i < entries.size(); ++i) {
    if (i > 0 && starts_key(i)) ++key;
    const PackedEntry& entry = entries[i];
    TF_TRY(out.Add({{hashes[key], entry.version, entry.index}, keys[key], entry.value}));
  }
  return {};
}

}  // namespace

Status TableBuilder::Add(Version version, const ByteList& write_sets) {
  return ForEachEntry(version, 0, write_sets, [this](const Entry& entry) { Add(entry); });
}

void TableBuilder::Add(const Entry& entry) {
  const auto& [key_hash, version, index] = entry.position;
  packed_.clear();
  PackKey(entry.key, packed_, packed_);
  PutVarint(packed_, Number(version));
  PutVarint(packed_, index);
  PutByte(packed_, entry.value ? 1 : 0);
  const std::string_view value = entry.value.value_or("");
  const std::size_t length = packed_.size() + value.size();

  Shard& shard = shards_[ShardOf(key_hash)];
  const auto new_chunk = [&](std::size_t bytes) {
    shard.chunk_bytes += bytes;
    return std::span(shard.chunks.emplace_back(std::make_unique_for_overwrite<char[]>(bytes)).get(),
                     bytes);
  };
  std::span<char> place;
  if (length >= kLongRowBytes) {
    place = new_chunk(length);
  } else {
    place = length > shard.room.size() ? new_chunk(kChunkBytes) : shard.room;
    shard.room = place.subspan(length);
  }
  value.copy(place.data() + packed_.copy(place.data(), packed_.size()), value.size());
  shard.rows.push_back({place.data(), static_cast<std::uint32_t>(length),
                        static_cast<std::uint32_t>(key_hash.top() >> (32 - kShardBits))});
}

std::size_t TableBuilder::memory_bytes() const {
  std::size_t bytes = 0;
  for (const Shard& shard : shards_) bytes += shard.rows.size() * sizeof(Row) + shard.chunk_bytes;
  return bytes;
}

Status TableBuilder::Drain(std::size_t shard, TableWriter& out) {
  Shard taken = std::exchange(shards_.at(shard), {});
  std::deque<Row>& rows = taken.rows;
  // Rows that tie are nearly always of one key, and were added in order.
  std::ranges::stable_sort(rows, {}, &Row::order);
  const auto precedes = [](const Row& a, const Row& b) {
    return PackedEntry(a.view()) < PackedEntry(b.view());
  };
  for (auto begin = rows.begin(), end = begin; begin != rows.end(); begin = end) {
    while (end != rows.end() && end->order == begin->order) ++end;
    if (!std::is_sorted(begin, end, precedes)) std::sort(begin, end, precedes);
  }
  std::vector<PackedEntry> batch;
  for (std::size_t i = 0; i < rows.size(); ++i) {
    if (i + kPrefetchedRows < rows.size()) __builtin_prefetch(rows[i + kPrefetchedRows].bytes);
    const Row& row = rows[i];
    batch.emplace_back(row.view());
    if (batch.size() < kBatchRows && row.length < kLongRowBytes) continue;
    TF_TRY(Unpack(batch, out));
    batch.clear();
  }
  return Unpack(batch, out);
}

}  // namespace tallyfold::sealed
