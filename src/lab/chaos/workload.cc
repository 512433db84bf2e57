#include "lab/chaos/workload.h"

#include <fmt/format.h>

#include <algorithm>

#include "settlement/opening_state.h"

namespace tallyfold::chaos {
namespace {

constexpr std::uint64_t kPoolAccounts = 24;
constexpr std::uint64_t kLateAccounts = 2'000;
constexpr std::uint64_t kRecords = 1'000;

v1::Key AccountNamed(const std::string& name) {
  v1::Key key;
  key.set_account(name);
  return key;
}

}  // namespace

Workload::Workload(std::string prefix, std::uint64_t accounts, GeneratedNames names,
                   std::uint64_t clients, std::optional<Banks> banks)
    : prefix_(std::move(prefix)),
      accounts_(accounts),
      names_(names),
      clients_(clients),
      picker_(accounts, Skew::kZipf),
      banks_(std::move(banks)) {}

std::string Workload::Name(std::string_view kind, std::uint64_t index) const {
  return fmt::format("{}{}{}", prefix_, kind, index);
}

std::string Workload::ClientName(std::uint64_t index) const {
  return (SignerOf(index) != nullptr ? "/" : "") + Name("c", index);
}

const Banks* Workload::SignerOf(std::uint64_t index) const {
  return banks_ && banks_->can_sign() && index % 2 == 0 ? &*banks_ : nullptr;
}

void Workload::Invent(Dice& dice, v1::Transaction& transaction) const {
  if (banks_ && dice.OneIn(3)) return banks_->Invent(dice, transaction);
  const std::uint64_t percent = dice.Below(100);
  if (percent < 2) {
    InventOpen(dice, *transaction.mutable_open());
  } else if (percent < 6) {
    InventWrite(dice, *transaction.mutable_write());
  } else {
    InventTransfer(dice, *transaction.mutable_transfer());
  }
}

void Workload::InventUnique(Dice& dice, v1::Transaction& transaction) const {
  v1::Write::Put& put = *transaction.mutable_write()->add_puts();
  put.set_key(Name("record", dice.Below(kRecords)));
  put.set_value(GeneratedValue(dice.Below(UINT64_MAX), 16));
}

void Workload::InventImpostor(v1::Transaction& transaction) const {
  transaction.mutable_open()->set_account(prefix_ + "impostor");
}

void Workload::InventOpen(Dice& dice, v1::Open& open) const {
  if (dice.OneIn(4)) {
    open.set_account(Name("pool", dice.Below(kPoolAccounts)));
    open.set_balance(1'000);
  } else {
    open.set_account(Name("late", dice.Below(kLateAccounts)));
    open.set_balance(dice.OneIn(10) ? UINT64_MAX - dice.Below(100) : dice.Below(200));
  }
}

void Workload::InventTransfer(Dice& dice, v1::Transfer& transfer) const {
  const std::uint64_t percent = dice.Below(100);
  if (percent < 8) {
    // Some of these accounts are absent, poor or nearly full, and some pairs are one account.
    const bool pool = percent < 5;
    const std::string_view kind = pool ? "pool" : "late";
    const std::uint64_t count = pool ? kPoolAccounts : kLateAccounts;
    transfer.set_from(Name(kind, dice.Below(count)));
    transfer.set_to(Name(kind, dice.Below(count)));
    transfer.set_amount(dice.Below(150));
    return;
  }
  const auto [from, to] = picker_.PickPair(dice.generator());
  transfer.set_from(names_(from));
  transfer.set_to(names_(to));
  transfer.set_amount(1 + dice.Below(100));
}

void Workload::InventWrite(Dice& dice, v1::Write& write) const {
  for (std::uint64_t left = dice.Below(3); left > 0; --left) {
    v1::Write::Put& put = *write.add_puts();
    put.set_key(Name("record", dice.Below(kRecords)));
    put.set_value(GeneratedValue(dice.Below(UINT64_MAX), dice.Below(dice.OneIn(100) ? 9'000 : 80)));
  }
  if (dice.OneIn(2)) write.add_deletes(Name("record", dice.Below(kRecords)));
  if (write.puts_size() > 0 && dice.OneIn(50)) write.add_deletes(write.puts(0).key());
}

v1::Key Workload::PickKey(Dice& dice) const {
  v1::Key key;
  const std::uint64_t tenth = dice.Below(10);
  if (tenth < 2) {
    key.set_record(Name("record", dice.Below(kRecords)));
  } else if (tenth < 3) {
    key.set_client(ClientName(dice.Below(clients_)));
  } else if (tenth < 4 && banks_) {
    key.set_account(banks_->PickAccount(dice));
  } else if (tenth < 5) {
    key.set_account(Name("late", dice.Below(kLateAccounts)));
  } else {
    key.set_account(names_(tenth < 6 ? dice.Below(accounts_) : picker_.Pick(dice.generator())));
  }
  return key;
}

std::vector<v1::Key> Workload::PoolKeys() const {
  std::vector<v1::Key> keys;
  keys.reserve(kPoolAccounts);
  for (std::uint64_t index = 0; index < kPoolAccounts; ++index) {
    keys.push_back(AccountNamed(Name("pool", index)));
  }
  return keys;
}

std::vector<v1::Key> Workload::AllKeys(Dice& dice, std::uint64_t most_accounts) const {
  std::vector<v1::Key> keys = PoolKeys();
  for (std::uint64_t index = 0; index < kLateAccounts; ++index) {
    keys.push_back(AccountNamed(Name("late", index)));
  }
  for (std::uint64_t index = 0; index < kRecords; ++index) {
    keys.emplace_back().set_record(Name("record", index));
  }
  for (std::uint64_t index = 0; index < clients_; ++index) {
    keys.emplace_back().set_client(ClientName(index));
  }
  const std::uint64_t first = dice.Below(accounts_);
  for (std::uint64_t count = 0; count < std::min(accounts_, most_accounts); ++count) {
    keys.push_back(AccountNamed(names_((first + count) % accounts_)));
  }
  return keys;
}

}  // namespace tallyfold::chaos
