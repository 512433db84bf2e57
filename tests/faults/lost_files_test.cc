// Files that are removed, replaced, moved or unreadable, and resources that run short.

#include <gmock/gmock.h>

#include <set>

#include "disk/files.h"
#include "disk/forwarding_disk.h"
#include "disk/memory_disk.h"
#include "faults/scenarios.h"

namespace tallyfold {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kVersions = 12;
const RigOptions kDamaging{.seed = 5, .damages_files = true};

// The first of the engine's files whose path holds `text`, or the last.
std::string FileLike(CrashRig& rig, std::string_view text, bool last = false) {
  std::vector<std::string> paths = *ListFiles(rig.files(), CrashRig::kDirectory);
  std::erase_if(paths, [&](const std::string& path) { return path.find(text) == path.npos; });
  TF_CHECK(!paths.empty());
  return last ? paths.back() : paths.front();
}

// Restarts, repairs from a peer, and checks the result.
void MendAndCheck(CrashRig& rig) {
  CrashRig peer(rig.runtime(), rig.options());
  ASSERT_OK(Follow(peer, rig.model(), *rig.acknowledged()));
  HealthyPeer source(peer);
  rig.Kill();
  rig.engine_options().await_repair = true;
  ASSERT_OK(rig.Open());
  ASSERT_OK(rig.engine().Repair(&source));
  rig.RecoverAndCheck();
}

class LostFile : public testing::TestWithParam<const char*> {};
INSTANTIATE_TEST_SUITE_P(Files, LostFile,
                         testing::Values("marker.1", "events/0", "state_03/0", "state_03/base_0",
                                         "state_03/base_index", "/pages_", "/tree_"));

TEST_P(LostFile, IsNoticedByAnIdleEngine) {
  for (const bool replaced : {false, true}) {
    CrashRig::Run(kDamaging, [&](CrashRig& rig) {
      ASSERT_OK(Booted(kVersions)(rig));
      rig.Stop();
      ASSERT_OK(rig.Open());
      rig.Settle();
      ASSERT_OK(rig.engine().statistics().error);

      const std::string path = FileLike(rig, GetParam());
      const std::string bytes = *ReadRawFile(rig.files(), path);
      ASSERT_OK(rig.files().Remove(path));
      if (replaced) {
        ASSERT_OK(WriteRawFile(rig.files(), path, bytes));
      }
      rig.runtime().Sleep(2s);
      EXPECT_EQ(rig.engine().statistics().error.location().file, path);
      if (replaced) return rig.RecoverAndCheck();
      MendAndCheck(rig);
    });
  }
}

TEST(LostFiles, NoCommitRestsOnOne) {
  for (const char* name : {"marker.0", "marker.1", "metadata/0"}) {
    CrashRig::Run(kDamaging, [&](CrashRig& rig) {
      rig.engine_options().tuning.segment_bytes = 1 << 20;
      ASSERT_OK(Booted(2)(rig));
      ASSERT_OK(rig.files().Remove(FileLike(rig, name)));
      EXPECT_TRUE(HasCode(rig.CommitBlocks(1), Code::kIo)) << name;
      ASSERT_OK(rig.Recover());
    });
  }
}

TEST(LostFiles, ARunningEngineKeepsItsCommitPointWithoutItsMarker) {
  for (const bool older : {false, true}) {
    CrashRig::Run(kDamaging, [&](CrashRig& rig) {
      ASSERT_OK(rig.Boot(2));
      const std::string old_marker = *ReadRawFile(rig.files(), PathOf("marker.0"));
      ASSERT_OK(Commits(2)(rig));
      for (const char* name : {"marker.0", "marker.1"}) {
        ASSERT_OK(rig.files().Remove(PathOf(name)));
        if (older) {
          ASSERT_OK(WriteRawFile(rig.files(), PathOf(name), old_marker));
        }
      }
      rig.RecoverAndCheck();
    });
  }
}

TEST(LostFiles, NothingIsWrittenUnderTheMountPointOfAVolumeThatHasGone) {
  CrashRig::Run(kDamaging, [](CrashRig& rig) {
    ASSERT_OK(Booted(2)(rig));
    ASSERT_OK(rig.files().Rename(CrashRig::kDirectory, "/away"));
    ASSERT_OK(rig.files().CreateDirectory(CrashRig::kDirectory));
    EXPECT_FALSE(rig.CommitBlocks(1).ok());
    EXPECT_TRUE(HasCode(rig.engine().Abort(), Code::kNotFound));
    rig.Settle();
    EXPECT_TRUE(rig.files().List(CrashRig::kDirectory)->empty());
  });
}

TEST(LostFiles, AFolderThatGoesDuringARepairIsNoLostVolume) {
  CrashRig::Run(kDamaging, [](CrashRig& rig) {
    ASSERT_OK(Booted(2)(rig));
    const auto remove = [&] { ASSERT_OK(RemoveAll(rig.files(), PathOf("metadata"))); };
    remove();
    rig.observe = [&](Operations operation, const std::string& path) {
      if (operation == Operations::kCreate && path.starts_with(PathOf("metadata/"))) remove();
    };
    EXPECT_TRUE(HasCode(rig.engine().Abort(), Code::kIo));
    rig.observe = nullptr;
    rig.RecoverAndCheck();
  });
}

// A file of holes frees as little as one whose blocks a copy shares.
TEST(LostFiles, AReserveThatWouldFreeNothingIsMadeAgain) {
  CrashRig::Run({}, [](CrashRig& rig) {
    const auto open = [&] { return *rig.files().Open(PathOf("reserve"), OpenMode::kWrite); };
    ASSERT_OK(Booted(1)(rig));
    const std::uint64_t size = *open()->Size();
    for (const bool running : {true, false}) {
      if (!running) rig.Stop();
      ASSERT_OK(open()->Truncate(0));
      ASSERT_OK(open()->Truncate(size));
      if (!running) {
        ASSERT_OK(rig.Open());
      }
      rig.runtime().Sleep(2s);
      EXPECT_EQ(*open()->OwnedBytes(), size);
      EXPECT_OK(rig.engine().statistics().error);
    }
  });
}

// Opens with a quick scrub, and repairs until that finds nothing. Returns the first that it found.
std::vector<Damage> ScrubAndRepair(CrashRig& rig, RepairSource& source) {
  rig.engine_options().await_repair = true;
  rig.engine_options().scrub_bytes_per_second = 128 << 20;
  EXPECT_OK(rig.Open());
  std::vector<Damage> first;
  for (int repairs = 0; rig.is_open(); ++repairs) {
    rig.runtime().Sleep(3s);
    const EngineStatistics statistics = rig.engine().statistics();
    EXPECT_OK(rig.engine().phase() == Phase::kDamaged ? Status() : statistics.error);
    if (statistics.damage.empty()) break;
    if (first.empty()) first = statistics.damage;
    if (repairs == 3 || !HasCode(rig.engine().Repair(&source), Code::kOk)) {
      ADD_FAILURE() << statistics.damage.front().cause;
      break;
    }
  }
  rig.engine_options().scrub_bytes_per_second = 0;
  return first;
}

class UnreadableSector : public testing::TestWithParam<std::tuple<const char*, std::size_t>> {};
INSTANTIATE_TEST_SUITE_P(
    Files, UnreadableSector,
    testing::Combine(testing::Values("events/0", "metadata/0", "merkle/0", "state_03/0",
                                     "state_03/base_0", "state_03/base_index", "/pages_", "/tree_"),
                     testing::Values(512, 4096)));

TEST_P(UnreadableSector, IsMendedLikeAFlippedBit) {
  const auto [name, sector_bytes] = GetParam();
  RigOptions options = kDamaging;
  options.sector_bytes = sector_bytes;
  for (const std::uint64_t eighths : {0, 5}) {
    CrashRig::Run(options, [&, name = name](CrashRig& rig) {
      ASSERT_OK(rig.Boot(kVersions));
      rig.Stop();
      CrashRig peer(rig.runtime(), rig.options());
      ASSERT_OK(Follow(peer, rig.model(), Version{kVersions}));
      HealthyPeer source(peer);
      const std::string path = FileLike(rig, name, /*last=*/true);
      rig.disk().Inject(BadSector(path, ReadRawFile(rig.files(), path)->size() * eighths / 8));

      ScrubAndRepair(rig, source);
      // The sector is still bad unless the repair has written it, or it holds nothing of use.
      rig.CheckContents();
      EXPECT_OK(VerifyDirectory(rig.engine_options(), rig.disk(), rig.runtime()));
      rig.RecoverAndCheck();
    });
  }
}

TEST(Damage, NamesItsStoreFileAndRange) {
  for (const std::string store : {"events", "state_03"}) {
    CrashRig::Run(kDamaging, [&](CrashRig& rig) {
      ASSERT_OK(rig.Boot(kVersions));
      ASSERT_OK(rig.Commit(WideBlock(std::string(400, 'w'))));
      rig.Stop();
      CrashRig peer(rig.runtime(), rig.options());
      ASSERT_OK(Follow(peer, rig.model(), rig.model().tip()));
      HealthyPeer source(peer);
      const std::string path = FileLike(rig, store + "/0");
      rig.disk().Inject(BadSector(path, kPageBytes + 600));
      const std::vector<Damage> found = ScrubAndRepair(rig, source);
      ASSERT_FALSE(found.empty());
      EXPECT_THAT(found.front(),
                  testing::FieldsAre(store, testing::_, path, kPageBytes + 512, 512));
    });
  }
}

// Counts what a repair asks for.
class CountingPeer final : public RepairSource {
 public:
  explicit CountingPeer(CrashRig& peer) : healthy_(peer) {}

  Result<VersionRecords> FetchRecords(Version version) override {
    asked.insert(version);
    return healthy_.FetchRecords(version);
  }
  Result<EntryList> FetchEntries(const Header& header, const Prefix& prefix) override {
    return healthy_.FetchEntries(header, prefix);
  }

  std::set<Version> asked;

 private:
  HealthyPeer healthy_;
};

TEST(StraySegment, IsFoundByTheScrubAndCostsOnlyItself) {
  constexpr std::size_t kMany = 40;
  for (const std::size_t index : {0, 2}) {
    CrashRig::Run(kDamaging, [&](CrashRig& rig) {
      ASSERT_OK(rig.Boot(kMany));
      rig.Stop();
      CrashRig peer(rig.runtime(), rig.options());
      ASSERT_OK(Follow(peer, rig.model(), Version{kMany}));
      // Its frames have good checksums for this ledger and store, and other contents.
      CrashRig other(rig.runtime(), {.seed = 6});
      ASSERT_OK(other.Boot(kMany));
      other.Stop();
      const std::string path = ListFiles(rig.files(), PathOf("write_sets"))->at(index);
      Transplant(other.files(), path, rig, path);

      CountingPeer source(peer);
      EXPECT_FALSE(ScrubAndRepair(rig, source).empty());
      EXPECT_LT(source.asked.size(), kMany / 2);
      rig.RecoverAndCheck();
    });
  }
}

TEST(MovedData, ADamagedHeaderIsRewrittenWithThePaddingOfItsFirstDevice) {
  for (const auto& [before, after] : {std::pair(4096, 512), std::pair(512, 4096)}) {
    for (const std::size_t frames_from_end : {1, 2}) {
      CrashRig::Run(
          {.sector_bytes = static_cast<std::size_t>(before)},
          [&, before = before, after = after](CrashRig& rig) {
            rig.engine_options().tuning.segment_bytes = 1 << 20;
            ASSERT_OK(rig.Boot(4));
            rig.Stop();
            const std::unique_ptr<Disk> moved = NewMemoryDisk(after);
            ASSERT_OK(CopyAll(rig.files(), CrashRig::kDirectory, *moved, CrashRig::kDirectory));
            // Each of these frames takes one sector of its first device.
            const std::string path = FileLike(rig, "metadata/0");
            const std::string whole = *ReadRawFile(*moved, path);
            std::string damaged = whole;
            damaged[whole.size() - frames_from_end * before] ^= 1;
            ASSERT_OK(WriteRawFile(*moved, path, damaged));

            const auto engine = Engine::Open(rig.engine_options(), *moved, rig.runtime());
            ASSERT_OK(engine);
            if (!(*engine)->HeaderAt(Version{3}).ok()) {
              ASSERT_OK((*engine)->Repair(nullptr));
            }
            EXPECT_EQ(ReadRawFile(*moved, path)->substr(0, whole.size()), whole);
          });
    }
  }
}

// Refuses two requests for a descriptor after so many, so that one retry does not hide it.
class ScarceDisk final : public ForwardingDisk {
 public:
  ScarceDisk(Disk& below, std::uint64_t after) : ForwardingDisk(below), after_(after) {}

  bool struck() const { return asked_ > after_; }

  Result<std::unique_ptr<File>> Open(const std::string& path, OpenMode mode) override {
    TF_TRY(TakeDescriptor());
    return below().Open(path, mode);
  }
  Result<std::vector<std::string>> List(const std::string& path) override {
    TF_TRY(TakeDescriptor());
    return below().List(path);
  }

 private:
  Status TakeDescriptor() {
    const std::uint64_t number = asked_++;
    if (number < after_ || number >= after_ + 2) return {};
    return Error(Code::kOverloaded, "too many open files");
  }

  const std::uint64_t after_;
  std::uint64_t asked_ = 0;
};

struct Shortage : SweepTest {};
INSTANTIATE_TEST_SUITE_P(Sweep, Shortage, AllSlices());

TEST_P(Shortage, OfDescriptorsInAStartOrAScrubIsNoDamage) {
  CrashRig::Run({}, [](CrashRig& rig) {
    ASSERT_OK(Booted(6)(rig));
    rig.Stop();
    EngineOptions options = rig.engine_options();
    options.scrub_bytes_per_second = 1 << 30;
    for (std::uint64_t after = GetParam(); !HasFailure(); after += kSweepSlices) {
      ScarceDisk disk(rig.files(), after);
      const auto engine = Engine::Open(options, disk, rig.runtime());
      if (!engine.ok()) {
        EXPECT_TRUE(HasCode(engine, Code::kOverloaded));
        continue;
      }
      while ((*engine)->statistics().scrub.passes == 0) rig.runtime().Sleep(10ms);
      const EngineStatistics statistics = (*engine)->statistics();
      EXPECT_TRUE(statistics.damage.empty()) << statistics.damage.front().cause;
      EXPECT_EQ(statistics.repairs, 0);
      EXPECT_FALSE((*engine)->recovery_report().marker_copy_lost);
      if (!disk.struck()) break;
    }
    rig.RecoverAndCheck();
  });
}

TEST_P(Shortage, OfMemoryForAReadInARecoveryIsNoDamage) {
  RunSweep({.rig = {.history = {.key_count = 6, .genesis_keys = 6}},
            .fault = {.operations = Operations::kRead, .times = 4, .error = Code::kOverloaded},
            .before = Crashed(1),
            .during = &CrashRig::Recover,
            .after = [](CrashRig& rig) {
              rig.disk().ClearFaults();
              ASSERT_OK(rig.Recover());
              EXPECT_EQ(rig.engine().statistics().repairs, 0);
            }});
}

TEST(Retention, KeepsItsWindowAfterASlowStepAndWhileBasesAreSlow) {
  constexpr std::uint64_t kRetained = 4;
  CrashRig::Run({.retained_versions = kRetained}, [](CrashRig& rig) {
    const auto most_held_over = [&](int seconds) {
      std::uint64_t most = 0;
      for (int second = 0; second < seconds; ++second) {
        EXPECT_OK(rig.Commit(WideBlock(std::string(500, 'a' + Number(rig.model().tip()) % 26))));
        rig.runtime().Sleep(1s);
        most = std::max(most, Number(rig.model().tip()) - Number(*rig.engine().floor()));
      }
      return most;
    };
    ASSERT_OK(rig.Boot());
    Inject(rig, "slow delay=20s path=base_ op=write times=1");
    EXPECT_GT(most_held_over(35), 3 * kRetained);
    EXPECT_LE(most_held_over(5), 2 * kRetained);
    Inject(rig, "slow delay=300ms path=base_ op=sync");
    EXPECT_LE(most_held_over(15), 2 * kRetained);
    // The floor waits for a step of two seconds, but not for the rest that follows it.
    Inject(rig, "slow delay=700ms path=base_ op=sync");
    EXPECT_LE(most_held_over(20), 2 * kRetained);
  });
}

}  // namespace
}  // namespace tallyfold
