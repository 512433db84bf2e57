// Damage to older history is reported and mended, and costs no more than the damaged versions.

#include "sync/range_rig.h"

namespace tallyfold {
namespace {

using sealed::Kind;
using std::chrono::seconds;

bool EndsFirstRange(const sealed::ListedFile& file) {
  return file.description.kind == Kind::kRecords && file.description.last == Version{3};
}

TEST(Ranges, RecordsThatWereDamagedBeforeAResyncAreRememberedAndNotCutToTheNewFloor) {
  for (const bool fetches_at_once : {true, false}) {
    WithRig([&](RangeRig& rig) {
      ASSERT_OK(rig.Hold(0, 3));
      ASSERT_OK(rig.Rejoin(6, 8));
      ASSERT_OK(rig.Bridge());
      const sealed::Catalog catalog = rig.Catalog();
      const auto records = std::ranges::find_if(catalog.listed(), EndsFirstRange);
      ASSERT_OK(
          WriteRawFile(rig.node.disk(), rig.PathsWith(NameOf(records->identity)).at(0), "noise"));
      ASSERT_TRUE(rig.Await(
          [&] { return !rig.engine().ReadAt(Version{1}).ok() && !rig.statistics().is_whole(); }));
      ASSERT_OK(rig.engine().Discard(Keeping::kWhatCanBeSealed));
      ASSERT_OK(rig.Hold(14, 14));
      ASSERT_OK(fetches_at_once ? rig.FetchLost() : Status());
      rig.node.runtime().Sleep(seconds(5));
      ASSERT_OK(rig.Bridge());
      ASSERT_TRUE(rig.Mend());
      EXPECT_OK(rig.engine().ReadAt(Version{1}));
    });
  }
}

// Removes a file of records, and every trace of it, from one of a closed node's ranges.
void Unlist(RangeRig& rig, VersionSpan span,
            const std::function<OlderRange(OverallMarker&)>& choose) {
  const std::string& directory = rig.node.options().directory;
  MarkerFiles files = *MarkerFiles::Read(rig.node.disk(), directory);
  OverallMarker marker = *files.found();
  const sealed::Catalog whole = rig.Catalog();
  const auto* const cut = whole.Part(choose(marker).id).Find(Kind::kRecords, 0, span.last);
  ASSERT_NE(cut, nullptr);
  ASSERT_EQ((VersionSpan{cut->description.first, cut->description.last}), span);
  marker.SetCatalog(
      *WriteCatalog(rig.node.disk(), directory, *whole.With({.given_up = {cut->identity}})));
  ASSERT_OK(files.Write(marker));
  rig.Remove(NameOf(cut->identity));
}

TEST(Ranges, OfTwoCopiesTheFirstRecordsSurviveThoughTheServedOneLacksThem) {
  for (const bool serves_shorter_first : {false, true}) {
    WithRig([&](RangeRig& rig) {
      SCOPED_TRACE(serves_shorter_first);
      ASSERT_OK(rig.Hold(2, 6));
      ASSERT_OK(rig.Rejoin(2, 4));
      ASSERT_OK(rig.Rejoin(9, 10));
      ASSERT_EQ(rig.statistics().set_aside, (Spans{Span(2, 6), Span(2, 4)}));
      rig.node.Close();
      ASSERT_NO_FATAL_FAILURE(Unlist(rig, Span(2, 2), [&](OverallMarker& marker) {
        if (serves_shorter_first) std::ranges::reverse(marker.set_aside);
        return marker.set_aside.at(0);
      }));
      ASSERT_OK(rig.node.Open());
      ASSERT_OK(rig.Bridge());
      ASSERT_TRUE(rig.Await(
          [&] { return rig.engine().JoinSetAside().ok() && rig.statistics().set_aside.empty(); }));
      rig.ExpectHolds({Span(2, 6), Span(9, 10)});
    });
  }
}

TEST(Ranges, RecordsThatAreNotEvenListedAreReportedAndFetched) {
  for (const std::uint64_t last : {2, 4, 6}) {
    WithRig([&](RangeRig& rig) {
      SCOPED_TRACE(last);
      ASSERT_OK(rig.Hold(0, 0));
      for (const std::uint64_t end : {2, 4, 6}) {
        ASSERT_OK(rig.ledger->Feed(rig.engine(), Version{end}));
        ASSERT_OK(rig.engine().Compact());
      }
      ASSERT_OK(rig.Rejoin(9, 10));
      ASSERT_OK(rig.Bridge());
      rig.node.Close();
      ASSERT_NO_FATAL_FAILURE(Unlist(rig, Span(last - 1, last),
                                     [](OverallMarker& marker) { return marker.older.at(0); }));

      ASSERT_OK(rig.node.Open());
      ASSERT_TRUE(rig.Await([&] { return !rig.statistics().is_whole(); }));
      const Spans held = {Span(0, 6), Span(9, 10)};
      // The header of version 0 is only in the first file.
      EXPECT_EQ(rig.engine().ReadAt(Version{0}).ok(), last != 2);
      EXPECT_EQ(rig.statistics().map().Whole(),
                Without(held, Span(last == 2 ? 0 : last - 1, last)));
      ASSERT_TRUE(rig.Mend());
      rig.ExpectHolds(held);
    });
  }
}

TEST(Ranges, MendedRecordsKeepTheirCertificate) {
  WithRig([](RangeRig& rig) {
    ASSERT_OK(rig.Hold(0, 3));
    ASSERT_OK(rig.Rejoin(6, 8));
    ASSERT_OK(rig.Bridge());
    const sealed::Catalog catalog = rig.Catalog();
    const auto records = std::ranges::find_if(catalog.listed(), EndsFirstRange);
    rig.Remove(NameOf(records->identity));
    ASSERT_TRUE(rig.Await([&] { return !rig.statistics().is_whole(); }));
    ASSERT_TRUE(rig.Mend());
    ASSERT_NE(records->certificate, "");
    const sealed::Catalog mended = rig.Catalog();
    EXPECT_EQ(
        std::ranges::count(mended.listed(), records->certificate, &sealed::ListedFile::certificate),
        1);
  });
}

TEST(Ranges, DamageToWhatIsSetAsideIsReportedAndItsTablesAreMadeAgain) {
  WithRig([](RangeRig& rig) {
    ASSERT_OK(rig.Hold(0, 3));
    ASSERT_OK(rig.Rejoin(6, 8));
    const auto lose = [&](Kind kind) {
      const sealed::Catalog catalog = rig.Catalog();
      for (const sealed::ListedFile& file : catalog.listed()) {
        if (file.is_set_aside && file.description.kind == kind) rig.Remove(NameOf(file.identity));
      }
      rig.node.Close();
      EXPECT_TRUE(HasCode(VerifyDirectory(rig.node.options(), rig.node.disk(), rig.node.runtime()),
                          Code::kCorrupt));
      ASSERT_OK(rig.node.Open());
      rig.node.runtime().Sleep(seconds(20));
    };
    lose(Kind::kTable);
    rig.ExpectVerifies();
    lose(Kind::kRecords);
    ASSERT_EQ(rig.statistics().lost_history.size(), 1);
    EXPECT_TRUE(rig.statistics().lost_history[0].is_set_aside);
    EXPECT_TRUE(rig.statistics().is_whole());
  });
}

}  // namespace
}  // namespace tallyfold
