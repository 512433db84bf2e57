// A node's own copy of some versions never gives way to files in another directory's cold folder.

#include "sync/range_rig.h"

namespace tallyfold {
namespace {

// Versions 7 and 8 are both set aside and cold when `change` comes. Gives what is set aside once
// the node has committed and sealed the rest of that range again.
Spans SetAsideAfter(const std::function<void(RangeRig&)>& change) {
  Spans set_aside;
  WithRig([&](RangeRig& rig) {
    EngineOptions& options = rig.node.options();
    options.tuning.logged_versions = 0;
    ASSERT_OK(rig.node.Open());
    ASSERT_OK(rig.Hold(0, 10));
    ASSERT_OK(rig.Rejoin(5, 6));
    ASSERT_TRUE(rig.Await([&] { return rig.engine().floor() == Version{0}; }));
    for (const Version last : {Version{6}, Version{8}, Version{9}}) {
      ASSERT_OK(rig.ledger->Feed(rig.engine(), last));
      ASSERT_OK(rig.engine().Compact());
    }
    ASSERT_OK(rig.node.disk().CreateDirectory("/cold"));
    options.cold_directory = "/cold";
    options.hot_versions = 0;
    ASSERT_OK(rig.node.Open());
    rig.node.runtime().Sleep(std::chrono::seconds(30));
    ASSERT_TRUE(rig.Catalog().Find(sealed::Kind::kRecords, 0, Version{7})->is_cold());

    rig.node.Close();
    change(rig);
    ASSERT_OK(rig.node.Open());
    ASSERT_OK(rig.ledger->Feed(rig.engine(), Version{10}));
    rig.node.runtime().Sleep(std::chrono::seconds(130));
    set_aside = rig.statistics().set_aside;
  });
  return set_aside;
}

TEST(BorrowedRanges, TheFoldersOwnerDropsItsSecondCopy) {
  EXPECT_EQ(SetAsideAfter([](RangeRig&) {}), Spans{});
}

TEST(BorrowedRanges, ANodeWithAnotherNameKeepsItsOwn) {
  const auto rename = [](RangeRig& rig) { rig.node.options().cold_owner = "other"; };
  EXPECT_EQ(SetAsideAfter(rename), Spans{Span(5, 10)});
}

TEST(BorrowedRanges, SoDoesACopyWithTheSameNameAndPath) {
  EXPECT_EQ(SetAsideAfter([](RangeRig& rig) { rig.Remove("cold-token"); }), Spans{Span(5, 10)});
}

}  // namespace
}  // namespace tallyfold
