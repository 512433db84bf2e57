// The log alone under the fault disk. tests/faults does the same to the whole engine.

#include <gtest/gtest.h>

#include "disk/fault_disk.h"
#include "disk/files.h"
#include "disk/memory_disk.h"
#include "disk/salvaging_disk.h"
#include "log/log.h"
#include "support/expect.h"

namespace tallyfold {
namespace {

const std::string& Payload() {
  static const std::string payload(7000, 'p');
  return payload;
}

// Ten frames, each longer than a segment. A power cut keeps nothing that was not synced.
class LogFaultsTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_OK(log_.Cut(std::nullopt));
    for (Version version{}; version < Version{10}; version = Next(version)) {
      frames_.push_back(log_.Stage(version, Payload()));
    }
    ASSERT_OK(log_.Flush(Version{9}));
  }

  Log::Standing StandingAfterPowerCut(const Progress& marked) {
    disk_->CutPower();
    disk_->Restart();
    return log_.Examine(marked)->standing;
  }
  bool IsWhole() { return !log_.Scrub(0, 1 << 20)->damaged_position; }

  const std::unique_ptr<Runtime> runtime_ = NewRealRuntime();
  const std::unique_ptr<Disk> files_ = NewMemoryDisk();
  const std::unique_ptr<FaultDisk> disk_ =
      NewFaultDisk(*files_, *runtime_, {.survival = Survival::kNothing});
  Log log_{*disk_, {.directory = "/node/events", .store = "events", .segment_bytes = 4096}};
  std::vector<FrameInfo> frames_;
};

TEST_F(LogFaultsTest, AFlushIsDurable) {
  EXPECT_EQ(StandingAfterPowerCut(frames_[9].progress), Log::Standing::kAtMarker);
  EXPECT_TRUE(IsWhole());
}

TEST_F(LogFaultsTest, ACutIsDurable) {
  ASSERT_OK(log_.Cut(frames_[4].progress));
  EXPECT_EQ(StandingAfterPowerCut(frames_[4].progress), Log::Standing::kAtMarker);
}

TEST_F(LogFaultsTest, ADropIsDurable) {
  ASSERT_OK(log_.DropBelow(frames_[4].position));
  const std::uint64_t begin = log_.begin_position();
  EXPECT_EQ(StandingAfterPowerCut(frames_[9].progress), Log::Standing::kAtMarker);
  EXPECT_EQ(log_.begin_position(), begin);
}

TEST_F(LogFaultsTest, ARepairIsDurable) {
  ASSERT_OK(files_->Remove((*ListFiles(*files_, "/node"))[2]));
  ASSERT_EQ(StandingAfterPowerCut(frames_[9].progress), Log::Standing::kDamaged);
  ASSERT_OK(log_.Rewrite(frames_[0].progress, Version{1}, Payload()));
  EXPECT_EQ(StandingAfterPowerCut(frames_[9].progress), Log::Standing::kAtMarker);
  EXPECT_TRUE(IsWhole());
}

TEST_F(LogFaultsTest, ARepairWhoseSyncFailedStillLooksNeeded) {
  ASSERT_OK(disk_->FlipStoredBit((*ListFiles(*files_, "/node"))[2]));
  disk_->Inject({.operations = Operations::kSync, .effect = Fault::Effect::kNone});
  ASSERT_FALSE(log_.Rewrite(frames_[0].progress, Version{1}, Payload()).ok());
  EXPECT_FALSE(IsWhole());
}

TEST_F(LogFaultsTest, MendedLabelsAreDurable) {
  const std::string path = (*ListFiles(*files_, "/node"))[2];
  ASSERT_OK(WriteRawFile(*files_, path, "noise" + ReadRawFile(*files_, path)->substr(5)));
  ASSERT_FALSE(IsWhole());
  ASSERT_OK(log_.MendLabels());
  EXPECT_EQ(StandingAfterPowerCut(frames_[9].progress), Log::Standing::kAtMarker);
  EXPECT_TRUE(IsWhole());
}

// On real threads, for the thread sanitizer.
TEST_F(LogFaultsTest, ReadsAndUpkeepRunBesideStagingAndFlushing) {
  constexpr Version kLast{300};
  const auto flusher = runtime_->Spawn("flusher", [&] {
    for (Version version{}; version < kLast;) {
      version = log_.tip()->version;
      ASSERT_OK(log_.Flush(version));
      log_.Release(version);
    }
  });
  const auto upkeep = runtime_->Spawn("upkeep", [&] {
    while (log_.tip()->version < kLast) {
      EXPECT_TRUE(IsWhole());
      ASSERT_OK(log_.DropBelow(log_.flushed_position() / 2));
    }
  });
  const auto reader = runtime_->Spawn("reader", [&] {
    while (log_.tip()->version < kLast) {
      const Result<Frame> frame =
          log_.ReadVersion(Version{runtime_->Random() % (Number(log_.tip()->version) + 1)});
      EXPECT_TRUE(frame.ok() ? frame->payload == Payload() : frame.status().code() == Code::kPruned)
          << frame.status().ToString();
    }
  });
  for (Version version{10}; version <= kLast; version = Next(version)) {
    const FrameInfo frame = log_.Stage(version, Payload());
    EXPECT_EQ(*log_.Read(frame.payload_position(), Payload().size()), Payload());
    runtime_->Sleep(std::chrono::microseconds(100));
  }
}

TEST_F(LogFaultsTest, TheFirstErrorLatches) {
  log_.Stage(Version{10}, Payload());
  disk_->Inject({.operations = Operations::kSync});
  EXPECT_TRUE(HasCode(log_.Flush(Version{10}), Code::kIo));
  const std::uint64_t changes = disk_->tally().changes;
  EXPECT_TRUE(HasCode(log_.Flush(Version{10}), Code::kIo));
  EXPECT_EQ(disk_->tally().changes, changes);
}

TEST_F(LogFaultsTest, AReadErrorIsNeverTakenForTheEnd) {
  for (std::uint64_t point = 0;; ++point) {
    disk_->Inject({.operations = Operations::kRead, .after = point});
    const Result<std::optional<Progress>> end = log_.FindEnd(std::nullopt);
    if (disk_->tally().struck == point) break;
    EXPECT_TRUE(HasCode(end, Code::kIo));
  }
}

TEST_F(LogFaultsTest, ABadSectorIsDamageToRecoveryButNeverTheEnd) {
  const std::optional<Progress> tip = log_.tip();
  const std::string last = ListFiles(*files_, "/node")->back();
  disk_->Inject(BadSector(last, ReadRawFile(*files_, last)->size() - 1));
  EXPECT_TRUE(HasCode(log_.FindEnd(std::nullopt), Code::kIo));
  SalvagingDisk salvaging(*disk_, [](const Location&) {});
  Log store(salvaging, log_.options());
  EXPECT_EQ(store.Examine(tip)->standing, Log::Standing::kDamaged);
  // A device that answers nothing has no damage to repair.
  disk_->Inject({.operations = Operations::kRead, .times = Fault::kForever});
  EXPECT_TRUE(HasCode(store.Examine(tip), Code::kIo));
}

TEST_F(LogFaultsTest, AScrubCountsAnUnreadableSectorAsDamage) {
  disk_->Inject({.operations = Operations::kRead,
                 .path = (*ListFiles(*files_, "/node"))[3],
                 .times = Fault::kForever});
  SalvagingDisk salvaging(*disk_, [](const Location&) {});
  Log store(salvaging, log_.options());
  ASSERT_OK(store.Examine(log_.tip()));
  EXPECT_EQ(store.Scrub(0, 1 << 20)->damaged_position, 3 * 8 * 500);
}

}  // namespace
}  // namespace tallyfold
