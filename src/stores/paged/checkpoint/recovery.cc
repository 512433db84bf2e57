// How a shard's tree comes to be in memory: from a checkpoint or its origin, and then the log.

#include <algorithm>
#include <bit>
#include <utility>

#include "base/check.h"
#include "stores/paged/cache/page_reader.h"
#include "stores/paged/checkpoint/bucket_cutter.h"
#include "stores/paged/checkpoint/replay_batch.h"
#include "stores/paged/format/packing.h"
#include "stores/paged/format/record.h"
#include "stores/paged/shard.h"
#include "stores/paged/tree/rewrite.h"

namespace tallyfold::paged {
namespace {

// Building from a base this small takes about as long as reading a checkpoint would.
constexpr std::uint64_t kSmallBaseBytes = 64 << 10;
// Decoded and sorted, a batch of frames takes several times its size.
constexpr std::size_t kMemoryPerReplayedByte = 32;
// A batch rewrites buckets of about 2 KB each, and the new ones may take a quarter of the cache.
constexpr std::size_t kCacheBytesPerReplayedBucket = 8 << 10;
constexpr std::size_t kLeastReplayedBuckets = 256;
constexpr std::size_t kMostLotKeys = 512;
constexpr std::size_t kLeastShedBytes = 512 << 10;
constexpr std::size_t kLargestReplayBatchBytes = 8 << 20;

}  // namespace

Status Shard::DiscardCheckpoint() {
  TF_TRY(HotFamilyOf(checkpoint_files_).RemoveAll());
  TF_TRY(checkpoint_files_.RemoveAll());
  TF_TRY(RegionFamilyOf(checkpoint_files_).RemoveAll());
  return page_files().RemoveAll();
}

void Shard::StageOriginFrame() {
  const Tree::Summary built = tree().summary();
  log().StartWith(built.tip.version);
  log().Stage(built.tip.version, FrameWriter(built.tip.version, 0, 0).Finish(built.root));
}

Status Shard::Memory::Plant(std::span<const BucketBody> bodies, bool write_pages) {
  TF_ASSIGN(std::vector<HashedBucket> buckets, MakeBuckets(bodies));

  std::vector<PageFiles::Page> written;
  std::vector<std::string> packed(bodies.size());
  for (std::size_t i = 0; i < bodies.size(); ++i) {
    if (write_pages) packed[i] = PackBody(bodies[i].bytes);
    written.push_back({tree.Prepare(bodies[i].place), packed[i], /*packed=*/true});
  }
  std::vector<PageAddress> addresses(written.size());
  if (write_pages) {
    TF_ASSIGN(addresses, pages.Write(written));
  }
  for (std::size_t i = 0; i < written.size(); ++i) {
    write_pages ? tree.Plant(written[i].node, buckets[i].root, addresses[i])
                : tree.Plant(written[i].node, buckets[i]);
  }
  return {};
}

std::uint64_t Shard::SmallBaseBytes() const {
  return std::min(kSmallBaseBytes, options_.tuning.segment_bytes / kShardCount);
}

Status Shard::Build(Version version, std::span<const Place> unplanted, std::uint64_t key_count) {
  const std::shared_ptr<const Base> source = base();
  TF_ASSIGN(const Tip origin, FirstStateOver(*source));
  const bool is_small = key_count == 0 && origin.version == source->version() &&
                        source->data_bytes() <= SmallBaseBytes();
  const bool write_pages = !options_.read_only && !is_small;
  LoggedShape shape;
  if (version > origin.version) {
    const auto learn = [&](std::span<const Frame> frames) -> Status {
      for (const Frame& frame : frames) {
        TF_TRY(DecodeFrame(frame, std::bind_front(&LoggedShape::Add, &shape)).status());
      }
      return {};
    };
    TF_TRY(ScanFrames(log(), origin, version, ReplayBatchBytes(), learn,
                      options_.most_replayed_bytes));
    shape.Finish();
  }

  const auto plant = [&](std::span<const BucketBody> bodies) -> Status {
    return memory_->Plant(bodies, write_pages);
  };
  for (const Place& place : unplanted) {
    BucketCutter cutter(place, {}, options_.tuning.bucket_keys, std::exchange(shape, {}));
    const std::uint64_t keys_before = key_count;
    const auto add = [&](const EntryList& entries, std::span<const std::uint64_t> positions) {
      // A batch waits for the next, so that the last is written with the buckets that end the
      // place.
      if (key_count > keys_before) TF_TRY(plant(cutter.Cut(/*no_more_entries=*/false)));
      key_count += entries.size();
      cutter.Add(entries, positions);
      return Status();
    };
    TF_TRY(ScanFirstState(source, place, add));
    TF_TRY(plant(cutter.Cut(/*no_more_entries=*/true)));
  }
  TF_TRY(tree().Seal(origin, key_count));
  checkpoints().StartAt(origin);
  return write_pages ? checkpoints().WriteWhole() : Status();
}

Result<HashedBucket> Shard::BucketAtOrigin(const std::shared_ptr<const Base>& source,
                                           const Place& place) {
  BucketCutter cutter(place, {place}, options_.tuning.bucket_keys);
  TF_TRY(ScanFirstState(source, place,
                        [&](const EntryList& entries, std::span<const std::uint64_t> positions) {
                          cutter.Add(entries, positions);
                          return Status();
                        }));
  TF_ASSIGN(std::vector<HashedBucket> buckets, MakeBuckets(cutter.Cut(/*no_more_entries=*/true)));
  return std::move(buckets.front());
}

Status Shard::OpenBase() {
  TF_ASSIGN(std::shared_ptr<const Base> opened, Base::Open(base_folder_));
  // New chains will forget what lies before this base, so its names must not be only in cache.
  if (opened->log_position() > 0 && !options_.read_only) TF_TRY(base_folder_.SyncNames());
  SetBase(std::move(opened));
  return {};
}

Status Shard::Resume(Version version, Pages pages) {
  if (inherited_) return {};
  TF_TRY(OpenBase());
  TF_TRY(page_files().Open());
  TF_ASSIGN(const bool restored, checkpoints().Restore());
  if (!options_.read_only) TF_TRY(checkpoints().RemoveLeftovers());
  if (!restored) TF_TRY(Build(version, {&place_, 1}));
  // A writer may remove the files of images from under a reader.
  if (options_.read_only) TF_TRY(tree().LoadAllRegions());

  const Tip start = checkpoints().durable();
  const Version oldest = OriginOver(*base()).version;
  if (start.version > version || start.version < oldest) {
    return Error(Code::kCorrupt, "its checkpoint is of version {}, outside {} to {}",
                 Number(start.version), Number(oldest), Number(version));
  }
  if (log().begin_position() > std::max(base()->log_position(), log().horizon().position)) {
    return Error(Code::kCorrupt, "its log does not reach back to its base");
  }
  if (restored && pages == Pages::kMend) TF_TRY(MendPages());
  replayed_versions_ = Number(version) - Number(start.version);
  return Replay(version);
}

std::size_t Shard::ReplayBatchBytes() const {
  return std::min(kLargestReplayBatchBytes, memory_bytes_ / kMemoryPerReplayedByte);
}

std::size_t Shard::AffordableBuckets() const {
  return std::max(kLeastReplayedBuckets,
                  tree().summary().cache_limit_bytes / kCacheBytesPerReplayedBucket);
}

Status Shard::Replay(Version version) {
  std::size_t most_frames = SIZE_MAX;
  const auto replay = [&](std::span<const Frame> rest) -> Status {
    while (!rest.empty()) {
      const std::span<const Frame> part = rest.first(std::min(rest.size(), most_frames));
      TF_ASSIGN(const Replayed replayed, ReplayFrames(part));
      if (replayed == Replayed::kNone) {
        most_frames = part.size() / 2;
        continue;
      }
      rest = rest.subspan(part.size());
      if (part.back().info.version() == version) break;
      // Only a checkpoint frees the pages that those written early have replaced.
      TF_ASSIGN(const bool crowded, MustShedDirtyBuckets());
      if (crowded || replayed == Replayed::kWithEarlyPages) TF_TRY(WriteCheckpoint());
    }
    return {};
  };
  return ScanFrames(log(), tree().summary().tip, version, ReplayBatchBytes(), replay,
                    options_.most_replayed_bytes);
}

// Only a rebuild, a start with less memory, or a very wide block has more dirty buckets than fit.
// Even that goes on in memory if the disk is full (C6).
Result<bool> Shard::MustShedDirtyBuckets() const {
  const Tree::Summary tree = memory_->tree.summary();
  if (tree.dirty_bytes > most_dirty_bytes_) {
    return Error(Code::kOverloaded,
                 "the changes since its checkpoint do not fit in this memory: allow more");
  }
  const std::size_t limit_bytes = std::max(tree.cache_limit_bytes / 4 * 3, kLeastShedBytes);
  if (options_.read_only || tree.dirty_bytes <= limit_bytes) return false;
  TF_ASSIGN(const std::uint64_t free_bytes, disk().FreeBytes(log().options().directory));
  return free_bytes >= 4 * kShardCount * tree.dirty_bytes;
}

Status Shard::WriteCheckpoint() {
  TF_ASSIGN(const Checkpoints::Draft draft, checkpoints().Write());
  return checkpoints().Publish(draft);
}

// Many versions collapse into one rewrite, so a bucket is hashed once however often it changed. A
// version by itself may touch more buckets than fit, so it goes in lots, and pages may be
// written between them.
Result<Shard::Replayed> Shard::ReplayFrames(std::span<const Frame> frames) {
  TF_ASSIGN(const ReplayBatch batch, ReplayBatch::Of(frames));
  const std::span<const std::uint64_t> tops = batch.tops;
  if (!tops.empty() && !(place_.Contains(tops.front()) && place_.Contains(tops.back()))) {
    return Error(Code::kCorrupt, "its log holds a key of another shard");
  }
  TF_TRY(tree().LoadRegionsOf(tops));
  if (frames.size() > 1 && tops.size() > AffordableBuckets() &&
      tree().CountBuckets(tops) > AffordableBuckets()) {
    return Replayed::kNone;
  }
  const std::uint64_t forget_before = base()->log_position();
  const Progress& progress = frames.back().info.progress;
  const Tip start = tree().summary().tip;
  Replayed replayed = Replayed::kInMemory;
  auto split = batch.splits.begin();
  for (std::size_t begin = 0;;) {
    const std::size_t end = frames.size() > 1 ? tops.size() : EndOfLot(tops, begin);
    const bool last = end == tops.size();
    const RewriteJob job{.updates = std::span(batch.updates).subspan(begin, end - begin),
                         .logged = std::span(batch.logged).subspan(begin, end - begin),
                         .forget_before = forget_before,
                         .heat_scale = &tree().heat_scale()};
    TF_ASSIGN(Located located, LoadAndLocate(disk(), tree(), job.updates, kScanGapBytes));
    Revision revision;
    TF_ASSIGN(revision.rewritten, RewriteBuckets(job, located.targets));
    tree().Plan(located, /*frame=*/nullptr, revision);
    if (last && revision.root != batch.root) {
      return Error(Code::kCorrupt, "replay gives another root at version {}",
                   Number(progress.version));
    }
    const Tip tip = last ? Tip{progress.version, progress.end_position} : start;
    tree().Publish(std::move(located), std::move(revision), tip, tip.version);

    // A bucket that has yet to split may be too long for a page. A frame lists them in order.
    for (; split != batch.splits.end() && (last || split->place.last() < tops[end]); ++split) {
      TF_TRY(ReplaySplit(*split));
    }
    if (last) break;
    begin = end;
    TF_ASSIGN(const bool crowded, MustShedDirtyBuckets());
    if (!crowded) continue;
    TF_TRY(checkpoints().WriteAllEarly());
    tree().EmptyCache();
    replayed = Replayed::kWithEarlyPages;
  }
  for (const ReplayBatch::TierMark& tier : batch.tiers) {
    TF_TRY(tree().ExtendTier(tier.place, tier.version, tier.position, forget_before));
  }
  return replayed;
}

std::size_t Shard::EndOfLot(std::span<const std::uint64_t> tops, std::size_t begin) {
  const std::size_t least_end = begin + std::min(AffordableBuckets(), kMostLotKeys);
  if (least_end >= tops.size()) return tops.size();
  const Place place = tree().PlaceOf(tops[least_end - 1]);
  return std::ranges::upper_bound(tops, place.last()) - tops.begin();
}

Status Shard::ReplaySplit(const Record& split) {
  TF_ASSIGN(BucketHandle target, tree().WholeBucketOf(split.place.bits));
  if (target.place != split.place) {
    return Error(Code::kCorrupt, "the split at {} names no bucket", split.position);
  }
  TF_TRY(LoadBuckets(disk(), std::span(&target, 1), {}));
  TF_ASSIGN(std::vector<PlacedBucket> parts,
            SplitBucket(*target.bucket, split.place, split.outline));
  tree().Replay({split.place, split.position, std::move(parts)});
  return {};
}

}  // namespace tallyfold::paged
