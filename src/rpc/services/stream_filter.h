#pragma once

// The stream's filter by account prefix.

#include <cstddef>
#include <string_view>

#include "tallyfold/block.h"
#include "tallyfold/v1/ledger.pb.h"

namespace tallyfold {

// The first transaction from `first` on that is a tick, or names an account with the prefix, or
// else the end of the list.
Result<std::size_t> NextWanted(const ByteList& transactions, std::size_t first,
                               std::string_view account_prefix);

// Lists the subtrees that stand for the leaves of these transactions of the version.
void ProveSkipped(const VersionRecords& version, std::size_t first, std::size_t end,
                  v1::ExecutedTransaction::Skipped& out);

}  // namespace tallyfold
