#include "sync/backup/gaps.h"

#include <fmt/format.h>

#include <algorithm>
#include <string>
#include <utility>

#include "base/check.h"

namespace tallyfold::backup {
namespace {

// Removes from `gaps` the versions that `spans` have, and returns them.
std::vector<VersionSpan> Take(std::vector<VersionSpan>& gaps, std::span<const VersionSpan> spans) {
  std::vector<VersionSpan> taken = gaps;
  for (const VersionSpan& span : spans) gaps = Without(gaps, span);
  for (const VersionSpan& left : gaps) taken = Without(taken, left);
  return taken;
}

}  // namespace

void GapCauses::NoteDamage(std::span<const Hole> holes) {
  for (const auto& [versions, kind, may_close] : holes) {
    if (kind == Hole::Kind::kDamaged || (kind == Hole::Kind::kStateless && !may_close))
      damaged_.push_back(versions);
  }
  damaged_ = Joined(std::move(damaged_));
}

bool GapCauses::NoteLacking(VersionSpan versions, std::span<const Offer> offers) {
  awaited_ = Without(awaited_, versions);
  const std::size_t others = awaited_.size();
  for (const Offer& offer : offers) {
    for (const Hole& hole : offer.holes) {
      if (hole.may_close && hole.versions.Meets(versions)) awaited_.push_back(hole.versions);
    }
  }
  const bool may_close = awaited_.size() > others;
  awaited_ = Joined(std::move(awaited_));
  return may_close;
}

Code GapCauses::Of(Version version) const { return Report({{version, version}}, "").code(); }

Status GapCauses::Report(std::vector<VersionSpan> gaps, std::string_view directory) const {
  if (gaps.empty()) return {};
  const Version lowest = gaps.front().first;
  std::optional<Code> code;
  std::vector<std::string> clauses;
  const auto name = [&](const std::vector<VersionSpan>& spans, Code cause, std::string_view why) {
    if (spans.empty()) return;
    std::vector<std::string> names;
    names.reserve(spans.size());
    for (const auto& [first, last] : spans)
      names.push_back(fmt::format("{} to {}", Number(first), Number(last)));
    clauses.push_back(
        fmt::format("versions {} are not backed up, because {}", fmt::join(names, " and "), why));
    if (!code) code = cause;
  };
  name(Take(gaps, damaged_), Code::kCorrupt, "the source has damage there");
  name(Take(gaps, holder_away_ ? std::vector(gaps) : awaited_), Code::kUnavailable,
       "only a node or a volume that is away, or a node that is filling in history, may have them");
  name(gaps, Code::kPruned, "the source has pruned them");
  return Error(*code,
               "{}. The rest was saved in {}. Once a node has them, run this again with --since {}",
               fmt::join(clauses, "; "), directory, Number(lowest));
}

}  // namespace tallyfold::backup
