// Pruning a shard: a new base at a later version takes the place of the log and the sealed
// tables before it. No page or chain is touched, because a position before the base simply means
// "look in the base". The entries come from sealed files, in one sequential pass, or from the pages
// and the log if the floor has overtaken sealing.
// The old base and log go only after the new base has been read back and has given its root (H6).
//
//   crash during        recovery
//   the data file       uses the old base; the next try starts the file again
//   the index           uses either, since the index is named only once it is whole
//   removing the old    uses the new base; the next DropBelowBase removes what is left

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "stores/paged/cache/page_reader.h"
#include "stores/paged/format/record.h"
#include "stores/paged/history/shard_view.h"
#include "stores/paged/shard.h"

namespace tallyfold::paged {
namespace {

// A new base costs a pass over the shard's values and a scattered read of each page, so it waits
// until it frees enough to pay for both, unless the disk has little room left.
constexpr std::uint64_t kBaseBytesPerFreedByte = 2;
constexpr std::uint64_t kFreedBytesPerKey = 40;
constexpr std::uint64_t kBasesOfRoom = 4;
constexpr std::size_t kReadBackBytes = 256 << 10;
constexpr std::size_t kChunkBytes = 512 << 10;
constexpr std::size_t kBucketsPerLook = 256;
constexpr int kLotsPerMeasuring = 4;
constexpr std::uint64_t kLengthBytesPerKey = 2;

Status Interrupted() { return Error(Code::kCancelled, "pruning was interrupted"); }

// The root of what the disk holds of a base whose buckets are at `places`.
Result<Subtree> RootOnDisk(const Base& base, std::span<const Place> places,
                           const std::atomic<bool>& interrupted) {
  SubtreeFold fold;
  std::vector<Hash> key_hashes;
  std::vector<Hash> leaves;
  for (std::size_t next_block = 0; !places.empty();) {
    if (interrupted) return Interrupted();
    TF_ASSIGN(const EntryList entries, base.Read(next_block, kReadBackBytes));
    const std::vector<Hash> more_leaves = LeafHashes(entries);
    key_hashes.insert(key_hashes.end(), entries.key_hashes.begin(), entries.key_hashes.end());
    leaves.insert(leaves.end(), more_leaves.begin(), more_leaves.end());

    // A bucket is whole once a later key has come, or the last block.
    std::vector<LeafRun> runs;
    std::size_t used = 0;
    for (const Place& place : places) {
      std::size_t end = used;
      while (end < key_hashes.size() && key_hashes[end].top() <= place.last()) ++end;
      if (end == key_hashes.size() && next_block < base.blocks().size()) break;
      runs.push_back({std::span(key_hashes).subspan(used, end - used),
                      std::span(leaves).subspan(used, end - used), place.depth});
      used = end;
    }
    std::vector<Subtree> roots(runs.size());
    RootsOf(runs, roots);
    for (std::size_t i = 0; i < roots.size(); ++i) fold.Add(places[i], roots[i]);
    places = places.subspan(roots.size());
    key_hashes.erase(key_hashes.begin(), key_hashes.begin() + used);
    leaves.erase(leaves.begin(), leaves.begin() + used);
  }
  return fold.result();
}

// A new base that is wrong is a write that failed, and no damage: nothing depends on it yet.
Status CheckReadsBack(const Shard& shard, const Base& fresh, std::string_view outline,
                      const Subtree& wanted, const std::atomic<bool>& interrupted) {
  TF_ASSIGN(const std::vector<Place> places, PlacesOf(shard.place(), outline));
  const Result<Subtree> root = RootOnDisk(fresh, places, interrupted);
  if (root.status().code() != Code::kCorrupt) TF_TRY(root.status());
  if (root.ok() && root->hash == wanted.hash) return {};
  return Error(Code::kIo, "the new base of version {} does not read back as it was written",
               Number(fresh.version()));
}

SealedShard SealedAt(const Shard& shard, Version version) {
  const auto& find = shard.options().sealed_shard;
  return find ? find(shard.place().bits >> (64 - kShardBits), version) : SealedShard();
}

// The shape of the tree when the log ended at `bound`.
std::string OutlineAt(Shard& shard, std::uint64_t bound) {
  std::string outline;
  const std::uint64_t last = shard.place().last();
  for (std::uint64_t first = shard.place().bits;;) {
    const std::vector<OldPiece> pieces =
        shard.tree().OldBuckets(bound, first, last, kBucketsPerLook);
    for (const OldPiece& piece : pieces) PutByte(outline, piece.place.depth);
    if (pieces.back().place.last() == last) return outline;
    first = pieces.back().place.last() + 1;
  }
}

Status AppendChunk(BaseWriter& writer, const EntryList& entries) {
  if (entries.size() == 0) return {};
  // These chunks are never taken up again, so a prefix only has to put them in order.
  return writer.Append(Prefix::Of(entries.key_hashes[0], kMaxTreeDepth), entries, /*sync=*/false);
}

// These two write the entries, and return the root that they must give.

Result<Subtree> CopyFromFiles(const SealedShard& sealed, BaseWriter& writer,
                              const std::atomic<bool>& interrupted) {
  EntryList entries;
  std::size_t bytes = 0;
  const auto add = [&](const Hash& key_hash, std::string_view key, std::string_view value) {
    entries.Add(key_hash, key, value);
    bytes += sizeof(Hash) + key.size() + value.size();
    if (bytes < kChunkBytes) return Status();
    bytes = 0;
    return interrupted ? Interrupted() : AppendChunk(writer, std::exchange(entries, {}));
  };
  TF_ASSIGN(const Subtree root, sealed.read(add));
  TF_TRY(AppendChunk(writer, entries));
  return root;
}

Result<Subtree> CopyFromPages(Shard& shard, const FrameInfo& frame, BaseWriter& writer,
                              const std::atomic<bool>& interrupted) {
  const auto append = [&](std::span<const Entry> part) {
    EntryList entries;
    for (const Entry& entry : part) entries.Add(entry.key_hash, entry.key, entry.value);
    return AppendChunk(writer, entries);
  };
  ShardView view(shard, frame.version());
  const Place& place = shard.place();
  const Status scanned =
      view.Scan(place.bits, place.last(), [&](ShardView::Buckets& buckets) -> Result<bool> {
        if (interrupted) return Interrupted();
        TF_TRY(view.FetchInParts(buckets.entries, append));
        return true;
      });
  if (!scanned.ok() && view.stale()) return Interrupted();
  TF_TRY(scanned);
  TF_ASSIGN(const Frame whole, shard.log().ReadFrame(frame.position));
  return RootIn(whole);
}

}  // namespace

// Large values lie in the log and the tables, and only their entries in the pages give their size.
// The floor may be at any version, so the base is taken to be as large as the shard has been.
ShardHistory::PruningBytes Shard::MeasurePruning() {
  for (int lot = 0; lot < kLotsPerMeasuring && next_to_measure_; ++lot) {
    least_added_while_measuring_ = std::min(least_added_while_measuring_, added_bytes_.load());
    std::optional<std::uint64_t> next = next_to_measure_;
    std::vector<BucketHandle> handles = NextBuckets(next);
    // The next call tries again. Damage is for the scrub to report.
    if (!LoadBuckets(disk(), handles, {.cache = false, .gap_bytes = kScanGapBytes}).ok()) break;
    std::vector<EntryView> entries;
    for (const BucketHandle& handle : handles) {
      entries.clear();
      TF_CHECK(ViewEntries(handle.bucket->body(), entries));
      for (const EntryView& entry : entries) measured_bytes_ += entry.size_bytes;
    }
    next_to_measure_ = next;
  }
  const Tree::Summary summary = tree().summary();
  const std::uint64_t entry_bytes =
      std::max<std::int64_t>(measured_bytes_ - least_added_while_measuring_ + most_added_bytes_, 0);
  return {
      .base = std::max(base()->data_bytes(), entry_bytes + kLengthBytesPerKey * summary.key_count),
      .checkpoint = 2 * summary.dirty_bytes,
      .cleaning = page_bytes(),
      .is_measured = !next_to_measure_};
}

Result<bool> Shard::WorthRebasing(Version version) const {
  const std::shared_ptr<const Base> current = base();
  if (version <= current->version()) return false;
  const SealedShard sealed = SealedAt(*this, version);
  if (sealed.holds_logs_back) return true;
  std::uint64_t freed_bytes = sealed.replaced_bytes;
  const std::uint64_t first_end = log().begin_position() + log().options().segment_bytes;
  if (log().flushed_position() >= first_end) {
    const Result<FrameInfo> frame = log().Find(version);
    if (frame.status().code() != Code::kPruned) TF_TRY(frame.status());
    if (frame.ok() && frame->position >= first_end) {
      freed_bytes += frame->position - std::max(current->log_position(), log().begin_position());
    }
  }
  if (freed_bytes == 0) return false;
  if (freed_bytes >= current->data_bytes() / kBaseBytesPerFreedByte &&
      (sealed.read || freed_bytes >= tree().summary().key_count * kFreedBytesPerKey)) {
    return true;
  }
  TF_ASSIGN(const std::uint64_t free_bytes, disk().FreeBytes(log().options().directory));
  return free_bytes < current->data_bytes() * kBasesOfRoom;
}

Status Shard::Rebase(Version version, const std::atomic<bool>& interrupted) {
  const SealedShard sealed = SealedAt(*this, version);
  const Result<FrameInfo> frame = log().Find(version);
  if (frame.status().code() != Code::kPruned) TF_TRY(frame.status());
  if (!frame.ok() && !sealed.read) {
    return Error(Code::kUnavailable, "no sealed files lead up to version {}", Number(version));
  }
  // Nothing is replayed over a base whose frame has gone, so any shape will do, and chains may
  // forget less than they could.
  const std::string outline =
      OutlineAt(*this, frame.ok() ? frame->progress.end_position : UINT64_MAX);
  const std::uint64_t position =
      frame.ok() ? frame->position : std::max(sealed.log_position, base()->log_position());

  const auto write = [&](bool from_files) -> Status {
    // Whatever an earlier try left goes first.
    TF_TRY(DropBelowBase());
    dropped_below_base_ = false;
    TF_ASSIGN(const std::unique_ptr<BaseWriter> writer, BaseWriter::Open(base_files_, version));
    TF_ASSIGN(const Subtree root, from_files ? CopyFromFiles(sealed, *writer, interrupted)
                                             : CopyFromPages(*this, *frame, *writer, interrupted));
    TF_ASSIGN(std::shared_ptr<const Base> fresh, writer->Finish(position));
    TF_TRY(CheckReadsBack(*this, *fresh, outline, root, interrupted));
    TF_TRY(fresh->Publish(outline));
    SetBase(std::move(fresh));
    return {};
  };
  const Status written = write(/*from_files=*/sealed.read != nullptr);
  return written.code() == Code::kUnavailable && frame.ok() ? write(/*from_files=*/false) : written;
}

Status Shard::DropBelowBase() {
  if (dropped_below_base_) return {};
  const std::shared_ptr<const Base> current = base();
  // An index goes durably before its data, so that no crash leaves it without.
  const auto other = [&](std::uint64_t version) { return version != Number(current->version()); };
  TF_TRY(base_files_.index.RemoveIf(other));
  TF_TRY(base_files_.index.SyncNames());
  TF_TRY(base_files_.data.RemoveIf(other));
  TF_TRY(log().DropBelow(current->log_position()));
  dropped_below_base_ = true;
  return {};
}

}  // namespace tallyfold::paged
