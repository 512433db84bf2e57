#include "sealed/policy.h"

#include "support/expect.h"

namespace tallyfold::sealed {
namespace {

ListedFile FileOf(Kind kind, std::uint64_t first, std::uint64_t last, std::uint64_t bytes = 0) {
  return {{}, {.kind = kind, .first = Version{first}, .last = Version{last}}, bytes};
}

struct Growth {
  std::size_t most_files = 0;
  std::uint64_t longest_span = 0;
  std::uint64_t writes_per_byte = 0;
};

// Adds files of one version each, and merges as the policy says.
Growth Grow(Kind kind, std::uint64_t count, std::optional<std::uint64_t> retained = std::nullopt,
            std::uint64_t least_growth = 1) {
  constexpr std::uint64_t kBytes = 50'000;
  const MergeLimits limits{
      .retained_versions = retained, .memory_bytes = 16 << 20, .least_growth = least_growth};
  std::vector<ListedFile> series;
  Growth growth;
  std::uint64_t written = count;
  for (std::uint64_t version = 1; version <= count; ++version) {
    series.push_back(FileOf(kind, version, version, kBytes));
    for (auto inputs = NextMerge(series, limits); !inputs.empty();
         inputs = NextMerge(series, limits)) {
      const std::uint64_t first = Number(inputs.front().description.first);
      const std::uint64_t span = Number(inputs.back().description.last) - first + 1;
      const auto begin = series.begin() + (inputs.data() - series.data());
      *begin = FileOf(kind, first, first + span - 1, span * kBytes);
      series.erase(begin + 1, begin + std::ssize(inputs));
      written += span;
      growth.longest_span = std::max(growth.longest_span, span);
    }
    growth.most_files = std::max(growth.most_files, series.size());
  }
  growth.writes_per_byte = written / count;
  return growth;
}

TEST(PolicyTest, FilesStayFewAndBytesAreSeldomWrittenAgain) {
  const Growth tables = Grow(Kind::kTable, 10'000);
  EXPECT_LE(tables.most_files, 8);
  EXPECT_LE(tables.writes_per_byte, 14);
  const Growth records = Grow(Kind::kRecords, 10'000);
  EXPECT_LE(records.most_files, 60);
  EXPECT_LE(records.writes_per_byte, 5);
}

TEST(PolicyTest, ALeastGrowthSparesWritesAndStillBoundsAStack) {
  const Growth tables = Grow(Kind::kTable, 1999, std::nullopt, 10);
  EXPECT_EQ(tables.most_files, 1 + 9 + 9 + 9);
  EXPECT_EQ(tables.writes_per_byte, 3);
}

TEST(PolicyTest, TablesThatTheWindowKeepsFromThatGrowthStillMergeOnce) {
  const Growth tables = Grow(Kind::kTable, 70, 28, 10);
  EXPECT_EQ(tables.longest_span, 7);
  EXPECT_LE(tables.most_files, 9 + 7);
  EXPECT_EQ(tables.writes_per_byte, 1);  // Rounded down: the last seven wait.
}

TEST(PolicyTest, ALeastGrowthLeavesAloneAWindowOfFewRecords) {
  const auto merges = [](std::uint64_t retained, std::uint64_t least_growth) {
    return Grow(Kind::kRecords, 16, retained, least_growth).longest_span > 0;
  };
  EXPECT_FALSE(merges(100, 10));
  EXPECT_TRUE(merges(100, 1));
  EXPECT_TRUE(merges(128, 10));
}

TEST(PolicyTest, EveryMergeFitsTheMemory) {
  std::array series{FileOf(Kind::kTable, 1, 1, 4 << 20), FileOf(Kind::kTable, 2, 2, 4 << 20)};
  for (ListedFile& file : series) file.description.largest_transaction_bytes = 4 << 20;
  const MergeLimits limits{.memory_bytes = 8 << 20};
  EXPECT_EQ(NextMerge(series, limits).size(), 2);
  EXPECT_LE(MergingBytes(series), limits.memory_bytes);
}

TEST(PolicyTest, NoFileSpansOverAQuarterOfTheWindow) {
  for (const Kind kind : {Kind::kTable, Kind::kRecords}) {
    const std::uint64_t span = Grow(kind, 400, 400).longest_span;
    EXPECT_TRUE(16 <= span && span <= 100) << span;
  }
}

TEST(PolicyTest, TablesLastUntilABaseReplacesThemEvenBeforeAGap) {
  const std::vector series = {FileOf(Kind::kTable, 1, 4), FileOf(Kind::kTable, 5, 9),
                              FileOf(Kind::kTable, 20, 29)};
  const auto count = [&](std::uint64_t floor, std::optional<Version> base) {
    return Expired(series, Version{floor}, base).size();
  };
  EXPECT_EQ(count(4, std::nullopt), 0);
  EXPECT_EQ(count(9, std::nullopt), 1);
  EXPECT_EQ(count(9, Version{3}), 0);
  EXPECT_EQ(count(9, Version{4}), 1);
  EXPECT_EQ(count(10, Version{0}), 0);
  EXPECT_EQ(count(30, Version{0}), 0);
  EXPECT_EQ(count(29, Version{29}), 2);
  EXPECT_EQ(count(30, Version{29}), 3);
}

}  // namespace
}  // namespace tallyfold::sealed
