#include "engine/repair/lost_files.h"

#include <algorithm>
#include <tuple>
#include <utility>

#include "base/check.h"

namespace tallyfold {
namespace {

// A lost folder may have held thousands.
constexpr std::size_t kMostLogged = 32;

LostHistory RangeOf(const sealed::Description& file, std::string cause) {
  std::string what(LostHistory::kRecords);
  if (file.kind != sealed::Kind::kRecords) {
    const bool is_table = file.kind == sealed::Kind::kTable;
    what = file.kind == sealed::Kind::kMarks ? "marks" : is_table ? "writes" : "snapshot";
    what += fmt::format(" of state_{:02}", file.shard);
  }
  return {std::move(what), file.first, file.last, std::move(cause)};
}

}  // namespace

std::string LostHistory::ToString() const {
  return fmt::format("sealed {}, versions {} to {}: {}", what, Number(first), Number(last), cause);
}

void LostFiles::Suspect(const sealed::Identity& identity) {
  const std::lock_guard lock(mutex_);
  if (!lost_.contains(identity)) suspects_.insert(identity);
}

std::optional<sealed::Identity> LostFiles::TakeSuspect() {
  const std::lock_guard lock(mutex_);
  if (suspects_.empty()) return std::nullopt;
  return suspects_.extract(suspects_.begin()).value();
}

bool LostFiles::IsSuspect(const sealed::Identity& identity) const {
  const std::lock_guard lock(mutex_);
  return suspects_.contains(identity);
}

void LostFiles::Add(const sealed::ListedFile& file, const Status& cause) {
  // It is looked at again if it proves to be of this history, and only then can peers have it.
  if (file.is_set_aside) return;
  {
    const std::lock_guard lock(mutex_);
    if (!lost_.try_emplace(file.identity, Lost{file, cause.message()}).second) return;
    if (lost_.size() > kMostLogged) return;
  }
  runtime_.Log(Severity::kWarning,
               "damage in the " + RangeOf(file.description, cause.message()).ToString());
}

void LostFiles::Forget(const sealed::Identity& identity) {
  const std::lock_guard lock(mutex_);
  lost_.erase(identity);
}

void LostFiles::KeepListed(const sealed::Catalog& catalog) {
  const std::lock_guard lock(mutex_);
  std::erase_if(lost_, [&](const auto& entry) { return !catalog.Lists(entry.second.file); });
}

bool LostFiles::Has(const sealed::Identity& identity) const {
  const std::lock_guard lock(mutex_);
  return lost_.contains(identity);
}

std::span<const sealed::ListedFile> LostFiles::AfterLast(
    std::span<const sealed::ListedFile> series) const {
  const std::lock_guard lock(mutex_);
  const auto is_lost = [this](const auto& file) { return lost_.contains(file.identity); };
  return series.last(std::find_if(series.rbegin(), series.rend(), is_lost) - series.rbegin());
}

bool LostFiles::IsDraft(const sealed::Identity& identity) const {
  const std::lock_guard lock(mutex_);
  return drafts_.contains(identity) || std::ranges::any_of(lost_, [&](const auto& one) {
           return one.second.replacement && one.second.replacement->identity == identity;
         });
}

void LostFiles::AddDraft(const void* owner, const sealed::Identity& draft) {
  const std::lock_guard lock(mutex_);
  drafts_[draft] = owner;
}

void LostFiles::EndDrafts(const void* owner) {
  const std::lock_guard lock(mutex_);
  const auto is_own = [&](const auto& draft) { return draft.second == owner; };
  if (std::erase_if(drafts_, is_own) > 0) have_drafts_ended_ = true;
}

bool LostFiles::TakeEndedDrafts() {
  const std::lock_guard lock(mutex_);
  return std::exchange(have_drafts_ended_, false);
}

void LostFiles::Offer(const sealed::Identity& lost, const sealed::ListedFile& replacement) {
  const std::lock_guard lock(mutex_);
  const auto found = lost_.find(lost);
  if (found != lost_.end()) found->second.replacement = replacement;
}

std::vector<LostFiles::Lost> LostFiles::List() const {
  std::vector<Lost> list;
  {
    const std::lock_guard lock(mutex_);
    list.reserve(lost_.size());
    for (const auto& [identity, lost] : lost_) list.push_back(lost);
  }
  std::ranges::stable_sort(list, {}, [](const Lost& lost) {
    const sealed::Description& file = lost.file.description;
    return std::tuple(file.kind, file.shard, file.first);
  });
  return list;
}

std::vector<LostHistory> LostFiles::Ranges() const {
  std::vector<LostHistory> ranges;
  for (Lost& lost : List()) {
    LostHistory range = RangeOf(lost.file.description, std::move(lost.cause));
    if (!ranges.empty() && ranges.back().what == range.what &&
        Next(ranges.back().last) == range.first) {
      ranges.back().last = range.last;
    } else {
      ranges.push_back(std::move(range));
    }
  }
  return ranges;
}

}  // namespace tallyfold
