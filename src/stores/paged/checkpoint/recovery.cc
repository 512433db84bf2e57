// How a shard's tree comes to be in memory: from a checkpoint or a base, and then the log.

#include <algorithm>
#include <bit>
#include <utility>

#include "base/check.h"
#include "merkle/sha256_lanes.h"
#include "stores/paged/cache/page_reader.h"
#include "stores/paged/checkpoint/replay_batch.h"
#include "stores/paged/format/packing.h"
#include "stores/paged/format/record.h"
#include "stores/paged/shard.h"
#include "stores/paged/tree/rewrite.h"

namespace tallyfold::paged {
namespace {

// Building from a base this small takes about as long as reading a checkpoint would.
constexpr std::uint64_t kSmallBaseBytes = 64 << 10;
constexpr std::size_t kBuildBatchBytes = 256 << 10;
// Decoded and sorted, a batch of frames takes several times its size.
constexpr std::size_t kMemoryPerReplayedByte = 32;
// A batch rewrites buckets of about 2 KB each, and the new ones may take a quarter of the cache.
constexpr std::size_t kCacheBytesPerReplayedBucket = 8 << 10;
constexpr std::size_t kLeastReplayedBuckets = 256;
constexpr std::size_t kMostLotKeys = 512;
constexpr std::size_t kLeastShedBytes = 512 << 10;
constexpr std::size_t kLargestReplayBatchBytes = 8 << 20;

// Cuts a stream of ascending entries into buckets that cover a shard.
class BucketCutter {
 public:
  // With no `places`, each bucket is as shallow as `bucket_keys` allows.
  BucketCutter(const Place& shard, std::vector<Place> places, std::size_t bucket_keys)
      : shard_(shard), places_(std::move(places)), bucket_keys_(bucket_keys), widest_(shard) {}

  void Add(const EntryList& entries) {
    Compact();
    std::vector<std::string_view> outside;
    for (std::size_t i = 0; i < entries.size(); ++i) {
      if (!HoldsValue(entries.keys[i], entries.values[i])) outside.push_back(entries.values[i]);
    }
    // One more, so that there is a hash to pass for the inline entries after the last of them.
    std::vector<Hash> value_hashes(outside.size() + 1);
    Sha256Many(outside, std::span(value_hashes).first(outside.size()));
    auto value_hash = value_hashes.begin();
    for (std::size_t i = 0; i < entries.size(); ++i) {
      pending_.push_back({entries.key_hashes[i].top(), bytes_.size()});
      PutEntry(bytes_, {}, entries.key_hashes[i], entries.keys[i], entries.values[i], *value_hash);
      if (!HoldsValue(entries.keys[i], entries.values[i])) ++value_hash;
    }
  }

  // The buckets that are complete. Their bytes last until the next Add.
  std::vector<BucketBody> Cut(bool no_more_entries) {
    std::vector<BucketBody> bodies;
    while (!done_) {
      const Place place = NextPlace();
      done_ = no_more_entries && place.last() == shard_.last();
      std::size_t end = next_;
      // The last bucket takes any strays, which then fail its checks.
      while (end < pending_.size() && (done_ || pending_[end].top <= place.last())) ++end;
      if (!no_more_entries && (end == pending_.size() || place.last() == shard_.last())) break;
      bodies.push_back({place, std::string_view(bytes_).substr(OffsetOf(next_),
                                                               OffsetOf(end) - OffsetOf(next_))});
      next_ = end;
      ++cut_count_;
      if (done_) break;
      const std::uint64_t start = place.last() + 1;
      widest_ = Place::Of(start, 64 - std::countr_zero(start));
    }
    return bodies;
  }

 private:
  struct Pending {
    std::uint64_t top;
    std::size_t offset;
  };

  Place NextPlace() const {
    if (!places_.empty()) return places_[cut_count_];
    Place place = widest_;
    const std::size_t one_too_many = next_ + bucket_keys_;
    while (one_too_many < pending_.size() && place.Contains(pending_[one_too_many].top) &&
           place.depth < kMaxBucketDepth) {
      place = place.Child(false);
    }
    return place;
  }

  std::size_t OffsetOf(std::size_t index) const {
    return index == pending_.size() ? bytes_.size() : pending_[index].offset;
  }

  void Compact() {
    const std::size_t used_bytes = OffsetOf(next_);
    bytes_.erase(0, used_bytes);
    pending_.erase(pending_.begin(), pending_.begin() + next_);
    for (Pending& pending : pending_) pending.offset -= used_bytes;
    next_ = 0;
  }

  const Place shard_;
  const std::vector<Place> places_;
  const std::size_t bucket_keys_;
  Place widest_;  // The largest place that starts where the last bucket ended.
  std::size_t cut_count_ = 0;
  bool done_ = false;
  std::string bytes_;
  std::vector<Pending> pending_;
  std::size_t next_ = 0;
};

}  // namespace

Status Shard::DiscardCheckpoint() {
  TF_TRY(checkpoint_files_.RemoveAll());
  return pages_.RemoveAll();
}

Result<std::vector<Prefix>> Shard::BeginLoad(Version version) {
  // Undoes a FinishLoad that no overall marker followed.
  TF_TRY(LogStore::Cut(std::nullopt));
  TF_TRY(DiscardCheckpoint());
  TF_TRY(base_files_.index.RemoveAll());
  TF_TRY(base_files_.data.RemoveIf([&](std::uint64_t other) { return other != Number(version); }));
  const std::lock_guard lock(load_mutex_);
  TF_ASSIGN(loader_, BaseWriter::Open(base_files_, version));
  return loader_->chunks();
}

Status Shard::LoadChunk(const Prefix& prefix, const EntryList& entries) {
  const std::lock_guard lock(load_mutex_);
  if (loader_ == nullptr) return Error(Code::kInvalid, "no load is under way");
  return loader_->Covers(prefix) ? Status() : loader_->Append(prefix, entries, /*sync=*/true);
}

Status Shard::FinishLoad() {
  const std::lock_guard lock(load_mutex_);
  if (loader_ == nullptr) return Error(Code::kInvalid, "no load is under way");
  TF_ASSIGN(const std::shared_ptr<const Base> loaded, std::exchange(loader_, {})->Finish(0));
  SetBase(loaded);
  std::string outline;
  const Status built = Build(outline);
  // The next BeginLoad then asks for this shard's chunks again.
  if (built.code() == Code::kCorrupt) TF_TRY(base_files_.data.RemoveAll());
  TF_TRY(built);
  TF_TRY(loaded->Publish(outline));
  StageBaseFrame();
  return {};
}

void Shard::StageBaseFrame() {
  const Tree::Summary built = tree_.summary();
  log().Stage(built.tip.version, FrameWriter(built.tip.version, 0, 0).Finish(built.root));
}

Status Shard::Build(std::string& outline) {
  const std::shared_ptr<const Base> source = base();
  const bool write_pages =
      !options_.read_only &&
      source->data_bytes() > std::min(kSmallBaseBytes, options_.tuning.segment_bytes / kShardCount);
  std::vector<Place> places;
  if (!outline.empty()) {
    TF_ASSIGN(places, PlacesOf(place_, std::exchange(outline, {})));
  }
  BucketCutter cutter(place_, std::move(places), options_.tuning.bucket_keys);
  std::uint64_t key_count = 0;
  std::size_t next_block = 0;
  for (bool ended = false; !ended;) {
    TF_ASSIGN(const EntryList entries,
              source->Read(next_block, std::min(kBuildBatchBytes, memory_bytes_ / 4 + 1)));
    ended = next_block == source->blocks().size();
    key_count += entries.size();
    cutter.Add(entries);
    const std::vector<BucketBody> bodies = cutter.Cut(ended);
    TF_ASSIGN(std::vector<HashedBucket> buckets, MakeBuckets(bodies));

    std::vector<PageFiles::Page> pages;
    std::vector<std::string> packed(bodies.size());
    for (std::size_t i = 0; i < bodies.size(); ++i) {
      if (write_pages) packed[i] = PackBody(bodies[i].bytes);
      pages.push_back({tree_.Prepare(bodies[i].place), packed[i], /*packed=*/true});
      PutByte(outline, bodies[i].place.depth);
    }
    std::vector<PageAddress> addresses(pages.size());
    if (write_pages) {
      TF_ASSIGN(addresses, pages_.Write(pages));
    }
    for (std::size_t i = 0; i < pages.size(); ++i) {
      write_pages ? tree_.Plant(pages[i].node, buckets[i].root, addresses[i])
                  : tree_.Plant(pages[i].node, buckets[i]);
    }
  }
  const Tip tip{source->version(), source->log_position()};
  TF_TRY(tree_.Seal(tip, key_count));
  checkpoints_.StartAt(tip);
  return write_pages ? checkpoints_.WriteWhole() : Status();
}

Result<HashedBucket> Shard::BucketInBase(const Place& place) {
  TF_ASSIGN(const EntryList entries, base()->ReadRange(place.bits, place.last()));
  BucketCutter cutter(place, {place}, options_.tuning.bucket_keys);
  cutter.Add(entries);
  TF_ASSIGN(std::vector<HashedBucket> buckets, MakeBuckets(cutter.Cut(/*no_more_entries=*/true)));
  return std::move(buckets.front());
}

Status Shard::Resume(Version version, Pages pages) {
  TF_ASSIGN(Base::Opened opened, Base::Open(base_files_));
  // New chains will forget what lies before this base, so its name must not be only in cache.
  if (opened.base->log_position() > 0 && !options_.read_only) {
    TF_TRY(base_files_.index.SyncNames());
  }
  SetBase(opened.base);
  TF_TRY(pages_.Open());
  TF_ASSIGN(const bool restored, checkpoints_.Restore());
  if (!options_.read_only) TF_TRY(checkpoints_.RemoveLeftovers());
  if (!restored) TF_TRY(Build(opened.outline));

  const Tip start = checkpoints_.durable();
  if (start.version > version || start.version < opened.base->version()) {
    return Error(Code::kCorrupt, "its checkpoint is of version {}, outside {} to {}",
                 Number(start.version), Number(opened.base->version()), Number(version));
  }
  if (log().begin_position() > std::max(opened.base->log_position(), log().horizon().position)) {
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
                  tree_.summary().cache_limit_bytes / kCacheBytesPerReplayedBucket);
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
  return ScanFrames(log(), tree_.summary().tip, version, ReplayBatchBytes(), replay);
}

// Only a rebuild, a start with less memory, or a very wide block has more dirty buckets than fit.
// Even that goes on in memory if the disk is full (C6).
Result<bool> Shard::MustShedDirtyBuckets() const {
  const Tree::Summary tree = tree_.summary();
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
  TF_ASSIGN(const Checkpoints::Draft draft, checkpoints_.Write());
  return checkpoints_.Publish(draft);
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
  if (frames.size() > 1 && tops.size() > AffordableBuckets() &&
      tree_.CountBuckets(tops) > AffordableBuckets()) {
    return Replayed::kNone;
  }
  const std::uint64_t forget_before = base()->log_position();
  const Progress& progress = frames.back().info.progress;
  const Tip start = tree_.summary().tip;
  Replayed replayed = Replayed::kInMemory;
  auto split = batch.splits.begin();
  for (std::size_t begin = 0;;) {
    const std::size_t end = frames.size() > 1 ? tops.size() : EndOfLot(tops, begin);
    const bool last = end == tops.size();
    const RewriteJob job{.updates = std::span(batch.updates).subspan(begin, end - begin),
                         .logged = std::span(batch.logged).subspan(begin, end - begin),
                         .forget_before = forget_before,
                         .heat_scale = &tree_.heat_scale()};
    TF_ASSIGN(Located located, LoadAndLocate(disk(), tree_, job.updates, kScanGapBytes));
    Revision revision;
    TF_ASSIGN(revision.rewritten, RewriteBuckets(job, located.targets));
    tree_.Plan(located, /*frame=*/nullptr, revision);
    if (last && revision.root != batch.root) {
      return Error(Code::kCorrupt, "replay gives another root at version {}",
                   Number(progress.version));
    }
    const Tip tip = last ? Tip{progress.version, progress.end_position} : start;
    tree_.Publish(std::move(located), std::move(revision), tip, tip.version);

    // A bucket that has yet to split may be too long for a page. A frame lists them in order.
    for (; split != batch.splits.end() && (last || split->place.last() < tops[end]); ++split) {
      TF_TRY(ReplaySplit(*split));
    }
    if (last) break;
    begin = end;
    TF_ASSIGN(const bool crowded, MustShedDirtyBuckets());
    if (!crowded) continue;
    TF_TRY(checkpoints_.WriteAllEarly());
    tree_.EmptyCache();
    replayed = Replayed::kWithEarlyPages;
  }
  for (const ReplayBatch::TierMark& tier : batch.tiers) {
    TF_TRY(tree_.ExtendTier(tier.place, tier.version, tier.position, forget_before));
  }
  return replayed;
}

std::size_t Shard::EndOfLot(std::span<const std::uint64_t> tops, std::size_t begin) {
  const std::size_t least_end = begin + std::min(AffordableBuckets(), kMostLotKeys);
  if (least_end >= tops.size()) return tops.size();
  const Place place = tree_.PlaceOf(tops[least_end - 1]);
  return std::ranges::upper_bound(tops, place.last()) - tops.begin();
}

Status Shard::ReplaySplit(const Record& split) {
  BucketHandle target = tree_.WholeBucketOf(split.place.bits);
  if (target.place != split.place) {
    return Error(Code::kCorrupt, "the split at {} names no bucket", split.position);
  }
  TF_TRY(LoadBuckets(disk(), std::span(&target, 1), {}));
  TF_ASSIGN(std::vector<PlacedBucket> parts,
            SplitBucket(*target.bucket, split.place, split.outline));
  tree_.Replay({split.place, split.position, std::move(parts)});
  return {};
}

}  // namespace tallyfold::paged
