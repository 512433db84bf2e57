#pragma once

// Builds the API's replies from a snapshot. Any thread may call these.

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>

#include "replica/replica.h"
#include "rpc/turnstile.h"
#include "tallyfold/v1/ledger.pb.h"

namespace tallyfold {

inline constexpr int kMaxBatchKeys = 10'000;
inline constexpr std::size_t kMaxBatchReplyBytes = 64 << 20;
inline constexpr std::uint32_t kMaxStatementLimit = 10'000;

// Ties a committed header to the replica's newest certificate.
Status Confirm(const Replica& replica, const Header& header, v1::Confirmation& out);

// Fills in the entries, charging their bytes to `memory`. A reply that would pass
// kMaxBatchReplyBytes is kInvalid.
Status AnswerBatch(const Snapshot& snapshot, const v1::GetBatchRequest& request,
                   Turnstile::Pass& memory, v1::GetBatchReply& reply);

// Fills in the changes and the next version.
Status AnswerStatement(const Replica& replica, const Snapshot& snapshot,
                       const v1::GetStatementRequest& request, v1::GetStatementReply& reply);

Status AnswerTransaction(const Replica& replica, const Snapshot& snapshot,
                         const v1::GetTransactionRequest& request, v1::GetTransactionReply& reply);

// One version of a stream.
struct StreamedVersion {
  Header header;
  std::size_t transaction_count = 0;
  BlockRecords records;  // Empty if only headers are wanted.
};

// Calls `send` with each part of the version, from transaction `first_index` on.
Status StreamVersion(const Replica& replica, const StreamedVersion& version,
                     const v1::SubscribeRequest& request, std::size_t first_index,
                     const std::function<Status(const v1::VersionPart&)>& send);

}  // namespace tallyfold
