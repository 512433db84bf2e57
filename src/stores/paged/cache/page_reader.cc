#include "stores/paged/cache/page_reader.h"

#include <algorithm>

#include "base/check.h"
#include "stores/paged/format/packing.h"
#include "stores/paged/tree/bucket_builder.h"

namespace tallyfold::paged {
namespace {

// These bound the memory of one round of reads.
constexpr std::size_t kLeastPagesPerRound = 256;
constexpr std::size_t kMostPagesPerRound = 4096;
constexpr std::size_t kShardMemoryPerPage = 24 << 10;
constexpr std::size_t kGapBytesPerRound = 4 << 20;

// A small block waits for its pages to be hashed, so even its few are shared out.
constexpr std::size_t kLeastPagesPerTask = 32;
constexpr std::size_t kMostPagesPerTask = 96;
constexpr std::size_t kWantedTasks = 8;
// Enough to fill the lanes at every height, and few enough to stay in the processor's cache.
constexpr std::size_t kPagesPerGroup = 16;
constexpr std::size_t kLargestBodyBytes = 1 << PageAddress::kLengthBits;
constexpr std::size_t kKeysPerBatch = 64;

Status BadPage(const PageHandle& page, std::string_view fault) {
  return Error(Code::kCorrupt, "the page at {} of {} {}", page.address.offset(), page.file->path(),
               fault)
      .At({.file = page.file->path(),
           .offset = page.address.offset(),
           .length = page.address.length()});
}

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

// It keeps its memory from one group of pages to the next. For one thread.
class PageDecoder {
 public:
  // Gives each handle its bucket.
  Status Load(std::span<BucketHandle* const> handles, std::span<const std::string_view> pages) {
    TF_TRY(Decode(handles, pages));
    return Adopt(handles);
  }

 private:
  Status Decode(std::span<BucketHandle* const> handles, std::span<const std::string_view> pages);
  Status Adopt(std::span<BucketHandle* const> handles);

  Unpacker unpacker_;
  std::vector<std::string> bodies_;
  PageEntries entries_;
  BucketBuilder builder_{BucketBuilder::Roots::kWanted};
  std::vector<HashedBucket> built_;
};

Status PageDecoder::Decode(std::span<BucketHandle* const> handles,
                           std::span<const std::string_view> pages) {
  if (bodies_.size() < handles.size()) bodies_.resize(handles.size());
  entries_.Clear();
  for (const BucketHandle* handle : handles) PrefetchMemory(handle, sizeof(BucketHandle));
  for (std::size_t i = 0; i < handles.size(); ++i) {
    const BucketHandle& handle = *handles[i];
    PrefetchMemory(handle.delta.data(), handle.delta.size());
    if (handle.known != nullptr) PrefetchCells(handle.known.get());
    if (i + 1 < pages.size()) PrefetchMemory(pages[i + 1].data(), pages[i + 1].size());
    TF_ASSIGN(std::string_view body, handle.tree->pages().Unseal(handle.page, pages[i]));
    if (handle.page.address.packed()) {
      if (!unpacker_.Unpack(body, kLargestBodyBytes, bodies_[i])) {
        return BadPage(handle.page, "does not unpack");
      }
      body = bodies_[i];
    }
    entries_.Add({handle.place, body, handle.delta});
  }
  const std::optional<std::size_t> bad = entries_.Decode();
  return bad ? BadPage(handles[*bad]->page, "does not fit its place or its delta") : Status();
}

Status PageDecoder::Adopt(std::span<BucketHandle* const> handles) {
  builder_.ReserveEntries(entries_.entry_count());
  for (std::size_t i = 0; i < handles.size(); ++i) {
    const BucketHandle& handle = *handles[i];
    if (entries_.of(i).size() >= handle.whole_from_entries) {
      builder_.AddWhole(handle.place.depth, entries_.of(i), handle.delta);
    } else if (handle.known != nullptr) {
      builder_.AddRecut(*handle.known, entries_.of(i), handle.delta, handle.wanted);
    } else {
      builder_.AddThin(handle.place.depth, entries_.of(i), handle.delta, handle.wanted);
    }
  }
  built_.clear();
  builder_.Finish(built_);
  for (std::size_t i = 0; i < built_.size(); ++i) {
    BucketHandle& handle = *handles[i];
    if (built_[i].root != handle.root) {
      return BadPage(handle.page, "does not match the Merkle tree");
    }
    handle.bucket = std::move(built_[i].bucket);
    handle.known = nullptr;
  }
  return {};
}

// Returns those that must be decoded again.
std::vector<BucketHandle*> Admit(std::span<BucketHandle* const> handles) {
  std::vector<BucketHandle*> outdated;
  const bool reserved = handles[0]->pin != nullptr;
  for (std::span<BucketHandle* const> rest = handles; !rest.empty();) {
    Tree* tree = rest[0]->tree;
    const auto other = std::ranges::find_if(rest, [&](auto* one) { return one->tree != tree; });
    const auto admission = reserved ? Tree::Admission::kReserved : Tree::Admission::kRead;
    for (BucketHandle* one : tree->Admit({rest.begin(), other}, admission)) outdated.push_back(one);
    rest = {other, rest.end()};
  }
  if (reserved) {
    for (BucketHandle* handle : handles) handle->bucket = nullptr;
  }
  return outdated;
}

Status Mend(std::vector<BucketHandle*>& bad, const Status& damage) {
  if (!bad.empty()) TF_TRY(bad[0]->tree->MendPages(bad, damage));
  bad.clear();
  return {};
}

Status LoadFromPages(std::span<BucketHandle* const> handles,
                     std::span<const std::string_view> pages, bool cache) {
  PageDecoder decoder;
  const auto load = [&](std::size_t begin, std::size_t count) {
    return decoder.Load(handles.subspan(begin, count), pages.subspan(begin, count));
  };
  std::vector<BucketHandle*> bad;
  Status damage;
  const auto load_alone = [&](std::size_t index) {
    if (const Status loaded = load(index, 1); !loaded.ok()) {
      bad.push_back(handles[index]);
      damage = loaded;
    }
  };
  for (std::size_t begin = 0; begin < handles.size(); begin += kPagesPerGroup) {
    const std::size_t count = std::min(kPagesPerGroup, handles.size() - begin);
    if (load(begin, count).ok()) continue;
    for (std::size_t index = begin; index < begin + count; ++index) {
      const BucketHandle& next = *handles[index];
      if (!bad.empty() && (next.tree != bad[0]->tree || next.version != bad[0]->version)) {
        TF_TRY(Mend(bad, damage));
      }
      load_alone(index);
    }
  }
  TF_TRY(Mend(bad, damage));
  if (!cache) return {};
  for (BucketHandle* outdated : Admit(handles)) {
    do {
      load_alone(std::ranges::find(handles, outdated) - handles.begin());
      TF_TRY(Mend(bad, damage));
    } while (!Admit({&outdated, 1}).empty());
  }
  return {};
}

Status LoadRound(Disk& disk, std::span<BucketHandle* const> handles, const LoadOptions& options) {
  std::vector<std::string_view> pages;
  TF_ASSIGN(const AlignedBuffer buffer, ReadPages(disk, handles, options.gap_bytes, pages));
  const std::size_t per_task =
      std::clamp(handles.size() / kWantedTasks, kLeastPagesPerTask, kMostPagesPerTask);
  const std::size_t task_count = (handles.size() + per_task - 1) / per_task;
  const auto task = [&](std::size_t index) {
    const std::size_t begin = index * per_task;
    const std::size_t count = std::min(per_task, handles.size() - begin);
    return LoadFromPages(handles.subspan(begin, count), std::span(pages).subspan(begin, count),
                         options.cache);
  };
  if (options.workers != nullptr) return options.workers->TryEach(task_count, task);
  for (std::size_t index = 0; index < task_count; ++index) TF_TRY(task(index));
  return {};
}

std::string_view EntriesAt(const KeySources& found, std::size_t index, const Hash& key_hash) {
  const KeySources::Source& source = found.sources[index];
  if (source.handle != KeySources::kCopied) {
    return Cell::Of(*found.handles[source.handle].bucket, key_hash.top()).entries();
  }
  return {found.copies.data() + source.begin, source.end - source.begin};
}

}  // namespace

Status LoadBuckets(Disk& disk, std::span<BucketHandle* const> handles, const LoadOptions& options) {
  std::vector<BucketHandle*> missing;
  for (BucketHandle* handle : handles) {
    if (handle->bucket == nullptr) missing.push_back(handle);
  }
  if (missing.empty()) return {};
  // The pages of each shard go in the order that they lie in, so that neighbours share a read.
  for (auto begin = missing.begin(); begin != missing.end();) {
    const auto end =
        std::find_if(begin, missing.end(), [&](auto* one) { return one->tree != (*begin)->tree; });
    std::ranges::sort(std::exchange(begin, end), end, {},
                      [](const BucketHandle* handle) { return handle->page.address; });
  }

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
  const std::vector<BucketHandle*> pointers = PointersTo(handles);
  return LoadBuckets(disk, std::span<BucketHandle* const>(pointers), options);
}

Result<Located> LoadAndLocate(Disk& disk, Tree& tree, std::span<const Update> updates,
                              std::size_t gap_bytes) {
  std::vector<Hash> key_hashes;
  key_hashes.reserve(updates.size());
  for (const Update& update : updates) key_hashes.push_back(update.key_hash);
  // A second try is needed only if a page was moved, or the cache emptied, during the first.
  for (Tree::Reservation reservation;; reservation.missing.clear()) {
    if (std::optional<Located> located = tree.Locate(key_hashes)) return *std::move(located);
    TF_TRY(tree.Reserve(key_hashes, reservation));
    TF_TRY(LoadBuckets(disk, reservation.missing, {.gap_bytes = gap_bytes}));
  }
}

std::vector<Entry> FindEntries(std::span<const Hash> key_hashes, const KeySources& found) {
  std::vector<Entry> entries;
  entries.reserve(key_hashes.size());
  EntryBatch batch;
  batch.Reserve(2 * std::min(key_hashes.size(), kKeysPerBatch));
  for (std::size_t begin = 0; begin < key_hashes.size(); begin += kKeysPerBatch) {
    const std::size_t end = std::min(key_hashes.size(), begin + kKeysPerBatch);
    batch.Clear();
    for (std::size_t i = begin; i < end; ++i)
      TF_CHECK(batch.Add(EntriesAt(found, i, key_hashes[i])));
    batch.HashKeys();
    for (std::size_t i = begin; i < end; ++i) {
      const std::span<const EntryView> run = batch.run(i - begin);
      const auto match = std::ranges::find_if(
          run, [&](const EntryView& entry) { return *entry.key_hash == key_hashes[i]; });
      entries.push_back(match == run.end() ? Entry{.key_hash = key_hashes[i]} : match->ToEntry());
    }
  }
  return entries;
}

}  // namespace tallyfold::paged
