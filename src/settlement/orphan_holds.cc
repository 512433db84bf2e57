#include "settlement/orphan_holds.h"

#include <variant>

#include "base/check.h"
#include "base/text.h"
#include "settlement/state_keys.h"
#include "settlement/transaction.h"

namespace tallyfold {
namespace {

using HoldCheck = std::function<Status(const HoldName&)>;

Status CheckEachHold(const Transaction& transaction, const HoldCheck& check) {
  const auto visit = [&](const auto& operation) -> Status {
    if constexpr (OneOf<decltype(operation), PlaceHold, PostHold, VoidHold>) {
      TF_TRY(check(operation));
    } else if constexpr (OneOf<decltype(operation), StepGroup, Payment>) {
      for (const Transaction& step : operation.steps) TF_TRY(CheckEachHold(step, check));
    }
    return {};
  };
  return std::visit(visit, transaction.operation);
}

}  // namespace

OrphanHolds OrphanHolds::Unknown() {
  OrphanHolds orphans;
  orphans.keys_.reset();
  return orphans;
}

Status OrphanHolds::CheckUnused(const ByteList& transactions) const {
  if (keys_ && keys_->empty()) return {};
  const HoldCheck check = [this](const HoldName& hold) -> Status {
    if (!MayInclude(HoldKey(hold))) return {};
    if (!keys_) {
      return Error(Code::kInvalid,
                   "the ordering stub cannot tell which holds are funded, since it has not read "
                   "the genesis's opening file. Give every stub that file, or if it is lost, set "
                   "opening.orphan_holds in the genesis. Then restart them");
    }
    return Error(Code::kInvalid,
                 "the ledger opened with the hold {} from {} to {} and without two accounts of one "
                 "asset, so that name cannot be used. If a funded hold has since taken it, set "
                 "opening.orphan_holds in the genesis without it, and restart the stubs",
                 Quote(hold.id), Quote(hold.from), Quote(hold.to));
  };
  for (std::size_t i = 0; i < transactions.size(); ++i) {
    if (!NeedsRules(transactions[i])) continue;
    TF_ASSIGN(const Transaction transaction, DecodeTransaction(transactions[i]));
    TF_TRY(CheckEachHold(transaction, check));
  }
  return {};
}

}  // namespace tallyfold
