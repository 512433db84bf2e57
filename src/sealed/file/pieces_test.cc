#include "sealed/file/pieces.h"

#include "sealed/test_rig.h"

namespace tallyfold::sealed {
namespace {

// Three index lists and three groups of sectors, which no compressor has touched.
class PiecesTest : public testing::Test, public Rig {
 protected:
  static constexpr std::size_t kCount = 600;
  static std::string PieceOf(std::size_t number) {
    return std::string(1000 + number % 7, static_cast<char>(number));
  }

  void SetUp() override {
    PieceWriter writer(*SectorWriter::Create(*disk, address_));
    for (std::size_t i = 0; i < kCount; ++i) ASSERT_OK(writer.Add(EightBytes(i), PieceOf(i)));
    ASSERT_OK(writer.Finish({}));
  }
  PieceFile OpenFile() { return *PieceFile::Open(*disk, address_, Kind::kRecords, 8); }

  const Address address_{kFolder, {1, 2}};
  const std::string path_ = DraftOf(address_.path());
};

// The golden files are too small to pin the layout of several groups and lists.
TEST_F(PiecesTest, TheBytesNeverChange) {
  EXPECT_EQ(ToHex(ModelSha256(*ReadRawFile(*disk, path_))),
            "298e2e5a05ece6ec6a39695e99c1ceff116ce18dcf05559ef9b7d1c74b88769a");
}

TEST_F(PiecesTest, AScanReadsAhead) {
  const PieceFile file = OpenFile();
  PieceCursor cursor(file);
  const std::uint64_t before = disk->tally().reads;
  for (std::size_t i = 0; i < kCount; ++i) {
    ASSERT_TRUE(*cursor.Next());
    EXPECT_EQ(*cursor.Read(), PieceOf(i));
  }
  EXPECT_FALSE(*cursor.Next());
  EXPECT_LT(disk->tally().reads - before, 20);
}

TEST_F(PiecesTest, DamageAheadCostsOnlyThePiecesThatItIsIn) {
  disk->Inject(BadSector(path_, 20 * kSectorBytes));
  disk->Inject(BadSector(path_, 22 * kSectorBytes));
  const PieceFile file = OpenFile();
  PieceCursor cursor(file);
  for (std::size_t i = 0; *cursor.Next(); ++i) {
    const Result<std::string> piece = cursor.Read();
    ASSERT_EQ(piece.ok(), i < 81 || (i > 85 && i < 89) || i > 93) << i;
    EXPECT_TRUE(!piece.ok() || *piece == PieceOf(i));
  }
}

}  // namespace
}  // namespace tallyfold::sealed
