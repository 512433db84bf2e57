#pragma once

// Copies marks from the shards' logs, for versions whose records have been sealed.
//
// A log has the old hashes at a depth only once every bucket of the shard lies below that depth,
// which takes some thousands of keys. Until then the shard gets no file, and is hashed whole.

#include <array>
#include <optional>
#include <vector>

#include "engine/sealing/pace.h"

namespace tallyfold {

// A piece that still lacks the marks after its last version.
struct OpenPiece {
  OpenPiece(sealed::MarksDepth depth, Version first) : piece{.depth = depth, .first = first} {}
  // Takes what the next version replaced, in order of slot.
  void Add(std::span<const ShardHistory::ReplacedNode> nodes);
  Hash MarkOf(const Subtree& node);

  sealed::MarksPiece piece;
  bool are_inner = true;
};

// One thread at a time may call Wanted. Workers may call the rest together.
class MarksSealer {
 public:
  MarksSealer(Gate& gate, const sealed::Workshop& workshop, BackgroundPace& pace)
      : gate_(gate), workshop_(workshop), pace_(pace) {}

  // Describes the oldest missing files that the logs can give, within one file of records, or as
  // many as it takes to reach `records_bytes`.
  Result<std::vector<sealed::Description>> Wanted(const sealed::Catalog& catalog,
                                                  std::uint64_t records_bytes = 0);
  Status Fill(const sealed::Description& file, sealed::MarksWriter& writer);
  // The first version from the floor to `last` after which the log has every mark.
  Result<std::optional<Version>> FindStart(std::size_t shard, Version floor, Version last);
  // The deepest piece that starts with `first`, which lies after that version.
  Result<sealed::MarksPiece> PieceAt(std::size_t shard, Version first, Version last);
  // The deepest level that is worth sealing, of those that the log has after this version.
  Result<sealed::MarksDepth> DeepestAfter(std::size_t shard, Version version);
  // The result has no marks unless all are inner nodes throughout.
  Result<sealed::MarksPiece> Close(std::size_t shard, OpenPiece open);

 private:
  template <typename Query>
  std::invoke_result_t<Query, const ShardHistory&> Ask(std::size_t shard, Version oldest,
                                                       const Query& query);
  Result<bool> HasDeep(std::size_t shard, Version version);
  // The next piece, as Close gives it.
  Result<sealed::MarksPiece> Read(std::size_t shard, Version first, Version last,
                                  sealed::MarksDepth depth);

  Gate& gate_;
  const sealed::Workshop& workshop_;
  BackgroundPace& pace_;
  // What FindStart has given.
  std::array<std::optional<Version>, kShardCount> starts_;
};

}  // namespace tallyfold
