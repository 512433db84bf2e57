#pragma once

#include "replica/replica.h"
#include "rpc/memory/read_room.h"
#include "tallyfold/v1/ledger.pb.h"

namespace tallyfold {

// Answers GetLeaves, as those in answers.h do their calls.
Status AnswerLeaves(const Replica& replica, const Snapshot& snapshot,
                    const v1::GetLeavesRequest& request, ReadRoom::Claim& claim,
                    v1::GetLeavesReply& reply);

}  // namespace tallyfold
