// Whatever one member can serve, a peer can copy and a backup can save.

#include <gmock/gmock.h>

#include "base/check.h"
#include "disk/files.h"
#include "engine/marker.h"
#include "engine/sealing/catalog_files.h"
#include "sync/backup_rig.h"
#include "sync/filler.h"

namespace tallyfold {
namespace {

using Spans = std::vector<VersionSpan>;
using testing::HasSubstr;

VersionSpan Span(std::uint64_t first, std::uint64_t last) {
  return {Version{first}, Version{last}};
}

// Leaves the node with those spans. The last ends at the ledger's newest version.
Status Hold(TestNode& node, ServingLedger& ledger, const Spans& spans) {
  TF_TRY(node.Open());
  TF_TRY(node.engine().BeginRestore(ledger.TargetAt(spans.back().first)));
  TF_TRY(SyncUpTo(node, ledger.Peers(1), ledger.newest()));
  for (const VersionSpan& span : std::span(spans).first(spans.size() - 1)) {
    SyncSession session(node.runtime(), ledger.Peers(1), SmallSyncOptions());
    TF_TRY(FillSpan(session, node.engine(), span));
  }
  return {};
}

Sources Serve(const std::vector<TestNode*>& nodes) {
  Sources sources;
  for (TestNode* const node : nodes) {
    const auto server =
        std::make_shared<SyncServer>(node->engine(), node->runtime(), SyncServerOptions{});
    sources.push_back(NewRemoteSource("peer", [server](std::string_view request, Duration) {
      return server->OnCall({}, request);
    }));
  }
  return sources;
}

Status FillFrom(TestNode& node, const std::vector<TestNode*>& peers) {
  SyncSession session(node.runtime(), Serve(peers), SmallSyncOptions());
  return FillHistory(session, node.engine());
}

void ExpectToHold(TestNode& node, const Model& model, const Spans& spans) {
  ASSERT_OK(node.PowerCycle());
  ASSERT_EQ(node.engine().held(), spans);
  for (const auto& [first, last] : spans) {
    for (Version version = first; version <= last; version = Next(version))
      EXPECT_TRUE(MatchesAt(node.engine(), model, version));
  }
}

void ExpectToRestore(TestNode& node, const Model& model, const Spans& spans) {
  for (const auto& [first, last] : spans) {
    EXPECT_TRUE(Restores(node, model, first));
    EXPECT_TRUE(Restores(node, model, last));
  }
}

// The ledger has 300 versions, and has lost the records after the first `kept`, up to 100.
void LoseRecords(ServingLedger& ledger, std::size_t kept = 0) {
  TestNode& node = ledger.node();
  const std::string folder = JoinPath(node.options().directory, "transactions");
  ledger.Grow(kept);
  ASSERT_OK(node.engine().Compact());
  const std::vector<std::string> before = *ListFiles(node.disk(), folder);
  ledger.Grow(100 - kept);
  ASSERT_OK(node.engine().Compact());
  std::vector<std::string> files = *ListFiles(node.disk(), folder);
  std::erase_if(files, [&](const std::string& path) {
    return !path.ends_with(".sealed") || std::ranges::count(before, path) > 0;
  });
  ASSERT_EQ(files.size(), 1);
  for (int i = 0; i < 200; ++i) ledger.Commit({});
  ASSERT_OK(node.engine().Compact());
  ASSERT_GT(node.engine().statistics().sealed.horizon, Version{100});
  node.Close();
  ASSERT_OK(node.disk().Stat(files.front()));
  ASSERT_OK(RemoveAll(node.disk(), files.front()));
  ASSERT_OK(node.Open());
  ASSERT_TRUE(Eventually(node.runtime(), [&] { return !node.engine().statistics().is_whole(); }));
}

TEST(Spans, AVersionWithNoStateIsReadableButNotWhole) {
  const HistoryMap map{.held = {Span(0, 20), Span(30, 90)},
                       .holes = {{Span(5, 9), Hole::Kind::kDamaged},
                                 {Span(8, 12), Hole::Kind::kStateless},
                                 {Span(50, 59), Hole::Kind::kAway}}};
  EXPECT_EQ(map.Readable(), (Spans{Span(0, 4), Span(10, 20), Span(30, 49), Span(60, 90)}));
  EXPECT_EQ(map.Whole(), (Spans{Span(0, 4), Span(13, 20), Span(30, 49), Span(60, 90)}));
  EXPECT_EQ(map.HoleIn(Span(9, 10)), map.holes[0]);
  EXPECT_EQ(map.HoleIn(Span(13, 20)), std::nullopt);
}

TEST(Spans, AnOfferWithAnUnknownHoleIsMalformed) {
  const auto decode = [](Hole hole) {
    return wire::DecodeOffer(wire::Encode(Offer{.holes = {hole}}));
  };
  const Hole away{Span(2, 7), Hole::Kind::kAway, true};
  EXPECT_EQ(decode(away)->holes, std::vector{away});
  for (const Hole& hole : {Hole{Span(3, 2)}, Hole{Span(2, 3), Hole::Kind{4}}})
    EXPECT_TRUE(HasCode(decode(hole), Code::kCorrupt));
}

TEST(Spans, AnOfferWhoseSpansAreOutOfOrderIsMalformed) {
  const auto decode = [](Spans older) {
    return wire::DecodeOffer(wire::Encode(Offer{.floor = Version{9}, .older = std::move(older)}));
  };
  EXPECT_EQ(decode({Span(0, 0), Span(2, 7)})->older, (Spans{Span(0, 0), Span(2, 7)}));
  for (const Spans& older : {Spans{Span(3, 2)}, {Span(0, 9)}, {Span(0, 4), Span(4, 6)}})
    EXPECT_TRUE(HasCode(decode(older), Code::kCorrupt));
}

TEST(Spans, APeerCopiesEachWhereverItsOwnHistoryBegins) {
  Simulate(1, [](Runtime& runtime) {
    ServingLedger ledger(runtime, {.accounts = 20, .versions = 40});
    TestNode holder(runtime, 1);
    ASSERT_OK(Hold(holder, ledger, {Span(0, 6), Span(12, 15), Span(30, 40)}));
    for (const std::uint64_t floor : {35, 30, 22}) {
      TestNode node(runtime, 2);
      ASSERT_OK(Hold(node, ledger, {Span(floor, 40)}));
      ASSERT_OK(FillFrom(node, {&holder}));
      ExpectToHold(node, ledger.model(),
                   {Span(0, 6), Span(12, 15), Span(std::min<std::uint64_t>(floor, 30), 40)});
    }
  });
}

TEST(Spans, ThoseOfSeveralPeersAreJoined) {
  Simulate(1, [](Runtime& runtime) {
    ServingLedger ledger(runtime, {.accounts = 20, .versions = 40});
    TestNode one(runtime, 1);
    TestNode other(runtime, 2);
    TestNode node(runtime, 3);
    ASSERT_OK(Hold(one, ledger, {Span(0, 10), Span(18, 28), Span(38, 40)}));
    ASSERT_OK(Hold(other, ledger, {Span(7, 20), Span(28, 40)}));
    ASSERT_OK(Hold(node, ledger, {Span(39, 40)}));
    ASSERT_OK(FillFrom(node, {&one, &other}));
    ExpectToHold(node, ledger.model(), {Span(0, 40)});
  });
}

TEST(Spans, ABackupSavesEachAndNamesTheGaps) {
  Simulate(1, [](Runtime& runtime) {
    ServingLedger ledger(runtime, {.accounts = 20, .versions = 40});
    const Spans spans{Span(0, 3),   Span(6, 8),   Span(11, 12), Span(15, 17),
                      Span(20, 22), Span(25, 27), Span(36, 40)};
    TestNode holder(runtime, 1);
    ASSERT_OK(Hold(holder, ledger, spans));
    for (const bool full : {false, true}) {
      TestNode node(runtime, 2);
      const Status made =
          CreateBackup(ContextOf(node), Serve({&holder}), {.full = full, .since = Version{0}})
              .status();
      EXPECT_THAT(made.message(), HasSubstr("--since 4"));
      EXPECT_THAT(
          VerifyBackups(ContextOf(node)).status().message(),
          HasSubstr("0 to 3, 6 to 8, 11 to 12, 15 to 17, 20 to 22, 25 to 27, 36 to 40 can"));
      ExpectToRestore(node, ledger.model(), spans);
      ASSERT_OK(Create(node, ledger, {.since = Version{0}}));
      EXPECT_OK(VerifyBackups(ContextOf(node)));
    }
  });
}

TEST(Spans, ALostFileCostsAPeerAndABackupOnlyItsOwnVersions) {
  Simulate(1, [](Runtime& runtime) {
    ServingLedger ledger(runtime, {.accounts = 20, .versions = 0});
    TestNode earlier(runtime, 3);
    ASSERT_OK(Create(earlier, ledger));
    ASSERT_NO_FATAL_FAILURE(LoseRecords(ledger));
    EXPECT_THAT(CreateBackup(ContextOf(earlier), Serve({&ledger.node()}), {}).status().message(),
                HasSubstr("--since 1"));
    ExpectToRestore(earlier, ledger.model(), {Span(101, 300)});

    TestNode node(runtime, 1);
    ASSERT_OK(node.Open());
    ASSERT_OK(SyncUpTo(node, Serve({&ledger.node()}), ledger.newest()));
    ASSERT_OK(FillFrom(node, {&ledger.node()}));
    ExpectToHold(node, ledger.model(), {Span(101, 300)});

    TestNode keeper(runtime, 2);
    const Status made =
        CreateBackup(ContextOf(keeper), Serve({&ledger.node()}), {.since = Version{0}}).status();
    EXPECT_TRUE(HasCode(made, Code::kCorrupt));
    EXPECT_THAT(made.message(), HasSubstr("versions 0 to 100 are not backed up"));
    ExpectToRestore(keeper, ledger.model(), {Span(101, 300)});
    ASSERT_OK(CreateBackup(ContextOf(keeper), Serve({&ledger.node()}), {.since = Version{101}}));
  });
}

TEST(Spans, TheVersionsJustBelowALostFileAreSavedAndCopied) {
  for (const std::uint64_t kept : {83, 90, 99}) {
    SCOPED_TRACE(kept);
    Simulate(1, [&](Runtime& runtime) {
      ServingLedger ledger(runtime, {.accounts = 20, .versions = 0});
      TestNode keeper(runtime, 2);
      ASSERT_OK(Create(keeper, ledger));
      ASSERT_NO_FATAL_FAILURE(LoseRecords(ledger, kept));
      EXPECT_THAT(CreateBackup(ContextOf(keeper), Serve({&ledger.node()}), {}).status().message(),
                  HasSubstr("--since"));
      ExpectToRestore(keeper, ledger.model(), {Span(101, 300)});
      EXPECT_TRUE(RestoresBelowAGap(keeper, ledger.model(), Version{kept}));

      TestNode node(runtime, 1);
      ASSERT_OK(node.Open());
      ASSERT_OK(SyncUpTo(node, Serve({&ledger.node()}), ledger.newest()));
      ASSERT_OK(FillFrom(node, {&ledger.node()}));
      ExpectToHold(node, ledger.model(), {Span(0, kept), Span(101, 300)});
    });
  }
}

TEST(Spans, ABadSectorInTheSeamsCostsNoLaterFileItsOwn) {
  Simulate(1, [](Runtime& runtime) {
    ServingLedger ledger(runtime, {.accounts = 20, .versions = 5});
    TestNode& node = ledger.node();
    ASSERT_OK(node.engine().Compact());
    const std::string path = JoinPath(node.options().directory, "seams");
    const std::size_t bytes = ReadRawFile(node.disk(), path)->size();
    ASSERT_OK(node.disk().SpoilStoredSector("/seams"));
    ledger.Grow(5);
    ASSERT_OK(node.engine().Compact());
    EXPECT_GT(ReadRawFile(node.disk(), path)->size(), bytes);
  });
}

TEST(Spans, ABackupWaitsForItsSourceToNoticeTheDamageThatItMet) {
  Simulate(1, [](Runtime& runtime) {
    LedgerShape shape{.accounts = 20, .versions = 0};
    shape.engine.scrub_bytes_per_second = 0;
    shape.engine.tuning.logged_versions = 0;
    shape.engine.tuning.seal_interval_ms = UINT32_MAX;
    ServingLedger ledger(runtime, shape);
    TestNode& node = ledger.node();
    for (int files = 0; files < 3; ++files) {
      ledger.Grow(4);
      ASSERT_OK(node.engine().Compact());
    }
    const std::string& directory = node.options().directory;
    const Hash hash = MarkerFiles::Read(node.disk(), directory)->found()->catalog;
    const sealed::Identity middle =
        ReadCatalog(node.disk(), directory, hash)->Series(sealed::Kind::kRecords)[1].identity;
    ASSERT_OK(node.Open());
    runtime.Sleep(std::chrono::milliseconds(2100));
    ASSERT_OK(WriteRawFile(node.disk(), directory + "/transactions/" + NameOf(middle), "noise"));

    TestNode keeper(runtime, 2);
    EXPECT_FALSE(CreateBackup(ContextOf(keeper), Serve({&node}), {.since = Version{0}}).ok());
    EXPECT_TRUE(Restores(keeper, ledger.model(), Version{12}));
  });
}

// Release 0.4.0 kept no seams.
TEST(Spans, OneThatCannotBeProvedHoldsUpNoLaterOne) {
  Simulate(1, [&](Runtime& runtime) {
    ServingLedger ledger(runtime, {.accounts = 20, .versions = 0});
    TestNode keeper(runtime, 2);
    ASSERT_OK(Create(keeper, ledger));
    ASSERT_NO_FATAL_FAILURE(LoseRecords(ledger, 90));
    ASSERT_OK(
        RemoveFile(ledger.node().disk(), JoinPath(ledger.node().options().directory, "seams")));
    EXPECT_THAT(CreateBackup(ContextOf(keeper), Serve({&ledger.node()}), {}).status().message(),
                HasSubstr("--since"));
    ExpectToRestore(keeper, ledger.model(), {Span(101, 300)});

    TestNode node(runtime, 1);
    ASSERT_OK(node.Open());
    ASSERT_OK(SyncUpTo(node, Serve({&ledger.node()}), ledger.newest()));
    std::ignore = FillFrom(node, {&ledger.node()});
    EXPECT_EQ(node.engine().floor(), Version{101});
  });
}

// The keeper holds versions 10 to 40, and has lost the state that those below 30 start from.
void WithALostStart(
    const std::function<void(ServingLedger&, TestNode& keeper, TestNode& other)>& body) {
  Simulate(1, [&](Runtime& runtime) {
    ServingLedger ledger(runtime, {.accounts = 20, .versions = 0});
    TestNode other(runtime, 2);
    ASSERT_OK(Create(other, ledger));
    ledger.Grow(40);
    TestNode keeper(runtime, 1);
    ASSERT_OK(Hold(keeper, ledger, {Span(10, 30), Span(30, 40)}));
    keeper.Close();
    const std::string& directory = keeper.options().directory;
    const Hash hash = MarkerFiles::Read(keeper.disk(), directory)->found()->catalog;
    const sealed::Catalog catalog = *ReadCatalog(keeper.disk(), directory, hash);
    for (const sealed::ListedFile& file : catalog.listed()) {
      if (file.description.kind != sealed::Kind::kSnapshot) continue;
      ASSERT_OK(
          RemoveFile(keeper.disk(), fmt::format("{}/state_{:02}/{}", directory,
                                                file.description.shard, NameOf(file.identity))));
    }
    ASSERT_OK(keeper.Open());
    ASSERT_TRUE(Eventually(runtime, [&] { return !keeper.engine().statistics().is_whole(); }));
    ASSERT_TRUE(MatchesAt(keeper.engine(), ledger.model(), Version{35}));
    body(ledger, keeper, other);
  });
}

TEST(Spans, ALostStartDoesNotKeepABackupFromTheNewestVersion) {
  WithALostStart([](ServingLedger& ledger, TestNode& keeper, TestNode& other) {
    EXPECT_FALSE(CreateBackup(ContextOf(other), Serve({&keeper}), {}).ok());
    EXPECT_TRUE(Restores(other, ledger.model(), Version{40}));
  });
}

TEST(Spans, ALostStartDoesNotKeepAPeerFromTheVersionsThatAreWhole) {
  WithALostStart([&](ServingLedger& ledger, TestNode& keeper, TestNode& other) {
    EXPECT_EQ(keeper.engine().statistics().map().Whole(), Spans{Span(30, 40)});
    ASSERT_OK(Hold(other, ledger, {Span(40, 40)}));
    ASSERT_OK(FillFrom(other, {&keeper}));
    EXPECT_FALSE(FillFrom(other, {&keeper}).ok());
    ExpectToHold(other, ledger.model(), {Span(30, 40)});
  });
}

TEST(Spans, DamagedBasesCostAPeerOnlyTheVersionsBeforeEveryShardHasASnapshot) {
  Simulate(1, [](Runtime& runtime) {
    ServingLedger ledger(runtime, {.accounts = 200, .versions = 20});
    TestNode keeper(runtime, 1);
    keeper.options().tuning.logged_versions = 0;
    keeper.options().tuning.stack_bytes = 1;
    ASSERT_OK(Hold(keeper, ledger, {Span(10, 20)}));
    ASSERT_OK(keeper.engine().Compact());
    runtime.Sleep(std::chrono::seconds(30));
    keeper.options().tuning.stack_bytes = Tuning().stack_bytes;
    ASSERT_OK(keeper.PowerCycle());
    ledger.Grow(60);
    ASSERT_OK(SyncUpTo(keeper, ledger.Peers(1), ledger.newest()));
    ASSERT_OK(keeper.engine().Compact());
    ASSERT_EQ(keeper.engine().held(), Spans{Span(10, 80)});
    const std::vector<std::string> paths = *ListFiles(keeper.disk(), keeper.options().directory);
    for (const std::string& path : paths) {
      if (path.find("3/base_") == std::string::npos || path.find("index") != std::string::npos)
        continue;
      std::string bytes = *ReadRawFile(keeper.disk(), path);
      // Parity mends either alone.
      for (const std::size_t sector : {0, 2}) bytes[sector * kPageBytes + 100] ^= 1;
      ASSERT_OK(WriteRawFile(keeper.disk(), path, bytes));
    }

    TestNode other(runtime, 2);
    ASSERT_OK(Hold(other, ledger, {Span(80, 80)}));
    ASSERT_OK(FillFrom(other, {&keeper}));
    ExpectToHold(other, ledger.model(), {Span(20, 80)});
    EXPECT_EQ(keeper.engine().statistics().map().Whole(), Spans{Span(20, 80)});
  });
}

TEST(Spans, AnEngineWithAWindowCopiesThatWindow) {
  Simulate(1, [](Runtime& runtime) {
    ServingLedger ledger(runtime, {.accounts = 20, .versions = 20});
    for (const auto& [window, floor] : {std::pair(1000, 0), std::pair(15, 6)}) {
      TestNode node(runtime, 1);
      node.options().retained_versions = window;
      ASSERT_OK(Hold(node, ledger, {Span(10, 20)}));
      ASSERT_OK(CopyHistory(node.engine(), ledger.node().engine(), runtime));
      ExpectToHold(node, ledger.model(), {Span(floor, 20)});
    }
  });
}

TEST(Spans, CopyingTakesUpWhatWasSetAside) {
  for (std::uint64_t seed = 1; seed <= 10; ++seed) {
    Simulate(seed, [&](Runtime& runtime) {
      ServingLedger ledger(runtime, {.seed = seed, .accounts = 20, .versions = 20});
      TestNode node(runtime, seed);
      ASSERT_OK(Hold(node, ledger, {Span(2, 20)}));
      ASSERT_OK(node.engine().Discard(Keeping::kEveryVersion));
      ASSERT_OK(SyncUpTo(node, ledger.Peers(1), ledger.newest()));
      ASSERT_OK(CopyHistory(node.engine(), ledger.node().engine(), runtime));
      ExpectToHold(node, ledger.model(), {Span(0, 20)});
    });
  }
}

}  // namespace
}  // namespace tallyfold
