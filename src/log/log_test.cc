#include "log/log.h"

#include <gtest/gtest.h>

#include <random>

#include "base/coding.h"
#include "disk/files.h"
#include "disk/memory_disk.h"
#include "support/expect.h"

namespace tallyfold {
namespace {

using Standing = Log::Standing;

constexpr std::uint64_t kFirst = 7;

std::string PayloadOf(std::uint64_t version) {
  std::mt19937_64 random(version);
  std::string payload(version % 5 == 0 ? 0 : random() % (version % 7 == 0 ? 40'000 : 1'500), 0);
  for (char& byte : payload) byte = static_cast<char>(random());
  return payload;
}

// Runs over both sector sizes, with segments so small that frames cross them.
class LogTest : public testing::TestWithParam<std::size_t> {
 protected:
  void Reopen() { log_ = std::make_unique<Log>(*disk_, options_); }

  void Fill(std::uint64_t count) {
    Reopen();
    ASSERT_OK(log_->Cut(std::nullopt));
    for (std::uint64_t version = kFirst; version < kFirst + count; ++version) {
      frames_.push_back(log_->Stage(Version{version}, PayloadOf(version)));
    }
    ASSERT_OK(log_->Flush(end().version));
    Reopen();
    ASSERT_EQ(Examine().standing, Standing::kAtMarker);
  }

  Progress end() const { return frames_.back().progress; }
  Log::Found Examine() { return *log_->Examine(end(), Version{kFirst}); }
  std::vector<std::string> Files() { return *ListFiles(*disk_, options_.directory); }

  void Flip(const std::string& path, std::size_t offset) {
    std::string bytes = *ReadRawFile(*disk_, path);
    bytes[offset] ^= 4;
    ASSERT_OK(WriteRawFile(*disk_, path, bytes));
  }

  std::vector<std::string> Image() {
    std::vector<std::string> image;
    for (const std::string& path : Files()) image.push_back(*ReadRawFile(*disk_, path));
    return image;
  }

  void ScrubAndRepair() {
    const auto scrubbed = log_->Scrub(0, end().end_position);
    ASSERT_TRUE(scrubbed->damaged_position);
    const Log::Damage damage = *log_->Surround(*scrubbed->damaged_position);
    const Version stop = damage.after ? damage.after->version() : Next(end().version);
    std::optional<Progress> before = damage.before;
    for (Version v = before ? Next(before->version) : Version{kFirst}; v < stop; v = Next(v)) {
      const auto rewritten = log_->Rewrite(before, v, PayloadOf(Number(v)));
      ASSERT_OK(rewritten);
      before = *rewritten;
    }
  }

  std::unique_ptr<Disk> disk_ = NewMemoryDisk(GetParam());
  LogOptions options_{.directory = "/node/events", .store = "events", .segment_bytes = 16384};
  std::unique_ptr<Log> log_;
  std::vector<FrameInfo> frames_;
};

INSTANTIATE_TEST_SUITE_P(Sectors, LogTest, testing::Values(512, 4096));

TEST_P(LogTest, AHorizonFreesWhatLiesBelowItAndTheRestIsWhole) {
  Fill(30);
  for (const FrameInfo& kept : std::span(frames_).subspan(1)) {
    options_.horizon = {kept.version(), kept.position, kept.previous_checksum};
    for (const bool has_dropped : {false, true}) {
      Reopen();
      ASSERT_EQ(Examine().standing, Standing::kAtMarker) << has_dropped;
      EXPECT_TRUE(HasCode(log_->Find(Previous(kept.version())), Code::kPruned));
      EXPECT_TRUE(HasCode(log_->Read(kept.position - 1, 1), Code::kPruned));
      EXPECT_EQ(log_->ReadVersion(kept.version())->payload, PayloadOf(Number(kept.version())));
      EXPECT_EQ(log_->Scrub(0, end().end_position)->damaged_position, std::nullopt);
      EXPECT_OK(log_->CheckLabels(0));
      ASSERT_OK(log_->DropBelowHorizon());
    }
    std::uint64_t owned_bytes = 0;
    for (const std::string& path : Files()) {
      owned_bytes += *(*disk_->Open(path, OpenMode::kRead))->OwnedBytes();
    }
    EXPECT_LE(owned_bytes, log_->disk_bytes() + 3 * kPageBytes);
  }
}

TEST_P(LogTest, StagedFramesAreReadableAtTheirFinalPositions) {
  Reopen();
  ASSERT_OK(log_->Cut(std::nullopt));
  const std::uint64_t position = log_->next_payload_position();
  const std::string payload = PayloadOf(7);
  EXPECT_EQ(log_->Stage(Version{0}, payload).payload_position(), position);
  EXPECT_EQ(*log_->Read(position + 450, 700), payload.substr(450, 700));
  EXPECT_EQ(disk_->counters().writes, 0);

  ASSERT_OK(log_->Flush(Version{0}));
  log_->Release(Version{0});
  EXPECT_EQ(*log_->Read(position + 450, 700), payload.substr(450, 700));
  EXPECT_EQ(disk_->counters().reads, 1);
  EXPECT_EQ(log_->ProgressAt(Version{0}), log_->tip());
}

TEST_P(LogTest, EveryVersionIsFoundScannedAndRead) {
  Fill(300);
  LogScanner scanner(*log_, 0, 8192);
  std::vector<LogRead> reads;
  for (const FrameInfo& frame : frames_) {
    if (frame.payload_bytes > 0) {
      EXPECT_FALSE(*scanner.Next(frame.payload_bytes - 1));
    }
    EXPECT_EQ((*scanner.Next(frame.payload_bytes))->payload, PayloadOf(Number(frame.version())));
    reads.push_back({log_.get(), frame.payload_position(), frame.payload_bytes + 5000});
  }
  EXPECT_FALSE(*scanner.Next());
  ASSERT_OK(Log::ReadMany(reads));
  for (std::size_t step = 0; step < frames_.size(); ++step) {
    const std::size_t i = step * 131 % frames_.size();
    const std::string payload = PayloadOf(kFirst + i);
    EXPECT_TRUE(reads[i].bytes.starts_with(payload));
    EXPECT_EQ(log_->ReadVersion(Version{kFirst + i})->payload, payload);
    EXPECT_EQ(log_->FrameAt(frames_[i].progress.end_position - 1)->progress, frames_[i].progress);
  }
  EXPECT_TRUE(HasCode(log_->Find(Version{kFirst - 1}), Code::kPruned));
  EXPECT_TRUE(HasCode(log_->Find(Next(end().version)), Code::kNotFound));
}

TEST_P(LogTest, NeighbouringReadsShareARequest) {
  options_.segment_bytes = kDefaultSegmentBytes;
  Fill(1);
  std::vector<LogRead> reads;
  for (std::size_t i = 20; i-- > 0;) reads.push_back({log_.get(), kFrameHeaderBytes + i * 90, 50});
  const std::uint64_t before = disk_->counters().reads;
  ASSERT_OK(Log::ReadMany(reads));
  EXPECT_EQ(disk_->counters().reads - before, 1);
  for (const LogRead& read : reads) {
    EXPECT_EQ(read.bytes, PayloadOf(kFirst).substr(read.position - kFrameHeaderBytes, 50));
  }
}

TEST_P(LogTest, AColdSearchTakesFewReads) {
  options_.segment_bytes = kDefaultSegmentBytes;
  Fill(5000);
  const std::uint64_t before = disk_->counters().reads;
  for (std::uint64_t i = 0; i < 200; ++i) ASSERT_OK(log_->Find(Version{kFirst + i * 977 % 5000}));
  EXPECT_LE(disk_->counters().reads - before, 200 * 10);
}

TEST_P(LogTest, CanBeCutAfterEveryVersion) {
  Fill(30);
  for (frames_.pop_back(); !frames_.empty(); frames_.pop_back()) {
    EXPECT_EQ(Examine().standing, Standing::kAhead);
    ASSERT_OK(log_->Cut(end()));
    EXPECT_EQ(Examine().standing, Standing::kAtMarker);
    EXPECT_EQ(*log_->FindEnd(std::nullopt), end());
  }
  ASSERT_OK(log_->Cut(std::nullopt));
  EXPECT_TRUE(Files().empty());
}

TEST_P(LogTest, AShortLogIsBehindAndCanBeCompleted) {
  Fill(30);
  const auto image = Image();
  ASSERT_OK(disk_->Remove(Files().back()));
  const Log::Found found = Examine();
  ASSERT_EQ(found.standing, Standing::kBehind);
  ASSERT_OK(log_->Cut(found.whole));
  for (Version v = Next(found.whole->version); v <= end().version; v = Next(v)) {
    log_->Stage(v, PayloadOf(Number(v)));
  }
  ASSERT_OK(log_->Flush(end().version));
  EXPECT_EQ(Image(), image);
}

TEST_P(LogTest, AnotherStoreOrLedgerIsForeign) {
  Fill(3);
  options_.store = "metadata";
  Reopen();
  EXPECT_EQ(Examine().standing, Standing::kForeign);
  options_.store = "events";
  options_.ledger.bytes[31] = 1;
  Reopen();
  EXPECT_EQ(log_->Examine(std::nullopt)->standing, Standing::kForeign);
}

TEST_P(LogTest, ANewerFormatIsRefused) {
  Fill(3);
  const std::string bytes = *ReadRawFile(*disk_, Files().front());
  std::string label = bytes.substr(0, 504);
  label[11] = 2;
  PutFixed64(label, Checksum(label));
  ASSERT_OK(WriteRawFile(*disk_, Files().front(), label + bytes.substr(512)));
  EXPECT_TRUE(HasCode(log_->Examine(end()), Code::kNewerFormat));
}

TEST_P(LogTest, AFlippedBitAnywhereIsFoundNeverServedAndRepaired) {
  Fill(12);
  const auto image = Image();
  for (std::size_t file = 0; file < image.size(); ++file) {
    for (std::size_t offset = 3; offset < image[file].size(); offset += 509) {
      Flip(Files()[file], offset);
      Reopen();
      Examine();
      std::size_t refused = 0;
      for (const FrameInfo& frame : frames_) {
        const auto read = log_->ReadVersion(frame.version());
        refused += !read.ok();
        EXPECT_TRUE(read.ok() ? read->payload == PayloadOf(Number(frame.version()))
                              : read.status().code() == Code::kCorrupt);
      }
      EXPECT_LE(refused, 1);
      const std::uint64_t before = disk_->counters().written_bytes;
      ScrubAndRepair();
      // One frame and the labels of its segments.
      EXPECT_LE(disk_->counters().written_bytes - before, 64 << 10);
      ASSERT_EQ(Image(), image);
    }
  }
}

TEST_P(LogTest, AMissingSegmentIsDamageAndIsMadeAgain) {
  Fill(30);
  const auto image = Image();
  for (std::size_t file = 0; file + 1 < image.size(); ++file) {
    ASSERT_OK(disk_->Remove(Files()[file]));
    ASSERT_EQ(Examine().standing, Standing::kDamaged);
    ScrubAndRepair();
    ASSERT_EQ(Image(), image);
  }
}

TEST_P(LogTest, DamageBeforeTheLastFrameIsNoTornTail) {
  options_.segment_bytes = kDefaultSegmentBytes;
  Fill(3);
  for (const std::size_t damaged : {2, 1, 0}) {
    Flip(Files().front(), kPageBytes + frames_[damaged].position / 500 * 512);
    EXPECT_EQ(*log_->FindEnd(std::nullopt), frames_[damaged].previous());
    EXPECT_EQ(log_->FramePastEnd()->has_value(), damaged < 2);
    Flip(Files().front(), kPageBytes + frames_[damaged].position / 500 * 512);
  }
}

TEST_P(LogTest, LabelsAreMendedWithNoPayload) {
  Fill(12);
  const auto image = Image();
  for (const std::string& path : Files()) Flip(path, 20);
  ASSERT_EQ(Examine().standing, Standing::kAtMarker);
  ASSERT_OK(log_->MendLabels());
  EXPECT_EQ(Image(), image);
}

TEST_P(LogTest, ARepairWithOtherContentsWritesNothing) {
  Fill(4);
  Flip(Files().front(), kPageBytes + 1);
  const auto image = Image();
  std::string other = PayloadOf(kFirst);
  other[0] ^= 1;
  EXPECT_TRUE(HasCode(log_->Rewrite(std::nullopt, Version{kFirst}, other), Code::kMismatch));
  EXPECT_EQ(Image(), image);
}

TEST_P(LogTest, DroppedVersionsArePrunedAndTheRestStay) {
  Fill(60);
  for (const FrameInfo& floor : frames_) {
    ASSERT_OK(log_->DropBelow(floor.position));
    Reopen();
    ASSERT_EQ(log_->Examine(end(), floor.version())->standing, Standing::kAtMarker);
    for (const FrameInfo& frame : frames_) {
      const bool kept = frame.position >= log_->begin_position();
      EXPECT_TRUE(kept || frame.version() < floor.version());
      EXPECT_TRUE(HasCode(log_->ReadVersion(frame.version()), kept ? Code::kOk : Code::kPruned));
    }
  }
  EXPECT_LE(Files().size(), 2);
}

TEST_P(LogTest, MovesToADeviceWithAnotherSectorSize) {
  Fill(10);
  std::unique_ptr<Disk> other = NewMemoryDisk(GetParam() == 512 ? 4096 : 512);
  ASSERT_OK(CopyAll(*disk_, "/node", *other, "/node"));
  Log moved(*other, options_);
  ASSERT_OK(moved.Cut(end()));
  const Version next = Next(end().version);
  const FrameInfo added = moved.Stage(next, PayloadOf(Number(next)));
  ASSERT_OK(moved.Flush(next));
  EXPECT_EQ(*moved.FindEnd(std::nullopt), added.progress);
}

}  // namespace
}  // namespace tallyfold
