// A node whose old logs are gone mends any one file or folder by itself, and loses no version (H2).

#include <gtest/gtest.h>

#include <random>

#include "disk/files.h"
#include "sim/scenario.h"
#include "sync/remote_source.h"

namespace tallyfold::sim {
namespace {

using std::chrono::seconds;

constexpr int kRounds = 6;

bool ReadsBackWhole(Scenario& s) {
  const RemoteCall call = PeerCall(s.network().TransportOf(kA), kD);
  for (Result<ReadBackProgress> progress = ReadBackProgress(); progress.ok();
       progress = AskToReadBack(call, progress->ticket, seconds(1))) {
    if (progress->stage != ReadBackProgress::Stage::kUnderWay) {
      return progress->stage == ReadBackProgress::Stage::kWhole;
    }
    s.Sleep(std::chrono::milliseconds(200));
  }
  return false;
}

// Returns what it did.
std::string Harm(Disk& disk, std::mt19937_64& random) {
  constexpr std::array kKinds = {".sealed", ".sealed", ".log",         "pages_",
                                 "base_",   "tree_",   "transactions/"};
  std::vector<std::string> paths = *ListFiles(disk, std::string(kDataDirectory));
  const std::string_view kind = kKinds[random() % kKinds.size()];
  std::erase_if(paths, [&](const auto& path) { return path.find(kind) == std::string::npos; });
  const std::string path = paths.at(random() % paths.size());
  const std::uint64_t way = random() % 4;
  if (way < 2) {
    const std::string lost = way == 0 ? path : ParentOf(path);
    EXPECT_OK(RemoveAll(disk, lost));
    return "removed " + lost;
  }
  std::string bytes = *ReadRawFile(disk, path);
  const std::size_t step = way == 2 ? bytes.size() : 512;
  for (std::size_t at = random() % std::max<std::size_t>(step, 1); at < bytes.size(); at += step)
    bytes[at] ^= 1;
  EXPECT_OK(WriteRawFile(disk, path, bytes));
  EXPECT_OK((*disk.Open(path, OpenMode::kWrite))->Sync());
  return "spoiled " + path;
}

struct Mending : testing::TestWithParam<std::uint64_t> {};
INSTANTIATE_TEST_SUITE_P(Seeds, Mending, testing::Range<std::uint64_t>(1, 3));

TEST_P(Mending, AnyFileOrFolderComesBack) {
  const auto body = [](Scenario& s) {
    std::mt19937_64 random(GetParam());
    s.BringAll();
    Version last = s.Pay(kA, 80);
    // Half of the runs keep those versions in an archive.
    if (GetParam() % 2 == 0) {
      s.AwaitServing(s.replicas(), last);
      ASSERT_OK(s.replica(kD)->Resync());
      s.Await([&] { return s.StatusOf(kD).counters.snapshot_syncs == 1; });
      s.Await([&] { return s.replica(kD)->engine()->floor() == Version{0}; });
    }
    for (int round = 0; round < kRounds && !HasFailure(); ++round) {
      last = s.Pay(kA, 6);
      s.Await([&] {
        return Number(s.replica(kD)->engine()->statistics().sealed.horizon) + 6 > Number(last);
      });
      s.AwaitServing({kD}, s.Pay(kA, 1 + random() % 4));
      s.Stop(kD, Cluster::Ending::kPowerCut);
      SCOPED_TRACE(Harm(s.disk(kD), random));
      s.Bring({kD});
      s.Await([&] { return ReadsBackWhole(s); });
      s.AwaitServing({kD}, last = s.Pay(kA));
      EXPECT_EQ(s.StatusOf(kD).counters.snapshot_syncs, 0);
    }
    for (Version version{0}; version <= last; version = Next(version)) {
      const auto snapshot = s.replica(kD)->engine()->ReadAt(version);
      ASSERT_OK(snapshot);
      ASSERT_OK(s.oracle().CheckSnapshot(kD, **snapshot, s.oracle().Keys()));
    }
    s.StopAll(Cluster::Ending::kPowerCut);
    EXPECT_OK(s.Verify(kD));
  };
  Scenario::Run(body, GetParam());
}

TEST_P(Mending, BadSectorsOfTheStateStopNothing) {
  const auto body = [](Scenario& s) {
    std::mt19937_64 random(GetParam());
    s.BringAll();
    s.AwaitServing(s.replicas(), s.Pay(kA, 30));
    s.Await([&] { return ReadsBackWhole(s); });
    const std::uint64_t recoveries = s.replica(kD)->engine()->statistics().recoveries;
    for (const std::string_view kind : {".log", "tree_", "pages_", "base_", ".log", "base_"}) {
      std::vector<std::string> paths = *ListFiles(s.disk(kD), std::string(kDataDirectory));
      std::erase_if(paths, [&](const std::string& path) {
        const bool is_state =
            path.find("/state_") != path.npos || path.find("/merkle/") != path.npos;
        return !is_state || path.find(kind) == path.npos || path.ends_with(".new") ||
               ReadRawFile(s.disk(kD), path)->empty();
      });
      const std::string path = paths.at(random() % paths.size());
      SCOPED_TRACE(path);
      std::string bytes = *ReadRawFile(s.disk(kD), path);
      // For a base that is more than its parity gives.
      const std::size_t first = kind == "base_" ? 0 : random() % bytes.size();
      for (std::size_t at = first; at < std::min(bytes.size(), first + (12 << 10)); at += 512)
        bytes[at] ^= 1;
      ASSERT_OK(WriteRawFile(s.disk(kD), path, bytes));
      ASSERT_OK((*s.disk(kD).Open(path, OpenMode::kWrite))->Sync());
      s.Await([&] {
        s.Pay(kA);
        return ReadsBackWhole(s);
      });
      ASSERT_EQ(s.replica(kD)->engine()->statistics().recoveries, recoveries);
    }
    EXPECT_GT(s.replica(kD)->engine()->statistics().repairs, 0);
    s.AwaitServing({kD}, s.Pay(kA));
    s.StopAll(Cluster::Ending::kPowerCut);
    EXPECT_OK(s.Verify(kD));
  };
  Scenario::Run(body, GetParam());
}

}  // namespace
}  // namespace tallyfold::sim
