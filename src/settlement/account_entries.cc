#include "settlement/account_entries.h"

#include <algorithm>

#include "base/check.h"
#include "base/text.h"
#include "settlement/state_keys.h"

namespace tallyfold {
namespace {

// The account's entries in the order of their events, without balances.
Result<std::vector<AccountEntry>> Movements(std::string_view account,
                                            const TransactionRecords& records) {
  TF_ASSIGN(const Transaction transaction, DecodeTransaction(records.transaction));
  TF_ASSIGN(const std::vector<Event> events, DecodeEvents(records.events));
  std::vector<AccountEntry> entries;
  for (const Event& event : events) {
    if (event.kind > Event::Kind::kCredited || event.name != account) continue;
    AccountEntry entry{.kind = event.kind, .amount = event.amount};
    if (const auto* transfer = std::get_if<Transfer>(&transaction.operation)) {
      entry.counterparty = transfer->from == account ? transfer->to : transfer->from;
    } else if (event.kind != Event::Kind::kOpened) {
      return Error(Code::kCorrupt, "an operation with no counterparty moved money");
    }
    entries.push_back(entry);
  }
  return entries;
}

}  // namespace

Result<AccountEntries> EntriesOf(std::string_view account, const TransactionRecords& records) {
  TF_ASSIGN(std::vector<AccountEntry> entries, Movements(account, records));
  TF_ASSIGN(const std::vector<Write> writes, DecodeWriteSet(records.write_set));
  const auto write =
      std::ranges::find(writes.rbegin(), writes.rend(), AccountKey(account), &Write::key);
  if (entries.empty() || write == writes.rend() || !write->value) {
    return Error(Code::kCorrupt, "a transaction has no entry of the account {}", Quote(account));
  }
  TF_ASSIGN(const std::optional<std::uint64_t> after, DecodeNumber(Value(write->value)));
  std::uint64_t balance = after.value_or(0);
  std::ranges::reverse(entries);
  for (AccountEntry& entry : entries) {
    entry.balance = balance;
    balance = entry.kind == Event::Kind::kDebited ? balance + entry.amount : balance - entry.amount;
  }
  const bool opened = entries.back().kind == Event::Kind::kOpened;
  return AccountEntries{std::move(entries), opened ? std::nullopt : std::optional(balance)};
}

}  // namespace tallyfold
