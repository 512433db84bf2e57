#include "node/config/opening_holds.h"

#include <algorithm>
#include <string_view>

#include "base/check.h"
#include "base/text.h"
#include "merkle/sha256.h"
#include "settlement/state_keys.h"

namespace tallyfold {
namespace {

constexpr std::size_t kHoldsDealtAtOnce = 256;
constexpr char kDeclared = 'd';

Status Unsound(const HoldName& hold, std::string_view why) {
  return Error(Code::kInvalid,
               "the hold {} from {} to {} {}: list both accounts in one asset, or delete the hold",
               Quote(hold.id), Quote(hold.from), Quote(hold.to), why);
}

// Its first byte says whether the account is declared.
Result<std::string> AssetOf(std::string_view account, const HoldName& hold,
                            const EntryList& listed) {
  const Hash hash = Sha256(AccountKey(account));
  const auto found = std::ranges::lower_bound(listed.key_hashes, hash);
  if (found == listed.key_hashes.end() || *found != hash) {
    return Unsound(hold, "lacks the account " + Quote(account));
  }
  TF_ASSIGN(const AccountValue value,
            DecodeAccount(listed.values[found - listed.key_hashes.begin()]));
  return fmt::format("{}{}", value.standing.is_declared ? kDeclared : '-', value.asset);
}

}  // namespace

Status OpeningHolds::AddFrom(const EntryList& entries) {
  EntryList holds;
  for (std::size_t i = 0; i < entries.size(); ++i) {
    if (!entries.keys[i].starts_with(kHoldPrefix)) continue;
    TF_ASSIGN(const HoldName hold, DecodeHoldKey(entries.keys[i]));
    holds.Add(Sha256(AccountKey(hold.from)), entries.keys[i], entries.values[i]);
    has_any_ = true;
  }
  return by_payer_.Add(holds);
}

Status OpeningHolds::CheckAgainst(const HashSorter& state, WorkerPool& workers) {
  if (!has_any_) return {};
  const auto for_each_prefix = [&](HashSorter& holds, const auto& check) {
    TF_TRY(holds.Finish(workers));
    return workers.TryEach(std::size_t{1} << prefix_length_, [&](std::size_t index) -> Status {
      const Prefix prefix = Prefix::Nth(index, prefix_length_);
      TF_ASSIGN(const EntryList listed, state.Read(prefix));
      return check(prefix, listed);
    });
  };
  TF_TRY(for_each_prefix(by_payer_, [&](const Prefix& prefix, const EntryList& listed) {
    EntryList holds;
    TF_TRY(by_payer_.Visit(prefix, [&](std::string_view key, std::string_view stored) -> Status {
      TF_ASSIGN(const HoldName hold, DecodeHoldKey(key));
      const Result<std::string> asset = AssetOf(hold.from, hold, listed);
      if (!asset.ok()) return on_unsound_(key, asset.status());
      TF_ASSIGN(const HoldValue value, DecodeHold(stored));
      if (asset->starts_with(kDeclared) && !value.is_counted) {
        return on_unsound_(key, Unsound(hold, "is from a declared account, and is not counted"));
      }
      holds.Add(Sha256(AccountKey(hold.to)), key, *asset);
      return holds.size() < kHoldsDealtAtOnce ? Status() : by_payee_.Add(std::exchange(holds, {}));
    }));
    return by_payee_.Add(holds);
  }));
  return for_each_prefix(by_payee_, [&](const Prefix& prefix, const EntryList& listed) {
    return by_payee_.Visit(prefix, [&](std::string_view key, std::string_view paid_in) -> Status {
      TF_ASSIGN(const HoldName hold, DecodeHoldKey(key));
      const Result<std::string> asset = AssetOf(hold.to, hold, listed);
      if (!asset.ok()) return on_unsound_(key, asset.status());
      return *asset == paid_in ? Status()
                               : on_unsound_(key, Unsound(hold, "is between two assets"));
    });
  });
}

}  // namespace tallyfold
