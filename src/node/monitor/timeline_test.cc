#include "node/monitor/timeline.h"

#include <gmock/gmock.h>

#include <algorithm>

namespace tallyfold {
namespace {

using enum BlockStage;
using testing::ElementsAre;
using testing::EndsWith;
using testing::FieldsAre;
using testing::HasSubstr;

Time At(int microseconds) { return Time(std::chrono::microseconds(microseconds)); }

TEST(Timeline, KeepsTheFirstEndOfEachStage) {
  Timeline timeline;
  timeline.Note(kReceived, Version{1}, At(10));
  timeline.Note(kReceived, Version{2}, At(20));
  timeline.Note(kRead, Version{2}, At(25));
  timeline.Note(kRead, Version{2}, At(99));
  EXPECT_THAT(timeline.Table(Version{0}),
              EndsWith("\n1,,,,,,10,,,,,,,,,,,\n2,,,,,,20,,25,,,,,,,,,\n"));
  EXPECT_THAT(timeline.Table(Version{1}), EndsWith(",acknowledged\n2,,,,,,20,,25,,,,,,,,,\n"));
}

TEST(Timeline, AMarkerCoversTheEarlierVersionsThatWereSeen) {
  Timeline timeline;
  for (const int version : {1, 2, 3, 5}) timeline.Note(kReceived, Version(version), At(0));
  timeline.Note(kMarker, Version{1}, At(10));
  timeline.Note(kMarker, Version{4}, At(30));
  EXPECT_THAT(timeline.Totals(),
              ElementsAre(FieldsAre("received", 4, Duration{}),
                          FieldsAre("marked", 3, std::chrono::microseconds(70))));
}

TEST(Timeline, ForgetsTheOldestVersions) {
  Timeline timeline;
  for (std::uint64_t version = 1; version <= Timeline::kKeptVersions + 5; ++version) {
    timeline.Note(kCut, Version{version}, At(1));
  }
  const std::string table = timeline.Table(Version{0});
  EXPECT_EQ(std::ranges::count(table, '\n'), Timeline::kKeptVersions + 1);
  EXPECT_THAT(table, HasSubstr("acknowledged\n6,"));
}

}  // namespace
}  // namespace tallyfold
