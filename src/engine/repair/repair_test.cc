#include <gmock/gmock.h>

#include "disk/files.h"
#include "engine/marker.h"
#include "log/log.h"
#include "stores/ledger/ledger_version.h"
#include "support/test_peer.h"

namespace tallyfold {
namespace {

class Repair : public testing::Test {
 protected:
  Repair() {
    ledger.Start();
    ledger.CommitBlocks(25);
    ledger.Close();
    EXPECT_OK(CopyAll(*ledger.disk, ledger.options.directory, *ledger.disk, old_copy));
    ledger.Reopen();
    ledger.CommitBlocks(15);
    ledger.Close();
  }

  std::vector<std::string> Segments(const std::string& store) const {
    return *ListFiles(*ledger.disk, ledger.PathOf(store));
  }
  void Remove(const std::string& store) {
    ASSERT_OK(RemoveAll(*ledger.disk, ledger.PathOf(store)));
  }
  void UseOldCopyOf(const std::string& store) {
    Remove(store);
    ASSERT_OK(CopyAll(*ledger.disk, old_copy + "/" + store, *ledger.disk, ledger.PathOf(store)));
  }

  void ExpectWhole() {
    EXPECT_EQ(ledger.engine->phase(), Phase::kLive);
    EXPECT_EQ(ledger.engine->committed()->header.version, ledger.model.tip());
    EXPECT_TRUE(ledger.engine->statistics().damage.empty());
    ledger.CommitBlocks(1);
    ledger.Reopen();
    ledger.ExpectMatchesModel();
    ledger.Close();
    EXPECT_OK(VerifyDirectory(ledger.options, *ledger.disk, *ledger.runtime));
  }

  TestLedger ledger;
  const std::string old_copy = "/old";
};

TEST_F(Repair, ASectorThatCannotBeReadInALastFrameIsRewritten) {
  ledger.options.await_repair = true;
  TestPeer peer(ledger);
  for (const std::string store : {"metadata", "events", "merkle", "state_03"}) {
    SCOPED_TRACE(store);
    std::vector<std::string> logs = Segments(store);
    std::erase_if(logs, [](const std::string& path) { return !path.ends_with(".log"); });
    const Fault bad_sector{.operations = Operations::kRead,
                           .path = logs.back(),
                           .times = Fault::kForever,
                           .bad_byte = ReadRawFile(*ledger.disk, logs.back())->size() - 1};
    ledger.disk->Inject(bad_sector);
    ASSERT_OK(ledger.Open());
    if (ledger.engine->phase() == Phase::kDamaged) {
      ASSERT_OK(ledger.engine->Repair(&peer));
    }
    EXPECT_THAT(ledger.engine->recovery_report().ToString(), testing::HasSubstr("repaired"));
    ledger.Close();
    EXPECT_OK(VerifyDirectory(ledger.options, *ledger.disk, *ledger.runtime));
  }
  ledger.Reopen();
  ExpectWhole();
}

TEST_F(Repair, AnAccumulatorWithNoWholeFrameNeedsNoPeers) {
  const std::string first = Segments("accumulator").front();
  Remove("accumulator");
  ASSERT_OK(ledger.disk->CreateDirectory(ledger.PathOf("accumulator")));
  ASSERT_OK(WriteRawFile(*ledger.disk, first, ""));
  ASSERT_OK(ledger.Open());
  EXPECT_TRUE(ledger.engine->statistics().damage.empty());
  ledger.ExpectMatchesModel();
}

enum class Harm : std::uint8_t { kOlderCopy, kMissing, kFirstSegment, kMiddleSegment, kLastFrame };

class RepairAtOpen : public Repair,
                     public testing::WithParamInterface<std::tuple<std::string, Harm>> {};

TEST_P(RepairAtOpen, UsesPeersOnlyForRecords) {
  const auto& [store, harm] = GetParam();
  const std::vector<std::string> segments = Segments(store);
  ASSERT_GE(segments.size(), 3);
  if (harm == Harm::kOlderCopy) UseOldCopyOf(store);
  if (harm == Harm::kMissing) Remove(store);
  if (harm == Harm::kFirstSegment || harm == Harm::kMiddleSegment) {
    ASSERT_OK(RemoveAll(*ledger.disk, segments[harm == Harm::kFirstSegment ? 0 : 1]));
  }
  if (harm == Harm::kLastFrame) {
    ledger.FlipByte(segments.back(), ReadRawFile(*ledger.disk, segments.back())->size() - 1);
  }

  if (store == "accumulator" || store == "metadata") {
    ledger.Reopen();
  } else {
    const auto before = ledger.Files();
    const Status opened = ledger.Open();
    EXPECT_TRUE(HasCode(opened, Code::kCorrupt));
    EXPECT_THAT(opened.message(), testing::HasSubstr(store));
    EXPECT_TRUE(ledger.Files() == before);

    ledger.options.await_repair = true;
    ledger.Reopen();
    TestPeer peer(ledger);
    if (ledger.engine->phase() == Phase::kDamaged) {
      EXPECT_EQ(ledger.engine->committed()->header.version, Version{40});
      EXPECT_TRUE(HasCode(ledger.engine->ReadAt(Version{1}), Code::kCorrupt));
      EXPECT_EQ(ledger.engine->statistics().damage.back().store, store);
      ASSERT_OK(ledger.engine->Repair(&peer));
    }
    EXPECT_LE(peer.fetched, harm == Harm::kMissing ? 41 : 17);
  }
  EXPECT_THAT(ledger.engine->recovery_report().ToString(), testing::HasSubstr("repaired"));
  ExpectWhole();
}

std::string CaseName(const testing::TestParamInfo<RepairAtOpen::ParamType>& test) {
  constexpr std::array kNames = {"older", "missing", "first", "middle", "last"};
  return std::get<0>(test.param) + "_" + kNames[static_cast<int>(std::get<1>(test.param))];
}

INSTANTIATE_TEST_SUITE_P(LedgerStores, RepairAtOpen,
                         testing::Combine(testing::Values("transactions", "events", "write_sets",
                                                          "accumulator", "metadata"),
                                          testing::Values(Harm::kOlderCopy, Harm::kMissing,
                                                          Harm::kFirstSegment, Harm::kMiddleSegment,
                                                          Harm::kLastFrame)),
                         CaseName);

TEST_F(Repair, RebuildsAllFiveOnceAnHonestPeerAnswers) {
  for (const LedgerPart part : kLedgerParts) Remove(StoreNames()[IndexOf(part)]);
  ledger.options.await_repair = true;
  ledger.Reopen();
  EXPECT_TRUE(HasCode(ledger.engine->Repair(nullptr), Code::kCorrupt));
  TestPeer peer(ledger);
  peer.down = true;
  EXPECT_TRUE(HasCode(ledger.engine->Repair(&peer), Code::kUnavailable));
  peer.down = false;
  peer.lying = true;
  EXPECT_TRUE(HasCode(ledger.engine->Repair(&peer), Code::kUnavailable));
  EXPECT_EQ(ledger.engine->phase(), Phase::kDamaged);
  peer.lying = false;
  ASSERT_OK(ledger.engine->Repair(&peer));
  ExpectWhole();
}

TEST_F(Repair, ReplaysTheStateFromTheWriteSetsOrTakesItFromPeers) {
  ledger.options.await_repair = true;
  TestPeer peer(ledger);
  for (const char* store : {"merkle", "state_00", "state_07", "state_15"}) {
    SCOPED_TRACE(store);
    for (const bool missing : {false, true}) {
      ledger.Close();
      missing ? Remove(store) : UseOldCopyOf(store);
      ledger.Reopen();
      if (ledger.engine->phase() == Phase::kDamaged) {
        ASSERT_OK(ledger.engine->Repair(&peer));
      }
      EXPECT_THAT(ledger.engine->recovery_report().ToString(), testing::HasSubstr("repaired"));
      ledger.ExpectMatchesModel();
    }
  }
  EXPECT_EQ(peer.fetched, 0);
  ExpectWhole();
}

TEST_F(Repair, RebuildsAPrunedStoreFromItsFloor) {
  TestPeer peer(ledger);
  ledger.options.retained_versions = 20;
  ledger.options.await_repair = true;
  ledger.Reopen();
  ASSERT_TRUE(ledger.Eventually([&] { return ledger.engine->floor() > Version{5}; }));
  ledger.options.retained_versions.reset();
  for (const LedgerPart part : kLedgerParts) {
    ledger.Close();
    Remove(StoreNames()[IndexOf(part)]);
    ledger.Reopen();
    ASSERT_OK(ledger.engine->Repair(&peer));
  }
  ExpectWhole();
}

TEST_F(Repair, TheScrubFindsOneBadSectorAndOneVersionMendsIt) {
  const std::string path = Segments("write_sets")[1];
  ledger.FlipByte(path, 6000);
  ledger.options.scrub_bytes_per_second = std::uint64_t{16} << 30;
  ledger.Reopen();
  ASSERT_TRUE(ledger.Eventually([&] { return ledger.engine->statistics().scrub.passes > 0; }));
  const std::vector<Damage> damage = ledger.engine->statistics().damage;
  ASSERT_EQ(damage.size(), 1);
  EXPECT_EQ(damage.front().store, "write_sets");

  TestPeer peer(ledger);
  peer.down = true;
  EXPECT_TRUE(HasCode(ledger.engine->Repair(&peer), Code::kUnavailable));
  EXPECT_EQ(ledger.engine->phase(), Phase::kLive);
  peer.down = false;
  ASSERT_OK(ledger.engine->Repair(&peer));
  EXPECT_EQ(peer.fetched, 1);
  ExpectWhole();
}

TEST_F(Repair, AReadOfDamageFailsAndLeadsToItsRepair) {
  ledger.FlipByte(Segments("accumulator")[0], kPageBytes + 100);
  ledger.Reopen();
  int failures = 0;
  for (Version version{}; version <= ledger.model.tip(); version = Next(version)) {
    const auto snapshot = ledger.engine->ReadAt(version);
    const Status status = snapshot.ok() ? (*snapshot)->Frontier().status() : snapshot.status();
    EXPECT_TRUE(status.ok() || status.code() == Code::kCorrupt);
    failures += status.ok() ? 0 : 1;
  }
  EXPECT_GT(failures, 0);
  ASSERT_OK(ledger.engine->Repair(nullptr));
  ExpectWhole();
}

TEST_F(Repair, Gap34_RecordsWithValidChecksumsAreNeverServedUnlessTheRootHasThem) {
  Version forged{20};
  while (ledger.model.block(forged).records.write_sets.empty()) forged = Next(forged);
  MarkerFiles files = *MarkerFiles::Read(*ledger.disk, ledger.options.directory);
  OverallMarker marker = *files.found();
  {
    WorkerPool workers(*ledger.runtime, "test", 1);
    RecordCodec codec(workers);
    Log log(*ledger.disk, {.directory = ledger.PathOf("write_sets"),
                           .ledger = ledger.options.ledger,
                           .store = "write_sets"});
    ASSERT_OK(log.Cut(std::nullopt));
    for (Version version{}; version <= marker.version(); version = Next(version)) {
      ByteList list = ledger.model.block(version).records.write_sets;
      if (version == forged) {
        ByteList altered;
        for (std::size_t index = 0; index < list.size(); ++index) altered.Add("forged");
        list = altered;
      }
      log.Stage(version, codec.Encode(std::array{&std::as_const(list)}));
    }
    ASSERT_OK(log.Flush(marker.version()));
    marker.progress[IndexOf(LedgerPart::kWriteSets)] = *log.tip();
    ASSERT_OK(files.Write(marker));
  }
  EXPECT_TRUE(
      HasCode(VerifyDirectory(ledger.options, *ledger.disk, *ledger.runtime), Code::kCorrupt));
  ledger.Reopen();
  const std::shared_ptr<const Snapshot> snapshot = *ledger.engine->ReadAt(forged);
  EXPECT_TRUE(HasCode(snapshot->Records(), Code::kCorrupt));
  EXPECT_TRUE(HasCode(snapshot->RecordsOf(0), Code::kCorrupt));

  TestPeer peer(ledger);
  ASSERT_OK(ledger.engine->Repair(&peer));
  ExpectWhole();
}

}  // namespace
}  // namespace tallyfold
