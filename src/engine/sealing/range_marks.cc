#include "engine/sealing/range_marks.h"

#include "base/check.h"

namespace tallyfold {

using sealed::MarksDepth;
using sealed::MarksPiece;

Status RangeMarks::Begin(const Header& header, const sealed::ShardRoots& roots,
                         const Depths& depths) {
  before_ = header;
  depths_ = depths;
  roots_ = {roots};
  return TryEach(workshop_.workers, kShardCount, [&](std::size_t shard) -> Status {
    // A level that a log has once had, it always has.
    if (depths_[shard] != MarksDepth::kDeep) {
      TF_ASSIGN(depths_[shard], logs_.DeepestAfter(shard, header.version));
    }
    if (depths_[shard] != MarksDepth::kNone)
      shards_[shard].open.emplace(depths_[shard], Next(header.version));
    return {};
  });
}

Status RangeMarks::Add(const Logged& version) {
  roots_.push_back(version.roots);
  bool has_full = false;
  for (std::size_t shard = 0; shard < kShardCount; ++shard) {
    std::optional<OpenPiece>& open = shards_[shard].open;
    if (!open) continue;
    open->Add(version.replaced[shard].nodes);
    has_full = has_full || open->piece.plain_bytes() >= workshop_.marks_piece_bytes;
  }
  return has_full ? ClosePieces(workshop_.marks_piece_bytes) : Status();
}

Status RangeMarks::ClosePieces(std::size_t least_bytes) {
  return TryEach(workshop_.workers, kShardCount, [&](std::size_t index) -> Status {
    Shard& shard = shards_[index];
    if (!shard.open || shard.open->piece.plain_bytes() < least_bytes) return {};
    TF_ASSIGN(MarksPiece piece, logs_.Close(index, *std::move(shard.open)));
    if (piece.marks.empty()) {
      shard = {};
      return {};
    }
    shard.open.emplace(piece.depth, Next(piece.last()));
    shard.closed.push_back(std::move(piece));
    return {};
  });
}

std::uint64_t RangeMarks::memory_bytes() const {
  std::uint64_t bytes = roots_.size() * sizeof(sealed::ShardRoots);
  for (const Shard& shard : shards_) {
    if (shard.open) bytes += shard.open->piece.plain_bytes();
    for (const MarksPiece& piece : shard.closed)
      bytes += piece.plain_bytes() + piece.marks.size() * sizeof(Hash);
  }
  return bytes;
}

Result<std::vector<sealed::ListedFile>> RangeMarks::Write(const Header& last) {
  const std::uint64_t held_bytes = memory_bytes();
  TF_TRY(ClosePieces(1));
  std::vector<sealed::Description> wanted;
  for (std::uint8_t shard = 0; shard < std::uint8_t{kShardCount}; ++shard) {
    if (!shards_[shard].closed.empty())
      wanted.push_back(sealed::DescribeMarks(shard, before_, last));
  }
  const auto fill = [&](const sealed::Description& file, sealed::MarksWriter& writer) -> Status {
    for (MarksPiece& piece : shards_[file.shard].closed) TF_TRY(writer.Add(std::move(piece)));
    return {};
  };
  const auto roots = [&](Version from, Version to, const sealed::RootVisitor& visit) {
    for (; from <= to; from = Next(from))
      visit(from, roots_.at(Number(from) - Number(before_.version)));
    return Status();
  };
  // The pieces are in memory already, and are freed as they are written.
  return sealed::WriteMarks(workshop_, wanted, fill, before_.version, roots,
                            kShardCount * held_bytes);
}

}  // namespace tallyfold
