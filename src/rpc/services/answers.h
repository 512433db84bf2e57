#pragma once

// Builds the API's replies from a snapshot. Any thread may call these. Those that take a claim
// run within its Build, and claim the memory for the reply and for its encoding.

#include <cstddef>
#include <cstdint>

#include "replica/replica.h"
#include "rpc/memory/read_room.h"
#include "rpc/services/encoded_batch.h"
#include "tallyfold/v1/ledger.pb.h"

namespace tallyfold {

inline constexpr std::size_t kMaxBatchReplyBytes = 64 << 20;
inline constexpr std::uint32_t kMaxStatementLimit = 10'000;
// The size of a page, and of a part of the stream.
inline constexpr std::size_t kPartBytes = 1 << 20;
// What a key or a change takes on its way through the stores and into a reply, beside its value.
inline constexpr std::size_t kEntryOverheadBytes = 384;

// Fills in the entries. A reply that would pass kMaxBatchReplyBytes is kInvalid.
Status AnswerBatch(const Snapshot& snapshot, EncodedBatch batch, ReadRoom::Claim& claim,
                   v1::GetBatchReply& reply);

Status AnswerTransaction(const Replica& replica, const Snapshot& snapshot,
                         const v1::GetTransactionRequest& request, ReadRoom::Claim& claim,
                         v1::GetTransactionReply& reply);

}  // namespace tallyfold
