#include "support/model.h"

// The newer interface allocates twice for each hash, which costs more than the hash does.
#define OPENSSL_SUPPRESS_DEPRECATED
#include <openssl/sha.h>

#include <algorithm>
#include <initializer_list>
#include <iterator>
#include <span>

#include "base/check.h"
#include "base/coding.h"

namespace tallyfold {
namespace {

Hash HashJoined(std::initializer_list<std::string_view> parts) {
  SHA256_CTX context;
  TF_CHECK(SHA256_Init(&context));
  for (const std::string_view part : parts) {
    TF_CHECK(SHA256_Update(&context, part.data(), part.size()));
  }
  Hash hash;
  TF_CHECK(SHA256_Final(hash.bytes.data(), &context));
  return hash;
}

Hash Tagged(char tag, const Hash& left, const Hash& right) {
  return HashJoined({{&tag, 1}, left.view(), right.view()});
}

Hash LogLeafHash(const std::string& leaf) { return ModelSha256('\0' + leaf); }

Hash LogRoot(std::span<const Hash> leaves) {
  if (leaves.empty()) return ModelSha256("");
  if (leaves.size() == 1) return leaves[0];
  std::size_t split = 1;
  while (2 * split < leaves.size()) split *= 2;
  return Tagged(1, LogRoot(leaves.first(split)), LogRoot(leaves.subspan(split)));
}

struct Leaf {
  Hash key_hash;
  const std::string* key;
  const std::string* value;
};
using Leaves = std::span<const Leaf>;  // In the order of their hashes.

std::vector<Leaf> SortedLeaves(const KeyValues& state) {
  std::vector<Leaf> leaves;
  leaves.reserve(state.size());
  for (const auto& [key, value] : state) leaves.push_back({ModelSha256(key), &key, &value});
  std::ranges::sort(leaves, {}, [](const Leaf& leaf) { return leaf.key_hash.bytes; });
  return leaves;
}

// The leaves agree in every bit before `depth`.
Leaves WithBit(Leaves leaves, std::size_t depth, bool bit) {
  const auto ones = std::ranges::partition_point(
      leaves, [&](const Leaf& leaf) { return !leaf.key_hash.Bit(depth); });
  return bit ? Leaves(ones, leaves.end()) : Leaves(leaves.begin(), ones);
}

Hash TreeRoot(Leaves leaves, std::size_t depth) {
  if (leaves.empty()) return {};
  if (leaves.size() == 1) return Tagged(0, leaves[0].key_hash, ModelSha256(*leaves[0].value));
  return Tagged(1, TreeRoot(WithBit(leaves, depth, false), depth + 1),
                TreeRoot(WithBit(leaves, depth, true), depth + 1));
}

// Follows `path` while there are two leaves or more, and leaves in `leaves` those that it ends at.
std::vector<Hash> Descend(Leaves& leaves, const Hash& path, std::size_t max_depth) {
  std::vector<Hash> siblings;
  for (std::size_t depth = 0; depth < max_depth && leaves.size() > 1; ++depth) {
    siblings.push_back(TreeRoot(WithBit(leaves, depth, !path.Bit(depth)), depth + 1));
    leaves = WithBit(leaves, depth, path.Bit(depth));
  }
  return siblings;
}

LeafProof ProveLeaf(Leaves leaves, const Leaf& leaf) {
  return {*leaf.key, *leaf.value, Descend(leaves, leaf.key_hash, 256)};
}

// The last write to each key.
std::map<std::string_view, std::optional<std::string_view>> LastWrites(const ByteList& write_sets) {
  std::map<std::string_view, std::optional<std::string_view>> last;
  for (std::size_t i = 0; i < write_sets.size(); ++i) {
    const Result<std::vector<Write>> writes = DecodeWriteSet(write_sets[i]);
    for (const Write& write : *writes) last[write.key] = write.value;
  }
  return last;
}

}  // namespace

Hash ModelSha256(std::string_view bytes) { return HashJoined({bytes}); }

Hash ModelStateRoot(const KeyValues& state) { return TreeRoot(SortedLeaves(state), 0); }

Hash ModelAccumulatorRoot(const std::vector<Hash>& leaf_hashes) { return LogRoot(leaf_hashes); }

EntryList ModelEntries(const KeyValues& state, const Prefix& prefix) {
  EntryList entries;
  for (const Leaf& leaf : SortedLeaves(state)) {
    if (prefix.Contains(leaf.key_hash)) entries.Add(leaf.key_hash, *leaf.key, *leaf.value);
  }
  return entries;
}

std::vector<std::string> KeysOfShard(std::size_t shard, std::size_t count) {
  std::vector<std::string> keys;
  for (std::size_t number = 0; keys.size() < count; ++number) {
    std::string key = "s/" + std::to_string(number);
    if (ShardOf(ModelSha256(key)) == shard) keys.push_back(std::move(key));
  }
  return keys;
}

void TestBlock::AddTransaction(const std::vector<Write>& writes, std::string_view transaction,
                               std::string_view outcome, std::string_view events) {
  records.transactions.Add(transaction);
  records.outcomes.Add(outcome);
  records.events.Add(events);
  for (const Write& write : writes)
    AppendWrite(records.write_sets.buffer(), write.key, write.value);
  records.write_sets.EndItem();
}

ExecutedBlock TestBlock::Executed() const& {
  ExecutedBlock block{.block_hash = hash,
                      .transactions = &records.transactions,
                      .outcomes = &records.outcomes,
                      .events = &records.events,
                      .write_sets = &records.write_sets,
                      .validators = validators};
  for (const auto& [key, value] : LastWrites(records.write_sets)) {
    block.updates.push_back({ModelSha256(key), key, value});
  }
  std::ranges::sort(block.updates, {}, &Update::key_hash);
  return block;
}

Model::Model(const KeyValues& genesis, const Hash& ledger, const Hash& validators) : blocks_(1) {
  for (const auto& [key, value] : genesis) writes_[key][Version{0}] = value;
  headers_.push_back({.ledger = ledger,
                      .validators = validators,
                      .state_root = ModelStateRoot(genesis),
                      .accumulator_root = LogRoot({})});
}

const Header& Model::Apply(const TestBlock& block) {
  Header header = headers_.back();
  const std::string parent = EncodeHeader(header);
  const BlockRecords& records = block.records;

  leaf_hashes_.push_back(LogLeafHash('\0' + parent));
  for (std::size_t i = 0; i < records.transactions.size(); ++i) {
    std::string leaf = "\x01";
    PutBytes(leaf, records.transactions[i]);
    PutBytes(leaf, records.outcomes[i]);
    PutBytes(leaf, records.events[i]);
    PutBytes(leaf, records.write_sets[i]);
    leaf_hashes_.push_back(LogLeafHash(leaf));
  }

  header.version = Next(header.version);
  for (const auto& [key, value] : LastWrites(records.write_sets)) {
    writes_[std::string(key)][header.version] = Value(value);
  }
  header.parent = ModelSha256(parent);
  header.block = block.hash;
  if (block.validators) header.validators = *block.validators;
  header.state_root = ModelStateRoot(StateAt(header.version));
  header.accumulator_root = LogRoot(leaf_hashes_);
  header.accumulator_size = leaf_hashes_.size();
  blocks_.push_back(block);
  return headers_.emplace_back(header);
}

Value Model::Get(Version version, std::string_view key) const {
  const std::map<Version, Value>& writes = Writes(key);
  const auto later = writes.upper_bound(version);
  return later == writes.begin() ? std::nullopt : std::prev(later)->second;
}

KeyValues Model::StateAt(Version version) const {
  KeyValues state;
  for (const auto& [key, writes] : writes_) {
    if (Value value = Get(version, key)) state[key] = *std::move(value);
  }
  return state;
}

std::vector<std::string> Model::Keys() const {
  std::vector<std::string> keys;
  keys.reserve(writes_.size());
  for (const auto& [key, writes] : writes_) keys.push_back(key);
  return keys;
}

const std::map<Version, Value>& Model::Writes(std::string_view key) const {
  static const std::map<Version, Value> kNone;
  const auto found = writes_.find(key);
  return found == writes_.end() ? kNone : found->second;
}

StateProof Model::Prove(Version version, std::string_view key) const {
  const KeyValues state = StateAt(version);
  const std::vector<Leaf> leaves = SortedLeaves(state);
  const Hash key_hash = ModelSha256(key);
  const auto next = std::ranges::lower_bound(leaves, key_hash, {}, &Leaf::key_hash);
  if (next != leaves.end() && next->key_hash == key_hash) return {.leaf = ProveLeaf(leaves, *next)};
  StateProof proof;
  if (next != leaves.begin()) proof.left = ProveLeaf(leaves, *std::prev(next));
  if (next != leaves.end()) proof.right = ProveLeaf(leaves, *next);
  return proof;
}

Chunk Model::Export(Version version, const Prefix& prefix) const {
  const KeyValues state = StateAt(version);
  const std::vector<Leaf> all = SortedLeaves(state);
  Leaves leaves = all;
  Chunk chunk{.prefix = prefix,
              .entries = ModelEntries(state, prefix),
              .siblings = Descend(leaves, prefix.bits, prefix.length)};
  if (leaves.size() == 1 && !prefix.Contains(leaves[0].key_hash)) {
    chunk.outside_leaf = {leaves[0].key_hash, ModelSha256(*leaves[0].value)};
  }
  return chunk;
}

}  // namespace tallyfold
