// An older range whose first records retention has deleted is mended like any other.

#include "sync/range_rig.h"

namespace tallyfold {
namespace {

using sealed::Kind;

// Leaves the node closed. Its older range has versions 6 to 10, on a snapshot of version 0.
void Trim(RangeRig& rig) {
  ASSERT_OK(rig.Hold(0, 0));
  for (std::uint64_t version = 2; version <= 10; version += 2) {
    ASSERT_OK(rig.ledger->Feed(rig.engine(), Version{version}));
    ASSERT_OK(rig.engine().Compact());
  }
  ASSERT_OK(rig.Rejoin(12, 14));
  ASSERT_OK(rig.Bridge());
  rig.node.options().retained_versions = 9;
  ASSERT_OK(rig.node.Open());
  ASSERT_TRUE(rig.Await([&] {
    const sealed::Catalog catalog = rig.Catalog();
    const sealed::Catalog& older = catalog.Part(catalog.listed().back().range);
    return older.Find(Kind::kRecords, 0, Version{1}) == nullptr;
  }));
  rig.node.Close();
}

void LoseAndMend(const std::function<bool(Kind)>& is_lost) {
  WithRig([&](RangeRig& rig) {
    // Files of records merge only up to a share of the window.
    rig.node.options().retained_versions = 15;
    ASSERT_OK(rig.node.Open());
    ASSERT_NO_FATAL_FAILURE(Trim(rig));
    const sealed::Catalog catalog = rig.Catalog();
    for (const sealed::ListedFile& file : catalog.Part(catalog.listed().back().range).files()) {
      if (file.description.shard % 4 == 3 && is_lost(file.description.kind))
        rig.Remove(NameOf(file.identity));
    }
    ASSERT_OK(rig.node.Open());
    ASSERT_TRUE(rig.Await([&] { return !rig.statistics().is_whole(); }));
    EXPECT_TRUE(std::ranges::any_of(rig.statistics().lost_history, &LostHistory::MayNeedPeers));
    ASSERT_TRUE(rig.Mend());
    rig.ExpectHolds({Span(6, 10), Span(12, 14)});
  });
}

TEST(TrimmedRanges, LostTablesComeBack) {
  LoseAndMend([](Kind kind) { return kind == Kind::kTable; });
}

TEST(TrimmedRanges, ALostStartComesBack) {
  LoseAndMend([](Kind kind) { return kind == Kind::kSnapshot; });
}

TEST(TrimmedRanges, LostShardsComeBack) {
  LoseAndMend([](Kind) { return true; });
}

}  // namespace
}  // namespace tallyfold
