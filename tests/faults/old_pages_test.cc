// Pages that 0.3.2 wrote hold whole keys, and have no heat and no deltas. They are changed in
// place. Those of d26fc18 come from before the tree and the cache were rebuilt.
//
// Each fixture is the directory that its build left after the first kSavedVersions blocks below,
// one more that was never committed, and a power cut. Never remake it.

#include <zstd.h>

#include <fstream>
#include <iterator>

#include "base/coding.h"
#include "base/mix.h"
#include "disk/files.h"
#include "faults/scenarios.h"

namespace tallyfold {
namespace {

constexpr std::uint64_t kKeys = 600;
constexpr std::uint64_t kSavedVersions = 12;
constexpr Tuning kTuning{.segment_bytes = 8192, .bucket_keys = 8, .replay_bytes = 48 << 10};

// Between them these lengths gave every coding of an entry.
std::string KeyAt(std::uint64_t index) {
  return fmt::format("{:0{}}", index, std::array{10, 40, 66, 130, 200}[index % 5]);
}

std::string ValueOf(std::uint64_t dice) {
  return std::string(std::array{8, 8, 8, 0, 32, 40, 100}[dice % 7], 'a' + dice % 26);
}

KeyValues Genesis() {
  KeyValues genesis;
  for (std::uint64_t i = 0; i < kKeys; ++i) genesis[KeyAt(i)] = ValueOf(Mix(i));
  return genesis;
}

// Changes, deletes and inserts. Half of them are among a few keys.
TestBlock BlockAt(std::uint64_t version) {
  TestBlock block{.hash = ModelSha256(std::to_string(version))};
  for (std::uint64_t i = 0; i < 40; ++i) {
    const std::uint64_t dice = Mix(version << 16 | i);
    const std::string key = KeyAt(dice % (i % 2 == 0 ? 30 : 2 * kKeys));
    const std::string value = ValueOf(Mix(dice));
    block.AddTransaction({i % 9 == 8 ? Write{key, std::nullopt} : Write{key, value}});
  }
  return block;
}

Status Install(CrashRig& rig, std::uint64_t memory_bytes, std::string_view writer = "0.3.2") {
  std::ifstream file(fmt::format(TALLYFOLD_FIXTURES "/pages-{}.zst", writer), std::ios::binary);
  const std::string packed(std::istreambuf_iterator<char>(file), {});
  std::string plain(ZSTD_getFrameContentSize(packed.data(), packed.size()), '\0');
  TF_CHECK(ZSTD_decompress(plain.data(), plain.size(), packed.data(), packed.size()) ==
           plain.size());
  for (Reader reader(plain); !reader.done();) {
    const std::string path(reader.ReadBytes());
    TF_TRY(CreateDirectories(rig.files(), ParentOf(path)));
    TF_TRY(WriteRawFile(rig.files(), path, reader.ReadBytes()));
  }
  EngineOptions& options = rig.engine_options();
  options.tuning = kTuning;
  options.memory_bytes = memory_bytes;
  Model model(Genesis(), options.ledger, options.validators);
  for (std::uint64_t version = 1; version <= kSavedVersions; ++version)
    model.Apply(BlockAt(version));
  rig.Expect(model, model.tip(), /*acknowledged=*/true);
  return {};
}

Status GoOn(CrashRig& rig, std::size_t versions) {
  TF_TRY(rig.Recover());
  for (; versions > 0; --versions) TF_TRY(rig.Commit(BlockAt(100 + Number(rig.model().tip()))));
  rig.Settle();
  return {};
}

// The frames are not compared with a new node's, since a split logs its bucket as it was coded.
void ExpectWhole(CrashRig& rig) {
  if (!rig.disk().down()) rig.disk().ClearFaults();
  ASSERT_OK(GoOn(rig, 1));
  ExpectSnapshotMatches(**rig.engine().ReadAt(rig.model().tip()), rig.model());
  ExpectSnapshotMatches(**rig.engine().ReadAt(Version{kSavedVersions / 2}), rig.model());
  rig.CutPower();
  EXPECT_OK(VerifyDirectory(rig.engine_options(), rig.disk(), rig.runtime()));
}

// The second is too little to cache the buckets.
constexpr std::array<std::uint64_t, 2> kMemories{32 << 20, 128 << 10};

class OldPages : public SweepTest {};
INSTANTIATE_TEST_SUITE_P(Sweep, OldPages, AllSlices());

TEST_P(OldPages, PowerCutInTheFirstStartAndItsCommits) {
  RunSweep({.fault = {.kind = Fault::Kind::kPowerCut, .operations = Operations::kChanges},
            .before = [](CrashRig& rig) { return Install(rig, kMemories[1]); },
            .during = [](CrashRig& rig) { return GoOn(rig, 2); },
            .after = ExpectWhole});
}

TEST_P(OldPages, PowerCutInTheFirstStartOfTheRebuiltTree) {
  RunSweep({.fault = {.kind = Fault::Kind::kPowerCut, .operations = Operations::kChanges},
            .before = [](CrashRig& rig) { return Install(rig, kMemories[1], "d26fc18"); },
            .during = [](CrashRig& rig) { return GoOn(rig, 1); },
            .after = ExpectWhole});
}

TEST(OldPage, TheRebuiltTreeWritesTheVerySameFrames) {
  CrashRig::Run({}, [](CrashRig& rig) {
    ASSERT_OK(Install(rig, kMemories[1], "d26fc18"));
    rig.RecoverAndCheck();
  });
}

TEST(OldPage, EveryVersionReadsTheSameAsTheKeysAreRewritten) {
  for (const std::uint64_t memory_bytes : kMemories) {
    CrashRig::Run({}, [&](CrashRig& rig) {
      ASSERT_OK(Install(rig, memory_bytes));
      for (int round = 0; round < 6; ++round) {
        ASSERT_OK(GoOn(rig, 7));
        rig.CutPower();
      }
      ASSERT_OK(rig.Recover());
      ExpectEngineMatches(rig.engine(), rig.model());
      ExpectWhole(rig);
    });
  }
}

// What is made again is in today's coding, so a log that had splits ends elsewhere than it did.
TEST(OldPage, WhatIsLostAfterTheUpgradeIsMadeAgain) {
  for (const std::string_view lost : {"/pages_", "/tree_", ".log"}) {
    CrashRig::Run({.damages_files = true}, [&](CrashRig& rig) {
      ASSERT_OK(Install(rig, kMemories[0]));
      ASSERT_OK(GoOn(rig, 5));
      rig.Stop();
      for (const auto& [path, bytes] : rig.Image()) {
        const bool is_of_state = path.find("/state_") != path.npos || lost == "/tree_";
        if (!is_of_state || path.find(lost) == path.npos) continue;
        ASSERT_OK(rig.files().Remove(path));
      }
      ASSERT_OK(rig.Recover());
      ExpectEngineMatches(rig.engine(), rig.model());
      ExpectWhole(rig);
    });
  }
}

}  // namespace
}  // namespace tallyfold
