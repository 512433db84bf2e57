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
constexpr std::uint64_t kBaseFilesPerSegment = 8;
constexpr std::uint64_t kLeastBaseFileBytes = 32 << 10;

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

BaseFolder BaseFolderOf(const StateOptions& options, std::size_t index) {
  BaseFolder::Options folder{
      .disk = options.disk,
      .directory = options.directory_of(NameOf(index)),
      .owner = std::string(options.ledger.view()) + NameOf(index),
      .shard = Place::OfShard(index),
      .file_bytes =
          std::max(options.tuning.segment_bytes / kBaseFilesPerSegment, kLeastBaseFileBytes)};
  if (!options.read_only) {
    folder.on_mended = [runtime = options.runtime](const std::string& path) {
      runtime->Log(Severity::kWarning, fmt::format("a bad sector of {} was mended", path));
    };
  }
  return BaseFolder(std::move(folder));
}

}  // namespace

Shard::Memory::Memory(const Place& place, FileFamily page_family, FileFamily checkpoint_family,
                      std::size_t tree_bytes, const Tuning& tuning)
    : pages(std::move(page_family), tuning),
      tree(place, pages, {.memory_bytes = tree_bytes, .bucket_keys = tuning.bucket_keys}),
      checkpoints(std::move(checkpoint_family), tree, tuning) {}

Shard::Shard(const StateOptions& options, std::size_t index)
    : LogStore(options, NameOf(index)),
      options_(options),
      place_(Place::OfShard(index)),
      memory_bytes_(TreeBytesOf(options.memory_bytes)),
      base_folder_(BaseFolderOf(options, index)),
      checkpoint_files_(FamilyOf(options, index, kMerkleStore, CheckpointStem(index))),
      memory_(std::make_unique<Memory>(place_, FamilyOf(options, index, name(), kPagesStem),
                                       checkpoint_files_, memory_bytes_, options.tuning)),
      load_mutex_(*options.runtime) {}

Status Shard::Cut(const std::optional<Progress>& keep) {
  TF_TRY(LogStore::Cut(keep));
  if (keep) return {};
  EndLoad();
  TF_TRY(DiscardCheckpoint());
  return base_folder_.RemoveAll();
}

std::uint64_t Shard::disk_bytes() const {
  const std::shared_ptr<const Base> current = base();
  return LogStore::disk_bytes() + page_files().total_bytes() + checkpoints().disk_bytes() +
         checkpoints().hot_files().disk_bytes() + (current == nullptr ? 0 : current->disk_bytes());
}

std::shared_ptr<const Base> Shard::base() const {
  const std::lock_guard lock(base_mutex_);
  return memory_->base;
}

void Shard::SetBase(std::shared_ptr<const Base> base) {
  tree().SetAside(base->memory_bytes());
  const std::lock_guard lock(base_mutex_);
  memory_->base.swap(base);
}

Result<std::unique_ptr<Shard::Memory>> Shard::Bequeath(Version version) {
  // Rewinding could bring a bad page back, under a cached bucket that has other chains.
  if (mended_at_ > version) return Error(Code::kCorrupt, "it has had to mend pages");
  tree().SetPageMender(nullptr);
  std::vector<BucketHandle> needed = tree().NeededToRewind(version);
  TF_TRY(LoadBuckets(disk(), needed, {.cache = false}));
  tree().Rewind(version, needed);
  return std::move(memory_);
}

void Shard::Inherit(std::unique_ptr<Memory> memory) {
  const std::optional<Progress> end = log().tip();
  inherited_ = end && end->version == memory->tree.summary().tip.version &&
               memory->tree.memory_bytes() == memory_bytes_;
  if (inherited_) memory_ = std::move(memory);
}

Shard::Pressure Shard::pressure() const {
  const std::uint64_t replay_from = checkpoints().durable().log_position;
  const Tree::Summary tree = memory_->tree.summary();
  const Tuning& tuning = options_.tuning;
  // However many buckets have changed, recovery need not do worse than read through all the files.
  // With regions it reads each one's image too.
  const double reads = std::min(tree.changed_buckets, page_files().total_bytes() / kScanGapBytes) *
                       (tree.region_depth == 0 ? 1 : 2);
  const double log_bytes = tree.tip.log_position - replay_from;
  const double backlog = std::max(
      {reads * kShardCount / tuning.replay_reads, log_bytes * kShardCount / tuning.replay_bytes,
       tree.changed_bytes / (tree.cache_limit_bytes * kChangedShareOfCache),
       tree.dirty_bytes / (tree.cache_limit_bytes * kDirtyShareOfCache)});
  return {backlog, checkpoints().ShouldWriteEarly(tree)};
}

Result<Subtree> Shard::Apply(Version version, std::span<const Update> updates, Version committed,
                             OldBuckets old_buckets) {
  std::size_t update_bytes = 0;
  for (const Update& update : updates) {
    const std::size_t size_bytes = update.key.size() + (update.value ? update.value->size() : 0);
    TF_TRY(CheckEntrySize(size_bytes));
    update_bytes += size_bytes + kLogBytesPerUpdate;
  }
  TF_ASSIGN(Located located, LoadAndLocate(disk(), tree(), updates, /*gap_bytes=*/0));

  const std::uint64_t forget_before = base()->log_position();
  FrameWriter frame(version, log().next_payload_position(), forget_before);
  frame.Reserve(update_bytes);
  Revision revision{.can_undo = old_buckets == OldBuckets::kKept};
  TF_ASSIGN(revision.rewritten, RewriteBuckets({.updates = updates,
                                                .frame = &frame,
                                                .forget_before = forget_before,
                                                .heat_scale = &tree().heat_scale(),
                                                .keeps_old_entries = revision.can_undo},
                                               located.targets));

  most_added_bytes_ =
      std::max(most_added_bytes_.load(), added_bytes_ += revision.rewritten.added_bytes);

  const std::size_t bucket_keys = options_.tuning.bucket_keys;
  for (std::size_t i = 0; i < located.targets.size(); ++i) {
    const Target& old = located.targets[i];
    if (revision.rewritten.buckets[i].entry_count <= bucket_keys ||
        old.place.depth == kMaxBucketDepth) {
      continue;
    }
    const BucketRef bucket = revision.rewritten.PatchOf(i).ApplyToCopy(*old.bucket);
    const std::string outline = OutlineOfSplit(*bucket, old.place, bucket_keys);
    TF_ASSIGN(std::vector<PlacedBucket> parts, SplitBucket(*bucket, old.place, outline));
    revision.splits.push_back({old.place,
                               frame.AddSplit(old.place, outline, WithoutHeat(old.bucket->body())),
                               std::move(parts)});
  }

  tree().Plan(located, &frame, revision);
  const Subtree root = revision.root;
  // The frame comes first, because a reader may follow a published chain into it at once.
  const FrameInfo staged = log().Stage(version, std::move(frame).Finish(root));
  tree().Publish(std::move(located), std::move(revision), {version, staged.progress.end_position},
                 committed);
  return root;
}

}  // namespace tallyfold::paged
