#include "stores/paged/shard.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "stores/paged/cache/page_reader.h"
#include "stores/paged/format/record.h"
#include "stores/paged/tree/rewrite.h"

namespace tallyfold::paged {
namespace {

// Recovery holds the changed buckets whole, and a running shard only the dirty ones.
constexpr double kChangedShareOfCache = 0.5;
constexpr double kDirtyShareOfCache = 0.25;
// A change record and its share of tier records, without the key and value.
constexpr std::size_t kLogBytesPerUpdate = 96;

// The rest covers the logs' frames, buffers for I/O, and the buckets that are being read, changed
// or written.
std::size_t TreeBytesOf(std::uint64_t state_bytes) {
  const std::uint64_t buffer_bytes = std::min<std::uint64_t>(state_bytes / 6, 80 << 20);
  return (state_bytes - state_bytes / 12 - buffer_bytes) / kShardCount;
}

std::string NameOf(std::size_t index) { return fmt::format("state_{:02}", index); }

FileFamily FamilyOf(const StateOptions& options, std::size_t index, std::string_view store,
                    std::string_view stem) {
  return {*options.disk, options.directory_of(store), std::string(stem),
          std::string(options.ledger.view()) + NameOf(index)};
}

// Loads and rewrites the buckets a lot at a time. Unless a split will need the old bucket, its
// handle is left with the new one.
Result<Rewritten> RewriteInLots(Disk& disk, const RewriteJob& job, Located& located,
                                std::size_t bucket_keys) {
  constexpr std::size_t kBucketsPerLot = 1024;
  Rewritten all;
  for (std::size_t begin = 0; begin < located.handles.size(); begin += kBucketsPerLot) {
    const std::size_t count = std::min(kBucketsPerLot, located.handles.size() - begin);
    const auto handles = std::span(located.handles).subspan(begin, count);
    const auto starts = std::span(located.starts).subspan(begin, count + 1);
    TF_TRY(LoadBuckets(disk, handles, {.cache = false}));
    TF_ASSIGN(Rewritten lot, RewriteBuckets(job, {{handles.begin(), handles.end()},
                                                  {starts.begin(), starts.end()},
                                                  located.delta_limit_bytes}));
    for (std::size_t i = 0; i < count; ++i) {
      const BucketRef& made = lot.buckets[i].bucket;
      if (made->entry_count <= bucket_keys) handles[i].bucket = made;
      all.buckets.push_back(std::move(lot.buckets[i]));
    }
    all.added_keys += lot.added_keys;
  }
  return all;
}

}  // namespace

Shard::Shard(const StateOptions& options, std::size_t index)
    : LogStore(options, NameOf(index)),
      options_(options),
      place_(Place::OfShard(index)),
      memory_bytes_(TreeBytesOf(options.memory_bytes)),
      base_files_{FamilyOf(options, index, name(), kBaseStem),
                  FamilyOf(options, index, name(), kBaseIndexStem)},
      checkpoint_files_(FamilyOf(options, index, kMerkleStore, CheckpointStem(index))),
      pages_(FamilyOf(options, index, name(), kPagesStem), options.tuning),
      tree_(place_, pages_,
            {.memory_bytes = memory_bytes_, .bucket_keys = options.tuning.bucket_keys}),
      checkpoints_(checkpoint_files_, tree_, options.tuning),
      load_mutex_(*options.runtime) {}

Status Shard::Cut(const std::optional<Progress>& keep) {
  TF_TRY(LogStore::Cut(keep));
  if (keep) return {};
  loader_.reset();
  TF_TRY(DiscardCheckpoint());
  TF_TRY(base_files_.index.RemoveAll());
  return base_files_.data.RemoveAll();
}

std::uint64_t Shard::disk_bytes() const {
  const std::shared_ptr<const Base> current = base();
  return LogStore::disk_bytes() + pages_.total_bytes() + checkpoints_.disk_bytes() +
         (current == nullptr ? 0 : current->data_bytes());
}

std::shared_ptr<const Base> Shard::base() const {
  const std::lock_guard lock(base_mutex_);
  return base_;
}

void Shard::SetBase(std::shared_ptr<const Base> base) {
  tree_.SetAside(base->memory_bytes());
  const std::lock_guard lock(base_mutex_);
  base_.swap(base);
}

Shard::Pressure Shard::pressure() const {
  const std::uint64_t replay_from = checkpoints_.durable().log_position;
  const Tree::Summary tree = tree_.summary();
  const Tuning& tuning = options_.tuning;
  // However many buckets have changed, recovery need not do worse than read through all the files.
  const double reads = std::min(tree.changed_buckets, pages_.total_bytes() / kScanGapBytes);
  const double log_bytes = tree.tip.log_position - replay_from;
  const double backlog = std::max(
      {reads * kShardCount / tuning.replay_reads, log_bytes * kShardCount / tuning.replay_bytes,
       tree.changed_bytes / (tree.cache_limit_bytes * kChangedShareOfCache),
       tree.dirty_bytes / (tree.cache_limit_bytes * kDirtyShareOfCache)});
  return {backlog, checkpoints_.ShouldWriteEarly(tree)};
}

Result<Subtree> Shard::Apply(Version version, std::span<const Update> updates, Version committed,
                             OldBuckets old_buckets) {
  std::vector<std::uint64_t> tops;
  tops.reserve(updates.size());
  std::size_t update_bytes = 0;
  for (const Update& update : updates) {
    tops.push_back(update.key_hash.top());
    const std::size_t size_bytes = update.key.size() + (update.value ? update.value->size() : 0);
    TF_TRY(CheckEntrySize(size_bytes));
    update_bytes += size_bytes + kLogBytesPerUpdate;
  }
  Located located = tree_.Locate(tops);
  const bool keeps_old = old_buckets == OldBuckets::kKept;
  if (keeps_old) TF_TRY(LoadBuckets(disk(), located.handles, {}));

  const std::uint64_t horizon = base()->log_position();
  FrameWriter frame(version, log().next_payload_position(), horizon);
  frame.Reserve(update_bytes);
  const RewriteJob job{.updates = updates, .frame = &frame, .horizon = horizon};
  TF_ASSIGN(Rewritten rewritten,
            keeps_old ? RewriteBuckets(job, located)
                      : RewriteInLots(disk(), job, located, options_.tuning.bucket_keys));

  std::vector<Revision::Split> splits;
  for (std::size_t i = 0; i < located.handles.size(); ++i) {
    const BucketHandle& old = located.handles[i];
    const Bucket& bucket = *rewritten.buckets[i].bucket;
    if (bucket.entry_count <= options_.tuning.bucket_keys || old.place.depth == kMaxBucketDepth) {
      continue;
    }
    const std::string outline = OutlineOfSplit(bucket, old.place, options_.tuning.bucket_keys);
    TF_ASSIGN(std::vector<PlacedBucket> parts,
              SplitBucket(bucket, old.place, outline, tree_.pool()));
    splits.push_back({old.place,
                      frame.AddSplit(old.place, outline, WithoutHeat(old.bucket->body())),
                      std::move(parts)});
  }

  Revision revision = tree_.Plan(located.handles, std::move(rewritten.buckets));
  revision.splits = std::move(splits);
  revision.can_undo = keeps_old;
  revision.added_keys = rewritten.added_keys;
  for (Revision::Tier& tier : revision.tiers) frame.AddTier(tier.place, tier.before, tier.chain);
  const Subtree root = revision.root;
  // The frame comes first, because a reader may follow a published chain into it at once.
  const FrameInfo staged = log().Stage(version, std::move(frame).Finish(root));
  tree_.Publish(std::move(revision), {version, staged.progress.end_position}, committed);
  return root;
}

}  // namespace tallyfold::paged
