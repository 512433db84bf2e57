#include "settlement/account_entries.h"

#include <algorithm>

#include "base/check.h"
#include "base/text.h"
#include "settlement/state_keys.h"

namespace tallyfold {
namespace {

struct Parties {
  std::string_view from;
  std::string_view to;
};

std::optional<Parties> PartiesOf(const Transaction& step) {
  std::optional<Parties> parties;
  const auto find = [&](const auto& operation) {
    if constexpr (requires { operation.from; }) parties = {operation.from, operation.to};
  };
  std::visit(find, step.operation);
  return parties;
}

// The account's entries in the order of their events, without balances.
Result<std::vector<AccountEntry>> Movements(std::string_view account,
                                            const TransactionRecords& records) {
  TF_ASSIGN(const Transaction transaction, DecodeTransaction(records.transaction));
  TF_ASSIGN(const std::vector<Event> events, DecodeEvents(records.events));
  std::vector<AccountEntry> entries;
  const auto* group = std::get_if<StepGroup>(&transaction.operation);
  std::span steps = group != nullptr ? std::span(group->steps) : std::span(&transaction, 1);
  std::optional<Parties> parties;
  for (const Event& event : events) {
    // Each step that has two parties begins with one of these events.
    if (event.kind == Event::Kind::kDebited || event.kind == Event::Kind::kReleased) {
      for (parties.reset(); !parties && !steps.empty(); steps = steps.subspan(1))
        parties = PartiesOf(steps.front());
    }
    if (event.kind > Event::Kind::kCredited || event.name != account) continue;
    AccountEntry entry{.kind = event.kind, .amount = event.amount};
    if (group != nullptr) entry.reference = group->reference;
    if (event.kind != Event::Kind::kOpened) {
      if (!parties) return Error(Code::kCorrupt, "an operation with no counterparty moved money");
      entry.counterparty = parties->from == account ? parties->to : parties->from;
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
  TF_ASSIGN(const AccountValue after, DecodeAccount(*write->value));
  std::uint64_t balance = after.balance;
  std::ranges::reverse(entries);
  for (AccountEntry& entry : entries) {
    entry.balance = balance;
    balance = entry.kind == Event::Kind::kDebited ? balance + entry.amount : balance - entry.amount;
  }
  const bool opened = entries.back().kind == Event::Kind::kOpened;
  return AccountEntries{std::move(entries), opened ? std::nullopt : std::optional(balance)};
}

}  // namespace tallyfold
