// Sealing on real threads, for the thread sanitizer.

#include <atomic>

#include "disk/memory_disk.h"
#include "faults/scenarios.h"

namespace tallyfold {
namespace {

using namespace std::chrono_literals;

bool MayBeRefused(const Status& status) {
  return status.code() == Code::kPruned || status.code() == Code::kNotReady;
}

Status CheckValues(const Engine& engine, const Model& model, Version version,
                   std::span<const std::string_view> keys) {
  TF_ASSIGN(const auto snapshot, engine.ReadAt(version));
  TF_ASSIGN(const std::vector<Value> values, snapshot->Get(keys));
  for (std::size_t i = 0; i < keys.size(); ++i) {
    EXPECT_TRUE(values[i] == model.Get(version, keys[i])) << keys[i] << " at " << Number(version);
  }
  const std::size_t chosen = Number(version) % keys.size();
  TF_ASSIGN(const auto changes, snapshot->History(keys[chosen], 1000));
  EXPECT_TRUE(values[chosen] == (changes.empty() ? Value() : changes.front().value));
  for (const auto& [at, value] : changes) EXPECT_TRUE(value == model.Get(at, keys[chosen]));
  return {};
}

// Whether it prunes, and whether it has a cold folder.
struct SealingOnThreads : testing::TestWithParam<std::tuple<bool, bool>> {};
INSTANTIATE_TEST_SUITE_P(Tiers, SealingOnThreads,
                         testing::Combine(testing::Bool(), testing::Bool()));

TEST_P(SealingOnThreads, ReadsRaceMergesDeletionsAndRollbacks) {
  constexpr std::uint64_t kVersions = 200;
  RandomHistory history({.key_count = 60, .max_transactions = 4, .large_value_bytes = 600});
  Model model(history.genesis());
  while (Number(model.tip()) < kVersions) model.Apply(history.NextBlock());
  std::vector<std::string> names = model.Keys();
  names.emplace_back("never written");
  const std::vector<std::string_view> keys(names.begin(), names.end());

  EngineOptions options;
  options.directory = CrashRig::kDirectory;
  options.memory_bytes = 32 << 20;
  options.threads = 3;
  options.tuning = Tuning::Tiny();
  options.tuning.logged_versions = 3;
  options.tuning.seal_interval_ms = 2;
  const auto [prunes, has_cold] = GetParam();
  if (prunes) options.retained_versions = 90;
  if (prunes == has_cold) options.tuning.pipeline_bytes = 64 << 10;
  const auto runtime = NewRealRuntime();
  const auto disk = NewMemoryDisk();
  if (has_cold) {
    options.cold_directory = "/cold";
    options.hot_versions = 10;
    ASSERT_OK(disk->CreateDirectory(options.cold_directory));
  }
  const auto engine = *Engine::Open(options, *disk, *runtime);
  ASSERT_OK(engine->Initialize(
      {.read = [&](const Prefix& prefix) { return ModelEntries(history.genesis(), prefix); }}));

  std::atomic<std::uint64_t> tip = 0;
  std::atomic<bool> done = false;
  std::vector<std::unique_ptr<Thread>> readers;
  for (const std::uint64_t seed : {1, 2}) {
    readers.push_back(runtime->Spawn("reader", [&, seed] {
      for (std::mt19937_64 random(seed); !done; runtime->Sleep(1ms)) {
        const Status read = CheckValues(*engine, model, Version{random() % (tip + 1)}, keys);
        EXPECT_TRUE(read.ok() || MayBeRefused(read)) << read.ToString();
      }
    }));
  }
  const auto commit_all = [&]() -> Status {
    while (tip < kVersions) {
      const Version version{tip + 1};
      TF_ASSIGN(const Header header, engine->Prepare(model.block(version).Executed()));
      TF_TRY(engine->Commit(header, ""));
      if (++tip % 9 == 0) {
        TF_TRY(engine->Prepare(model.block(Version{tip / 2}).Executed()).status());
        TF_TRY(tip % 27 == 0 ? engine->Reload() : engine->Abort());
      }
      while (tip % 5 == 0 && engine->statistics().sealed.point != version) runtime->Sleep(1ms);
    }
    while (engine->statistics().sealed.reads == 0) runtime->Sleep(1ms);
    while (has_cold && engine->statistics().sealed.cold_bytes == 0) runtime->Sleep(1ms);
    return {};
  };
  EXPECT_OK(commit_all());
  done = true;
}

TEST(SealingWorkerThreads, ABacklogRacesReadsCommitsAndRollbacks) {
  constexpr std::uint64_t kBacklog = 80;
  constexpr std::uint64_t kVersions = 90;
  const KeyValues genesis = {{"0", "genesis"}};
  Model model(genesis);
  while (Number(model.tip()) < kVersions) {
    TestBlock block;
    const std::string value = fmt::format("{:4000}", Number(model.tip()));
    for (std::uint64_t i = 0; i < 120; ++i) {
      block.AddTransaction({{std::to_string((7 * Number(model.tip()) + i) % 200), value}});
    }
    model.Apply(block);
  }
  const std::vector<std::string_view> keys = {"0", "77", "199", "never written"};

  EngineOptions options{.directory = CrashRig::kDirectory, .memory_bytes = 512 << 20, .threads = 8};
  options.tuning.segment_bytes = 1 << 20;
  options.tuning.seal_interval_ms = UINT32_MAX;
  const auto runtime = NewRealRuntime();
  const auto disk = NewMemoryDisk();
  // With this much memory, the backlog is too small to start the sealer.
  EngineOptions roomy = options;
  roomy.memory_bytes *= 2;
  auto engine = *Engine::Open(roomy, *disk, *runtime);
  ASSERT_OK(engine->Initialize(
      {.read = [&](const Prefix& prefix) { return ModelEntries(genesis, prefix); }}));
  Version tip{};
  const auto commit = [&]() -> Status {
    tip = Next(tip);
    TF_ASSIGN(const Header header, engine->Prepare(model.block(tip).Executed()));
    return engine->Commit(header, "");
  };
  while (Number(tip) < kBacklog) ASSERT_OK(commit());
  engine.reset();

  options.tuning.seal_interval_ms = 2;
  engine = *Engine::Open(options, *disk, *runtime);
  std::mt19937_64 random(1);
  std::size_t ranges = 0;
  for (CommitPoint point; point != Version{kVersions}; runtime->Sleep(1ms)) {
    ASSERT_OK(CheckValues(*engine, model, Version{random() % Number(tip)}, keys));
    if (point && tip < model.tip()) {
      ASSERT_OK(commit());
    }
    const CommitPoint before = std::exchange(point, engine->statistics().sealed.point);
    if (point != before && ++ranges == 2) {
      ASSERT_OK(engine->Reload());
    }
  }
  for (Version at{}; at <= tip; at = Next(at)) ASSERT_OK(CheckValues(*engine, model, at, keys));
  EXPECT_GT(engine->statistics().sealed.reads, 0);
  engine.reset();
  EXPECT_OK(VerifyDirectory(options, *disk, *runtime));
}

}  // namespace
}  // namespace tallyfold
