#pragma once

// A naive model of the ledger, for tests to compare the engine with. It hashes straight on
// OpenSSL and shares no code with src/merkle. It recomputes roots from nothing, so keep it to
// some thousands of keys. One thread at a time may use it, or many once nothing more is applied.

#include <cstddef>
#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "tallyfold/block.h"
#include "tallyfold/proof.h"
#include "tallyfold/types.h"

namespace tallyfold {

using KeyValues = std::map<std::string, std::string>;

Hash ModelSha256(std::string_view bytes);
Hash ModelStateRoot(const KeyValues& state);
// The RFC 6962 root over leaf hashes.
Hash ModelAccumulatorRoot(const std::vector<Hash>& leaf_hashes);
// The entries in key-hash order, as a genesis or a chunk holds them.
EntryList ModelEntries(const KeyValues& state, const Prefix& prefix = {});

// The same keys each time.
std::vector<std::string> KeysOfShard(std::size_t shard, std::size_t count);

// A block that owns its bytes.
struct TestBlock {
  Hash hash;
  BlockRecords records;
  std::optional<Hash> validators;  // Unset keeps its parent's.

  // Adds a transaction that makes these writes.
  void AddTransaction(const std::vector<Write>& writes, std::string_view transaction = "t",
                      std::string_view outcome = {}, std::string_view events = {});
  // Views this block, which must not move or change while the result is in use.
  ExecutedBlock Executed() const&;
  ExecutedBlock Executed() const&& = delete;
};

class Model {
 public:
  // Version 0 holds `genesis`. `ledger` and `validators` go into every header.
  explicit Model(const KeyValues& genesis, const Hash& ledger = {}, const Hash& validators = {});

  // Appends the next version.
  const Header& Apply(const TestBlock& block);

  Version tip() const { return Version{headers_.size() - 1}; }
  const Header& header(Version version) const { return headers_.at(Number(version)); }
  // Version 0's is empty.
  const TestBlock& block(Version version) const { return blocks_.at(Number(version)); }
  // The accumulator's leaf hashes at the tip.
  const std::vector<Hash>& leaf_hashes() const { return leaf_hashes_; }

  Value Get(Version version, std::string_view key) const;
  KeyValues StateAt(Version version) const;
  // Every key that was ever put or deleted.
  std::vector<std::string> Keys() const;
  // The key's value after each version that wrote it, even to no effect.
  const std::map<Version, Value>& Writes(std::string_view key) const;

  StateProof Prove(Version version, std::string_view key) const;
  Chunk Export(Version version, const Prefix& prefix) const;

 private:
  std::map<std::string, std::map<Version, Value>, std::less<>> writes_;
  std::vector<Header> headers_;
  std::vector<TestBlock> blocks_;
  std::vector<Hash> leaf_hashes_;
};

}  // namespace tallyfold
