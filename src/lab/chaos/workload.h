#pragma once

// What the recording clients send and ask. Any thread may call it, with dice of its own.

#include <cstdint>
#include <random>
#include <string>
#include <vector>

#include "settlement/generated_names.h"
#include "settlement/workload.h"
#include "tallyfold/runtime.h"
#include "tallyfold/v1/ledger.pb.h"

namespace tallyfold::chaos {

class Dice {
 public:
  explicit Dice(std::uint64_t seed) : random_(seed) {}

  std::uint64_t Below(std::uint64_t bound) { return random_() % bound; }
  bool OneIn(std::uint64_t times) { return Below(times) == 0; }
  Duration Between(Duration least, Duration most) {
    return least + Duration(Below((most - least).count() + 1));
  }
  template <typename Items>
  auto Pick(const Items& items) {
    return items[Below(std::size(items))];
  }
  // Other dice, whose throws do not depend on when these are thrown.
  Dice Fork() { return Dice(random_()); }
  std::mt19937_64& generator() { return random_; }

 private:
  std::mt19937_64 random_;
};

class Workload {
 public:
  // Every name that it makes up starts with `prefix`. `accounts` counts the genesis's own.
  Workload(std::string prefix, std::uint64_t accounts, GeneratedNames names, std::uint64_t clients);

  const std::string& prefix() const { return prefix_; }
  std::uint64_t clients() const { return clients_; }
  std::string ClientName(std::uint64_t index) const;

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
};

}  // namespace tallyfold::chaos
