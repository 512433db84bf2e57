#include "cli/client/proved_statement.h"

#include <algorithm>
#include <map>
#include <optional>
#include <utility>

#include "base/check.h"
#include "rpc/messages.h"

namespace tallyfold {
namespace {

Status Require(bool is_true, Version version) {
  if (is_true) return {};
  return Error(Code::kCorrupt, "the statement is wrong about version {}", Number(version));
}

// Walks down one page.
class Audit {
 public:
  Audit(ProvedLedger& ledger, const v1::Key& key) : ledger_(ledger), key_(key) {}

  // The key changed to `entry` at `version`, and still held that at `top`.
  Status CheckChange(Version version, const v1::Entry& entry, Version top) {
    TF_TRY(CheckHolds(top, entry));
    TF_TRY(CheckHolds(version, entry));
    TF_ASSIGN(const std::optional<bool> differs, DiffersBefore(version));
    if (differs.value_or(false)) return {};
    // Putting the same value again is a change, and deleting an absent record is not.
    TF_TRY(Require(entry.found(), version));
    TF_ASSIGN(const bool written, ledger_.Writes(version, key_));
    return Require(written, version);
  }

  Status CheckUnchanged(Version first, Version top) {
    TF_ASSIGN(const v1::Entry entry, At(top));
    // Only records are deleted, so any other key that is absent has no earlier changes.
    if (!entry.found() && !key_.has_record()) return {};
    TF_TRY(CheckHolds(first, entry));
    TF_ASSIGN(std::optional<bool> changed, DiffersBefore(first));
    if (!changed) {
      TF_ASSIGN(changed, ledger_.Writes(first, key_));
    }
    return Require(changed == false, first);
  }

 private:
  Result<v1::Entry> At(Version version) {
    if (!entries_.contains(version)) {
      TF_ASSIGN(v1::Entry entry, ledger_.EntryAt(version, key_));
      entries_[version] = std::move(entry);
    }
    return entries_[version];
  }

  Status CheckHolds(Version version, const v1::Entry& entry) {
    TF_ASSIGN(const v1::Entry proved, At(version));
    return Require(SameContent(proved, entry), version);
  }

  // Whether the key held something else before this version. Empty if that is pruned.
  Result<std::optional<bool>> DiffersBefore(Version version) {
    TF_ASSIGN(const v1::Entry entry, At(version));
    if (version == Version{0}) return std::optional(entry.found());
    const Result<v1::Entry> before = At(Previous(version));
    if (before.status().code() == Code::kPruned) return std::optional<bool>();
    TF_TRY(before.status());
    return std::optional(!SameContent(*before, entry));
  }

  ProvedLedger& ledger_;
  const v1::Key& key_;
  std::map<Version, v1::Entry> entries_;
};

}  // namespace

Result<Version> CheckStatementPage(ProvedLedger& ledger, const v1::GetStatementRequest& request,
                                   const v1::GetStatementReply& page, Version since) {
  const Version newest{request.version()};
  TF_TRY(Require(page.version() == request.version() && page.first_version() <= page.version() &&
                     std::cmp_less_equal(page.changes_size(), request.limit()),
                 newest));
  const Version first = std::max(Version{page.first_version()}, since);
  Audit audit(ledger, request.key());
  Version checked = Next(newest);  // The page is true from this version up.
  const auto walk = [&]() -> Status {
    for (const v1::GetStatementReply::Change& change : page.changes()) {
      const Version version{change.version()};
      TF_TRY(Require(change.version() >= page.first_version() && version < checked, version));
      if (version < since) break;
      TF_TRY(audit.CheckChange(version, change.entry(), Previous(checked)));
      checked = version;
    }
    return first < checked ? audit.CheckUnchanged(first, Previous(checked)) : Status();
  };
  const Status status = walk();
  if (status.code() == Code::kPruned && checked <= newest) return checked;
  TF_TRY(status);
  return first;
}

}  // namespace tallyfold
