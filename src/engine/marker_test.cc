#include "engine/marker.h"

#include "disk/fault_disk.h"
#include "disk/files.h"
#include "disk/memory_disk.h"
#include "support/expect.h"

namespace tallyfold {
namespace {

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
  EXPECT_TRUE(
      HasCode(DecodeMarkerCopy(EncodeMarkerCopy({}, 1, kDataFormat + 1)), Code::kNewerFormat));
}

// Each write is stopped by a kill or an error that leaves its bytes in the cache, and the last by a
// power cut. Rewriting the durable copy first would lose both.
void CrashThreeTimes(std::uint64_t seed, std::string_view unreadable) {
  SCOPED_TRACE(seed);
  const std::unique_ptr<Runtime> runtime = NewRealRuntime();
  const std::unique_ptr<Disk> memory = NewMemoryDisk();
  const std::unique_ptr<FaultDisk> disk = NewFaultDisk(*memory, *runtime, {.seed = seed});
  ASSERT_OK(MarkerFiles::Read(*disk, "/")->Write(LiveAt(5)));

  const std::array kinds = {seed % 2 == 0 ? Fault::Kind::kKill : Fault::Kind::kFail,
                            Fault::Kind::kKill, Fault::Kind::kPowerCut};
  constexpr std::uint64_t kLeastSteps = 7;
  std::uint64_t steps = seed / 2;
  for (std::size_t round = 0; round < kinds.size(); ++round, steps /= kLeastSteps) {
    if (round == 1 && !unreadable.empty()) {
      disk->Inject({.operations = Operations::kRead,
                    .path = std::string(unreadable),
                    .times = Fault::kForever});
    }
    Result<MarkerFiles> files = MarkerFiles::Read(*disk, "/");
    disk->ClearFaults();
    if (round == 1 && files.status().code() == Code::kIo) continue;  // The other copy is torn.
    ASSERT_TRUE(files->found());
    disk->Inject({.kind = kinds[round], .after = steps % kLeastSteps});
    EXPECT_FALSE(files->Write(round == 0 ? LiveAt(6) : *files->found()).ok());
    if (disk->down()) disk->Restart();
    EXPECT_FALSE(files->Write(LiveAt(7)).ok());
  }
  const std::optional<OverallMarker> found = MarkerFiles::Read(*disk, "/")->found();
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

}  // namespace
}  // namespace tallyfold
