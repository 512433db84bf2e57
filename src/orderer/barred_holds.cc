#include "orderer/barred_holds.h"

#include <algorithm>
#include <variant>

#include "base/check.h"
#include "settlement/state_keys.h"
#include "settlement/transaction.h"

namespace tallyfold::orderer {
namespace {

bool NamesAny(const Transaction& transaction, const std::set<std::string>& holds) {
  const auto names = [&](const auto& operation) {
    if constexpr (OneOf<decltype(operation), PlaceHold, PostHold, VoidHold>) {
      return holds.contains(HoldKey(operation));
    } else if constexpr (OneOf<decltype(operation), StepGroup>) {
      return std::ranges::any_of(operation.steps,
                                 [&](const Transaction& step) { return NamesAny(step, holds); });
    } else {
      return false;
    }
  };
  return std::visit(names, transaction.operation);
}

}  // namespace

Status CheckNoBarredHold(const ByteList& transactions, const std::set<std::string>& barred) {
  if (barred.empty()) return {};
  for (std::size_t i = 0; i < transactions.size(); ++i) {
    if (!NeedsRules(transactions[i])) continue;
    TF_ASSIGN(const Transaction transaction, DecodeTransaction(transactions[i]));
    if (!NamesAny(transaction, barred)) continue;
    return Error(Code::kInvalid,
                 "transaction {}: the genesis lists its hold without two accounts of one asset, "
                 "so that hold can never be used",
                 i + 1);
  }
  return {};
}

}  // namespace tallyfold::orderer
