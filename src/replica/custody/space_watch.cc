#include "replica/custody/space_watch.h"

#include <utility>

namespace tallyfold::replica {

std::optional<Storage::HeldElsewhere> SpaceWatch::Drive(Time now, bool disk_is_full) {
  if (trying_) return std::nullopt;
  // The first try waits for nobody, since most have nothing at stake.
  if (!std::exchange(disk_was_full_, disk_is_full) && disk_is_full) {
    trying_ = true;
    return Storage::HeldElsewhere();
  }
  if (!poll_.under_way() && disk_is_full && tried_.kept) poll_.Begin(now);
  const std::optional<HolderPoll::Answers> answers = poll_.Drive(now);
  if (!answers || !disk_is_full) return std::nullopt;
  Storage::HeldElsewhere held{.header = shown_};
  std::vector<NodeId> holders;
  for (const auto& [member, range] : *answers) {
    held.ranges.push_back(range);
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
