// The sweeps are only as strict as this model, so each way of losing data is shown to happen.

#include "disk/fault_disk.h"

#include <gmock/gmock.h>

#include <set>

#include "base/aligned_buffer.h"
#include "base/check.h"
#include "disk/fault_command.h"
#include "disk/files.h"
#include "disk/memory_disk.h"
#include "support/expect.h"
#include "support/sim_runtime.h"
#include "support/temporary_directory.h"

namespace tallyfold {
namespace {

using namespace std::chrono_literals;
using testing::Contains;
using testing::IsSupersetOf;
using testing::UnorderedElementsAre;

class FaultDiskTest : public testing::TestWithParam<std::string> {
 protected:
  void SetUp() override { Fresh(0); }

  void Fresh(std::uint64_t seed) {
    file_.reset();
    ASSERT_OK(RemoveAll(*base_, root_));
    ASSERT_OK(CreateDirectories(*base_, root_));
    ASSERT_OK(WriteRawFile(*base_, path_, std::string(2 * unit_, 'o')));
    Reboot(seed);
  }

  void Reboot(std::uint64_t seed) {
    file_.reset();
    disk_ = NewFaultDisk(*base_, *runtime_,
                         {.seed = seed, .root = root_, .quota_file = directory_.path() + "/quota"});
    file_ = *disk_->Open(path_, OpenMode::kWrite);
  }

  Status Write(std::size_t first_sector, std::size_t sectors, char fill) {
    const AlignedBuffer bytes(sectors * unit_);
    std::ranges::fill(bytes.span(), fill);
    return file_->Write(first_sector * unit_, bytes.span());
  }

  void Do(std::string_view command) { ASSERT_OK(RunFaultCommand(*disk_, command)); }

  // One letter for each sector: its fill, '0' for zeros or '?' for noise. "-" if there is no file.
  std::string Sectors(const std::string& path) {
    const Result<std::string> bytes = ReadRawFile(*base_, path);
    if (!bytes.ok()) return "-";
    std::string letters;
    for (std::size_t offset = 0; offset < bytes->size(); offset += unit_) {
      const std::string sector = bytes->substr(offset, unit_);
      const bool even = sector.find_first_not_of(sector[0]) == std::string::npos;
      letters += even ? std::max(sector[0], '0') : '?';
    }
    return letters;
  }

  // What the named files hold after `act` and a power cut, over many seeds.
  std::set<std::string> Outcomes(const std::function<void()>& act,
                                 const std::vector<std::string>& names = {"file"}) {
    std::set<std::string> outcomes;
    for (std::uint64_t seed = 0; seed < 200; ++seed) {
      Fresh(seed);
      act();
      disk_->CutPower();
      std::string outcome;
      for (const std::string& name : names) outcome += " " + Sectors(JoinPath(root_, name));
      outcomes.insert(outcome.substr(1));
    }
    return outcomes;
  }

  const TemporaryDirectory directory_;
  const std::string root_ = directory_.path() + "/node";
  const std::string path_ = root_ + "/file";
  const std::unique_ptr<SimRuntime> runtime_ = SimRuntime::Create({});
  const std::unique_ptr<Disk> base_ = GetParam() == "Real" ? NewRealDisk() : NewMemoryDisk();
  const std::size_t unit_ = base_->SectorBytes(root_);
  std::unique_ptr<FaultDisk> disk_;
  std::unique_ptr<File> file_;
};

INSTANTIATE_TEST_SUITE_P(Over, FaultDiskTest, testing::Values("Real", "Memory"),
                         [](const auto& named) { return named.param; });

TEST_P(FaultDiskTest, APowerCutKeepsAnySubsetOfUnsyncedSectors) {
  const auto outcomes = Outcomes([&] { ASSERT_OK(Write(1, 2, 'n')); });
  EXPECT_THAT(outcomes, IsSupersetOf({"oo", "on", "onn", "oon", "on0", "o0n", "o?n", "on?"}));
  EXPECT_THAT(outcomes, testing::Each(testing::StartsWith("o")));
}

TEST_P(FaultDiskTest, APowerCutKeepsWhatWasSynced) {
  EXPECT_THAT(Outcomes([&] {
                ASSERT_OK(Write(1, 2, 'n'));
                ASSERT_OK(file_->Sync());
              }),
              UnorderedElementsAre("onn"));
}

TEST_P(FaultDiskTest, AnUnsyncedTruncationMayComeUndone) {
  EXPECT_THAT(Outcomes([&] { ASSERT_OK(file_->Truncate(unit_)); }),
              UnorderedElementsAre("o", "oo"));
}

TEST_P(FaultDiskTest, AFailedSyncLeavesBytesThatNoLaterSyncWrites) {
  EXPECT_THAT(Outcomes([&] {
                ASSERT_OK(Write(0, 2, 'n'));
                Do("fail op=sync effect=none");
                EXPECT_TRUE(HasCode(file_->Sync(), Code::kIo));
                ASSERT_OK(Write(1, 1, 'r'));
                ASSERT_OK(file_->Sync());
                EXPECT_EQ(Sectors(path_), "nr");
              }),
              UnorderedElementsAre("or"));
}

TEST_P(FaultDiskTest, AKillKeepsTheCacheButMakesNothingDurable) {
  EXPECT_THAT(Outcomes([&] {
                ASSERT_OK(Write(0, 2, 'n'));
                disk_->Kill();
                disk_->Restart();
                EXPECT_FALSE(file_->Sync().ok());
                EXPECT_EQ(Sectors(path_), "nn");
              }),
              Contains("oo"));
}

TEST_P(FaultDiskTest, APowerCutKeepsAnySubsetOfUnsyncedNames) {
  const auto change = [&] {
    ASSERT_OK(disk_->Remove(path_));
    ASSERT_OK(disk_->Open(root_ + "/new", OpenMode::kCreate));
  };
  EXPECT_THAT(Outcomes(change, {"file", "new"}), UnorderedElementsAre("oo -", "oo ", "- -", "- "));
  EXPECT_THAT(Outcomes(
                  [&] {
                    change();
                    ASSERT_OK(disk_->SyncDirectory(root_));
                  },
                  {"file", "new"}),
              UnorderedElementsAre("- "));
}

TEST_P(FaultDiskTest, SyncedFilesGoWithTheirUnsyncedDirectory) {
  EXPECT_THAT(Outcomes(
                  [&] {
                    ASSERT_OK(disk_->CreateDirectory(root_ + "/d"));
                    ASSERT_OK(CopyAll(*disk_, path_, *disk_, root_ + "/d/copy"));
                  },
                  {"d/copy"}),
              UnorderedElementsAre("-", "oo"));
}

TEST_P(FaultDiskTest, DirectoriesAreDurableWhateverAKilledRunLeft) {
  for (int point = 0; point < 8; ++point) {
    for (std::uint64_t seed = 0; seed < 8; ++seed) {
      Fresh(seed);
      Do(fmt::format("kill after={} effect=full", point));
      static_cast<void>(CreateDirectories(*disk_, root_ + "/a/b/c"));
      disk_->Restart();
      ASSERT_OK(CreateDirectories(*disk_, root_ + "/a/b/c"));
      disk_->CutPower();
      EXPECT_OK(base_->List(root_ + "/a/b/c"));
    }
  }
}

TEST_P(FaultDiskTest, ARemovedTreeStaysRemoved) {
  EXPECT_THAT(Outcomes([&] { ASSERT_OK(RemoveAll(*disk_, root_)); }), UnorderedElementsAre("-"));
}

TEST_P(FaultDiskTest, ACheckedFileIsOldOrNewAfterAnyInterruption) {
  std::set<std::string> seen;
  for (std::uint64_t seed = 0; seed < 240; ++seed) {
    Fresh(seed);
    ASSERT_OK(WriteCheckedFile(*disk_, root_ + "/small", "old"));
    Do(fmt::format("{} after={}", seed % 3 == 0 ? "fail" : "power-cut", seed / 3 % 8));
    const bool written = WriteCheckedFile(*disk_, root_ + "/small", "new").ok();
    disk_->CutPower();
    seen.insert(*ReadCheckedFile(*base_, root_ + "/small") + (written ? " confirmed" : ""));
  }
  EXPECT_THAT(seen, UnorderedElementsAre("old", "new", "new confirmed"));
}

TEST_P(FaultDiskTest, AFailedWriteHasNoPartialOrFullEffect) {
  std::set<std::string> seen;
  for (std::uint64_t seed = 0; seed < 30; ++seed) {
    Fresh(seed);
    Do("fail error=full");
    EXPECT_TRUE(HasCode(Write(0, 2, 'n'), Code::kDiskFull));
    seen.insert(Sectors(path_));
  }
  EXPECT_THAT(seen, UnorderedElementsAre("oo", "no", "nn"));
}

TEST_P(FaultDiskTest, AFaultStrikesOnlyWhereAndWhenItIsAimed) {
  Do("fail store=other times=forever");
  Do("fail store=node op=write after=1 times=2");
  std::string outcomes;
  for (int i = 0; i < 4; ++i) outcomes += file_->Sync().ok() && Write(0, 1, 'n').ok() ? '+' : '-';
  EXPECT_EQ(outcomes, "+--+");
  EXPECT_EQ(*RunFaultCommand(*disk_, "status"), "reads=0 changes=8 struck=2 held=0");
  Do("fail op=read");
  EXPECT_TRUE(HasCode(ReadRawFile(*disk_, path_), Code::kIo));
}

TEST_P(FaultDiskTest, AQuotaOutlastsTheProcessAndFreedSpaceReturns) {
  Do("full");
  Reboot(1);
  EXPECT_TRUE(HasCode(Write(1, 2, 'n'), Code::kDiskFull));
  EXPECT_EQ(Sectors(path_), "on");
  EXPECT_TRUE(HasCode(disk_->Open(root_ + "/new", OpenMode::kCreate), Code::kDiskFull));
  ASSERT_OK(file_->Truncate(unit_));
  EXPECT_EQ(*disk_->FreeBytes(root_), unit_);
  Do("clear");
  EXPECT_OK(Write(1, 2, 'n'));
}

TEST_P(FaultDiskTest, SlowAndHeldWritesLandLate) {
  runtime_->Run([&] {
    const Time start = runtime_->Now();
    Do("slow delay=5s times=1");
    ASSERT_OK(Write(0, 1, 's'));
    EXPECT_EQ(runtime_->Now() - start, 5s);

    Do("hold");
    auto writer = runtime_->Spawn("writer", [&] { EXPECT_OK(Write(1, 1, 'h')); });
    runtime_->Sleep(1h);
    EXPECT_EQ(Sectors(path_), "so");
    Do("release");
    writer.reset();
    EXPECT_EQ(Sectors(path_), "sh");
  });
}

TEST_P(FaultDiskTest, ClearingSparesAnOperationThatIsUnderWay) {
  runtime_->Run([&] {
    Do("slow delay=2s");
    Do("power-cut op=write");
    const auto writer = runtime_->Spawn("writer", [&] { EXPECT_OK(Write(0, 1, 'n')); });
    runtime_->Sleep(1s);
    Do("clear");
  });
}

TEST_P(FaultDiskTest, SilentFaultsReportSuccess) {
  for (const auto& [command, expected] :
       {std::pair{"lose", "oo"}, std::pair{"misdirect", "no"}, std::pair{"flip", "o?"}}) {
    Fresh(0);
    Do(command);
    EXPECT_OK(Write(1, 1, 'n'));
    EXPECT_EQ(Sectors(path_), expected);
  }
  Fresh(0);
  Do("corrupt path=file");
  EXPECT_THAT(Sectors(path_), testing::AnyOf("o?", "?o"));
}

TEST(FaultCommandTest, ABadCommandNamesTheWord) {
  for (const auto& [text, named] :
       {std::pair{"explode", "explode"}, std::pair{"fail op=wirte", "wirte"},
        std::pair{"fail after=-1", "-1"}, std::pair{"fail events", "events"},
        std::pair{"clear store=x", "store=x"}, std::pair{"slow", "delay"},
        std::pair{"flip chance=2", "chance=2"}, std::pair{"", "power-cut"}}) {
    const Status status = CheckFaultCommand(text);
    EXPECT_EQ(status.code(), Code::kInvalid);
    EXPECT_THAT(status.message(), testing::HasSubstr(named));
  }
}

}  // namespace
}  // namespace tallyfold
