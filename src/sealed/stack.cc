#include "sealed/stack.h"

#include <algorithm>
#include <limits>
#include <utility>

#include "base/check.h"
#include "merkle/sparse_tree.h"

namespace tallyfold::sealed {
namespace {

// This bounds the memory of one round of reads.
constexpr std::size_t kSeeksPerRound = 32;
constexpr auto kOnDemand = TableCursor::LargeValues::kOnDemand;

// Moves past all of the present key's entries, even those of a false table that lie beyond its
// versions.
Result<bool> PassKey(TableCursor& cursor, const Hash& key_hash) {
  const Version any{std::numeric_limits<std::uint64_t>::max()};
  TF_TRY(cursor.SkipThrough(Position::EndOf(key_hash, any)).status());
  return cursor.Next();
}

void AddSeeks(std::span<TableCursor> cursors, const Position& position,
              std::vector<TableCursor::Seek>& seeks) {
  for (TableCursor& cursor : cursors) seeks.push_back({&cursor, position});
}

FoundWrite CopyOf(const Entry& entry) {
  return {entry.position, std::string(entry.key), Value(entry.value)};
}

// Moves on to the next key that was written by `version`, and stands at its last such write. The
// cursor has just been moved to a key's first entry, if `moved` says so.
Result<bool> SettleOnKey(TableCursor& cursor, Result<bool> moved, const Prefix& prefix,
                         Version version) {
  while (moved.ok() && *moved) {
    const Position first = cursor.position();
    if (SharedBits(prefix.bits, first.key_hash) < prefix.length) return false;
    if (first.version <= version)
      return cursor.SkipThrough(Position::EndOf(first.key_hash, version));
    moved = PassKey(cursor, first.key_hash);
  }
  return moved;
}

}  // namespace

Result<Stack> Stack::Of(std::vector<std::shared_ptr<const Table>> tables) {
  std::vector<const Table*> pointers;
  pointers.reserve(tables.size());
  for (const auto& table : tables) pointers.push_back(table.get());
  Stack stack;
  TF_ASSIGN(stack.description_, DescribeMerged(pointers));
  stack.tables_ = std::move(tables);
  return stack;
}

Status Stack::StandOn(std::shared_ptr<const Table> snapshot) {
  const Description& below = snapshot->description();
  if (below.kind != Kind::kSnapshot || below.ledger != description_.ledger ||
      below.shard != description_.shard || Next(below.last) < description_.first ||
      (Next(below.last) == description_.first && below.last_header != description_.parent_header)) {
    return Error(Code::kInvalid, "the tables of shard {} do not lead on from {}",
                 description_.shard, snapshot->sectors().path());
  }
  snapshot_ = std::move(snapshot);
  return {};
}

std::vector<TableCursor> Stack::CursorsAt(Version version, PieceCache* decoded) const {
  std::vector<TableCursor> cursors;
  if (snapshot_ != nullptr) cursors.emplace_back(*snapshot_, kOnDemand, decoded);
  for (const auto& table : tables_) {
    if (table->description().first <= version) cursors.emplace_back(*table, kOnDemand, decoded);
  }
  return cursors;
}

Status Stack::CheckHolds(const Hash& key_hash, Version version) const {
  if (ShardOf(key_hash) != description_.shard) {
    return Error(Code::kInvalid, "the key is not of shard {}", description_.shard);
  }
  if (description_.Holds(version) && (!snapshot_ || snapshot_->description().last <= version)) {
    return {};
  }
  return Error(Code::kNotFound, "the tables of shard {} do not hold version {}", description_.shard,
               Number(version));
}

Result<std::optional<FoundWrite>> Stack::Find(const Hash& key_hash, Version version) const {
  TF_ASSIGN(auto found, FindEach({&key_hash, 1}, version));
  return std::move(found.front());
}

Result<std::vector<std::optional<FoundWrite>>> Stack::FindEach(std::span<const Hash> key_hashes,
                                                               Version version) const {
  std::vector<std::optional<FoundWrite>> writes(key_hashes.size());
  TF_TRY(VisitEach(key_hashes, version, [&](std::size_t index, TableCursor& cursor) -> Status {
    TF_ASSIGN(const Entry entry, cursor.Read());
    writes[index] = CopyOf(entry);
    return {};
  }));
  return writes;
}

Status Stack::VisitEach(std::span<const Hash> key_hashes, Version version,
                        const std::function<Status(std::size_t, TableCursor&)>& take) const {
  for (const Hash& key_hash : key_hashes) TF_TRY(CheckHolds(key_hash, version));
  std::vector<TableCursor> cursors = CursorsAt(version);
  std::ranges::reverse(cursors);
  for (std::size_t index = 0, preloaded = 0; index < key_hashes.size(); ++index) {
    if (index == preloaded) {
      std::vector<TableCursor::Seek> seeks;
      for (; preloaded < key_hashes.size() && seeks.size() < kSeeksPerRound; ++preloaded) {
        AddSeeks(cursors, Position::EndOf(key_hashes[preloaded], version), seeks);
      }
      if (seeks.size() > 1) TableCursor::Preload(seeks);
    }
    for (TableCursor& cursor : cursors) {
      TF_ASSIGN(const bool found, cursor.Find(key_hashes[index], version));
      if (!found) continue;
      TF_TRY(take(index, cursor));
      cursor.DropLargeValue();
      break;
    }
  }
  return {};
}

Status Stack::Writes(const Position& from, const Visitor& visit) const {
  TF_TRY(CheckHolds(from.key_hash, from.version));
  for (auto table = tables_.rbegin(); table != tables_.rend(); ++table) {
    if ((*table)->description().first > from.version) continue;
    TableCursor cursor(**table, kOnDemand);
    TF_ASSIGN(bool found, cursor.SeekAtOrBefore(from));
    while (found && cursor.position().key_hash == from.key_hash) {
      TF_ASSIGN(const Entry entry, cursor.Read());
      if (!visit(entry)) return {};
      TF_ASSIGN(found, cursor.Previous());
    }
  }
  return {};
}

Status Stack::Scan(const Prefix& prefix, Version version, const Visitor& visit) const {
  if (prefix.length < kShardBits) return Error(Code::kInvalid, "the prefix spans several shards");
  TF_TRY(CheckHolds(prefix.bits, version));
  struct Head {
    TableCursor* cursor;
    Hash key_hash;
  };
  std::vector<TableCursor> cursors = CursorsAt(version, scanned_);
  std::vector<Head> heads;  // Oldest first. One goes when its cursor has no more.
  const auto settle = [&](std::size_t i, const Result<bool>& moved) -> Status {
    TF_ASSIGN(const bool found, SettleOnKey(*heads[i].cursor, moved, prefix, version));
    if (found) {
      heads[i].key_hash = heads[i].cursor->position().key_hash;
    } else {
      heads.erase(heads.begin() + i);
    }
    return {};
  };
  std::vector<TableCursor::Seek> seeks;
  AddSeeks(cursors, {prefix.bits}, seeks);
  TableCursor::Preload(seeks);
  for (TableCursor& cursor : cursors) {
    heads.push_back({&cursor});
    TF_TRY(settle(heads.size() - 1, cursor.SeekAtOrAfter({prefix.bits})));
  }
  while (!heads.empty()) {
    Head least = heads.front();
    for (const Head& head : heads) {
      if (head.key_hash <= least.key_hash) least = head;
    }
    TF_ASSIGN(const Entry entry, least.cursor->Read());
    if (!visit(entry)) return {};
    for (std::size_t i = heads.size(); i-- > 0;) {
      if (heads[i].key_hash == least.key_hash)
        TF_TRY(settle(i, PassKey(*heads[i].cursor, least.key_hash)));
    }
  }
  return {};
}

}  // namespace tallyfold::sealed
