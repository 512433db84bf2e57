#pragma once

// What the calls of `Ledger` refuse to a scoped caller, or keep from it. Any thread may call these.

#include <string>

#include "rpc/services/encoded_batch.h"
#include "settlement/scope.h"
#include "tallyfold/v1/ledger.pb.h"

namespace tallyfold {

// kDenied if the request asks for what is outside the scope. There is no overload for requests in
// general, so a new call does not compile until it has one.
Status CheckInScope(const Scope& scope, const v1::GetAccountRequest& request);
Status CheckInScope(const Scope& scope, const v1::GetRecordRequest& request);
Status CheckInScope(const Scope& scope, EncodedBatch request);
Status CheckInScope(const Scope& scope, const v1::GetStatementRequest& request);
Status CheckInScope(const Scope& scope, const v1::GetEntriesRequest& request);
Status CheckInScope(const Scope& scope, const v1::GetReceiptRequest& request);
Status CheckInScope(const Scope& scope, const v1::GetStatePageRequest& request);
// These name no key. The last two are judged by the transactions that they find.
Status CheckInScope(
    const Scope& /*scope*/,
    const OneOf<v1::FindVersionRequest, v1::GetHeaderRequest, v1::GetConsistencyRequest,
                v1::GetTransactionRequest, v1::GetLeavesRequest> auto& /*request*/) {
  return {};
}

// A transaction as a caller may see it.
class ShownTransaction {
 public:
  // `scope` is null for a caller that has none. The records must outlive the result. It is kDenied
  // if the caller may not know of the transaction.
  static Result<ShownTransaction> Of(const TransactionRecords& whole, const Scope* scope);

  bool is_abridged() const { return abridged_.has_value(); }
  TransactionRecords records() const { return abridged_ ? RecordsIn(*abridged_) : whole_; }
  // An abridged leaf has another kind, and ends with the hash of the true one.
  std::string Leaf() const;
  Status Describe(v1::ExecutedTransaction& out) const;

 private:
  TransactionRecords whole_;
  std::optional<StoredTransaction> abridged_;
};

// The words of a node's own failure may quote any key, so a scoped caller gets only its kind.
Status Screened(Status status, const Scope* scope);
void Screen(v1::NodeStatus& status);

}  // namespace tallyfold
