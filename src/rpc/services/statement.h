#pragma once

#include "replica/replica.h"
#include "rpc/memory/read_room.h"
#include "tallyfold/v1/ledger.pb.h"

namespace tallyfold {

// Fills in a page of the changes to a key, and the range of versions that the page covers, which
// ends at the snapshot's and is never empty. It runs within the claim's Build, on any thread.
Status AnswerStatement(const Replica& replica, const Snapshot& snapshot,
                       const v1::GetStatementRequest& request, ReadRoom::Claim& claim,
                       v1::GetStatementReply& reply);

}  // namespace tallyfold
