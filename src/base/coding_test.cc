#include "base/coding.h"

#include "support/expect.h"
#include "tallyfold/block.h"

namespace tallyfold {
namespace {

TEST(Coding, VarintsRoundTripAtEveryWidth) {
  for (int bits = 0; bits < 64; ++bits) {
    for (const std::uint64_t value : {std::uint64_t{1} << bits, ~std::uint64_t{0} >> bits}) {
      std::string bytes;
      PutVarint(bytes, value);
      Reader reader(bytes);
      EXPECT_EQ(reader.ReadVarint(), value);
      EXPECT_OK(reader.Finish("a varint"));
    }
  }
}

TEST(Coding, RefusesPaddedShortAndOversizedVarints) {
  for (const char* hex : {"8000", "80", "ffffffffffffffffff02", "ffffffffffffffffff8101"}) {
    const std::string bytes = *FromHex(hex);
    Reader reader(bytes);
    reader.ReadVarint();
    EXPECT_FALSE(reader.ok()) << hex;
  }
}

TEST(Coding, AVarintIsReadAlikeWhateverFollowsIt) {
  for (const std::string& after : {std::string(9, '\0'), std::string(9, '\xff')}) {
    for (int bits = 0; bits < 64; ++bits) {
      const std::uint64_t value = 0xa5c3'96e1'7b2d'48f1 >> bits;
      std::string bytes;
      PutVarint(bytes, value);
      std::string padded = bytes;
      padded.back() = static_cast<char>(padded.back() | 0x80);
      Reader reader(bytes.append(after));
      EXPECT_EQ(reader.ReadVarint(), value);
      EXPECT_EQ(reader.rest(), after);
      Reader refusing(padded.append(1, '\0').append(after));
      refusing.ReadVarint();
      EXPECT_FALSE(refusing.ok());
    }
  }
}

TEST(Coding, ByteListRoundTripsAndEveryTruncationFails) {
  ByteList list;
  for (const char* item : {"one", "", "three"}) list.Add(item);
  std::string bytes;
  PutByteList(bytes, list);
  EXPECT_EQ(Reader(bytes).ReadByteList(), list);
  for (std::size_t size = 0; size < bytes.size(); ++size) {
    Reader reader(std::string_view(bytes).substr(0, size));
    EXPECT_TRUE(reader.ReadByteList().empty());
    EXPECT_TRUE(HasCode(reader.Finish("a list"), Code::kCorrupt));
  }
}

TEST(Coding, WriteSetKeepsEmptyValuesApartFromDeletions) {
  std::string write_set;
  AppendWrite(write_set, "empty", "");
  AppendWrite(write_set, "gone", std::nullopt);
  const std::vector<Write> writes = *DecodeWriteSet(write_set);
  ASSERT_EQ(writes.size(), 2U);
  EXPECT_EQ(writes[0].value, "");
  EXPECT_EQ(writes[1].value, std::nullopt);
}

}  // namespace
}  // namespace tallyfold
