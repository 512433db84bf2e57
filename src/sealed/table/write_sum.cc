#include "sealed/table/write_sum.h"

#include <array>
#include <bit>

#include "base/check.h"

namespace tallyfold::sealed {
namespace {

// Well short of what a merge leaves unread.
constexpr std::size_t kLargeEntryBytes = kLargePieceBytes / 2;

Status Wrong(const Table& table, std::string_view what) {
  const std::string& path = table.sectors().path();
  return Error(Code::kCorrupt, "{} {}", path, what).At({.file = path});
}

}  // namespace

void WriteSum::Add(const Entry& entry) {
  const auto& [key_hash, version, index] = entry.position;
  const auto place = std::bit_cast<std::array<char, 12>>(
      std::array{static_cast<std::uint32_t>(Number(version) >> 32),
                 static_cast<std::uint32_t>(Number(version)), index});
  const std::string_view value = entry.value.value_or("");
  sum_.Add(entry.value ? KeyedSum::Item::kWrite : KeyedSum::Item::kDeletion, key_hash,
           {place.data(), place.size()}, value);
  if (entry.key.size() + value.size() > kLargeEntryBytes) has_large_entry_ = true;
}

void WriteSum::Add(WriteSum& part) {
  TF_CHECK(part.sum_.SharesKeyWith(sum_));
  sum_.Add(part.sum_.Settle());
  has_large_entry_ = has_large_entry_ || part.has_large_entry_;
}

std::optional<KeyedSum> WriteSum::ForMerging() const {
  const bool differs = has_large_entry_ && large_values_ != TableCursor::LargeValues::kCopied;
  return differs ? std::nullopt : std::optional(sum_);
}

Status WriteSum::Add(const TableCursor& cursor) {
  if (const PieceCursor* const piece = cursor.unread_piece()) {
    TF_ASSIGN(const Hash hash, piece->Stream());
    sum_.Add(KeyedSum::Item::kPiece, hash, piece->label());
  } else {
    Add(cursor.entry());
  }
  return {};
}

Status WriteSum::Add(const Table& table, Version after, Version last) {
  const Description& description = table.description();
  TableCursor cursor(table, large_values_);
  Position earlier;
  TF_ASSIGN(bool found, cursor.SeekFirst());
  while (found) {
    const Position position = cursor.position();
    if (position <= earlier || ShardOf(position.key_hash) != description.shard ||
        !description.Holds(position.version)) {
      return Wrong(table, "has an entry that is out of place");
    }
    earlier = position;
    if (position.version > after && position.version <= last) TF_TRY(Add(cursor));
    TF_ASSIGN(found, cursor.Next());
  }
  return {};
}

Status WriteSum::Prove(const Table& table, Version after, Version last) {
  WriteSum stored(sum_.Zero(), large_values_);
  TF_TRY(stored.Add(table, after, last));
  if (stored.sum_.Settle() == sum_.Settle()) return {};
  return Wrong(table, "does not hold the writes that it should");
}

}  // namespace tallyfold::sealed
