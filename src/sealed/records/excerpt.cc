#include "sealed/records/excerpt.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "base/text.h"

namespace tallyfold::sealed {
namespace {

constexpr std::uint64_t kLargestUnlentBytes = 2 << 20;
// A piece is held as columns and decoded, and whoever takes its slices may encode them again.
constexpr std::uint64_t kCopies = 4;

Status OtherRecords() { return Error(Code::kCorrupt, "got other records than were asked for"); }

void DropBefore(std::uint32_t index, Slice& slice) {
  auto& [transactions, outcomes, events, write_sets] = slice.records;
  for (ByteList* list : {&transactions, &outcomes, &events, &write_sets}) {
    ByteList rest;
    for (std::size_t i = index - slice.first_index; i < list->size(); ++i) rest.Add((*list)[i]);
    *list = std::move(rest);
  }
  slice.first_index = index;
}

Status CheckEnd(const Boundary& end, std::span<const Hash> proof, const Header& anchor) {
  const TreeHead tree{anchor.accumulator_size, anchor.accumulator_root};
  if (!end.is_between_versions()) {
    return VerifyConsistency({end.frontier.size(), end.frontier.Root()}, tree, proof);
  }
  if (end.header == anchor) return {};
  return VerifyInclusion(tree, end.frontier.size(), HeaderLeafHash(end.header), proof);
}

}  // namespace

// A piece does not say how large it decodes, so a large one is tried with ever more memory.
Status ExcerptReader::WithPiece(std::string_view bytes,
                                const std::function<Status(RecordsPiece&)>& use) const {
  std::uint64_t memory_bytes =
      std::max(kLargestUnlentBytes, kCopies * std::min(PlainBytesOf(bytes), largest_loan_bytes_));
  for (;; memory_bytes *= 2) {
    memory_bytes = std::min(memory_bytes, largest_loan_bytes_);
    std::shared_ptr<void> loan;
    if (memory_bytes > kLargestUnlentBytes) {
      TF_ASSIGN(loan, lend_(memory_bytes));
    }
    Result<RecordsPiece> piece = RecordsPiece::DecodeWithin(bytes, compressor_, memory_bytes);
    if (piece.ok()) return use(*piece);
    if (piece.status().code() != Code::kOverloaded) return piece.status();
    if (memory_bytes == largest_loan_bytes_) {
      return Error(Code::kCorrupt, "got a transaction that needs over {} of this node's memory",
                   FormatSize(memory_bytes));
    }
  }
}

Result<Boundary> ExcerptReader::StartOf(const Excerpt& excerpt,
                                        const ExcerptRequest& request) const {
  if (excerpt.pieces.empty()) return OtherRecords();
  Boundary start;
  TF_TRY(WithPiece(excerpt.pieces[0], [&](const RecordsPiece& piece) {
    start = piece.start;
    for (const Slice& slice : piece.slices) {
      if (slice.version < request.first) start.Pass(slice);
    }
    return Status();
  }));
  if (start.version() != request.first || !start.CanStartFile()) return OtherRecords();
  return start;
}

Status ExcerptReader::ForEachSlice(const Excerpt& excerpt, const ExcerptRequest& request,
                                   const std::function<Status(Slice&)>& take) const {
  if (excerpt.pieces.empty() || excerpt.pieces.size() > Excerpt::kMostPieces) {
    return OtherRecords();
  }
  Version version = request.first;
  std::uint32_t index = request.index;
  const auto take_wanted = [&](RecordsPiece& piece) -> Status {
    const std::pair before(version, index);
    for (Slice& slice : piece.slices) {
      if (slice.version < version || version > request.last) continue;
      const std::size_t end_index = slice.first_index + slice.size();
      if (slice.version != version || index < slice.first_index || index > end_index) {
        return OtherRecords();
      }
      if (index > slice.first_index) DropBefore(index, slice);
      if (!slice.end && slice.size() == 0) return OtherRecords();
      TF_TRY(take(slice));
      index = slice.end ? 0 : end_index;
      if (slice.end) version = Next(version);
    }
    return before == std::pair(version, index) ? OtherRecords() : Status();
  };
  for (std::size_t i = 0; i < excerpt.pieces.size(); ++i) {
    TF_TRY(WithPiece(excerpt.pieces[i], take_wanted));
  }
  return {};
}

// Every header and transaction is a leaf, so the proof of the end proves all that leads to it.
Result<Boundary> ExcerptReader::Check(
    const Excerpt& excerpt, const ExcerptRequest& request, Boundary start, const Header& anchor,
    const std::function<void(const Boundary&)>& on_version) const {
  Boundary at = std::move(start);
  TF_TRY(ForEachSlice(excerpt, request, [&](const Slice& slice) {
    at.Pass(slice);
    if (slice.end) on_version(at);
    return at.frontier.size() <= anchor.accumulator_size ? Status() : OtherRecords();
  }));
  if (CheckEnd(at, excerpt.proof, anchor).ok()) return at;
  return Error(Code::kCorrupt,
               "the records from version {} on are not in the history of version {}",
               Number(request.first), Number(anchor.version));
}

}  // namespace tallyfold::sealed
