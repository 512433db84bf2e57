#include "rpc/links/lane.h"

#include <gmock/gmock.h>

#include <algorithm>
#include <random>
#include <vector>

#include "base/text.h"
#include "support/expect.h"

namespace tallyfold::links {
namespace {

using namespace std::chrono_literals;

class LaneTest : public testing::Test {
 protected:
  void Add(std::string body, Time expiry = Time::max()) {
    writer_.Add({.body = std::make_shared<const std::string>(std::move(body)), .expiry = expiry});
  }

  std::vector<std::string> Cut(PieceCodec* codec, Time now = {}) {
    std::vector<std::string> pieces;
    for (std::string piece; !(piece = writer_.NextPiece(now, codec)).empty();) {
      pieces.push_back(piece);
    }
    return pieces;
  }

  Status Read(std::string_view piece) {
    const auto deliver = [this](const RecordHeader&, std::string body) {
      delivered_.push_back(std::move(body));
    };
    return reader_.Add(piece, codec_, deliver).status();
  }

  std::string RandomBytes(std::size_t size) {
    std::string bytes(size, 0);
    std::ranges::generate(bytes, [this] { return static_cast<char>(random_()); });
    return bytes;
  }

  std::mt19937 random_{1};
  PieceCodec codec_;
  LaneWriter writer_;
  LaneReader reader_{1 << 20};
  std::vector<std::string> delivered_;
};

TEST_F(LaneTest, RecordsKeepTheirOrderWhateverTheOrderOfThePieces) {
  std::vector<std::string> sent = {"", RandomBytes(1 << 20), ToHex(RandomBytes(100'000)), ""};
  // These put a record's header and its end at every distance from the end of a piece.
  for (std::size_t size = kMaxPieceBytes - 60; size < kMaxPieceBytes; ++size) {
    sent.push_back(RandomBytes(size));
  }
  for (const std::string& body : sent) Add(body);
  std::vector<std::string> pieces = Cut(&codec_);
  EXPECT_EQ(writer_.queued_bytes(), 0);
  std::ranges::shuffle(pieces, random_);
  for (const std::string& piece : pieces) ASSERT_OK(Read(piece));
  EXPECT_TRUE(delivered_ == sent);
  EXPECT_EQ(reader_.held_bytes(), 0);
}

TEST_F(LaneTest, HexDigitsShrinkByHalf) {
  Add(ToHex(RandomBytes(8'000)));
  EXPECT_THAT(Cut(&codec_), testing::ElementsAre(testing::SizeIs(testing::Lt(8'500))));
}

TEST_F(LaneTest, APackedRecordIsNotCompressedAgain) {
  writer_.Add({.body = std::make_shared<const std::string>(8'000, 'x'), .is_packed = true});
  EXPECT_THAT(Cut(&codec_), testing::ElementsAre(testing::SizeIs(testing::Gt(8'000))));
}

TEST_F(LaneTest, ARecordExpiresOnlyUntilItBeginsToLeave) {
  const std::string begun(2 * kMaxPieceBytes, 'x');
  Add(begun, Time(1s));
  Add("late", Time(1s));
  Add("timely");
  ASSERT_OK(Read(writer_.NextPiece(Time(0s), nullptr)));
  for (const std::string& piece : Cut(nullptr, Time(2s))) ASSERT_OK(Read(piece));
  EXPECT_TRUE((delivered_ == std::vector<std::string>{begun, "timely"}));
  EXPECT_EQ(writer_.queued_bytes(), 0);
}

TEST_F(LaneTest, ARecordThatIsTooLargeIsRefusedAtItsFirstPiece) {
  Add(std::string((1 << 20) + 1, 'x'));
  EXPECT_TRUE(HasCode(Read(Cut(nullptr).front()), Code::kCorrupt));
}

TEST_F(LaneTest, APieceCannotComeTwice) {
  Add("once");
  const std::string piece = Cut(nullptr).front();
  EXPECT_OK(Read(piece));
  EXPECT_TRUE(HasCode(Read(piece), Code::kCorrupt));
}

TEST_F(LaneTest, APieceCannotExpandBeyondTheLimit) {
  const std::string packed(codec_.Compress(std::string(kMaxPieceBytes + 1, 'x')));
  EXPECT_TRUE(HasCode(Read(std::string("\0\1", 2) + packed), Code::kCorrupt));
}

TEST_F(LaneTest, ALargeMessageIsThrownAwayWhileAnotherHasTheRoom) {
  Add(std::string(5 << 20, 'x'));
  Add("small");
  const std::vector<std::string> pieces = Cut(nullptr);
  Turnstile room("bytes", 8 << 20);
  const auto sizes_from = [&](LaneReader& reader, std::size_t first, std::size_t end) {
    std::vector<std::size_t> sizes;
    const auto deliver = [&](const RecordHeader&, const std::string& body) {
      sizes.push_back(body.size());
    };
    for (std::size_t i = first; i < end; ++i)
      EXPECT_TRUE(reader.Add(pieces[i], codec_, deliver).ok());
    return sizes;
  };
  LaneReader slow(8 << 20, &room);
  LaneReader crowded_out(8 << 20, &room);
  LaneReader later(8 << 20, &room);
  EXPECT_THAT(sizes_from(slow, 0, 1), testing::IsEmpty());
  EXPECT_THAT(sizes_from(crowded_out, 0, pieces.size()), testing::ElementsAre(5));
  EXPECT_THAT(sizes_from(slow, 1, pieces.size()), testing::ElementsAre(5 << 20, 5));
  EXPECT_THAT(sizes_from(later, 0, pieces.size()), testing::ElementsAre(5 << 20, 5));
}

}  // namespace
}  // namespace tallyfold::links
