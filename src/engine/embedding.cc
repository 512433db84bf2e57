// The conveniences of the public headers, for programs that cannot see the internal ones.

#include "merkle/accumulator.h"
#include "merkle/ledger_leaves.h"
#include "merkle/sha256.h"
#include "merkle/verify.h"
#include "tallyfold/engine.h"
#include "tallyfold/verify.h"

namespace tallyfold {
namespace {

TreeHead AccumulatorOf(const Header& header) {
  return {.size = header.accumulator_size, .root = header.accumulator_root};
}

}  // namespace

GenesisState GenesisOf(const std::map<std::string, std::string>& entries) {
  std::map<Hash, const std::pair<const std::string, std::string>*> by_hash;
  for (const auto& entry : entries) by_hash[Sha256(entry.first)] = &entry;
  std::vector<EntryList> shards(kShardCount);
  for (const auto& [hash, entry] : by_hash) {
    shards[ShardOf(hash)].Add(hash, entry->first, entry->second);
  }
  return {.read = [shards = std::move(shards)](const Prefix& prefix) -> Result<EntryList> {
    return shards[ShardOf(prefix.bits)];
  }};
}

Hash HashOf(std::string_view bytes) { return Sha256(bytes); }

Result<Value> VerifyValue(const Header& trusted, std::string_view key, const StateProof& proof) {
  return VerifyStateProof(trusted.state_root, key, proof);
}

Status VerifyChunk(const Header& trusted, const Chunk& chunk) {
  return VerifyChunk(trusted.state_root, chunk).status();
}

Status VerifyTransaction(const Header& trusted, std::uint64_t leaf_index,
                         const StoredTransaction& transaction, std::span<const Hash> proof) {
  const Hash leaf = TransactionLeafHash(
      {transaction.transaction, transaction.outcome, transaction.events, transaction.write_set});
  return VerifyInclusion(AccumulatorOf(trusted), leaf_index, leaf, proof);
}

Status VerifyEarlierHeader(const Header& trusted, const Header& earlier,
                           std::span<const Hash> proof) {
  return VerifyInclusion(AccumulatorOf(trusted), earlier.accumulator_size, HeaderLeafHash(earlier),
                         proof);
}

}  // namespace tallyfold
