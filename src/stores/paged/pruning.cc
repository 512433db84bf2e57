// Pruning a shard: a new base at a later version takes the place of the log before it. No page or
// chain is touched, because a position before the base simply means "look in the base".
//
//   crash during        recovery
//   the data file       uses the old base; the next try starts the file again
//   the index           uses either, since the index is named only once it is whole
//   removing the old    uses the new base; the next DropBelowBase removes what is left

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "stores/paged/shard.h"
#include "stores/paged/shard_view.h"

namespace tallyfold::paged {
namespace {

// A new base costs a pass over the shard's values and a scattered read of each page, so it waits
// until it frees enough to pay for both, unless the disk has little room left.
constexpr std::uint64_t kBaseBytesPerFreedByte = 2;
constexpr std::uint64_t kFreedBytesPerKey = 40;
constexpr std::uint64_t kBasesOfRoom = 4;

}  // namespace

Result<bool> Shard::WorthRebasing(Version version) const {
  const std::shared_ptr<const Base> current = base();
  if (version <= current->version()) return false;
  const std::uint64_t segment_bytes = log().options().segment_bytes;
  if (log().flushed_position() < log().begin_position() + segment_bytes) return false;
  TF_ASSIGN(const FrameInfo frame, log().Find(version));
  if (frame.position < log().begin_position() + segment_bytes) return false;
  const std::uint64_t freed_bytes = frame.position - current->log_position();
  if (freed_bytes >= current->data_bytes() / kBaseBytesPerFreedByte &&
      freed_bytes >= tree_.summary().key_count * kFreedBytesPerKey) {
    return true;
  }
  TF_ASSIGN(const std::uint64_t free_bytes, disk().FreeBytes(log().options().directory));
  return free_bytes < current->data_bytes() * kBasesOfRoom;
}

Status Shard::Rebase(Version version, const std::atomic<bool>& interrupted) {
  // Whatever an earlier try left goes first.
  TF_TRY(DropBelowBase());
  dropped_below_base_ = false;
  TF_ASSIGN(const FrameInfo frame, log().Find(version));
  TF_ASSIGN(const std::unique_ptr<BaseWriter> writer, BaseWriter::Open(base_files_, version));

  const auto append = [&](std::span<const Entry> part) {
    EntryList entries;
    for (const Entry& entry : part) entries.Add(entry.key_hash, entry.key, entry.value);
    // These chunks are never taken up again, so a prefix only has to put them in order.
    return writer->Append(Prefix::Of(part[0].key_hash, kMaxTreeDepth), entries, /*sync=*/false);
  };
  std::string outline;
  ShardView view(*this, version);
  TF_TRY(view.Scan(place_.bits, place_.last(), [&](ShardView::Buckets& buckets) -> Result<bool> {
    if (interrupted) return Error(Code::kCancelled, "pruning was interrupted");
    for (const Place& place : buckets.places) PutByte(outline, place.depth);
    TF_TRY(view.FetchInParts(buckets.entries, append));
    return true;
  }));
  TF_ASSIGN(std::shared_ptr<const Base> fresh, writer->Finish(frame.position));
  TF_TRY(fresh->Publish(outline));
  SetBase(std::move(fresh));
  return {};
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
