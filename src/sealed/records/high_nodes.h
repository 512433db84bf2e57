#pragma once

// The accumulator's nodes from level 8 up, which follow the records in their file. A proof needs
// many of them, and each would otherwise cost the hashing of a piece of records.
//
//   piece = up to 128 hashes, in the order that the nodes were completed
//   label = twelve bytes of 0xff, then 2^63 plus the first node's number in that order (fixed64)

#include <cstddef>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "merkle/accumulator.h"
#include "sealed/file/keyed_sum.h"
#include "sealed/file/pieces.h"

namespace tallyfold::sealed {

// It takes a quarter of a byte for each leaf. One thread at a time may call it.
class HighNodes {
 public:
  static bool IsLabel(std::string_view label);
  static Result<bool> AreIn(const PieceFile& file);
  // Nothing if the file does not store the node.
  static Result<std::optional<Hash>> Find(PieceCursor& cursor, AccumulatorNode node);

  // Takes every append of the file's leaves, in order.
  void Add(const CompletedNodes& completed);
  // Take the nodes that come next.
  void Add(const HighNodes& later);
  void AddPiece(std::string_view label, std::string_view hashes);
  // The sum does not depend on where pieces begin.
  void AddTo(KeyedSum& sum) const;
  Status WriteTo(PieceWriter& file) const;
  // Whether the rest of a file, from the cursor's piece on, is exactly these nodes.
  Result<bool> AreAt(PieceCursor& cursor) const;

 private:
  struct Piece {
    std::string label;
    std::string hashes;
  };
  bool IsPieceFull() const;

  std::vector<Piece> pieces_;
};

// Nothing unless this append completed the node.
std::optional<Hash> FindIn(const CompletedNodes& completed, AccumulatorNode node);

}  // namespace tallyfold::sealed
