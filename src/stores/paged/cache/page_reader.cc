#include "stores/paged/cache/page_reader.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "stores/paged/format/delta.h"
#include "stores/paged/format/packing.h"
#include "stores/paged/tree/prefetch.h"

namespace tallyfold::paged {
namespace {

// These bound the memory of one round of reads.
constexpr std::size_t kLeastPagesPerRound = 256;
constexpr std::size_t kMostPagesPerRound = 4096;
constexpr std::size_t kShardMemoryPerPage = 32 << 10;
constexpr std::size_t kGapBytesPerRound = 4 << 20;
constexpr std::size_t kPagesPerTask = 64;
constexpr std::size_t kLargestBodyBytes = 1 << PageAddress::kLengthBits;
constexpr std::size_t kKeysPerBatch = 64;

Status BadPage(const PageHandle& page, std::string_view fault) {
  return Error(Code::kCorrupt, "the page at {} of {} {}", page.address.offset(), page.file->path(),
               fault)
      .At({.file = page.file->path(),
           .offset = page.address.offset(),
           .length = page.address.length()});
}

Result<std::string> BodyOf(const BucketHandle& handle, std::string_view page) {
  TF_ASSIGN(const std::string_view packed, handle.tree->pages().Unseal(handle.page, page));
  if (!handle.page.address.packed()) return std::string(packed);
  std::optional<std::string> body = UnpackBody(packed, kLargestBodyBytes);
  if (body) return *std::move(body);
  return BadPage(handle.page, "does not unpack");
}

Result<std::vector<std::string>> BodiesOf(std::span<BucketHandle* const> handles,
                                          std::span<const std::string_view> pages) {
  std::vector<std::string> bodies(handles.size());
  for (std::size_t i = 0; i < handles.size(); ++i) {
    TF_ASSIGN(bodies[i], BodyOf(*handles[i], pages[i]));
    const std::string_view delta = handles[i]->partial.delta();
    if (delta.empty()) continue;
    std::optional<std::string> amended = ApplyDelta(handles[i]->place, bodies[i], delta);
    if (!amended) return BadPage(handles[i]->page, "does not fit its delta");
    bodies[i] = *std::move(amended);
  }
  return bodies;
}

Status Decode(std::span<BucketHandle* const> handles, std::span<const std::string_view> pages) {
  TF_ASSIGN(const std::vector<std::string> bodies, BodiesOf(handles, pages));
  return AdoptBodies(handles, bodies);
}

// The pages point into the buffer.
Result<AlignedBuffer> ReadPages(Disk& disk, std::span<BucketHandle* const> handles,
                                std::size_t gap_bytes, std::vector<std::string_view>& pages) {
  std::vector<Extent> extents;
  extents.reserve(handles.size());
  for (const BucketHandle* handle : handles) extents.push_back(handle->page.extent());
  TF_ASSIGN(AlignedBuffer buffer, ReadExtents(disk, extents, gap_bytes));
  pages.reserve(extents.size());
  for (const Extent& extent : extents) pages.push_back(extent.bytes);
  return buffer;
}

// Returns those whose deltas have grown meanwhile.
std::vector<BucketHandle*> Admit(std::span<BucketHandle* const> handles) {
  std::vector<BucketHandle*> outdated;
  while (!handles.empty()) {
    Tree* tree = handles[0]->tree;
    const auto other = std::ranges::find_if(handles, [&](auto* one) { return one->tree != tree; });
    for (BucketHandle* one : tree->Admit({handles.begin(), other})) outdated.push_back(one);
    handles = {other, handles.end()};
  }
  return outdated;
}

Status LoadRound(Disk& disk, std::span<BucketHandle* const> handles, const LoadOptions& options) {
  std::vector<std::string_view> pages;
  TF_ASSIGN(const AlignedBuffer buffer, ReadPages(disk, handles, options.gap_bytes, pages));
  const std::size_t per_task = options.workers == nullptr ? handles.size() : kPagesPerTask;
  const auto task = [&](std::size_t index) -> Status {
    const std::size_t begin = index * per_task;
    const std::size_t count = std::min(per_task, handles.size() - begin);
    TF_TRY(Decode(handles.subspan(begin, count), std::span(pages).subspan(begin, count)));
    if (!options.cache) return {};
    for (BucketHandle* outdated : Admit(handles.subspan(begin, count))) {
      if (!options.follow_tip || !outdated->tree->Renew(*outdated)) continue;
      const std::size_t at = std::ranges::find(handles, outdated) - handles.begin();
      TF_TRY(Decode({&outdated, 1}, {&pages[at], 1}));
      Admit({&outdated, 1});
    }
    return {};
  };
  if (options.workers == nullptr) return task(0);
  return options.workers->TryEach((handles.size() + per_task - 1) / per_task, task);
}

}  // namespace

std::vector<std::uint64_t> TopsOf(std::span<const Hash> hashes) {
  std::vector<std::uint64_t> tops;
  tops.reserve(hashes.size());
  for (const Hash& hash : hashes) tops.push_back(hash.top());
  return tops;
}

Status LoadBuckets(Disk& disk, std::span<BucketHandle* const> handles, const LoadOptions& options) {
  std::vector<BucketHandle*> missing;
  for (BucketHandle* handle : handles) {
    if (handle->bucket == nullptr) missing.push_back(handle);
  }
  std::ranges::sort(missing, {}, [](const BucketHandle* handle) {
    return std::pair(handle->place.bits >> (64 - kShardBits), handle->page.address);
  });
  if (missing.empty()) return {};
  const std::size_t affordable = std::clamp(missing[0]->tree->memory_bytes() / kShardMemoryPerPage,
                                            kLeastPagesPerRound, kMostPagesPerRound);
  const std::size_t per_round = std::min(affordable, kGapBytesPerRound / (options.gap_bytes + 1));
  for (std::span<BucketHandle* const> rest = missing; !rest.empty();) {
    const auto round = rest.first(std::min(rest.size(), per_round));
    rest = rest.subspan(round.size());
    TF_TRY(LoadRound(disk, round, options));
  }
  return {};
}

Status LoadBuckets(Disk& disk, std::span<BucketHandle> handles, const LoadOptions& options) {
  std::vector<BucketHandle*> missing;
  for (BucketHandle& handle : handles) {
    if (handle.bucket == nullptr) missing.push_back(&handle);
  }
  return LoadBuckets(disk, std::span<BucketHandle* const>(missing), options);
}

Result<std::vector<std::string>> ReadBodies(Disk& disk, std::span<BucketHandle* const> handles) {
  std::vector<std::string_view> pages;
  TF_ASSIGN(const AlignedBuffer buffer, ReadPages(disk, handles, kScanGapBytes, pages));
  return BodiesOf(handles, pages);
}

Status AdoptBodies(std::span<BucketHandle* const> handles, std::span<const std::string> bodies) {
  std::vector<BucketBody> placed;
  placed.reserve(handles.size());
  for (std::size_t i = 0; i < handles.size(); ++i) {
    placed.push_back(
        {handles[i]->place, bodies[i], &handles[i]->tree->pool(), handles[i]->partial.delta()});
  }
  TF_ASSIGN(std::vector<HashedBucket> buckets, MakeBuckets(placed));
  for (std::size_t i = 0; i < handles.size(); ++i) {
    if (buckets[i].root != handles[i]->root) {
      return BadPage(handles[i]->page, "does not match the Merkle tree");
    }
    handles[i]->bucket = std::move(buckets[i].bucket);
    handles[i]->partial = {};
  }
  return {};
}

std::vector<Entry> FindEntries(std::span<const Hash> key_hashes,
                               std::span<const BucketHandle* const> handles) {
  std::vector<Entry> found;
  found.reserve(key_hashes.size());
  std::vector<std::string_view> cells;
  std::vector<Entry> entries;
  std::vector<std::size_t> starts;
  entries.reserve(std::min(key_hashes.size(), kKeysPerBatch) * kUsualCellKeys);
  for (std::size_t begin = 0; begin < key_hashes.size(); begin += kKeysPerBatch) {
    const std::size_t end = std::min(key_hashes.size(), begin + kKeysPerBatch);
    cells.clear();
    for (std::size_t i = begin; i < end; ++i) {
      const Bucket& bucket = *handles[i]->bucket;
      cells.push_back(Cell(bucket).Seek(bucket.SpotOf(key_hashes[i].top())).entries());
      PrefetchMemory(cells.back().data(), cells.back().size());
    }
    entries.clear();
    starts.assign(1, 0);
    for (const std::string_view cell : cells) {
      TF_CHECK(DecodeEntries(cell, entries).ok());
      starts.push_back(entries.size());
    }
    HashKeys(entries);
    for (std::size_t i = begin; i < end; ++i) {
      const auto cell_end = entries.begin() + starts[i - begin + 1];
      const auto match = std::ranges::find(entries.begin() + starts[i - begin], cell_end,
                                           key_hashes[i], &Entry::key_hash);
      found.push_back(match == cell_end ? Entry{.key_hash = key_hashes[i]} : *match);
    }
  }
  return found;
}

}  // namespace tallyfold::paged
