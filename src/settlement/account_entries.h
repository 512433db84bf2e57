#pragma once

// The lines of an account's statement. Nodes and the command both derive them here.

#include <cstdint>
#include <optional>
#include <string_view>
#include <vector>

#include "merkle/ledger_leaves.h"
#include "settlement/state_keys.h"

namespace tallyfold {

struct AccountEntry {
  Event::Kind kind = Event::Kind::kOpened;  // Opened, debited, credited, terms set or closed.
  std::string_view operation;               // Its name in a block file.
  std::uint64_t amount = 0;
  std::optional<std::string_view> counterparty;
  NetAmount balance = 0;       // After this entry.
  std::string_view reference;  // A group's, or a payment's id.
  std::string_view id;         // A hold's, or else a payment's.
};

struct AccountEntries {
  std::vector<AccountEntry> entries;        // Newest first, and never empty.
  std::optional<NetAmount> balance_before;  // None if the transaction opened the account.
};

// What a transaction did to an account, pointing into its records. kCorrupt if it did nothing.
Result<AccountEntries> EntriesOf(std::string_view account, const TransactionRecords& records);

}  // namespace tallyfold
