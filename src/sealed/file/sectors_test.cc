#include "sealed/file/sectors.h"

#include "sealed/test_rig.h"
#include "support/temporary_directory.h"

namespace tallyfold::sealed {
namespace {

constexpr std::size_t kGroupPayloadBytes = kGroupDataSectors * kSectorPayloadBytes;
const Description kDescription{.kind = Kind::kTable, .shard = 3, .last = Version{9}};

Status WriteFile(Disk& disk, const Address& address, std::string_view content) {
  TF_ASSIGN(SectorWriter writer, SectorWriter::Create(disk, address));
  TF_TRY(writer.Append(content.substr(0, content.size() / 2)).status());
  return writer.Finish(content.substr(content.size() / 2), kDescription);
}

class SectorsTest : public testing::Test, public Rig {
 protected:
  // One whole group, and a short one of three data sectors.
  void SetUp() override { ASSERT_OK(WriteFile(*disk, address_, content_)); }

  Result<std::string> ReadAll() {
    TF_ASSIGN(const auto reader, SectorReader::Open(*disk, address_));
    return reader->Read({0, content_.size()});
  }
  std::string Stored() { return *ReadRawFile(*base_disk, path_); }
  void Store(std::string_view bytes) { ASSERT_OK(WriteRawFile(*base_disk, path_, bytes)); }

  const Address address_ = NewAddress();
  const std::string path_ = DraftOf(address_.path());
  const std::string content_ = RandomBytes(random, kGroupPayloadBytes + 10'000);
};

TEST_F(SectorsTest, GivesBackAnyExtentAtEverySizeNearAnEdge) {
  for (const std::size_t edge : {kSectorPayloadBytes, kGroupPayloadBytes}) {
    // The footer has 174 bytes.
    for (const std::size_t size :
         {std::size_t{0}, edge - 175, edge - 174, edge - 173, edge, edge + 1}) {
      const Address address = NewAddress();
      const std::string content = content_.substr(0, size);
      ASSERT_OK(WriteFile(*disk, address, content));
      const auto reader = *SectorReader::Open(*disk, address);
      EXPECT_EQ(reader->description(), kDescription);
      EXPECT_EQ(reader->file_bytes(), ReadRawFile(*disk, reader->path())->size());
      EXPECT_EQ(*reader->Read(reader->root()), content.substr(size / 2));
      for (int i = 0; i < 10; ++i) {
        const std::size_t offset = random() % (size + 1);
        const std::size_t length = random() % (size - offset + 1);
        EXPECT_EQ(*reader->Read({offset, length}), content.substr(offset, length));
      }
      EXPECT_TRUE(HasCode(reader->Read({size, 1}), Code::kCorrupt));
      EXPECT_TRUE(HasCode(reader->Read({1, ~std::uint64_t{0}}), Code::kCorrupt));
      EXPECT_EQ(reader->mended_count(), 0);
    }
  }
}

TEST_F(SectorsTest, MendsAnyOneSectorThatIsWrongOrUnreadable) {
  const std::string whole = Stored();
  const auto writable = *disk->Open(path_, OpenMode::kWrite);
  for (std::size_t sector = 0; sector < whole.size() / kSectorBytes; ++sector) {
    for (const bool unreadable : {false, true}) {
      SCOPED_TRACE(fmt::format("sector {}, unreadable {}", sector, unreadable));
      const std::size_t byte = sector * kSectorBytes + (sector * 65 + 4090) % kSectorBytes;
      if (unreadable) {
        disk->Inject(BadSector(path_, byte));
      } else {
        const AlignedBuffer bytes(kSectorBytes);
        whole.copy(bytes.data(), kSectorBytes, sector * kSectorBytes);
        bytes.data()[byte % kSectorBytes] ^= 4;
        ASSERT_OK(writable->Write(sector * kSectorBytes, bytes.span()));
      }
      const auto reader = *SectorReader::Open(*disk, address_);
      ASSERT_TRUE(*reader->Read({0, content_.size()}) == content_);
      EXPECT_EQ(reader->mended_count() == 0, sector == 64 || sector == 65 || sector >= 69);
      const std::uint64_t group = byte / kGroupBytes;
      EXPECT_TRUE(*reader->Scrub(group));
      EXPECT_TRUE(*reader->Scrub(group, writable.get()));
      ASSERT_FALSE(*reader->Scrub(group));
    }
  }
  EXPECT_TRUE(Stored() == whole);
}

TEST_F(SectorsTest, MendsAnyTwoNeighboursEvenAtTheFooter) {
  const std::string whole = Stored();
  const auto writable = *disk->Open(path_, OpenMode::kWrite);
  for (std::size_t byte = 0; byte + kSectorBytes < whole.size(); byte += kSectorBytes) {
    Store(std::string(whole).replace(byte, kSectorBytes, kSectorBytes, 'x'));
    disk->Inject(BadSector(path_, byte + kSectorBytes));
    ASSERT_TRUE(*ReadAll() == content_) << byte;
    const auto reader = *SectorReader::Open(*disk, address_);
    for (const std::uint64_t group : {0, 1}) ASSERT_OK(reader->Scrub(group, writable.get()));
    ASSERT_TRUE(*ReadRawFile(*disk, path_) == whole) << byte;
  }
}

TEST_F(SectorsTest, TwoBadSectorsInAGroupCostOnlyThemselves) {
  std::string bytes = Stored();
  bytes[5 * kSectorBytes] ^= 1;
  Store(bytes);
  disk->Inject(BadSector(path_, 9 * kSectorBytes));
  const auto reader = *SectorReader::Open(*disk, address_);
  for (std::size_t sector = 0; sector < 66; ++sector) {
    const Result<std::string> read = reader->Read({sector * kSectorPayloadBytes, 100});
    if (sector != 5 && sector != 9) {
      EXPECT_EQ(*read, content_.substr(sector * kSectorPayloadBytes, 100));
      continue;
    }
    EXPECT_TRUE(HasCode(read, Code::kCorrupt));
    EXPECT_EQ(read.status().location(), (Location{"", path_, sector * kSectorBytes, kSectorBytes}));
  }
  EXPECT_TRUE(HasCode(reader->Scrub(0), Code::kCorrupt));
}

TEST_F(SectorsTest, WrongParityGivesAnErrorAndNeverWrongBytes) {
  std::string bytes = Stored();
  bytes[7] ^= 1;
  bytes[kGroupDataSectors * kSectorBytes + 900] ^= 1;
  Store(bytes);
  EXPECT_TRUE(HasCode(ReadAll(), Code::kCorrupt));
}

TEST_F(SectorsTest, RefusesSectorsOfAnotherPlaceOrFile) {
  std::string bytes = Stored();
  const Address other = NewAddress();
  ASSERT_OK(WriteRawFile(*base_disk, other.path(), bytes));
  EXPECT_TRUE(HasCode(SectorReader::Open(*disk, other), Code::kCorrupt));
  std::swap_ranges(bytes.begin(), bytes.begin() + kSectorBytes, bytes.begin() + 2 * kSectorBytes);
  Store(bytes);
  EXPECT_TRUE(HasCode(ReadAll(), Code::kCorrupt));
}

TEST_F(SectorsTest, ParallelReadsMayCrossFromOneGroupToTheNext) {
  const auto reader = *SectorReader::Open(*disk, address_);
  const std::size_t seam = kGroupDataSectors * kSectorPayloadBytes;
  std::vector<SectorReader::Wanted> wanted;
  for (const Extent extent :
       {Extent{seam - 9, 9}, {seam - 1, 2}, {seam - 5000, 10'000}, {seam, 1}}) {
    wanted.push_back({reader.get(), extent});
  }
  SectorReader::ReadTogether(wanted);
  for (const auto& [file, extent, bytes] : wanted) {
    EXPECT_TRUE(bytes == content_.substr(extent.offset, extent.length)) << extent.offset;
  }
}

TEST_F(SectorsTest, RefusesAFileThatWasCutShort) {
  const auto file = *disk->Open(path_, OpenMode::kWrite);
  for (std::size_t size = *file->Size(); size > 0;) {
    size -= kSectorBytes / 2;
    ASSERT_OK(file->Truncate(size));
    EXPECT_TRUE(HasCode(SectorReader::Open(*disk, address_), Code::kCorrupt)) << size;
  }
}

TEST_F(SectorsTest, RefusesALaterFormatAsSuch) {
  std::string bytes = Stored();
  char* const last = bytes.data() + bytes.size() - (1 + kParitySectors) * kSectorBytes;
  last[kSectorPayloadBytes - 9] = 2;
  std::string place;
  PutIdentity(place, address_.identity);
  place += EightBytes(66) + '\1';
  EightBytes(Checksum({last, kSectorPayloadBytes}, Checksum(place)))
      .copy(last + kSectorPayloadBytes, 8);
  Store(bytes);
  EXPECT_TRUE(HasCode(ReadAll(), Code::kNewerFormat));
}

TEST_F(SectorsTest, ALackOfMemoryIsNotDamage) {
  disk->Inject({.operations = Operations::kRead, .error = Code::kOverloaded});
  EXPECT_TRUE(HasCode(ReadAll(), Code::kOverloaded));
}

TEST_F(SectorsTest, OpensUnderEitherNameAndIsNeverWrittenOver) {
  for (int i = 0; i < 3; ++i) {
    EXPECT_TRUE(HasCode(SectorWriter::Create(*disk, address_), Code::kExists));
    EXPECT_TRUE(*ReadAll() == content_);
    const std::vector<std::string> names = *disk->List(kFolder);
    ASSERT_EQ(names.size(), 1);
    EXPECT_EQ(names[0].ends_with(".new"), i == 0);
    EXPECT_EQ(IdentityOf(names[0]), address_.identity);
    ASSERT_OK(GiveFinalName(*disk, address_));
  }
  const std::string name = NameOf({0xab, 0xcd});
  for (const std::string& other :
       {std::string(), name + "x", name.substr(1), "A" + name.substr(1)}) {
    EXPECT_EQ(IdentityOf(other), std::nullopt) << other;
  }
}

TEST_F(SectorsTest, TheFirstWriteErrorLatches) {
  SectorWriter writer = *SectorWriter::Create(*disk, NewAddress());
  disk->Inject({.operations = Operations::kWrite, .error = Code::kDiskFull});
  EXPECT_TRUE(HasCode(writer.Append(content_), Code::kDiskFull));
  EXPECT_TRUE(HasCode(writer.Finish("", kDescription), Code::kDiskFull));
}

TEST_F(SectorsTest, WorksWithDirectIo) {
  const TemporaryDirectory directory;
  const std::unique_ptr<Disk> real = NewRealDisk();
  const Address address{directory.path(), address_.identity};
  ASSERT_OK(WriteFile(*real, address, content_));
  EXPECT_TRUE(*(*SectorReader::Open(*real, address))->Read({1, content_.size() - 1}) ==
              content_.substr(1));
}

}  // namespace
}  // namespace tallyfold::sealed
