// A discard of damaged or half-pruned stores costs only the versions that need the damaged bytes.

#include "engine/history/unproved.h"
#include "engine/store_set.h"
#include "sync/range_rig.h"

namespace tallyfold {
namespace {

const LedgerShape kShape{.accounts = 100, .versions = 14};

void DiscardAndExpectState(RangeRig& rig, Version version) {
  EngineOptions options = rig.node.options();
  ASSERT_OK(DiscardDirectory(options, rig.node.disk(), rig.node.runtime(), Keeping::kWhatIsWhole));
  options.set_aside_through = version;
  const auto reader = Engine::OpenReadOnly(options, rig.node.disk(), rig.node.runtime());
  ASSERT_OK(reader);
  EXPECT_TRUE(MatchesAt(**reader, rig.ledger->model(), version));
}

TEST(DamagedDiscard, ALostTableIsMadeAgainFirst) {
  WithRig(
      [](RangeRig& rig) {
        ASSERT_OK(rig.Hold(2, 6));
        ASSERT_OK(rig.engine().Compact());
        rig.node.Close();
        rig.Remove(NameOf(rig.Catalog().Series(sealed::Kind::kTable, 3).front().identity));
        DiscardAndExpectState(rig, Version{5});
      },
      kShape);
}

TEST(DamagedDiscard, AShardWhoseBaseIsDamagedStartsLater) {
  WithRig(
      [](RangeRig& rig) {
        rig.node.options().tuning.logged_versions = 0;
        ASSERT_OK(rig.node.Open());
        ASSERT_OK(rig.Hold(2, 14));
        ASSERT_OK(rig.engine().Compact());
        rig.node.Close();
        const std::string base = rig.PathsWith("/state_03/base_0").at(0);
        std::string bytes = *ReadRawFile(rig.node.disk(), base);
        bytes[20] ^= 1;
        ASSERT_OK(WriteRawFile(rig.node.disk(), base, bytes));
        DiscardAndExpectState(rig, Version{14});
      },
      kShape);
}

TEST(DamagedDiscard, TheTablesBelowAPrunedStartAreNotMissed) {
  WithRig(
      [](RangeRig& rig) {
        rig.node.options().tuning.logged_versions = 0;
        rig.node.options().retained_versions = 4;
        ASSERT_OK(rig.node.Open());
        ASSERT_OK(rig.Hold(0, 0));
        // No base follows the floor.
        rig.node.disk().Inject({.operations = Operations::kCreate,
                                .path = "/base",
                                .times = Fault::kForever,
                                .effect = Fault::Effect::kNone,
                                .error = Code::kOverloaded});
        for (const Version last : {Version{2}, Version{4}, Version{6}, Version{8}}) {
          ASSERT_OK(rig.ledger->Feed(rig.engine(), last));
          ASSERT_OK(rig.engine().Compact());
        }
        ASSERT_TRUE(rig.Await([&] { return rig.engine().floor() == Version{5}; }));
        const sealed::Catalog catalog = rig.Catalog();
        ASSERT_TRUE(std::ranges::any_of(catalog.listed(), [](const sealed::ListedFile& file) {
          return file.description.kind == sealed::Kind::kTable &&
                 file.description.last < Version{5};
        }));
        ASSERT_OK(rig.engine().Discard(Keeping::kWhatIsWhole));
        rig.node.disk().ClearFaults();
        rig.ExpectVerifies();
      },
      {.accounts = 3000, .versions = 8});
}

TEST(DamagedDiscard, AStoreMayHaveGoneWithItsFolder) {
  WithRig([](RangeRig& rig) {
    ASSERT_OK(rig.Hold(2, 6));
    rig.node.Close();
    rig.Remove("marker");
    const EngineOptions& options = rig.node.options();
    ASSERT_OK(RemoveAll(rig.node.disk(), options.directory + "/state_03"));
    ASSERT_OK(
        DiscardDirectory(options, rig.node.disk(), rig.node.runtime(), Keeping::kWhatIsWhole));
    ASSERT_OK(rig.node.Open());
    EXPECT_EQ(rig.statistics().set_aside, Spans{Span(2, 6)});
  });
}

TEST(DamagedDiscard, ATableThatIsLostWithTheCatalogIsMadeAgainToo) {
  WithRig(
      [](RangeRig& rig) {
        rig.node.options().tuning.logged_versions = 0;
        ASSERT_OK(rig.node.Open());
        ASSERT_OK(rig.Hold(2, 6));
        ASSERT_OK(rig.engine().Compact());
        rig.node.Close();
        rig.Remove(NameOf(rig.Catalog().Series(sealed::Kind::kTable, 3).front().identity));
        rig.Remove("catalog");
        DiscardAndExpectState(rig, Version{5});
      },
      kShape);
}

TEST(DamagedDiscard, RecordsThatAreLostWithTheCatalogCostNoLaterVersion) {
  WithRig(
      [](RangeRig& rig) {
        rig.node.options().tuning.logged_versions = 0;
        rig.node.options().tuning.stack_bytes = 1 << 30;
        ASSERT_OK(rig.node.Open());
        ASSERT_OK(rig.Hold(0, 3));
        ASSERT_OK(rig.engine().Compact());
        ASSERT_OK(rig.ledger->Feed(rig.engine(), Version{8}));
        ASSERT_OK(rig.engine().Compact());
        rig.node.Close();
        rig.Remove(NameOf(rig.Catalog().Series(sealed::Kind::kRecords).front().identity));
        rig.Remove("catalog");
        DiscardAndExpectState(rig, Version{5});
      },
      kShape);
}

TEST(DamagedDiscard, NorDoTheyIfOnlyTheLogsHaveTheLaterOnes) {
  WithRig(
      [](RangeRig& rig) {
        rig.node.options().tuning.logged_versions = 0;
        ASSERT_OK(rig.node.Open());
        ASSERT_OK(rig.Hold(0, 4));
        ASSERT_OK(rig.engine().Compact());
        ASSERT_OK(rig.ledger->Feed(rig.engine(), Version{8}));
        rig.node.Close();
        const sealed::Catalog catalog = rig.Catalog();
        for (const sealed::ListedFile& file : catalog.Series(sealed::Kind::kRecords))
          rig.Remove(NameOf(file.identity));
        rig.Remove("catalog");
        DiscardAndExpectState(rig, Version{7});
      },
      kShape);
}

TEST(DamagedDiscard, AWindowTakesNoStartFromWhatARestoreLeftSetAside) {
  WithRig(
      [](RangeRig& rig) {
        rig.node.options().tuning.stack_bytes = 1 << 30;
        ASSERT_OK(rig.node.Open());
        ASSERT_OK(rig.Hold(0, 10));
        ASSERT_OK(rig.Rejoin(4, 4));
        ASSERT_OK(rig.engine().JoinSetAside());
        rig.node.options().retained_versions = 8;
        ASSERT_OK(rig.node.Open());
        ASSERT_OK(rig.Hold(14, 14));
        ASSERT_OK(rig.Bridge());
        rig.ExpectHolds({Span(7, 10), Span(14, 14)});
      },
      kShape);
}

using Payloads = std::map<Version, std::string>;

Payloads ReadUnproved(RangeRig& rig, std::string_view store) {
  Payloads payloads;
  for (const std::string& path : rig.PathsWith(fmt::format("-{}-", store))) {
    const std::string bytes = *ReadCheckedFile(rig.node.disk(), path);
    for (Reader reader(bytes); reader.ok() && !reader.done();) {
      const Version version{reader.ReadVarint()};
      payloads[version] = reader.ReadBytes();
    }
  }
  return payloads;
}

Payloads ReadLog(RangeRig& rig, std::size_t store, VersionSpan span) {
  const Site site(rig.node.options(), rig.node.disk(), rig.node.runtime());
  const auto stores = StoreSet::Open(site, {.identity = site.identity()}, Access::kReadOnly);
  Log& log = *(*stores)->stores()[store]->commit_log();
  EXPECT_OK(log.FindWholeFrames());
  Payloads payloads;
  for (Version version = span.first; version <= span.last; version = Next(version))
    payloads[version] = log.ReadVersion(version)->payload;
  return payloads;
}

TEST(DamagedDiscard, RecordsThatCannotBeProvedStayUntilAWindowPassesThem) {
  using Parts = std::vector<std::string_view>;
  for (const Parts& lost : {Parts{"/merkle/", "/state_03/"}, Parts{"/accumulator/", "/metadata/"},
                            Parts{"/events/", "marker"}}) {
    WithRig([&](RangeRig& rig) {
      SCOPED_TRACE(lost[0]);
      ASSERT_OK(rig.Hold(2, 6));
      rig.node.Close();
      const Payloads transactions = ReadLog(rig, 0, Span(2, 6));
      const Payloads write_sets = ReadLog(rig, 2, Span(2, 6));
      for (const std::string_view part : lost) rig.Remove(part);
      ASSERT_OK(DiscardDirectory(rig.node.options(), rig.node.disk(), rig.node.runtime(),
                                 Keeping::kWhatIsWhole));
      ASSERT_OK(rig.node.PowerCycle());
      ASSERT_OK(rig.Hold(8, 9));
      ASSERT_OK(rig.Rejoin(10, 14));
      EXPECT_EQ(*FindUnproved(rig.node.disk(), rig.node.options().directory), Span(2, 6));
      EXPECT_TRUE(ReadUnproved(rig, "transactions") == transactions);
      EXPECT_TRUE(ReadUnproved(rig, "write_sets") == write_sets);
      rig.node.options().retained_versions = 2;
      ASSERT_OK(rig.node.Open());
      EXPECT_TRUE(rig.Await([&] { return rig.PathsWith("unproved").empty(); }));
    });
  }
}

}  // namespace
}  // namespace tallyfold
