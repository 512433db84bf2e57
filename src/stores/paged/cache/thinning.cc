#include "stores/paged/cache/thinning.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <string>
#include <utility>
#include <vector>

#include "base/check.h"
#include "stores/paged/format/entry.h"
#include "stores/paged/tree/bucket_builder.h"

namespace tallyfold::paged {
namespace {

// Works on all the buckets together, so that their hashing fills the lanes.
class Thinner {
 public:
  Thinner(const HeatScale& scale, Warmth now, BlockPool& pool, std::size_t count)
      : scale_(scale), now_(now), pool_(pool), builder_(count * kUsualCellKeys / 2) {}

  void Run(std::span<Thinning> jobs) {
    std::vector<Thinning*> warm;
    for (Thinning& job : jobs) {
      if (Survey(job)) {
        warm.push_back(&job);
      } else {
        job.thinned = MakeBareBucket(pool_, job.bucket->delta());
      }
    }
    HashKeys(entries_);
    HashValues(entries_);
    for (const Thinning* job : warm) Plan(*job);
    std::vector<HashedBucket> thinned;
    builder_.Finish(thinned);
    for (std::size_t i = 0; i < warm.size(); ++i) warm[i]->thinned = std::move(thinned[i].bucket);
  }

 private:
  // Decodes the cells that have an entry to keep, and returns whether there are any.
  bool Survey(Thinning& job) {
    const std::size_t entries_before = entries_.size();
    const std::size_t cells_before = cell_ends_.size();
    job.coldest = std::numeric_limits<Warmth>::max();
    float heat = 0;
    std::size_t count = 0;
    for (Cell cell(*job.bucket);; cell.Next()) {
      bool keeps = false;
      for (Reader reader(cell.entries()); !reader.done(); ++count) {
        const Warmth warmth = scale_.Of(SkipEntry(reader));
        if (warmth == kNeverChanged) continue;
        if (warmth <= job.bar) {
          heat += std::exp2(warmth - now_);
          continue;
        }
        keeps = true;
        job.coldest = std::min(job.coldest, warmth);
      }
      if (keeps) TF_CHECK(DecodeEntries(cell.entries(), entries_).ok());
      cell_ends_.push_back(entries_.size());
      if (cell.last()) break;
    }
    job.mean_heat = heat / static_cast<float>(std::max<std::size_t>(count, 1));
    if (entries_.size() == entries_before) cell_ends_.resize(cells_before);
    return entries_.size() > entries_before;
  }

  void Plan(const Thinning& job) {
    const Bucket& bucket = *job.bucket;
    body_.clear();
    for (Cell cell(bucket);; cell.Next()) {
      const std::size_t begin = std::exchange(next_entry_, cell_ends_[next_cell_++]);
      if (begin == next_entry_) {
        builder_.AddUnheldCell(cell.depth(), BucketBuilder::Known(cell));
      } else {
        Cut(job, std::span(entries_).subspan(begin, next_entry_ - begin), cell.depth());
      }
      if (cell.last()) break;
    }
    builder_.EndBucket(pool_, {.depth = bucket.depth,
                               .entry_count = bucket.entry_count,
                               .body = body_,
                               .delta = bucket.delta()});
  }

  // Halves a cell until each part is all to be kept or all to be dropped, or is one spot.
  void Cut(const Thinning& job, std::span<const Entry> entries, std::size_t depth) {
    const std::size_t kept = std::ranges::count_if(
        entries, [&](const Entry& entry) { return scale_.Of(entry.chain) > job.bar; });
    const std::size_t tree_depth = job.bucket->depth + depth;
    if (kept > 0 && kept < entries.size() && depth < kSpotBits) {
      const auto middle = std::ranges::partition_point(
          entries, [&](const Entry& entry) { return !entry.key_hash.Bit(tree_depth); });
      Cut(job, {entries.begin(), middle}, depth + 1);
      return Cut(job, {middle, entries.end()}, depth + 1);
    }
    leaves_.clear();
    for (const Entry& entry : entries) {
      if (entry.present()) leaves_.push_back({&entry.key_hash, &entry.value_hash});
    }
    const HashPlan::Future subtree = builder_.plan().Over(leaves_, tree_depth);
    if (kept == 0) return builder_.AddUnheldCell(depth, subtree);
    const std::size_t begin = body_.size();
    for (const Entry& entry : entries) body_.append(entry.encoded);
    builder_.AddHeldCell(depth, subtree, body_.size() - begin);
  }

  const HeatScale& scale_;
  const Warmth now_;
  BlockPool& pool_;
  BucketBuilder builder_;
  std::vector<Entry> entries_;
  std::vector<std::size_t> cell_ends_;  // In entries_, for each cell of each bucket that stays.
  std::size_t next_cell_ = 0;
  std::size_t next_entry_ = 0;
  std::vector<HashPlan::Leaf> leaves_;
  std::string body_;
};

}  // namespace

void ThinBuckets(std::span<Thinning> jobs, const HeatScale& scale, Warmth now, BlockPool& pool) {
  Thinner(scale, now, pool, jobs.size()).Run(jobs);
}

}  // namespace tallyfold::paged
