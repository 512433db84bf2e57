// Pruning a shard: one at a time, the files of its base are replaced by files at the floor. Once
// they all have passed some of the log and the sealed tables, those go. No page or chain is
// touched, because a position before the base simply means "look in the base". The entries come
// from sealed files, in one sequential pass, or from the pages and the log if the floor has
// overtaken sealing. An old file goes only after the new one has been read back and has given its
// node of the tree (H6).
//
//   crash during        recovery
//   the data file       uses the old file; the next DropBelowBase removes the new
//   the index           uses either, since the index is named only once it is whole
//   removing the old    uses the new file; the next DropBelowBase removes what is left

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/check.h"
#include "stores/paged/cache/page_reader.h"
#include "stores/paged/format/record.h"
#include "stores/paged/history/replacement.h"
#include "stores/paged/history/shard_view.h"
#include "stores/paged/shard.h"

namespace tallyfold::paged {
namespace {

// A new file costs a pass over its values and a scattered read of each of its pages, so it waits
// until the floor has passed enough to pay for both, unless the disk has little room left.
constexpr std::uint64_t kBaseBytesPerFreedByte = 2;
constexpr std::uint64_t kFreedBytesPerKey = 40;
constexpr std::uint64_t kBasesOfRoom = 4;
// A shard with fewer buckets may have no marks, so that each file's node takes a scan of it all.
constexpr std::uint64_t kBucketsForMarks = 2 << kTierLevels;
constexpr std::size_t kDeepestWithoutMarks = kShardBits + 2;
constexpr std::uint64_t kLeastFileBytes = 2 * parity::RunBytes(1);  // With its index.
constexpr std::uint64_t kLeastCutBytes = 256 << 10;
constexpr int kLotsPerMeasuring = 4;
constexpr std::uint64_t kLengthBytesPerKey = 2;

double TopsOf(TopRange range) { return 1.0 + static_cast<double>(range.last - range.first); }

SealedShard SealedAt(const Shard& shard, Version version) {
  const auto& find = shard.options().sealed_shard;
  return find ? find(shard.place().bits >> (64 - kShardBits), version) : SealedShard();
}

Status VisitPages(Shard& shard, Version version, const std::atomic<bool>& interrupted,
                  const Place& place, const SealedShard::Visitor& visit) {
  bool wants_more = true;
  const auto pass_on = [&](std::span<const Entry> part) {
    for (const Entry& entry : part) {
      if (wants_more && place.Contains(entry.key_hash.top()))
        wants_more = visit(entry.key_hash, entry.key, entry.value);
    }
    return Status();
  };
  ShardView view(shard, version);
  const Status scanned =
      view.Scan(place.bits, place.last(), [&](ShardView::Buckets& buckets) -> Result<bool> {
        if (interrupted) return PruningInterrupted();
        TF_TRY(view.FetchInParts(buckets.entries, pass_on));
        return wants_more;
      });
  return !scanned.ok() && view.stale() ? PruningInterrupted() : scanned;
}

// Whether a place's subtree, with what the log has beside its path, gives the frame's root.
Result<bool> FitsLog(Shard& shard, const FrameInfo& frame, Place place, Subtree node) {
  ShardView view(shard, frame.version());
  Result<ShardView::OldPath> path = ShardView::OldPath();
  if (place != shard.place()) path = view.DescendOld(place.bits, place.depth);
  if (!path.ok() && view.stale()) return PruningInterrupted();
  TF_TRY(path.status());
  for (; place != shard.place(); place = place.Parent()) {
    const bool is_right = place.Parent().GoesRight(place.bits);
    const std::size_t level = place.depth - kShardBits - 1;
    Subtree sibling;
    if (level < path->siblings.size()) {
      sibling = path->siblings[level];
    } else {
      std::vector<Entry> beside = path->entries;
      std::erase_if(beside, [other = place.Parent().Child(!is_right)](const Entry& entry) {
        return !other.Contains(entry.key_hash.top());
      });
      sibling = RootOfEntries(beside, place.depth);
    }
    node = is_right ? Join(sibling, node) : Join(node, sibling);
  }
  TF_ASSIGN(const Frame whole, shard.log().ReadFrame(frame.position));
  TF_ASSIGN(const Subtree root, RootIn(whole));
  return node.hash == root.hash;
}

}  // namespace

// Large values lie in the log and the tables, and only their entries in the pages give their size.
// The floor may be at any version, so the base is taken to grow as large as the shard has been.
ShardHistory::PruningBytes Shard::MeasurePruning() {
  for (int lot = 0; lot < kLotsPerMeasuring && next_to_measure_; ++lot) {
    least_added_while_measuring_ = std::min(least_added_while_measuring_, added_bytes_.load());
    std::optional<std::uint64_t> next = next_to_measure_;
    Result<std::vector<BucketHandle>> handles = NextBuckets(next);
    // The next call tries again. Damage is for the scrub to report.
    if (!handles.ok()) break;
    if (!LoadBuckets(disk(), *handles, {.cache = false, .gap_bytes = kScanGapBytes}).ok()) break;
    std::vector<EntryView> entries;
    for (const BucketHandle& handle : *handles) {
      entries.clear();
      TF_CHECK(ViewEntries(handle.bucket->body(), entries));
      for (const EntryView& entry : entries) measured_bytes_ += entry.size_bytes;
    }
    next_to_measure_ = next;
  }
  const Tree::Summary summary = tree().summary();
  const std::uint64_t entry_bytes =
      std::max<std::int64_t>(measured_bytes_ - least_added_while_measuring_ + most_added_bytes_, 0);
  const std::shared_ptr<const Base> current = base();
  const std::uint64_t whole_bytes =
      std::max(current->data_bytes(), entry_bytes + kLengthBytesPerKey * summary.key_count);
  // A file may take the place of two, and half of a third.
  std::uint64_t largest_bytes = 0;
  for (const Base::Share& share : current->shares())
    largest_bytes = std::max(largest_bytes, share.file->file_bytes());
  const std::uint64_t new_bytes =
      std::min(whole_bytes, whole_bytes - current->data_bytes() + 3 * largest_bytes);
  const std::uint64_t new_files =
      std::size_t{1} << (base_folder_.DepthFor(new_bytes, TopsOf(TopRange::Of(place_))) -
                         kShardBits);
  return {.base = new_bytes + new_files * kLeastFileBytes,
          .checkpoint = 2 * summary.dirty_bytes,
          .cleaning = page_bytes(),
          .is_measured = !next_to_measure_};
}

Result<bool> Shard::WorthRebasing(Version version) const {
  const std::shared_ptr<const Base> current = base();
  if (version <= current->version() || version < current->newest()) return false;
  const SealedShard sealed = SealedAt(*this, version);
  if (sealed.holds_logs_back) return true;
  std::uint64_t freed_bytes = sealed.replaced_bytes;
  const auto free_bytes = [&] { return disk().FreeBytes(log().options().directory); };
  // A log is freed by the segment, unless the disk is so full that the engine cuts into one.
  std::uint64_t least_bytes = log().options().segment_bytes;
  if (least_bytes > kLeastCutBytes && log().disk_bytes() > kLeastCutBytes) {
    TF_ASSIGN(const std::uint64_t room_bytes, free_bytes());
    if (room_bytes < kShardCount * log().disk_bytes()) least_bytes = kLeastCutBytes;
  }
  const std::uint64_t first_end = log().begin_position() + least_bytes;
  if (log().flushed_position() >= first_end) {
    const Result<FrameInfo> frame = log().Find(version);
    if (frame.status().code() != Code::kPruned) TF_TRY(frame.status());
    if (frame.ok() && frame->position >= first_end) {
      freed_bytes += frame->position - std::max(current->log_position(), log().begin_position());
    }
  }
  if (freed_bytes == 0) return false;
  const std::uint64_t price_bytes =
      std::max(current->data_bytes() / kBaseBytesPerFreedByte,
               sealed.read ? 0 : tree().summary().key_count * kFreedBytesPerKey);
  // What the floor has passed since the last file pays for the next, so they come evenly.
  const double earned_share = static_cast<double>(Number(version) - Number(current->newest())) /
                              static_cast<double>(Number(version) - Number(current->version()));
  const TopRange next = current->oldest().tops;
  double next_share = TopsOf(next) / TopsOf(TopRange::Of(place_));
  // The shards start at different times, or they would keep in step.
  if (current->newest() == current->version() && next_share < 1) {
    next_share *= 1 - std::ldexp(static_cast<double>(place_.bits), -64);
  }
  if (freed_bytes >= price_bytes || freed_bytes * earned_share >= price_bytes * next_share) {
    return true;
  }
  TF_ASSIGN(const std::uint64_t room_bytes, free_bytes());
  return room_bytes < current->data_bytes() * kBasesOfRoom;
}

Result<Place> Shard::Rebase(Version version, const std::atomic<bool>& interrupted) {
  const std::lock_guard lock(replace_mutex_);
  const std::shared_ptr<const Base> current = base();
  // A repair has put in later keys meanwhile.
  if (version < current->newest()) return PruningInterrupted();
  const SealedShard sealed = SealedAt(*this, version);
  const Result<FrameInfo> frame = log().Find(version);
  if (frame.status().code() != Code::kPruned) TF_TRY(frame.status());
  if (!frame.ok() && !sealed.read) {
    return Error(Code::kUnavailable, "no sealed files lead up to version {}", Number(version));
  }
  const bool has_marks = tree().key_count() >= kBucketsForMarks * options_.tuning.bucket_keys;
  // Nothing is replayed over a base whose frame has gone, and chains may forget less than they
  // could.
  Replacement next{
      .widest = WidestIn({current->oldest().tops.first, place_.last()}),
      .deepest = has_marks ? kDeepestBaseFile : kDeepestWithoutMarks,
      .version = version,
      .age = {version, frame.ok() ? frame->position
                                  : std::max(sealed.log_position, current->log_position())}};
  if (sealed.read) {
    next.source = [&](const Place& place, const SealedShard::Visitor& visit) {
      return sealed.read(place.ToPrefix(), visit);
    };
    next.is_right = [&](const Place& place, const Subtree& stored) -> Result<bool> {
      TF_ASSIGN(const Hash wanted, sealed.node(place.ToPrefix()));
      return stored.hash == wanted;
    };
    Result<Place> replaced = Replace(next, interrupted);
    if (replaced.status().code() != Code::kUnavailable || !frame.ok()) return replaced;
  }
  next.source = std::bind_front(VisitPages, std::ref(*this), version, std::cref(interrupted));
  next.is_right = std::bind_front(FitsLog, std::ref(*this), *frame);
  return Replace(next, interrupted);
}

Result<Place> Shard::Replace(const Replacement& wanted, const std::atomic<bool>& interrupted) {
  // Whatever an earlier try left goes first.
  TF_TRY(RemoveUnusedFiles());
  has_unused_files_ = true;
  const Result<std::shared_ptr<const BaseFile>> file =
      WriteReplacement(base_folder_, wanted, interrupted);
  if (file.ok()) SetBase(base()->With(*file));
  const Status removed = RemoveUnusedFiles();
  TF_TRY(file.status());
  TF_TRY(removed);
  return (*file)->name().place;
}

Status Shard::RemoveUnusedFiles() {
  if (!has_unused_files_) return {};
  const std::shared_ptr<const Base> current = base();
  TF_TRY(base_folder_.RemoveAllBut(std::bind_front(&Base::Uses, current.get())));
  has_unused_files_ = false;
  return {};
}

Status Shard::DropBelowBase() {
  const std::lock_guard lock(replace_mutex_);
  TF_TRY(RemoveUnusedFiles());
  const std::uint64_t position = base()->log_position();
  if (position == dropped_below_) return {};
  TF_TRY(log().DropBelow(position));
  dropped_below_ = position;
  return {};
}

}  // namespace tallyfold::paged
