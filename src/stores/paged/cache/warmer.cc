#include "stores/paged/cache/warmer.h"

#include <algorithm>
#include <functional>
#include <string>
#include <utility>
#include <vector>

#include "base/check.h"
#include "stores/paged/cache/page_reader.h"

namespace tallyfold::paged {
namespace {

// The traffic itself warms a smaller shard within a moment.
constexpr std::uint64_t kLeastShardKeys = 10'000;
constexpr std::size_t kBucketsPerRun = 256;
constexpr std::size_t kGapBytes = 8 << 10;
constexpr std::size_t kWorkersPerThread = 5;
constexpr std::uint64_t kPageBytesPerLogByte = 256;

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

// Caches up to this many keys of these buckets. Hashing is most of the cost, so the buckets that
// have none of those keys are spared it.
Status AdmitWarmest(Shard& shard, std::span<BucketHandle* const> handles, std::size_t key_count) {
  TF_ASSIGN(std::vector<std::string> bodies, ReadBodies(shard.disk(), handles));
  std::vector<Warmth> warmths;
  std::vector<Warmth> warmest(bodies.size(), kNeverChanged);
  for (std::size_t i = 0; i < bodies.size(); ++i) {
    for (Reader reader(bodies[i]); !reader.done();) {
      warmths.push_back(shard.tree().heat_scale().Of(SkipEntry(reader)));
      warmest[i] = std::max(warmest[i], warmths.back());
      if (warmths.back() == kNeverChanged) warmths.pop_back();
    }
  }
  Warmth bar = kNeverChanged;
  if (key_count < warmths.size()) {
    std::ranges::nth_element(warmths, warmths.begin() + key_count, std::greater());
    bar = warmths[key_count];
  }

  std::vector<BucketHandle*> wanted;
  for (std::size_t i = 0; i < bodies.size(); ++i) {
    if (warmest[i] <= bar) continue;
    bodies[wanted.size()].swap(bodies[i]);
    wanted.push_back(handles[i]);
  }
  TF_TRY(AdoptBodies(wanted, bodies));
  shard.tree().AdmitHotKeys(wanted, bar);
  return {};
}

}  // namespace

Warmer::Warmer(const StateOptions& options, Shards shards) {
  const auto is_worth_it = [](const auto& one) {
    return MayFitWhole(*one) || MayHaveHotKeys(*one);
  };
  if (std::ranges::none_of(shards, is_worth_it)) return;
  for (std::size_t i = 0; i <= options.workers->width() / kWorkersPerThread; ++i) {
    threads_.push_back(options.runtime->Spawn("warm", [this, shards] {
      for (std::size_t index; (index = next_shard_++) < shards.size() && !stopping_;) {
        Shard& shard = *shards[index];
        if (MayFitWhole(shard) && ReadWhole(shard)) continue;
        if (MayHaveHotKeys(shard)) ReadHotKeys(shard);
      }
    }));
  }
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
  for (std::size_t next = 0; next < order.size() && !stopping_;) {
    std::vector<BucketHandle> missing;
    for (; next < order.size() && missing.size() < kBucketsPerRun; ++next) {
      BucketHandle handle = tree.WholeBucketOf(order[next].second);
      if (handle.bucket == nullptr) missing.push_back(std::move(handle));
    }
    const auto key_count = static_cast<std::size_t>(keys_per_bucket * missing.size());
    if (!AdmitWarmest(shard, PointersTo(std::span(missing)), key_count).ok()) return;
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

    for (const OldPiece& piece : run) seen_bytes += piece.bucket->bucket->memory_bytes();
    seen_buckets += run.size();
    const Tree::Summary summary = tree.summary();
    if (seen_bytes / seen_buckets * (summary.node_count / 2) > RoomIn(summary)) return false;
    tree.Admit(missing);

    if (run.back().place.last() == last) return true;
    next = run.back().place.last() + 1;
  }
  return false;
}

}  // namespace tallyfold::paged
