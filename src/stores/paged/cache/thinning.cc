#include "stores/paged/cache/thinning.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "base/check.h"

namespace tallyfold::paged {

float Thinner::HeatOf(std::string_view chain) const {
  return chain.empty() ? 0 : std::exp2(scale_.Of(chain) - now_);
}

float Thinner::HeatOf(const Cell& cell) const {
  Warmth warmest = kNeverChanged;
  for (Reader reader(cell.entries()); !reader.done();) {
    const std::string_view chain = SkipEntry(reader);
    if (!chain.empty()) warmest = std::max(warmest, scale_.Of(chain));
  }
  return warmest == kNeverChanged ? 0 : std::exp2(warmest - now_);
}

// The parts that thinning can drop are the entries of a whole bucket, or the cells of a thin one.
// Those that are hotter than the price stay anyway, so the rest must pay for the rest of the
// memory.
float Thinner::WorthOf(const Bucket& bucket, std::size_t reads) {
  heats_.clear();
  std::size_t parts = 0;
  if (bucket.whole != 0) {
    // An entry that has never changed counts, but adds no heat.
    for (Reader reader(bucket.body()); !reader.done(); ++parts) {
      const std::string_view chain = SkipEntry(reader);
      if (!chain.empty()) heats_.push_back(HeatOf(chain));
    }
  } else {
    for (Cell cell(bucket);; cell.Next()) {
      if (cell.held()) heats_.push_back(HeatOf(cell));
      if (cell.last()) break;
    }
    parts = heats_.size();
  }
  if (parts <= 1) return static_cast<float>(reads) + (heats_.empty() ? 0 : heats_[0]);

  // In keys of a thin bucket.
  std::size_t cost = parts;
  if (bucket.whole != 0) cost = std::min(cost, bucket.size_bytes() / kThinKeyBytes + 1);
  while (true) {
    const float total = std::accumulate(heats_.begin(), heats_.end(), static_cast<float>(reads));
    const float worth = total / static_cast<float>(cost);
    const auto hottest = std::ranges::max_element(heats_);
    if (hottest == heats_.end() || *hottest <= worth || cost == 1) return worth;
    *hottest = 0;
    --cost;
  }
}

// All the buckets go together, so that their hashing fills the lanes.
void Thinner::Thin(std::span<const NodeId> ids, float price, const Nodes& nodes,
                   BucketCache& cache) {
  BucketBuilder builder(BucketBuilder::Roots::kUnwanted);
  EntryBatch entries;
  std::vector<NodeId> cold;
  std::vector<NodeId> built;
  std::vector<NodeId> whole;
  cold.reserve(ids.size());
  built.reserve(ids.size());
  for (const NodeId id : ids) {
    const Bucket& bucket = *cache.Find(nodes[id]);
    Spots hot;
    for (Cell cell(bucket);; cell.Next()) {
      if (cell.held() && HeatOf(cell) > price) {
        if (bucket.whole != 0) {
          TF_CHECK(hot.none() ? entries.Add(cell.entries()) : entries.Extend(cell.entries()));
        }
        hot.set(cell.first());
      }
      if (cell.last()) break;
    }
    if (hot.none()) {
      cold.push_back(id);
    } else if (bucket.whole != 0) {
      whole.push_back(id);
    } else {
      builder.AddThinner(bucket, hot);
      built.push_back(id);
    }
  }

  entries.HashKeys();
  builder.ReserveEntries(entries.entry_count());
  for (std::size_t i = 0; i < whole.size(); ++i) {
    const Bucket& bucket = *cache.Find(nodes[whole[i]]);
    Spots hot;
    for (const EntryView& entry : entries.run(i)) {
      if (HeatOf(entry.chain) > price) hot.set(SpotOf(entry.key_hash->top(), bucket.depth));
    }
    builder.AddRecut(bucket, entries.run(i), bucket.Delta(), hot);
    built.push_back(whole[i]);
  }

  std::vector<HashedBucket> thinned;
  thinned.reserve(built.size());
  builder.Finish(thinned);
  for (std::size_t i = 0; i < built.size(); ++i) cache.Put(built[i], *thinned[i].bucket);
  for (const NodeId id : cold) cache.Strip(id);
}

}  // namespace tallyfold::paged
