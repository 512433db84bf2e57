#include "sealed/stack.h"

#include <limits>
#include <utility>

#include "base/check.h"

namespace tallyfold::sealed {
namespace {

// After all of a key's entries, even those of a false table that lie beyond its versions.
Position Past(const Hash& key_hash) {
  return Position::EndOf(key_hash, Version{std::numeric_limits<std::uint64_t>::max()});
}

// Moves on to the next key that was written by `version`, and stands at its last such write. The
// cursor has just been moved to a key's first entry, if `moved` says so.
Result<bool> SettleOnKey(TableCursor& cursor, Result<bool> moved, const Prefix& prefix,
                         Version version) {
  while (moved.ok() && *moved) {
    const Position first = cursor.entry().position;
    if (!prefix.Contains(first.key_hash)) return false;
    if (first.version <= version) return cursor.Find(first.key_hash, version);
    moved = cursor.SeekAfter(Past(first.key_hash));
  }
  return moved;
}

}  // namespace

Result<Stack> Stack::Of(std::vector<std::shared_ptr<const Table>> tables,
                        std::size_t largest_piece_bytes) {
  std::vector<const Table*> pointers;
  pointers.reserve(tables.size());
  for (const auto& table : tables) pointers.push_back(table.get());
  Stack stack;
  TF_ASSIGN(stack.description_, DescribeMerged(pointers));
  stack.tables_ = std::move(tables);
  stack.largest_piece_bytes_ = largest_piece_bytes;
  return stack;
}

Status Stack::CheckHolds(const Hash& key_hash, Version version) const {
  if (ShardOf(key_hash) != description_.shard) {
    return Error(Code::kInvalid, "the key is not of shard {}", description_.shard);
  }
  if (description_.Holds(version)) return {};
  return Error(Code::kNotFound, "the tables of shard {} do not hold version {}", description_.shard,
               Number(version));
}

Result<std::optional<FoundWrite>> Stack::Find(const Hash& key_hash, Version version) const {
  TF_ASSIGN(auto found, FindEach({&key_hash, 1}, version));
  return std::move(found.front());
}

Result<std::vector<std::optional<FoundWrite>>> Stack::FindEach(std::span<const Hash> key_hashes,
                                                               Version version) const {
  std::vector<TableCursor> cursors;
  for (auto table = tables_.rbegin(); table != tables_.rend(); ++table) {
    if ((*table)->description().first <= version)
      cursors.emplace_back(**table, largest_piece_bytes_);
  }
  std::vector<std::optional<FoundWrite>> writes;
  for (const Hash& key_hash : key_hashes) {
    TF_TRY(CheckHolds(key_hash, version));
    if (cursors.size() > 1) TableCursor::Preload(cursors, Position::EndOf(key_hash, version));
    std::optional<FoundWrite>& write = writes.emplace_back();
    for (TableCursor& cursor : cursors) {
      TF_ASSIGN(const bool found, cursor.Find(key_hash, version));
      if (!found) continue;
      const Entry entry = cursor.entry();
      write = {entry.position, std::string(entry.key), Value(entry.value)};
      break;
    }
  }
  return writes;
}

Status Stack::Writes(const Position& from, const Visitor& visit) const {
  TF_TRY(CheckHolds(from.key_hash, from.version));
  for (auto table = tables_.rbegin(); table != tables_.rend(); ++table) {
    if ((*table)->description().first > from.version) continue;
    TableCursor cursor(**table, largest_piece_bytes_);
    TF_ASSIGN(bool found, cursor.SeekAtOrBefore(from));
    while (found && cursor.entry().position.key_hash == from.key_hash) {
      if (!visit(cursor.entry())) return {};
      TF_ASSIGN(found, cursor.Previous());
    }
  }
  return {};
}

Status Stack::Scan(const Prefix& prefix, Version version, const Visitor& visit) const {
  if (prefix.length < kShardBits) return Error(Code::kInvalid, "the prefix spans several shards");
  TF_TRY(CheckHolds(prefix.bits, version));
  // Oldest first. A cursor goes when it has no more.
  std::vector<TableCursor> cursors;
  const auto settle = [&](std::size_t i, const Position& after) {
    const Result<bool> found =
        SettleOnKey(cursors[i], cursors[i].SeekAfter(after), prefix, version);
    if (found.ok() && !*found) cursors.erase(cursors.begin() + i);
    return found.status();
  };
  for (const auto& table : tables_) {
    if (table->description().first > version) break;
    cursors.emplace_back(*table, largest_piece_bytes_);
    TF_TRY(settle(cursors.size() - 1, {prefix.bits}));
  }
  while (!cursors.empty()) {
    Entry least = cursors.front().entry();
    for (const TableCursor& cursor : cursors) {
      if (cursor.entry().position.key_hash <= least.position.key_hash) least = cursor.entry();
    }
    if (!visit(least)) return {};
    const Position done = Past(least.position.key_hash);
    for (std::size_t i = cursors.size(); i-- > 0;) {
      if (cursors[i].entry().position.key_hash == done.key_hash) TF_TRY(settle(i, done));
    }
  }
  return {};
}

}  // namespace tallyfold::sealed
