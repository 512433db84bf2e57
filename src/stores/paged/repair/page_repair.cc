// Mends damaged pages without touching the rest. A bucket is what the origin holds for its place,
// with the log's changes to those keys. So the log is read through once, and only the damaged
// buckets are rewritten and hashed.
//
// A running shard does that on the thread that meets the page, so only a block that needs the
// bucket waits. The new bucket is dirty, like any that has changed, and a crash before its
// checkpoint leaves the bad page to be met again.

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "stores/paged/cache/page_reader.h"
#include "stores/paged/repair/logged_changes.h"
#include "stores/paged/shard.h"

namespace tallyfold::paged {
namespace {

constexpr std::size_t kBucketsPerRead = 256;
// Each mend reads the log through, so after this many the rest of a file is searched at once.
constexpr std::size_t kMendsPerSearch = 16;
constexpr std::size_t kSearchStepBytes = 1 << 20;
constexpr std::size_t kMostPagesPerMend = 2048;

// Gives the handle's bucket its own part of the batch.
Status Advance(BucketHandle& handle, const ReplayBatch& batch, std::uint64_t forget_before) {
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
  return {};
}

}  // namespace

Result<std::vector<BucketHandle>> Shard::FindDamagedPages() {
  constexpr LoadOptions kScan{.cache = false, .gap_bytes = kScanGapBytes};
  TF_TRY(tree().LoadAllRegions());
  std::vector<BucketHandle> damaged;
  for (std::uint64_t first = place_.bits;;) {
    std::vector<BucketHandle> handles;
    TF_ASSIGN(std::vector<OldPiece> pieces,
              tree().OldBuckets(UINT64_MAX, first, place_.last(), kBucketsPerRead));
    handles.reserve(pieces.size());
    for (OldPiece& piece : pieces) {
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

Status Shard::RemakeBuckets(std::span<BucketHandle> handles) {
  const std::shared_ptr<const Base> source = base();
  TF_ASSIGN(const Tip origin, FirstStateOver(*source));
  for (BucketHandle& handle : handles) {
    TF_ASSIGN(HashedBucket old, BucketAtOrigin(source, handle.place));
    handle.bucket = std::move(old.bucket);
  }
  return AdvanceBuckets(handles, origin);
}

Status Shard::AdvanceBuckets(std::span<BucketHandle> handles, const Tip& from) {
  std::vector<Place> places;
  places.reserve(handles.size());
  for (const BucketHandle& handle : handles) places.push_back(handle.place);
  std::ranges::sort(places, {}, &Place::bits);
  const auto advance = [&](const ReplayBatch& batch) -> Status {
    for (BucketHandle& handle : handles) TF_TRY(Advance(handle, batch, base()->log_position()));
    return {};
  };
  TF_TRY(ScanChangesUnder(options_, log(), places, from, handles.front().version, advance));
  for (const BucketHandle& handle : handles) {
    const BucketBody body{handle.place, handle.bucket->body()};
    TF_ASSIGN(const std::vector<HashedBucket> hashed, MakeBuckets({&body, 1}));
    if (hashed.front().root != handle.root) {
      return Error(Code::kCorrupt, "its history does not give the pages of its checkpoint");
    }
  }
  return {};
}

Status Shard::MendPages() {
  TF_ASSIGN(std::vector<BucketHandle> damaged, FindDamagedPages());
  if (damaged.empty()) return {};
  TF_TRY(RemakeBuckets(damaged));
  TF_CHECK(tree().ReplacePages(damaged).empty());
  return WriteCheckpoint();
}

void Shard::MendPagesAsMet(std::function<void()> on_mended) {
  tree().SetPageMender(
      [this, on_mended = std::move(on_mended)](std::span<BucketHandle* const> handles) {
        Status mended = MendLivePages(handles);
        // The horizon may have moved on meanwhile.
        if (mended.code() == Code::kPruned) mended = MendLivePages(handles);
        if (mended.ok()) on_mended();
        return mended;
      });
}

Status Shard::MendPagesIn(const std::string& path, const std::function<Status()>& go_on) {
  TF_TRY(tree().LoadAllRegions());
  FileSet file;
  for (std::size_t number = 0; number < file.size(); ++number) {
    file[number] = page_files().family().PathOf(number) == path;
  }
  std::vector<PageHandle> bad;
  NodeId next = 0;
  for (bool has_ended = false; !has_ended;) {
    TF_TRY(go_on());
    std::vector<PageHandle> pages = tree().PagesIn(file, next, kSearchStepBytes);
    has_ended = pages.empty();
    std::ranges::sort(pages, {}, &PageHandle::address);
    std::vector<Extent> extents;
    extents.reserve(pages.size());
    for (const PageHandle& page : pages) extents.push_back(page.extent());
    const Result<AlignedBuffer> buffer = ReadExtents(disk(), extents, 0);
    if (buffer.status().code() != Code::kCorrupt) TF_TRY(buffer.status());
    for (std::size_t i = 0; i < pages.size(); ++i) {
      if (!buffer.ok() || !page_files().Unseal(pages[i], extents[i].bytes).ok())
        bad.push_back(pages[i]);
    }
    if (!has_ended && bad.size() < kMostPagesPerMend) continue;
    TF_TRY(tree().MendUnread(std::exchange(bad, {}),
                             Error(Code::kCorrupt, "the pages of {} cannot be made again", path)));
  }
  return {};
}

Status Shard::MendLivePages(std::span<BucketHandle* const> handles) {
  const std::lock_guard lock(mend_mutex_);
  const std::string& path = handles[0]->page.file->path();
  if (++live_mends_ % kMendsPerSearch == 0) {
    options_.on_damage(Blame(
        Error(Code::kCorrupt, "{} reads have met bad pages", live_mends_).At({.file = path})));
  }
  const Time began = options_.runtime->Now();
  std::vector<BucketHandle> mended;
  mended.reserve(handles.size());
  for (const BucketHandle* handle : handles) mended.push_back(*handle);
  TF_TRY(RemakeBuckets(mended));
  for (std::size_t i = 0; i < handles.size(); ++i) handles[i]->bucket = mended[i].bucket;
  // A cached part of a bucket may go on changing, until its delta is full.
  while (true) {
    const Version reached = mended.front().version;
    mended = tree().ReplacePages(mended);
    mended_at_ = tree().summary().tip.version;
    if (mended.empty()) break;
    TF_ASSIGN(const FrameInfo frame, log().Find(reached));
    TF_TRY(AdvanceBuckets(mended, {reached, frame.progress.end_position}));
  }
  options_.runtime->Log(
      Severity::kWarning,
      fmt::format("{} bad pages of {} were made again in {} ms", handles.size(), path,
                  (options_.runtime->Now() - began) / std::chrono::milliseconds(1)));
  return {};
}

}  // namespace tallyfold::paged
