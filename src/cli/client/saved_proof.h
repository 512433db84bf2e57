#pragma once

// A proved answer as one file, which `tallyfold verify-proof` checks with only the genesis file.

#include "node/host/local_files.h"
#include "protocol/members.h"
#include "tallyfold/v1/ledger.pb.h"

namespace tallyfold {

// The caller has checked the reply. A file that is there already is kExists.
Status SaveProof(const Path& file, const MemberChain& chain, const v1::Key& key,
                 const v1::GetBatchReply& reply);
Status SaveProof(const Path& file, const MemberChain& chain, const v1::GetTransactionReply& reply);

}  // namespace tallyfold
