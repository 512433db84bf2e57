#include "engine/marker.h"

#include "disk/fault_disk.h"
#include "disk/files.h"
#include "disk/forwarding_disk.h"
#include "disk/memory_disk.h"
#include "support/expect.h"
#include "support/marker_formats.h"

namespace tallyfold {
namespace {

const std::string kDirectory = "/data";

std::unique_ptr<Disk> NewDisk() {
  std::unique_ptr<Disk> disk = NewMemoryDisk();
  EXPECT_OK(CreateDirectories(*disk, kDirectory));
  return disk;
}

OverallMarker LiveAt(std::uint64_t number) {
  const Version version{number};
  return {.phase = Phase::kLive,
          .store_directories = {{"events", "/volume"}},
          .committed = {.header = {.version = version}, .certificate = std::string(5000, 'c')},
          .floor = Version{1},
          .archive = ArchiveState::kAttached,
          .repairs = {{1, {Version{3}, Progress{Version{2}, 500, 8}}}, {5, {}}},
          .progress = std::vector(kStoreCount, Progress{version, 100 * number, 7})};
}

TEST(Marker, RoundTripsInEveryPhase) {
  const OverallMarker restoring{.phase = Phase::kRestoring, .frontier = {Hash{{1}}, Hash{{2}}}};
  for (const OverallMarker& marker : {OverallMarker{}, restoring, LiveAt(9)}) {
    const std::string bytes = EncodeMarkerCopy(marker, 42);
    EXPECT_EQ(bytes.size() % kPageBytes, 0);
    const Result<MarkerCopy> copy = DecodeMarkerCopy(bytes + "the end of a longer copy");
    ASSERT_OK(copy);
    EXPECT_EQ(copy->sequence, 42);
    EXPECT_EQ(copy->marker.phase, marker.phase);
    EXPECT_EQ(copy->marker.progress, marker.progress);
    EXPECT_EQ(copy->marker.frontier, marker.frontier);
    EXPECT_EQ(EncodeMarkerCopy(copy->marker, 42), bytes);
  }
}

TEST(Marker, NoFlippedByteIsTakenForAnotherMarkerOrFormat) {
  std::string bytes = EncodeMarkerCopy(LiveAt(9), 1);
  for (char& byte : bytes) {
    byte ^= 2;
    ASSERT_TRUE(HasCode(DecodeMarkerCopy(bytes), Code::kCorrupt));
    byte ^= 2;
  }
}

TEST(Marker, ALaterFormatOrAnUnknownFeatureIsRefused) {
  const std::string bytes = EncodeMarkerCopy(LiveAt(9), 1);
  for (const std::uint32_t format : {kDataFormat + 1, 3000U, 3003U}) {
    EXPECT_TRUE(HasCode(DecodeMarkerCopy(InFormat(bytes, format, 0)), Code::kNewerFormat));
  }
  for (std::uint64_t bit = 1; bit != 0; bit <<= 1) {
    EXPECT_EQ(DecodeMarkerCopy(InFormat(bytes, kDataFormat, bit)).status().code(),
              (bit & kKnownFeatures) != 0 ? Status().code() : Code::kNewerFormat);
  }
}

// It would ignore the owner of a cold folder, and so delete another directory's files.
TEST(Marker, Release040RefusesIt) {
  constexpr std::uint64_t kItsFeatures = 255;
  EXPECT_NE(DecodeMarkerCopy(EncodeMarkerCopy(LiveAt(9), 1))->features & ~kItsFeatures, 0);
}

TEST(Marker, EachEarlierFormatIsRead) {
  for (const std::uint32_t format : {1, 2, 3, 3001, 3002}) {
    OverallMarker marker = LiveAt(9);
    const std::string bytes = EncodeMarkerCopy(marker, 42);
    const Result<MarkerCopy> copy = DecodeMarkerCopy(InFormat(bytes, format));
    ASSERT_OK(copy);
    EXPECT_EQ(EncodeMarkerCopy(copy->marker, copy->sequence), bytes);
  }
}

// A rewrite takes this many changes at least, and at most.
constexpr std::uint64_t kLeastSteps = 7;
constexpr std::uint64_t kMostSteps = 11;

// Each write is stopped by a kill or an error that leaves its bytes in the cache, and the last by a
// power cut. Rewriting the durable copy first would lose both.
void CrashThreeTimes(std::uint64_t seed, std::string_view unreadable,
                     std::uint64_t depth = kLeastSteps, bool full = false) {
  SCOPED_TRACE(seed);
  const std::unique_ptr<Runtime> runtime = NewRealRuntime();
  const std::unique_ptr<Disk> memory = NewDisk();
  const std::unique_ptr<FaultDisk> disk = NewFaultDisk(*memory, *runtime, {.seed = seed});
  ASSERT_OK(MarkerFiles::Read(*disk, kDirectory)->Write(LiveAt(5)));

  const std::array kinds = {seed % 2 == 0 ? Fault::Kind::kKill : Fault::Kind::kFail,
                            Fault::Kind::kKill, Fault::Kind::kPowerCut};
  if (full) {
    ASSERT_OK(disk->SetQuota(*disk->Usage()));
  }
  std::uint64_t steps = seed / 2;
  for (std::size_t round = 0; round < kinds.size(); ++round, steps /= depth) {
    if (round == 1 && !unreadable.empty()) {
      disk->Inject({.operations = Operations::kRead,
                    .path = std::string(unreadable),
                    .times = Fault::kForever});
    }
    Result<MarkerFiles> files = MarkerFiles::Read(*disk, kDirectory);
    disk->ClearFaults();
    if (round == 1 && files.status().code() == Code::kIo) continue;  // The other copy is torn.
    ASSERT_TRUE(files->found());
    disk->Inject({.kind = kinds[round], .after = steps % depth});
    if (files->Write(round == 0 ? LiveAt(6) : *files->found()).ok()) {
      EXPECT_GE(steps % depth, kLeastSteps);
      continue;
    }
    if (disk->down()) disk->Restart();
    EXPECT_FALSE(files->Write(LiveAt(7)).ok());
  }
  const std::optional<OverallMarker> found = MarkerFiles::Read(*disk, kDirectory)->found();
  ASSERT_TRUE(found);
  EXPECT_TRUE(found->version() == Version{5} || found->version() == Version{6});
}

TEST(Marker, SurvivesAPowerCutWhileACachedCopyIsRewritten) {
  for (std::uint64_t seed = 0; seed < 1400; ++seed) CrashThreeTimes(seed, "");
}

TEST(Marker, SurvivesTheSameWhenOneRecoveryCannotReadACopy) {
  for (std::uint64_t seed = 0; seed < 1400; ++seed) {
    CrashThreeTimes(seed, "marker.0");
    CrashThreeTimes(seed, "marker.1");
  }
}

TEST(Marker, SurvivesTheSameAtEveryStepOfReplacingAStaleCopyAndOnAFullDisk) {
  for (std::uint64_t seed = 0; seed < 2 * kMostSteps * kMostSteps * kMostSteps; ++seed) {
    CrashThreeTimes(seed, "", kMostSteps);
    CrashThreeTimes(seed, "", kMostSteps, /*full=*/true);
  }
}

Version VersionIn(Disk& disk, std::string_view copy) {
  return DecodeMarkerCopy(*ReadRawFile(disk, JoinPath(kDirectory, copy)))->marker.version();
}

// Leaves version 6 durable in one copy, and version 5 in the other.
std::unique_ptr<Disk> StopBetweenTheCopies(Runtime& runtime) {
  std::unique_ptr<Disk> memory = NewDisk();
  const std::unique_ptr<FaultDisk> disk = NewFaultDisk(*memory, runtime, {});
  Result<MarkerFiles> files = MarkerFiles::Read(*disk, kDirectory);
  EXPECT_OK(files->Write(LiveAt(5)));
  disk->Inject({.kind = Fault::Kind::kKill, .after = 2, .effect = Fault::Effect::kNone});
  EXPECT_FALSE(files->Write(LiveAt(6)).ok());
  EXPECT_EQ(VersionIn(*memory, "marker.0"), Version{6});
  EXPECT_EQ(VersionIn(*memory, "marker.1"), Version{5});
  return memory;
}

void InterruptTwoRecoveries(bool full) {
  const std::unique_ptr<Runtime> runtime = NewRealRuntime();
  for (std::uint64_t seed = 0; seed < 20 * kMostSteps * kMostSteps; ++seed) {
    SCOPED_TRACE(seed);
    const std::unique_ptr<Disk> memory = StopBetweenTheCopies(*runtime);
    const std::unique_ptr<FaultDisk> disk = NewFaultDisk(*memory, *runtime, {.seed = seed});
    for (const std::uint64_t steps : {seed % kMostSteps, seed / kMostSteps % kMostSteps}) {
      if (full) {
        ASSERT_OK(disk->SetQuota(*disk->Usage()));
      }
      disk->Inject({.kind = Fault::Kind::kPowerCut, .after = steps});
      if (MarkerFiles::Read(*disk, kDirectory)->Write(LiveAt(6)).ok()) disk->CutPower();
      disk->Restart();
      ASSERT_EQ(MarkerFiles::Read(*disk, kDirectory)->found()->version(), Version{6});
    }
  }
}

TEST(Marker, AnInterruptedRecoveryKeepsTheCopyThatItAdopted) {
  InterruptTwoRecoveries(/*full=*/false);
}

TEST(Marker, AnInterruptedRecoveryKeepsItOnAFullDiskToo) { InterruptTwoRecoveries(/*full=*/true); }

TEST(Marker, OnlyACommitWaitsForRoomForTheSpare) {
  const std::unique_ptr<Runtime> runtime = NewRealRuntime();
  const std::unique_ptr<Disk> memory = StopBetweenTheCopies(*runtime);
  const std::unique_ptr<FaultDisk> disk = NewFaultDisk(*memory, *runtime, {});
  ASSERT_OK(disk->SetQuota(*disk->Usage()));
  Result<MarkerFiles> files = MarkerFiles::Read(*disk, kDirectory);
  ASSERT_OK(files->Write(LiveAt(6)));
  ASSERT_OK(disk->SetQuota(*disk->Usage()));
  OverallMarker pruned = LiveAt(6);
  pruned.floor = Version{4};
  ASSERT_OK(files->Write(pruned));
  EXPECT_TRUE(HasCode(files->Write(LiveAt(7)), Code::kDiskFull));
  EXPECT_TRUE(MarkerFiles::Read(*disk, kDirectory)->FoundInBoth(pruned));
}

TEST(Marker, AShortageOfDescriptorsOnlyPutsOffTheLookAtTheSpare) {
  struct ShortDisk final : ForwardingDisk {
    using ForwardingDisk::ForwardingDisk;
    Result<std::unique_ptr<File>> Open(const std::string& path, OpenMode mode) override {
      if (is_short) return Status(Code::kOverloaded, "too many open files");
      return below().Open(path, mode);
    }
    bool is_short = false;
  };
  const std::unique_ptr<Disk> memory = NewDisk();
  ShortDisk disk(*memory);
  Result<MarkerFiles> files = MarkerFiles::Read(disk, kDirectory);
  ASSERT_OK(files->Write(LiveAt(5)));
  ASSERT_OK(memory->Remove(kDirectory + "/spare-copy"));
  disk.is_short = true;
  for (std::uint64_t version = 6; version < 600; ++version)
    ASSERT_OK(files->Write(LiveAt(version)));
  disk.is_short = false;
  ASSERT_OK(files->Write(LiveAt(600)));
  EXPECT_OK(memory->Stat(kDirectory + "/spare-copy"));
}

TEST(Marker, AFullDiskDoesNotStopTheRewriteOfAStaleCopy) {
  const std::unique_ptr<Runtime> runtime = NewRealRuntime();
  const std::unique_ptr<Disk> memory = StopBetweenTheCopies(*runtime);
  ASSERT_OK(RemoveFile(*memory, kDirectory + "/spare-copy"));  // Earlier releases kept none.
  const std::unique_ptr<FaultDisk> disk = NewFaultDisk(*memory, *runtime, {});
  ASSERT_OK(disk->SetQuota(*disk->Usage()));
  ASSERT_OK(MarkerFiles::Read(*disk, kDirectory)->Write(LiveAt(6)));
  EXPECT_EQ(VersionIn(*disk, "marker.1"), Version{6});
}

}  // namespace
}  // namespace tallyfold
