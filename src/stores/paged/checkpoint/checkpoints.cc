#include "stores/paged/checkpoint/checkpoints.h"

#include <algorithm>
#include <ranges>
#include <utility>
#include <vector>

#include "base/check.h"
#include "base/coding.h"
#include "disk/files.h"
#include "stores/paged/format/packing.h"

namespace tallyfold::paged {
namespace {

// A lap takes at most about this many checkpoints.
constexpr std::size_t kSlicesPerLap = 128;
constexpr std::size_t kSlicesPerHastyLap = 32;
// Longer slices would write more, and leave a start less to read.
constexpr std::size_t kChangedPerSliceNode = 2;
constexpr std::size_t kWholeSliceNodes = 32768;
constexpr std::size_t kPagesPerRound = 512;
// Pages are written early once their buckets take this part of the cache, and fill a fair write.
constexpr std::size_t kCachePerEarlyByte = 24;
constexpr std::uint64_t kLeastEarlyBytes = 128 << 10;
constexpr std::size_t kCleanRoundBytes = 2 << 20;
// Cleaning must outpace the pages that die, however few a checkpoint writes.
constexpr std::uint64_t kCleanedPerChangedByte = 2;
constexpr std::uint64_t kLeastCleanBytes = 1 << 20;
// The traffic itself warms a shard with fewer keys than this many full buckets within a moment.
constexpr std::size_t kLeastWarmedBuckets = 156;

// A start reads about this much for each region, and may spend as much on those as on the log.
constexpr std::uint64_t kUpperBytesPerRegion = 48;
constexpr std::size_t kDeepestRegions = kShardBits + 3 * kTierLevels;
// Smaller regions would spare a start too little to pay for their roots in every checkpoint.
constexpr std::size_t kLeastNodesPerRegion = 6;

// These are in place of the first node's id, and are more than any can be.
constexpr std::string_view kAmendmentsTag = "\x80\x80\x80\x80\x10";
constexpr std::string_view kRegionsTag = "\x81\x80\x80\x80\x10";

std::size_t RegionDepthFor(const Tuning& tuning) {
  std::size_t depth = kDeepestRegions;
  while (depth > kShardBits + kTierLevels && kUpperBytesPerRegion << depth > tuning.replay_bytes) {
    depth -= kTierLevels;
  }
  return depth;
}

void PutHeader(std::string& out, const CheckpointHeader& header) {
  for (const std::uint64_t field :
       {Number(header.tip.version), header.tip.log_position, header.key_count, header.node_count,
        header.sweep.lap, std::uint64_t{header.sweep.node}, header.next_sweep.lap,
        std::uint64_t{header.next_sweep.node}, header.earlier_files}) {
    PutVarint(out, field);
  }
  if (!header.amendments.empty()) PutBytes(out.append(kAmendmentsTag), header.amendments);
  if (header.region_depth == 0) return;
  PutVarint(out.append(kRegionsTag), header.region_depth);
  PutRegionList(out, header.regions);
  PutBytes(out, header.page_counts);
}

RegionFile ImagesOf(std::uint64_t number, const CheckpointHeader& header) {
  return {number, header.tip.log_position, header.regions};
}

// Whether the slices from one sweep up to another go all the way round.
bool IsWholeLap(const Checkpoints::Sweep& from, const Checkpoints::Sweep& to) {
  return Checkpoints::Sweep{from.lap + 1, from.node} <= to;
}

}  // namespace

CheckpointHeader ReadCheckpointHeader(Reader& reader) {
  const auto read_sweep = [&] {
    return Checkpoints::Sweep{reader.ReadVarint(), static_cast<NodeId>(reader.ReadVarint())};
  };
  CheckpointHeader header{.tip = {Version{reader.ReadVarint()}, reader.ReadVarint()},
                          .key_count = reader.ReadVarint(),
                          .node_count = reader.ReadVarint(),
                          .sweep = read_sweep(),
                          .next_sweep = read_sweep(),
                          .earlier_files = reader.ReadVarint()};
  if (reader.rest().starts_with(kAmendmentsTag)) {
    reader.ReadRaw(kAmendmentsTag.size());
    header.amendments = reader.ReadBytes();
  }
  if (reader.rest().starts_with(kRegionsTag)) {
    reader.ReadRaw(kRegionsTag.size());
    header.region_depth = reader.ReadVarint();
    header.regions = ReadRegionList(reader, header.node_count);
    header.page_counts = reader.ReadBytes();
    if (header.region_depth > kDeepestRegions ||
        !IsTier({.depth = static_cast<std::uint8_t>(header.region_depth)})) {
      reader.Fail();
    }
  }
  if (header.node_count > UINT32_MAX || header.next_sweep.node >= header.node_count) reader.Fail();
  return header;
}

Checkpoints::Checkpoints(FileFamily family, Tree& tree, const Tuning& tuning)
    : family_(std::move(family)),
      tree_(tree),
      pages_(tree.pages()),
      least_warmed_keys_(kLeastWarmedBuckets * tuning.bucket_keys),
      least_slice_nodes_(tuning.bucket_keys),
      least_early_bytes_(std::min(kLeastEarlyBytes, tuning.segment_bytes / kShardCount)),
      region_depth_(RegionDepthFor(tuning)) {}

Status Checkpoints::RestoreFile(std::uint64_t number, std::string_view contents,
                                std::size_t node_count, std::deque<Stored>& files,
                                std::vector<RegionFile>& images) {
  Reader reader(contents);
  const CheckpointHeader header = ReadCheckpointHeader(reader);
  if (!reader.ok()) return Error(Code::kCorrupt, "{} is malformed", family_.PathOf(number));
  TF_TRY(tree_.RestoreNodes(node_count, header.amendments, reader.rest())
             .During(family_.PathOf(number)));
  RegionFile file = ImagesOf(number, header);
  files.push_front(
      {number, header.sweep, contents.size() + file.size_bytes(), header.region_depth != 0});
  if (file.list.roots.empty()) return {};
  return CheckRegionFileSize(region_family_, images.emplace_back(std::move(file)));
}

Result<bool> Checkpoints::Restore() {
  TF_ASSIGN(const std::vector<std::uint64_t> numbers, family_.List());
  if (numbers.empty()) return false;
  const std::uint64_t newest = numbers.back();
  TF_ASSIGN(const std::string newest_bytes, family_.ReadWhole(newest));
  Reader newest_reader(newest_bytes);
  const CheckpointHeader last = ReadCheckpointHeader(newest_reader);
  if (!newest_reader.ok() || last.earlier_files >= numbers.size() || last.earlier_files > newest) {
    return Error(Code::kCorrupt, "{} is malformed, or lacks earlier files", family_.PathOf(newest));
  }
  // The count is allocated for, and every other node is a bucket with a page of its own.
  if (last.node_count > 2 * pages_.total_bytes() / FileFamily::kSealBytes) {
    return Error(Code::kCorrupt, "{} names pages that are missing", family_.PathOf(newest));
  }

  std::deque<Stored> files;
  std::vector<RegionFile> images;
  TF_TRY(RestoreFile(newest, newest_bytes, last.node_count, files, images));
  for (std::uint64_t number = newest; number-- > newest - last.earlier_files;) {
    TF_ASSIGN(const std::string contents, family_.ReadWhole(number));
    TF_TRY(RestoreFile(number, contents, last.node_count, files, images));
  }
  if (last.region_depth != 0) tree_.StartRegions(last.region_depth);
  const bool has_images = !images.empty();
  if (has_images) {
    TF_TRY(tree_.LeaveAbsent(std::make_shared<RegionImages>(region_family_, std::move(images)))
               .During(family_.PathOf(newest)));
  }
  TF_TRY(tree_.Seal(last.tip, last.key_count).During(family_.PathOf(newest)));
  Reader page_counts(last.page_counts);
  TF_TRY(has_images ? pages_.ReadCounts(page_counts) : tree_.CountPages());
  sweep_ = last.next_sweep;
  hot_files_.Restored({newest, Checksum(newest_bytes)});
  const std::lock_guard lock(mutex_);
  files_ = std::move(files);
  durable_ = last.tip;
  return true;
}

Status Checkpoints::RemoveLeftovers() {
  TF_ASSIGN(const std::vector<std::uint64_t> numbers, family_.List());
  // An older checkpoint is not spare while the name of the newest may be only in cache.
  if (!files_.empty() && (numbers.size() > files_.size() || !pages_.Unused().empty())) {
    TF_TRY(family_.SyncNames());
  }
  TF_TRY(hot_files_.RemoveLeftovers());
  may_have_images_ = true;
  return RemoveUnneeded();
}

Status Checkpoints::RemoveUnneeded() {
  TF_TRY(pages_.RemoveUnused());
  const auto is_unneeded = [&](std::uint64_t number) {
    return files_.empty() || number < files_.front().number || number > files_.back().number;
  };
  TF_TRY(family_.RemoveIf(is_unneeded));
  if (may_have_images_) TF_TRY(region_family_.RemoveIf(is_unneeded));
  may_have_images_ = !files_.empty() && files_.back().has_regions;
  return {};
}

void Checkpoints::StartAt(const Tip& tip) {
  const std::lock_guard lock(mutex_);
  durable_ = tip;
}

void Checkpoints::Succeed(const Checkpoints& other) {
  if (!other.files_.empty()) first_number_ = other.files_.back().number + 1;
  hot_files_.Succeed(other.hot_files_);
  may_have_images_ = other.may_have_images_;
}

Checkpoints::Warming Checkpoints::warming() const {
  const Tree::Summary tree = tree_.summary();
  if (tree.key_count < least_warmed_keys_) return Warming::kByTraffic;
  const bool may_fit = pages_.live_bytes() < tree.room_to_warm_bytes();
  return may_fit ? Warming::kFromAllPages : Warming::kFromHotFiles;
}

Status Checkpoints::Clean(std::uint64_t budget_bytes, const std::atomic<bool>& stopping) {
  const FileSet files = pages_.ChooseForCleaning(budget_bytes);
  if (files.none()) return {};
  NodeId next = 0;
  std::vector<PageHandle> live = tree_.PagesIn(files, next, budget_bytes);
  std::ranges::sort(live, {}, &PageHandle::address);
  for (std::span<const PageHandle> rest = live; !rest.empty() && !stopping;) {
    std::vector<Extent> extents;
    // A round keeps to one stretch of one file, which bounds what it reads in between.
    for (const PageHandle& page : rest) {
      if (page.file != rest[0].file ||
          page.address.offset() > rest[0].address.offset() + kCleanRoundBytes) {
        break;
      }
      extents.push_back(page.extent());
    }
    const auto round = rest.first(extents.size());
    rest = rest.subspan(round.size());
    TF_ASSIGN(const AlignedBuffer buffer, ReadExtents(family_.disk(), extents, kScanGapBytes));
    std::vector<PageFiles::Page> copies;
    std::vector<PageHandle> copied;
    TF_TRY(tree_.UnsealOrMend(round, extents, [&](const PageHandle& page, std::string_view body) {
      copies.push_back({page.node, body, page.address.packed()});
      copied.push_back(page);
    }));
    TF_ASSIGN(const std::vector<PageAddress> addresses, pages_.Write(copies));
    tree_.Moved(copied, addresses);
  }
  return {};
}

Result<std::vector<PageAddress>> Checkpoints::WritePages(std::span<DirtyBucket> buckets) {
  std::vector<PageFiles::Page> pages;
  pages.reserve(buckets.size());
  for (DirtyBucket& bucket : buckets) {
    bucket.body = PackBody(bucket.body);
    pages.push_back({bucket.node, bucket.body, /*packed=*/true});
  }
  TF_ASSIGN(std::vector<PageAddress> addresses, pages_.Write(pages));
  tree_.Written(buckets, addresses);
  return addresses;
}

bool Checkpoints::ShouldWriteEarly(const Tree::Summary& tree) const {
  return tree.cache_outgrown &&
         tree.dirty_bytes >
             std::max(tree.cache_limit_bytes / kCachePerEarlyByte, least_early_bytes_);
}

Status Checkpoints::WriteEarly() {
  std::vector<DirtyBucket> dirty = tree_.TakeDirty(kPagesPerRound);
  return WritePages(dirty).status();
}

Status Checkpoints::WriteAllEarly() {
  while (true) {
    std::vector<DirtyBucket> dirty = tree_.TakeDirty(kPagesPerRound);
    if (dirty.empty()) return {};
    TF_TRY(WritePages(dirty).status());
  }
}

Result<Checkpoints::Draft> Checkpoints::Write(const std::atomic<bool>& stopping) {
  const std::size_t node_count = tree_.summary().node_count;
  // The first checkpoint has no earlier files to lean on.
  if (files_.empty()) return WriteSlice(node_count, stopping);
  const std::size_t hasty_nodes = std::max(kWholeSliceNodes, node_count / kSlicesPerHastyLap);
  // Until the first lap with regions is whole, a start reads the one before it too.
  const bool is_turning = files_.front().has_regions != files_.back().has_regions;
  return WriteSlice(is_turning || needs_distrusted_files() ? hasty_nodes : least_slice_nodes_,
                    stopping);
}

Result<Checkpoints::Draft> Checkpoints::WriteSlice(std::size_t least_nodes,
                                                   const std::atomic<bool>& stopping) {
  const Tree::Summary before = tree_.summary();
  if (before.region_depth == 0 && before.node_count >= kLeastNodesPerRegion
                                                           << (region_depth_ - kShardBits)) {
    tree_.StartRegions(region_depth_);
  }
  TF_TRY(
      Clean(std::max(kLeastCleanBytes, before.changed_bytes * kCleanedPerChangedByte), stopping));

  // Nodes that are made after this are captured because they changed.
  const std::size_t count = std::max({least_nodes, before.changed_nodes / kChangedPerSliceNode,
                                      before.node_count / kSlicesPerLap});
  const NodeId end = tree_.EndOfSlice(sweep_.node, count, before.node_count);
  TF_TRY(tree_.LoadRegionsAmong(sweep_.node, end));
  const bool saves = warming() == Warming::kFromHotFiles
                         ? before.cached_bytes > 0
                         : warming() == Warming::kFromAllPages && before.cache_outgrown;
  Tree::CaptureRequest request{.begin = sweep_.node, .end = end, .saves_hot_keys = saves};
  if (!files_.empty()) request.amended_position = durable().log_position;
  Draft draft{
      .capture = tree_.CaptureCheckpoint(request),
      .next_sweep = end == before.node_count ? Sweep{sweep_.lap + 1, 0} : Sweep{sweep_.lap, end}};
  while (true) {
    if (stopping) return draft;
    std::vector<DirtyBucket> round = tree_.TakeCaptured(kPagesPerRound);
    if (round.empty()) break;
    TF_ASSIGN(const std::vector<PageAddress> addresses, WritePages(round));
    for (std::size_t i = 0; i < round.size(); ++i) {
      PutNodeRecord(draft.capture.nodes,
                    {.id = round[i].node, .root = round[i].root, .page = addresses[i]});
    }
  }
  TF_TRY(pages_.Sync());
  return draft;
}

Status Checkpoints::Publish(const Draft& draft) {
  const Capture& capture = draft.capture;
  std::deque<Stored> files = files_;
  const std::uint64_t number = files.empty() ? first_number_ : files.back().number + 1;
  const std::size_t region_depth = tree_.summary().region_depth;
  const RegionFile images{number, capture.tip.log_position, capture.regions};
  const std::size_t node_bytes = capture.amendments.size() + capture.nodes.size();
  files.push_back({number, sweep_, node_bytes + images.size_bytes(), region_depth != 0});
  // Slices with regions take the nodes in another order, so they must make a lap of their own.
  const auto is_spare = [&] {
    const auto next = std::ranges::find(files.begin() + 1, files.end(), files.back().has_regions,
                                        &Stored::has_regions);
    return next != files.end() && IsWholeLap(next->sweep, draft.next_sweep);
  };
  while (is_spare()) files.pop_front();
  const std::uint64_t oldest = files.front().number;

  std::string contents;
  constexpr std::size_t kMostFramingBytes = 128;
  constexpr std::size_t kMostListedBytesPerRegion = 10;
  std::string page_counts;
  if (region_depth != 0) pages_.PutCounts(capture.freed, page_counts);
  contents.reserve(node_bytes + page_counts.size() + kMostFramingBytes +
                   capture.regions.roots.size() * kMostListedBytesPerRegion);
  PutHeader(contents,
            {capture.tip, capture.key_count, capture.node_count, sweep_, draft.next_sweep,
             number - oldest, capture.amendments, region_depth, capture.regions, page_counts});
  contents.append(capture.nodes);
  const FileSet started = pages_.EndPeriod();
  TF_TRY(capture.hot ? hot_files_.Write({number, Checksum(contents)}, started, *capture.hot)
                     : hot_files_.GiveUp());
  may_have_images_ |= region_depth != 0;
  TF_TRY(WriteRegionFile(region_family_, images, capture.images));
  TF_TRY(family_.WriteWhole(number, std::move(contents)));
  sweep_ = draft.next_sweep;
  {
    const std::lock_guard lock(mutex_);
    files_ = std::move(files);
    durable_ = capture.tip;
  }

  for (const PageAddress address : capture.freed) pages_.Free(address);
  TF_TRY(hot_files_.RemoveBefore(std::max<std::uint64_t>(oldest, 1) - 1));
  return RemoveUnneeded();
}

Status Checkpoints::WriteWhole() {
  do {
    TF_ASSIGN(const Draft draft, WriteSlice(kWholeSliceNodes, /*stopping=*/false));
    TF_TRY(Publish(draft));
  } while (!IsWholeLap(files_.front().sweep, sweep_));
  return {};
}

void Checkpoints::Distrust() {
  const std::lock_guard lock(mutex_);
  if (!files_.empty()) first_trusted_ = files_.back().number + 1;
}

bool Checkpoints::needs_distrusted_files() const {
  const std::lock_guard lock(mutex_);
  return !files_.empty() && files_.front().number < first_trusted_;
}

Tip Checkpoints::durable() const {
  const std::lock_guard lock(mutex_);
  return durable_;
}

std::uint64_t Checkpoints::disk_bytes() const {
  const std::lock_guard lock(mutex_);
  std::uint64_t total = 0;
  for (const Stored& file : files_) total += file.size_bytes;
  return total;
}

Status Checkpoints::CheckReplacedPages(const std::atomic<bool>& interrupted) const {
  TF_TRY(tree_.LoadAllRegions(interrupted));
  std::unique_lock lock(mutex_);
  while (true) {
    const std::deque<Stored> files = files_;
    lock.unlock();
    Status checked = CheckReplacedPagesOf(files, interrupted);
    // A newer checkpoint may have removed some meanwhile.
    lock.lock();
    if (checked.ok() || files_.back().number == files.back().number) return checked;
  }
}

// A node's last record is the one that counts.
Status Checkpoints::CheckReplacedPagesOf(const std::deque<Stored>& files,
                                         const std::atomic<bool>& interrupted) const {
  std::vector<bool> seen;
  for (const Stored& file : files | std::views::reverse) {
    if (interrupted) return Error(Code::kCancelled, "checking was interrupted");
    TF_ASSIGN(const std::string contents, family_.ReadWhole(file.number));
    Reader reader(contents);
    const CheckpointHeader header = ReadCheckpointHeader(reader);
    seen.resize(std::max<std::size_t>(seen.size(), header.node_count));
    std::vector<PageHandle> records;
    const auto list = [&](std::string_view bytes) {
      Reader listing(bytes);
      while (!listing.done()) {
        const NodeRecord record = ReadNodeRecord(listing, seen.size());
        records.push_back({static_cast<NodeId>(record.id), record.page});
      }
      return listing.Finish(family_.PathOf(file.number));
    };
    TF_TRY(ReadRegionFile(region_family_, ImagesOf(file.number, header), list));
    TF_TRY(reader.ok() ? list(reader.rest()) : reader.Finish(family_.PathOf(file.number)));
    std::vector<PageHandle> replaced;
    for (const PageHandle& page : records | std::views::reverse) {
      if (!seen[page.node] && page.address != PageAddress{} &&
          !tree_.IsPageOf(page.node, page.address))
        replaced.push_back(page);
      seen[page.node] = true;
    }
    TF_TRY(pages_.ReadBack(std::move(replaced)));
  }
  return {};
}

Result<std::size_t> Checkpoints::Check(std::uint64_t& next) const {
  while (true) {
    std::unique_lock lock(mutex_);
    if (files_.empty() || next > files_.back().number) return std::size_t{0};
    const std::uint64_t number = std::max(next, files_.front().number);
    lock.unlock();
    next = number + 1;
    const Result<std::string> contents = family_.ReadWhole(number);
    Status checked = contents.status();
    if (checked.ok()) {
      Reader reader(*contents);
      const RegionFile images = ImagesOf(number, ReadCheckpointHeader(reader));
      checked = ReadRegionFile(region_family_, images, [](std::string_view) { return Status(); });
      if (checked.ok()) return contents->size() + images.size_bytes();
    }
    // A newer checkpoint may have removed it meanwhile.
    lock.lock();
    if (number >= files_.front().number) return checked;
  }
}

}  // namespace tallyfold::paged
