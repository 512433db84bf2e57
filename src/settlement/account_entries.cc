#include "settlement/account_entries.h"

#include <algorithm>

#include "base/check.h"
#include "base/text.h"

namespace tallyfold {
namespace {

using Kind = Event::Kind;

// Each step that writes an account begins with one of these events, and has no second.
bool BeginsStep(Kind kind) {
  return kind == Kind::kOpened || kind == Kind::kDebited || kind == Kind::kReleased ||
         kind == Kind::kMinted || kind == Kind::kTermsSet || kind == Kind::kClosed;
}

bool IsOfAnAccount(Kind kind) {
  return kind <= Kind::kCredited || kind == Kind::kTermsSet || kind == Kind::kClosed;
}

// What a step's entries in the account share. Nothing if it writes no account at all.
std::optional<AccountEntry> Describe(const Transaction& step, std::string_view account,
                                     AccountEntry entry) {
  const auto describe = [&]<typename T>(const T& operation) -> std::optional<AccountEntry> {
    if constexpr (OneOf<T, Transfer, PlaceHold, PostHold, VoidHold>) {
      entry.counterparty = operation.from == account ? operation.to : operation.from;
      if constexpr (!OneOf<T, Transfer>) entry.id = operation.id;
    } else if constexpr (!OneOf<T, OpenAccount, OpenAsset, SetTerms, CloseAccount, Mint, Burn>) {
      return std::nullopt;
    }
    entry.operation = T::kName;
    return entry;
  };
  return std::visit(describe, step.operation);
}

// The account's entries in the order of their events, without balances.
Result<std::vector<AccountEntry>> Movements(std::string_view account,
                                            const TransactionRecords& records) {
  TF_ASSIGN(const Transaction transaction, DecodeTransaction(records.transaction));
  TF_ASSIGN(const std::vector<Event> events, DecodeEvents(records.events));
  AccountEntry of_whole;
  if (const auto* group = std::get_if<StepGroup>(&transaction.operation)) {
    of_whole.reference = group->reference;
  } else if (const auto* payment = std::get_if<Payment>(&transaction.operation)) {
    of_whole.reference = of_whole.id = payment->id;
  }
  std::vector<AccountEntry> entries;
  std::span steps = StepsOf(transaction);
  std::optional<AccountEntry> of_step;
  for (const Event& event : events) {
    if (BeginsStep(event.kind)) {
      for (of_step.reset(); !of_step && !steps.empty(); steps = steps.subspan(1))
        of_step = Describe(steps.front(), account, of_whole);
    }
    if (!IsOfAnAccount(event.kind) || event.name != account) continue;
    if (!of_step) return Error(Code::kCorrupt, "an operation with no account moved money");
    AccountEntry& entry = entries.emplace_back(*of_step);
    entry.kind = event.kind;
    entry.amount = event.amount;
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
  NetAmount balance = after.net();
  std::ranges::reverse(entries);
  for (AccountEntry& entry : entries) {
    entry.balance = balance;
    balance = entry.kind == Event::Kind::kDebited ? balance + entry.amount : balance - entry.amount;
  }
  const bool opened = entries.back().kind == Event::Kind::kOpened;
  return AccountEntries{std::move(entries), opened ? std::nullopt : std::optional(balance)};
}

}  // namespace tallyfold
