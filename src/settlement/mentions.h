#pragma once

// The state that a transaction names. Planning, execution and a block's cost all go by this list.

#include <cstddef>
#include <string_view>

#include "settlement/state_keys.h"

namespace tallyfold {

struct NamedKey {
  std::string_view space;  // Such as kAccountPrefix. The state's key is this, and then the name.
  std::string_view name;   // A hold's lasts only for the call.
  bool needs_owner = false;
  std::string_view value;  // What is put in a record, or the asset that is named for an account.

  std::string_view asset() const { return !value.empty() && space == kAccountPrefix ? value : ""; }
};

template <typename Visit>
void ForEachKey(const Transaction& transaction, const Visit& visit);

// Those of a hold are `from`, `to` and its own. A payment's own comes before its steps', and a
// supply before its account.
template <typename Kind, typename Visit>
void ForEachKeyOf(const Kind& operation, const Visit& visit) {
  if constexpr (OneOf<Kind, Transfer, PlaceHold, PostHold, VoidHold>) {
    constexpr bool kDebits = OneOf<Kind, Transfer, PlaceHold>;
    visit(NamedKey{kAccountPrefix, operation.from, kDebits});
    visit(NamedKey{kAccountPrefix, operation.to, !kDebits});
    if constexpr (!OneOf<Kind, Transfer>) {
      const std::string key = HoldKey(operation);
      visit(NamedKey{kHoldPrefix, std::string_view(key).substr(kHoldPrefix.size())});
    }
  } else if constexpr (OneOf<Kind, OpenAccount, CloseAccount>) {
    visit(NamedKey{kAccountPrefix, operation.account, true});
  } else if constexpr (OneOf<Kind, OpenAsset>) {
    visit(NamedKey{kAccountPrefix, operation.account, true, operation.asset});
  } else if constexpr (OneOf<Kind, WriteRecords>) {
    for (const auto& [key, value] : operation.puts) {
      visit(NamedKey{kRecordPrefix, key, true, value});
    }
    for (const std::string_view key : operation.deletes) visit(NamedKey{kRecordPrefix, key, true});
  } else if constexpr (OneOf<Kind, SetOwner>) {
    visit(NamedKey{kOwnerPrefix, operation.prefix});
  } else if constexpr (OneOf<Kind, ChangeMembers>) {
    visit(NamedKey{kMembersKey});
    visit(NamedKey{kRulesKey});
  } else if constexpr (OneOf<Kind, StepGroup, Payment>) {
    if constexpr (OneOf<Kind, Payment>) visit(NamedKey{kPaymentPrefix, operation.id, true});
    for (const Transaction& step : operation.steps) ForEachKey(step, visit);
  } else if constexpr (OneOf<Kind, ForgetPayment>) {
    visit(NamedKey{kPaymentPrefix, operation.id});
  } else if constexpr (OneOf<Kind, SetTerms>) {
    visit(NamedKey{kAccountPrefix, operation.account, false, operation.asset.name});
  } else if constexpr (OneOf<Kind, DeclareAsset, Mint, Burn>) {
    visit(NamedKey{kSupplyPrefix, operation.asset, true});
    if constexpr (OneOf<Kind, Mint>) visit(NamedKey{kAccountPrefix, operation.to});
    if constexpr (OneOf<Kind, Burn>) visit(NamedKey{kAccountPrefix, operation.from, true});
  }
}

template <typename Visit>
[[gnu::noinline]] void ForEachKeyOf(const Transaction::Operation& operation, const Visit& visit) {
  std::visit([&](const auto& known) { ForEachKeyOf(known, visit); }, operation);
}

// Calls `visit` for the client's key, if any, and then for the operation's keys in order. The
// rules, the time, the owners to ask and the supplies of opened accounts are not listed. A
// transfer's path is inlined whole, which folds away all that `visit` does for other kinds.
template <typename Visit>
[[gnu::flatten]] void ForEachKey(const Transaction& transaction, const Visit& visit) {
  if (transaction.sender) visit(NamedKey{kClientPrefix, transaction.sender->client, true});
  if (const auto* transfer = std::get_if<Transfer>(&transaction.operation)) {
    ForEachKeyOf(*transfer, visit);
  } else {
    ForEachKeyOf(transaction.operation, visit);
  }
}

// Calls `visit` for each prefix whose owner the state must be asked for. The empty one is the
// registrar's, who is in the rules.
void ForEachOwnedPrefix(const NamedKey& key, const auto& visit) {
  const auto of_name = [&](std::string_view name) {
    if (const auto prefix = PrefixOfName(name); prefix && !prefix->empty()) visit(*prefix);
  };
  if (key.needs_owner) of_name(key.name);
  if (!key.asset().empty()) of_name(key.asset());
}

inline std::size_t KeyCount(const Transaction& transaction) {
  if (std::holds_alternative<Transfer>(transaction.operation)) return transaction.sender ? 3 : 2;
  std::size_t count = 0;
  ForEachKey(transaction, [&](const NamedKey&) { ++count; });
  return count;
}

}  // namespace tallyfold
