#include "log/parity.h"

#include <gtest/gtest.h>

#include <atomic>
#include <random>

#include "base/aligned_buffer.h"
#include "disk/files.h"
#include "disk/memory_disk.h"
#include "log/log.h"
#include "support/expect.h"

namespace tallyfold {
namespace {

using logs::kSectorBytes;
using logs::Parity;

class ParityTest : public testing::TestWithParam<std::size_t> {
 protected:
  void SetUp() override { ASSERT_OK(log_.Cut(std::nullopt)); }

  void Append(std::size_t count, std::size_t most_bytes = 20'000) {
    for (std::size_t i = 0; i < count; ++i) {
      std::string payload(random_() % most_bytes, '\0');
      for (char& byte : payload) byte = static_cast<char>(random_());
      const Version version{frames_.size()};
      frames_.push_back({log_.Stage(version, payload), payload});
      ASSERT_OK(log_.Flush(version));
      log_.Release(version);
    }
  }

  void Spoil(std::uint64_t position, std::uint64_t sectors) {
    for (std::uint64_t i = 0; i < sectors; ++i) {
      if (const std::uint64_t at = position + logs::PositionOf(i); at < log_.flushed_position())
        SpoilAt(log_.Locate(at));
    }
  }

  void SpoilAt(const Location& location) {
    const auto file = *files_->Open(location.file, OpenMode::kWrite);
    const AlignedBuffer unit(GetParam());
    const std::uint64_t start = RoundDown(location.offset, unit.size());
    ASSERT_OK(file->Read(start, unit.span()));
    for (char& byte : unit.span().subspan(location.offset - start, kSectorBytes))
      byte = static_cast<char>(random_());
    ASSERT_OK(file->Write(start, unit.span()));
  }

  bool Reads(const Frame& frame) const {
    const Result<Frame> whole = log_.ReadVersion(frame.info.version());
    const Result<std::string> part = log_.Read(frame.info.payload_position(), frame.payload.size());
    return whole.ok() && whole->payload == frame.payload && part.ok() && *part == frame.payload;
  }
  bool ReadsAll(std::size_t first = 0) const {
    return std::all_of(frames_.begin() + static_cast<std::ptrdiff_t>(first), frames_.end(),
                       std::bind_front(&ParityTest::Reads, this));
  }

  std::optional<std::uint64_t> FirstBad() const { return log_.Scrub(0, 1 << 30)->damaged_position; }
  Result<bool> Restore(std::uint64_t position) {
    return log_.RestoreFromParity(position, [](const auto& write) { return write(); });
  }
  bool RestoresAll() {
    for (int patches = 0; patches < 20; ++patches) {
      const std::optional<std::uint64_t> bad = FirstBad();
      if (!bad) return true;
      if (!*Restore(*bad)) return false;
    }
    return false;
  }

  const std::unique_ptr<Runtime> runtime_ = NewRealRuntime();
  const std::unique_ptr<Disk> files_ = NewMemoryDisk(GetParam());
  std::atomic<int> reports_ = 0;
  Log log_{*files_,
           {.directory = "/node/state_00",
            .store = "state_00",
            .segment_bytes = 256 << 10,
            .on_rebuilt = [this](const Status&) { ++reports_; }}};
  std::mt19937_64 random_{GetParam()};
  std::vector<Frame> frames_;
};

INSTANTIATE_TEST_SUITE_P(Sectors, ParityTest, testing::Values(512, 4096));

TEST_P(ParityTest, AnyPatchOfItsWidthIsReadThroughAndPutBack) {
  Append(60);
  for (int round = 0; round < 40; ++round) {
    Spoil(random_() % log_.flushed_position(), 1 + random_() % Parity::kWidth);
    ASSERT_TRUE(FirstBad());
    reports_ = 0;
    ASSERT_TRUE(ReadsAll());
    EXPECT_GT(reports_, 0);
    ASSERT_TRUE(RestoresAll());
    EXPECT_FALSE(log_.NextRebuilt(0));
    Append(1);
  }
}

TEST_P(ParityTest, TwoBadSectorsOfAColumnStayDamage) {
  Append(60);
  const Frame& frame = frames_[20];
  Spoil(frame.info.position, 1);
  Spoil(frame.info.position + logs::PositionOf(3 * Parity::kWidth), 1);
  EXPECT_TRUE(HasCode(log_.ReadFrame(frame.info.position), Code::kCorrupt));
  EXPECT_FALSE(*Restore(frame.info.position));
  EXPECT_EQ(FirstBad(), frame.info.position);
}

TEST_P(ParityTest, CoversWhatIsLeftAboveEachHorizon) {
  Append(25, 1 << 20);
  for (const std::size_t first : {1, 2, 9, 20}) {
    const FrameInfo& frame = frames_[first].info;
    // That one is bad too as it is dropped.
    Spoil(frames_[first - 1].info.position, 1);
    log_.SetHorizon({frame.version(), frame.position, frame.previous_checksum});
    ASSERT_OK(log_.DropBelowHorizon());
    Spoil(frame.position, Parity::kWidth);
    ASSERT_TRUE(ReadsAll(first));
    ASSERT_TRUE(RestoresAll());
  }
}

TEST_P(ParityTest, AnEarlierRunsSectorsAreCoveredOnceTheyAreScrubbed) {
  Append(30);
  ASSERT_OK(log_.Cut(frames_[19].info.progress));
  frames_.resize(20);
  Append(10);
  Spoil(frames_[20].info.position, 8);
  ASSERT_TRUE(RestoresAll());
  Spoil(frames_[5].info.position, 8);
  ASSERT_TRUE(ReadsAll());
  ASSERT_TRUE(RestoresAll());

  ASSERT_OK(log_.Cut(log_.tip()));
  Spoil(frames_[5].info.position, 1);
  EXPECT_FALSE(Reads(frames_[5]));
}

TEST_P(ParityTest, ALabelIsPutBackButAMissingFileIsNot) {
  Append(80);
  const std::vector<std::string> paths = *ListFiles(*files_, "/node");
  SpoilAt({.file = paths[1]});
  ASSERT_TRUE(FirstBad());
  ASSERT_TRUE(RestoresAll());
  ASSERT_OK(files_->Remove(paths[1]));
  EXPECT_FALSE(RestoresAll());
  EXPECT_FALSE(files_->Stat(paths[1]).ok());
}

// For the thread sanitizer.
TEST_P(ParityTest, ServesBesideAppendsAndDropsOnThreads) {
  Append(100);
  const std::vector<Frame> old = frames_;
  std::mt19937_64 random(1);
  Spoil(old[90].info.position, 16);
  const auto appender = runtime_->Spawn("appender", [&] { Append(100); });
  const auto dropper = runtime_->Spawn("dropper", [&] {
    for (std::size_t first = 1; first < 80; ++first) {
      const FrameInfo& frame = old[first].info;
      log_.SetHorizon({frame.version(), frame.position, frame.previous_checksum});
      EXPECT_OK(log_.DropBelowHorizon());
    }
  });
  for (int read = 0; read < 200; ++read) EXPECT_TRUE(Reads(old[85 + random() % 10]));
  EXPECT_TRUE(RestoresAll());
}

}  // namespace
}  // namespace tallyfold
