#include "sealed/table/table_builder.h"

#include <algorithm>
#include <utility>

#include "base/check.h"

namespace tallyfold::sealed {

Status TableBuilder::Add(Version version, const ByteList& write_sets) {
  return ForEachEntry(version, 0, write_sets, [this](const Entry& entry) { Add(entry); });
}

void TableBuilder::Add(const Entry& entry) {
  Shard& shard = shards_[ShardOf(entry.position.key_hash)];
  Row& row = shard.rows.emplace_back(Row{entry.position, shard.bytes.size()});
  row.key_bytes = entry.key.size();
  if (entry.value) row.value_bytes = entry.value->size();
  shard.bytes.append(entry.key).append(entry.value.value_or(""));
}

std::size_t TableBuilder::memory_bytes() const {
  std::size_t bytes = 0;
  for (const Shard& shard : shards_) {
    bytes += shard.rows.capacity() * sizeof(Row) + shard.bytes.capacity();
  }
  return bytes;
}

Status TableBuilder::Drain(std::size_t shard, TableWriter& out) {
  auto [rows, bytes] = std::exchange(shards_.at(shard), {});
  std::ranges::sort(rows, {}, &Row::position);
  for (const Row& row : rows) {
    const std::string_view rest = std::string_view(bytes).substr(row.offset);
    Entry entry{.position = row.position, .key = rest.substr(0, row.key_bytes)};
    if (row.value_bytes) entry.value = rest.substr(row.key_bytes, *row.value_bytes);
    TF_TRY(out.Add(entry));
  }
  return {};
}

}  // namespace tallyfold::sealed
