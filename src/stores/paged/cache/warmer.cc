#include "stores/paged/cache/warmer.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "base/check.h"
#include "base/io_purpose.h"
#include "base/shortage.h"
#include "stores/cache_lender.h"
#include "stores/paged/cache/page_reader.h"
#include "stores/paged/cache/saved_bucket.h"

namespace tallyfold::paged {
namespace {

using Warming = Checkpoints::Warming;

constexpr std::size_t kBucketsPerRun = 256;
// Enough to fill the lanes, and few enough not to keep the tree's locks for long.
constexpr std::size_t kSavedPerGroup = 128;
constexpr std::size_t kGapBytes = 8 << 10;
constexpr std::size_t kWorkersPerThread = 3;
// Files that hold more than this many full caches were written with more memory.
constexpr std::size_t kMostCachesRevived = 2;

// Puts saved buckets back into one tree's cache, a group at a time.
class Refiller {
 public:
  // The lender may be null.
  Refiller(Tree& tree, CacheLender* lender) : tree_(tree), lender_(lender) {}

  void Add(const SavedBucket& saved) {
    saved_.push_back(saved);
    key_hashes_.push_back(saved.place.ToPrefix().bits);
    if (saved_.size() == kSavedPerGroup) Flush();
  }

  void Flush() {
    Result<std::vector<BucketHandle>> handles = tree_.HandlesOf(key_hashes_);
    std::vector<BucketHandle*> revived;
    if (handles.ok()) revived = reviver_.Revive(saved_, *handles);
    std::erase_if(revived, [&](const BucketHandle* handle) {
      return tree_.pages().IsInNewFile(handle->page.address);
    });
    std::size_t bytes = 0;
    for (const BucketHandle* handle : revived) bytes += handle->bucket->size_bytes();
    revived_bytes_ += bytes;
    // What was saved may have filled a loan too. Traffic takes minutes to find such keys again.
    while (lender_ != nullptr && tree_.summary().unfilled_bytes < bytes) {
      if (!lender_->Advance()) lender_ = nullptr;
    }
    tree_.Admit(revived, Tree::Admission::kHot);
    saved_.clear();
    key_hashes_.clear();
  }

  std::size_t revived_bytes() const { return revived_bytes_; }

 private:
  Tree& tree_;
  CacheLender* lender_;  // Until it has refused.
  BucketReviver reviver_;
  std::vector<SavedBucket> saved_;
  std::vector<Hash> key_hashes_;
  std::size_t revived_bytes_ = 0;
};

}  // namespace

Warmer::Warmer(const StateOptions& options, Shards shards) {
  for (const auto& shard : shards) {
    const Warming warming = shard->checkpoints().warming();
    const bool has_hot_files = shard->checkpoints().hot_files().disk_bytes() > 0;
    const bool is_loaded =
        shard->tree().summary().absent_regions == 0 && !shard->base()->has_unread_indexes();
    shard->warmed() |= is_loaded && warming != Warming::kFromAllPages && !has_hot_files;
  }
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
      // Whoever needs a damaged region or index, or else the scrub, will report it.
      if (!shard.tree().LoadAllRegions(stopping_).ok()) continue;
      const bool may_fit = shard.checkpoints().warming() == Warming::kFromAllPages;
      if (!may_fit || !ReadWhole(shard)) ReadHotFiles(shard);
      if (!stopping_) std::ignore = shard.base()->ReadIndexes();
      shard.warmed() = !stopping_;
    }
  });
}

void Warmer::ReadHotFiles(Shard& shard) {
  const Tree::Summary summary = shard.tree().summary();
  std::vector<bool> seen(summary.node_count);
  std::vector<Hash> whole;
  Refiller refiller(shard.tree(), shard.options().lender);
  shard.checkpoints().hot_files().Scan([&](std::string_view buckets, const FileSet& renewed) {
    for (Reader reader(buckets); !reader.done() && !stopping_;) {
      const SavedBucket saved = ReadSavedBucket(reader);
      if (!reader.ok() || saved.node >= seen.size() || seen[saved.node]) continue;
      if (!shard.place().Contains(saved.place.bits)) continue;
      seen[saved.node] = true;
      if (saved.was_whole()) {
        whole.push_back(saved.place.ToPrefix().bits);
      } else if (!renewed[saved.page.file()]) {
        refiller.Add(saved);
      }
    }
    refiller.Flush();
    const std::size_t full_bytes = summary.cache_limit_bytes + shard.tree().summary().loan_bytes;
    return !stopping_ && refiller.revived_bytes() < kMostCachesRevived * full_bytes;
  });
  std::ranges::sort(whole);
  ReadPagesOf(shard, whole);
}

void Warmer::ReadPagesOf(Shard& shard, std::span<const Hash> key_hashes) {
  Tree& tree = shard.tree();
  while (!key_hashes.empty() && !stopping_) {
    const Tree::Summary summary = tree.summary();
    if (summary.cached_bytes > summary.room_to_warm_bytes()) return;
    const auto run = key_hashes.first(std::min(key_hashes.size(), kBucketsPerRun));
    key_hashes = key_hashes.subspan(run.size());
    Result<std::vector<BucketHandle>> found = tree.HandlesOf(run);
    if (!found.ok()) return;
    std::vector<BucketHandle>& handles = *found;
    std::erase_if(handles, [](const BucketHandle& handle) { return handle.bucket != nullptr; });
    if (!LoadBuckets(shard.disk(), handles, {.cache = false, .gap_bytes = kGapBytes}).ok()) return;
    tree.Admit(PointersTo(std::span(handles)), Tree::Admission::kHot);
  }
}

bool Warmer::ReadWhole(Shard& shard) {
  Tree& tree = shard.tree();
  const std::uint64_t last = shard.place().last();
  std::uint64_t seen_bytes = 0;
  std::uint64_t seen_buckets = 0;
  for (std::uint64_t next = shard.place().bits; !stopping_;) {
    Result<std::vector<OldPiece>> found = tree.OldBuckets(UINT64_MAX, next, last, kBucketsPerRun);
    if (!found.ok()) return false;
    std::vector<OldPiece>& run = *found;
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
    if (seen_bytes / seen_buckets * (summary.node_count / 2) > summary.room_to_warm_bytes())
      return false;
    tree.Admit(missing, Tree::Admission::kHot);

    if (run.back().place.last() == last) return true;
    next = run.back().place.last() + 1;
  }
  return false;
}

}  // namespace tallyfold::paged
