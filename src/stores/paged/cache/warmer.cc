#include "stores/paged/cache/warmer.h"

#include <algorithm>
#include <cmath>
#include <functional>
#include <string>
#include <utility>
#include <vector>

#include "base/check.h"
#include "base/io_purpose.h"
#include "base/shortage.h"
#include "stores/paged/cache/page_reader.h"

namespace tallyfold::paged {
namespace {

// The traffic itself warms a smaller shard within a moment.
constexpr std::uint64_t kLeastShardKeys = 10'000;
constexpr std::size_t kBucketsPerRun = 256;
// Decoded, more of them would not stay in the processor's cache.
constexpr std::size_t kBucketsPerChoice = 64;
constexpr std::size_t kGapBytes = 8 << 10;
constexpr std::size_t kWorkersPerThread = 5;
constexpr std::uint64_t kPageBytesPerLogByte = 256;
// A scan that has met this much heat gives up if its keys would save less than this part of the
// reads. It would only take the disk from commits, as it does when the traffic has no hot keys.
constexpr double kTellingHeat = 4000;
constexpr double kLeastYield = 1.0 / 8;

// The rest is left for the state to grow in.
std::size_t RoomIn(const Tree::Summary& tree) { return tree.cache_limit_bytes / 4 * 3; }

bool MayFitWhole(Shard& shard) {
  const Tree::Summary summary = shard.tree().summary();
  return summary.key_count >= kLeastShardKeys &&
         shard.tree().pages().live_bytes() < RoomIn(summary);
}

// A scan pays only if it finds more keys to keep than it takes reads.
bool MayHaveHotKeys(Shard& shard) {
  const Tree::Summary summary = shard.tree().summary();
  return summary.key_count >= kLeastShardKeys &&
         summary.tip.log_position > shard.tree().pages().live_bytes() / kPageBytesPerLogByte;
}

// The heat that a scan has met, and the part of it that says that the chosen keys will change
// again.
struct Yield {
  double heat = 0;
  double repeated_heat = 0;
};

// Caches up to this many keys of these buckets. Hashing is most of the cost, so the buckets that
// have none of those keys are spared it.
Status AdmitWarmest(Shard& shard, std::span<BucketHandle* const> handles,
                    std::span<const std::string_view> pages, std::size_t key_count,
                    PageDecoder& decoder, Yield& yield) {
  const HeatScale& scale = shard.tree().heat_scale();
  TF_TRY(decoder.Decode(handles, pages));

  struct Candidate {
    Warmth warmth;
    std::uint16_t handle;
    std::uint8_t spot;
  };
  std::vector<Candidate> candidates;
  for (std::size_t i = 0; i < handles.size(); ++i) {
    for (const EntryView& entry : decoder.EntriesOf(i)) {
      if (entry.chain.empty()) continue;
      candidates.emplace_back(scale.Of(entry.chain), i,
                              SpotOf(entry.key_hash->top(), handles[i]->place.depth));
    }
  }
  key_count = std::min(key_count, candidates.size());
  std::ranges::nth_element(candidates, candidates.begin() + key_count, std::greater(),
                           &Candidate::warmth);
  const Warmth now = scale.At(shard.tree().summary().tip.log_position);
  for (std::size_t i = 0; i < candidates.size(); ++i) {
    const float heat = std::exp2(candidates[i].warmth - now);
    yield.heat += heat;
    if (i >= key_count) continue;
    yield.repeated_heat += std::max(heat - 1, 0.0F);
    handles[candidates[i].handle]->wanted.set(candidates[i].spot);
  }

  TF_TRY(decoder.Adopt(handles));
  std::vector<BucketHandle*> loaded;
  std::ranges::copy_if(handles, std::back_inserter(loaded),
                       [](const BucketHandle* handle) { return handle->bucket != nullptr; });
  shard.tree().Admit(loaded, Tree::Admission::kHot);
  return {};
}

}  // namespace

Warmer::Warmer(const StateOptions& options, Shards shards) {
  const auto is_worth_it = [](const auto& one) {
    return !one->warmed() && (MayFitWhole(*one) || MayHaveHotKeys(*one));
  };
  for (const auto& shard : shards) shard->warmed() = !is_worth_it(shard);
  if (std::ranges::all_of(shards, &Shard::warmed)) return;
  const std::size_t count = 1 + options.workers->width() / kWorkersPerThread;
  std::ignore = SpawnUpTo(*options.runtime, "warm", count, threads_, [this, shards] {
    // Commits must read each hot key that is not yet here, so holding this back keeps them slow.
    IoBacklog backlog;
    const IoBacklog::Awaited awaited(backlog);
    const IoPurposeScope purpose(IoPurpose::kWarming, &backlog);
    for (std::size_t index; (index = next_shard_++) < shards.size() && !stopping_;) {
      Shard& shard = *shards[index];
      if (shard.warmed()) continue;
      const bool is_whole = MayFitWhole(shard) && ReadWhole(shard);
      if (!is_whole && MayHaveHotKeys(shard)) ReadHotKeys(shard);
      shard.warmed() = !stopping_;
    }
  });
}

// Pages are read in the order that they lie on the disk, which soon has little to do with hashes.
void Warmer::ReadHotKeys(Shard& shard) {
  Tree& tree = shard.tree();
  std::vector<std::pair<PageAddress, std::uint64_t>> order;
  order.reserve(tree.summary().node_count / 2 + 1);
  for (std::uint64_t next = shard.place().bits; !stopping_;) {
    const std::vector<OldPiece> run =
        tree.OldBuckets(UINT64_MAX, next, shard.place().last(), kBucketsPerRun);
    for (const OldPiece& piece : run)
      order.emplace_back(piece.bucket->page.address, piece.place.bits);
    if (run.back().place.last() == shard.place().last()) break;
    next = run.back().place.last() + 1;
  }
  std::ranges::sort(order);

  const double keys_per_bucket = static_cast<double>(tree.summary().hot_key_room) / order.size();
  PageDecoder decoder;
  Yield yield;
  for (std::size_t next = 0; next < order.size() && !stopping_;) {
    std::vector<std::uint64_t> tops;
    while (next < order.size() && tops.size() < kBucketsPerRun) {
      tops.push_back(order[next++].second);
    }
    std::vector<BucketHandle> thin = tree.ThinHandlesOf(tops);
    const std::vector<BucketHandle*> handles = PointersTo(std::span(thin));
    std::vector<std::string_view> pages;
    const Result<AlignedBuffer> buffer = ReadPages(shard.disk(), handles, kScanGapBytes, pages);
    if (!buffer.ok()) return;
    for (std::size_t begin = 0; begin < handles.size(); begin += kBucketsPerChoice) {
      const std::size_t count = std::min(kBucketsPerChoice, handles.size() - begin);
      const Status admitted = AdmitWarmest(shard, std::span(handles).subspan(begin, count),
                                           std::span(pages).subspan(begin, count),
                                           std::ceil(keys_per_bucket * count), decoder, yield);
      if (!admitted.ok()) return;
    }
    if (yield.heat > kTellingHeat && yield.repeated_heat < yield.heat * kLeastYield) return;
  }
}

bool Warmer::ReadWhole(Shard& shard) {
  Tree& tree = shard.tree();
  const std::uint64_t last = shard.place().last();
  std::uint64_t seen_bytes = 0;
  std::uint64_t seen_buckets = 0;
  for (std::uint64_t next = shard.place().bits; !stopping_;) {
    std::vector<OldPiece> run = tree.OldBuckets(UINT64_MAX, next, last, kBucketsPerRun);
    std::vector<BucketHandle*> missing;
    for (OldPiece& piece : run) {
      if (piece.bucket->bucket == nullptr) missing.push_back(&*piece.bucket);
    }
    // Whoever needs a damaged page, or else the scrub, will report it.
    if (!LoadBuckets(shard.disk(), missing, {.cache = false, .gap_bytes = kGapBytes}).ok()) {
      return false;
    }

    for (const OldPiece& piece : run) seen_bytes += piece.bucket->bucket->size_bytes();
    seen_buckets += run.size();
    const Tree::Summary summary = tree.summary();
    if (seen_bytes / seen_buckets * (summary.node_count / 2) > RoomIn(summary)) return false;
    tree.Admit(missing, Tree::Admission::kHot);

    if (run.back().place.last() == last) return true;
    next = run.back().place.last() + 1;
  }
  return false;
}

}  // namespace tallyfold::paged
