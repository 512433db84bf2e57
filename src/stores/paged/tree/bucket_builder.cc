#include "stores/paged/tree/bucket_builder.h"

#include <algorithm>

#include "base/check.h"

namespace tallyfold::paged {

void BucketBuilder::AddCell(std::size_t depth, HashPlan::Future subtree, bool held,
                            std::size_t entries_bytes) {
  // Filling it in place avoids a copy that would stall on the small stores before it.
  PlannedCell& cell = cells_.emplace_back();
  cell.subtree = subtree;
  cell.entries_bytes = entries_bytes;
  cell.depth = depth;
  cell.held = held;
  next_spot_ += kSpotCount >> depth;
}

void BucketBuilder::AddUnheldCell(std::size_t depth, HashPlan::Future subtree) {
  for (; !cells_.empty() && !cells_.back().held && cells_.back().depth == depth; --depth) {
    const std::size_t width = kSpotCount >> depth;
    if ((next_spot_ & width) == 0) break;
    subtree = plan_.Join(cells_.back().subtree, subtree);
    cells_.pop_back();
    next_spot_ -= width;
  }
  AddCell(depth, subtree, /*held=*/false, 0);
}

[[gnu::flatten]] void BucketBuilder::AddCellOf(std::span<const EntryView> entries,
                                               std::size_t depth, bool held) {
  const std::size_t begin = body_.size();
  for (const EntryView& entry : entries) {
    if (entry.present()) PlanLeaf(entry, plan_);
    if (held) body_.append(entry.encoded);
  }
  AddCell(depth, plan_.EndLeaves(depth_ + depth), held, body_.size() - begin);
}

void BucketBuilder::AddWhole(std::size_t depth, std::span<const EntryView> entries,
                             std::string_view delta) {
  depth_ = depth;
  for (auto begin = entries.begin(); next_spot_ < kSpotCount;) {
    const auto end = std::find_if(begin, entries.end(), [&](const EntryView& entry) {
      return SpotOf(entry.key_hash->top(), depth) >= next_spot_ + kSpotCount / kWholeCellCount;
    });
    AddCellOf({std::exchange(begin, end), end}, kWholeCellDepth, /*held=*/true);
  }
  EndBucket(entries.size(), /*whole=*/true, delta);
}

// Halves a cell until each part has no wanted spot, or no entry that is worth a hash to leave out.
void BucketBuilder::Cut(std::span<const EntryView> entries, std::size_t depth,
                        const Spots& wanted) {
  const auto spot_of = [&](const EntryView& entry) {
    return SpotOf(entry.key_hash->top(), depth_);
  };
  const bool held = (wanted & SpotsOfCell(next_spot_, depth)).any();
  if (!held || entries.size() <= 1 ||
      std::ranges::all_of(entries, [&](const EntryView& one) { return wanted[spot_of(one)]; })) {
    return AddCellOf(entries, depth, held);
  }
  // Counting has no branch to mispredict, and the runs are short.
  const std::size_t middle = next_spot_ + (kSpotCount >> (depth + 1));
  std::size_t left_count = 0;
  for (const EntryView& entry : entries) left_count += spot_of(entry) < middle ? 1 : 0;
  Cut(entries.first(left_count), depth + 1, wanted);
  Cut(entries.subspan(left_count), depth + 1, wanted);
}

void BucketBuilder::AddThin(std::size_t depth, std::span<const EntryView> entries,
                            std::string_view delta, const Spots& wanted) {
  depth_ = depth;
  Cut(entries, 0, wanted);
  EndBucket(entries.size(), /*whole=*/false, delta);
}

void BucketBuilder::AddRecut(const Bucket& known, std::span<const EntryView> entries,
                             std::string_view delta, const Spots& wanted) {
  depth_ = known.depth;
  const auto take_before = [&](std::size_t spot) {
    const auto end = std::ranges::find_if(entries, [&](const EntryView& entry) {
      return SpotOf(entry.key_hash->top(), depth_) >= spot;
    });
    const std::span taken(entries.begin(), end);
    entries = entries.subspan(taken.size());
    return taken;
  };
  for (Cell cell(known);; cell.Next()) {
    if ((wanted & SpotsOfCell(cell.first(), cell.depth())).any()) {
      take_before(cell.first());
      Cut(take_before(cell.end()), cell.depth(), wanted);
    } else {
      TF_CHECK(!cell.lone());
      AddUnheldCell(cell.depth(), KnownSubtree(cell));
    }
    if (cell.last()) break;
  }
  EndBucket(known.entry_count, /*whole=*/false, delta);
}

void BucketBuilder::AddThinner(const Bucket& thin, const Spots& wanted) {
  TF_CHECK(roots_ == Roots::kUnwanted);
  depth_ = thin.depth;
  for (Cell cell(thin);; cell.Next()) {
    if (cell.held() && (wanted & SpotsOfCell(cell.first(), cell.depth())).any()) {
      body_.append(cell.entries());
      AddCell(cell.depth(), KnownSubtree(cell), /*held=*/true, cell.entries().size());
    } else {
      TF_CHECK(!cell.lone());
      AddUnheldCell(cell.depth(), KnownSubtree(cell));
    }
    if (cell.last()) break;
  }
  EndBucket(thin.entry_count, /*whole=*/false, thin.Delta());
}

void BucketBuilder::EndBucket(std::size_t entry_count, bool whole, std::string_view delta) {
  using enum Cell::Holding;
  const Cell::Holding holding =
      std::ranges::count(cells_, true, &PlannedCell::held) == 1 ? kLone : kHeld;
  const auto tag_of = [&](const PlannedCell& cell) {
    return Cell::TagOf(cell.depth, cell.subtree.shape(), cell.held ? holding : kNone);
  };
  Bucket header;
  header.entry_count = entry_count;
  header.depth = depth_;
  header.whole = whole ? 1 : 0;
  header.body_bytes = body_.size();
  TF_CHECK(header.entry_count == entry_count && header.body_bytes == body_.size());
  const StoredDelta stored(delta, holding == kLone ? std::string_view(body_) : "");
  stored.Describe(header);
  for (const PlannedCell& cell : cells_) {
    header.cells_bytes += 1 + (Cell::HasHash(tag_of(cell)) ? sizeof(Hash) : 0) +
                          (Cell::HasLength(tag_of(cell)) ? sizeof(Cell::Length) : 0);
  }

  BucketRef bucket = NewBucket(header);
  char* out = const_cast<char*>(bucket->cells().data());
  for (const PlannedCell& cell : cells_) {
    if (roots_ == Roots::kWanted) joiner_.Add(cell.depth, cell.subtree);
    *out++ = static_cast<char>(tag_of(cell));
    if (Cell::HasHash(tag_of(cell))) {
      blanks_.emplace_back(std::exchange(out, out + sizeof(Hash)), cell.subtree.hash);
    }
    if (!Cell::HasLength(tag_of(cell))) continue;
    std::memcpy(out, &cell.entries_bytes, sizeof(cell.entries_bytes));
    out += sizeof(cell.entries_bytes);
  }
  out += body_.copy(out, body_.size());
  stored.CopyTo(out);
  ended_.push_back({std::move(bucket), joiner_.root()});

  next_spot_ = 0;
  cells_.clear();
  body_.clear();
}

void BucketBuilder::Finish(std::vector<HashedBucket>& buckets) {
  plan_.Run();
  for (const Blank& blank : blanks_) std::memcpy(blank.place, blank.hash, sizeof(Hash));
  for (Ended& ended : ended_) buckets.push_back({std::move(ended.bucket), ended.root.Get()});
  blanks_.clear();
  ended_.clear();
  plan_.Clear();
}

}  // namespace tallyfold::paged
