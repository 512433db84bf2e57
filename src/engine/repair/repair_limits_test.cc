// Repairs that meet more damage, lose their peers or are stopped. None leaves less than it found.

#include <gmock/gmock.h>

#include "disk/files.h"
#include "disk/memory_disk.h"
#include "engine/history/landmarks.h"
#include "log/format.h"
#include "log/log.h"
#include "support/sim_runtime.h"
#include "support/test_peer.h"

namespace tallyfold {
namespace {

constexpr Version kTip{200};

class HardRepair : public testing::Test {
 protected:
  HardRepair() {
    // Nothing changes these, and they are too long for a page, so only a base holds them.
    KeyValues genesis = ledger.history.genesis();
    for (int i = 0; i < 200; ++i) genesis["cold/" + std::to_string(i)] = std::string(2000, 'v');
    ledger.model = Model(genesis, ledger.options.ledger, ledger.options.validators);
    ledger.options.await_repair = true;
    ledger.Start();
    ledger.CommitBlocks(Number(kTip));
    ledger.Close();
    peer.emplace(ledger);
  }

  std::vector<std::string> FilesOf(const std::string& store, std::string_view stem) const {
    std::vector<std::string> paths = *ListFiles(*ledger.disk, ledger.PathOf(store));
    std::erase_if(paths, [&](const std::string& path) {
      return !path.starts_with(JoinPath(ledger.PathOf(store), stem));
    });
    return paths;
  }
  std::string BaseOf(const std::string& shard) const { return FilesOf(shard, "base_0").back(); }

  void DamageBase(const std::string& shard) const {
    // Parity mends either alone.
    const std::size_t offset = ReadRawFile(*ledger.disk, BaseOf(shard))->find("vvvv");
    for (const std::size_t sector : {0, 2})
      ledger.FlipByte(BaseOf(shard), offset + sector * kPageBytes);
  }

  void DamageFrames(const std::string& store, std::uint64_t first, std::uint64_t count = 1) const {
    Log log(*ledger.disk,
            {.directory = ledger.PathOf(store), .ledger = ledger.options.ledger, .store = store});
    ASSERT_OK(log.FindEnd(std::nullopt));
    std::vector<Location> places;
    for (std::uint64_t version = first; version < first + count; ++version) {
      places.push_back(log.Locate(log.Find(Version{version})->payload_position()));
    }
    for (const Location& place : places) ledger.FlipByte(place.file, place.offset + 40);
  }

  // Opens with the scrub on, until it has found damage in a store.
  void ScrubUntilItNames(const std::string& store) {
    ledger.options.scrub_bytes_per_second = std::uint64_t{16} << 30;
    ledger.Reopen();
    ledger.options.scrub_bytes_per_second = 0;
    ASSERT_EQ(ledger.engine->phase(), Phase::kLive);
    ASSERT_TRUE(ledger.Eventually([&] { return Names(store); })) << store;
  }
  bool Names(const std::string& store) const {
    return std::ranges::count(ledger.engine->statistics().damage, store, &Damage::store) > 0;
  }

  // Raises the floor, and then keeps it where it is.
  void PruneTo(std::uint64_t versions, const std::function<bool()>& dropped) {
    ledger.options.retained_versions = versions;
    ledger.Reopen();
    ASSERT_TRUE(
        ledger.Eventually([&] { return ledger.engine->floor() > Version{0} && dropped(); }));
    ledger.options.retained_versions.reset();
    ledger.Close();
  }

  void ExpectCommitsAfterARestart() {
    ledger.Reopen();
    ASSERT_EQ(ledger.engine->phase(), Phase::kLive) << ledger.engine->statistics().error.ToString();
    ledger.CommitBlocks(3);
    EXPECT_EQ(ledger.engine->committed()->header, ledger.model.header(ledger.model.tip()));
  }

  void ExpectWhole() {
    EXPECT_TRUE(ledger.engine->statistics().damage.empty());
    ASSERT_NO_FATAL_FAILURE(ExpectCommitsAfterARestart());
    ledger.Close();
    EXPECT_OK(VerifyDirectory(ledger.options, *ledger.disk, *ledger.runtime));
  }

  TestLedger ledger;
  std::optional<TestPeer> peer;
};

TEST_F(HardRepair, AShardIsNotCutWhenAWriteSetThatWouldBringItBackIsLost) {
  DamageFrames("state_02", 10);
  DamageFrames("write_sets", 20);
  peer->floor = Version{100};
  ASSERT_NO_FATAL_FAILURE(ScrubUntilItNames("state_02"));
  const std::vector<std::string> segments = FilesOf("state_02", "0");
  EXPECT_TRUE(HasCode(ledger.engine->Repair(&*peer), Code::kCorrupt));
  EXPECT_TRUE(Names("state_02"));
  EXPECT_EQ(FilesOf("state_02", "0"), segments);
  ExpectCommitsAfterARestart();
}

TEST_F(HardRepair, AShardIsMendedThoughOtherRecordsOfALaterVersionAreLost) {
  DamageFrames("state_02", 10);
  DamageFrames("events", 20);
  peer->floor = Version{100};
  ASSERT_NO_FATAL_FAILURE(ScrubUntilItNames("state_02"));
  EXPECT_OK(ledger.engine->Repair(&*peer));
  EXPECT_FALSE(Names("state_02"));
  ExpectCommitsAfterARestart();
}

TEST_F(HardRepair, OneShardIsMendedThoughAnotherCannotBe) {
  DamageFrames("state_02", 10);
  DamageBase("state_09");
  peer->floor = Version{100};
  ASSERT_NO_FATAL_FAILURE(ScrubUntilItNames("state_09"));
  ASSERT_TRUE(Names("state_02"));
  EXPECT_OK(ledger.engine->Repair(&*peer));
  EXPECT_TRUE(Names("state_09"));
  EXPECT_FALSE(Names("state_02"));
  EXPECT_TRUE(HasCode(ledger.engine->Repair(&*peer), Code::kPruned));
  ExpectCommitsAfterARestart();
}

TEST_F(HardRepair, WithNoPeersTheStateIsMendedBesideRecordsThatCannotBe) {
  DamageFrames("transactions", 20);
  DamageFrames("state_02", 10);
  ASSERT_NO_FATAL_FAILURE(ScrubUntilItNames("state_02"));
  ASSERT_TRUE(ledger.Eventually([&] { return Names("transactions"); }));
  EXPECT_OK(ledger.engine->Repair(nullptr));
  EXPECT_FALSE(Names("state_02"));
  EXPECT_TRUE(Names("transactions"));
}

TEST_F(HardRepair, TheMerkleStoreIsNotCutWhenAShardsFrameIsLost) {
  DamageFrames("merkle", 5);
  DamageFrames("state_02", 10);
  DamageFrames("write_sets", 20);
  peer->floor = Version{100};
  ASSERT_NO_FATAL_FAILURE(ScrubUntilItNames("state_02"));
  EXPECT_TRUE(HasCode(ledger.engine->Repair(&*peer), Code::kCorrupt));
  ExpectCommitsAfterARestart();
}

TEST_F(HardRepair, AShardOutlastsPeersThatGoWhileItIsFetchedAndDoesNotStopPruning) {
  const std::string damaged = BaseOf("state_03");
  const std::string sound = BaseOf("state_15");
  DamageBase("state_03");
  ASSERT_NO_FATAL_FAILURE(PruneTo(50, [&] { return !ledger.disk->Stat(sound).ok(); }));
  ASSERT_NO_FATAL_FAILURE(ScrubUntilItNames("state_03"));
  const std::vector<std::string> files = FilesOf("state_03", "base_0");
  ASSERT_THAT(files, testing::Contains(damaged));
  peer->parts_until_gone = 2;
  EXPECT_TRUE(HasCode(ledger.engine->Repair(&*peer), Code::kUnavailable));
  EXPECT_EQ(ledger.engine->phase(), Phase::kLive);
  EXPECT_EQ(FilesOf("state_03", "base_0"), files);

  peer->parts_until_gone = 1000;
  ASSERT_OK(ledger.engine->Repair(&*peer));
  ExpectWhole();
}

TEST_F(HardRepair, AShardIsFetchedAtTheWindowsEdgeOnceThePeersHavePrunedTheFloor) {
  ASSERT_NO_FATAL_FAILURE(PruneTo(150, [] { return true; }));
  for (const std::string& path : FilesOf("state_03", "")) ASSERT_OK(ledger.disk->Remove(path));
  ledger.options.retained_versions = 150;
  ledger.Reopen();
  ASSERT_EQ(ledger.engine->floor(), Version{51});

  // Neither a window that still holds the peers' floor nor a vain try costs a version.
  peer->floor = Version{100};
  for (const Version reached : {kTip, Version{248}}) {
    peer->reached = reached;
    EXPECT_TRUE(HasCode(ledger.engine->Repair(&*peer), Code::kPruned));
    EXPECT_EQ(ledger.engine->floor(), Version{51});
  }

  peer->reached = Version{260};
  ASSERT_OK(ledger.engine->Repair(&*peer));
  EXPECT_EQ(ledger.engine->floor(), Version{111});
  EXPECT_OK((*ledger.engine->ReadAt(Version{111}))->Prove(std::array{std::string_view("cold/1")}));
  EXPECT_OK(ledger.engine->ProveOpening(kTip));
  ExpectWhole();
}

TEST_F(HardRepair, ItKeepsLandmarksOfTheVersionsThatItGivesUp) {
  ASSERT_NO_FATAL_FAILURE(PruneTo(150, [] { return true; }));
  for (const std::string& path : FilesOf("state_03", "")) ASSERT_OK(ledger.disk->Remove(path));
  ledger.options.retained_versions = 150;
  ledger.Reopen();
  peer->floor = Version{100};
  peer->reached = Version{260};
  ASSERT_OK(ledger.engine->Repair(&*peer));
  ASSERT_EQ(ledger.engine->floor(), Version{111});
  const Result<Landmarks> kept = ReadLandmarks(*ledger.disk, ledger.options.directory);
  ASSERT_OK(kept);
  EXPECT_EQ(kept->marks.size(), 111);
}

TEST_F(HardRepair, SoIsTheAccumulatorOrAShardWhoseWriteSetsBelowThatEdgeAreLost) {
  DamageFrames("write_sets", 80);
  ASSERT_NO_FATAL_FAILURE(PruneTo(150, [] { return true; }));
  ledger.options.retained_versions = 150;
  for (const auto& [store, floor] : {std::pair("state_03", 100), std::pair("accumulator", 150)}) {
    ledger.Close();
    ASSERT_OK(RemoveAll(*ledger.disk, ledger.PathOf(store)));
    peer->floor = Version{static_cast<std::uint64_t>(floor)};
    peer->reached = Version{Number(peer->floor) + 160};
    ledger.Reopen();
    ASSERT_OK(ledger.engine->Repair(&*peer)) << store;
    EXPECT_EQ(ledger.engine->floor(), Version{Number(peer->floor) + 11});
  }
  ExpectWhole();
}

TEST_F(HardRepair, ALedgerStoreIsNotCutWhenThePeersLackOneOfItsVersions) {
  const std::vector<std::string> segments = FilesOf("events", "0");
  ASSERT_OK(ledger.disk->Remove(segments[segments.size() / 2]));
  const std::string last = *ReadRawFile(*ledger.disk, segments.back());
  peer->lacks = [](Version version) { return version > Version{50}; };
  ledger.Reopen();
  EXPECT_TRUE(HasCode(ledger.engine->Repair(&*peer), Code::kPruned));
  ASSERT_EQ(FilesOf("events", "0").size(), segments.size() - 1);
  EXPECT_EQ(*ReadRawFile(*ledger.disk, segments.back()), last);
}

TEST_F(HardRepair, DamageThatIsLeftOutlastsARestartAndHindersNoOtherRepair) {
  DamageFrames("events", 20);
  DamageBase("state_09");
  peer->floor = Version{100};
  ASSERT_NO_FATAL_FAILURE(ScrubUntilItNames("state_09"));
  EXPECT_TRUE(HasCode(ledger.engine->Repair(&*peer), Code::kPruned));
  ledger.Close();
  ASSERT_OK(ledger.disk->Remove(FilesOf("merkle", "0").back()));
  ASSERT_NO_FATAL_FAILURE(ExpectCommitsAfterARestart());
  ledger.Reopen();
  EXPECT_TRUE(Names("events"));
  EXPECT_TRUE(Names("state_09"));
  EXPECT_THAT(ledger.engine->statistics().damage.back().cause, testing::HasSubstr("state_09"));

  peer->floor = Version{0};
  ASSERT_OK(ledger.engine->Repair(&*peer));
  ledger.Reopen();
  ExpectWhole();
}

TEST_F(HardRepair, RememberedDamageGoesOnceItsFileIsPutBack) {
  ASSERT_OK(CopyAll(*ledger.disk, ledger.PathOf("events"), *ledger.disk, "/saved"));
  DamageFrames("events", 20);
  ledger.Reopen();
  ASSERT_TRUE(HasCode((*ledger.engine->ReadAt(Version{20}))->Records(), Code::kCorrupt));
  ASSERT_TRUE(HasCode(ledger.engine->Repair(nullptr), Code::kCorrupt));
  ledger.Close();
  ASSERT_OK(RemoveAll(*ledger.disk, ledger.PathOf("events")));
  ASSERT_OK(CopyAll(*ledger.disk, "/saved", *ledger.disk, ledger.PathOf("events")));
  ledger.Reopen();
  ASSERT_OK(ledger.engine->Repair(nullptr));
  ExpectWhole();
}

TEST_F(HardRepair, AShardIsNotReplacedBecausePeersOnceLackedABlockOfItsBase) {
  DamageBase("state_03");
  ASSERT_NO_FATAL_FAILURE(ScrubUntilItNames("state_03"));
  const std::vector<std::string> segments = FilesOf("state_03", "0");
  peer->parts_called_pruned = 1;
  peer->parts_until_gone = 2;
  EXPECT_FALSE(ledger.engine->Repair(&*peer).ok());
  EXPECT_EQ(FilesOf("state_03", "0"), segments);
  ExpectCommitsAfterARestart();
}

TEST_F(HardRepair, AVersionThatPeersHaveDamagedTooDoesNotHoldUpTheOthers) {
  DamageFrames("transactions", 20);
  DamageFrames("events", 50);
  peer->damaged = Version{20};
  ledger.Reopen();
  for (const Version version : {Version{20}, Version{50}}) {
    ASSERT_TRUE(HasCode((*ledger.engine->ReadAt(version))->Records(), Code::kCorrupt));
  }
  EXPECT_TRUE(HasCode(ledger.engine->Repair(&*peer), Code::kUnavailable));
  EXPECT_TRUE(Names("transactions"));
  EXPECT_OK((*ledger.engine->ReadAt(Version{50}))->Records());
}

TEST_F(HardRepair, ALogWithAGapAndAShortEndKeepsTheFilesBetween) {
  const std::vector<std::string> segments = FilesOf("transactions", "0");
  ASSERT_OK(ledger.disk->Remove(segments[1]));
  ASSERT_OK(ledger.disk->Remove(segments.back()));
  // Only this node has it.
  peer->damaged = Version{100};
  ledger.Reopen();
  ASSERT_OK(ledger.engine->Repair(&*peer));
  ExpectWhole();
}

TEST_F(HardRepair, DamageThatRetentionHasPassedIsForgotten) {
  DamageFrames("transactions", 100);
  ASSERT_NO_FATAL_FAILURE(ScrubUntilItNames("transactions"));
  ASSERT_TRUE(HasCode(ledger.engine->Repair(nullptr), Code::kCorrupt));
  ASSERT_NO_FATAL_FAILURE(PruneTo(100, [] { return true; }));
  ledger.Reopen();
  ASSERT_OK(ledger.engine->Repair(nullptr));
  ExpectWhole();
}

TEST_F(HardRepair, DamageAcrossTheFloorDoesNotKeepTheStateFromBeingMended) {
  DamageFrames("transactions", 100, 3);
  ASSERT_NO_FATAL_FAILURE(PruneTo(100, [] { return true; }));
  ASSERT_NO_FATAL_FAILURE(ScrubUntilItNames("transactions"));
  ASSERT_TRUE(HasCode(ledger.engine->Repair(nullptr), Code::kCorrupt));
  ledger.Close();
  ASSERT_OK(ledger.disk->Remove(FilesOf("merkle", "0").back()));
  ExpectCommitsAfterARestart();
  EXPECT_TRUE(Names("transactions"));
}

// The first version can be made with no peer, which shows nothing about the rest.
TEST(StraySegment, IsKeptWhileThePeersLackTheFirstVersionWithTransactions) {
  TestLedger ledger;
  ledger.options.await_repair = true;
  ledger.Start();
  ledger.model.Apply(TestBlock{});
  ledger.CommitBlocks(Number(kTip));
  const EngineOptions other = ledger.OptionsFor("restored");
  {
    const auto node = *Engine::Open(other, *ledger.disk, *ledger.runtime);
    ledger.RestoreInto(*node, Version{30});
    ledger.CatchUp(*node, ledger.model.tip());
  }
  ledger.Close();
  const std::string path = ListFiles(*ledger.disk, ledger.PathOf("transactions"))->front();
  const std::string stray = *ReadRawFile(
      *ledger.disk, ListFiles(*ledger.disk, JoinPath(other.directory, "transactions"))->front());
  ASSERT_OK(WriteRawFile(*ledger.disk, path, stray));
  ledger.options.scrub_bytes_per_second = std::uint64_t{16} << 30;
  ledger.Reopen();
  ASSERT_TRUE(ledger.Eventually([&] { return !ledger.engine->statistics().damage.empty(); }));

  TestPeer peer(ledger);
  peer.floor = Version{100};
  EXPECT_OK(ledger.engine->Repair(&peer));
  EXPECT_FALSE(ledger.engine->statistics().damage.empty());
  EXPECT_TRUE(*ReadRawFile(*ledger.disk, path) == stray);
  peer.floor = Version{0};
  ASSERT_OK(ledger.engine->Repair(&peer));
  ledger.Close();
  EXPECT_OK(VerifyDirectory(ledger.options, *ledger.disk, *ledger.runtime));
}

TEST(LostSegment, OneThatIsRemovedBeforeTheFirstWriteIsNotMadeAgainWithAHole) {
  const TestLedger ledger;
  Log log(*ledger.disk, {.directory = "/log", .ledger = ledger.options.ledger, .store = "log"});
  ASSERT_OK(log.Cut(std::nullopt));
  const Progress first = log.Stage(Version{0}, "first").progress;
  ASSERT_OK(log.Flush(Version{0}));
  ASSERT_OK(log.Cut(first));
  ASSERT_OK(ledger.disk->Remove(ListFiles(*ledger.disk, "/log")->front()));
  log.Stage(Version{1}, "second");
  EXPECT_TRUE(HasCode(log.Flush(Version{1}), Code::kIo));
  EXPECT_TRUE(ListFiles(*ledger.disk, "/log")->empty());
}

TEST_F(HardRepair, DamageThatTheRepairItselfMeetsIsMendedInTheSameCall) {
  DamageFrames("write_sets", 120);
  DamageFrames("write_sets", 20);
  ASSERT_OK(RemoveAll(*ledger.disk, ledger.PathOf("state_02")));
  ledger.Reopen();
  ASSERT_OK(ledger.engine->Repair(&*peer));
  ExpectWhole();
}

TEST_F(HardRepair, APrunedLogThatLosesItsOldestFileIsFetchedAgain) {
  const std::string first = FilesOf("transactions", "0").front();
  ASSERT_NO_FATAL_FAILURE(PruneTo(30, [&] { return FilesOf("transactions", "0").size() < 20; }));
  ASSERT_NE(FilesOf("transactions", "0").front(), first);
  ASSERT_OK(ledger.disk->Remove(FilesOf("transactions", "0").front()));
  ledger.Reopen();
  ASSERT_OK(ledger.engine->Repair(&*peer));
  ExpectWhole();
}

TEST_F(HardRepair, TheMerkleStoresOldestFileIsMissedAndMadeAgain) {
  ASSERT_OK(ledger.disk->Remove(FilesOf("merkle", "0").front()));
  EXPECT_TRUE(
      HasCode(VerifyDirectory(ledger.options, *ledger.disk, *ledger.runtime), Code::kCorrupt));
  ledger.Reopen();
  EXPECT_OK((*ledger.engine->ReadAt(Version{1}))->Prove(std::array{std::string_view("m/ledger")}));
  ExpectWhole();
}

TEST_F(HardRepair, TheLabelOfTheFileThatHoldsTheFloorIsScrubbedAndMended) {
  const std::string first = FilesOf("metadata", "0").front();
  ASSERT_NO_FATAL_FAILURE(PruneTo(30, [&] { return !ledger.disk->Stat(first).ok(); }));
  ledger.Reopen();
  Log log(*ledger.disk, {.directory = ledger.PathOf("metadata"),
                         .ledger = ledger.options.ledger,
                         .store = "metadata"});
  const Version floor = *ledger.engine->floor();
  ledger.Close();
  ASSERT_OK(log.FindEnd(std::nullopt));
  // Each of these frames takes one page.
  const Location at_floor =
      log.Locate(Number(floor) * logs::PositionOf(kPageBytes / logs::kSectorBytes));
  ASSERT_GT(at_floor.offset, kPageBytes);
  ledger.FlipByte(at_floor.file, 3000);
  ASSERT_NO_FATAL_FAILURE(ScrubUntilItNames("metadata"));
  ASSERT_OK(ledger.engine->Repair(nullptr));
  ExpectWhole();
}

TEST_F(HardRepair, APassOfTheScrubReadsAllOfEveryLedgerStore) {
  DamageFrames("metadata", Number(kTip) - 1);
  ledger.options.scrub_bytes_per_second = std::uint64_t{16} << 30;
  ledger.Reopen();
  ASSERT_TRUE(ledger.Eventually([&] { return ledger.engine->statistics().scrub.passes > 0; }));
  EXPECT_TRUE(Names("metadata"));
}

TEST_F(HardRepair, OldDamageThatNobodyCanMendDoesNotHideNewDamage) {
  DamageFrames("transactions", 190);
  ASSERT_NO_FATAL_FAILURE(DamageFrames("events", 1, 90));
  peer->floor = Version{100};
  ledger.Reopen();
  const auto read = [&](std::uint64_t version) {
    return (*ledger.engine->ReadAt(Version{version}))->Records().status();
  };
  const auto read_old_versions = [&] {
    for (std::uint64_t version = 90; version > 0; --version) static_cast<void>(read(version));
  };
  read_old_versions();
  ASSERT_OK(ledger.engine->Repair(&*peer));
  read_old_versions();
  EXPECT_TRUE(HasCode(read(190), Code::kCorrupt));
  ASSERT_OK(ledger.engine->Repair(&*peer));
  EXPECT_OK(read(190));
}

TEST_F(HardRepair, ARepairThatIsStoppedEndsAndTheNextOneFinishes) {
  for (const std::string& segment : FilesOf("state_02", "0"))
    ASSERT_OK(ledger.disk->Remove(segment));
  int asked = 0;
  ledger.options.should_stop = [&] { return ++asked > 300; };
  EXPECT_TRUE(HasCode(ledger.Open(), Code::kCancelled));
  ledger.options.should_stop = nullptr;
  ledger.Reopen();
  ExpectWhole();
}

TEST(MovedRepair, ALogThatIsShortOnADiskWithOtherSectorsNeedsOnlyWhatItLacks) {
  for (const auto& [before, after] : {std::pair(4096, 512), std::pair(512, 4096)}) {
    TestLedger ledger;
    ledger.options.await_repair = true;
    const std::string events = ledger.PathOf("events");
    const std::unique_ptr<Disk> first = NewMemoryDisk(before);
    const std::unique_ptr<Disk> second = NewMemoryDisk(after);
    for (const std::size_t blocks : {30, 4}) {
      for (std::size_t i = 0; i < blocks; ++i) ledger.model.Apply(ledger.history.NextBlock());
      ledger.CatchUp(**Engine::Open(ledger.options, *first, *ledger.runtime), ledger.model.tip());
      if (blocks == 4) {
        ASSERT_OK(RemoveAll(*first, events));
      }
      const std::string& copied = blocks == 4 ? ledger.options.directory : events;
      ASSERT_OK(CopyAll(*first, copied, *second, copied));
    }
    TestPeer peer(ledger);
    peer.floor = Version{25};
    auto moved = *Engine::Open(ledger.options, *second, *ledger.runtime);
    ASSERT_OK(moved->Repair(&peer));
    ledger.ExpectMatchesModel(*moved);
    moved.reset();
    EXPECT_OK(VerifyDirectory(ledger.options, *second, *ledger.runtime));
  }
}

}  // namespace
}  // namespace tallyfold
