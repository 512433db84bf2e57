#include <algorithm>

#include "base/check.h"
#include "merkle/sha256_lanes.h"
#include "tallyfold/block.h"

namespace tallyfold {

Result<std::vector<Update>> UpdatesOf(const ByteList& write_sets) {
  std::vector<Update> updates;
  std::vector<std::string_view> keys;
  for (std::size_t index = 0; index < write_sets.size(); ++index) {
    TF_ASSIGN(const std::vector<Write> writes, DecodeWriteSet(write_sets[index]));
    for (const Write& write : writes) {
      updates.push_back({.key = write.key, .value = write.value});
      keys.push_back(write.key);
    }
  }
  std::vector<Hash> hashes(keys.size());
  Sha256Many(keys, hashes);
  for (std::size_t index = 0; index < updates.size(); ++index) {
    updates[index].key_hash = hashes[index];
  }
  // Newest first, so that the one write to each key that survives is the last.
  std::ranges::reverse(updates);
  std::ranges::stable_sort(updates, {}, &Update::key_hash);
  const auto repeats = std::ranges::unique(updates, {}, &Update::key_hash);
  updates.erase(repeats.begin(), repeats.end());
  return updates;
}

void BlockBuilder::Put(std::string_view key, std::string_view value) {
  AppendWrite(write_set_, key, value);
}

void BlockBuilder::Delete(std::string_view key) { AppendWrite(write_set_, key, std::nullopt); }

void BlockBuilder::AddTransaction(std::string_view transaction, std::string_view outcome,
                                  std::string_view events) {
  records_.transactions.Add(transaction);
  records_.outcomes.Add(outcome);
  records_.events.Add(events);
  records_.write_sets.Add(write_set_);
  write_set_.clear();
}

ExecutedBlock BlockBuilder::Build(const Hash& block_hash) const {
  return {.block_hash = block_hash,
          .transactions = &records_.transactions,
          .outcomes = &records_.outcomes,
          .events = &records_.events,
          .write_sets = write_set_.empty() ? &records_.write_sets : nullptr,
          .updates = *UpdatesOf(records_.write_sets)};
}

}  // namespace tallyfold
