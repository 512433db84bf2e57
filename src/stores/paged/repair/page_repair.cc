// Mends damaged pages without touching the rest. A bucket is what the origin holds for its place,
// with the log's changes to those keys. So the log is read through once, and only the damaged
// buckets are rewritten and hashed.

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "stores/paged/cache/page_reader.h"
#include "stores/paged/checkpoint/replay_batch.h"
#include "stores/paged/shard.h"

namespace tallyfold::paged {
namespace {

constexpr std::size_t kBucketsPerRead = 256;

// Gives the handle's bucket its own part of the batch.
Status Advance(BucketHandle& handle, Subtree& root, const ReplayBatch& batch,
               std::uint64_t forget_before) {
  const std::size_t begin =
      std::ranges::lower_bound(batch.tops, handle.place.bits) - batch.tops.begin();
  const std::size_t end =
      std::ranges::upper_bound(batch.tops, handle.place.last()) - batch.tops.begin();
  if (begin == end) return {};
  const RewriteJob job{.updates = std::span(batch.updates).subspan(begin, end - begin),
                       .logged = std::span(batch.logged).subspan(begin, end - begin),
                       .forget_before = forget_before,
                       .heat_scale = &handle.tree->heat_scale()};
  const Target target{.bucket = handle.bucket.get(),
                      .place = handle.place,
                      .updates_end = static_cast<std::uint32_t>(end - begin)};
  TF_ASSIGN(const Rewritten rewritten, RewriteBuckets(job, {&target, 1}));
  handle.bucket = rewritten.PatchOf(0).ApplyToCopy(*handle.bucket);
  root = rewritten.buckets.front().root;
  return {};
}

}  // namespace

Result<std::vector<BucketHandle>> Shard::FindDamagedPages() {
  constexpr LoadOptions kScan{.cache = false, .gap_bytes = kScanGapBytes};
  std::vector<BucketHandle> damaged;
  for (std::uint64_t first = place_.bits;;) {
    std::vector<BucketHandle> handles;
    for (OldPiece& piece : tree_.OldBuckets(UINT64_MAX, first, place_.last(), kBucketsPerRead)) {
      handles.push_back(*std::move(piece.bucket));
    }
    const Status together = LoadBuckets(disk(), handles, kScan);
    if (together.code() != Code::kCorrupt) TF_TRY(together);
    for (BucketHandle& handle : handles) {
      if (handle.bucket != nullptr) continue;
      const Status alone = LoadBuckets(disk(), std::span(&handle, 1), kScan);
      if (alone.code() != Code::kCorrupt) {
        TF_TRY(alone);
      } else if (damaged.size() < AffordableBuckets()) {
        damaged.push_back(handle);
      } else {
        return Error(Code::kCorrupt, "too many of its pages are damaged to mend them one by one");
      }
    }
    if (handles.back().place.last() == place_.last()) return damaged;
    first = handles.back().place.last() + 1;
  }
}

Status Shard::MendPages() {
  TF_ASSIGN(std::vector<BucketHandle> damaged, FindDamagedPages());
  if (damaged.empty()) return {};
  std::vector<HashedBucket> buckets;
  for (BucketHandle& handle : damaged) {
    TF_ASSIGN(buckets.emplace_back(), BucketAtOrigin(handle.place));
    handle.bucket = std::move(buckets.back().bucket);
  }
  const Tree::Summary checkpoint = tree_.summary();
  const Tip start = OriginOver(*base());
  const auto advance = [&](std::span<const Frame> frames) -> Status {
    TF_ASSIGN(const ReplayBatch batch, ReplayBatch::Of(frames));
    for (std::size_t i = 0; i < damaged.size(); ++i) {
      TF_TRY(Advance(damaged[i], buckets[i].root, batch, base()->log_position()));
    }
    return {};
  };
  TF_TRY(ScanFrames(log(), start, checkpoint.tip.version, ReplayBatchBytes(), advance));

  for (std::size_t i = 0; i < damaged.size(); ++i) {
    if (buckets[i].root != damaged[i].root) {
      return Error(Code::kCorrupt, "its history does not give the pages of its checkpoint");
    }
    tree_.Plant(damaged[i].page.node, {damaged[i].bucket, damaged[i].root});
  }
  return WriteCheckpoint();
}

}  // namespace tallyfold::paged
