#pragma once

// What a cover signs. These depend only on bytes, so any thread may call them.

#include <cstddef>
#include <optional>
#include <string>

#include "settlement/transaction.h"
#include "tallyfold/types.h"

namespace tallyfold {

// In each of these the batch begins at `transactions[first]`.

// The batch's first number, if the batch is there, is not empty, and is numbered consecutively by
// one client.
std::optional<Sender> BatchStart(const Cover& cover, const ByteList& transactions,
                                 std::size_t first);

// What each of the cover's keys signs. The batch must be there.
std::string CoverMessage(const Hash& ledger, const Cover& cover, const ByteList& transactions,
                         std::size_t first);

// Roots depend on exactly which signatures are good, so this is by libsodium's rules, whatever
// checks the validators' votes.
bool AllHaveSigned(const Cover& cover, std::string_view message);

}  // namespace tallyfold
