#include "engine/sealing/missing_marks.h"

#include <algorithm>

namespace tallyfold {

std::vector<MissingMarks> FindMissingMarks(const View& view) {
  constexpr std::uint64_t kLeastShardKeys = 512;
  std::vector<MissingMarks> missing;
  if (view.stores->state().key_count() < kShardCount * kLeastShardKeys) return missing;
  const std::shared_ptr<const sealed::Catalog> catalog = view.stores->sealed().catalog().Pin();
  for (const Part& part : PartsOf(*view.marker)) {
    for (std::uint8_t shard = 0; shard < std::uint8_t{kShardCount}; ++shard) {
      const Version last =
          part.is_live() ? view.marker->LogFloorOf(kStoreCount - kShardCount + shard) : part.last;
      Version next = Next(part.first);
      const auto add_before = [&](Version end) {
        if (next < end && next <= last)
          missing.push_back({part.id, shard, {next, std::min(Previous(end), last)}});
      };
      for (const sealed::ListedFile& file :
           catalog->Part(part.id).Series(sealed::Kind::kMarks, shard)) {
        add_before(file.description.first);
        next = std::max(next, Next(file.description.last));
      }
      add_before(Next(last));
    }
  }
  return missing;
}

}  // namespace tallyfold
