#include "settlement/trial_balance.h"

#include "base/check.h"
#include "base/text.h"
#include "merkle/sha256.h"

namespace tallyfold {
namespace {

__uint128_t WeightOf(std::string_view account) { return Sha256(account).top() | 1; }

}  // namespace

Status TrialBalance::Add(const EntryList& entries) {
  const std::lock_guard lock(mutex_);
  for (std::size_t i = 0; i < entries.size(); ++i) {
    const std::string_view key = entries.keys[i];
    if (key.starts_with(kAccountPrefix)) {
      TF_ASSIGN(const AccountValue account, DecodeAccount(entries.values[i]));
      const Standing& standing = account.standing;
      if (standing.is_declared)
        assets_[std::string(account.asset)].total += account.net() + standing.held;
      if (standing.held == 0 && standing.holds == 0) continue;
      const __uint128_t weight = WeightOf(key.substr(kAccountPrefix.size()));
      held_ += weight * standing.held;
      holds_ += weight * standing.holds;
    } else if (key.starts_with(kHoldPrefix)) {
      TF_ASSIGN(const HoldValue hold, DecodeHold(entries.values[i]));
      if (!hold.is_counted) continue;
      TF_ASSIGN(const HoldName name, DecodeHoldKey(key));
      held_ -= WeightOf(name.from) * hold.amount;
      holds_ -= WeightOf(name.from) + WeightOf(name.to);
    } else if (key.starts_with(kSupplyPrefix)) {
      TF_ASSIGN(const SupplyValue value, DecodeSupply(entries.values[i]));
      assets_[std::string(key.substr(kSupplyPrefix.size()))].supply = value.supply;
    }
  }
  return {};
}

Status TrialBalance::Check() const {
  const std::lock_guard lock(mutex_);
  if (held_ != 0 || holds_ != 0) {
    return Error(
        Code::kInvalid,
        R"(the accounts' "held" and "holds" are not those of the holds that are "counted")");
  }
  for (const auto& [name, asset] : assets_) {
    if (!asset.supply) {
      return Error(Code::kInvalid, "the asset {} has declared accounts, and no supply",
                   Quote(name));
    }
    if (asset.total != *asset.supply) {
      return Error(Code::kInvalid, "the supply of {} is {}, and its declared accounts come to {}",
                   Quote(name), *asset.supply, asset.total);
    }
  }
  return {};
}

}  // namespace tallyfold
