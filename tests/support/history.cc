#include "support/history.h"

#include <utility>
#include <vector>

namespace tallyfold {

RandomHistory::RandomHistory(HistoryOptions options)
    : options_(std::move(options)), random_(options_.seed) {
  genesis_["m/ledger"] = options_.ledger_id;
  for (std::size_t i = 0; i < options_.genesis_keys && i < options_.key_count; ++i) {
    genesis_[Key(i)] = RandomValue();
  }
}

std::string RandomHistory::Key(std::size_t index) {
  // A few keys are long, and share all but their ends.
  const std::size_t padding = index % 31 == 30 ? 300 : 0;
  return "k/" + std::string(padding, '.') + std::to_string(index);
}

TestBlock RandomHistory::NextBlock() {
  TestBlock block;
  block.hash = ModelSha256(RandomBytes(16));
  const std::size_t kind = Below(40);
  if (kind < 4 || options_.max_transactions == 0) return block;
  if (kind == 4) AddMassDelete(block);
  const std::size_t count = 1 + Below(options_.max_transactions);
  while (block.records.transactions.size() < count) AddRandomTransaction(block);
  return block;
}

std::string RandomHistory::RandomBytes(std::size_t size) {
  std::string bytes(size, '\0');
  for (char& byte : bytes) byte = static_cast<char>(random_());
  return bytes;
}

std::string RandomHistory::RandomKey() {
  const bool hot = Below(4) == 0;
  return Key(Below(hot ? options_.key_count / 50 + 1 : options_.key_count));
}

std::string RandomHistory::RandomValue() {
  const std::size_t kind = Below(50);
  if (kind == 0) return RandomBytes(Below(options_.large_value_bytes + 1));
  if (kind < 4) return "";
  if (kind < 12) return "the same again";
  return RandomBytes(kind < 35 ? 8 : Below(100));
}

void RandomHistory::AddRandomTransaction(TestBlock& block) {
  std::map<std::string, Value> chosen;
  for (std::size_t left = Below(options_.max_writes_per_transaction + 1); left > 0; --left) {
    Value& value = chosen[RandomKey()];
    if (Below(4) != 0) value = RandomValue();
  }
  std::vector<Write> writes;
  writes.reserve(chosen.size());
  for (const auto& [key, value] : chosen) writes.push_back({key, value});
  // Each is drawn in a statement of its own, since compilers order arguments differently.
  const std::string transaction = RandomBytes(1 + Below(60));
  const std::string outcome = RandomBytes(1);
  const std::string events = RandomBytes(Below(40));
  block.AddTransaction(writes, transaction, outcome, events);
}

void RandomHistory::AddMassDelete(TestBlock& block) {
  const bool everything = Below(3) == 0;
  std::vector<std::string> keys;
  for (std::size_t i = 0; i < options_.key_count; ++i) {
    if (everything || Below(4) != 0) keys.push_back(Key(i));
  }
  std::vector<Write> writes;
  writes.reserve(keys.size());
  for (const std::string& key : keys) writes.push_back({key, std::nullopt});
  block.AddTransaction(writes);
}

}  // namespace tallyfold
