#include "stores/paged/tree/bucket_builder.h"

#include <cstring>
#include <new>
#include <utility>

#include "base/check.h"

namespace tallyfold::paged {
namespace {

// Leaves the list of cells to be filled in.
Bucket* NewBucket(BlockPool& pool, const BucketBuilder::Contents& contents,
                  std::size_t cells_bytes) {
  const std::size_t size_bytes =
      sizeof(Bucket) + cells_bytes + contents.body.size() + contents.delta.size();
  auto* const bucket = new (pool.Allocate(size_bytes)) Bucket;
  bucket->entry_count = contents.entry_count;
  bucket->depth = contents.depth;
  bucket->body_bytes = contents.body.size();
  bucket->cells_bytes = cells_bytes;
  bucket->whole = contents.whole ? 1 : 0;
  bucket->pooled = pool.Pools(size_bytes) ? 1 : 0;
  bucket->delta_bytes = contents.delta.size();
  TF_CHECK(bucket->block_bytes() == size_bytes && bucket->entry_count == contents.entry_count);
  // With g++ 12, std::ranges::copy would move these a byte at a time.
  contents.body.copy(const_cast<char*>(bucket->body().data()), contents.body.size());
  contents.delta.copy(const_cast<char*>(bucket->delta().data()), contents.delta.size());
  return bucket;
}

}  // namespace

void BucketBuilder::AddHeldCell(std::size_t depth, HashPlan::Future subtree,
                                std::size_t entries_bytes) {
  // Filling it in place avoids a copy that would stall on the small stores before it.
  PlannedCell& cell = cells_.emplace_back();
  cell.subtree = subtree;
  cell.entries_bytes = entries_bytes;
  cell.depth = depth;
  cell.held = true;
}

void BucketBuilder::AddUnheldCell(std::size_t depth, HashPlan::Future subtree) {
  std::size_t first = 0;
  for (const PlannedCell& cell : cells_) first += kSpotCount >> cell.depth;
  for (; !cells_.empty() && !cells_.back().held && cells_.back().depth == depth; --depth) {
    const std::size_t width = kSpotCount >> depth;
    if (first / width % 2 == 0) break;
    subtree = plan_.Join(cells_.back().subtree, subtree);
    cells_.pop_back();
    first -= width;
  }
  AddHeldCell(depth, subtree, 0);
  cells_.back().held = false;
}

HashPlan::Future BucketBuilder::JoinCells(std::size_t& next, std::size_t depth) {
  if (cells_[next].depth == depth) return cells_[next++].subtree;
  const HashPlan::Future left = JoinCells(next, depth + 1);
  return plan_.Join(left, JoinCells(next, depth + 1));
}

void BucketBuilder::EndBucket(BlockPool& pool, const Contents& contents) {
  std::size_t cells_bytes = 0;
  for (const PlannedCell& cell : cells_) {
    cells_bytes += 1 + (cell.subtree.rank != 0 ? sizeof(Hash) : 0) +
                   (cell.held ? sizeof(cell.entries_bytes) : 0);
  }
  Bucket* const bucket = NewBucket(pool, contents, cells_bytes);
  char* out = const_cast<char*>(bucket->cells().data());
  for (const PlannedCell& cell : cells_) {
    *out++ = static_cast<char>(cell.depth | (cell.held ? Cell::kHeldFlag : 0) |
                               static_cast<int>(cell.subtree.shape()) << Cell::kShapeShift);
    if (cell.subtree.rank != 0) {
      blanks_.push_back({std::exchange(out, out + sizeof(Hash)), cell.subtree.hash});
    }
    if (!cell.held) continue;
    std::memcpy(out, &cell.entries_bytes, sizeof(cell.entries_bytes));
    out += sizeof(cell.entries_bytes);
  }
  std::size_t next = 0;
  ended_.push_back({BucketRef(bucket), cells_.empty() ? HashPlan::Future() : JoinCells(next, 0)});
  cells_.clear();
}

void BucketBuilder::Finish(std::vector<HashedBucket>& buckets) {
  plan_.Run();
  for (const Blank& blank : blanks_) std::memcpy(blank.place, blank.hash, sizeof(Hash));
  for (Ended& ended : ended_) buckets.push_back({std::move(ended.bucket), ended.root.Get()});
  blanks_.clear();
  ended_.clear();
  plan_.Clear();
}

void GatherBucket(BlockPool& pool, BucketRef& bucket) {
  if (bucket == nullptr || bucket->pooled == 0 || bucket.use_count() > 1 ||
      !pool.IsStray(bucket.get(), bucket->block_bytes())) {
    return;
  }
  const Bucket* const copy = NewBucket(pool,
                                       {.depth = bucket->depth,
                                        .entry_count = bucket->entry_count,
                                        .whole = bucket->whole != 0,
                                        .body = bucket->body(),
                                        .delta = bucket->delta()},
                                       bucket->cells_bytes);
  bucket->cells().copy(const_cast<char*>(copy->cells().data()), bucket->cells_bytes);
  bucket = BucketRef(copy);
}

BucketRef MakeBareBucket(BlockPool& pool, std::string_view delta) {
  return BucketRef(delta.empty() ? nullptr : NewBucket(pool, {.delta = delta}, 0));
}

}  // namespace tallyfold::paged
