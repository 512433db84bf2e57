#include "stores/ledger/record_codec.h"

#include <random>

#include "support/expect.h"

namespace tallyfold {
namespace {

class RecordCodecTest : public testing::Test {
 protected:
  // Items are up to `max_bytes` long, and a small alphabet makes them compressible.
  ByteList RandomList(std::size_t count, std::size_t max_bytes, unsigned alphabet) {
    ByteList list;
    for (std::size_t index = 0; index < count; ++index) {
      for (std::size_t left = random() % (max_bytes + 1); left > 0; --left) {
        list.buffer().push_back(static_cast<char>(random() % alphabet));
      }
      list.EndItem();
    }
    return list;
  }

  std::mt19937_64 random;
  const std::unique_ptr<Runtime> runtime = NewRealRuntime();
  WorkerPool workers{*runtime, "test", 3};
  RecordCodec codec{workers};
};

TEST_F(RecordCodecTest, RoundTripsWholeAndItemByItem) {
  struct Shape {
    std::size_t count, max_bytes;
    unsigned alphabet;
  };
  for (const Shape shape : {Shape{0, 0, 1},
                            {1, 0, 1},
                            {100'000, 0, 1},
                            {5000, 100, 4},
                            {5000, 100, 256},
                            {5, 300'000, 2}}) {
    const ByteList first = RandomList(shape.count, 1, 4);
    const ByteList second = RandomList(shape.count, shape.max_bytes, shape.alphabet);
    const std::string frame = codec.Encode(std::array{&first, &second});
    EXPECT_EQ(*codec.Decode(frame, 2), (std::vector{first, second}));
    for (std::size_t index = 0; index < shape.count; index += shape.count / 20 + 1) {
      EXPECT_EQ(*codec.DecodeItems(ReaderOf(frame), 2, index),
                (std::vector{std::string(first[index]), std::string(second[index])}));
    }
    EXPECT_TRUE(HasCode(codec.DecodeItems(ReaderOf(frame), 2, shape.count), Code::kCorrupt));
  }
}

TEST_F(RecordCodecTest, DependsNeitherOnThreadsNorOnEarlierFrames) {
  const ByteList earlier = RandomList(9000, 200, 9);
  const ByteList list = RandomList(9000, 50, 4);
  codec.Encode(std::array{&earlier});
  WorkerPool one(*runtime, "test", 1);
  EXPECT_EQ(codec.Encode(std::array{&list}), RecordCodec(one).Encode(std::array{&list}));
}

TEST_F(RecordCodecTest, OneItemCostsOnePiece) {
  const ByteList list = RandomList(50'000, 100, 256);
  const std::string frame = codec.Encode(std::array{&list});
  std::size_t read_bytes = 0;
  const auto counting = [&](std::uint64_t offset, std::size_t length) {
    read_bytes += length;
    return ReaderOf(frame)(offset, length);
  };
  ASSERT_OK(codec.DecodeItems(counting, 1, 30'000));
  EXPECT_LT(read_bytes, frame.size() / 30);
}

TEST_F(RecordCodecTest, RefusesEveryShortFrame) {
  const ByteList list = RandomList(40, 30, 4);
  const std::string frame = codec.Encode(std::array{&list});
  for (std::size_t length = 0; length < frame.size(); ++length) {
    EXPECT_TRUE(HasCode(codec.Decode(frame.substr(0, length), 1), Code::kCorrupt));
  }
}

}  // namespace
}  // namespace tallyfold
