#include "stores/paged/tree/bucket.h"

namespace tallyfold::paged {
namespace {

// The subtree `depth` levels into the bucket that starts at this cell. Ends at its last cell.
Subtree JoinCells(Cell& cell, std::size_t depth) {
  if (cell.depth() == depth) return {cell.hash(), cell.shape()};
  const Subtree left = JoinCells(cell, depth + 1);
  cell.Next();
  return Join(left, JoinCells(cell, depth + 1));
}

}  // namespace

bool Bucket::Holds(std::span<const std::uint64_t> tops) const {
  if (whole != 0 || bare()) return whole != 0;
  Cell cell(*this);
  for (const std::uint64_t top : tops) {
    if (!cell.Seek(SpotOf(top)).held()) return false;
  }
  return true;
}

Cell EnterCell(const Bucket& bucket, std::uint64_t top, std::vector<Subtree>& siblings) {
  const Cell entered = Cell(bucket).Seek(bucket.SpotOf(top));
  for (std::size_t depth = 1; depth <= entered.depth(); ++depth) {
    const std::size_t width = kSpotCount >> depth;
    Cell sibling(bucket);
    siblings.push_back(JoinCells(sibling.Seek((entered.first() / width ^ 1) * width), depth));
  }
  return entered;
}

}  // namespace tallyfold::paged
