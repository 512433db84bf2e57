#include "sync/backup/plan.h"

#include <algorithm>

namespace tallyfold::backup {

Contents PlanContents(const std::optional<Base>& base, Version floor, Version newest,
                      const CreateOptions& options) {
  const auto from_snapshot = [](Version at) { return Contents{.after = at, .snapshot = at}; };
  if (!base) return from_snapshot(options.since.value_or(newest));
  if (floor > base->version) return from_snapshot(std::min(floor, newest));
  if (options.full) return {.after = base->version, .snapshot = newest};
  return base->restores ? Contents{.after = base->version} : from_snapshot(base->version);
}

}  // namespace tallyfold::backup
