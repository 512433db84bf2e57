#include "sealed/records/high_nodes.h"

#include <bit>

#include "base/check.h"

namespace tallyfold::sealed {
namespace {

constexpr std::uint32_t kLowestLevel = 8;
constexpr std::size_t kPieceBytes = 128 * sizeof(Hash);
constexpr std::string_view kLabelStart = "\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff";

// The top bit puts these labels after those of records, which end with a count of leaves.
std::uint64_t NumberOf(AccumulatorNode node) {
  const std::uint32_t height = node.level - kLowestLevel;
  const std::uint64_t last = ((node.index + 1) << height) - 1;
  return (std::uint64_t{1} << 63) + 2 * last - std::popcount(last) + height;
}

std::string LabelOf(std::uint64_t number) {
  std::string label(kLabelStart);
  PutFixed64(label, number);
  return label;
}

std::uint64_t NumberIn(std::string_view label) {
  return Reader(label.substr(kLabelStart.size())).ReadFixed64();
}

}  // namespace

std::optional<Hash> FindIn(const CompletedNodes& completed, AccumulatorNode node) {
  if (node.level >= completed.levels.size()) return std::nullopt;
  const auto& [first_index, hashes] = completed.levels[node.level];
  if (node.index < first_index || node.index - first_index >= hashes.size()) return std::nullopt;
  return hashes[node.index - first_index];
}

bool HighNodes::IsLabel(std::string_view label) { return label.starts_with(kLabelStart); }

Result<bool> HighNodes::AreIn(const PieceFile& file) {
  PieceCursor cursor(file);
  TF_ASSIGN(const bool found, cursor.SeekAtOrBefore(LabelOf(~std::uint64_t{0})));
  return found && IsLabel(cursor.label());
}

Result<std::optional<Hash>> HighNodes::Find(PieceCursor& cursor, AccumulatorNode node) {
  if (node.level < kLowestLevel) return std::nullopt;
  TF_ASSIGN(const bool found, cursor.SeekAtOrBefore(LabelOf(NumberOf(node))));
  if (!found || !IsLabel(cursor.label())) return std::nullopt;
  const std::uint64_t slot = NumberOf(node) - NumberIn(cursor.label());
  TF_ASSIGN(const std::string piece, cursor.ReadAndKeep());
  if (slot >= piece.size() / sizeof(Hash)) return std::nullopt;
  return std::optional(Reader(std::string_view(piece).substr(slot * sizeof(Hash))).ReadHash());
}

void HighNodes::Add(const CompletedNodes& completed) {
  if (completed.levels.size() <= kLowestLevel) return;
  const CompletedNodes::Level& lowest = completed.levels[kLowestLevel];
  for (std::size_t i = 0; i < lowest.hashes.size(); ++i) {
    // A right child completes its parent too.
    for (AccumulatorNode node{kLowestLevel, lowest.first_index + i};;
         node = {node.level + 1, node.index / 2}) {
      if (IsPieceFull()) pieces_.push_back({LabelOf(NumberOf(node))});
      PutHash(pieces_.back().hashes, *FindIn(completed, node));
      if (node.index % 2 == 0) break;
    }
  }
}

void HighNodes::Add(const HighNodes& later) {
  for (const Piece& piece : later.pieces_) AddPiece(piece.label, piece.hashes);
}

void HighNodes::AddPiece(std::string_view label, std::string_view hashes) {
  for (std::size_t slot = 0; slot < hashes.size() / sizeof(Hash); ++slot) {
    if (IsPieceFull()) pieces_.push_back({LabelOf(NumberIn(label) + slot)});
    pieces_.back().hashes.append(hashes.substr(slot * sizeof(Hash), sizeof(Hash)));
  }
}

bool HighNodes::IsPieceFull() const {
  return pieces_.empty() || pieces_.back().hashes.size() == kPieceBytes;
}

void HighNodes::AddTo(KeyedSum& sum) const {
  for (const Piece& piece : pieces_) {
    std::uint64_t number = NumberIn(piece.label);
    for (Reader hashes(piece.hashes); !hashes.done(); ++number) {
      sum.Add(KeyedSum::Item::kNode, hashes.ReadHash(), LabelOf(number));
    }
  }
}

Status HighNodes::WriteTo(PieceWriter& file) const {
  for (const Piece& piece : pieces_) TF_TRY(file.Add(piece.label, piece.hashes));
  return {};
}

Result<bool> HighNodes::AreAt(PieceCursor& cursor) const {
  bool found = true;
  for (const Piece& piece : pieces_) {
    if (!found || cursor.label() != piece.label) return false;
    TF_ASSIGN(const std::string stored, cursor.Read());
    if (stored != piece.hashes) return false;
    TF_ASSIGN(found, cursor.Next());
  }
  return !found;
}

}  // namespace tallyfold::sealed
