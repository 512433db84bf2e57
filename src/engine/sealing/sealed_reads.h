#pragma once

// Reads from sealed files. The logs still hold every version, so no trouble here fails a read: the
// sealer is told of the file, and the answer is left to the logs.
//
// A key's value is its last write in the tables that lead up to the version with no gap. If they
// have none, it is the value in the shard's base, provided that they reach back to the base.

#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "engine/gate.h"
#include "sealed/stack.h"

namespace tallyfold {

// For one call on one thread, while it holds the view's pass.
class SealedReads {
 public:
  // It reads the files of the stores that hold this version.
  SealedReads(const View& view, Version version);

  // `otherwise` is asked for the keys that the files cannot give, and for all at a recent version.
  using ValueSource = std::function<Result<std::vector<Value>>(std::span<const Hash>)>;
  Result<std::vector<Value>> Values(std::span<const Hash> key_hashes, const ValueSource& otherwise);

  // Visits the key's writes at or before a position, newest first, which may go on below the floor.
  // Returns the oldest version that the walk can reach. With none, what was visited is true, but
  // may not be all.
  std::optional<Version> Writes(const sealed::Position& from, const sealed::Stack::Visitor& visit);
  // As State::Changes.
  std::optional<std::vector<Snapshot::Change>> Changes(const Hash& key_hash, std::size_t limit);
  // The transaction must exist. Those that lie close together share their reads.
  std::optional<StoredTransaction> Transaction(Version version, std::uint32_t index);

 private:
  const sealed::Catalog& catalog();
  // Says whether there is a stack, and `read` succeeded on it.
  bool ReadStack(std::size_t shard, Version version,
                 const std::function<Status(const sealed::Stack&)>& read);
  // For ascending keys of one shard that were not written from `first` to `last`.
  std::optional<std::vector<Value>> FromBase(std::span<const Hash> key_hashes, Version first,
                                             Version last);
  // For ascending keys of one shard. Each answer is empty if the files cannot give it.
  std::vector<std::optional<Value>> ValuesInShard(std::span<const Hash> key_hashes);

  StoreSet& stores_;
  const Version version_;
  const Version floor_;
  const bool is_recent_;
  std::shared_ptr<const sealed::Catalog> catalog_;  // Pinned at the first need.
  std::shared_ptr<const sealed::Records> records_;
  std::optional<sealed::RecordsCursor> cursor_;  // In records_.
};

}  // namespace tallyfold
