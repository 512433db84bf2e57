#include "stores/paged/repair/lost_values.h"

#include <algorithm>
#include <vector>

#include "base/check.h"
#include "stores/paged/cache/page_reader.h"
#include "stores/paged/format/record.h"
#include "stores/paged/shard.h"

namespace tallyfold::paged {
namespace {

constexpr std::size_t kBucketsPerRead = 256;

// The bytes of some bad frames, of which most sectors may still be read.
struct Patch {
  const Log& log;
  std::uint64_t begin;
  std::uint64_t end;

  bool HasLost(std::uint64_t position) const {
    if (position < begin || position >= end) return false;
    const Result<std::string> head = log.Read(position, kRecordHeadBytes);
    const Result<Record> record = head.ok() ? DecodeRecord(*head, position) : head.status();
    return !record.ok() || !log.Read(position, kRecordHeadBytes + record->size_bytes).ok();
  }
};

Result<std::set<std::uint64_t>> LostAtTip(Shard& shard, const Patch& patch) {
  std::set<std::uint64_t> positions;
  for (std::uint64_t first = shard.place().bits;;) {
    std::vector<BucketHandle> handles;
    TF_ASSIGN(std::vector<OldPiece> pieces,
              shard.tree().OldBuckets(UINT64_MAX, first, shard.place().last(), kBucketsPerRead));
    handles.reserve(pieces.size());
    for (OldPiece& piece : pieces) {
      handles.push_back(*std::move(piece.bucket));
    }
    TF_TRY(LoadBuckets(shard.disk(), handles, {.cache = false, .gap_bytes = kScanGapBytes}));
    std::vector<Entry> entries;
    for (const BucketHandle& handle : handles)
      TF_TRY(DecodeEntries(handle.bucket->body(), entries));
    for (const Entry& entry : entries) {
      if (entry.form == Entry::Form::kOutside && patch.HasLost(entry.source()))
        positions.insert(entry.source());
    }
    if (handles.back().place.last() == shard.place().last()) return positions;
    first = handles.back().place.last() + 1;
  }
}

}  // namespace

Result<Version> LostValues::LastVersion(Store& store, VersionSpan frames, bool with_pages) {
  auto* const shard = dynamic_cast<Shard*>(&store);
  if (shard == nullptr) return frames.last;
  const Log& log = shard->log();
  const Result<FrameInfo> before = log.Find(Previous(std::max(frames.first, Version{1})));
  TF_ASSIGN(const FrameInfo after, log.Find(Next(frames.last)));
  const Patch patch{log, before.ok() ? std::max<std::uint64_t>(before->position, 1) : 1,
                    after.position};
  // A rollback may have taken the last frames that were searched.
  if (const auto frame = searched_ ? log.Find(searched_->version) : after;
      searched_ && (!frame.ok() || frame->progress != *searched_)) {
    *this = {};
  }
  if (with_pages && !has_read_pages_) {
    TF_ASSIGN(current_, LostAtTip(*shard, patch));
    has_read_pages_ = true;
  }

  const auto note = [&](const Record& record) {
    if (!record.is_change() || !record.replaced || !patch.HasLost(record.links.newest())) return;
    last_ = std::max(last_, Previous(record.version));
    current_.erase(record.links.newest());
  };
  const std::uint64_t end = log.flushed_position();
  std::uint64_t position = searched_ ? searched_->end_position : after.position;
  for (std::optional<LogScanner> scanner; position < end;) {
    if (!scanner) scanner.emplace(log, position);
    const Result<std::optional<Frame>> frame = scanner->Next();
    if (frame.status().code() == Code::kCorrupt) {
      // That is another patch, with a hole of its own.
      TF_ASSIGN(const Log::Damage around, log.Surround(position));
      position = around.after ? around.after->position : end;
      scanner.reset();
      continue;
    }
    TF_TRY(frame.status());
    if (!*frame) break;
    TF_TRY(DecodeFrame(**frame, note).status());
    searched_ = (*frame)->info.progress;
    position = searched_->end_position;
  }
  return current_.empty() ? std::max(last_, frames.last) : Version{UINT64_MAX};
}

}  // namespace tallyfold::paged
