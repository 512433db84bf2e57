// Damage costs a node's map, its peers and its backups only the versions that it takes.

#include <gtest/gtest-spi.h>

#include <regex>

#include "engine/history/space_margin.h"
#include "log/log.h"
#include "sync/backup/catalog.h"
#include "sync/backup_rig.h"
#include "sync/engine_source.h"
#include "sync/range_rig.h"

namespace tallyfold {
namespace {

using std::chrono::seconds;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr std::uint64_t kNewest = 40;
constexpr CreateOptions kEverything{.since = Version{0}};

// It seals only when it is asked to.
LedgerShape Unsealed(std::size_t versions = kNewest) {
  LedgerShape shape{.accounts = 20, .versions = versions};
  shape.engine.tuning.logged_versions = 0;
  shape.engine.tuning.seal_interval_ms = UINT32_MAX;
  return shape;
}

void WithLedger(const LedgerShape& shape,
                const std::function<void(ServingLedger& whole, ServingLedger& damaged)>& body) {
  Simulate(1 + ExtraSeed(), [&](Runtime& runtime) {
    ServingLedger whole(runtime, shape);
    ServingLedger damaged(runtime, shape);
    body(whole, damaged);
  });
}

// Spoils the first sector of each of those frames, and leaves the node stopped.
void Spoil(TestNode& node, const std::string& store, const Spans& spans) {
  node.Close();
  Log log(node.disk(), {.directory = JoinPath(node.options().directory, store),
                        .ledger = node.options().ledger,
                        .store = store});
  ASSERT_OK(log.FindWholeFrames());
  std::vector<Location> locations;
  for (const auto& [first, last] : spans) {
    for (Version version = first; version <= last; version = Next(version))
      locations.push_back(log.Locate(log.Find(version)->position));
  }
  for (const Location& location : locations) {
    std::string bytes = *ReadRawFile(node.disk(), location.file);
    bytes[location.offset + 40] ^= 1;
    ASSERT_OK(WriteRawFile(node.disk(), location.file, bytes));
  }
}

std::unique_ptr<Source> Serve(TestNode& node) {
  const auto server =
      std::make_shared<SyncServer>(node.engine(), node.runtime(), SyncServerOptions{});
  return NewRemoteSource(
      "peer", [server](std::string_view request, Duration) { return server->OnCall({}, request); });
}

enum class Mode : std::uint8_t { kStopped, kRunning };

Status BackUp(TestNode& node, Mode mode, TestNode& keeper, const CreateOptions& options) {
  BackupContext context = ContextOf(keeper);
  if (mode == Mode::kRunning) {
    TF_TRY(node.Open());
    return CreateBackup(context, OneSource(Serve(node)), options).status();
  }
  node.Close();
  TF_ASSIGN(const auto engine, Engine::OpenReadOnly(node.options(), node.disk(), node.runtime()));
  context.sync.pool.patience = {};
  // No certificate outlasts a lost marker.
  if (node.options().set_aside_through)
    context.check_certificate = [](const Committed&) { return Status(); };
  return CreateBackup(context, OneSource(std::make_unique<EngineSource>("data", *engine)), options)
      .status();
}

Spans Saved(TestNode& keeper) {
  Spans spans;
  for (const auto& [first, last] : backup::RestorableRanges(*backup::ReadFolders(
           *backup::NewFolderStore(keeper.disk()), keeper.runtime(), kBackups))) {
    spans.push_back({first, last});
  }
  return spans;
}

Spans AllBut(const Spans& gaps, std::uint64_t newest = kNewest) {
  Spans spans{Span(0, newest)};
  for (const VersionSpan& gap : gaps) spans = Without(spans, gap);
  return spans;
}

Spans NamedIn(const Status& status) {
  const std::regex range(R"((\d+) to (\d+))");
  const std::string& text = status.message();
  Spans spans;
  for (std::sregex_iterator match(text.begin(), text.end(), range), end; match != end; ++match)
    spans.push_back(Span(std::stoull(match->str(1)), std::stoull(match->str(2))));
  return Joined(std::move(spans));
}

// All but the named versions restore, and a whole ledger later fills in the rest.
void ExpectSavedAround(const Status& made, TestNode& keeper, ServingLedger& whole,
                       bool has_lost_opening = false) {
  ASSERT_TRUE(HasCode(made, NamedIn(made).empty() ? Code::kOk : Code::kCorrupt));
  const Spans saved = Saved(keeper);
  ASSERT_EQ(saved, AllBut(NamedIn(made), Number(whole.model().tip()))) << made.message();
  for (const auto& [first, last] : saved) {
    TestNode restored(keeper.runtime(), 3);
    for (const auto& [path, bytes] : Contents(keeper.disk(), kBackups)) {
      ASSERT_OK(CreateDirectories(restored.disk(), ParentOf(path)));
      ASSERT_OK(WriteRawFile(restored.disk(), path, bytes));
    }
    BackupContext context = ContextOf(restored);
    context.accept_unproved_gap = true;
    context.accept_unproved_opening = has_lost_opening;
    ASSERT_OK(RestoreBackup(context, RestoreOptionsOf(restored, last)));
    ASSERT_OK(restored.Open());
    EXPECT_TRUE(MatchesAt(restored.engine(), whole.model(), last));
  }
  ASSERT_OK(Create(keeper, whole, kEverything));
  EXPECT_OK(VerifyBackups(ContextOf(keeper)));
  EXPECT_EQ(Saved(keeper), AllBut({}, Number(whole.model().tip())));
}

std::vector<Hole> HolesOf(TestNode& node) { return node.engine().statistics().holes; }

Hole Damaged(std::uint64_t first, std::uint64_t last, bool may_close) {
  return {Span(first, last), Hole::Kind::kDamaged, may_close};
}

Status ReadRecords(TestNode& node, std::uint64_t version) {
  TF_ASSIGN(const auto snapshot, node.engine().ReadAt(Version{version}));
  return snapshot->Records().status();
}

// Deletes every sealed file of this kind, and waits until the node has noticed.
void LoseFiles(TestNode& node, sealed::Kind kind) {
  node.Close();
  const std::string& directory = node.options().directory;
  const Hash hash = MarkerFiles::Read(node.disk(), directory)->found()->catalog;
  const sealed::Catalog catalog = *ReadCatalog(node.disk(), directory, hash);
  const std::vector<std::string> paths = *ListFiles(node.disk(), directory);
  for (const sealed::ListedFile& file : catalog.listed()) {
    for (const std::string& path : paths) {
      if (file.description.kind != kind || !path.ends_with(NameOf(file.identity))) continue;
      ASSERT_OK(RemoveFile(node.disk(), path));
    }
  }
  ASSERT_LT(ListFiles(node.disk(), directory)->size(), paths.size());
  node.options().scrub_bytes_per_second = 64 << 20;
  ASSERT_OK(node.Open());
  // Or it would give up lost marks at once.
  node.disk().Inject({.path = "/catalog-", .times = Fault::kForever, .error = Code::kDiskFull});
  ASSERT_TRUE(
      Eventually(node.runtime(), [&] { return !node.engine().statistics().lost_history.empty(); }));
}

Status RepairFrom(ServingLedger& whole, TestNode& node) {
  SyncSession session(node.runtime(), whole.Peers(1), SmallSyncOptions());
  PeerRepair peers(session, whole.newest());
  return node.engine().Repair(&peers);
}

TEST(Holes, OneReadMapsAWholePatchOfBadFramesUntilItIsMended) {
  WithLedger(Unsealed(), [](ServingLedger& whole, ServingLedger& damaged) {
    TestNode& node = damaged.node();
    ASSERT_NO_FATAL_FAILURE(Spoil(node, "events", {Span(11, 17)}));
    ASSERT_OK(node.Open());
    EXPECT_THAT(HolesOf(node), IsEmpty());
    EXPECT_TRUE(HasCode(ReadRecords(node, 13), Code::kCorrupt));
    EXPECT_THAT(HolesOf(node), ElementsAre(Damaged(11, 17, true)));
    EXPECT_EQ(node.engine().statistics().map().Whole(), AllBut({Span(11, 17)}));

    EXPECT_FALSE(node.engine().Repair(nullptr).ok());
    EXPECT_THAT(HolesOf(node), ElementsAre(Damaged(11, 17, false)));
    ASSERT_OK(node.Open());
    EXPECT_THAT(HolesOf(node), ElementsAre(Damaged(11, 17, true)));
    ASSERT_OK(RepairFrom(whole, node));
    EXPECT_THAT(HolesOf(node), IsEmpty());
  });
}

TEST(Holes, TheScrubMapsEveryPatchHoweverManyThereAre) {
  WithLedger(Unsealed(160), [](ServingLedger&, ServingLedger& damaged) {
    TestNode& node = damaged.node();
    Spans bad;
    // A repair needs no source for an empty block.
    for (std::uint64_t version = 2; version < 156; version += 2) {
      if (!damaged.model().block(Version{version}).records.transactions.empty())
        bad.push_back(Span(version, version));
    }
    ASSERT_GT(bad.size(), 64);
    ASSERT_NO_FATAL_FAILURE(Spoil(node, "transactions", bad));
    node.options().scrub_bytes_per_second = 64 << 20;
    ASSERT_OK(node.Open());
    const auto whole = [&] { return node.engine().statistics().map().Whole(); };
    EXPECT_TRUE(Eventually(node.runtime(), [&] { return whole() == AllBut(bad, 160); }));
    EXPECT_FALSE(node.engine().Repair(nullptr).ok());
    EXPECT_EQ(whole(), AllBut(bad, 160));

    node.options().scrub_bytes_per_second = 0;
    ASSERT_OK(node.Open());
    EXPECT_GE(HolesOf(node).size(), 32);
  });
}

TEST(Holes, ABadFrameIsNoneWhileASealedFileHasItsVersion) {
  LedgerShape shape = Unsealed();
  shape.engine.tuning.logged_versions = kNewest;
  WithLedger(shape, [](ServingLedger&, ServingLedger& damaged) {
    TestNode& node = damaged.node();
    ASSERT_OK(node.engine().Compact());
    ASSERT_NO_FATAL_FAILURE(Spoil(node, "transactions", {Span(10, 10)}));
    node.options().scrub_bytes_per_second = 64 << 20;
    ASSERT_OK(node.Open());
    ASSERT_TRUE(Eventually(node.runtime(), [&] { return !node.engine().statistics().is_whole(); }));
    EXPECT_THAT(HolesOf(node), IsEmpty());
  });
}

TEST(Holes, ALostFileIsNoneWhereTheLogsHaveItsVersions) {
  LedgerShape shape = Unsealed();
  shape.engine.tuning.logged_versions = 15;
  WithLedger(shape, [](ServingLedger& whole, ServingLedger& damaged) {
    TestNode& node = damaged.node();
    ASSERT_OK(node.engine().Compact());
    const std::uint64_t logged = Number(node.engine().statistics().sealed.horizon);
    ASSERT_THAT(logged, testing::AllOf(testing::Gt(1), testing::Lt(kNewest)));
    ASSERT_NO_FATAL_FAILURE(LoseFiles(node, sealed::Kind::kRecords));
    EXPECT_EQ(node.engine().statistics().map().Readable(), Spans{Span(logged, kNewest)});
    EXPECT_TRUE(HasCode(ReadRecords(node, logged - 1), Code::kCorrupt));
    const std::uint64_t leaf = damaged.model().header(Version{logged}).accumulator_size - 1;
    for (std::uint64_t version = logged; version <= kNewest; ++version) {
      EXPECT_OK(ReadRecords(node, version));
      const auto proof = (*node.engine().ReadAt(Version{version}))->ProveInclusion(leaf);
      ASSERT_OK(proof);
      EXPECT_EQ(*proof, *(*whole.node().engine().ReadAt(Version{version}))->ProveInclusion(leaf));
    }
  });
}

TEST(Holes, LostMarksAreNone) {
  LedgerShape shape = Unsealed();
  shape.accounts = 10000;  // Small shards have no marks.
  WithLedger(shape, [](ServingLedger&, ServingLedger& damaged) {
    TestNode& node = damaged.node();
    ASSERT_OK(node.engine().Compact());
    ASSERT_EQ(node.engine().statistics().sealed.horizon, Version{kNewest});
    ASSERT_NO_FATAL_FAILURE(LoseFiles(node, sealed::Kind::kMarks));
    EXPECT_THAT(HolesOf(node), IsEmpty());
    EXPECT_TRUE(MatchesAt(node.engine(), damaged.model(), Version{20}));
  });
}

TEST(Holes, ThoseOfASpellOfBadReadsEndWithItAndOthersStay) {
  WithLedger(Unsealed(160), [](ServingLedger& whole, ServingLedger& damaged) {
    TestNode& node = damaged.node();
    ASSERT_NO_FATAL_FAILURE(Spoil(node, "events", {Span(11, 12)}));
    ASSERT_OK(node.Open());
    ASSERT_TRUE(HasCode(ReadRecords(node, 11), Code::kCorrupt));
    ASSERT_FALSE(node.engine().Repair(nullptr).ok());
    node.disk().Inject({.kind = Fault::Kind::kFlipBit,
                        .operations = Operations::kRead,
                        .path = "/transactions/",
                        .times = Fault::kForever});
    for (std::uint64_t version = 1; version <= 160; ++version)
      std::ignore = ReadRecords(node, version);
    const auto is_exact = [&] { return HolesOf(node) == std::vector{Damaged(11, 12, false)}; };
    ASSERT_FALSE(is_exact());
    ASSERT_GE(node.engine().statistics().damage.size(), 32);

    node.disk().ClearFaults();
    node.runtime().Sleep(seconds(12));
    EXPECT_TRUE(is_exact());
    TestNode keeper(node.runtime(), 2);
    const Status made =
        CreateBackup(ContextOf(keeper), OneSource(Serve(node)), kEverything).status();
    EXPECT_EQ(NamedIn(made), Spans{Span(11, 12)}) << made.message();
    ExpectSavedAround(made, keeper, whole);
  });
}

TEST(Holes, ABadFrameOfTheStateLeavesItsRecordsReadable) {
  WithLedger(Unsealed(), [](ServingLedger&, ServingLedger& damaged) {
    TestNode& node = damaged.node();
    ASSERT_NO_FATAL_FAILURE(Spoil(node, "state_03", {Span(5, 6)}));
    node.options().scrub_bytes_per_second = 64 << 20;
    ASSERT_OK(node.Open());
    ASSERT_TRUE(Eventually(node.runtime(), [&] { return !HolesOf(node).empty(); }));
    EXPECT_EQ(node.engine().statistics().map().Whole(), AllBut({Span(0, 6)}));
    EXPECT_FALSE(MatchesAt(node.engine(), damaged.model(), Version{0}));
    EXPECT_EQ(node.engine().statistics().map().Readable(), AllBut({}));
  });
}

TEST(Holes, OneOfTheStateReachesAsFarAsItsValuesLast) {
  WithLedger(Unsealed(), [](ServingLedger&, ServingLedger& damaged) {
    TestNode& node = damaged.node();
    ASSERT_NO_FATAL_FAILURE(Spoil(node, "state_03", {Span(15, 16)}));
    node.options().scrub_bytes_per_second = 64 << 20;
    ASSERT_OK(node.Open());
    ASSERT_TRUE(Eventually(node.runtime(), [&] { return !HolesOf(node).empty(); }));
    ASSERT_FALSE(MatchesAt(node.engine(), damaged.model(), Version{17}));
    const HistoryMap map = node.engine().statistics().map();
    ASSERT_EQ(map.holes.size(), 1);
    const Version last = map.holes[0].versions.last;
    EXPECT_FALSE(MatchesAt(node.engine(), damaged.model(), last));
    for (Version version = Next(last); version <= Version{kNewest}; version = Next(version))
      EXPECT_TRUE(MatchesAt(node.engine(), damaged.model(), version)) << Number(version);
  });
}

TEST(Holes, OneStaysOnTheMapWhileItIsRepaired) {
  WithLedger(Unsealed(), [](ServingLedger& whole, ServingLedger& damaged) {
    TestNode& node = damaged.node();
    ASSERT_NO_FATAL_FAILURE(Spoil(node, "events", {Span(11, 17)}));
    ASSERT_OK(node.Open());
    ASSERT_TRUE(HasCode(ReadRecords(node, 13), Code::kCorrupt));
    SyncServer server(whole.node().engine(), node.runtime(), {});
    int calls = 0;
    const auto answer = [&](std::string_view request, Duration) {
      ++calls;
      EXPECT_THAT(HolesOf(node), ElementsAre(Damaged(11, 17, true)));
      return server.OnCall({}, request);
    };
    SyncSession session(node.runtime(), OneSource(NewRemoteSource("peer", answer)),
                        SmallSyncOptions());
    PeerRepair peers(session, whole.newest());
    ASSERT_OK(node.engine().Repair(&peers));
    EXPECT_GT(calls, 0);
    EXPECT_THAT(HolesOf(node), IsEmpty());
  });
}

TEST(Holes, SealingFindsOneAndPassesItOnceItIsMended) {
  WithLedger(Unsealed(), [&](ServingLedger& whole, ServingLedger& damaged) {
    TestNode& node = damaged.node();
    ASSERT_NO_FATAL_FAILURE(Spoil(node, "transactions", {Span(11, 12)}));
    node.options().tuning.seal_interval_ms = 1000;
    ASSERT_OK(node.Open());
    ASSERT_TRUE(Eventually(node.runtime(), [&] { return !HolesOf(node).empty(); }));
    EXPECT_THAT(HolesOf(node), ElementsAre(Damaged(11, 12, true)));
    ASSERT_OK(RepairFrom(whole, node));
    ASSERT_OK(node.engine().Compact());
    EXPECT_EQ(node.engine().statistics().sealed.horizon, Version{kNewest});
    EXPECT_TRUE(HoldsFrom(node, whole.model(), Version{0}));
  });
}

// Known issue: The logs grow while the newest sealed records are lost
TEST(Holes, TheLogsAboveOneThatNobodyCanMendAreFreed) {
  WithLedger(Unsealed(), [&](ServingLedger&, ServingLedger& damaged) {
    TestNode& node = damaged.node();
    ASSERT_NO_FATAL_FAILURE(Spoil(node, "transactions", {Span(11, 12)}));
    ASSERT_OK(node.Open());
    ASSERT_TRUE(HasCode(ReadRecords(node, 11), Code::kCorrupt));
    ASSERT_FALSE(node.engine().Repair(nullptr).ok());
    std::ignore = node.engine().Compact();
    const bool are_freed = node.engine().statistics().sealed.horizon > Version{12};
    EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(are_freed), "are_freed");
  });
}

TEST(Holes, APeerCopiesBothSidesOfOneInALog) {
  for (const std::string store : {"transactions", "events", "write_sets"}) {
    SCOPED_TRACE(store);
    WithLedger(Unsealed(), [&](ServingLedger& whole, ServingLedger& damaged) {
      TestNode& holder = damaged.node();
      ASSERT_NO_FATAL_FAILURE(Spoil(holder, store, {Span(10, 12)}));
      ASSERT_OK(holder.Open());
      TestNode node(holder.runtime(), 2);
      ASSERT_OK(node.Open());
      ASSERT_OK(SyncUpTo(node, OneSource(Serve(holder)), whole.newest()));
      const auto fill = [&] {
        SyncSession session(node.runtime(), OneSource(Serve(holder)), SmallSyncOptions());
        return FillHistory(session, node.engine());
      };
      EXPECT_TRUE(HasCode(fill(), Code::kUnavailable));
      ASSERT_OK(fill());
      ASSERT_EQ(node.engine().held(), AllBut({Span(10, 12)}));
      for (const std::uint64_t version : {0, 9, 13, 39})
        EXPECT_TRUE(MatchesAt(node.engine(), whole.model(), Version{version}));
    });
  }
}

TEST(Holes, APeerCopiesWhatIsWholeAroundOneInAShardsLog) {
  for (const auto& [sealed, are_writes_lost] :
       {std::pair(0, false), std::pair(0, true), std::pair(10, false), std::pair(10, true)}) {
    SCOPED_TRACE(fmt::format("sealed to {}, writes lost: {}", sealed, are_writes_lost));
    WithLedger(Unsealed(sealed), [&](ServingLedger&, ServingLedger& damaged) {
      TestNode& holder = damaged.node();
      if (sealed > 0) {
        ASSERT_OK(holder.engine().Compact());
      }
      damaged.Grow(kNewest - sealed);
      ASSERT_NO_FATAL_FAILURE(Spoil(holder, "state_03", {Span(15, 16)}));
      ASSERT_NO_FATAL_FAILURE(
          Spoil(holder, "write_sets", are_writes_lost ? Spans{Span(16, 16)} : Spans{}));
      holder.options().scrub_bytes_per_second = 64 << 20;
      ASSERT_OK(holder.Open());
      ASSERT_TRUE(Eventually(holder.runtime(),
                             [&] { return HolesOf(holder).size() == (are_writes_lost ? 2 : 1); }));
      TestNode node(holder.runtime(), 2);
      ASSERT_OK(node.Open());
      ASSERT_OK(SyncUpTo(node, OneSource(Serve(holder)), damaged.newest()));
      SyncSession session(node.runtime(), OneSource(Serve(holder)), SmallSyncOptions());
      std::ignore = FillHistory(session, node.engine());
      // A value that those frames hold is lost until it is replaced.
      std::uint64_t last_lost = 16;
      while (!MatchesAt(holder.engine(), damaged.model(), Version{last_lost + 1}))
        ASSERT_LT(++last_lost, 20);
      ASSERT_EQ(node.engine().held(), AllBut({Span(sealed > 0 ? sealed + 1 : 0, last_lost)}));
      for (const auto& [first, last] : node.engine().held()) {
        for (const Version version : {first, last})
          EXPECT_TRUE(MatchesAt(node.engine(), damaged.model(), version));
      }
    });
  }
}

class HolesInBackups : public testing::TestWithParam<Mode> {};
INSTANTIATE_TEST_SUITE_P(, HolesInBackups, testing::Values(Mode::kStopped, Mode::kRunning),
                         [](const auto& test) {
                           return test.param == Mode::kStopped ? "Stopped" : "Running";
                         });

TEST_P(HolesInBackups, BadRecordsCostOnlyTheirVersions) {
  const Spans bad{Span(1, 1),   Span(7, 12),  Span(14, 14), Span(18, 18),
                  Span(22, 22), Span(27, 27), Span(33, 34)};
  for (const std::string store : {"transactions", "events", "write_sets"}) {
    SCOPED_TRACE(store);
    WithLedger(Unsealed(), [&](ServingLedger& whole, ServingLedger& damaged) {
      ASSERT_NO_FATAL_FAILURE(Spoil(damaged.node(), store, bad));
      TestNode keeper(damaged.node().runtime(), 2);
      const Status made = BackUp(damaged.node(), GetParam(), keeper, kEverything);
      EXPECT_EQ(NamedIn(made), bad) << made.message();

      const std::size_t folders = ListBackups(ContextOf(keeper))->size();
      EXPECT_EQ(BackUp(damaged.node(), GetParam(), keeper, kEverything).message(), made.message());
      EXPECT_EQ(ListBackups(ContextOf(keeper))->size(), folders);
      ExpectSavedAround(made, keeper, whole);
    });
  }
}

TEST_P(HolesInBackups, AnIncrementalOnePassesThem) {
  for (const std::uint64_t bad : {4, 5, 6, 20}) {
    SCOPED_TRACE(bad);
    WithLedger(Unsealed(5), [&](ServingLedger& whole, ServingLedger& damaged) {
      TestNode keeper(damaged.node().runtime(), 2);
      ASSERT_OK(Create(keeper, whole, kEverything));
      whole.Grow(kNewest - 5);
      damaged.Grow(kNewest - 5);
      ASSERT_NO_FATAL_FAILURE(Spoil(damaged.node(), "transactions", {Span(bad, bad)}));
      const Status made = BackUp(damaged.node(), GetParam(), keeper, {});
      EXPECT_EQ(NamedIn(made), bad > 5 ? Spans{Span(bad, bad)} : Spans()) << made.message();
      ExpectSavedAround(made, keeper, whole);
    });
  }
}

// These also take the proofs, or the starting states, of other versions.
TEST_P(HolesInBackups, SoDoBadFramesInTheOtherLogs) {
  for (const std::string store : {"accumulator", "metadata", "merkle", "state_03", "state_12"}) {
    for (const std::uint64_t bad : {1, 13, 20}) {
      SCOPED_TRACE(fmt::format("{} at {}", store, bad));
      WithLedger(Unsealed(), [&](ServingLedger& whole, ServingLedger& damaged) {
        ASSERT_NO_FATAL_FAILURE(Spoil(damaged.node(), store, {Span(bad, bad)}));
        TestNode keeper(damaged.node().runtime(), 2);
        const Status made = BackUp(damaged.node(), GetParam(), keeper, kEverything);
        if (store == "metadata") {
          EXPECT_EQ(NamedIn(made), Spans{Span(bad, bad)});
        }
        EXPECT_LE(Saved(keeper).back().first, Version{21});
        ExpectSavedAround(made, keeper, whole, store == "accumulator" && bad == 1);
      });
    }
  }
}

TEST_P(HolesInBackups, SoDoesEachKindOfLostFile) {
  struct Loss {
    sealed::Kind kind{};
    std::uint64_t version = 0;
    Spans gaps;
  };
  for (const Loss& loss :
       {Loss{sealed::Kind::kRecords, 5, {Span(0, 10)}},
        Loss{sealed::Kind::kRecords, 15, {Span(11, 20)}}, Loss{sealed::Kind::kTable, 15, {}},
        Loss{sealed::Kind::kSnapshot, 0, {Span(0, 29)}}}) {
    SCOPED_TRACE(fmt::format("kind {} at {}", static_cast<int>(loss.kind), loss.version));
    WithRig(
        [&](RangeRig& rig) {
          ASSERT_OK(rig.Hold(30, kNewest));
          for (const VersionSpan span : {Span(0, 10), Span(10, 20), Span(20, 30)}) {
            ASSERT_OK(rig.WithPeer(
                [&](SyncSession& session) { return FillSpan(session, rig.engine(), span); }));
          }
          ASSERT_OK(rig.engine().Compact());
          rig.node.Close();
          const sealed::Catalog catalog = rig.Catalog();
          const auto lost = std::ranges::find_if(catalog.listed(), [&](const auto& file) {
            return file.description.kind == loss.kind &&
                   file.description.Holds(Version{loss.version});
          });
          ASSERT_NE(lost, catalog.listed().end());
          rig.Remove(NameOf(lost->identity));
          TestNode keeper(rig.node.runtime(), 2);
          const Status made = BackUp(rig.node, GetParam(), keeper, kEverything);
          EXPECT_EQ(NamedIn(made), loss.gaps) << made.message();
          // This node was given no proof of version 0 with its snapshot.
          ExpectSavedAround(made, keeper, *rig.ledger, loss.version == 5);
        },
        {.accounts = 20, .versions = kNewest});
  }
}

TEST(Holes, AllBelowADamagedNewestVersionIsSaved) {
  WithLedger(Unsealed(), [&](ServingLedger& whole, ServingLedger& damaged) {
    const Interceptor hole = [](const wire::Request& request,
                                const Forward& forward) -> Result<std::string> {
      TF_ASSIGN(std::string reply, forward(request));
      if (!std::holds_alternative<wire::DescribeRequest>(request)) return reply;
      TF_ASSIGN(Offer offer, wire::DecodeOffer(reply));
      offer.holes = {Damaged(kNewest - 1, kNewest, false)};
      return wire::Encode(offer);
    };
    TestNode keeper(damaged.node().runtime(), 2);
    EXPECT_TRUE(
        HasCode(CreateBackup(ContextOf(keeper), damaged.Peers(1, hole), {}), Code::kCorrupt));
    const Status made =
        CreateBackup(ContextOf(keeper), damaged.Peers(1, hole), kEverything).status();
    EXPECT_EQ(NamedIn(made), Spans{Span(kNewest - 1, kNewest)}) << made.message();
    ExpectSavedAround(made, keeper, whole);
  });
}

TEST(HolesOfSeveralSources, CostABackupOnlyWhatAllLack) {
  WithLedger(Unsealed(), [](ServingLedger& one, ServingLedger& other) {
    ASSERT_NO_FATAL_FAILURE(Spoil(one.node(), "events", {Span(8, 12), Span(30, 30)}));
    ASSERT_NO_FATAL_FAILURE(Spoil(other.node(), "events", {Span(12, 15), Span(22, 22)}));
    Sources sources;
    for (TestNode* const node : {&one.node(), &other.node()}) {
      ASSERT_OK(node->Open());
      sources.push_back(Serve(*node));
    }
    TestNode keeper(one.node().runtime(), 2);
    const Status made = CreateBackup(ContextOf(keeper), std::move(sources), kEverything).status();
    EXPECT_TRUE(HasCode(made, Code::kCorrupt));
    EXPECT_EQ(Saved(keeper), AllBut({Span(12, 12)}));
  });
}

TEST(HolesOfSeveralSources, OneThatIsSilentDoesNotHideTheOthersDamage) {
  WithLedger(Unsealed(), [](ServingLedger& silent, ServingLedger& damaged) {
    ASSERT_NO_FATAL_FAILURE(Spoil(damaged.node(), "events", {Span(12, 12)}));
    ASSERT_OK(damaged.node().Open());
    Sources sources = silent.Peers(1, [](const auto&, const auto&) -> Result<std::string> {
      return Error(Code::kUnavailable, "away");
    });
    sources.push_back(Serve(damaged.node()));
    TestNode keeper(damaged.node().runtime(), 2);
    const Status made = CreateBackup(ContextOf(keeper), std::move(sources), kEverything).status();
    EXPECT_TRUE(HasCode(made, Code::kCorrupt));
    EXPECT_EQ(Saved(keeper), AllBut({Span(12, 12)}));
  });
}

TEST(Holes, ABackupWaitsOnlyForThoseThatMayClose) {
  WithRig([](RangeRig& rig) {
    ASSERT_OK(rig.Hold(12, 14));
    for (const VersionSpan span : {Span(0, 3), Span(6, 8)}) {
      ASSERT_OK(rig.WithPeer(
          [&](SyncSession& session) { return FillSpan(session, rig.engine(), span); }));
    }
    Runtime& runtime = rig.node.runtime();
    for (const Code cause : {Code::kUnavailable, Code::kPruned}) {
      TestNode keeper(runtime, 2);
      const BackupContext context = ContextOf(keeper);
      const Time began = runtime.Now();
      const Status made = CreateBackup(context, OneSource(Serve(rig.node)), kEverything).status();
      EXPECT_TRUE(HasCode(made, cause));
      EXPECT_EQ(NamedIn(made), (Spans{Span(4, 5), Span(9, 11)}));
      EXPECT_EQ(runtime.Now() - began >= context.sync.pool.patience, cause == Code::kUnavailable);

      SyncSession nobody(runtime, {}, SmallSyncOptions());
      ASSERT_OK(FillHistory(nobody, rig.engine()));
    }
  });
}

TEST(Holes, ABackupWaitsForDamageThatItsSourceThenMends) {
  WithLedger(Unsealed(), [](ServingLedger& whole, ServingLedger& damaged) {
    TestNode& node = damaged.node();
    ASSERT_NO_FATAL_FAILURE(Spoil(node, "events", {Span(12, 12)}));
    ASSERT_OK(node.Open());
    const auto repair = node.runtime().Spawn("repair", [&] {
      node.runtime().Sleep(seconds(10));
      EXPECT_OK(RepairFrom(whole, node));
    });
    TestNode keeper(node.runtime(), 2);
    EXPECT_OK(CreateBackup(ContextOf(keeper), OneSource(Serve(node)), kEverything));
    EXPECT_EQ(Saved(keeper), AllBut({}));
  });
}

TEST(Holes, ALostFileIsFetchedWithLessRoomThanTheStateTakes) {
  WithRig(
      [](RangeRig& rig) {
        ASSERT_OK(rig.Hold(6, 8));
        ASSERT_OK(rig.Fill());
        rig.node.Close();
        const sealed::Catalog catalog = rig.Catalog();
        rig.Remove(NameOf(catalog.Part(catalog.listed().back().range)
                              .Series(sealed::Kind::kRecords)
                              .back()
                              .identity));
        ASSERT_OK(rig.node.Open());
        EXPECT_TRUE(HasCode(ReadRecords(rig.node, 3), Code::kCorrupt));
        ASSERT_TRUE(rig.Await([&] { return !rig.statistics().is_whole(); }));

        const auto leave_free = [&](std::uint64_t bytes) {
          constexpr std::uint64_t kAmple = 1 << 30;
          ASSERT_OK(rig.node.disk().SetQuota({.bytes = kAmple}));
          const std::uint64_t used_bytes = kAmple - *rig.node.disk().FreeBytes("/data");
          ASSERT_OK(rig.node.disk().SetQuota({.bytes = used_bytes + bytes}));
        };
        const std::uint64_t state_bytes = MarginBytes(0, rig.statistics().stores);
        leave_free(rig.statistics().disk_bytes / 20);
        EXPECT_TRUE(HasCode(rig.FetchLost(), Code::kDiskFull));
        leave_free(state_bytes * 3 / 4);
        EXPECT_TRUE(rig.Mend());
      },
      {.accounts = 10000, .versions = 8});
}

// Nothing else has that shard's state, so only an earlier backup can give its records a start.
TEST(Holes, RecordsThatAreSetAsideWithNoStartContinueAnEarlierBackup) {
  WithRig(
      [](RangeRig& rig) {
        ASSERT_OK(rig.Hold(2, 3));
        TestNode keeper(rig.node.runtime(), 2);
        ASSERT_OK(CreateBackup(ContextOf(keeper), OneSource(Serve(rig.node)), {}));
        ASSERT_OK(rig.ledger->Feed(rig.engine(), Version{9}));
        rig.node.Close();
        rig.Remove("/state_03/base");
        rig.Remove("marker");
        ASSERT_OK(DiscardDirectory(rig.node.options(), rig.node.disk(), rig.node.runtime(),
                                   Keeping::kWhatIsWhole));
        rig.node.options().set_aside_through = Version{9};

        TestNode empty(rig.node.runtime(), 3);
        const Status alone = BackUp(rig.node, Mode::kStopped, empty, {.since = Version{2}});
        EXPECT_TRUE(HasCode(alone, Code::kCorrupt));
        EXPECT_THAT(Saved(empty), IsEmpty());
        ASSERT_OK(BackUp(rig.node, Mode::kStopped, keeper, {}));
        BackupContext context = ContextOf(keeper);
        context.check_certificate = [](const Committed&) { return Status(); };
        context.accept_unproved_opening = true;
        ASSERT_OK(RestoreBackup(context, RestoreOptionsOf(keeper)));
        ASSERT_OK(keeper.Open());
        EXPECT_TRUE(MatchesAt(keeper.engine(), rig.ledger->model(), Version{9}));
      },
      {.accounts = 100, .versions = 9});
}

}  // namespace
}  // namespace tallyfold
