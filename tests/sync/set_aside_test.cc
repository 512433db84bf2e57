// Whole files are enough to serve or back up history that was set aside.

#include <gtest/gtest-spi.h>

#include "sync/backup_rig.h"
#include "sync/engine_source.h"
#include "sync/range_rig.h"

namespace tallyfold {
namespace {

using std::chrono::seconds;

// Backs these versions up from what is set aside, and restores both ends elsewhere.
void ExpectSaved(RangeRig& rig, VersionSpan span) {
  rig.node.Close();
  EngineOptions options = rig.node.options();
  options.set_aside_through = span.last;
  const auto old = Engine::OpenReadOnly(options, rig.node.disk(), rig.node.runtime());
  ASSERT_OK(old);
  TestNode other(rig.node.runtime(), 2);
  ASSERT_OK(CreateBackup(ContextOf(other), OneSource(std::make_unique<EngineSource>("old", **old)),
                         {.since = span.first}));
  EXPECT_TRUE(Restores(other, rig.ledger->model(), span.first));
  EXPECT_TRUE(Restores(other, rig.ledger->model(), span.last));
}

TEST(SetAside, ItsCertificateOutlastsTheCatalogEvenIfOnlyThatHadIt) {
  for (const bool is_of_0_4_0 : {false, true}) {
    WithRig([&](RangeRig& rig) {
      ASSERT_OK(rig.Hold(0, 3));
      ASSERT_OK(rig.engine().Discard(Keeping::kEveryVersion));
      if (is_of_0_4_0) rig.Remove("certificate");
      ASSERT_OK(rig.Hold(9, 9));
      rig.node.runtime().Sleep(seconds(5));
      rig.node.Close();
      rig.Remove("catalog");
      ExpectSaved(rig, Span(0, 3));
    });
  }
}

TEST(SetAside, WhatLiesAboveTheFloorIsBackedUpWithWhatIsServedBelow) {
  WithRig([](RangeRig& rig) {
    ASSERT_OK(rig.Hold(0, 8));
    ASSERT_OK(rig.Rejoin(3, 4));
    ASSERT_OK(rig.engine().JoinSetAside());
    ExpectSaved(rig, Span(0, 8));
  });
}

TEST(SetAside, RangesThatOverlapAreBackedUpAsOne) {
  WithRig([](RangeRig& rig) {
    rig.node.options().within_restore = true;
    ASSERT_OK(rig.node.Open());
    ASSERT_OK(rig.Hold(0, 5));
    ASSERT_OK(rig.Rejoin(3, 8));
    ASSERT_OK(rig.Rejoin(14, 14));
    ExpectSaved(rig, Span(0, 8));
  });
}

// The stores are lost with versions 8 and 9 unsealed, and with the state at version 3.
void SetAsideWithNoStart(RangeRig& rig) {
  ASSERT_OK(rig.Hold(0, 3));
  ASSERT_OK(rig.Rejoin(3, 7));
  ASSERT_OK(rig.engine().Compact());
  ASSERT_OK(rig.ledger->Feed(rig.engine(), Version{9}));
  rig.node.Close();
  rig.Remove("/events/");
  rig.Remove("/base_");
  ASSERT_OK(DiscardDirectory(rig.node.options(), rig.node.disk(), rig.node.runtime(),
                             Keeping::kWhatCanBeSealed));
}

TEST(SetAside, WhatWasSealedOfDamagedStoresIsBackedUp) {
  WithRig([](RangeRig& rig) {
    ASSERT_NO_FATAL_FAILURE(SetAsideWithNoStart(rig));
    ExpectSaved(rig, Span(0, 7));
  });
}

TEST(SetAside, StoresThatCannotOpenStillGiveTheStart) {
  using Parts = std::vector<std::string_view>;
  for (const Parts& lost : {Parts{"/events/"}, Parts{"marker"}, Parts{"marker", "catalog"}}) {
    for (const std::uint64_t floor : {2, 6}) {
      WithRig([&](RangeRig& rig) {
        SCOPED_TRACE(fmt::format("{} with floor {}", lost.back(), floor));
        ASSERT_OK(rig.Hold(2, 10));
        ASSERT_OK(rig.engine().Compact());
        rig.node.options().retained_versions = 11 - floor;
        ASSERT_OK(rig.node.Open());
        rig.node.runtime().Sleep(seconds(30));
        rig.node.options().retained_versions.reset();
        ASSERT_OK(rig.node.Open());
        ASSERT_OK(rig.ledger->Feed(rig.engine(), Version{11}));
        rig.node.Close();
        for (const std::string_view part : lost) rig.Remove(part);
        EngineOptions options = rig.node.options();
        ASSERT_OK(
            DiscardDirectory(options, rig.node.disk(), rig.node.runtime(), Keeping::kWhatIsWhole));
        options.set_aside_through = Version{10};
        const auto old = Engine::OpenReadOnly(options, rig.node.disk(), rig.node.runtime());
        ASSERT_OK(old);
        for (Version version{floor + 1}; version <= Version{10}; version = Next(version))
          EXPECT_TRUE(MatchesAt(**old, rig.ledger->model(), version));
      });
    }
  }
}

TEST(SetAside, AMissingStartIsMadeFromTheRangeBelow) {
  WithRig([](RangeRig& rig) {
    ASSERT_NO_FATAL_FAILURE(SetAsideWithNoStart(rig));
    ASSERT_OK(rig.node.Open());
    ASSERT_OK(rig.Hold(7, 9));
    const auto pruned = [](const wire::Request&, const Forward&) -> Result<std::string> {
      return Error(Code::kPruned, "pruned");
    };
    SyncSession session(rig.node.runtime(), rig.ledger->Peers(1, pruned), {});
    PeerRepair peers(session, rig.engine().committed()->header);
    ASSERT_OK(rig.engine().FetchLostHistory(peers));
    ASSERT_OK(rig.engine().JoinSetAside());
    rig.ExpectHolds({Span(0, 9)});
  });
}

TEST(SetAside, WhatLiesAboveTheFloorGetsItsStartToo) {
  WithRig([](RangeRig& rig) {
    ASSERT_OK(rig.Hold(0, 8));
    ASSERT_OK(rig.engine().Compact());
    rig.node.Close();
    rig.Remove("/base_");
    ASSERT_OK(DiscardDirectory(rig.node.options(), rig.node.disk(), rig.node.runtime(),
                               Keeping::kWhatIsWhole));
    ASSERT_OK(rig.node.Open());
    ASSERT_OK(rig.Hold(0, 3));
    ASSERT_OK(rig.FetchLost());
    ExpectSaved(rig, Span(0, 8));
  });
}

TEST(SetAside, DamageToItsFirstRecordsCostsNoLaterVersion) {
  WithRig([](RangeRig& rig) {
    rig.node.options().tuning.logged_versions = 0;
    rig.node.options().tuning.stack_bytes = 1 << 30;
    ASSERT_OK(rig.node.Open());
    ASSERT_OK(rig.Hold(0, 3));
    ASSERT_OK(rig.engine().Compact());
    ASSERT_OK(rig.ledger->Feed(rig.engine(), Version{8}));
    ASSERT_OK(rig.engine().Compact());
    rig.node.Close();
    rig.Remove(NameOf(rig.Catalog().Series(sealed::Kind::kRecords).front().identity));
    ASSERT_OK(rig.node.Open());
    ASSERT_OK(rig.engine().Discard(Keeping::kWhatCanBeSealed));
    EngineOptions options = rig.node.options();
    options.set_aside_through = Version{8};
    const auto old = Engine::OpenReadOnly(options, rig.node.disk(), rig.node.runtime());
    ASSERT_OK(old);
    for (Version version{4}; version <= Version{8}; version = Next(version))
      EXPECT_TRUE(MatchesAt(**old, rig.ledger->model(), version));
  });
}

TEST(SetAside, ALostCatalogFindsAStartThatRetentionHasPassed) {
  WithRig([](RangeRig& rig) {
    const auto keep_from = [&](std::uint64_t first) {
      rig.node.options().retained_versions = Number(*rig.statistics().committed) + 1 - first;
      ASSERT_OK(rig.node.Open());
      ASSERT_TRUE(rig.Await([&] { return rig.engine().floor() == Version{first}; }));
    };
    ASSERT_OK(rig.Hold(0, 12));
    ASSERT_OK(rig.engine().Compact());
    keep_from(4);
    ASSERT_OK(rig.Rejoin(12, 12));
    ASSERT_OK(rig.Bridge());
    keep_from(7);
    rig.node.Close();
    rig.Remove("catalog");
    ASSERT_OK(rig.node.Open());
    ASSERT_OK(rig.engine().Compact());
    rig.ExpectHolds({Span(7, 12)});
  });
}

TEST(SetAside, AShardThatLostItsBaseCostsTheOthersNothing) {
  WithRig(
      [](RangeRig& rig) {
        ASSERT_OK(rig.Hold(2, 5));
        rig.node.Close();
        rig.Remove("/state_03/base");
        rig.Remove("marker");
        EngineOptions options = rig.node.options();
        ASSERT_OK(
            DiscardDirectory(options, rig.node.disk(), rig.node.runtime(), Keeping::kWhatIsWhole));
        options.set_aside_through = Version{5};
        const auto reader = Engine::OpenReadOnly(options, rig.node.disk(), rig.node.runtime());
        ASSERT_OK(reader);
        const auto last = (*reader)->ReadAt(Version{5});
        ASSERT_OK(last);
        ASSERT_OK((*last)->Export(Prefix::Nth(2, kShardBits), 1 << 20));
        EXPECT_TRUE(HasCode((*last)->Export(Prefix::Nth(3, kShardBits), 1 << 20), Code::kCorrupt));
      },
      {.accounts = 100, .versions = 5});
}

TEST(SetAside, WhatFollowsItsLostFirstRecordsIsServed) {
  WithRig([](RangeRig& rig) {
    rig.node.options().tuning.logged_versions = 0;
    rig.node.options().tuning.stack_bytes = 1 << 30;
    ASSERT_OK(rig.node.Open());
    ASSERT_OK(rig.Hold(0, 3));
    ASSERT_OK(rig.engine().Compact());
    ASSERT_OK(rig.ledger->Feed(rig.engine(), Version{8}));
    ASSERT_OK(rig.engine().Compact());
    rig.node.Close();
    rig.Remove(NameOf(rig.Catalog().Series(sealed::Kind::kRecords).front().identity));
    ASSERT_OK(rig.node.Open());
    ASSERT_OK(rig.engine().Discard(Keeping::kWhatIsWhole));
    ASSERT_OK(rig.Hold(14, 14));
    ASSERT_OK(rig.Bridge());
    EXPECT_EQ(rig.engine().held(), (Spans{Span(3, 8), Span(14, 14)}));
    EXPECT_EQ(rig.statistics().set_aside, Spans{Span(0, 3)});
    for (Version version{4}; version <= Version{8}; version = Next(version))
      EXPECT_TRUE(MatchesAt(rig.engine(), rig.ledger->model(), version));
  });
}

TEST(SetAside, ABridgeOutlastsTheVersionThatItLedTo) {
  WithRig([](RangeRig& rig) {
    ASSERT_OK(rig.Hold(0, 3));
    ASSERT_OK(rig.Rejoin(12, 12));
    ASSERT_OK(rig.Bridge());
    ASSERT_OK(rig.Rejoin(7, 8));
    ASSERT_OK(rig.engine().JoinSetAside());
    rig.ExpectHolds({Span(0, 3), Span(7, 8)});
  });
}

TEST(SetAside, DamagedRecordsGiveWayToThoseOfAPeer) {
  WithRig([](RangeRig& rig) {
    ASSERT_OK(rig.Hold(0, 3));
    ASSERT_OK(rig.engine().Compact());
    const sealed::Identity lost = rig.Catalog().Series(sealed::Kind::kRecords).front().identity;
    ASSERT_OK(rig.ledger->Feed(rig.engine(), Version{6}));
    ASSERT_OK(rig.Rejoin(14, 14));
    rig.Remove(NameOf(lost));
    ASSERT_OK(rig.Bridge());
    ASSERT_TRUE(rig.Await([&] { return !rig.statistics().is_whole(); }));
    ASSERT_TRUE(rig.Mend());
    rig.ExpectHolds({Span(0, 6), Span(14, 14)});
  });
}

TEST(SetAside, ABackupFollowsNoBridgeIntoAHistoryThatWasGivenUp) {
  WithRig([](RangeRig& rig) {
    ServingLedger given_up(rig.node.runtime(), {.seed = 77, .accounts = 10, .versions = 14});
    ServingLedger* const real = std::exchange(rig.ledger, &given_up);
    ASSERT_OK(rig.Hold(0, 1));
    ASSERT_OK(rig.Rejoin(5, 5));
    ASSERT_OK(rig.Bridge());
    ASSERT_EQ(rig.engine().held(), (Spans{Span(0, 1), Span(5, 5)}));
    ASSERT_OK(rig.engine().Discard(Keeping::kWhatIsWhole));
    rig.ledger = real;
    ASSERT_OK(rig.Hold(2, 8));
    ASSERT_OK(rig.Rejoin(14, 14));
    EngineOptions options = rig.node.options();
    options.set_aside_through = Version{8};
    const auto old = Engine::OpenReadOnly(options, rig.node.disk(), rig.node.runtime());
    ASSERT_OK(old);
    EXPECT_EQ((*old)->held(), Spans{Span(2, 8)});
  });
}

}  // namespace
}  // namespace tallyfold
