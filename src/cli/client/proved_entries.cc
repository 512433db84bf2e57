#include "cli/client/proved_entries.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "base/coding.h"
#include "rpc/messages.h"
#include "rpc/services/answers.h"

namespace tallyfold {
namespace {

Status Require(bool is_true, Version version) {
  if (is_true) return {};
  return Error(Code::kCorrupt, "the entries are wrong about version {}", Number(version));
}

std::optional<NetAmount> BalanceOf(const v1::Entry& entry) {
  if (!entry.found()) return std::nullopt;
  return NetAmount{entry.balance()} - entry.standing().drawn();
}

v1::Key TimeKey() {
  v1::Key key;
  key.set_time(true);
  return key;
}

}  // namespace

EntriesAudit::EntriesAudit(const std::string& account, Version newest,
                           const std::optional<Hash>& newest_hash, Version since)
    : newest_(newest), newest_hash_(newest_hash), since_(since), place_{newest, UINT32_MAX} {
  key_.set_account(account);
}

std::optional<std::uint64_t> EntriesAudit::covered() const {
  if (!header_) return std::nullopt;
  return Number(place_.index == 0 ? place_.version : Next(place_.version));
}

v1::GetEntriesRequest EntriesAudit::NextRequest(std::uint64_t wanted) const {
  v1::GetEntriesRequest request;
  request.set_account(key_.account());
  request.set_version(Number(newest_));
  request.mutable_before()->set_version(Number(place_.version));
  request.mutable_before()->set_index(place_.index);
  request.set_since(Number(since_));
  request.set_limit(
      static_cast<std::uint32_t>(std::min<std::uint64_t>(wanted, kMaxStatementLimit)));
  request.set_prove(true);
  return request;
}

Result<std::vector<v1::AccountEntry>> EntriesAudit::Take(ProvedLedger& node,
                                                         const v1::GetEntriesReply& page) {
  EntriesAudit next = *this;
  if (!header_) TF_TRY(next.Start(node));
  const Hash hash = HeaderHash(*next.header_);
  if (hash != newest_hash_.value_or(hash) || page.header_hash() != hash.view()) {
    return Error(Code::kMismatch, "its version {} is not of the statement's history",
                 Number(newest_));
  }
  TF_ASSIGN(std::vector<v1::AccountEntry> entries, next.TakeLeaves(page));
  if (const Status dated = next.has_time_ ? next.AddTimes(node, page, entries) : Status();
      !dated.ok()) {
    if (dated.code() != Code::kPruned || entries.empty()) return dated;
  } else if (!next.balance_) {
    next.ended_ = true;  // Accounts are never deleted, so there is nothing before an opening.
  } else if (page.has_first_version()) {
    EntriesAudit whole = next;
    const Status end = whole.TakeEnd(node, std::max(Version{page.first_version()}, since_));
    // If retention overtakes the proof of the end, the entries above it are still proved.
    if (end.code() != Code::kPruned || entries.empty()) TF_TRY(end);
    if (end.ok()) next = std::move(whole);
  }
  TF_TRY(Require(next.ended_ || next.place_ < place_, place_.version));
  *this = std::move(next);
  return entries;
}

Status EntriesAudit::Start(ProvedLedger& node) {
  TF_ASSIGN(const ProvedLedger::ProvedEntry held, node.EntryAt(newest_, key_));
  header_ = held.header;
  balance_ = BalanceOf(held.entry);
  TF_ASSIGN(const ProvedLedger::ProvedEntry time, node.EntryAt(newest_, TimeKey()));
  has_time_ = time.entry.found();
  return Require(time.header == header_, newest_);
}

// The page's headers must have been proved, since they tie each time to the statement's history.
Status EntriesAudit::AddTimes(ProvedLedger& node, const v1::GetEntriesReply& page,
                              std::vector<v1::AccountEntry>& entries) {
  std::vector<Header> headers;
  std::vector<Version> versions;
  for (const v1::GetEntriesReply::VersionLeaves& each : page.versions()) {
    TF_ASSIGN(headers.emplace_back(), DecodeHeader(each.header()));
    versions.push_back(headers.back().version);
  }
  auto times = node.TryEntriesAt(versions, TimeKey());
  auto entry = entries.begin();
  for (const Header& header : headers) {
    const Result<ProvedLedger::ProvedEntry> proved = times.contains(header.version)
                                                         ? times[header.version]
                                                         : node.EntryAt(header.version, TimeKey());
    if (proved.status().code() == Code::kPruned && entry != entries.end()) {
      place_ = {Next(header.version), 0};
      balance_ = NetAmount{entry->balance()} - entry->drawn();
      entries.erase(entry, entries.end());
    }
    TF_TRY(proved.status());
    TF_TRY(Require(proved->header == header, header.version));
    for (; entry != entries.end() && Version{entry->version()} == header.version; ++entry) {
      if (proved->entry.time() > 0) entry->set_time(proved->entry.time());
    }
  }
  return {};
}

Result<std::vector<v1::AccountEntry>> EntriesAudit::TakeLeaves(const v1::GetEntriesReply& page) {
  std::vector<v1::AccountEntry> entries;
  std::vector<PlacedLeaf> leaves;
  for (const v1::GetEntriesReply::VersionLeaves& each : page.versions()) {
    const Result<Header> header = DecodeHeader(each.header());
    const Result<Header> parent = DecodeHeader(each.parent());
    TF_TRY(Require(header.ok() && parent.ok(), place_.version));
    const Version version = header->version;
    TF_TRY(Require(HeaderHash(*parent) == header->parent && version >= since_ &&
                       each.indexes_size() == each.leaves_size() && each.leaves_size() > 0 &&
                       (entries.empty() || version < place_.version),
                   version));
    if (*header != header_) leaves.push_back({header->accumulator_size, HeaderLeafHash(*header)});
    for (int i = 0; i < each.leaves_size(); ++i) {
      const Snapshot::Place place{version, each.indexes(i)};
      const std::uint64_t leaf_index = parent->accumulator_size + 1 + place.index;
      leaves.push_back({leaf_index, AccumulatorLeafHash(each.leaves(i))});
      TF_ASSIGN(const TransactionRecords records, ReadLeaf(each.leaves(i)));
      const Result<AccountEntries> derived = EntriesOf(key_.account(), records);
      TF_TRY(Require(place < place_ && leaf_index < header->accumulator_size && derived.ok() &&
                         derived->entries.front().balance == balance_,
                     version));
      for (const AccountEntry& entry : derived->entries) {
        ToMessage(entry, version, place.index, entries.emplace_back());
      }
      place_ = place;
      balance_ = derived->balance_before;
    }
  }
  if (leaves.empty()) return entries;
  std::ranges::reverse(leaves);
  Reader reader(page.between());
  std::vector<Hash> between(page.between().size() / sizeof(Hash));
  for (Hash& hash : between) hash = reader.ReadHash();
  TF_TRY(reader.Finish("a proof of entries"));
  TF_TRY(VerifyLeaves(HeadOf(*header_), leaves, between));
  return entries;
}

Status EntriesAudit::TakeEnd(ProvedLedger& node, Version first) {
  ended_ = first == since_;
  const Snapshot::Place end{std::max(first, Version{1}), 0};
  if (place_ <= end) return {};
  const Snapshot::Place reached = std::exchange(place_, end);
  Result<ProvedLedger::ProvedEntry> held = node.EntryAt(Previous(end.version), key_);
  // At a node's floor, that version's own transactions must show that none is left out.
  const bool at_floor = held.status().code() == Code::kPruned;
  if (at_floor) held = node.EntryAt(end.version, key_);
  TF_TRY(held.status());
  if (held->header.version == newest_) {
    TF_TRY(Require(held->header == header_, newest_));
  } else {
    TF_TRY(node.CheckLeadsTo(held->header, *header_));
  }
  const bool is_inside = at_floor && reached.version == end.version;
  TF_TRY(Require(is_inside || BalanceOf(held->entry) == balance_, end.version));
  if (!at_floor) return {};
  TF_ASSIGN(const bool left_out,
            node.Writes(held->header, key_, is_inside ? reached.index : UINT32_MAX));
  return Require(!left_out, end.version);
}

}  // namespace tallyfold
