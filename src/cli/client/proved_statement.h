#pragma once

// Checks a page of a statement against certificates.
//
// A change at version V is proved by the key's value at V, and by another value at V - 1. That one
// must be the next older change's, which ties the entries together. Where the two values are equal,
// or V - 1 is pruned, the proof is V's own transactions. So a node can hide only changes that
// cancel out.
//
// After going back, two histories share their version numbers. So each page's newest header must be
// the parent of the oldest one on the page before, and each of its others must lead to the newest.

#include <cstdint>
#include <map>
#include <optional>

#include "cli/client/proved_ledger.h"
#include "settlement/period.h"

namespace tallyfold {

// Each change needs proofs of its own, and retention may overtake a page that takes long.
inline constexpr std::uint32_t kProvedPageChanges = 16;

struct ProvedPage {
  // `since`, or as far as the page goes, or less far if retention overtakes it meanwhile.
  Version first{};
  std::optional<Hash> parent;  // The hash of the header before that, if the statement goes on.
  std::map<Version, std::uint64_t> times;  // Of its changes, if the period needs them.
};

// A false page is kCorrupt. One of another history than `newest_hash`, or of two, is kMismatch.
Result<ProvedPage> CheckStatementPage(ProvedLedger& ledger, const v1::GetStatementRequest& request,
                                      const v1::GetStatementReply& page, const Period& period,
                                      const std::optional<Hash>& newest_hash);

}  // namespace tallyfold
