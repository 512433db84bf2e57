#pragma once

#include <cstddef>
#include <cstdint>
#include <random>
#include <string>

#include "support/model.h"

namespace tallyfold {

struct HistoryOptions {
  std::uint64_t seed = 1;
  // Writes fall on this many keys, some of them far more often than others.
  std::size_t key_count = 200;
  // How many of those keys the genesis holds, beside "m/ledger".
  std::size_t genesis_keys = 20;
  std::size_t max_transactions = 20;
  std::size_t max_writes_per_transaction = 4;
  // About one value in fifty is this large at most. The others are empty or under 100 bytes.
  std::size_t large_value_bytes = 10'000;
  std::string ledger_id = "tallyfold-dev";
};

// Random blocks for the engine: puts, overwrites with the same value, deletes of present and
// absent keys, recreations, mass deletes, transactions that write nothing, and empty blocks. They
// never touch "m/ledger", so the state is never empty. The same options give the same history.
//
//   RandomHistory history({.seed = 7});
//   Model model(history.genesis());
//   const TestBlock block = history.NextBlock();
//   model.Apply(block);
//   engine.Prepare(block.Executed());
class RandomHistory {
 public:
  explicit RandomHistory(HistoryOptions options);

  const KeyValues& genesis() const { return genesis_; }
  TestBlock NextBlock();

  // Indexes from key_count up give keys that are never written.
  static std::string Key(std::size_t index);

 private:
  std::size_t Below(std::size_t bound) { return random_() % bound; }
  std::string RandomBytes(std::size_t size);
  std::string RandomKey();
  std::string RandomValue();
  void AddRandomTransaction(TestBlock& block);
  void AddMassDelete(TestBlock& block);

  const HistoryOptions options_;
  std::mt19937_64 random_;
  KeyValues genesis_;
};

}  // namespace tallyfold
