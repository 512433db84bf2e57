#pragma once

#include <chrono>
#include <cstdint>

#include "replica/replica.h"
#include "rpc/memory/read_room.h"
#include "tallyfold/v1/ledger.pb.h"

namespace tallyfold {

inline constexpr std::uint32_t kDefaultChanges = 100;
// A page that holds enough ends once it has taken this long.
inline constexpr Duration kLongPage = std::chrono::seconds(2);
// Any page ends once it has kept its turn for this long, if another read waits for one.
inline constexpr Duration kFairTurn = std::chrono::milliseconds(250);

// Fills in a page of the changes to a key, and the range of versions that the page covers, which
// ends at the snapshot's and is never empty. It runs within the claim's Build, on any thread.
Status AnswerStatement(const Replica& replica, const Snapshot& snapshot,
                       const v1::GetStatementRequest& request, ReadRoom::Claim& claim,
                       v1::GetStatementReply& reply);

}  // namespace tallyfold
