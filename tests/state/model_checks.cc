#include "state/model_checks.h"

#include <algorithm>
#include <ranges>

#include "base/check.h"
#include "merkle/verify.h"

namespace tallyfold {
namespace {

// The model takes time in proportion to the state for each proof.
constexpr std::size_t kMaxModelProofs = 12;

std::vector<Snapshot::Change> ModelChanges(const Model& model, Version version, Version floor,
                                           const std::string& key) {
  std::vector<Snapshot::Change> changes;
  Value current = model.Get(floor, key);
  if (current) changes.push_back({floor, current});
  for (const auto& [written, value] : model.Writes(key)) {
    if (written <= floor || written > version || (!value && !current)) continue;
    changes.push_back({written, value});
    current = value;
  }
  std::ranges::reverse(changes);
  return changes;
}

}  // namespace

std::vector<Hash> HashesOf(const std::vector<std::string>& keys) {
  std::vector<Hash> hashes(keys.size());
  std::ranges::transform(keys, hashes.begin(), ModelSha256);
  return hashes;
}

std::vector<std::string> KeysToProbe(const Model& model) {
  std::vector<std::string> keys = model.Keys();
  for (int i = 0; i < 20; ++i) keys.push_back(fmt::format("never written {}", i));
  return keys;
}

TestBlock BlockOf(const std::vector<Write>& writes) {
  TestBlock block;
  block.AddTransaction(writes);
  return block;
}

void CommitToBoth(StateDriver& driver, Model& model, const TestBlock& block) {
  const Result<Hash> root = driver.Apply(block);
  ASSERT_OK(root);
  ASSERT_EQ(*root, model.Apply(block).state_root) << "at version " << Number(model.tip());
  ASSERT_OK(driver.Commit(model.tip()));
}

void ExpectTip(State& state, const Model& model) {
  std::vector<std::string> keys = KeysToProbe(model);
  std::ranges::sort(keys, {}, ModelSha256);
  const auto values = state.ReadTip(HashesOf(keys));
  ASSERT_OK(values);
  ASSERT_EQ(values->size(), keys.size());
  for (std::size_t i = 0; i < keys.size(); ++i) {
    ASSERT_TRUE((*values)[i] == model.Get(model.tip(), keys[i])) << Quote(keys[i]);
  }
}

void ExpectValues(State& state, const Model& model, Version version) {
  std::vector<std::string> keys = KeysToProbe(model);
  keys.push_back(keys.front());
  const auto values = state.Get(version, HashesOf(keys));
  ASSERT_OK(values);
  ASSERT_EQ(values->size(), keys.size());
  for (std::size_t i = 0; i < keys.size(); ++i) {
    ASSERT_TRUE((*values)[i] == model.Get(version, keys[i])) << Quote(keys[i]);
  }
  const auto sizes = state.Sizes(version, HashesOf(keys));
  ASSERT_OK(sizes);
  ASSERT_EQ(sizes->size(), keys.size());
  for (std::size_t i = 0; i < keys.size(); ++i) {
    if (!(*sizes)[i]) continue;
    ASSERT_TRUE((*values)[i]) << Quote(keys[i]);
    ASSERT_EQ((*sizes)[i], keys[i].size() + (*values)[i]->size()) << Quote(keys[i]);
  }
}

void ExpectProofs(State& state, const Model& model, Version version) {
  const std::vector<std::string> keys = KeysToProbe(model);
  const auto proofs = state.Prove(version, HashesOf(keys));
  ASSERT_OK(proofs);
  ASSERT_EQ(proofs->size(), keys.size());
  const std::size_t stride = 1 + keys.size() / kMaxModelProofs;
  for (std::size_t i = 0; i < keys.size(); ++i) {
    const auto proved = VerifyStateProof(model.header(version).state_root, keys[i], (*proofs)[i]);
    ASSERT_OK(proved) << Quote(keys[i]);
    ASSERT_TRUE(*proved == model.Get(version, keys[i])) << Quote(keys[i]);
    if ((i + Number(version)) % stride != 0) continue;
    ASSERT_TRUE((*proofs)[i] == model.Prove(version, keys[i])) << Quote(keys[i]);
  }
}

void ExpectChanges(State& state, const Model& model, Version version, Version floor) {
  for (const std::string& key : KeysToProbe(model)) {
    std::vector<Snapshot::Change> expected = ModelChanges(model, version, floor, key);
    for (const std::size_t limit : {1000, 2}) {
      expected.resize(std::min(limit, expected.size()));
      const auto changes = state.Changes(version, ModelSha256(key), limit, Version{0});
      ASSERT_OK(changes);
      ASSERT_TRUE(*changes == expected) << Quote(key) << " with the limit " << limit;
    }
  }
}

void ExpectChunk(State& state, const Model& model, Version version, const Prefix& prefix) {
  SCOPED_TRACE(fmt::format("{} bits of {}", prefix.length, ToHex(prefix.bits)));
  const auto chunk = state.Export(version, prefix, kNoLimit);
  ASSERT_OK(chunk);
  ASSERT_TRUE(chunk->has_value());
  ASSERT_OK(VerifyChunk(model.header(version).state_root, **chunk));
  ASSERT_TRUE(**chunk == model.Export(version, prefix));
}

void ExpectVersion(State& state, const Model& model, Version version, Version floor) {
  SCOPED_TRACE(fmt::format("reading version {} of {}", Number(version), Number(model.tip())));
  ExpectValues(state, model, version);
  ExpectProofs(state, model, version);
  ExpectChanges(state, model, version, floor);
  const std::vector<std::string> keys = model.Keys();
  const Hash path = ModelSha256(keys[Number(version) % keys.size()]);
  for (const std::size_t length : {4, 5, 8, 11, 24}) {
    ExpectChunk(state, model, version, Prefix::Of(path, length));
  }
}

void ExpectHistory(StateDriver& driver, const Model& model, Version floor) {
  const Hash root = model.header(model.tip()).state_root;
  for (const bool restarted : {false, true}) {
    SCOPED_TRACE(restarted ? "after a restart" : "before a restart");
    if (restarted) {
      const Result<Hash> recovered = driver.Recover();
      ASSERT_OK(recovered);
      ASSERT_EQ(*recovered, root);
    }
    for (Version version = floor; version <= model.tip(); version = Next(version)) {
      ASSERT_NO_FATAL_FAILURE(ExpectVersion(driver.state(), model, version, floor));
    }
    ASSERT_NO_FATAL_FAILURE(ExpectTip(driver.state(), model));
  }
  const Result<Hash> verified = driver.state().Verify(model.tip());
  ASSERT_OK(verified);
  EXPECT_EQ(*verified, root);
}

}  // namespace tallyfold
