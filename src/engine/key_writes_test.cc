#include "base/check.h"
#include "engine/sealing/sealed_reads.h"
#include "support/test_ledger.h"
#include "support/writes_checks.h"

namespace tallyfold {
namespace {

class KeyWrites : public testing::Test {
 protected:
  KeyWrites() {
    ledger.Start();
    ledger.CommitBlocks(20);
  }

  void ExpectEveryPaging(const Engine& engine, Version newest, Version since, Version first) const {
    const std::shared_ptr<const Snapshot> snapshot = *engine.ReadAt(newest);
    for (Snapshot::WritesQuery query :
         std::vector<Snapshot::WritesQuery>{{},
                                            {.limit = 3},
                                            {.threads = 3},
                                            {.limit = 9, .threads = 2},
                                            {.limit_bytes = 9000, .threads = 4},
                                            {.limit_bytes = 1},
                                            {.should_end = [] { return true; }}}) {
      query.since = since;
      ExpectWritesMatch(*snapshot, ledger.model, query, first);
    }
    EXPECT_TRUE(engine.statistics().damage.empty());
  }

  TestLedger ledger;
};

TEST_F(KeyWrites, MatchTheModelFromMemoryAndFromDisk) {
  ExpectEveryPaging(*ledger.engine, Version{20}, Version{0}, Version{0});
  ledger.Reopen();
  for (const Version newest : {Version{0}, Version{11}, Version{20}}) {
    for (const Version since : {Version{0}, Version{11}}) {
      ExpectEveryPaging(*ledger.engine, newest, since, since);
    }
  }
}

TEST_F(KeyWrites, SpanThePiecesOfALargeVersion) {
  TestBlock block;
  for (int index = 0; index < 5000; ++index) {
    const std::string value = fmt::format("{:100}", index);
    block.AddTransaction({{index % 7 == 0 ? "seventh" : "rest", value}});
  }
  ledger.model.Apply(block);
  ledger.CommitBlocks(2);
  ledger.Reopen();
  const std::shared_ptr<const Snapshot> newest = *ledger.engine->ReadAt(ledger.model.tip());
  ExpectWritesMatch(*newest, ledger.model, {.limit = 700}, Version{0});
  const auto refuse = [](std::uint64_t) { return Error(Code::kOverloaded, "no room"); };
  EXPECT_TRUE(HasCode(newest->Writes("rest", {.make_room = refuse}), Code::kOverloaded));
}

TEST_F(KeyWrites, EndWithTheOldestVersionThatHasRecords) {
  for (const bool with_records : {true, false}) {
    const auto restored = Engine::Open(ledger.OptionsFor(with_records ? "with" : "without"),
                                       *ledger.disk, *ledger.runtime);
    ASSERT_OK(restored);
    ledger.RestoreInto(**restored, Version{9}, with_records);
    ledger.CatchUp(**restored, Version{20});
    const Version first{with_records ? 9U : 10U};
    ExpectEveryPaging(**restored, Version{20}, Version{0}, first);
    const std::shared_ptr<const Snapshot> newest = *(*restored)->ReadAt(Version{20});
    EXPECT_TRUE(HasCode(newest->Writes("any", {.before = {{Previous(first), 1}}}), Code::kPruned));
  }
}

TEST_F(KeyWrites, OfABusyKeyAreReadFromSealedFilesInShortLots) {
  constexpr std::size_t kVersions = 2;
  for (std::size_t count = 0; count < kVersions; ++count) {
    TestBlock block;
    for (std::size_t index = 0; index < SealedReads::kLotPlaces; ++index) {
      block.AddTransaction({{"busy", std::to_string(index)}});
    }
    ledger.model.Apply(block);
  }
  ledger.CatchUp(*ledger.engine, ledger.model.tip());
  ASSERT_OK(ledger.engine->Compact());
  const auto all = (*ledger.engine->ReadAt(ledger.model.tip()))
                       ->Writes("busy", {.limit = SIZE_MAX, .limit_bytes = SIZE_MAX});
  ASSERT_OK(all);
  EXPECT_EQ(all->versions.size(), kVersions);
}

TEST_F(KeyWrites, StayWholeThoughTheFloorRisesWhileTheyAreRead) {
  ledger.options.retained_versions = 100;
  ledger.Reopen();
  Result<std::unique_ptr<Pin>> lease = (*ledger.engine->ReadAt(Version{0}))->Lease();
  ASSERT_OK(lease);
  while (ledger.model.tip() < Version{190}) {
    TestBlock block;
    block.AddTransaction({{"busy", std::to_string(Number(ledger.model.tip()))}});
    ledger.model.Apply(block);
  }
  ledger.CatchUp(*ledger.engine, ledger.model.tip());
  const std::shared_ptr<const Snapshot> newest = *ledger.engine->ReadAt(Version{100});
  const auto overtake = [&] {
    if (std::exchange(*lease, nullptr) == nullptr) return false;
    EXPECT_TRUE(ledger.Eventually([&] { return ledger.engine->floor() == Version{91}; }));
    return false;
  };
  const Result<Snapshot::WritesPage> page = newest->Writes("busy", {.should_end = overtake});
  ASSERT_OK(page);
  EXPECT_EQ(page->first, Version{0});
  EXPECT_EQ(page->versions.size(), 80U);
}

}  // namespace
}  // namespace tallyfold
