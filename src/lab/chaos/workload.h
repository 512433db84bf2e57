#pragma once

// What the recording clients send and ask. Any thread may call it, with dice of its own.

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "lab/chaos/banks.h"
#include "lab/chaos/dice.h"
#include "settlement/generated_names.h"
#include "settlement/workload.h"
#include "tallyfold/runtime.h"
#include "tallyfold/v1/ledger.pb.h"

namespace tallyfold::chaos {

class Workload {
 public:
  // Every name that it makes up starts with `prefix`. `accounts` counts the genesis's own.
  Workload(std::string prefix, std::uint64_t accounts, GeneratedNames names, std::uint64_t clients,
           std::optional<Banks> banks);

  const std::string& prefix() const { return prefix_; }
  std::uint64_t clients() const { return clients_; }
  std::string ClientName(std::uint64_t index) const;
  // What signs that client's batches, or null.
  const Banks* SignerOf(std::uint64_t index) const;

  // Mostly skewed transfers, with opens, writes and every kind of failure among them.
  void Invent(Dice& dice, v1::Transaction& transaction) const;
  // A write that no other transaction equals.
  void InventUnique(Dice& dice, v1::Transaction& transaction) const;
  // An operation that is only ever sent under a used number, and that the checker knows by name.
  void InventImpostor(v1::Transaction& transaction) const;

  v1::Key PickKey(Dice& dice) const;
  // Accounts that pay only each other, so that one read can add up all their money.
  std::vector<v1::Key> PoolKeys() const;
  // Every key that a client may have written, with at most `most_accounts` of the genesis's.
  std::vector<v1::Key> AllKeys(Dice& dice, std::uint64_t most_accounts) const;

 private:
  std::string Name(std::string_view kind, std::uint64_t index) const;
  void InventOpen(Dice& dice, v1::Open& open) const;
  void InventTransfer(Dice& dice, v1::Transfer& transfer) const;
  void InventWrite(Dice& dice, v1::Write& write) const;

  const std::string prefix_;
  const std::uint64_t accounts_;
  const GeneratedNames names_;
  const std::uint64_t clients_;
  const KeyPicker picker_;
  const std::optional<Banks> banks_;
};

}  // namespace tallyfold::chaos
