#pragma once

// Reads one shard's consecutive tables as one. With a snapshot below them, it knows every key.
// Without, a key that it does not find has the value that it had before the first table, which the
// caller takes from the shard's base.
//
// Once it has been set up it never changes, and any thread may call it. It keeps its tables open.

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

  // The tables are oldest first, and must join as DescribeMerged says. A read holds a piece of
  // each, with whatever values the key's neighbours have, and is kOverloaded if one is over the
  // limit.
  static Result<Stack> Of(std::vector<std::shared_ptr<const Table>> tables,
                          std::size_t largest_piece_bytes = SIZE_MAX);
  // Puts a snapshot below the tables, which must reach back to it. It then holds no earlier
  // version.
  Status StandOn(std::shared_ptr<const Table> snapshot);
  // For At: one for each table.
  void SetLogSpans(std::vector<LogSpan> spans);

  // Of the tables.
  const Description& description() const { return description_; }
  bool has_snapshot() const { return snapshot_ != nullptr; }

  // The key's last write at or before the version. It reads from all the tables in parallel, and
  // decodes the newest first.
  Result<std::optional<FoundWrite>> Find(const Hash& key_hash, Version version) const;
  // The same for several keys. In order of hash, neighbours share their reads.
  Result<std::vector<std::optional<FoundWrite>>> FindEach(std::span<const Hash> key_hashes,
                                                          Version version) const;
  // The key's last write at or before the version, for a caller that knows where the log had it,
  // and can tell it from others. It reads the one file that the position names, and the rest only
  // if that gives no write that is accepted. If they give none either, only the base is left.
  Result<std::optional<FoundWrite>> At(std::uint64_t log_position, const Hash& key_hash,
                                       Version version,
                                       const std::function<bool(const FoundWrite&)>& accepts) const;
  // The key's writes at or before the position, newest first. A statement resumes by passing the
  // position of the first write that it did not take.
  Status Writes(const Position& from, const Visitor& visit) const;
  // For each key under the prefix in order of hash, its last write at or before the version, which
  // may be a deletion. It seeks past the long histories of busy keys.
  Status Scan(const Prefix& prefix, Version version, const Visitor& visit) const;

 private:
  Status CheckHolds(const Hash& key_hash, Version version) const;
  // For the snapshot and the tables that start by that version, oldest first.
  std::vector<TableCursor> CursorsAt(Version version) const;

  std::vector<std::shared_ptr<const Table>> tables_;
  std::shared_ptr<const Table> snapshot_;
  std::vector<LogSpan> log_spans_;
  Description description_;
  std::size_t largest_piece_bytes_ = 0;
};

}  // namespace tallyfold::sealed
