#pragma once

// Reads one shard's consecutive tables as one. With a snapshot below them, it knows every key.
// Without, a key that it does not find has the value that it had before the first table, which the
// caller takes from the shard's base.
//
// Once it has been set up it never changes, and any thread may call it. It keeps its tables open.
// It reads no large value that it does not give.

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "sealed/table/table.h"

namespace tallyfold::sealed {

struct FoundWrite {
  Position position;
  std::string key;
  Value value;  // Empty for a deletion.

  friend bool operator==(const FoundWrite&, const FoundWrite&) = default;
};

// A version that its tables do not hold is kNotFound, and a key of another shard is kInvalid.
class Stack {
 public:
  // The entry lasts for the call. Returning false ends the walk.
  using Visitor = std::function<bool(const Entry&)>;

  // The tables are oldest first, and must join as DescribeMerged says. A snapshot may stand alone.
  static Result<Stack> Of(std::vector<std::shared_ptr<const Table>> tables);
  // Puts a snapshot below the tables, which must reach back to it. It then holds no earlier
  // version.
  Status StandOn(std::shared_ptr<const Table> snapshot);

  // A proof scans the same pieces two or three times.
  void ShareScansIn(PieceCache* decoded) { scanned_ = decoded; }

  // Of the tables.
  const Description& description() const { return description_; }
  bool has_snapshot() const { return snapshot_ != nullptr || description_.kind == Kind::kSnapshot; }

  // The key's last write at or before the version. It reads from all the tables in parallel, and
  // decodes the newest first.
  Result<std::optional<FoundWrite>> Find(const Hash& key_hash, Version version) const;
  // The same for several keys. In order of hash, neighbours share their reads.
  Result<std::vector<std::optional<FoundWrite>>> FindEach(std::span<const Hash> key_hashes,
                                                          Version version) const;
  // The same without copies. `take` is given the index of each key that has a write, in order, and
  // a cursor at that write.
  Status VisitEach(std::span<const Hash> key_hashes, Version version,
                   const std::function<Status(std::size_t, TableCursor&)>& take) const;
  // The key's writes at or before the position, newest first. A statement resumes by passing the
  // position of the first write that it did not take.
  Status Writes(const Position& from, const Visitor& visit) const;
  // For each key under the prefix in order of hash, its last write at or before the version, which
  // may be a deletion. It seeks past the long histories of busy keys.
  Status Scan(const Prefix& prefix, Version version, const Visitor& visit) const;

 private:
  Status CheckHolds(const Hash& key_hash, Version version) const;
  // For the snapshot and the tables that start by that version, oldest first.
  std::vector<TableCursor> CursorsAt(Version version, PieceCache* decoded = nullptr) const;

  std::vector<std::shared_ptr<const Table>> tables_;
  std::shared_ptr<const Table> snapshot_;
  Description description_;
  PieceCache* scanned_ = nullptr;
};

}  // namespace tallyfold::sealed
