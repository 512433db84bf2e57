#include <algorithm>
#include <array>
#include <atomic>
#include <deque>

#include "engine/marker.h"
#include "merkle/sha256.h"
#include "support/test_ledger.h"
#include "tallyfold/verify.h"

namespace tallyfold {
namespace {

TEST(Engine, MatchesTheModelFromMemoryAndFromDisk) {
  TestLedger ledger;
  ledger.Start();
  ledger.CommitBlocks(40);
  ledger.ExpectMatchesModel();
  ledger.Reopen();
  EXPECT_EQ(ledger.engine->committed()->certificate, "certificate 40");
  ledger.CommitBlocks(5);
  ledger.ExpectMatchesModel();
  EXPECT_TRUE(ledger.engine->statistics().damage.empty());
}

TEST(Engine, ReadsOneTransactionOfALargeVersion) {
  TestLedger ledger({.max_transactions = 3000});
  ledger.Start();
  ledger.CommitBlocks(4);
  ledger.Reopen();
  ledger.ExpectMatchesModel();
}

TEST(Engine, HasNoCommitPointBeforeItsGenesis) {
  TestLedger ledger;
  ASSERT_OK(ledger.Open());
  EXPECT_EQ(ledger.engine->phase(), Phase::kEmpty);
  EXPECT_FALSE(ledger.engine->committed());
  EXPECT_FALSE(ledger.engine->floor());
  EXPECT_TRUE(HasCode(ledger.engine->ReadAt(Version{0}), Code::kNotYetCommitted));
  EXPECT_TRUE(HasCode(ledger.PrepareNext(), Code::kNotReady));
}

TEST(Engine, OneMarkerCommitsSeveralVersionsAndNoneShowsBefore) {
  TestLedger ledger;
  ledger.Start();
  for (int block = 0; block < 8; ++block) ASSERT_OK(ledger.PrepareNext());
  ASSERT_OK(ledger.engine->WaitSynced(Version{8}));
  EXPECT_TRUE(HasCode(ledger.engine->ReadAt(Version{1}), Code::kNotYetCommitted));

  const std::uint64_t markers = ledger.engine->statistics().marker_writes;
  ASSERT_OK(ledger.engine->Commit(ledger.model.header(Version{5}), "five"));
  const EngineStatistics statistics = ledger.engine->statistics();
  EXPECT_EQ(statistics.marker_writes, markers + 1);
  EXPECT_EQ(statistics.committed, Version{5});
  EXPECT_EQ(statistics.prepared, Version{8});
  ASSERT_EQ(statistics.stores.size(), kStoreCount);
  for (const StoreStatistics& store : statistics.stores) EXPECT_EQ(store.synced, Version{8});
  ledger.ExpectMatchesModel();

  ledger.Reopen();
  const RecoveryReport report = ledger.engine->recovery_report();
  EXPECT_EQ(report.commit_point, Version{5});
  EXPECT_GT(report.stores.front().cut_bytes, 0);
  EXPECT_NE(report.ToString().find("transactions  cut"), std::string::npos) << report.ToString();
  ledger.CatchUp(*ledger.engine, Version{8});
  ledger.ExpectMatchesModel();
}

TEST(Engine, ARunGivesTheSameVersionsInOneRoundOfSyncs) {
  TestLedger ledger;
  ledger.Start();
  for (const std::size_t length : {1, 2, 9, 80}) {
    std::deque<TestBlock> blocks;
    std::deque<ExecutedBlock> executed;
    std::vector<const ExecutedBlock*> run;
    std::vector<Header> expected;
    while (run.size() < length) {
      expected.push_back(ledger.model.Apply(blocks.emplace_back(ledger.history.NextBlock())));
      run.push_back(&executed.emplace_back(blocks.back().Executed()));
    }
    const ExecutedBlock malformed;
    ASSERT_TRUE(HasCode(ledger.engine->PrepareRun(std::array{run[0], &malformed}), Code::kInvalid));

    const std::uint64_t rounds = ledger.engine->statistics().sync_rounds;
    const Result<std::vector<Header>> headers = ledger.engine->PrepareRun(run);
    ASSERT_OK(headers);
    EXPECT_EQ(*headers, expected);
    ASSERT_OK(ledger.engine->Commit(expected.back(), {}));
    EXPECT_EQ(ledger.engine->statistics().sync_rounds, rounds + 1);
  }
  ledger.ExpectMatchesModel();
  ledger.Reopen();
  ledger.ExpectMatchesModel();
}

// Prepares each block on its own thread, which starts as soon as the one before makes room.
std::vector<Status> PrepareOverlapping(TestLedger& ledger, std::span<const ExecutedBlock> blocks) {
  if (blocks.empty()) return {};
  std::vector<Status> outcomes;
  std::unique_ptr<Thread> next;
  const Status own = ledger.engine
                         ->PrepareRun(std::array{&blocks.front()},
                                      [&] {
                                        next = ledger.runtime->Spawn("next", [&] {
                                          outcomes = PrepareOverlapping(ledger, blocks.subspan(1));
                                        });
                                      })
                         .status();
  next.reset();
  outcomes.insert(outcomes.begin(), own);
  return outcomes;
}

TEST(Engine, OverlappingRunsGiveTheSameVersions) {
  TestLedger ledger;
  ledger.Start();
  std::deque<TestBlock> blocks;
  std::vector<ExecutedBlock> executed;
  while (blocks.size() < 40) {
    ledger.model.Apply(blocks.emplace_back(ledger.history.NextBlock()));
    executed.push_back(blocks.back().Executed());
  }
  const std::vector<Status> outcomes = PrepareOverlapping(ledger, executed);
  ASSERT_EQ(outcomes.size(), blocks.size());
  for (const Status& outcome : outcomes) ASSERT_OK(outcome);
  ASSERT_OK(ledger.engine->Commit(ledger.model.header(Version{40}), {}));
  ledger.ExpectMatchesModel();
}

TEST(Engine, ARunThatFailsAfterMakingRoomFailsTheNext) {
  TestLedger ledger({.key_count = 2000, .genesis_keys = 2000});
  ledger.Start();
  ledger.Close();
  ledger.disk->Inject(
      {.operations = Operations::kRead, .path = "state_15/pages_", .times = Fault::kForever});
  ledger.Reopen();
  // The base would give the pages again.
  ledger.disk->Inject(
      {.operations = Operations::kRead, .path = "state_15/base_", .times = Fault::kForever});
  std::string key = "k";
  while (ShardOf(Sha256(key)) != kShardCount - 1) key += "k";
  BlockBuilder unreadable;
  unreadable.AddTransaction("t");
  ExecutedBlock failing = unreadable.Build({});
  failing.updates = {{Sha256(key), key, "v"}};
  BlockBuilder empty;

  const std::vector<Status> outcomes =
      PrepareOverlapping(ledger, std::array{failing, empty.Build({})});
  ASSERT_EQ(outcomes.size(), 2);
  for (const Status& outcome : outcomes) EXPECT_EQ(outcome.code(), Code::kCorrupt);
  ledger.disk->ClearFaults();
  ASSERT_OK(ledger.engine->Abort());
  ledger.CommitBlocks(2);
  ledger.ExpectMatchesModel();
}

TEST(Engine, CommitsOnlyTheHeaderThatItPrepared) {
  TestLedger ledger;
  ledger.Start();
  const Header header = *ledger.PrepareNext();
  Header other = header;
  other.state_root.bytes[0] ^= 1;
  EXPECT_TRUE(HasCode(ledger.engine->Commit(other, {}), Code::kMismatch));
  EXPECT_EQ(ledger.engine->committed()->header.version, Version{0});
  ASSERT_OK(ledger.engine->Commit(header, {}));
  EXPECT_OK(ledger.engine->Commit(header, {}));
  EXPECT_TRUE(HasCode(ledger.engine->Commit(other, {}), Code::kMismatch));
  other.version = Version{9};
  EXPECT_TRUE(HasCode(ledger.engine->Commit(other, {}), Code::kInvalid));
}

TEST(Engine, RefusesAMalformedBlockAndGoesOn) {
  TestLedger ledger;
  ledger.Start();
  BlockBuilder builder;
  builder.Put("a", "1");
  builder.Put("b", "2");
  builder.AddTransaction("t");
  ExecutedBlock block = builder.Build({});
  std::swap(block.updates[0], block.updates[1]);
  EXPECT_TRUE(HasCode(ledger.engine->Prepare(block), Code::kInvalid));
  const ByteList none;
  block = builder.Build({});
  block.events = &none;
  EXPECT_TRUE(HasCode(ledger.engine->Prepare(block), Code::kInvalid));
  EXPECT_TRUE(HasCode(ledger.engine->Prepare({}), Code::kInvalid));
  ledger.CommitBlocks(2);
  ledger.ExpectMatchesModel();
}

TEST(Engine, RefusesAnOversizedValueAndStillCommitsTheVersionBeforeIt) {
  TestLedger ledger;
  ledger.Start();
  const Header good = *ledger.PrepareNext();
  const std::string value(16 << 20, 'v');
  TestBlock oversized;
  oversized.AddTransaction({{"key", value}});
  EXPECT_TRUE(HasCode(ledger.engine->Prepare(oversized.Executed()), Code::kInvalid));
  EXPECT_OK(ledger.engine->Commit(good, "certificate"));
  EXPECT_OK(ledger.PrepareNext());
}

TEST(Engine, AMalformedPrefixOrProofIsAnErrorAndNoAbort) {
  TestLedger ledger;
  ledger.Start();
  const std::shared_ptr<const Snapshot> snapshot = *ledger.engine->ReadAt(Version{0});
  EXPECT_TRUE(HasCode(snapshot->Export({.length = 257}, 1 << 20), Code::kInvalid));
  StateProof proof = snapshot->Prove(std::array{std::string_view("m/ledger")})->front();
  proof.leaf->siblings.resize(300);
  EXPECT_GT(EncodeIcs23("m/ledger", proof).size(), 300 * sizeof(Hash));
}

TEST(Engine, AbortLeavesNoTraceOfAnAbandonedBlock) {
  TestLedger ledger;
  ledger.Start();
  ledger.CommitBlocks(3);
  RandomHistory other({.seed = 99});
  for (int count = 0; count < 3; ++count) {
    const TestBlock block = other.NextBlock();
    ASSERT_OK(ledger.engine->Prepare(block.Executed()));
  }
  ASSERT_OK(ledger.engine->WaitSynced(Version{6}));
  ASSERT_OK(ledger.engine->Abort());
  ledger.CommitBlocks(4);
  ledger.ExpectMatchesModel();
}

TEST(Engine, OnlyAnAbortThatFollowsNoErrorKeepsTheCache) {
  TestLedger ledger({.key_count = 2000, .genesis_keys = 2000});
  ledger.Start();
  // Every load of a shard reads this file.
  const auto loads = [&](Status (Engine::*roll_back)()) {
    ledger.disk->ClearFaults();
    const std::uint64_t struck = ledger.disk->tally().struck;
    ledger.disk->Inject({.operations = Operations::kRead, .path = "state_15/base_index_"});
    static_cast<void>((*ledger.engine.*roll_back)());
    const bool loaded = ledger.disk->tally().struck > struck;
    ledger.disk->ClearFaults();
    EXPECT_OK(ledger.engine->Abort());
    return loaded;
  };
  const TestBlock dropped = RandomHistory({.seed = 99}).NextBlock();

  ASSERT_OK(ledger.engine->Prepare(dropped.Executed()));
  EXPECT_FALSE(loads(&Engine::Abort));
  ASSERT_OK(ledger.engine->Prepare(dropped.Executed()));
  EXPECT_TRUE(loads(&Engine::Reload));
  ledger.disk->Inject({.path = "events"});
  ASSERT_OK(ledger.engine->Prepare(dropped.Executed()));
  ASSERT_TRUE(HasCode(ledger.engine->WaitSynced(Version{1}), Code::kIo));
  EXPECT_TRUE(loads(&Engine::Abort));
  ledger.CommitBlocks(1);
}

TEST(Engine, ReadersBesideRollbacksGetTheirVersionOrAnError) {
  TestLedger ledger;
  ledger.Start();
  ledger.CommitBlocks(3);
  const std::shared_ptr<const Snapshot> snapshot = *ledger.engine->ReadAt(Version{2});
  const BlockRecords records = ledger.model.block(Version{2}).records;
  const std::string key = RandomHistory::Key(0);
  const Value value = ledger.model.Get(Version{2}, key);

  std::atomic<bool> stop = false;
  const auto read = [&] {
    while (!stop) {
      const std::string_view view = key;
      const Result<std::vector<Value>> got = snapshot->Get({&view, 1});
      const Result<BlockRecords> stored = snapshot->Records();
      EXPECT_TRUE(got.ok() ? got->front() == value : got.status().code() == Code::kNotReady);
      EXPECT_TRUE(stored.ok() ? *stored == records : stored.status().code() == Code::kNotReady);
      const Result<std::unique_ptr<Pin>> lease = snapshot->Lease();
      EXPECT_EQ(ledger.engine->statistics().stores.size(), kStoreCount);
    }
  };
  {
    const auto first = ledger.runtime->Spawn("reader", read);
    const auto second = ledger.runtime->Spawn("reader", read);
    for (int round = 0; round < 5; ++round) {
      EXPECT_OK(ledger.PrepareNext());
      EXPECT_OK(ledger.engine->Abort());
      ledger.CommitBlocks(1);
    }
    stop = true;
  }
  const std::unique_ptr<Pin> lease = *snapshot->Lease();
  ledger.Close();
  EXPECT_TRUE(HasCode(snapshot->Records(), Code::kNotReady));
}

TEST(Engine, AReadOfTheTipBesideARollbackGetsAValueOrAnError) {
  TestLedger ledger;
  ledger.Start();
  const std::array key{Sha256("m/ledger")};
  std::atomic<bool> done = false;
  const auto reader = ledger.runtime->Spawn("reader", [&] {
    while (!done) {
      const Result<std::vector<Value>> read = ledger.engine->ReadTip(key);
      EXPECT_TRUE(read.ok() ? read->front().has_value() : HasCode(read, Code::kNotReady));
    }
  });
  for (int rollbacks = 0; rollbacks < 10; ++rollbacks) {
    EXPECT_OK(ledger.engine->Abort());
    EXPECT_OK(ledger.engine->Reload());
  }
  done = true;
}

TEST(Engine, DiscardEndsEverySnapshot) {
  TestLedger ledger;
  ledger.Start();
  ledger.CommitBlocks(2);
  const std::shared_ptr<const Snapshot> snapshot = *ledger.engine->ReadAt(Version{1});
  ASSERT_OK(ledger.engine->Discard());
  EXPECT_EQ(ledger.engine->phase(), Phase::kEmpty);
  ledger.CommitBlocks(1);
  EXPECT_TRUE(HasCode(snapshot->Records(), Code::kPruned));
  ledger.ExpectMatchesModel();
}

TEST(Engine, ItsAnswersPassThePublicChecks) {
  TestLedger ledger;
  ledger.Reopen();
  const Result<Header> genesis = ledger.engine->Initialize(GenesisOf(ledger.history.genesis()));
  ASSERT_OK(genesis);
  EXPECT_EQ(*genesis, ledger.model.header(Version{0}));
  TestBlock block;
  block.AddTransaction({{"key", "value"}});
  ledger.model.Apply(block);
  ledger.CommitBlocks(3);

  const std::shared_ptr<const Snapshot> first = *ledger.engine->ReadAt(Version{1});
  const std::shared_ptr<const Snapshot> last = *ledger.engine->ReadAt(Version{4});
  const std::string_view key = "key";
  EXPECT_EQ(*VerifyValue(last->header(), key, last->Prove({&key, 1})->front()), "value");
  const std::uint64_t leaf = TransactionLeafIndex(*genesis, 0);
  const std::vector<Hash> proof = *last->ProveInclusion(leaf);
  EXPECT_OK(VerifyTransaction(last->header(), leaf, *first->RecordsOf(0), proof));
  EXPECT_TRUE(HasCode(VerifyTransaction(last->header(), leaf, {}, proof), Code::kCorrupt));
  EXPECT_OK(VerifyEarlierHeader(last->header(), first->header(),
                                *last->ProveInclusion(first->header().accumulator_size)));
}

TEST(BlockBuilder, KeepsTheLastWriteToEachKey) {
  BlockBuilder builder;
  builder.Put("a", "1");
  builder.Put("b", "");
  builder.AddTransaction("first");
  builder.Delete("a");
  builder.Put("c", "2");
  builder.Put("c", "3");
  builder.AddTransaction("second", "ok", "events");
  const ExecutedBlock block = builder.Build({});
  std::map<std::string_view, std::optional<std::string_view>> last;
  for (const Update& update : block.updates) {
    EXPECT_EQ(update.key_hash, ModelSha256(update.key));
    last[update.key] = update.value;
  }
  EXPECT_EQ(block.updates.size(), 3);
  EXPECT_EQ(last, (decltype(last){{"a", std::nullopt}, {"b", ""}, {"c", "3"}}));
  EXPECT_TRUE(std::ranges::is_sorted(block.updates, {}, &Update::key_hash));
}

}  // namespace
}  // namespace tallyfold
