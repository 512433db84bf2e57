// Bad sectors of the state are mended with no recovery, beside commits, sealing and pruning.

#include <gmock/gmock.h>

#include "base/aligned_buffer.h"
#include "disk/files.h"
#include "faults/scenarios.h"
#include "support/sampling.h"

namespace tallyfold {
namespace {

using namespace std::chrono_literals;
using testing::IsEmpty;

struct Target {
  std::string_view store;
  std::string_view part;
};
constexpr Target kChangeLog{"state_03", ".log"};
constexpr Target kMerkleLog{"merkle", ".log"};
constexpr Target kCheckpoint{"merkle", "tree_05"};
constexpr Target kBase{"state_09", "base_"};
constexpr Target kPages{"state_07", "pages_"};

RigOptions Options(std::uint64_t seed) {
  return {.seed = seed,
          .history = {.key_count = 200,
                      .genesis_keys = 100,
                      .max_transactions = 12,
                      .large_value_bytes = 3000},
          .damages_files = true};
}

std::vector<std::string> PathsOf(CrashRig& rig, const Target& target) {
  return PathsWith(rig, target.part, PathOf(target.store));
}

// In the file that the engine has open. It passes over what has been punched out.
void SpoilPage(CrashRig& rig, const std::string& path, std::uint64_t page) {
  std::string bytes = *ReadRawFile(rig.files(), path);
  ASSERT_LT(page * kPageBytes, bytes.size());
  for (std::size_t at = page * kPageBytes; at < std::min(bytes.size(), (page + 1) * kPageBytes);
       ++at)
    bytes[at] = static_cast<char>(bytes[at] == 0 ? 0 : bytes[at] ^ 0x55);
  ASSERT_OK(WriteRawFile(rig.files(), path, bytes));
}

std::uint64_t PagesOf(CrashRig& rig, const std::string& path) {
  return RoundUp(ReadRawFile(rig.files(), path)->size(), kPageBytes) / kPageBytes;
}

void SpoilAnyPage(CrashRig& rig, const Target& target, std::mt19937_64& random) {
  const std::vector<std::string> paths = PathsOf(rig, target);
  ASSERT_FALSE(paths.empty());
  const std::string& path = paths[random() % paths.size()];
  SpoilPage(rig, path, random() % PagesOf(rig, path));
}

// Spoils more of its largest file than parity gives.
void SpoilBase(CrashRig& rig, std::uint64_t first_page = 0) {
  const std::string path =
      std::ranges::max(PathsOf(rig, kBase), {}, std::bind_front(PagesOf, std::ref(rig)));
  for (std::uint64_t page = first_page; page < std::min(first_page + 3, PagesOf(rig, path)); ++page)
    SpoilPage(rig, path, page);
}

bool ReadsBackWhole(CrashRig& rig) {
  ReadBackProgress progress = *rig.engine().ReadBack(0);
  while (progress.stage == ReadBackProgress::Stage::kUnderWay) {
    rig.runtime().Sleep(100ms);
    progress = *rig.engine().ReadBack(progress.ticket);
  }
  return progress.stage == ReadBackProgress::Stage::kWhole;
}

// Answers from the model, for the versions from its floor on.
class ModelPeer final : public RepairSource {
 public:
  explicit ModelPeer(CrashRig& rig) : rig_(rig) {}

  Result<VersionRecords> FetchRecords(Version /*version*/) override {
    return Status(Code::kUnavailable, "the peer has no records");
  }
  Result<EntryList> FetchEntries(const Header& header, const Prefix& prefix) override {
    rig_.runtime().Sleep(5ms);
    if (is_silent) return Status(Code::kUnavailable, "the peer is silent");
    if (header.version < floor) return Status(Code::kPruned, "the peer has pruned it");
    EntryList entries = ModelEntries(rig_.model().StateAt(header.version), prefix);
    fetched_keys += entries.size();
    return entries;
  }

  Version floor{};
  bool is_silent = false;
  std::size_t fetched_keys = 0;

 private:
  CrashRig& rig_;
};

// A read-back ends at the first damage that it meets.
void MendAll(CrashRig& rig, RepairSource* peer = nullptr) {
  for (int round = 0; !ReadsBackWhole(rig); ++round) {
    ASSERT_LT(round, 20) << rig.engine().statistics().damage.front().cause;
    const Status mended = rig.engine().RepairBesideCommits(peer);
    if (mended.code() != Code::kUnavailable) {
      ASSERT_OK(mended);
    }
  }
}

void ExpectWholeWithNoRecovery(CrashRig& rig, std::uint64_t recoveries = 1) {
  EXPECT_THAT(rig.engine().statistics().damage, IsEmpty());
  EXPECT_EQ(rig.engine().statistics().recoveries, recoveries);
  rig.CutPower();
  EXPECT_OK(VerifyDirectory(rig.engine_options(), rig.files(), rig.runtime()));
  ASSERT_OK(rig.Recover());
  EXPECT_EQ(rig.engine().statistics().repairs, 0);
  EXPECT_OK(rig.Commit(WideBlock("gives the model's root")));
}

// Every shard then has pages and a checkpoint.
Status Boot(CrashRig& rig, std::size_t versions) {
  TF_TRY(rig.Boot(versions));
  TF_TRY(rig.Commit(WideBlock("changes every shard")));
  EXPECT_TRUE(ReadsBackWhole(rig));
  rig.Settle();
  return {};
}

TEST(LiveMending, EveryPageOfALogIsReadThroughAndPutBack) {
  for (const std::size_t sector_bytes : {512, 4096}) {
    CrashRig::Run({.sector_bytes = sector_bytes, .damages_files = true}, [](CrashRig& rig) {
      rig.engine_options().tuning.seal_interval_ms = UINT32_MAX;
      ASSERT_OK(Boot(rig, 6));
      for (const Target& target : {kChangeLog, kMerkleLog}) {
        for (const std::string& path : PathsOf(rig, target)) {
          const std::string whole = *ReadRawFile(rig.files(), path);
          for (std::uint64_t page = 0; page < PagesOf(rig, path); ++page) {
            SCOPED_TRACE(fmt::format("page {} of {}", page, path));
            SpoilPage(rig, path, page);
            ExpectEngineMatches(rig.engine(), rig.model());
            ASSERT_NO_FATAL_FAILURE(MendAll(rig));
            ASSERT_TRUE(*ReadRawFile(rig.files(), path) == whole);
          }
        }
      }
      ExpectWholeWithNoRecovery(rig);
    });
  }
}

TEST(LiveMending, TheMerkleLogAndACheckpointNeedNoParity) {
  CrashRig::Run(Options(2), [](CrashRig& rig) {
    rig.engine_options().tuning.seal_interval_ms = UINT32_MAX;
    rig.engine_options().tuning.segment_bytes = 1 << 20;
    ASSERT_OK(Boot(rig, 80));
    rig.Stop();
    ASSERT_OK(rig.Open());
    for (const std::uint64_t page : {2, 3, 10})
      SpoilPage(rig, PathsOf(rig, kMerkleLog).front(), page);
    for (const std::string& path : PathsOf(rig, kCheckpoint)) SpoilPage(rig, path, 0);
    ASSERT_NO_FATAL_FAILURE(MendAll(rig));
    ExpectWholeWithNoRecovery(rig);
  });
}

TEST(LiveMending, TheScrubCoversTheLogsOfAnEarlierRunFirst) {
  CrashRig::Run(Options(2), [](CrashRig& rig) {
    rig.engine_options().tuning.seal_interval_ms = UINT32_MAX;
    ASSERT_OK(Boot(rig, 20));
    rig.Stop();
    rig.engine_options().scrub_bytes_per_second = 4 << 20;
    ASSERT_OK(rig.Open());
    while (rig.engine().statistics().scrub.checked_bytes == 0) rig.runtime().Sleep(10ms);
    SpoilPage(rig, PathsOf(rig, kChangeLog).front(), 1);
    ASSERT_NO_FATAL_FAILURE(MendAll(rig));
    ExpectWholeWithNoRecovery(rig);
  });
}

TEST(LiveMending, AChangeLogBeyondItsParityIsLeftForARepair) {
  CrashRig::Run(Options(2), [](CrashRig& rig) {
    rig.engine_options().tuning.seal_interval_ms = UINT32_MAX;
    rig.engine_options().tuning.segment_bytes = 1 << 20;
    ASSERT_OK(Boot(rig, 40));
    rig.Stop();
    SpoilPage(rig, PathsOf(rig, kChangeLog).front(), 2);

    ASSERT_OK(rig.Open());
    ASSERT_FALSE(ReadsBackWhole(rig));
    const DiskImage before = rig.Image(PathOf(kChangeLog.store));
    ASSERT_OK(rig.engine().RepairBesideCommits(nullptr));
    EXPECT_TRUE(rig.Image(PathOf(kChangeLog.store)) == before);
    EXPECT_EQ(rig.engine().statistics().damage.size(), 1);
    ASSERT_OK(rig.engine().Repair(nullptr));
    ExpectWholeWithNoRecovery(rig, 2);
  });
}

TEST(LostValues, ALargeOneIsOnTheMapUntilItIsReplaced) {
  CrashRig::Run(Options(2), [](CrashRig& rig) {
    rig.engine_options().tuning.seal_interval_ms = UINT32_MAX;
    rig.engine_options().tuning.segment_bytes = 1 << 20;
    rig.engine_options().await_repair = true;
    ASSERT_OK(rig.Boot());
    std::mt19937_64 random(1);
    std::string noise(1000, '\0');
    for (char& byte : noise) byte = static_cast<char>(random());
    ASSERT_OK(rig.Commit(WideBlock(noise, 400)));
    for (int version = 2; version <= 5; ++version) ASSERT_OK(rig.Commit(WideBlock("", 0)));
    ASSERT_TRUE(ReadsBackWhole(rig));
    rig.Stop();
    SpoilPage(rig, PathsOf(rig, kChangeLog).front(), 3);
    SpoilPage(rig, PathsOf(rig, {"write_sets", ".log"}).front(), 1);
    rig.engine_options().scrub_bytes_per_second = 16 << 20;
    ASSERT_OK(rig.Open());
    rig.runtime().Sleep(1min);
    ASSERT_FALSE(rig.engine().Repair(nullptr).ok());
    const auto is_whole = [&](std::uint64_t version) {
      rig.runtime().Sleep(1min);
      return !rig.engine().statistics().map().HoleIn({Version{version}, Version{version}});
    };
    EXPECT_FALSE(is_whole(5));
    ASSERT_OK(rig.Commit(WideBlock("replaces them", 400)));
    EXPECT_FALSE(is_whole(5));
    EXPECT_TRUE(is_whole(6));
  });
}

TEST(LiveMending, ACheckpointWaitsForACommitThatIsStalled) {
  CrashRig::Run(Options(3), [](CrashRig& rig) {
    ASSERT_OK(Boot(rig, 10));
    SpoilPage(rig, PathsOf(rig, kCheckpoint).back(), 0);
    ASSERT_FALSE(ReadsBackWhole(rig));
    ASSERT_OK(rig.Prepare(WideBlock("awaits its certificate")));
    EXPECT_TRUE(HasCode(rig.engine().RepairBesideCommits(nullptr), Code::kUnavailable));
    EXPECT_EQ(rig.engine().statistics().damage.size(), 1);
    ASSERT_OK(rig.Commit(Version{12}));
    ASSERT_OK(rig.engine().RepairBesideCommits(nullptr));
    ExpectWholeWithNoRecovery(rig);
  });
}

TEST(LiveMending, AllOfAShardsPagesComeBackThoughNothingIsSealed) {
  RigOptions options = Options(4);
  options.history.key_count = options.history.genesis_keys = 6000;
  options.history.large_value_bytes = 100;
  CrashRig::Run(options, [](CrashRig& rig) {
    rig.engine_options().tuning.seal_interval_ms = UINT32_MAX;
    ASSERT_OK(Boot(rig, 60));
    rig.Stop();
    ASSERT_OK(rig.Open());
    for (const std::string& path : PathsOf(rig, kPages)) {
      for (std::uint64_t page = 0; page < PagesOf(rig, path); ++page) SpoilPage(rig, path, page);
    }
    // Each read meets one bucket, until the engine wants the rest searched.
    const auto snapshot = *rig.engine().ReadAt(*rig.acknowledged());
    for (const auto& [key, value] : rig.model().StateAt(*rig.acknowledged())) {
      if (!rig.engine().statistics().damage.empty()) break;
      ASSERT_THAT(*snapshot->Get(std::array<std::string_view, 1>{key}),
                  testing::ElementsAre(value));
    }
    ASSERT_FALSE(rig.engine().statistics().damage.empty());
    ASSERT_NO_FATAL_FAILURE(MendAll(rig));
    ExpectWholeWithNoRecovery(rig);
  });
}

// A start reads no image, so only memory that has them all can replace one beside commits.
TEST(LiveMending, AnImageOfARegionNeedsARecoveryOnlyIfMemoryLacksIt) {
  for (const bool is_in_memory : {true, false}) {
    RigOptions options = Options(4);
    options.history.key_count = options.history.genesis_keys = 9000;
    options.history.large_value_bytes = 100;
    CrashRig::Run(options, [&](CrashRig& rig) {
      ASSERT_OK(Boot(rig, 3));
      if (!is_in_memory) rig.Stop();
      const std::vector<std::string> paths = PathsOf(rig, {"merkle", "tree_05_regions_"});
      ASSERT_FALSE(paths.empty());
      for (const std::string& path : paths) SpoilPage(rig, path, 0);
      if (is_in_memory) {
        ASSERT_NO_FATAL_FAILURE(MendAll(rig));
        return ExpectWholeWithNoRecovery(rig);
      }
      ASSERT_OK(rig.Open());
      ASSERT_EQ(rig.engine().statistics().repairs, 0);
      ASSERT_FALSE(ReadsBackWhole(rig));
      ASSERT_OK(rig.engine().RepairBesideCommits(nullptr));
      ASSERT_FALSE(rig.engine().statistics().damage.empty());
      ASSERT_OK(rig.engine().Repair(nullptr));
      EXPECT_TRUE(ReadsBackWhole(rig));
      EXPECT_OK(rig.Commit(WideBlock("gives the model's root")));
    });
  }
}

constexpr std::size_t kLargeBaseKeys = 8000;

// It is left with a base of version 0, and a floor that is far above that.
Status BootWithOldBase(CrashRig& rig, bool seals = false) {
  KeyValues genesis;
  for (std::size_t i = 0; i < kLargeBaseKeys; ++i)
    genesis[fmt::format("cold {}", i)] = std::string(300, 'v');
  rig.SetGenesis(genesis);
  rig.engine_options().retained_versions = 10;
  rig.engine_options().tuning.segment_bytes = 64 << 20;
  TF_TRY(Boot(rig, 4));
  for (int version = 0; version < 12; ++version) {
    TF_TRY(rig.Commit(WideBlock("", 0)));
    if (seals) TF_TRY(rig.engine().Compact());
  }
  rig.runtime().Sleep(10s);
  EXPECT_GT(rig.engine().floor(), Version{5});
  return {};
}

TEST(LiveMending, OnlyTheLostKeysOfABaseAreFetchedThoughThePeerHasPrunedTheFloor) {
  CrashRig::Run(Options(5), [](CrashRig& rig) {
    ASSERT_OK(BootWithOldBase(rig));
    SpoilBase(rig, 4);
    ASSERT_FALSE(ReadsBackWhole(rig));
    ModelPeer peer(rig);
    peer.is_silent = true;
    EXPECT_TRUE(HasCode(rig.engine().RepairBesideCommits(&peer), Code::kUnavailable));
    ASSERT_OK(rig.Commit(WideBlock("", 0)));
    EXPECT_EQ(rig.engine().statistics().damage.size(), 1);

    peer.is_silent = false;
    peer.floor = Version{Number(*rig.engine().floor()) + 5};
    ASSERT_NO_FATAL_FAILURE(MendAll(rig, &peer));
    EXPECT_GT(peer.fetched_keys, 0);
    EXPECT_LT(peer.fetched_keys, kLargeBaseKeys / kShardCount / 2);
    ExpectWholeWithNoRecovery(rig);
  });
}

TEST(LiveMending, ALaterVersionIsNotTakenForTheFloorIfItsKeysDiffer) {
  for (const bool is_sealed : {false, true}) {
    CrashRig::Run(Options(5), [&](CrashRig& rig) {
      rig.engine_options().tuning.logged_versions = 0;
      rig.engine_options().tuning.seal_interval_ms = UINT32_MAX;
      ASSERT_OK(BootWithOldBase(rig, is_sealed));
      TestBlock block{.hash = ModelSha256("adds keys everywhere")};
      for (int i = 0; i < 3000; ++i) {
        const std::string key = fmt::format("new {}", i);
        block.AddTransaction({{key, "v"}}, key, "ok", "");
      }
      ASSERT_OK(rig.Commit(block));
      ModelPeer peer(rig);
      peer.floor = *rig.acknowledged();
      ASSERT_OK(rig.Commit(WideBlock("", 0)));
      if (is_sealed) {
        ASSERT_OK(rig.engine().Compact());
        ASSERT_GT(rig.engine().statistics().sealed.horizon, peer.floor);
      }
      SpoilBase(rig, 4);
      ASSERT_FALSE(ReadsBackWhole(rig));
      EXPECT_TRUE(HasCode(rig.engine().RepairBesideCommits(&peer), Code::kPruned));
      peer.floor = Version{0};
      ASSERT_NO_FATAL_FAILURE(MendAll(rig, &peer));
      ExpectWholeWithNoRecovery(rig);
    });
  }
}

struct LiveMendingRaces : testing::TestWithParam<std::uint64_t> {};
INSTANTIATE_TEST_SUITE_P(Seeds, LiveMendingRaces,
                         testing::Range<std::uint64_t>(0, kSamplesLongSweeps ? 3 : 12));

TEST_P(LiveMendingRaces, CommitsSealingAndPruning) {
  RigOptions options = Options(GetParam() + ExtraSeed());
  options.sector_bytes = GetParam() % 2 == 0 ? 512 : 4096;
  if (GetParam() % 3 == 1) options.retained_versions = 15;
  options.cuts_logs = GetParam() % 3 != 0;
  CrashRig::Run(options, [&](CrashRig& rig) {
    std::mt19937_64 random(options.seed);
    ASSERT_OK(Boot(rig, 10));
    std::uint64_t recoveries = 1;
    for (int round = 0; round < 8 && !HasFailure(); ++round) {
      for (const Target& target : {kChangeLog, kMerkleLog, kCheckpoint, kPages})
        SpoilAnyPage(rig, target, random);
      if (round % 2 == 1) SpoilBase(rig);
      ModelPeer peer(rig);
      auto mender = rig.runtime().Spawn("mend", [&] { MendAll(rig, &peer); });
      EXPECT_OK(PipelinedCommits(1 + random() % 8)(rig));
      mender.reset();
      MendAll(rig, &peer);
      if (round % 4 != 3) continue;
      ExpectEngineMatches(rig.engine(), rig.model());
      ASSERT_OK(rig.Prepare(WideBlock("dropped")));
      ASSERT_OK(rig.Recover());
      ++recoveries;
      ASSERT_TRUE(ReadsBackWhole(rig));
    }
    ExpectWholeWithNoRecovery(rig, recoveries);
  });
}

struct LiveMendingSweep : SweepTest {
  static Status Damage(CrashRig& rig) {
    rig.engine_options().tuning.segment_bytes = 1 << 20;
    rig.engine_options().tuning.seal_interval_ms = UINT32_MAX;
    TF_TRY(Boot(rig, 24));
    rig.Stop();
    SpoilPage(rig, PathsOf(rig, kMerkleLog).front(), 2);
    rig.engine_options().scrub_bytes_per_second = 16 << 20;
    TF_TRY(rig.Open());
    TF_TRY(rig.Commit(WideBlock("has parity")));
    rig.Settle();
    // The damage is in the segment that commits append to.
    const std::string log = PathsOf(rig, kChangeLog).back();
    SpoilPage(rig, log, PagesOf(rig, log) - 2);
    SpoilPage(rig, PathsOf(rig, kCheckpoint).back(), 0);
    SpoilBase(rig);
    return {};
  }

  static void Run(Fault::Kind kind) {
    if ((kind != Fault::Kind::kPowerCut || GetParam() > 0) && kSamplesLongSweeps) {
      GTEST_SKIP() << "The build without sanitizers runs the whole sweep.";
    }
    RunSweep({.rig = {.seed = 5, .damages_files = true},
              .fault = {.kind = kind},
              .before = [](CrashRig& rig) -> Status {
                TF_TRY(Damage(rig));
                rig.runtime().Sleep(1min);
                EXPECT_EQ(rig.engine().statistics().damage.size(), 4);
                return {};
              },
              .during = [](CrashRig& rig) -> Status {
                Status mended;
                ModelPeer peer(rig);
                auto mender = rig.runtime().Spawn(
                    "mend", [&] { mended = rig.engine().RepairBesideCommits(&peer); });
                const Status committed = rig.CommitBlocks(1);
                mender.reset();
                TF_TRY(mended);
                TF_TRY(committed);
                EXPECT_THAT(rig.engine().statistics().damage, IsEmpty());
                // What has been reported as mended is durable.
                if (rig.disk().tally().struck == 0) {
                  rig.CutPower();
                  EXPECT_OK(VerifyDirectory(rig.engine_options(), rig.files(), rig.runtime()));
                }
                return {};
              },
              .after =
                  [](CrashRig& rig) {
                    if (!rig.disk().down()) rig.disk().ClearFaults();
                    ASSERT_OK(rig.Recover());
                    ModelPeer peer(rig);
                    // A crash forgets the damage that no repair has noted yet.
                    for (int pass = 0; pass < 4 && !ReadsBackWhole(rig); ++pass)
                      ASSERT_OK(rig.engine().Repair(&peer));
                    rig.CutPower();
                    rig.RecoverAndCheck();
                  }});
  }
};

INSTANTIATE_TEST_SUITE_P(Sweep, LiveMendingSweep, AllSlices());
TEST_P(LiveMendingSweep, PowerCuts) { Run(Fault::Kind::kPowerCut); }
TEST_P(LiveMendingSweep, Kills) { Run(Fault::Kind::kKill); }
TEST_P(LiveMendingSweep, Failures) { Run(Fault::Kind::kFail); }

}  // namespace
}  // namespace tallyfold
