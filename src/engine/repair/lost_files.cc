#include "engine/repair/lost_files.h"

#include <algorithm>
#include <tuple>
#include <utility>

#include "base/check.h"
#include "disk/files.h"

namespace tallyfold {
namespace {

// A lost folder may have held thousands.
constexpr std::size_t kMostLogged = 32;

LostHistory RangeOf(const sealed::ListedFile& listed, std::string cause) {
  const sealed::Description& file = listed.description;
  std::string what(LostHistory::kRecords);
  if (file.kind != sealed::Kind::kRecords) {
    const bool is_table = file.kind == sealed::Kind::kTable;
    what = file.kind == sealed::Kind::kMarks ? "marks" : is_table ? "writes" : "snapshot";
    what += fmt::format(" of state_{:02}", file.shard);
  }
  return {std::move(what), file.first, file.last, std::move(cause), listed.is_set_aside};
}

}  // namespace

std::string LostHistory::ToString() const {
  return fmt::format("sealed {}, versions {} to {}{}: {}", what, Number(first), Number(last),
                     is_set_aside ? ", set aside" : "", cause);
}

void LostFiles::Suspect(const sealed::Identity& identity) {
  const std::lock_guard lock(mutex_);
  if (!lost_.contains(identity)) suspects_.try_emplace(identity, Time::min());
}

void LostFiles::Postpone(const sealed::Identity& identity, Time until) {
  const std::lock_guard lock(mutex_);
  suspects_[identity] = until;
}

std::optional<sealed::Identity> LostFiles::TakeSuspect() {
  const Time now = runtime_.Now();
  const std::lock_guard lock(mutex_);
  const auto due =
      std::ranges::find_if(suspects_, [&](const auto& one) { return one.second <= now; });
  if (due == suspects_.end()) return std::nullopt;
  return suspects_.extract(due).key();
}

bool LostFiles::IsSuspect(const sealed::Identity& identity) const {
  const std::lock_guard lock(mutex_);
  return suspects_.contains(identity);
}

void LostFiles::Add(const sealed::ListedFile& file, const Status& cause) {
  {
    const std::lock_guard lock(mutex_);
    if (!lost_.try_emplace(file.identity, Lost{file, cause.message()}).second) return;
    if (lost_.size() > kMostLogged) return;
  }
  runtime_.Log(Severity::kWarning, "damage in the " + RangeOf(file, cause.message()).ToString());
}

void LostFiles::Refute(const sealed::ListedFile& file, const Status& cause) {
  {
    const std::lock_guard lock(mutex_);
    refuted_.insert(file.identity);
  }
  Add(file, cause);
}

bool LostFiles::IsRefuted(const sealed::Identity& identity) const {
  const std::lock_guard lock(mutex_);
  return refuted_.contains(identity);
}

void LostFiles::Forget(const sealed::Identity& identity) {
  const std::lock_guard lock(mutex_);
  if (!refuted_.contains(identity)) lost_.erase(identity);
}

void LostFiles::KeepListed(const sealed::Catalog& catalog) {
  const std::lock_guard lock(mutex_);
  if (lost_.empty()) return;
  std::map<sealed::Identity, Lost> kept;
  for (const sealed::ListedFile& file : catalog.listed()) {
    auto entry = lost_.extract(file.identity);
    if (entry.empty()) continue;
    entry.mapped().file = file;
    kept.insert(std::move(entry));
  }
  lost_ = std::move(kept);
}

Status LostFiles::Save(Disk& disk, const std::string& directory) {
  std::string note;
  {
    const std::lock_guard lock(mutex_);
    for (const auto& [identity, lost] : lost_) PutIdentity(note, identity);
    if (note == saved_) return {};
  }
  const std::string path = JoinPath(directory, kLostFilesName);
  TF_TRY(note.empty() ? RemoveFile(disk, path) : WriteCheckedFile(disk, path, note));
  const std::lock_guard lock(mutex_);
  saved_ = std::move(note);
  return {};
}

// If the note cannot be read, the scrub finds the damage again.
void LostFiles::Recall(Disk& disk, const std::string& directory, const sealed::Catalog& catalog) {
  const Result<std::string> note = ReadCheckedFile(disk, JoinPath(directory, kLostFilesName));
  if (!note.ok()) return;
  {
    const std::lock_guard lock(mutex_);
    if (std::exchange(saved_, *note) == *note) return;
  }
  std::set<sealed::Identity> noted;
  for (Reader reader(*note); reader.ok() && !reader.done();)
    noted.insert(sealed::ReadIdentity(reader));
  for (const sealed::ListedFile& file : catalog.listed()) {
    if (!noted.contains(file.identity)) continue;
    Add(file, Error(Code::kCorrupt, "{} was missing or damaged before this start",
                    NameOf(file.identity)));
  }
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

void LostFiles::Offer(const sealed::Identity& lost,
                      const std::optional<sealed::ListedFile>& replacement) {
  const std::lock_guard lock(mutex_);
  const auto found = lost_.find(lost);
  if (found != lost_.end()) found->second.replacement = replacement;
}

std::vector<LostFiles::Lost> LostFiles::List() const {
  std::vector<Lost> list = ListWithSetAside();
  std::erase_if(list, [](const Lost& lost) { return lost.file.is_set_aside; });
  return list;
}

std::vector<LostFiles::Lost> LostFiles::ListWithSetAside() const {
  std::vector<Lost> list;
  {
    const std::lock_guard lock(mutex_);
    list.reserve(lost_.size());
    for (const auto& [identity, lost] : lost_) list.push_back(lost);
  }
  std::ranges::stable_sort(list, {}, [](const Lost& lost) {
    const sealed::Description& file = lost.file.description;
    return std::tuple(lost.file.is_set_aside, file.kind, file.shard, file.first);
  });
  return list;
}

std::vector<LostHistory> LostFiles::Ranges() const {
  std::vector<LostHistory> ranges;
  for (Lost& lost : ListWithSetAside()) {
    LostHistory range = RangeOf(lost.file, std::move(lost.cause));
    if (!ranges.empty() && ranges.back().what == range.what &&
        ranges.back().is_set_aside == range.is_set_aside &&
        Next(ranges.back().last) == range.first) {
      ranges.back().last = range.last;
    } else {
      ranges.push_back(std::move(range));
    }
  }
  return ranges;
}

void LostFiles::NoteSearch(VersionSpan versions, bool was_in_vain) {
  const std::lock_guard lock(mutex_);
  std::vector<VersionSpan> spans = Without(sought_in_vain_, versions);
  if (was_in_vain) spans.push_back(versions);
  sought_in_vain_ = Joined(std::move(spans));
}

std::vector<VersionSpan> LostFiles::sought_in_vain() const {
  const std::lock_guard lock(mutex_);
  return sought_in_vain_;
}

}  // namespace tallyfold
