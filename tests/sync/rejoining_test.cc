// History whose files are whole is served again, whatever else has happened to the node.

#include "settlement/transaction.h"
#include "sync/range_rig.h"
#include "sync/sweep.h"

namespace tallyfold {
namespace {

using sealed::Kind;
using std::chrono::seconds;

void SealInSteps(RangeRig& rig, std::uint64_t step, std::uint64_t last) {
  for (std::uint64_t version = Number(*rig.statistics().committed); version < last;) {
    version = std::min(version + step, last);
    ASSERT_OK(rig.ledger->Feed(rig.engine(), Version{version}));
    ASSERT_OK(rig.engine().Compact());
  }
}

// The versions from `first` on are set aside, and some table spans both that and `snapshot`.
void TrimBeforeTheJoin(RangeRig& rig, std::uint64_t first, std::uint64_t snapshot) {
  rig.node.options().tuning.stack_bytes = 1 << 30;
  rig.node.options().within_restore = true;
  ASSERT_OK(rig.node.Open());
  ASSERT_OK(rig.Hold(0, 0));
  ASSERT_NO_FATAL_FAILURE(SealInSteps(rig, 2, 12));
  ASSERT_OK(rig.Rejoin(snapshot, 14));
  rig.node.options().retained_versions = 15 - first;
  ASSERT_OK(rig.node.Open());
  const auto part = [&] { return rig.Catalog().Part(rig.Catalog().listed().back().range); };
  ASSERT_TRUE(rig.Await([&] { return part().Find(Kind::kRecords, 0, Version{2}) == nullptr; }));
  ASSERT_TRUE(std::ranges::any_of(part().files(), [&](const sealed::ListedFile& file) {
    const sealed::Description& held = file.description;
    return held.kind == Kind::kTable && held.first <= Version{2} && held.last > Version{snapshot};
  }));
  rig.node.options().within_restore = false;
  rig.node.Close();
}

TEST(Rejoining, ATableIsDividedThoughItsFirstRecordsArePruned) {
  for (const std::uint64_t snapshot : {7, 8}) {
    for (const bool loses_catalog : {false, true}) {
      WithRig([&](RangeRig& rig) {
        SCOPED_TRACE(fmt::format("at {}, loses its catalog: {}", snapshot, loses_catalog));
        ASSERT_NO_FATAL_FAILURE(TrimBeforeTheJoin(rig, 5, snapshot));
        if (loses_catalog) rig.Remove("catalog");
        ASSERT_OK(rig.node.Open());
        ASSERT_OK(rig.engine().JoinSetAside());
        rig.ExpectHolds({Span(5, 14)});
      });
    }
  }
}

TEST(Rejoining, SuchATableComesBackIfItIsLost) {
  WithRig([](RangeRig& rig) {
    ASSERT_NO_FATAL_FAILURE(TrimBeforeTheJoin(rig, 5, 7));
    const sealed::Catalog catalog = rig.Catalog();
    for (const sealed::ListedFile& file : catalog.listed()) {
      if (file.is_set_aside && file.description.kind == Kind::kTable &&
          file.description.Holds(Version{7}) && file.description.shard % 4 == 0)
        rig.Remove(NameOf(file.identity));
    }
    ASSERT_OK(rig.node.Open());
    ASSERT_OK(rig.engine().JoinSetAside());
    EXPECT_EQ(rig.engine().held(), Spans{Span(5, 14)});
    ASSERT_TRUE(rig.Mend());
    rig.ExpectHolds({Span(5, 14)});
  });
}

TEST(Rejoining, AWindowThatMovesOnVoidsNoJoin) {
  const auto body = [](RangeRig& rig) {
    rig.node.options().retained_versions = 13;
    ASSERT_OK(rig.node.Open());
    ASSERT_OK(rig.Hold(0, 10));
    ASSERT_OK(rig.Rejoin(12, 12));
    Runtime& runtime = rig.node.runtime();
    runtime.Sleep(seconds(30));
    rig.node.Stall("catalog", seconds(5));
    const auto commits = runtime.Spawn("commits", [&] {
      EXPECT_TRUE(rig.Await([&] { return rig.PathsWith("catalog").size() > 2; }));
      EXPECT_OK(rig.ledger->Feed(rig.engine(), Version{15}));
      EXPECT_TRUE(rig.Await([&] { return rig.statistics().set_aside == Spans{Span(3, 10)}; }));
    });
    ASSERT_OK(rig.WithPeer([&](SyncSession& session) -> Status {
      const Header anchor = rig.ledger->model().header(Version{12});
      TF_ASSIGN(const AnchoredRecords proof, FetchRecords(session, Version{10}, anchor));
      return rig.engine().BridgeSetAside(proof.version.header, anchor, proof.path);
    }));
    rig.node.Stall("", {});
    rig.ExpectHolds({Span(3, 10), Span(12, 15)});
  };
  WithRig(body, {.accounts = 10, .versions = 15});
}

// Leaves versions 2 to 12 set aside. One shard has lost its base, and has a later snapshot.
void SetAsideWithALaterStart(RangeRig& rig) {
  rig.node.options().tuning.logged_versions = 0;
  rig.node.options().tuning.stack_bytes = 1;
  ASSERT_OK(rig.node.Open());
  ASSERT_OK(rig.Hold(2, 2));
  for (const std::uint64_t last : {4, 7, 12}) {
    ASSERT_NO_FATAL_FAILURE(SealInSteps(rig, 2, last));
    rig.node.runtime().Sleep(seconds(30));
  }
  rig.node.Close();
  rig.Remove("/state_03/base_");
  ASSERT_OK(DiscardDirectory(rig.node.options(), rig.node.disk(), rig.node.runtime(),
                             Keeping::kWhatIsWhole));
  ASSERT_OK(rig.node.Open());
}

void ExpectServedFromTheLaterStart(RangeRig& rig, Version start) {
  for (Version version = start; version <= Version{12}; version = Next(version))
    EXPECT_TRUE(MatchesAt(rig.engine(), rig.ledger->model(), version));
  EXPECT_EQ(rig.engine().held().front().first, start);
  EXPECT_THAT(rig.statistics().set_aside, testing::Contains(VersionSpan{Version{2}, start}));
}

Version LaterStart(RangeRig& rig) {
  const sealed::Catalog catalog = rig.Catalog();
  const auto snapshots = catalog.Part(catalog.listed().back().range).Series(Kind::kSnapshot, 3);
  return snapshots.empty() ? Version{12} : snapshots.front().description.last;
}

const LedgerShape kManyWrites{.accounts = 30, .versions = 14};

TEST(Rejoining, ARangeWithNoFirstStateIsServedFromItsNextAndLaterAsAWhole) {
  for (const std::uint64_t snapshot : {12, 14}) {
    const auto body = [&](RangeRig& rig) {
      ASSERT_NO_FATAL_FAILURE(SetAsideWithALaterStart(rig));
      const Version start = LaterStart(rig);
      ASSERT_TRUE(Version{2} < start && start < Version{12}) << Number(start);
      ASSERT_OK(rig.Hold(snapshot, 14));
      ASSERT_OK(rig.Bridge());
      ExpectServedFromTheLaterStart(rig, start);
      rig.ExpectVerifies();
      // A peer that has the first state turns up.
      ASSERT_OK(rig.FetchLost());
      ASSERT_OK(rig.engine().JoinSetAside());
      rig.ExpectHolds(snapshot == 12 ? Spans{Span(2, 14)} : Spans{Span(2, 12), Span(14, 14)});
    };
    WithRig(body, kManyWrites);
  }
}

class SplitSweep : public FaultSweep {};
INSTANTIATE_SWEEPS(SplitSweep);

TEST_P(SplitSweep, ASplitThatIsInterruptedLosesNothing) {
  Simulate(1, [&](Runtime& runtime) {
    ServingLedger ledger(runtime, kManyWrites);
    Sweep([&](const Fault& fault, bool& struck) {
      RangeRig rig(runtime, ledger, fault.after);
      ASSERT_NO_FATAL_FAILURE(SetAsideWithALaterStart(rig));
      const Version start = LaterStart(rig);
      ASSERT_OK(rig.Hold(14, 14));
      ASSERT_NO_FATAL_FAILURE(RunStruck(rig.node, fault, struck, [&] { return rig.Bridge(); }));
      ASSERT_OK(rig.node.Open());
      ASSERT_OK(rig.Bridge());
      ExpectServedFromTheLaterStart(rig, start);
      rig.ExpectVerifies();
    });
  });
}

// The node holds the ledger's versions up to `fork`, and then others up to `last`.
void HoldAnotherHistory(RangeRig& rig, LedgerShape shape, std::uint64_t fork, std::uint64_t last) {
  shape.seed += ExtraSeed();
  shape.versions = fork;
  ServingLedger other(rig.node.runtime(), shape);
  ByteList block;
  block.Add(EncodeTransaction({WriteRecords{.puts = {{.key = "given up", .value = "yes"}}}}));
  other.Commit(std::move(block));
  other.Grow(last - fork - 1);
  ServingLedger* const real = std::exchange(rig.ledger, &other);
  SealInSteps(rig, 2, last);
  rig.ledger = real;
}

// No peer holds anything older than version 14.
void ResyncWithNoMarkerOrCatalog(RangeRig& rig) {
  rig.node.Close();
  rig.Remove("marker");
  rig.Remove("catalog");
  ASSERT_OK(DiscardDirectory(rig.node.options(), rig.node.disk(), rig.node.runtime(),
                             Keeping::kWhatIsWhole));
  ASSERT_OK(rig.node.Open());
  ASSERT_OK(rig.Hold(14, 14));
  const auto pruned = [](const wire::Request&, const Forward&) -> Result<std::string> {
    return Error(Code::kPruned, "pruned");
  };
  for (int round = 0; round < 4; ++round) {
    SyncSession session(rig.node.runtime(), rig.ledger->Peers(1, pruned), {});
    PeerRepair peers(session, rig.engine().committed()->header);
    std::ignore = rig.engine().FetchLostHistory(peers);
    rig.node.runtime().Sleep(seconds(70));
  }
}

TEST(Rejoining, AFormerForkCostsNothingWhenMarkersAndCatalogAreLost) {
  const LedgerShape shape{.accounts = 10, .versions = 14};
  // The fork lies between two files or within one, and either branch may be the longer.
  for (const std::uint64_t fork : {4, 5}) {
    for (const std::uint64_t given_up_last : {8, 18}) {
      const auto body = [&](RangeRig& rig) {
        SCOPED_TRACE(fmt::format("given up after {}, up to {}", fork, given_up_last));
        ASSERT_OK(rig.Hold(0, 0));
        ASSERT_NO_FATAL_FAILURE(SealInSteps(rig, 2, 4));
        ASSERT_NO_FATAL_FAILURE(HoldAnotherHistory(rig, shape, fork, given_up_last));
        ASSERT_OK(rig.Rejoin(fork, fork));
        ASSERT_OK(rig.engine().JoinSetAside());
        ASSERT_NO_FATAL_FAILURE(SealInSteps(rig, 3, 14));
        for (int times = 0; times < 2; ++times) {
          ASSERT_NO_FATAL_FAILURE(ResyncWithNoMarkerOrCatalog(rig));
          rig.ExpectHolds({Span(0, 14)});
        }
      };
      WithRig(body, shape);
    }
  }
}

TEST(Rejoining, NorDoesASecondCopyThatBeginsWithTheSameFiles) {
  for (const std::uint64_t step : {1, 3, 5}) {
    WithRig([&](RangeRig& rig) {
      SCOPED_TRACE(step);
      ASSERT_OK(rig.Hold(0, 0));
      ASSERT_NO_FATAL_FAILURE(SealInSteps(rig, 4, 8));
      rig.node.options().within_restore = true;
      ASSERT_OK(rig.node.Open());
      ASSERT_OK(rig.Rejoin(4, 4));
      ASSERT_NO_FATAL_FAILURE(SealInSteps(rig, step, 14));
      rig.node.options().within_restore = false;
      ASSERT_NO_FATAL_FAILURE(ResyncWithNoMarkerOrCatalog(rig));
      rig.ExpectHolds({Span(0, 14)});
    });
  }
}

// Versions 4 to 10 are set aside, and were given up after 6. One shard, or each, has no start.
void GiveUpWithNoStart(RangeRig& rig, const LedgerShape& shape, std::string_view lost) {
  ASSERT_OK(rig.Hold(4, 6));
  ASSERT_NO_FATAL_FAILURE(HoldAnotherHistory(rig, shape, 6, 10));
  rig.node.Close();
  rig.Remove(lost);
  ASSERT_OK(DiscardDirectory(rig.node.options(), rig.node.disk(), rig.node.runtime(),
                             Keeping::kWhatIsWhole));
  ASSERT_OK(rig.node.Open());
}

TEST(Rejoining, ALostStartOfGivenUpHistoryIsMadeAgain) {
  const LedgerShape shape{.accounts = 10, .versions = 14};
  const auto body = [&](RangeRig& rig) {
    ASSERT_OK(rig.Hold(0, 6));
    ASSERT_NO_FATAL_FAILURE(HoldAnotherHistory(rig, shape, 6, 10));
    ASSERT_OK(rig.Rejoin(6, 14));
    ASSERT_OK(rig.engine().JoinSetAside());
    rig.node.Close();
    const sealed::Catalog catalog = rig.Catalog();
    for (const sealed::ListedFile& file : catalog.listed()) {
      if (file.is_set_aside && file.description.kind == Kind::kSnapshot &&
          file.description.shard % 4 == 0)
        rig.Remove(NameOf(file.identity));
    }
    rig.node.options().scrub_bytes_per_second = 1 << 20;
    ASSERT_OK(rig.node.Open());
    ASSERT_TRUE(rig.Await([&] { return rig.statistics().scrub.passes > 0; }));
    ASSERT_TRUE(rig.Await([&] { return !rig.statistics().lost_history.empty(); }));
    ASSERT_OK(rig.FetchLost());
    EXPECT_TRUE(rig.Await([&] { return rig.statistics().lost_history.empty(); }));
    EXPECT_EQ(rig.statistics().set_aside, Spans{Span(6, 10)});
    rig.ExpectHolds({Span(0, 14)});
  };
  WithRig(body, shape);
}

TEST(Rejoining, GivenUpHistoryWithNoStartStopsNoDiscard) {
  const LedgerShape shape{.accounts = 10, .versions = 14};
  for (const std::string_view lost : {"/base_", "/state_03/base_"}) {
    for (const std::uint64_t snapshot : {2, 6, 8, 10, 12}) {
      const auto body = [&](RangeRig& rig) {
        SCOPED_TRACE(fmt::format("with no {}, and then from {} on", lost, snapshot));
        ASSERT_NO_FATAL_FAILURE(GiveUpWithNoStart(rig, shape, lost));
        ASSERT_OK(rig.Hold(snapshot, 13));
        ASSERT_OK(rig.engine().Discard(Keeping::kEveryVersion));
        ASSERT_OK(rig.Hold(snapshot, 14));
        rig.node.Close();
        rig.Remove("marker");
        ASSERT_OK(DiscardDirectory(rig.node.options(), rig.node.disk(), rig.node.runtime(),
                                   Keeping::kWhatIsWhole));
        ASSERT_OK(rig.node.Open());
        ASSERT_OK(rig.Hold(14, 14));
        ASSERT_OK(rig.engine().JoinSetAside());
        for (Version version{snapshot}; version <= Version{14}; version = Next(version))
          EXPECT_TRUE(MatchesAt(rig.engine(), rig.ledger->model(), version));
        EXPECT_TRUE(
            std::ranges::count(rig.statistics().set_aside, Version{10}, &VersionSpan::last));
      };
      WithRig(body, shape);
    }
  }
}

}  // namespace
}  // namespace tallyfold
