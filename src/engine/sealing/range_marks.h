#pragma once

// The marks of a range that is being sealed, taken from the same reading of the shards' frames as
// checks its writes. It leaves out a shard whose marks are in any way unusual, for MarksSealer.

#include <array>
#include <vector>

#include "engine/sealing/seal_marks.h"

namespace tallyfold {

// One thread at a time may call it, but any may call depths after Begin.
class RangeMarks {
 public:
  // What the shards' frames of one version hold, apart from its writes.
  struct Logged {
    sealed::ShardRoots roots;
    std::array<ShardHistory::Replaced, kShardCount> replaced;
  };

  using Depths = std::array<sealed::MarksDepth, kShardCount>;

  RangeMarks(Gate& gate, const sealed::Workshop& workshop, BackgroundPace& pace)
      : workshop_(workshop), logs_(gate, workshop, pace) {}

  // These are of the version before the first. A depth that is not known may be zero.
  Status Begin(const Header& header, const sealed::ShardRoots& roots, const Depths& depths);
  const Depths& depths() const { return depths_; }
  // The caller trusts the roots.
  Status Add(const Logged& version);
  std::uint64_t memory_bytes() const;
  // The last call. The files have been read back and proved.
  Result<std::vector<sealed::ListedFile>> Write(const Header& last);

 private:
  struct Shard {
    std::vector<sealed::MarksPiece> closed;
    std::optional<OpenPiece> open;  // Empty if the shard is left out.
  };
  Status ClosePieces(std::size_t least_bytes);

  const sealed::Workshop& workshop_;
  MarksSealer logs_;
  Header before_;
  std::vector<sealed::ShardRoots> roots_;  // From that version on.
  Depths depths_{};
  std::array<Shard, kShardCount> shards_;
};

}  // namespace tallyfold
