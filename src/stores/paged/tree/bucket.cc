#include "stores/paged/tree/bucket.h"

#include <array>
#include <limits>

#include "base/check.h"
#include "stores/paged/format/entry.h"

namespace tallyfold::paged {
namespace {

using GapOffset = std::uint16_t;

// The subtree `depth` levels into the bucket that starts at this cell. Ends at its last cell.
Subtree JoinCells(Cell& cell, std::size_t depth) {
  if (cell.depth() == depth) return {cell.hash(), cell.shape()};
  const Subtree left = JoinCells(cell, depth + 1);
  cell.Next();
  return Join(left, JoinCells(cell, depth + 1));
}

}  // namespace

const Spots& SpotsOfCell(std::size_t first, std::size_t depth) {
  // The halves of cell N are 2N and 2N + 1.
  static const auto kCells = [] {
    std::array<Spots, 2 * kSpotCount> cells;
    for (std::size_t spot = 0; spot < kSpotCount; ++spot) cells[kSpotCount + spot].set(spot);
    for (std::size_t i = kSpotCount - 1; i > 0; --i) cells[i] = cells[2 * i] | cells[2 * i + 1];
    return cells;
  }();
  return kCells[(kSpotCount + first) >> (kSpotBits - depth)];
}

Spots Bucket::HeldSpots() const {
  Spots spots;
  for (Cell cell(*this);; cell.Next()) {
    if (cell.held()) spots |= SpotsOfCell(cell.first(), cell.depth());
    if (cell.last()) return spots;
  }
}

void Bucket::AppendDelta(std::string& out) const {
  std::string_view stored = stored_delta();
  if (delta_has_gap != 0) {
    GapOffset offset = 0;
    std::memcpy(&offset, stored.data(), sizeof(offset));
    stored.remove_prefix(sizeof(offset));
    const EntryParts entry = CutEntry(body());
    out.append(stored.substr(0, offset)).append(entry.start).append(entry.rest);
    stored.remove_prefix(offset);
  }
  out.append(stored);
}

std::string Bucket::Delta() const {
  std::string delta;
  delta.reserve(MostDeltaBytes());
  AppendDelta(delta);
  return delta;
}

// It looks only for equal bytes, so the delta comes back exactly, whatever they mean there.
StoredDelta::StoredDelta(std::string_view delta, std::string_view lone_entries) : delta_(delta) {
  if (lone_entries.empty()) return;
  const EntryParts entry = CutEntry(lone_entries);
  std::size_t offset = delta.find(entry.start);
  while (offset != delta.npos &&
         !delta.substr(offset + entry.start.size()).starts_with(entry.rest)) {
    offset = delta.find(entry.start, offset + 1);
  }
  const std::size_t bytes = entry.start.size() + entry.rest.size();
  if (offset <= std::numeric_limits<GapOffset>::max() && bytes > sizeof(GapOffset)) {
    gap_offset_ = offset;
    gap_bytes_ = bytes;
  }
}

void StoredDelta::Describe(Bucket& header) const {
  const std::size_t bytes = delta_.size() - gap_bytes_ + (gap_bytes_ > 0 ? sizeof(GapOffset) : 0);
  header.delta_has_gap = gap_bytes_ > 0 ? 1 : 0;
  header.delta_bytes = bytes;
  TF_CHECK(header.delta_bytes == bytes);
}

void StoredDelta::CopyTo(char* out) const {
  if (gap_bytes_ > 0) {
    const GapOffset offset = gap_offset_;
    std::memcpy(std::exchange(out, out + sizeof(offset)), &offset, sizeof(offset));
    out += delta_.copy(out, gap_offset_);
  }
  delta_.copy(out, delta_.size(), gap_offset_ + gap_bytes_);
}

std::shared_ptr<Bucket> NewBucket(const Bucket& header) {
  using Word = std::uint32_t;
  static_assert(alignof(Bucket) == alignof(Word));
  auto words = std::make_shared_for_overwrite<Word[]>(header.size_bytes() / sizeof(Word) + 1);
  auto* const bucket = new (words.get()) Bucket(header);
  return {std::move(words), bucket};
}

BucketRef CopyBucket(const Bucket& bucket) {
  std::shared_ptr<Bucket> copy = NewBucket(bucket);
  std::memcpy(copy.get(), &bucket, bucket.size_bytes());
  return copy;
}

BucketRef ThinBucketOf(std::size_t depth, std::uint64_t entry_count, std::string_view cells,
                       std::string_view body) {
  Reader list(cells);
  std::size_t held_bytes = 0;
  for (std::size_t spot = 0; spot < kSpotCount;) {
    const std::uint8_t tag = list.ReadByte();
    const std::size_t width = kSpotCount >> Cell::DepthOf(tag);
    if (width == 0 || spot % width != 0 || Cell::ShapeOf(tag) > Subtree::Shape::kInner ||
        Cell::HoldingOf(tag) > Cell::Holding::kLone) {
      return nullptr;
    }
    spot += width;
    if (Cell::HasHash(tag)) list.ReadHash();
    if (Cell::HasLength(tag)) held_bytes += __builtin_bswap32(list.ReadFixed32());
    if (Cell::HoldingOf(tag) == Cell::Holding::kLone) held_bytes += body.size();
  }
  Bucket header;
  header.entry_count = entry_count;
  header.depth = depth;
  header.body_bytes = body.size();
  header.cells_bytes = cells.size();
  if (!list.ok() || !list.done() || held_bytes != body.size() ||
      header.entry_count != entry_count) {
    return nullptr;
  }
  const std::shared_ptr<Bucket> bucket = NewBucket(header);
  char* const out = const_cast<char*>(bucket->cells().data());
  body.copy(out + cells.copy(out, cells.size()), body.size());
  return bucket;
}

Cell EnterCell(const Bucket& bucket, std::uint64_t top, std::vector<Subtree>& siblings) {
  const Cell entered = Cell::Of(bucket, top);
  TF_CHECK(entered.held());
  for (std::size_t depth = 1; depth <= entered.depth(); ++depth) {
    const std::size_t width = kSpotCount >> depth;
    Cell sibling(bucket);
    siblings.push_back(JoinCells(sibling.Seek((entered.first() / width ^ 1) * width), depth));
  }
  return entered;
}

StoredDelta BucketPatch::DeltaAfter(const Bucket& old) const {
  const bool is_lone = cells.size() == 1 &&
                       Cell::HoldingOf(old.cells()[cells[0].list_offset]) == Cell::Holding::kLone;
  return {delta, is_lone ? entries : ""};
}

Bucket BucketPatch::HeaderAfter(const Bucket& old) const {
  std::size_t body_bytes = old.body_bytes + entries.size();
  for (const CellPatch& cell : cells) body_bytes -= cell.old_bytes;
  Bucket header = old;
  header.entry_count = entry_count;
  header.body_bytes = body_bytes;
  TF_CHECK(header.entry_count == entry_count && header.body_bytes == body_bytes);
  DeltaAfter(old).Describe(header);
  return header;
}

void BucketPatch::Apply(const Bucket& old, Bucket& to) const {
  const std::string_view old_body = old.body();
  const Bucket header = HeaderAfter(old);
  if (&to != &old) {
    const std::size_t same_bytes = cells.empty() ? old_body.size() : cells[0].body_offset;
    std::memcpy(&to, &old, sizeof(Bucket) + old.cells_bytes + same_bytes);
  }
  to = header;
  char* const list = const_cast<char*>(to.cells().data());
  char* const body = list + to.cells_bytes;

  // The entries after each patched cell shift by all the growth so far. Nothing is overwritten
  // before it has moved, if those that go left go first to last, and the others last to first.
  std::ptrdiff_t shift = 0;
  const auto growth = [&](std::size_t index) {
    return std::ptrdiff_t{cells[index].new_bytes} - std::ptrdiff_t{cells[index].old_bytes};
  };
  const auto move_after = [&](std::size_t index) {
    const std::size_t begin = cells[index].body_offset + cells[index].old_bytes;
    const std::size_t end =
        index + 1 < cells.size() ? cells[index + 1].body_offset : old_body.size();
    std::memmove(body + (begin + shift), old_body.data() + begin, end - begin);
  };
  for (std::size_t i = 0; i < cells.size(); ++i) {
    shift += growth(i);
    if (shift < 0 || (shift == 0 && &to != &old)) move_after(i);
  }
  std::size_t entries_end = entries.size();
  for (std::size_t i = cells.size(); i-- > 0;) {
    if (shift > 0) move_after(i);
    shift -= growth(i);
    const CellPatch& cell = cells[i];
    entries_end -= cell.new_bytes;
    entries.copy(body + (cell.body_offset + shift), cell.new_bytes, entries_end);
    char* const tag = list + cell.list_offset;
    const Cell::Holding holding = Cell::HoldingOf(*tag);
    *tag = static_cast<char>(Cell::TagOf(cell.depth, cell.subtree.shape, holding));
    if (holding == Cell::Holding::kLone) continue;
    std::memcpy(tag + 1, &cell.subtree.hash, sizeof(Hash));
    std::memcpy(tag + 1 + sizeof(Hash), &cell.new_bytes, sizeof(cell.new_bytes));
  }
  DeltaAfter(to).CopyTo(body + to.body_bytes);
}

BucketRef BucketPatch::ApplyToCopy(const Bucket& old) const {
  std::shared_ptr<Bucket> copy = NewBucket(HeaderAfter(old));
  Apply(old, *copy);
  return copy;
}

}  // namespace tallyfold::paged
