#pragma once

#include "rpc/memory/read_room.h"
#include "tallyfold/engine.h"
#include "tallyfold/v1/ledger.pb.h"

namespace tallyfold {

// Answers GetEntries, as those in answers.h do their calls.
Status AnswerEntries(const Engine& engine, const Snapshot& snapshot,
                     const v1::GetEntriesRequest& request, ReadRoom::Claim& claim,
                     v1::GetEntriesReply& reply);

}  // namespace tallyfold
