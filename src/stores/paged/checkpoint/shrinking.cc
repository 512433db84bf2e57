// Gives back what a mass delete leaves, once the base has passed it. Neither step is logged.
//
//   beside commits   A sweep makes buckets dirty without their deleted keys, as a change may too.
//                    Checkpoints then free their pages.
//   at a start       Sparse buckets are merged into a new tree, whose first checkpoint replaces all
//                    the old ones. A crash before that leaves only dead pages.
//
// A merge keeps every node that the log since the origin splits or has a tier record of. So the
// whole log fits the new tree, and a rebuild can find a shape in it (LoggedShape).

#include <algorithm>
#include <utility>

#include "base/allocator.h"
#include "base/check.h"
#include "stores/paged/cache/page_reader.h"
#include "stores/paged/shard.h"

namespace tallyfold::paged {
namespace {

constexpr LoadOptions kScan{.cache = false, .gap_bytes = kScanGapBytes};
constexpr std::size_t kBucketsPerStep = 256;
constexpr std::size_t kSampledBuckets = 32;
constexpr std::size_t kEntriesPerForgotten = 4;
// Buckets that have only split are more than half full.
constexpr std::size_t kRoomPerKeyToMerge = 4;
constexpr std::size_t kBucketsPerMergedBucket = 3;
// Sealing takes its marks from the first tier.
constexpr std::size_t kDeepestUnmerged = kShardBits + kTierLevels;

// Takes a tree's buckets from left to right, and joins siblings that fit in one.
class Merger {
 public:
  struct Part {
    Place place;
    std::size_t entry_count = 0;
    std::string body;
  };

  Merger(const Tree& tree, std::size_t bucket_keys, std::uint64_t logged_from)
      : tree_(tree), bucket_keys_(bucket_keys), logged_from_(logged_from) {}

  void Add(Part part) {
    for (; !waiting_.empty() && CanJoin(waiting_.back(), part); waiting_.pop_back()) {
      const Part& left = waiting_.back();
      part = {left.place.Parent(), left.entry_count + part.entry_count, left.body + part.body};
    }
    const bool is_left =
        part.place.depth > kShardBits && part.place.Parent().bits == part.place.bits;
    waiting_.push_back(std::move(part));
    if (is_left) return;
    std::ranges::move(std::exchange(waiting_, {}), std::back_inserter(ended_));
  }

  std::size_t ended_count() const { return ended_.size(); }
  std::vector<Part> TakeEnded() { return std::exchange(ended_, {}); }

 private:
  bool CanJoin(const Part& left, const Part& right) const {
    return left.place.depth == right.place.depth && left.place.depth > kDeepestUnmerged + 1 &&
           left.entry_count + right.entry_count <= bucket_keys_ &&
           !tree_.IsLoggedFrom(left.place.Parent(), logged_from_);
  }

  const Tree& tree_;
  const std::size_t bucket_keys_;
  const std::uint64_t logged_from_;
  std::vector<Part> waiting_;  // Left children, whose siblings may yet become one bucket.
  std::vector<Part> ended_;
};

}  // namespace

Result<std::vector<BucketHandle>> Shard::NextBuckets(std::optional<std::uint64_t>& first) const {
  std::vector<BucketHandle> handles;
  const std::uint64_t last = place().last();
  TF_ASSIGN(std::vector<OldPiece> pieces,
            tree().OldBuckets(UINT64_MAX, *first, last, kBucketsPerStep));
  handles.reserve(pieces.size());
  for (OldPiece& piece : pieces) {
    handles.push_back(*std::move(piece.bucket));
  }
  const std::uint64_t reached = handles.back().place.last();
  first = reached == last ? std::nullopt : std::optional(reached + 1);
  return handles;
}

Result<bool> Shard::HasRoomForNewPages(std::size_t shard_count) const {
  const std::uint64_t bytes =
      page_files().live_bytes() + tree().summary().dirty_bytes + checkpoints().disk_bytes();
  for (const std::string_view store : {std::string_view(name()), kMerkleStore}) {
    TF_ASSIGN(const std::uint64_t free_bytes, disk().FreeBytes(options_.directory_of(store)));
    if (free_bytes < bytes * shard_count) return false;
  }
  return true;
}

Result<bool> Shard::HasMuchToForget(std::uint64_t forget_before) {
  if (tree().summary().node_count < 2 * kSampledBuckets) return false;
  std::vector<BucketHandle> handles;
  handles.reserve(kSampledBuckets);
  const std::uint64_t stride = (place_.last() - place_.bits) / kSampledBuckets + 1;
  for (std::size_t i = 0; i < kSampledBuckets; ++i) {
    TF_ASSIGN(handles.emplace_back(), tree().WholeBucketOf(place_.bits + i * stride));
  }
  TF_TRY(LoadBuckets(disk(), handles, {.cache = false}));
  std::size_t entries = 0;
  std::size_t forgotten = 0;
  for (const BucketHandle& handle : handles) {
    entries += handle.bucket->entry_count;
    const BucketRef smaller = WithoutForgotten(*handle.bucket, forget_before);
    if (smaller != nullptr) forgotten += handle.bucket->entry_count - smaller->entry_count;
  }
  return forgotten * kEntriesPerForgotten > std::max(entries, kSampledBuckets);
}

Status Shard::ForgetDeletedKeys(const std::function<Result<bool>()>& checkpoint,
                                const std::atomic<bool>& interrupted) {
  const std::uint64_t forget_before = base()->log_position();
  std::optional<std::uint64_t>& next = memory_->next_to_forget;
  if (!next && std::exchange(sampled_for_, forget_before) != forget_before) {
    TF_ASSIGN(const bool has_much, HasMuchToForget(forget_before));
    if (has_much) next = place_.bits;
  }
  if (!next) return {};
  TF_ASSIGN(bool goes_on, HasRoomForNewPages(1));
  for (std::optional<std::uint64_t> first = next; first && goes_on && !interrupted;) {
    next = first;
    TF_ASSIGN(std::vector<BucketHandle> handles, NextBuckets(first));
    TF_TRY(LoadBuckets(disk(), handles, kScan));
    tree().Forget(handles, forget_before);
    if (pressure().backlog < 1) continue;
    TF_ASSIGN(goes_on, checkpoint());
  }
  // A checkpoint cleans only what the one before it has freed.
  for (std::uint64_t before = UINT64_MAX; goes_on && !interrupted;) {
    TF_ASSIGN(goes_on, checkpoint());
    if (!goes_on || std::exchange(before, page_bytes()) > page_bytes()) continue;
    next.reset();
    tree().ReleaseFreeMemory();
    PurgeFreedPages();
    break;
  }
  return {};
}

// It reads no page, since a start must not scan them in vain. A deleted key that a page still has
// takes a hash there.
Result<bool> Shard::IsWorthMerging(std::uint64_t logged_from) {
  const Tree::Summary summary = tree().summary();
  const std::size_t bucket_keys = options_.tuning.bucket_keys;
  const std::size_t bucket_count = summary.node_count / 2;
  if (summary.key_count * kRoomPerKeyToMerge >= bucket_count * bucket_keys) return false;
  TF_TRY(tree().LoadAllRegions());
  Merger merger(tree(), bucket_keys, logged_from);
  std::size_t merged_count = 0;
  for (std::optional<std::uint64_t> first = place_.bits; first;) {
    TF_ASSIGN(const std::vector<BucketHandle> handles, NextBuckets(first));
    for (const BucketHandle& handle : handles) {
      const std::size_t hashes =
          (handle.page.address.length() + handle.delta.size()) / sizeof(Hash);
      const std::size_t usual_keys = summary.key_count >> (handle.place.depth - kShardBits);
      merger.Add({handle.place, handle.bucket != nullptr ? handle.bucket->entry_count
                                                         : std::max(hashes, usual_keys)});
    }
    merged_count += merger.TakeEnded().size();
    if (merged_count * kBucketsPerMergedBucket > bucket_count) return false;
  }
  return true;
}

Result<Checkpoints::Draft> Shard::WriteMerged(std::uint64_t logged_from, Memory& merged) {
  Merger merger(tree(), options_.tuning.bucket_keys, logged_from);
  for (std::optional<std::uint64_t> first = place_.bits; first;) {
    TF_ASSIGN(std::vector<BucketHandle> handles, NextBuckets(first));
    TF_TRY(LoadBuckets(disk(), handles, kScan));
    for (const BucketHandle& handle : handles) {
      merger.Add({handle.place, handle.bucket->entry_count, std::string(handle.bucket->body())});
    }
    if (first && merger.ended_count() < kBucketsPerStep) continue;
    const std::vector<Merger::Part> parts = merger.TakeEnded();
    std::vector<BucketBody> bodies;
    bodies.reserve(parts.size());
    for (const Merger::Part& part : parts) bodies.push_back({part.place, part.body});
    TF_TRY(merged.Plant(bodies, /*write_pages=*/true));
  }
  const Tree::Summary old = tree().summary();
  TF_TRY(merged.tree.Seal(old.tip, old.key_count));
  if (merged.tree.summary().root != old.root) {
    return Error(Code::kCorrupt, "its merged buckets give another root");
  }
  merged.tree.CopyHistory(tree());
  return merged.checkpoints.Write();
}

Status Shard::MergeBuckets() {
  if (inherited_ || options_.read_only || base()->log_position() == 0) return {};
  const std::uint64_t logged_from = OriginOver(*base()).log_position;
  TF_ASSIGN(const bool is_worth, IsWorthMerging(logged_from));
  if (!is_worth) return {};
  TF_ASSIGN(const bool has_room, HasRoomForNewPages(2 * kShardCount));
  if (!has_room) return {};

  const FileFamily family = page_files().family();
  TF_ASSIGN(const std::vector<std::uint64_t> old_files, family.List());
  auto merged =
      std::make_unique<Memory>(place_, family, checkpoint_files_, memory_bytes_, options_.tuning);
  TF_TRY(merged->pages.Open());
  merged->checkpoints.Succeed(checkpoints());
  tree().EmptyCache();
  const Result<Checkpoints::Draft> draft = WriteMerged(logged_from, *merged);
  const Status status = draft.ok() ? merged->checkpoints.Publish(*draft) : draft.status();
  const bool is_published = merged->checkpoints.disk_bytes() > 0;
  // Neither may stop a start. Whoever needs a damaged page, or else the scrub, will report it.
  if (!is_published && (status.code() == Code::kCorrupt || status.code() == Code::kDiskFull)) {
    // The new checkpoint may have got its name, so it goes before its pages.
    TF_TRY(checkpoints().RemoveLeftovers());
    return family.RemoveIf(
        [&](std::uint64_t number) { return !std::ranges::binary_search(old_files, number); });
  }
  TF_TRY(status);
  memory_.swap(merged);
  SetBase(merged->base);
  return {};
}

}  // namespace tallyfold::paged
