#include "stores/paged/warmer.h"

#include <vector>

#include "stores/paged/page_reader.h"

namespace tallyfold::paged {
namespace {

// The traffic itself warms a smaller shard within a moment.
constexpr std::uint64_t kLeastShardKeys = 10'000;
constexpr std::size_t kBucketsPerRun = 256;
constexpr std::size_t kGapBytes = 8 << 10;

// The rest is left for the state to grow in.
std::size_t RoomIn(const Tree::Summary& tree) { return tree.cache_limit_bytes / 4 * 3; }

bool IsWorthTrying(Tree& tree) {
  const Tree::Summary summary = tree.summary();
  return summary.key_count >= kLeastShardKeys && tree.pages().live_bytes() < RoomIn(summary);
}

}  // namespace

Warmer::Warmer(Runtime& runtime, Shards shards) {
  if (!IsWorthTrying(shards.front()->tree())) return;
  thread_ = runtime.Spawn("warm", [this, shards] {
    for (const auto& shard : shards) {
      if (!Warm(*shard)) return;
    }
  });
}

bool Warmer::Warm(Shard& shard) {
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
