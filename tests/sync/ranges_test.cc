// History below the floor reads as it does on a node that never had a gap, whatever is done to it.

#include <set>

#include "support/sampling.h"
#include "sync/range_rig.h"
#include "sync/sweep.h"

namespace tallyfold {
namespace {

using sealed::Kind;
using std::chrono::seconds;
using testing::IsEmpty;
using Rig = RangeRig;

const Spans kThreeRanges = {Span(0, 3), Span(6, 8), Span(12, 14)};

void WithGaps(const std::function<void(Rig&)>& body) {
  WithRig([&](Rig& rig) {
    ASSERT_OK(rig.Hold(0, 3));
    ASSERT_OK(rig.Rejoin(6, 8));
    ASSERT_OK(rig.Rejoin(12, 14));
    ASSERT_OK(rig.Bridge());
    body(rig);
  });
}

TEST(Ranges, WhatIsSetAsideIsServedOnlyOnceItIsBridgedAndJoinsWhenTheGapsAreFilled) {
  WithRig([](Rig& rig) {
    ASSERT_OK(rig.Hold(2, 4));
    ASSERT_OK(rig.Rejoin(5, 5));
    ASSERT_OK(rig.Rejoin(8, 9));
    rig.ExpectHolds({Span(8, 9)});
    EXPECT_EQ(rig.statistics().set_aside, (Spans{Span(2, 4), Span(5, 5)}));
    ASSERT_OK(rig.Bridge());
    ASSERT_OK(rig.Rejoin(12, 14));
    EXPECT_EQ(rig.engine().held(), Spans{Span(12, 14)});
    ASSERT_OK(rig.Bridge());
    rig.ExpectHolds({Span(2, 4), Span(5, 5), Span(8, 9), Span(12, 14)});
    ASSERT_OK(rig.Fill());
    rig.ExpectHolds({Span(0, 14)});
  });
}

TEST(Ranges, AStatementEndsAtAGapAndMayBeTakenUpBelowIt) {
  WithGaps([](Rig& rig) {
    const auto ours = *rig.engine().ReadAt(Version{14});
    const auto theirs = *rig.ledger->node().engine().ReadAt(Version{14});
    for (const std::string& key : rig.ledger->model().Keys()) {
      EXPECT_EQ(ours->Writes(key, {})->first, Version{12});
      EXPECT_TRUE(HasCode(ours->Writes(key, {.before = {{Version{11}, 0}}}), Code::kPruned));
      Snapshot::WritesQuery query{.before = {{Version{9}, 0}}};
      EXPECT_EQ(ours->Writes(key, query)->first, Version{6});
      // Only at a floor does a page have the deletions of a key that was absent.
      const std::string_view name = key;
      const bool is_there =
          (*rig.engine().ReadAt(Version{6}))->Get({&name, 1})->front().has_value();
      query.since = is_there ? Version{6} : Version{7};
      EXPECT_EQ(ours->Writes(key, query)->between, theirs->Writes(key, query)->between);
    }
  });
}

TEST(Ranges, APeerSyncsFromBelowAGapUnderALease) {
  WithGaps([](Rig& rig) {
    SyncServer server(rig.engine(), rig.node.runtime(), {});
    const auto call = [&](std::string_view request, Duration) {
      return server.OnCall({}, request);
    };
    SyncSession session(rig.node.runtime(), OneSource(NewRemoteSource("peer", call)), {});
    ASSERT_OK(LeaseSnapshot(session, Version{7}, rig.ledger->newest()));
    Rig other(rig.node.runtime(), *rig.ledger);
    ASSERT_OK(RestoreSnapshot(session, other.engine(), rig.ledger->TargetAt(Version{7})));
    rig.node.runtime().Sleep(seconds(5));
    EXPECT_EQ(server.counters().leases, 1);
    other.ExpectHolds({Span(7, 7)});
  });
}

TEST(Ranges, AFloorThatWasRestoredWithoutItsRecordsGetsThem) {
  WithRig([](Rig& rig) {
    ASSERT_OK(rig.engine().BeginRestore(rig.ledger->TargetAt(Version{3})));
    const auto source = *rig.ledger->node().engine().ReadAt(Version{3});
    for (std::size_t shard = 0; shard < kShardCount; ++shard) {
      const Prefix prefix = Prefix::Nth(shard, kShardBits);
      ASSERT_OK(rig.engine().WriteChunk(prefix, (*source->Export(prefix, 1 << 20))->entries));
    }
    ASSERT_OK(rig.engine().FinishRestore());
    ASSERT_OK(rig.Fill());
    rig.ExpectHolds({Span(0, 3)});
    ASSERT_OK(rig.ledger->Feed(rig.engine(), Version{5}));
    rig.ExpectHolds({Span(0, 5)});
    ASSERT_OK(rig.Rejoin(7, 7));
    ASSERT_OK(rig.Bridge());
    rig.ExpectHolds({Span(0, 5), Span(7, 7)});
  });
}

TEST(Ranges, AnotherHistoryIsKeptAndNeverServed) {
  WithRig([](Rig& rig) {
    ASSERT_OK(rig.Hold(0, 3));
    ASSERT_OK(rig.Rejoin(4, 7));
    const Header own = rig.ledger->model().header(Version{3});
    ServingLedger other(rig.node.runtime(), {.seed = 1000, .accounts = 10, .versions = 8});
    rig.ledger = &other;
    ASSERT_OK(rig.Rejoin(6, 8));
    ASSERT_OK(rig.Bridge());
    const auto anchor = *other.node().engine().ReadAt(Version{6});
    EXPECT_TRUE(HasCode(rig.engine().BridgeSetAside(own, anchor->header(),
                                                    *anchor->ProveInclusion(own.accumulator_size)),
                        Code::kMismatch));
    rig.ExpectHolds({Span(6, 8)});
    ASSERT_OK(rig.Fill());
    rig.node.runtime().Sleep(seconds(10));
    rig.ExpectHolds({Span(0, 8)});
    EXPECT_EQ(rig.statistics().set_aside, (Spans{Span(0, 3), Span(4, 7)}));
    ASSERT_OK(rig.engine().DropOlder(Version{0}));
    EXPECT_THAT(rig.statistics().set_aside, IsEmpty());
    EXPECT_EQ(rig.engine().held(), Spans{Span(0, 8)});
  });
}

TEST(Ranges, WhatIsSetAsideCanBeReadOfflineAndDroppedWithNoCommitPoint) {
  WithRig([](Rig& rig) {
    ASSERT_OK(rig.Hold(0, 3));
    ASSERT_OK(rig.engine().Discard(Keeping::kEveryVersion));
    EngineOptions options = rig.node.options();
    options.set_aside_through = Version{3};
    const auto old = Engine::OpenReadOnly(options, rig.node.disk(), rig.node.runtime());
    ASSERT_OK(old);
    EXPECT_OK(CheckTestCertificate(*(*old)->committed()));
    EXPECT_EQ((*old)->held(), Spans{Span(0, 3)});
    for (const Version version : {Version{0}, Version{3}}) {
      EXPECT_TRUE(MatchesAt(**old, rig.ledger->model(), version));
    }
    rig.node.Close();
    options.ledger = {};
    EXPECT_TRUE(
        HasCode(Engine::Open(options, rig.node.disk(), rig.node.runtime()), Code::kMismatch));
    ASSERT_OK(rig.node.Open());
    ASSERT_OK(rig.engine().DropOlder());
    EXPECT_THAT(rig.PathsWith(".sealed"), IsEmpty());
  });
}

TEST(Ranges, WhatIsSetAsideIsBackedUpWithTheRangesThatWereJoinedToIt) {
  WithRig([](Rig& rig) {
    ASSERT_OK(rig.Hold(2, 3));
    ASSERT_OK(rig.Fill());
    ASSERT_OK(rig.Rejoin(6, 6));
    EngineOptions options = rig.node.options();
    options.set_aside_through = Version{3};
    const auto old = Engine::OpenReadOnly(options, rig.node.disk(), rig.node.runtime());
    ASSERT_OK(old);
    ASSERT_EQ((*old)->held(), Spans{Span(0, 3)});
    for (Version version{0}; version <= Version{3}; version = Next(version)) {
      EXPECT_TRUE(MatchesAt(**old, rig.ledger->model(), version));
    }
  });
}

TEST(Ranges, ABridgeOutlastsAResyncAndNeedsNoPeer) {
  WithGaps([](Rig& rig) {
    ASSERT_OK(rig.Rejoin(14, 14));
    ASSERT_OK(rig.engine().JoinSetAside());
    rig.ExpectHolds(kThreeRanges);
  });
}

TEST(Ranges, ABridgeIntoAnotherHistoryServesNothing) {
  WithRig([](Rig& rig) {
    ASSERT_OK(rig.Hold(0, 1));
    ASSERT_OK(rig.Rejoin(3, 3));
    ASSERT_OK(rig.Bridge());
    ServingLedger other(rig.node.runtime(), {.seed = 1000, .accounts = 10, .versions = 8});
    rig.ledger = &other;
    ASSERT_OK(rig.Rejoin(2, 8));
    ASSERT_OK(rig.engine().JoinSetAside());
    EXPECT_EQ(rig.engine().held(), Spans{Span(2, 8)});
  });
}

TEST(Ranges, LostRecordsAreNotMadeUpForByTheStartOfALongerFile) {
  const auto body = [](Rig& rig) {
    ASSERT_OK(rig.Hold(0, 6));
    // Nothing is joined within a restore, so the two ranges overlap.
    rig.node.options().within_restore = true;
    ASSERT_OK(rig.node.Open());
    ASSERT_OK(rig.Rejoin(0, 3));
    ASSERT_OK(rig.Rejoin(9, 9));
    const auto anchor = *rig.ledger->node().engine().ReadAt(Version{9});
    const Header last = rig.ledger->model().header(Version{3});
    ASSERT_OK(rig.engine().BridgeSetAside(last, anchor->header(),
                                          *anchor->ProveInclusion(last.accumulator_size)));
    ASSERT_OK(rig.Bridge());
    ASSERT_EQ(rig.engine().held(), (Spans{Span(0, 6), Span(9, 9)}));
    rig.node.Close();
    const sealed::Catalog catalog = rig.Catalog();
    for (const sealed::ListedFile& file : catalog.listed()) {
      if (file.description.kind == Kind::kRecords && file.description.last == last.version)
        rig.Remove(NameOf(file.identity));
    }
    ASSERT_OK(rig.node.Open());
    EXPECT_TRUE(HasCode(rig.engine().ShardRoots(last.version, 1), Code::kCorrupt));
  };
  WithRig(body, {.accounts = 300, .versions = 9});
}

TEST(Ranges, AWindowHasItsGapsFilledButNothingBelowItsOldestVersion) {
  WithRig([](Rig& rig) {
    rig.node.options().retained_versions = 100;
    ASSERT_OK(rig.node.Open());
    ASSERT_OK(rig.Hold(2, 3));
    ASSERT_OK(rig.Rejoin(6, 6));
    ASSERT_OK(rig.Bridge());
    ASSERT_OK(rig.Fill());
    rig.ExpectHolds({Span(2, 6)});
  });
}

TEST(Ranges, HistoryThatWasPrunedBeforeItWasSealedIsSetAside) {
  WithRig([](Rig& rig) {
    rig.node.options().retained_versions = 5;
    ASSERT_OK(rig.node.Open());
    ASSERT_OK(rig.Hold(0, 8));
    ASSERT_TRUE(rig.Await([&] { return rig.engine().floor() == Version{4}; }));
    ASSERT_OK(rig.Rejoin(8, 8));
    ASSERT_OK(rig.Bridge());
    rig.ExpectHolds({Span(4, 8)});
  });
}

TEST(Ranges, AHostThatStopsEndsTheSealingAndNothingIsDiscarded) {
  WithRig([](Rig& rig) {
    rig.node.options().should_stop = [] { return true; };
    ASSERT_OK(rig.node.Open());
    ASSERT_OK(rig.Hold(0, 3));
    EXPECT_TRUE(HasCode(rig.engine().Discard(Keeping::kWhatCanBeSealed), Code::kCancelled));
    rig.ExpectHolds({Span(0, 3)});
  });
}

TEST(Ranges, AnEarlierSnapshotDividesTheFilesAndTheRestGoesOnceItIsHeldAgain) {
  WithRig([](Rig& rig) {
    ASSERT_OK(rig.Hold(0, 8));
    ASSERT_OK(rig.Rejoin(5, 6));
    ASSERT_TRUE(rig.Await([&] { return rig.engine().floor() == Version{0}; }));
    rig.ExpectHolds({Span(0, 6)});
    EXPECT_EQ(rig.statistics().set_aside, Spans{Span(5, 8)});
    ASSERT_OK(rig.ledger->Feed(rig.engine(), Version{8}));
    EXPECT_TRUE(rig.Await([&] {
      return std::ranges::none_of(rig.Catalog().listed(), &sealed::ListedFile::is_set_aside);
    }));
    rig.ExpectHolds({Span(0, 8)});
  });
}

TEST(Ranges, WhatIsSetAsideStaysIfTheCopyThatIsHeldHasBeenLostUnnoticed) {
  WithRig([](Rig& rig) {
    rig.node.options().tuning.logged_versions = 0;
    rig.node.options().scrub_bytes_per_second = 0;
    ASSERT_OK(rig.node.Open());
    ASSERT_OK(rig.Hold(0, 9));
    ASSERT_OK(rig.Rejoin(5, 8));
    ASSERT_TRUE(rig.Await([&] { return rig.engine().floor() == Version{0}; }));
    ASSERT_OK(rig.engine().Compact());
    rig.Remove(NameOf(rig.Catalog().Find(sealed::Kind::kRecords, 0, Version{7})->identity));
    ASSERT_OK(rig.ledger->Feed(rig.engine(), Version{9}));
    rig.node.runtime().Sleep(seconds(130));
    EXPECT_EQ(rig.statistics().set_aside, Spans{Span(5, 9)});
  });
}

TEST(Ranges, StoresThatCannotOpenLeaveTheirSealedFilesWhoseStartPeersSupply) {
  WithRig([](Rig& rig) {
    ASSERT_OK(rig.Hold(0, 4));
    ASSERT_OK(rig.engine().Compact());
    ASSERT_OK(rig.ledger->Feed(rig.engine(), Version{6}));
    rig.node.Close();
    rig.Remove("/events/");
    rig.Remove("/base_");
    const auto discard = [&](Keeping keeping) {
      return DiscardDirectory(rig.node.options(), rig.node.disk(), rig.node.runtime(), keeping);
    };
    EXPECT_TRUE(HasCode(discard(Keeping::kEveryVersion), Code::kNotReady));
    ASSERT_OK(discard(Keeping::kWhatCanBeSealed));
    ASSERT_OK(rig.node.Open());
    ASSERT_OK(rig.Hold(9, 9));
    ASSERT_OK(rig.Bridge());
    EXPECT_TRUE(rig.statistics().is_whole());
    rig.ExpectHolds({Span(9, 9)});
    ASSERT_OK(rig.FetchLost());
    ASSERT_OK(rig.Bridge());
    rig.ExpectHolds({Span(0, 4), Span(9, 9)});
  });
}

TEST(Ranges, LostFilesOfEveryKindComeBackWithOrWithoutTheCatalog) {
  for (const bool loses_catalog : {false, true}) {
    WithGaps([&](Rig& rig) {
      rig.node.Close();
      const sealed::Catalog catalog = rig.Catalog();
      for (const sealed::ListedFile& file : catalog.listed()) {
        if (file.description.shard % 8 == 0) rig.Remove(NameOf(file.identity));
      }
      if (loses_catalog) rig.Remove("catalog");
      ASSERT_OK(rig.node.Open());
      ASSERT_TRUE(rig.Await([&] { return !rig.statistics().is_whole(); }));
      EXPECT_THAT(rig.statistics().damage, IsEmpty());
      ASSERT_TRUE(rig.Mend());
      // Nothing says that the second range had its first version's records.
      ASSERT_OK(loses_catalog ? rig.Fill() : Status());
      rig.ExpectHolds(loses_catalog ? Spans{Span(0, 14)} : kThreeRanges);
    });
  }
}

TEST(Ranges, ALostCatalogIsMadeAgainWithEveryRange) {
  WithGaps([](Rig& rig) {
    ASSERT_OK(rig.Fill());
    ASSERT_OK(rig.Rejoin(13, 13));
    ASSERT_OK(rig.Bridge());
    rig.node.runtime().Sleep(seconds(10));
    rig.node.Close();
    rig.Remove("catalog");
    ASSERT_OK(rig.node.Open());
    rig.node.runtime().Sleep(seconds(10));
    EXPECT_TRUE(rig.statistics().is_whole());
    EXPECT_EQ(rig.statistics().sealed.stray_files, 0);
    rig.ExpectHolds({Span(0, 13)});
  });
}

TEST(Ranges, ALostCatalogGivesRangesThatOverlapTheirOwnFiles) {
  for (const Spans& aside : {Spans{Span(6, 9), Span(4, 6)}, Spans{Span(6, 9), Span(4, 9)}}) {
    WithRig([&](Rig& rig) {
      for (const auto& [first, last] : aside) ASSERT_OK(rig.Rejoin(Number(first), Number(last)));
      ASSERT_OK(rig.Rejoin(12, 12));
      ASSERT_OK(rig.engine().Compact());
      rig.node.Close();
      rig.Remove("catalog");
      ASSERT_OK(rig.node.Open());
      ASSERT_OK(rig.Bridge());
      rig.ExpectHolds({Span(4, 9), Span(12, 12)});
    });
  }
}

TEST(Ranges, ALostCatalogFindsTheStartOfARangeThatWasPruned) {
  WithRig([](Rig& rig) {
    ASSERT_OK(rig.Hold(0, 8));
    ASSERT_OK(rig.engine().Compact());
    rig.node.options().retained_versions = 5;
    ASSERT_OK(rig.node.Open());
    ASSERT_TRUE(rig.Await([&] { return rig.engine().floor() == Version{4}; }));
    rig.node.options().retained_versions.reset();
    ASSERT_OK(rig.node.Open());
    ASSERT_OK(rig.Rejoin(12, 12));
    ASSERT_OK(rig.Bridge());
    rig.node.Close();
    rig.Remove("catalog");
    ASSERT_OK(rig.node.Open());
    ASSERT_OK(rig.engine().Compact());
    rig.ExpectHolds({Span(4, 8), Span(12, 12)});
  });
}

TEST(Ranges, ALostCatalogFindsThatStartInTheColdFolderToo) {
  WithRig([](Rig& rig) {
    ASSERT_OK(rig.Hold(0, 8));
    ASSERT_OK(rig.engine().Compact());
    rig.node.options().retained_versions = 5;
    ASSERT_OK(rig.node.Open());
    ASSERT_TRUE(rig.Await([&] { return rig.engine().floor() == Version{4}; }));
    rig.node.options().retained_versions.reset();
    ASSERT_OK(rig.node.Open());
    ASSERT_OK(rig.Rejoin(12, 12));
    ASSERT_OK(rig.Bridge());
    ASSERT_OK(rig.node.disk().CreateDirectory("/cold"));
    rig.node.options().cold_directory = "/cold";
    rig.node.options().hot_versions = 0;
    ASSERT_OK(rig.node.Open());
    ASSERT_TRUE(rig.Await([&] { return rig.statistics().sealed.cold_bytes > 0; }));
    rig.node.runtime().Sleep(seconds(30));
    rig.node.Close();
    rig.Remove("catalog");
    ASSERT_OK(rig.node.Open());
    ASSERT_OK(rig.engine().Compact());
    rig.ExpectHolds({Span(4, 8), Span(12, 12)});
  });
}

TEST(Ranges, TheScrubFindsALostFile) {
  WithGaps([](Rig& rig) {
    rig.Remove(NameOf(rig.Catalog().listed().back().identity));
    const std::uint64_t ticket = rig.engine().ReadBack(0)->ticket;
    EXPECT_TRUE(rig.Await(
        [&] { return rig.engine().ReadBack(ticket)->stage == ReadBackProgress::Stage::kFailed; }));
  });
}

TEST(Ranges, AWindowPrunesWithinARangeAndADropTakesTheRest) {
  WithGaps([](Rig& rig) {
    const std::size_t files = rig.PathsWith(".sealed").size();
    rig.node.options().retained_versions = 8;
    ASSERT_OK(rig.node.Open());
    ASSERT_TRUE(
        rig.Await([&] { return rig.PathsWith(".sealed").size() < files - 2 * kShardCount; }));
    rig.ExpectHolds({Span(7, 8), Span(12, 14)});
    ASSERT_OK(rig.engine().DropOlder());
    EXPECT_TRUE(
        rig.Await([&] { return rig.Catalog().listed().size() == rig.Catalog().files().size(); }));
    rig.ExpectHolds({Span(12, 14)});
  });
}

TEST(Ranges, TheyMergeTakeSnapshotsAndMoveToTheColdFolder) {
  const auto body = [](Rig& rig) {
    ASSERT_OK(rig.Hold(0, 3));
    ASSERT_OK(rig.Rejoin(24, 24));
    rig.node.options().tuning.stack_bytes = 1;
    ASSERT_OK(rig.node.Open());
    ASSERT_OK(rig.Bridge());
    const auto count = [&](Kind kind) {
      const auto kind_of = [](const sealed::ListedFile& file) { return file.description.kind; };
      return std::ranges::count(rig.Catalog().listed(), kind, kind_of);
    };
    rig.node.runtime().Sleep(seconds(30));
    const auto snapshots = count(Kind::kSnapshot);
    EXPECT_GT(snapshots, kShardCount);
    rig.node.options().tuning.stack_bytes = 1 << 30;
    ASSERT_OK(rig.node.Open());
    ASSERT_OK(rig.Fill());
    ASSERT_GT(count(Kind::kRecords), 2);
    EXPECT_TRUE(rig.Await([&] { return count(Kind::kTable) == snapshots; }));

    ASSERT_OK(rig.node.disk().CreateDirectory("/cold"));
    rig.node.options().cold_directory = "/cold";
    rig.node.options().hot_versions = 0;
    ASSERT_OK(rig.node.Open());
    EXPECT_TRUE(rig.Await([&] { return rig.PathsWith(".sealed").empty(); }));
    rig.ExpectHolds({Span(0, 24)});
  };
  WithRig(body, {.accounts = 10, .versions = 24});
}

// With TALLYFOLD_SWEEP_SEED it takes other walks.
TEST(Ranges, NoOrderOfStepsLosesOrMisreadsAVersion) {
  WithRig([](Rig& rig) {
    Runtime& runtime = rig.node.runtime();
    const auto between = [&](std::uint64_t low, std::uint64_t high) {
      return low + runtime.Random() % (high - low + 1);
    };
    std::set<Version> kept;
    for (int step = 0; step < 20 && !testing::Test::HasFailure(); ++step) {
      const std::uint64_t choice = step == 0 ? 0 : between(0, 9);
      SCOPED_TRACE(fmt::format("step {} chose {}", step, choice));
      if (choice <= 3) {
        const std::uint64_t first = between(0, 14);
        ASSERT_OK(rig.Rejoin(first, std::clamp<std::uint64_t>(first + between(0, 4), 1, 14)));
      } else if (choice <= 5) {
        ASSERT_OK(rig.FetchLost());
        ASSERT_OK(rig.Bridge());
      } else if (choice == 6) {
        ASSERT_OK(step > 10 ? rig.Fill() : rig.engine().Compact());
      } else if (choice == 7) {
        runtime.Sleep(seconds(5));
        rig.node.Close();
        if (!rig.PathsWith("catalog").empty()) rig.Remove("catalog");
        ASSERT_OK(rig.node.Open());
      } else if (choice == 8) {
        ASSERT_OK(rig.node.Open());
      }
      runtime.Sleep(seconds(5));
      std::set<Version> now;
      for (const Spans& spans : {rig.engine().held(), rig.statistics().set_aside}) {
        for (auto [version, last] : spans) {
          for (; version <= last; version = Next(version)) now.insert(version);
        }
      }
      EXPECT_THAT(now, testing::IsSupersetOf(kept));
      kept = now;
      EXPECT_TRUE(rig.statistics().is_whole());
      rig.ExpectHolds(rig.engine().held());
    }
  });
}

class RangeSweep : public FaultSweep {
 protected:
  using Step = std::function<Status(Rig&)>;

  void Run(const Step& before, const Step& during, const Step& after, const Spans& held) {
    Simulate(1 + ExtraSeed(), [&](Runtime& runtime) {
      ServingLedger ledger(runtime, {.accounts = 4, .versions = 4});
      Sweep([&](Fault fault, bool& struck) {
        fault.after *= kSamplesLongSweeps ? 37 : 1;
        Rig rig(runtime, ledger, fault.after);
        ASSERT_OK(rig.Hold(0, 2));
        ASSERT_OK(before(rig));
        ASSERT_NO_FATAL_FAILURE(RunStruck(rig.node, fault, struck, [&] { return during(rig); }));
        ASSERT_OK(during(rig));
        ASSERT_OK(after(rig));
        rig.ExpectHolds(held);
      });
    });
  }
  static Status Nothing(Rig& /*rig*/) { return {}; }
};
INSTANTIATE_SWEEPS(RangeSweep);

TEST_P(RangeSweep, SettingAsideLosesNoVersion) {
  const auto come_back = [](Rig& rig) -> Status {
    TF_TRY(rig.Hold(4, 4));
    return rig.Bridge();
  };
  Run(Nothing, [](Rig& rig) { return rig.engine().Discard(Keeping::kEveryVersion); }, come_back,
      {Span(0, 2), Span(4, 4)});
}

TEST_P(RangeSweep, Bridging) {
  Run([](Rig& rig) { return rig.Rejoin(4, 4); }, &Rig::Bridge, Nothing, {Span(0, 2), Span(4, 4)});
}

TEST_P(RangeSweep, JoiningAnEarlierSnapshot) {
  Run([](Rig& rig) { return rig.Rejoin(1, 1); }, &Rig::Bridge, Nothing, {Span(0, 1)});
}

}  // namespace
}  // namespace tallyfold
