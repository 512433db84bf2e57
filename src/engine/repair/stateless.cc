#include "engine/repair/stateless.h"

#include <algorithm>

#include "stores/paged/format/files.h"

namespace tallyfold {

std::vector<VersionSpan> StatelessSpans(const View& view, std::span<const Damage> damage) {
  const LostFiles& lost_files = view.stores->site().lost_files;
  const std::shared_ptr<const sealed::Catalog> catalog = view.stores->sealed().catalog().Pin();
  const std::vector<Part> parts = PartsOf(*view.marker);
  std::vector<VersionSpan> spans;
  // The loss reaches as far as the shard's next whole snapshot, the next part or the logs.
  const auto add = [&](std::uint64_t range, std::size_t shard, VersionSpan lost) {
    const auto part = std::ranges::find(parts, range, &Part::id);
    if (part == parts.end()) return;
    Version end = view.PartAt(part->last).id == range ? Next(part->last) : part->last;
    if (part->is_live()) end = view.marker->log_floor();
    for (const sealed::ListedFile& snapshot :
         catalog->Part(range).Series(sealed::Kind::kSnapshot, shard)) {
      if (snapshot.description.last >= lost.last && !lost_files.Has(snapshot.identity))
        end = std::min(end, snapshot.description.last);
    }
    const Version first = std::max(lost.first, part->first);
    if (first < end) spans.push_back({first, Previous(end)});
  };
  for (const LostFiles::Lost& lost : lost_files.List()) {
    const sealed::Description& file = lost.file.description;
    if (FormOf(file.kind) == sealed::Kind::kTable)
      add(lost.file.range, file.shard, {file.first, file.last});
  }
  const std::span shards = std::span(StoreNames()).last(kShardCount);
  for (const Damage& one : damage) {
    const auto shard = std::ranges::find(shards, one.store);
    if (shard != shards.end() &&
        one.file.substr(one.file.rfind('/') + 1).starts_with(paged::kBaseStem))
      add(sealed::kLiveRange, shard - shards.begin(), {});
  }
  return spans;
}

}  // namespace tallyfold
