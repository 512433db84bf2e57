#include "sealed/catalog.h"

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
