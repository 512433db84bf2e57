// Only the marker knows where each range begins. A discard without it must keep every version that
// was held, and list none that has no state.

#include "sync/range_rig.h"

namespace tallyfold {
namespace {

using sealed::Kind;

void SealThrough(RangeRig& rig, std::uint64_t last) {
  ASSERT_OK(rig.ledger->Feed(rig.engine(), Version{last}));
  ASSERT_OK(rig.engine().Compact());
}

sealed::Description OldestRecords(RangeRig& rig) {
  return rig.Catalog().Series(Kind::kRecords).front().description;
}

// Versions 2 to 17, whose records merge into one file after the shards have taken snapshots.
void SealAmidSnapshots(RangeRig& rig) {
  rig.node.options().tuning.logged_versions = 0;
  rig.node.options().tuning.stack_bytes = 1;
  ASSERT_OK(rig.node.Open());
  ASSERT_OK(rig.Hold(2, 2));
  for (std::uint64_t last = 3; last <= 17; ++last) ASSERT_NO_FATAL_FAILURE(SealThrough(rig, last));
  const Version merged_through = OldestRecords(rig).last;
  const sealed::Catalog catalog = rig.Catalog();
  ASSERT_TRUE(std::ranges::any_of(catalog.files(), [&](const sealed::ListedFile& file) {
    return file.description.kind == Kind::kSnapshot && file.description.last < merged_through;
  }));
}

void DiscardWithNoMarker(RangeRig& rig) {
  rig.node.Close();
  rig.Remove("marker");
  ASSERT_OK(DiscardDirectory(rig.node.options(), rig.node.disk(), rig.node.runtime(),
                             Keeping::kWhatIsWhole));
  ASSERT_OK(rig.node.Open());
}

// The parameter says whether the catalog is lost too.
class LostFloor : public testing::TestWithParam<bool> {
 protected:
  // No peer helps.
  static void ExpectKept(RangeRig& rig, VersionSpan span) {
    rig.node.Close();
    if (GetParam()) rig.Remove("catalog");
    ASSERT_NO_FATAL_FAILURE(DiscardWithNoMarker(rig));
    EXPECT_EQ(rig.statistics().set_aside, Spans{span});
    ASSERT_OK(rig.Hold(Number(span.last), Number(span.last)));
    ASSERT_OK(rig.engine().JoinSetAside());
    rig.ExpectHolds({span});
  }
};

INSTANTIATE_TEST_SUITE_P(AndCatalog, LostFloor, testing::Bool());

TEST_P(LostFloor, ARangeBeginsWhereItsBasesWerePrunedTo) {
  const auto body = [](RangeRig& rig) {
    // The logs stay, so a new base is worth what it frees of them.
    rig.node.options().tuning.logged_versions = 100;
    ASSERT_OK(rig.node.Open());
    ASSERT_OK(rig.Hold(2, 2));
    for (const std::uint64_t last : {70, 80}) ASSERT_NO_FATAL_FAILURE(SealThrough(rig, last));
    rig.node.options().retained_versions = 8;
    ASSERT_OK(rig.node.Open());
    ASSERT_TRUE(rig.Await([&] { return !rig.PathsWith("base_index_000073").empty(); }));
    ASSERT_TRUE(rig.Await([&] { return OldestRecords(rig).first == Version{71}; }));
    rig.node.options().retained_versions.reset();
    ExpectKept(rig, Span(73, 80));
  };
  WithRig(body, {.accounts = 10, .versions = 80});
}

TEST_P(LostFloor, AVersionWhoseRecordsWerePrunedDoesNotComeBack) {
  WithRig([](RangeRig& rig) {
    rig.node.options().tuning.logged_versions = 0;
    ASSERT_OK(rig.node.Open());
    ASSERT_OK(rig.Hold(2, 2));
    ASSERT_NO_FATAL_FAILURE(SealThrough(rig, 14));
    rig.node.options().retained_versions = 8;
    ASSERT_OK(rig.node.Open());
    ASSERT_TRUE(rig.Await([&] { return OldestRecords(rig).first == Version{3}; }));
    ASSERT_EQ(rig.PathsWith("base_index_000002").size(), kShardCount);
    rig.node.options().retained_versions.reset();
    ExpectKept(rig, Span(3, 14));
  });
}

TEST_P(LostFloor, AFloorWhoseRecordsAreOnlyLoggedKeepsThem) {
  WithRig([](RangeRig& rig) {
    ASSERT_OK(rig.Hold(2, 2));
    ASSERT_NO_FATAL_FAILURE(SealThrough(rig, 14));
    ASSERT_EQ(OldestRecords(rig).first, Version{3});
    ExpectKept(rig, Span(2, 14));
  });
}

TEST_P(LostFloor, ASnapshotAboveTheBasesTakesNoVersion) {
  const auto body = [](RangeRig& rig) {
    ASSERT_NO_FATAL_FAILURE(SealAmidSnapshots(rig));
    ExpectKept(rig, Span(2, 17));
  };
  WithRig(body, {.accounts = 10, .versions = 17});
}

TEST(LostFloorOfAnOlderRange, ItBeginsWhereEveryShardHasASnapshot) {
  const auto body = [](RangeRig& rig) {
    ASSERT_NO_FATAL_FAILURE(SealAmidSnapshots(rig));
    ASSERT_OK(rig.Rejoin(17, 17));
    ASSERT_OK(rig.engine().JoinSetAside());
    rig.node.options().retained_versions = 2;
    ASSERT_OK(rig.node.Open());
    ASSERT_TRUE(rig.Await([&] { return rig.engine().floor() == Version{16}; }));
    rig.node.runtime().Sleep(std::chrono::seconds(30));
    rig.node.options().retained_versions.reset();
    ASSERT_NO_FATAL_FAILURE(DiscardWithNoMarker(rig));
    ASSERT_OK(rig.Hold(17, 17));
    ASSERT_OK(rig.engine().JoinSetAside());
    EXPECT_LE(rig.engine().floor(), Version{16});
    rig.ExpectHolds({{*rig.engine().floor(), Version{17}}});
  };
  WithRig(body, {.accounts = 10, .versions = 17});
}

}  // namespace
}  // namespace tallyfold
