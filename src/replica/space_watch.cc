#include "replica/space_watch.h"

#include <utility>

namespace tallyfold::replica {

std::optional<Storage::HeldElsewhere> SpaceWatch::Drive(Time now, bool disk_is_full) {
  if (trying_) return std::nullopt;
  // The first try waits for nobody, since most have nothing at stake.
  if (!std::exchange(disk_was_full_, disk_is_full) && disk_is_full) {
    trying_ = true;
    return Storage::HeldElsewhere();
  }
  if (!asked_at_) {
    if (!disk_is_full || !tried_.kept) return std::nullopt;
    // An answer counts if its question was sent after this time.
    asked_at_ = now - Duration(1);
    for (const NodeId member : census_.Members()) census_.Ask(member);
  }
  if (now < *asked_at_ + context_.timing.takeover) return std::nullopt;
  const Time asked_at = *std::exchange(asked_at_, std::nullopt);
  if (!disk_is_full) return std::nullopt;
  Storage::HeldElsewhere held{.header = shown_};
  std::vector<NodeId> holders;
  for (const NodeId member : census_.Members()) {
    const std::optional<Holding> answer = census_.AnswerSince(member, asked_at);
    if (!answer || !answer->IsSound()) continue;
    const VersionRange& range = held.ranges.emplace_back(*answer->versions);
    if (tried_.last && range.first <= tried_.last->version && tried_.last->version <= range.last) {
      holders.push_back(member);
    }
  }
  AskForTheHeader(holders);
  trying_ = true;
  return held;
}

void SpaceWatch::NoteTried(const Storage::Yielded& tried) {
  trying_ = false;
  if (!tried.kept) shown_.reset();
  if (std::exchange(tried_, tried).kept || !tried.kept) return;
  context_.Log(Severity::kWarning,
               "it keeps the older history that it was fetching, unless a member shows that it "
               "holds those versions");
}

// The holders take turns, and the next try has the answer.
void SpaceWatch::AskForTheHeader(const std::vector<NodeId>& holders) {
  if (holders.empty() || shown_ == tried_.last || census_.header_asker().busy()) return;
  census_.header_asker().Ask(holders[headers_asked_++ % holders.size()], tried_.last->version,
                             [this](const Header& header) { shown_ = header; });
}

}  // namespace tallyfold::replica
