#include "engine/sealing/seal_marks.h"

#include <algorithm>

#include "base/check.h"
#include "engine/sealing/sealed_ledger.h"
#include "sealed/policy.h"

namespace tallyfold {
namespace {

using sealed::Kind;
using sealed::MarksDepth;
using sealed::MarksPiece;

// A piece ends after this much log, so that a shard that grows fast soon gets the deeper marks.
constexpr std::size_t kMostReadsPerPiece = 32;

constexpr std::size_t Levels(MarksDepth depth) { return static_cast<std::size_t>(depth); }

// Where the records from `first` on have reached this size, or else have a gap.
Version EndOfRun(const sealed::Catalog& catalog, const sealed::ListedFile& first,
                 std::uint64_t bytes) {
  for (const sealed::ListedFile* file = &first;;) {
    const Version last = file->description.last;
    if (file->file_bytes >= bytes) return last;
    bytes -= file->file_bytes;
    file = catalog.Find(Kind::kRecords, 0, Next(last));
    if (file == nullptr) return last;
  }
}

}  // namespace

Hash OpenPiece::MarkOf(const Subtree& node) {
  are_inner = are_inner && node.shape == Subtree::Shape::kInner;
  return node.hash;
}

void OpenPiece::Add(std::span<const ShardHistory::ReplacedNode> nodes) {
  for (const auto& [slot, before] : nodes) piece.replaced.push_back({slot, MarkOf(before)});
  piece.ends.push_back(piece.replaced.size());
}

// Pruning waits for a pass, so each lasts for one short read.
template <typename Query>
std::invoke_result_t<Query, const ShardHistory&> MarksSealer::Ask(std::size_t shard, Version oldest,
                                                                  const Query& query) {
  TF_TRY(pace_.Yield());
  TF_ASSIGN(const Gate::Pass pass, gate_.EnterAt(oldest));
  return pass->stores->Watch(query(*pass->stores->state().HistoryOf(shard)));
}

Result<std::optional<Version>> MarksSealer::FindStart(std::size_t shard, Version floor,
                                                      Version last) {
  const auto is_logged = [&](std::optional<Version> version) {
    return Ask(shard, version.value_or(last), [&](const ShardHistory& history) {
      return history.LogsLevel(version, Levels(MarksDepth::kShallow));
    });
  };
  TF_ASSIGN(const bool is_logged_now, is_logged(std::nullopt));
  if (!is_logged_now) return std::nullopt;
  std::uint64_t low = Number(floor);
  for (std::uint64_t high = Number(last) + 1; low < high;) {
    const std::uint64_t middle = low + (high - low) / 2;
    TF_ASSIGN(const bool found, is_logged(Version{middle}));
    if (found) {
      high = middle;
    } else {
      low = middle + 1;
    }
  }
  return Version{low} <= last ? std::optional(Version{low}) : std::nullopt;
}

Result<std::vector<sealed::Description>> MarksSealer::Wanted(const sealed::Catalog& catalog,
                                                             std::uint64_t records_bytes) {
  std::vector<sealed::Description> wanted;
  const std::span<const sealed::ListedFile> records = catalog.Series(Kind::kRecords);
  if (records.empty()) return wanted;
  const Version sealed_through = records.back().description.last;
  Version last = sealed_through;
  for (std::uint8_t shard = 0; shard < std::uint8_t{kShardCount}; ++shard) {
    const Version floor = gate_.marker()->LogFloorOf(kStoreCount - kShardCount + shard);
    if (!starts_[shard]) {
      TF_ASSIGN(starts_[shard], FindStart(shard, floor, sealed_through));
    }
    if (!starts_[shard]) continue;
    const sealed::Gap gap =
        sealed::FirstGapIn(catalog.Series(Kind::kMarks, shard), std::max(floor, *starts_[shard]));
    const sealed::ListedFile* const file = catalog.Find(Kind::kRecords, 0, gap.first);
    if (file == nullptr) continue;
    last = std::min(last, EndOfRun(catalog, *file, records_bytes));
    wanted.push_back({.kind = Kind::kMarks,
                      .shard = shard,
                      .first = gap.first,
                      .last = gap.last.value_or(last)});
  }
  std::erase_if(wanted, [&](const sealed::Description& file) { return file.first > last; });
  for (sealed::Description& file : wanted) {
    TF_ASSIGN(const Gate::Pass pass, gate_.EnterAt(Previous(file.first)));
    TF_ASSIGN(const VersionSummary before, SummaryAt(*pass, Previous(file.first)));
    TF_ASSIGN(const VersionSummary after, SummaryAt(*pass, std::min(file.last, last)));
    file = sealed::DescribeMarks(file.shard, before.header, after.header);
  }
  return wanted;
}

Result<MarksPiece> MarksSealer::Read(std::size_t shard, Version first, Version last,
                                     MarksDepth depth) {
  OpenPiece open(depth, first);
  const MarksPiece& piece = open.piece;
  const auto add_version = [&](std::span<const ShardHistory::ReplacedNode> nodes) {
    open.Add(nodes);
    return piece.plain_bytes() < workshop_.marks_piece_bytes && piece.last() < last;
  };
  bool wants_more = true;
  for (std::size_t reads = 0; wants_more && reads < kMostReadsPerPiece; ++reads) {
    const auto read = [&](const ShardHistory& history) {
      return history.ReadReplaced(Next(piece.last()), Levels(depth), add_version);
    };
    TF_ASSIGN(wants_more, Ask(shard, piece.last(), read));
  }
  return Close(shard, std::move(open));
}

Result<MarksPiece> MarksSealer::Close(std::size_t shard, OpenPiece open) {
  MarksPiece& piece = open.piece;
  const auto read_level = [&](const ShardHistory& history) {
    return history.ReadLevel(piece.last(), Levels(piece.depth));
  };
  TF_ASSIGN(const std::vector<Subtree> level, Ask(shard, piece.last(), read_level));
  for (const Subtree& node : level) piece.marks.push_back(open.MarkOf(node));
  if (open.are_inner) return std::move(piece);
  return MarksPiece{.first = piece.first, .ends = std::vector<std::uint32_t>(piece.ends.size())};
}

Result<bool> MarksSealer::HasDeep(std::size_t shard, Version version) {
  return Ask(shard, version, [&](const ShardHistory& history) -> Result<bool> {
    return history.is_large() ? history.LogsLevel(version, Levels(MarksDepth::kDeep)) : false;
  });
}

Result<MarksDepth> MarksSealer::DeepestAfter(std::size_t shard, Version version) {
  TF_ASSIGN(const bool is_deep, HasDeep(shard, version));
  if (is_deep) return MarksDepth::kDeep;
  const auto has_shallow = [&](const ShardHistory& history) {
    return history.LogsLevel(version, Levels(MarksDepth::kShallow));
  };
  TF_ASSIGN(const bool is_shallow, Ask(shard, version, has_shallow));
  return is_shallow ? MarksDepth::kShallow : MarksDepth::kNone;
}

Result<MarksPiece> MarksSealer::PieceAt(std::size_t shard, Version first, Version last) {
  TF_ASSIGN(const bool is_deep, HasDeep(shard, Previous(first)));
  if (is_deep) {
    TF_ASSIGN(MarksPiece piece, Read(shard, first, last, MarksDepth::kDeep));
    if (!piece.marks.empty()) return piece;
    last = piece.last();
  }
  return Read(shard, first, last, MarksDepth::kShallow);
}

Status MarksSealer::Fill(const sealed::Description& file, sealed::MarksWriter& writer) {
  for (Version next = file.first; next <= file.last;) {
    TF_ASSIGN(MarksPiece piece, PieceAt(file.shard, next, file.last));
    next = Next(piece.last());
    TF_TRY(writer.Add(std::move(piece)));
  }
  return {};
}

}  // namespace tallyfold
