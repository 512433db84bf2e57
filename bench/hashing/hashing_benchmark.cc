// The cost of hashing on one core. The `each` column is the time for one node, message or leaf.

#include <benchmark/benchmark.h>
#include <hwy/targets.h>
#include <openssl/sha.h>

#include <algorithm>
#include <string>
#include <vector>

#include "base/check.h"
#include "each.h"
#include "merkle/accumulator.h"
#include "merkle/ics23.h"
#include "merkle/ledger_leaves.h"
#include "merkle/sha256_lanes.h"
#include "merkle/verify.h"

namespace tallyfold {
namespace {

EntryList Entries(std::size_t count, std::size_t value_bytes) {
  std::vector<std::pair<Hash, std::string>> keys;
  for (std::size_t i = 0; i < count; ++i) {
    std::string key = "a/account-" + std::to_string(i);
    keys.emplace_back(Sha256(key), key);
  }
  std::ranges::sort(keys);
  EntryList entries;
  for (const auto& [hash, key] : keys) entries.Add(hash, key, std::string(value_bytes, key.back()));
  return entries;
}

void NodeByOpenSslOneShot(benchmark::State& state) {
  const std::array<std::uint8_t, 65> node{};
  Hash out;
  TimeEach(state, 1, [&] { SHA256(node.data(), node.size(), out.bytes.data()); });
}
BENCHMARK(NodeByOpenSslOneShot);

void NodesOneByOne(benchmark::State& state) {
  const std::vector<Hash> children = Entries(2048, 0).key_hashes;
  std::vector<Hash> out(1024);
  TimeEach(state, out.size(), [&] {
    for (std::size_t i = 0; i < out.size(); ++i) {
      out[i] = InnerHash(children[2 * i], children[2 * i + 1]);
    }
  });
}
BENCHMARK(NodesOneByOne);

void NodesInLanes(benchmark::State& state) {
  std::vector<Hash> out(state.range(0));
  const std::vector<Hash> children = Entries(2 * out.size(), 0).key_hashes;
  TimeEach(state, out.size(), [&] { Sha256Nodes(kInnerTag, children, out); });
}
BENCHMARK(NodesInLanes)->Arg(4)->Arg(5)->Arg(16)->Arg(1024);

void NodesWithoutAvx512(benchmark::State& state) {
  hwy::DisableTargets(HWY_AVX3 | HWY_AVX3_DL);
  NodesInLanes(state);
  hwy::DisableTargets(0);
}
BENCHMARK(NodesWithoutAvx512)->Arg(1024);

void MessagesOneByOne(benchmark::State& state) {
  const ByteList messages = Entries(1024, state.range(0)).values;
  TimeEach(state, messages.size(), [&] {
    for (std::size_t i = 0; i < messages.size(); ++i) benchmark::DoNotOptimize(Sha256(messages[i]));
  });
}
BENCHMARK(MessagesOneByOne)->Arg(8)->Arg(200)->Arg(512);

void MessagesInLanes(benchmark::State& state) {
  const ByteList messages = Entries(1024, state.range(0)).values;
  std::vector<Hash> out(messages.size());
  TimeEach(state, out.size(), [&] { Sha256Many(messages, out); });
}
BENCHMARK(MessagesInLanes)->Arg(8)->Arg(200)->Arg(512);

// Each pass takes another run, so that the processor cannot learn one tree's branches.
void RootOfLeaves(benchmark::State& state) {
  const std::size_t depth = state.range(0);
  const std::vector<Hash> keys = Entries(1 << 18, 0).key_hashes;
  std::vector<LeafRun> runs;
  for (auto begin = keys.begin(); begin != keys.end();) {
    const Prefix prefix = Prefix::Of(*begin, depth);
    const auto end =
        std::find_if(begin, keys.end(), [&](const Hash& key) { return !prefix.Contains(key); });
    runs.push_back({{begin, end}, {begin, end}, depth});
    begin = end;
  }
  std::vector<Subtree> roots(runs.size());
  const std::size_t together = std::min<std::size_t>(state.range(1), runs.size());
  TimeEach(state, keys.size(), [&] {
    for (std::size_t i = 0; i + together <= runs.size(); i += together) {
      RootsOf(std::span(runs).subspan(i, together), std::span(roots).subspan(i, together));
    }
  });
}
BENCHMARK(RootOfLeaves)->ArgNames({"depth", "runs"})->Args({0, 1})->Args({13, 1})->Args({13, 64});

void VerifyChunkEntries(benchmark::State& state) {
  const Chunk chunk{.entries = Entries(50'000, state.range(0))};
  const Hash root = RootOf(chunk.entries, 0).hash;
  TimeEach(state, chunk.entries.size(), [&] { TF_CHECK(VerifyChunk(root, chunk).ok()); });
}
BENCHMARK(VerifyChunkEntries)->Arg(8)->Arg(512);

void AccumulateTransactions(benchmark::State& state) {
  const ByteList items = Entries(state.range(0), 45).values;
  const BlockRecords records{items, items, items, items};
  Frontier frontier;
  TimeEach(state, items.size(), [&] { frontier.Append(VersionLeafHashes({}, records)); });
}
BENCHMARK(AccumulateTransactions)->Arg(150)->Arg(2000);

void EncodeProof(benchmark::State& state) {
  const StateProof proof{.leaf = LeafProof{"a/alice", "12345678", Entries(27, 0).key_hashes}};
  TimeEach(state, 1, [&] { benchmark::DoNotOptimize(EncodeIcs23("a/alice", proof)); });
}
BENCHMARK(EncodeProof);

}  // namespace
}  // namespace tallyfold
