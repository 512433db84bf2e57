#include "rpc/services/scoped_calls.h"

#include <utility>

#include "base/check.h"
#include "base/text.h"
#include "rpc/messages.h"

namespace tallyfold {
namespace {

constexpr std::size_t kKeysAtOnce = 128;

Status CheckName(const Scope& scope, std::string_view name) {
  if (scope.Has(name)) return {};
  return Error(Code::kDenied, "{} is outside the caller's scope", Quote(name));
}

Status CheckKey(const Scope& scope, const v1::Key& key) {
  TF_ASSIGN(const std::string state_key, StateKeyOf(key));
  if (scope.MayRead(state_key)) return {};
  return Error(Code::kDenied, "the key {} is outside the caller's scope", Quote(state_key));
}

}  // namespace

Status CheckInScope(const Scope& scope, const v1::GetAccountRequest& request) {
  return CheckName(scope, request.account());
}

Status CheckInScope(const Scope& scope, const v1::GetRecordRequest& request) {
  return CheckName(scope, request.key());
}

Status CheckInScope(const Scope& scope, EncodedBatch request) {
  while (request.keys_left() > 0) {
    TF_ASSIGN(const v1::GetBatchRequest slice, request.TakeKeys(kKeysAtOnce));
    for (const v1::Key& key : slice.keys()) TF_TRY(CheckKey(scope, key));
  }
  return {};
}

Status CheckInScope(const Scope& scope, const v1::GetStatementRequest& request) {
  return CheckKey(scope, request.key());
}

Status CheckInScope(const Scope& scope, const v1::GetEntriesRequest& request) {
  return CheckName(scope, request.account());
}

Status CheckInScope(const Scope& scope, const v1::GetReceiptRequest& request) {
  return CheckName(scope, request.client());
}

Status CheckInScope(const Scope& /*scope*/, const v1::GetStatePageRequest& /*request*/) {
  return Error(Code::kDenied, "the whole state is outside the caller's scope");
}

Result<ShownTransaction> ShownTransaction::Of(const TransactionRecords& whole, const Scope* scope) {
  ShownTransaction shown;
  shown.whole_ = whole;
  if (scope == nullptr) return shown;
  TF_ASSIGN(std::optional<StoredTransaction> part, scope->Abridge(whole));
  if (!part) return Error(Code::kDenied, "that transaction is outside the caller's scope");
  if (IsAbridged(*part, whole)) shown.abridged_ = std::move(part);
  return shown;
}

std::string ShownTransaction::Leaf() const {
  std::string leaf = TransactionLeaf(records());
  if (!abridged_) return leaf;
  leaf.front() = kAbridgedLeafKind;
  return leaf.append(TransactionLeafHash(whole_).view());
}

Status ShownTransaction::Describe(v1::ExecutedTransaction& out) const {
  if (abridged_) out.mutable_abridged()->assign(TransactionLeafHash(whole_).view());
  return ToMessage(records(), out);
}

Status Screened(Status status, const Scope* scope) {
  const Code code = status.code();
  const bool is_own_failure = code == Code::kCorrupt || code == Code::kIo ||
                              code == Code::kHalted || code == Code::kNotReady;
  if (scope == nullptr || !is_own_failure) return status;
  return Error(code, "this node cannot answer, and only its operator is told why");
}

void Screen(v1::NodeStatus& status) {
  status.clear_reason();
  if (status.has_halt()) status.mutable_halt()->clear_message();
  if (status.has_storage()) {
    v1::Storage& storage = *status.mutable_storage();
    storage.clear_error();
    storage.clear_damage();
    storage.clear_stores();
    storage.clear_cold_error();
  }
  status.clear_history();
  status.clear_volumes();
  status.clear_files_problem();
  status.clear_certificate_expiries();  // Their paths name other clients.
}

}  // namespace tallyfold
