#pragma once

// The stream's filter by account prefix, and by the reader's scope.

#include <cstddef>
#include <string_view>

#include "settlement/scope.h"
#include "tallyfold/block.h"
#include "tallyfold/v1/ledger.pb.h"

namespace tallyfold {

struct StreamFilter {
  std::string_view account_prefix;  // If set, only ticks and what names such an account pass.
  const Scope* scope = nullptr;

  bool passes_all() const { return account_prefix.empty() && scope == nullptr; }
};

inline TransactionRecords RecordsAt(const BlockRecords& records, std::size_t index) {
  return {records.transactions[index], records.outcomes[index], records.events[index],
          records.write_sets[index]};
}

// The first transaction from `first` on that passes, or else the end of the list.
Result<std::size_t> NextWanted(const BlockRecords& records, std::size_t first,
                               const StreamFilter& filter);

// Lists the subtrees that stand for the leaves of these transactions of the version.
void ProveSkipped(const VersionRecords& version, std::size_t first, std::size_t end,
                  v1::ExecutedTransaction::Skipped& out);

}  // namespace tallyfold
