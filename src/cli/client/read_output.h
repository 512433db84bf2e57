#pragma once

// How the commands print what they have read.

#include <span>

#include "node/host/console.h"
#include "tallyfold/status.h"
#include "tallyfold/v1/ledger.pb.h"

namespace tallyfold {

struct OutputOptions {
  bool json = false;
  bool verified = false;   // The reply's proofs have been checked.
  bool names_key = false;  // In JSON too, for a reader who did not give the key.
};

// The line of an export for a key that is present.
Json StateLineOf(const v1::Key& key, const v1::Entry& entry);

// The reply has one entry.
void PrintEntry(const v1::Key& key, const v1::GetBatchReply& reply, const OutputOptions& options);
void PrintChange(const v1::GetStatementReply::Change& change, const OutputOptions& options);
void PrintAccountEntries(std::span<const v1::AccountEntry> entries, const OutputOptions& options);
Status PrintTransaction(const v1::GetTransactionReply& reply, const OutputOptions& options);

}  // namespace tallyfold
