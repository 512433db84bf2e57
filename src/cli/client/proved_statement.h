#pragma once

// Checks a page of a statement against certificates.
//
// A change at version V is proved by the key's value at V, and by another value at V - 1. That one
// must be the next older change's, which ties the entries together. Where the two values are equal,
// or V - 1 is pruned, the proof is V's own transactions. So a node can hide only changes that
// cancel out.

#include <cstdint>

#include "cli/client/proved_ledger.h"

namespace tallyfold {

// Each change needs proofs of its own, and retention may overtake a page that takes long.
inline constexpr std::uint32_t kProvedPageChanges = 16;

// The version down to which the page is proved: `since`, or as far as it goes, or less far if
// retention overtakes it meanwhile. A false one is kCorrupt.
Result<Version> CheckStatementPage(ProvedLedger& ledger, const v1::GetStatementRequest& request,
                                   const v1::GetStatementReply& page, Version since);

}  // namespace tallyfold
