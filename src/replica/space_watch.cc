#include "replica/space_watch.h"

#include <utility>

namespace tallyfold::replica {

std::optional<std::vector<VersionRange>> SpaceWatch::Drive(Time now, bool disk_is_full) {
  if (trying_) return std::nullopt;
  // The first try waits for nobody, since most have nothing at stake.
  if (!std::exchange(disk_was_full_, disk_is_full) && disk_is_full) {
    trying_ = true;
    return std::vector<VersionRange>();
  }
  if (!asked_at_) {
    if (!disk_is_full || !kept_) return std::nullopt;
    // An answer counts if its question was sent after this time.
    asked_at_ = now - Duration(1);
    for (const NodeId member : census_.Members()) census_.Ask(member);
  }
  if (now < *asked_at_ + context_.timing.takeover) return std::nullopt;
  const Time asked_at = *std::exchange(asked_at_, std::nullopt);
  if (!disk_is_full) return std::nullopt;
  trying_ = true;
  return HeldSince(asked_at);
}

void SpaceWatch::NoteTried(bool kept) {
  trying_ = false;
  if (std::exchange(kept_, kept) || !kept) return;
  context_.Log(Severity::kWarning,
               "it keeps the older history that it was fetching, unless a member shows that it "
               "holds those versions");
}

std::vector<VersionRange> SpaceWatch::HeldSince(Time time) const {
  std::vector<VersionRange> held;
  for (const NodeId member : census_.Members()) {
    const std::optional<Holding> answer = census_.AnswerSince(member, time);
    if (answer && answer->IsSound()) held.push_back(*answer->versions);
  }
  return held;
}

}  // namespace tallyfold::replica
