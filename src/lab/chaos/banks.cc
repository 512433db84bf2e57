#include "lab/chaos/banks.h"

#include <fmt/format.h>

#include <algorithm>

#include "lab/chaos/record.h"
#include "protocol/cover_signing.h"
#include "rpc/messages.h"

namespace tallyfold::chaos {
namespace {

constexpr std::uint64_t kBanks = 3;
constexpr std::uint64_t kAssets = 2;
constexpr std::uint64_t kAccountsOfAnAsset = 2;  // In each bank.
constexpr std::uint64_t kPaymentIds = 40;

bool IsOnlyKey(const std::optional<PrefixOwner>& owner, const SigningKey& key) {
  return owner && owner->keys.size() == 1 &&
         std::ranges::equal(owner->keys[0], key.public_key().view());
}

}  // namespace

Banks::Banks(std::string prefix, const Hash& ledger, const Rules& rules)
    : prefix_(std::move(prefix)),
      ledger_(ledger),
      keys_{SigningKey::Insecure("R"), SigningKey::Insecure("A")},
      can_sign_(IsOnlyKey(rules.registrar, keys_.front())),
      has_rules_2_(rules.number >= 2) {}

std::string Banks::PickBank(Dice& dice) const {
  return fmt::format("{}bank{}", prefix_, dice.Below(kBanks));
}

std::string Banks::PickAccount(Dice& dice, std::uint64_t asset) const {
  const std::string bank = PickBank(dice);
  return fmt::format("{}/{}-{}", bank, asset, dice.Below(kAccountsOfAnAsset));
}

std::string Banks::PickAccount(Dice& dice) const { return PickAccount(dice, dice.Below(kAssets)); }

std::string Banks::AssetName(std::uint64_t asset) const {
  return fmt::format("{}asset{}", prefix_, asset);
}

std::string Banks::PaymentId(std::uint64_t number) const {
  return fmt::format("{}bank0/payment{}", prefix_, number);
}

// Only the first asset is ever declared. The spare accounts are opened to be closed, and in case
// all the others were opened before that.
template <typename Step>
void Banks::InventStepOfRules2(Dice& dice, Step& step) const {
  const std::string spare = fmt::format("{}/spare{}", PickBank(dice), Timestamp() / 4'000'000);
  const std::string account = dice.OneIn(2) ? spare : PickAccount(dice, 0);
  const auto with_amount = [&](auto* operation) {
    operation->set_asset(AssetName(0));
    operation->set_amount(dice.Below(100));
    return operation;
  };
  const std::uint64_t percent = dice.Below(100);
  if (percent < 15) {
    step.mutable_declare()->set_asset(AssetName(0));
  } else if (percent < 30) {
    step.mutable_open_asset()->set_account(spare);
    step.mutable_open_asset()->set_asset(AssetName(0));
  } else if (percent < 40) {
    step.mutable_close()->set_account(spare);
  } else if (percent < 55) {
    with_amount(step.mutable_mint())->set_to(account);
  } else if (percent < 70) {
    with_amount(step.mutable_burn())->set_from(account);
  } else if (percent < 85) {
    step.mutable_terms()->set_account(PickAccount(dice));
    step.mutable_terms()->set_credit(dice.Below(500));
    step.mutable_terms()->set_block(static_cast<v1::Block>(dice.OneIn(4) ? dice.Below(4) : 0));
  } else {
    step.mutable_forget()->set_id(PaymentId(dice.Below(kPaymentIds)));
  }
}

// Half of them have steps that follow from the id alone, so that some are repeats.
void Banks::InventPayment(Dice& dice, v1::Payment& payment) const {
  const std::uint64_t number = dice.Below(kPaymentIds);
  payment.set_id(PaymentId(number));
  payment.set_keep_until(Timestamp() / 1'000 + dice.Below(3'000));
  v1::Transfer& transfer = *payment.add_steps()->mutable_transfer();
  transfer.set_from(fmt::format("{}bank0/{}-0", prefix_, number % kAssets));
  transfer.set_to(fmt::format("{}bank1/{}-0", prefix_, number % kAssets));
  transfer.set_amount(1 + number);
  if (dice.OneIn(2)) InventStep(dice, *payment.add_steps());
}

template <typename Step>
void Banks::InventStep(Dice& dice, Step& step) const {
  if (has_rules_2_ && dice.OneIn(3)) return InventStepOfRules2(dice, step);
  const std::uint64_t asset = dice.Below(kAssets);
  const auto with_parties = [&](auto* operation) {
    operation->set_from(PickAccount(dice, asset));
    operation->set_to(dice.OneIn(10) ? PickAccount(dice) : PickAccount(dice, asset));
    if constexpr (requires { operation->id(); }) operation->set_id("hold");
    return operation;
  };
  const std::uint64_t percent = dice.Below(100);
  if (percent < (has_rules_2_ ? 6 : 2)) {
    v1::SetOwner& owner = *step.mutable_owner();
    owner.set_prefix(PickBank(dice));
    owner.set_threshold(1);
    owner.add_keys(std::string(dice.Pick(keys_).public_key().view()));
  } else if (percent < 15) {
    v1::OpenAsset& open = *step.mutable_open_asset();
    open.set_account(PickAccount(dice, asset));
    open.set_asset(AssetName(asset));
    open.set_balance(dice.Below(1'000));
  } else if (percent < 40) {
    v1::Hold& hold = *with_parties(step.mutable_hold());
    hold.set_amount(dice.Below(100));
    hold.set_expires(Timestamp() / 1'000 + dice.Below(5'000));
  } else if (percent < 55) {
    with_parties(step.mutable_post())->set_amount(dice.Below(50));
  } else if (percent < 65) {
    with_parties(step.mutable_void_());
  } else {
    with_parties(step.mutable_transfer())->set_amount(dice.Below(150));
  }
}

void Banks::Invent(Dice& dice, v1::Transaction& transaction) const {
  if (has_rules_2_ && dice.OneIn(5)) return InventPayment(dice, *transaction.mutable_payment());
  if (dice.OneIn(2)) return InventStep(dice, transaction);
  v1::Group& group = *transaction.mutable_group();
  group.set_reference(fmt::format("deal{}", dice.Below(1'000)));
  for (std::uint64_t left = 1 + dice.Below(3); left > 0; --left)
    InventStep(dice, *group.add_steps());
}

void Banks::Sign(Dice& dice, v1::SubmitRequest& request) const {
  ByteList batch;
  for (const v1::Transaction& each : request.transactions())
    batch.Add(EncodeTransaction(*FromMessage(each)));
  // It never expires, since a writer sends the same request until it is acknowledged.
  const ByteList covered =
      WithCover(ledger_, batch, UINT64_MAX, std::span(keys_).first(dice.OneIn(4) ? 1 : 2));
  ToMessage(*DecodeTransaction(covered[0]), *request.add_transactions());
  auto& all = *request.mutable_transactions();
  std::rotate(all.pointer_begin(), all.pointer_end() - 1, all.pointer_end());
}

}  // namespace tallyfold::chaos
