#include "cli/client/proved_statement.h"

#include <algorithm>
#include <map>
#include <optional>
#include <utility>

#include "base/check.h"
#include "merkle/ledger_leaves.h"
#include "rpc/messages.h"

namespace tallyfold {
namespace {

// Fewer proofs would not pay for more connections.
constexpr std::size_t kLeastFetchedAhead = 8;

Status Require(bool is_true, Version version) {
  if (is_true) return {};
  return Error(Code::kCorrupt, "the statement is wrong about version {}", Number(version));
}

// Walks down one page.
class Audit {
 public:
  Audit(ProvedLedger& ledger, const v1::Key& key) : ledger_(ledger), key_(key) {}

  // Most of a long page's time is the node's, for proofs that it can make side by side.
  void FetchAhead(const v1::GetStatementReply& page, Version since) {
    std::vector<Version> versions;
    for (const v1::GetStatementReply::Change& change : page.changes()) {
      const Version version{change.version()};
      if (version <= since || change.version() > page.version()) break;
      if (versions.empty() || versions.back() != version) versions.push_back(version);
      versions.push_back(Previous(version));
    }
    if (versions.size() >= kLeastFetchedAhead) ahead_ = ledger_.TryEntriesAt(versions, key_);
  }

  // The key changed to `entry` at `version`, and still held that at `top`.
  Status CheckChange(Version version, const v1::Entry& entry, Version top) {
    TF_TRY(CheckHolds(top, entry));
    TF_TRY(CheckHolds(version, entry));
    TF_ASSIGN(const std::optional<bool> differs, DiffersBefore(version));
    if (differs.value_or(false)) return {};
    // Putting the same value again is a change, and deleting an absent record is not.
    if (differs) TF_TRY(Require(entry.found(), version));
    TF_ASSIGN(const bool put, IsPutBy(version));
    return Require(put, version);
  }

  Status CheckUnchanged(Version first, Version top) {
    TF_ASSIGN(const v1::Entry entry, At(top));
    if (!entry.found() && !CanBeDeleted(key_)) return {};
    TF_TRY(CheckHolds(first, entry));
    TF_ASSIGN(std::optional<bool> changed, DiffersBefore(first));
    if (!changed) {
      TF_ASSIGN(changed, IsPutBy(first));
    }
    return Require(changed == false, first);
  }

  Result<Header> HeaderAt(Version version) {
    TF_TRY(Fetch(version));
    return entries_[version].header;
  }

  Result<std::uint64_t> TimeAt(Version version) {
    TF_ASSIGN(const Header header, HeaderAt(version));
    TF_ASSIGN(const ProvedLedger::ProvedEntry time,
              ledger_.EntryAt(version, TimeRequest(version, /*prove=*/true).keys(0)));
    TF_TRY(Require(time.header == header, version));
    return time.entry.time();
  }

 private:
  Status Fetch(Version version) {
    if (entries_.contains(version)) return {};
    TF_ASSIGN(ProvedLedger::ProvedEntry proved,
              ahead_.contains(version) ? ahead_[version] : ledger_.EntryAt(version, key_));
    if (const auto later = entries_.upper_bound(version); later != entries_.end()) {
      TF_TRY(ledger_.CheckLeadsTo(proved.header, later->second.header));
    }
    entries_[version] = std::move(proved);
    return {};
  }

  Result<v1::Entry> At(Version version) {
    TF_TRY(Fetch(version));
    return entries_[version].entry;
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

  // Whether a delete changed anything shows only in the version before, so that is kPruned here.
  Result<bool> IsPutBy(Version version) {
    TF_TRY(Fetch(version));
    const auto& [header, entry] = entries_[version];
    TF_ASSIGN(const bool written, ledger_.Writes(header, key_));
    if (!written || entry.found()) return written;
    return Error(Code::kPruned, "the version before the delete at {} is pruned", Number(version));
  }

  ProvedLedger& ledger_;
  const v1::Key& key_;
  std::map<Version, ProvedLedger::ProvedEntry> entries_;
  std::map<Version, ProvedLedger::ProvedEntry> ahead_;  // Not yet known to be of this history.
};

}  // namespace

Result<ProvedPage> CheckStatementPage(ProvedLedger& ledger, const v1::GetStatementRequest& request,
                                      const v1::GetStatementReply& page, const Period& period,
                                      const std::optional<Hash>& newest_hash) {
  const Version newest{request.version()};
  const Version since = period.since;
  TF_TRY(Require(page.version() == request.version() && page.first_version() <= page.version() &&
                     std::cmp_less_equal(page.changes_size(), request.limit()),
                 newest));
  const Version first = std::max(Version{page.first_version()}, since);
  Audit audit(ledger, request.key());
  TF_ASSIGN(const Header top, audit.HeaderAt(newest));
  if (newest_hash && HeaderHash(top) != *newest_hash) {
    return Error(Code::kMismatch, "its version {} is not of the statement's history",
                 Number(newest));
  }
  // Records may be megabytes each.
  if (!request.key().has_record()) audit.FetchAhead(page, since);
  std::map<Version, std::uint64_t> times;
  const auto down_to = [&](Version version) -> Result<ProvedPage> {
    if (version <= since) return ProvedPage{.first = version, .times = times};
    TF_ASSIGN(const Header header, audit.HeaderAt(version));
    return ProvedPage{version, header.parent, times};
  };
  Version checked = Next(newest);  // The page is true from this version up.
  const auto walk = [&]() -> Result<ProvedPage> {
    for (const v1::GetStatementReply::Change& change : page.changes()) {
      const Version version{change.version()};
      TF_TRY(Require(change.version() >= page.first_version() && version < checked, version));
      if (version < since) break;
      TF_TRY(audit.CheckChange(version, change.entry(), Previous(checked)));
      if (period.needs_times) {
        TF_ASSIGN(times[version], audit.TimeAt(version));
      }
      checked = version;
    }
    if (first < checked) TF_TRY(audit.CheckUnchanged(first, Previous(checked)));
    return down_to(first);
  };
  Result<ProvedPage> proved = walk();
  const Code code = proved.status().code();
  // A scoped caller is denied the transactions of a version whose balances prove nothing.
  if ((code == Code::kPruned || code == Code::kDenied) && checked <= newest)
    return down_to(checked);
  return proved;
}

}  // namespace tallyfold
