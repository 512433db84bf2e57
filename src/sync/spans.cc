#include "sync/spans.h"

#include <algorithm>

namespace tallyfold {

std::vector<VersionSpan> ReadableSpans(const EngineStatistics& statistics) {
  std::vector<VersionSpan> spans = statistics.held;
  if (spans.empty()) return spans;
  // From here on the logs have the records too.
  const Version logged =
      std::min(std::max(statistics.sealed.horizon, statistics.own_floor.value_or(Version{0})),
               spans.back().last);
  for (const LostHistory& lost : statistics.lost_history) {
    if (lost.what != LostHistory::kRecords || lost.is_set_aside || lost.first >= logged) continue;
    spans = Without(spans, {lost.first, std::min(lost.last, Previous(logged))});
    // The header of a span's first version may be only in the file that follows it.
    std::erase_if(spans, [&](const VersionSpan& span) { return Next(span.first) == lost.first; });
  }
  return spans;
}

}  // namespace tallyfold
