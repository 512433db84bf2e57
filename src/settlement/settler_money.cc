// The part of settler.h that opens accounts and moves money. Each operation works on copies of its
// accounts, and writes them only once it cannot fail.

#include <algorithm>

#include "merkle/sha256.h"
#include "settlement/settler.h"

namespace tallyfold {
namespace {

bool Blocks(const AccountValue& account, Blocked direction) {
  return account.standing.block == direction || account.standing.block == Blocked::kBoth;
}

bool AreOfOneAsset(const AccountValue& one, const AccountValue& other) {
  return one.asset == other.asset && one.standing.is_declared == other.standing.is_declared;
}

Outcome CheckParties(const AccountValue& from, const AccountValue& to) {
  if (from.standing.is_closed || to.standing.is_closed) return Outcome::kMissing;
  if (!AreOfOneAsset(from, to)) return Outcome::kWrongAsset;
  const bool is_blocked = Blocks(from, Blocked::kDebits) || Blocks(to, Blocked::kCredits);
  return is_blocked ? Outcome::kBlocked : Outcome::kOk;
}

void SetNet(AccountValue& account, NetAmount net) {
  account.balance = static_cast<std::uint64_t>(std::max<NetAmount>(net, 0));
  account.standing.drawn = static_cast<std::uint64_t>(std::max<NetAmount>(-net, 0));
}

// Draws on credit last. False if the account is short.
bool Debit(AccountValue& account, std::uint64_t amount) {
  if (account.net() + account.standing.credit < amount) return false;
  SetNet(account, account.net() - amount);
  return true;
}

// Repays credit first. False if the account would have no room for it beside its holds.
bool Credit(AccountValue& account, std::uint64_t amount) {
  if (account.net() + account.standing.held + amount > UINT64_MAX) return false;
  SetNet(account, account.net() + amount);
  return true;
}

}  // namespace

AccountValue Settler::AccountIn(Slot slot) const {
  return state_[slot].present ? state_.AccountIn(slot)
                              : AccountValue{.standing = {.is_closed = true}};
}

// No scoped reader but the sender is shown a cover, and nobody can foretell a signature.
Salt Settler::SaltFor(std::string_view account) const {
  Salt salt;
  if (signers_.empty()) return salt;
  Sha256Stream hashed;
  for (const OwnerSignature& signature : signatures_) hashed.Add(ViewOf(signature));
  hashed.Add(account);
  hashed.Finish().view().copy(salt.bytes.data(), salt.bytes.size());
  return salt;
}

Settler::Effect Settler::Apply(const OpenAccount& open, Slots slots) {
  return Apply(OpenAsset{.account = open.account, .balance = open.balance}, slots);
}

Settler::Effect Settler::Apply(const OpenAsset& open, Slots slots) {
  const auto supply = supplies_.find(open.asset);
  const bool is_declared = supply != supplies_.end() && state_[supply->second].present;
  if (IsMoneyWithheld(open.account) ||
      ((open.balance > 0 || is_declared) && IsWithheldByIssuer(open.asset))) {
    return Outcome::kUnauthorized;
  }
  if (state_[slots[0]].present) return Outcome::kExists;
  if (is_declared && open.balance > 0) {
    const std::uint64_t issued = state_[supply->second].number;
    if (open.balance > UINT64_MAX - issued) return Outcome::kOverflow;
    state_.SetNumber(supply->second, issued + open.balance);
  }
  const Standing standing{.is_declared = is_declared,
                          .salt = is_declared ? SaltFor(open.account) : Salt{}};
  state_.SetAccount(slots[0], {open.balance, open.asset, standing});
  return {};
}

Outcome Settler::MoveByTerms(std::uint64_t amount, Slots slots) {
  AccountValue from = AccountIn(slots[0]);
  AccountValue to = AccountIn(slots[1]);
  if (const Outcome outcome = CheckParties(from, to); outcome != Outcome::kOk) return outcome;
  if (!Debit(from, amount)) return Outcome::kShort;
  if (!Credit(to, amount)) return Outcome::kOverflow;
  state_.SetAccount(slots[0], from);
  state_.SetAccount(slots[1], to);
  return Outcome::kOk;
}

Settler::Effect Settler::Apply(const PlaceHold& hold, Slots slots) {
  if (IsMoneyWithheld(hold.from)) return Outcome::kUnauthorized;
  if (slots[0] == slots[1] || hold.amount == 0) return Outcome::kInvalid;
  AccountValue from = AccountIn(slots[0]);
  AccountValue to = AccountIn(slots[1]);
  if (const Outcome outcome = CheckParties(from, to); outcome != Outcome::kOk) return outcome;
  if (state_[slots[2]].present) return Outcome::kExists;
  if (const Outcome late = CheckExpiry(hold.expires); late != Outcome::kOk) return late;
  if (!Debit(from, hold.amount)) return Outcome::kShort;
  const HoldValue placed{hold.amount, hold.expires, has_rules_2()};
  if (placed.is_counted) {
    if (hold.amount > UINT64_MAX - from.standing.held) return Outcome::kOverflow;
    from.standing.held += hold.amount;
    ++from.standing.holds;
    ++to.standing.holds;
    state_.SetAccount(slots[1], to);
  }
  state_.SetAccount(slots[0], from);
  state_.SetUnshared(slots[2], hold.amount,
                     std::string_view(EncodeHold(placed)).substr(sizeof(hold.amount)));
  part_.holds.push_back(placed);
  return {};
}

Settler::Effect Settler::Apply(const PostHold& post, Slots slots) {
  const std::optional<HoldValue> hold = HoldIn(slots);
  if (!hold) return Outcome::kMissing;
  if (IsMoneyWithheld(post.to)) return Outcome::kUnauthorized;
  if (HasExpired(hold->expires)) return Outcome::kExpired;
  if (post.amount == 0 || post.amount > hold->amount) return Outcome::kInvalid;
  return Release(*hold, post.amount, slots);
}

Settler::Effect Settler::Apply(const VoidHold& cancel, Slots slots) {
  const std::optional<HoldValue> hold = HoldIn(slots);
  if (!hold) return Outcome::kMissing;
  if (!HasExpired(hold->expires) && IsMoneyWithheld(cancel.to)) return Outcome::kUnauthorized;
  return Release(*hold, 0, slots);
}

// Only a genesis can list a hold without two accounts of one asset, and it must not make money.
std::optional<HoldValue> Settler::HoldIn(Slots slots) const {
  const auto is_present = [this](Slot slot) { return state_[slot].present; };
  if (!std::ranges::all_of(slots.first(3), is_present)) return std::nullopt;
  Reader rest(state_.BytesOf(state_[slots[2]].tail));
  const HoldValue hold{state_[slots[2]].number, rest.ReadFixed64(), !rest.done()};
  const AccountValue from = AccountIn(slots[0]);
  const bool is_funded =
      AreOfOneAsset(from, AccountIn(slots[1])) && (hold.is_counted || !from.standing.is_declared);
  return is_funded ? std::optional(hold) : std::nullopt;
}

// A hold from before rules 2 is in no account's standing, so either of them may have been closed.
// What returns to a closed payer opens it again.
Outcome Settler::Release(const HoldValue& hold, std::uint64_t paid, Slots slots) {
  AccountValue from = AccountIn(slots[0]);
  AccountValue to = AccountIn(slots[1]);
  from.standing.is_closed = false;
  if (const Outcome outcome = CheckParties(from, to); paid > 0 && outcome != Outcome::kOk)
    return outcome;
  if (hold.is_counted) {
    from.standing.held -= hold.amount;
    --from.standing.holds;
    --to.standing.holds;
  }
  const std::uint64_t returned = hold.amount - paid;
  if (!Credit(to, paid) || !Credit(from, returned)) return Outcome::kOverflow;
  if (paid > 0 || hold.is_counted) state_.SetAccount(slots[1], to);
  if (returned > 0 || hold.is_counted) state_.SetAccount(slots[0], from);
  part_.holds.push_back(hold);
  state_.Delete(slots[2]);
  return Outcome::kOk;
}

Settler::Effect Settler::Apply(const SetTerms& terms, Slots slots) {
  AccountValue account = AccountIn(slots[0]);
  if (account.standing.is_closed) return Outcome::kMissing;
  const std::string_view named = terms.asset.name;
  if (!named.empty() && named != account.asset) return Outcome::kWrongAsset;
  const std::string_view issuer = PrefixOfName(account.asset).value_or("");
  const bool is_issuer_read = !named.empty() || issuer.empty() || issuer == PrefixOfName(client_);
  if (rules_.registrar && (!is_issuer_read || IsWithheldByIssuer(account.asset))) {
    return Outcome::kUnauthorized;
  }
  account.standing.credit = terms.credit;
  account.standing.block = terms.block;
  state_.SetAccount(slots[0], account);
  return {};
}

Settler::Effect Settler::Apply(const CloseAccount& close, Slots slots) {
  if (IsMoneyWithheld(close.account)) return Outcome::kUnauthorized;
  AccountValue account = AccountIn(slots[0]);
  if (account.standing.is_closed) return Outcome::kMissing;
  if (account.net() != 0 || account.standing.holds > 0) return Outcome::kNotEmpty;
  account.standing.is_closed = true;
  account.standing.credit = 0;
  state_.SetAccount(slots[0], account);
  return {};
}

Settler::Effect Settler::Apply(const DeclareAsset& declare, Slots slots) {
  if (IsMoneyWithheld(declare.asset)) return Outcome::kUnauthorized;
  if (state_[slots[0]].present) return Outcome::kExists;
  const auto scale = static_cast<char>(declare.scale);
  state_.SetUnshared(slots[0], 0, {&scale, 1});
  return {};
}

Settler::Effect Settler::Apply(const Mint& mint, Slots slots) {
  if (IsMoneyWithheld(mint.asset)) return Outcome::kUnauthorized;
  if (mint.amount == 0) return Outcome::kInvalid;
  const Cell& supply = state_[slots[0]];
  AccountValue to = AccountIn(slots[1]);
  if (!supply.present || to.standing.is_closed) return Outcome::kMissing;
  if (to.asset != mint.asset || !to.standing.is_declared) return Outcome::kWrongAsset;
  if (Blocks(to, Blocked::kCredits)) return Outcome::kBlocked;
  if (mint.amount > UINT64_MAX - supply.number || !Credit(to, mint.amount))
    return Outcome::kOverflow;
  state_.SetNumber(slots[0], supply.number + mint.amount);
  state_.SetAccount(slots[1], to);
  return {};
}

// An account from before the declaration is outside the supply. A burn from it and a mint into a
// new one convert its money.
Settler::Effect Settler::Apply(const Burn& burn, Slots slots) {
  if (IsMoneyWithheld(burn.asset) || IsMoneyWithheld(burn.from)) return Outcome::kUnauthorized;
  if (burn.amount == 0) return Outcome::kInvalid;
  const Cell& supply = state_[slots[0]];
  AccountValue from = AccountIn(slots[1]);
  if (!supply.present || from.standing.is_closed) return Outcome::kMissing;
  if (from.asset != burn.asset) return Outcome::kWrongAsset;
  if (Blocks(from, Blocked::kDebits)) return Outcome::kBlocked;
  if (burn.amount > from.balance || (from.standing.is_declared && burn.amount > supply.number)) {
    return Outcome::kShort;
  }
  from.balance -= burn.amount;
  if (from.standing.is_declared) state_.SetNumber(slots[0], supply.number - burn.amount);
  state_.SetAccount(slots[1], from);
  return {};
}

}  // namespace tallyfold
