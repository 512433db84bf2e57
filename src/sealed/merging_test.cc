#include "sealed/merging.h"

#include "sealed/test_rig.h"

namespace tallyfold::sealed {
namespace {

constexpr std::uint8_t kShard = 9;
constexpr std::uint64_t kVersions = 3;

// Three files of each kind, of one version each, which are too large to be given new pieces.
class MergingTest : public testing::TestWithParam<Kind>, public Rig {
 protected:
  MergingTest() {
    const std::vector<std::string> keys = KeysOfShard(kShard, 900);
    for (std::uint64_t number = 1; number <= 1 + kVersions; ++number) {
      TestBlock block;
      for (const std::string& key : keys) block.AddTransaction({{key, RandomBytes(random, 700)}});
      model.Apply(block);
    }
    workshop.marks_piece_bytes = 4 << 10;
    for (std::uint64_t number = 2; number <= 1 + kVersions; ++number) {
      catalog_ = *catalog_.With({.added = *Seal(number, number)});
      const std::array wanted{
          DescribeMarks(kShard, model.header(Version{number - 1}), model.header(Version{number}))};
      const auto fill = [&](const Description&, MarksWriter& writer) {
        return writer.Add(MarksIn(model, kShard, number, number));
      };
      catalog_ = *catalog_.With(
          {.added = *WriteMarks(workshop, wanted, fill, Version{0}, RootsIn(workshop, catalog_))});
    }
  }

  std::span<const ListedFile> inputs() const {
    return catalog_.Series(GetParam(), GetParam() == Kind::kRecords ? 0 : kShard);
  }
  Result<ListedFile> MergeAll(std::span<const ListedFile> files) {
    if (GetParam() != Kind::kMarks) return MergeListed(workshop, files);
    const RootSource counted = [&](Version first, Version last, const RootVisitor& visit) {
      ++root_readings_;
      return RootsIn(workshop, catalog_)(first, last, visit);
    };
    TF_ASSIGN(const auto merged, MergeMarks(workshop, std::array{files}, Version{0}, counted));
    return merged.front();
  }
  void ForgetSums() { workshop.sums = std::make_shared<ProvedSums>(*runtime); }

  std::string ContentOf(const ListedFile& file) {
    const auto sectors = *SectorReader::Open(*disk, workshop.AddressOf(file));
    return *sectors->Read({0, sectors->root().offset + sectors->root().length});
  }
  // Flips a bit of the first piece, and gives the file checksums that fit.
  void Forge(const ListedFile& file) {
    const Address address = workshop.AddressOf(file);
    const Extent root = (*SectorReader::Open(*disk, address))->root();
    std::string content = ContentOf(file);
    content[2000] ^= 1;
    ASSERT_OK(disk->Remove(DraftOf(address.path())));
    SectorWriter writer = *SectorWriter::Create(*disk, address);
    ASSERT_OK(writer.Append(content.substr(0, root.offset)));
    ASSERT_OK(writer.Finish(content.substr(root.offset), file.description));
  }

  Catalog catalog_;
  std::size_t root_readings_ = 0;
};

TEST_P(MergingTest, KeptSumsGiveTheSameFileAsTheWholeProof) {
  const Result<ListedFile> quick = MergeAll(inputs());
  ASSERT_OK(quick);
  EXPECT_EQ(root_readings_, 0);
  ForgetSums();
  const Result<ListedFile> proved = MergeAll(inputs());
  ASSERT_OK(proved);
  EXPECT_EQ(root_readings_ > 0, GetParam() == Kind::kMarks);
  EXPECT_EQ(quick->description, proved->description);
  EXPECT_TRUE(ContentOf(*quick) == ContentOf(*proved));
}

TEST_P(MergingTest, AMergedFileKeepsItsSumForTheNextMerge) {
  const std::array files{*MergeAll(inputs().first(2)), inputs().back()};
  Forge(files[0]);
  EXPECT_TRUE(HasCode(MergeAll(files), Code::kCorrupt));
  EXPECT_EQ(root_readings_, 0);
}

TEST_P(MergingTest, AForgedInputFailsWithItsSumAndThenWithout) {
  Forge(inputs()[1]);
  EXPECT_TRUE(HasCode(MergeAll(inputs()), Code::kCorrupt));
  EXPECT_TRUE(HasCode(MergeAll(inputs()), Code::kCorrupt));
}

TEST_P(MergingTest, ASilentFaultInAnyWriteFailsTheMerge) {
  const std::uint64_t before = disk->tally().changes;
  const std::vector<KeyedSum::Total> totals = [&] {
    std::vector<KeyedSum::Total> taken;
    for (const ListedFile& file : inputs()) taken.push_back(*workshop.sums->Take(file.identity));
    return taken;
  }();
  const auto merge = [&] {
    for (std::size_t i = 0; i < totals.size(); ++i) {
      KeyedSum sum = workshop.sums->Zero();
      sum.Add(totals[i]);
      workshop.sums->Keep(inputs()[i].identity, sum);
    }
    return MergeAll(inputs());
  };
  const std::uint64_t groups = RoundUp(merge()->file_bytes, kGroupBytes) / kGroupBytes;
  ASSERT_GT(disk->tally().changes - before, groups);
  for (const Fault::Kind kind : {Fault::Kind::kFlipBit, Fault::Kind::kLoseWrite}) {
    for (std::uint64_t after = 0; after < groups; ++after) {
      disk->Inject({.kind = kind, .operations = Operations::kWrite, .after = after});
      EXPECT_TRUE(HasCode(merge(), Code::kCorrupt)) << after;
    }
  }
}

INSTANTIATE_TEST_SUITE_P(EachKind, MergingTest,
                         testing::Values(Kind::kRecords, Kind::kTable, Kind::kMarks));

TEST(ReadBackTest, OneReadingChecksEverySectorAndItsParity) {
  Rig rig;
  const Address address = rig.NewAddress();
  const std::string content = RandomBytes(rig.random, 2 * kGroupBytes);
  SectorWriter writer = *SectorWriter::Create(*rig.disk, address);
  ASSERT_OK(writer.Append(content));
  ASSERT_OK(writer.Finish("", {}));
  const std::string path = DraftOf(address.path());
  const std::string whole = *ReadRawFile(*rig.disk, path);
  std::uint64_t reads = 0;
  const auto read_back = [&]() -> Status {
    TF_ASSIGN(const auto sectors, SectorReader::Open(*rig.disk, address));
    const std::uint64_t before = rig.disk->tally().reads;
    sectors->BeginReadBack();
    for (std::size_t at = 0; at < content.size(); at += 50'000) {
      const std::string part = content.substr(at, 50'000);
      EXPECT_TRUE(*sectors->Read({at, part.size()}) == part);
    }
    TF_TRY(CheckSectors(*sectors));
    reads = rig.disk->tally().reads - before;
    return {};
  };
  ASSERT_OK(read_back());
  EXPECT_EQ(reads, 3);
  for (std::size_t at = 7; at < whole.size(); at += kSectorBytes) {
    std::string flipped = whole;
    flipped[at] ^= 1;
    ASSERT_OK(WriteRawFile(*rig.base_disk, path, flipped));
    EXPECT_TRUE(HasCode(read_back(), Code::kCorrupt)) << at;
  }
}

}  // namespace
}  // namespace tallyfold::sealed
