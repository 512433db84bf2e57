#include "sealed/catalog.h"

#include <algorithm>
#include <random>

#include "sealed/current_catalog.h"
#include "support/expect.h"

namespace tallyfold::sealed {
namespace {

ListedFile FileOf(std::uint64_t first, std::uint64_t last, Kind kind = Kind::kRecords,
                  std::uint8_t shard = 0) {
  return {{first * 100 + last, static_cast<std::uint64_t>(kind) * 100 + shard},
          {.kind = kind, .shard = shard, .first = Version{first}, .last = Version{last}},
          8192};
}

Catalog WithAGap() {
  return *Catalog().With({.added = {FileOf(20, 29), FileOf(1, 4), FileOf(5, 9)}});
}

TEST(CatalogTest, FindsFilesAndGaps) {
  Catalog catalog = WithAGap();
  for (std::uint64_t number = 0; number < 32; ++number) {
    const ListedFile* const file = catalog.Find(Kind::kRecords, 0, Version{number});
    ASSERT_EQ(file != nullptr, (number >= 1 && number <= 9) || (number >= 20 && number <= 29));
    EXPECT_TRUE(file == nullptr || file->description.Holds(Version{number}));
  }
  for (std::uint8_t shard = 0; shard < 16; ++shard) {
    EXPECT_EQ(catalog.sealed_point(), std::nullopt);
    catalog = *catalog.With({.added = {FileOf(1, shard == 7 ? 9 : 29, Kind::kTable, shard)}});
  }
  EXPECT_EQ(catalog.sealed_point(), Version{9});
  EXPECT_EQ(catalog.sequence(), 17);
}

TEST(CatalogTest, RetiresOnlyWhatIsCoveredOrExpired) {
  const Catalog catalog = WithAGap();
  const std::vector<Identity> both = {FileOf(1, 4).identity, FileOf(5, 9).identity};
  ListedFile other_history = FileOf(1, 9);
  other_history.description.last_header.bytes[0] = 1;
  ListedFile other_ledger = FileOf(10, 19);
  other_ledger.description.ledger.bytes[0] = 1;
  ListedFile other_parent = FileOf(10, 19);
  other_parent.description.parent_header.bytes[0] = 1;
  for (const CatalogChange& change : std::vector<CatalogChange>{
           {.retired = both},
           {.retired = both, .expired_through = Version{8}},
           {.added = {FileOf(2, 9)}, .retired = both},
           {.added = {FileOf(1, 2), FileOf(4, 9)}, .retired = both},
           {.added = {FileOf(1, 9, Kind::kTable)}, .retired = both},
           {.added = {other_history}, .retired = both},
           {.added = {FileOf(1, 4)}, .retired = {both[0]}},
           {.added = {other_ledger}},
           {.added = {other_parent}},
           {.added = {FileOf(9, 19)}},
           {.added = {FileOf(12, 11)}},
           {.retired = {FileOf(10, 19).identity}, .expired_through = Version{99}},
           {.deleted = both}}) {
    EXPECT_TRUE(HasCode(catalog.With(change), Code::kInvalid));
  }
  EXPECT_OK(catalog.With({.retired = both, .expired_through = Version{9}}));
  EXPECT_OK(
      catalog.With({.added = {FileOf(3, 9)}, .retired = both, .expired_through = Version{2}}));
  const Catalog merged = *catalog.With({.added = {FileOf(1, 9)}, .retired = both});
  EXPECT_EQ(merged.listed().size(), 2);
  EXPECT_EQ(merged.retired().size(), 2);
  EXPECT_TRUE(merged.With({.deleted = both})->retired().empty());
}

TEST(CatalogTest, EveryEarlierOneStaysAsItWasThoughTheyShareTheirFiles) {
  const auto order = [](const ListedFile& file) {
    return std::tuple(file.range, file.description.kind, file.description.first);
  };
  std::mt19937_64 random(1);
  std::vector<std::pair<Catalog, std::vector<ListedFile>>> all(1);
  std::size_t refused = 0;
  for (std::uint64_t step = 1; step < 3000; ++step) {
    // Some changes start from a catalog that already has a successor.
    auto [catalog, files] = all[all.size() - 1 - (random() % 8 == 0 && all.size() > 1 ? 1 : 0)];
    CatalogChange change;
    if (!files.empty() && random() % 4 == 0) {
      const auto lost = files.begin() + (random() % 2 == 0 ? 0 : random() % files.size());
      change.given_up = {lost->identity};
      files.erase(lost);
    }
    for (const ListedFile& file : catalog.retired()) change.deleted.push_back(file.identity);
    const std::uint64_t first = 1 + 2 * (random() % 4 == 0 ? random() % step : step);
    ListedFile fresh =
        FileOf(first, first + random() % 3, step % 2 == 0 ? Kind::kRecords : Kind::kMarks);
    fresh.identity = {random(), random()};
    fresh.range = random() % 3;
    const bool is_twice = !files.empty() && random() % 50 == 0;
    if (is_twice) fresh.identity = files[random() % files.size()].identity;
    const bool overlaps = std::ranges::any_of(files, [&](const ListedFile& file) {
      return file.range == fresh.range && file.description.kind == fresh.description.kind &&
             (file.description.Holds(fresh.description.first) ||
              fresh.description.Holds(file.description.first));
    });
    change.added = {fresh};
    const Result<Catalog> next = catalog.With(change);
    ASSERT_EQ(next.ok(), !is_twice && !overlaps) << step;
    refused += next.ok() ? 0 : 1;
    files.insert(std::ranges::upper_bound(files, order(fresh), {}, order), fresh);
    if (next.ok()) all.emplace_back(*next, std::move(files));
    if (all.size() > 40) all.erase(all.begin());
    const auto& [oldest, expected] = all.front();
    ASSERT_TRUE(std::ranges::equal(oldest.listed(), expected)) << step;
  }
  EXPECT_GT(refused, 50);
  const auto& [catalog, files] = all.back();
  EXPECT_TRUE(
      std::ranges::equal(catalog.listed() | std::views::reverse, files | std::views::reverse));
  for (std::ptrdiff_t i = 0; i < std::ssize(files); ++i) ASSERT_EQ(catalog.listed()[i], files[i]);
  EXPECT_TRUE(std::ranges::equal(catalog.Part(1).files(),
                                 std::ranges::equal_range(files, 1, {}, &ListedFile::range)));
  EXPECT_TRUE(*Catalog::Decode(catalog.Encode()) == catalog);
}

TEST(CatalogTest, ALongSeriesStillRefusesAnotherHistoryOrLedger) {
  CatalogChange all;
  for (std::uint64_t first = 1; first < 400; first += 2)
    all.added.push_back(FileOf(first, first + 1));
  const Catalog catalog = *Catalog().With(all);
  for (const std::uint64_t first : {1, 101, 399, 401}) {
    ListedFile marks = FileOf(first, first + 1, Kind::kMarks);
    EXPECT_OK(catalog.With({.added = {marks}}));
    for (Hash Description::* const hash :
         {&Description::parent_header, &Description::last_header, &Description::ledger}) {
      ListedFile other = marks;
      (other.description.*hash).bytes[0] = 1;
      const bool is_unnamed = first == 401 && hash == &Description::last_header;
      EXPECT_EQ(catalog.With({.added = {other}}).ok(), is_unnamed);
    }
  }
}

TEST(CatalogTest, SealingAndPruningCopyNoFileOfALongSeries) {
  CatalogChange all;
  for (std::uint64_t version = 1; version <= 80; ++version)
    all.added.push_back(FileOf(version, version));
  const Catalog before = *Catalog().With(all);
  const Catalog after = *before.With({.added = {FileOf(81, 81)},
                                      .retired = {FileOf(1, 1).identity},
                                      .expired_through = Version{1}});
  EXPECT_EQ(&after.listed().front(), &before.listed()[1]);
  EXPECT_EQ(before.listed().size(), 80);
}

TEST(CatalogTest, DeletionWaitsOnlyForThePinsThatListAFile) {
  CurrentCatalog current(WithAGap());
  const auto replace = [&](const ListedFile& added, std::vector<Identity> retired) {
    current.Publish(*current.Pin()->With({.added = {added}, .retired = std::move(retired)}));
  };
  std::shared_ptr<const Catalog> pin = current.Pin();
  replace(FileOf(1, 9), {FileOf(1, 4).identity, FileOf(5, 9).identity});
  EXPECT_TRUE(current.Deletable().empty());
  replace(FileOf(1, 19), {FileOf(1, 9).identity});
  EXPECT_TRUE(current.Deletable() == std::vector{FileOf(1, 9)});
  EXPECT_TRUE(*pin == WithAGap());
  pin = current.Pin();
  EXPECT_EQ(current.Deletable().size(), 3);
}

TEST(CatalogTest, DecodesOnlyItsOwnEncoding) {
  const Catalog catalog =
      *WithAGap().With({.retired = {FileOf(1, 4).identity}, .expired_through = Version{4}});
  const std::string whole = catalog.Encode();
  EXPECT_TRUE(*Catalog::Decode(whole) == catalog);
  for (std::size_t i = 0; i < whole.size(); ++i) {
    EXPECT_TRUE(HasCode(Catalog::Decode(whole.substr(0, i)), Code::kCorrupt));
    std::string bytes = whole;
    bytes[i] ^= 0x42;
    const Result<Catalog> changed = Catalog::Decode(bytes);
    // A file's notes follow its size, and the catalog's come last.
    const bool is_tag = whole.substr(0, i).ends_with("\x80\x40") || i + 1 == whole.size();
    EXPECT_EQ(changed.status().code() == Code::kNewerFormat, (i >= 8 && i < 12) || is_tag) << i;
    EXPECT_TRUE(!changed.ok() || changed->Encode() == bytes);
  }
}

}  // namespace
}  // namespace tallyfold::sealed
