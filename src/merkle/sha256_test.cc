#include "merkle/sha256.h"

#include <hwy/targets.h>

#include <random>

#include "merkle/sha256_kernel.h"
#include "merkle/sha256_lanes.h"
#include "support/expect.h"
#include "support/model.h"

namespace tallyfold {
namespace {

std::string RandomBytes(std::mt19937_64& random, std::size_t size) {
  std::string bytes(size, '\0');
  for (char& byte : bytes) byte = static_cast<char>(random());
  return bytes;
}

Hash ExpectedNode(char tag, const Hash& left, const Hash& right) {
  return ModelSha256(tag + std::string(left.view()) + std::string(right.view()));
}

TEST(Sha256Test, MatchesThePublishedExamples) {
  EXPECT_EQ(ToHex(Sha256({})), "e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855");
  EXPECT_EQ(ToHex(Sha256("abc")),
            "ba7816bf8f01cfea414140de5dae2223b00361a396177a9cb410ff61f20015ad");
}

TEST(Sha256Test, StreamGivesTheHashOfEveryPrefix) {
  std::mt19937_64 random(1);
  Sha256Stream stream;
  std::string all;
  for (int i = 0; i < 100; ++i) {
    ASSERT_EQ(stream.Finish(), ModelSha256(all));
    const std::string piece = RandomBytes(random, random() % 150);
    stream.Add(piece);
    all += piece;
  }
}

// Runs on each instruction set that this processor has.
class LanesTest : public testing::TestWithParam<std::int64_t> {
 protected:
  LanesTest() { hwy::SetSupportedTargetsForTest(GetParam()); }
  ~LanesTest() override { hwy::SetSupportedTargetsForTest(0); }

  static void ExpectHashes(const std::vector<std::string>& messages) {
    const std::vector<std::string_view> views(messages.begin(), messages.end());
    std::vector<Hash> hashes(messages.size());
    Sha256Many(views, hashes);
    for (std::size_t i = 0; i < messages.size(); ++i) {
      ASSERT_EQ(hashes[i], ModelSha256(messages[i])) << messages[i].size() << " bytes";
    }
  }

  std::vector<Hash> RandomHashes(std::size_t count) {
    std::vector<Hash> hashes(count);
    for (Hash& hash : hashes) hash = ModelSha256(RandomBytes(random_, 8));
    return hashes;
  }

  std::mt19937_64 random_{2};
};

TEST_P(LanesTest, EveryLength) {
  for (std::size_t size = 0; size < 2200; ++size) {
    std::vector<std::string> messages(size < 200 ? 23 : 7);
    for (std::string& message : messages) message = RandomBytes(random_, size);
    ExpectHashes(messages);
  }
}

TEST_P(LanesTest, MixedLengthsInBatchesOfEverySize) {
  for (const std::size_t longest : {60, 200, 3000}) {
    for (std::size_t count = 0; count < 120; ++count) {
      std::vector<std::string> messages(count);
      for (std::string& message : messages) message = RandomBytes(random_, random_() % longest);
      ExpectHashes(messages);
    }
  }
}

TEST_P(LanesTest, ViewsOfNothing) {
  std::vector<Hash> hashes(20);
  Sha256Many(std::vector<std::string_view>(20), hashes);
  EXPECT_EQ(hashes, std::vector<Hash>(20, ModelSha256("")));
}

TEST_P(LanesTest, ALevelInPlace) {
  for (std::size_t count = 0; count < 70; ++count) {
    const std::vector<Hash> children = RandomHashes(2 * count);
    std::vector<Hash> level = children;
    Sha256Nodes(1, level, std::span(level).first(count));
    for (std::size_t i = 0; i < count; ++i) {
      ASSERT_EQ(level[i], ExpectedNode(1, children[2 * i], children[2 * i + 1]));
    }
  }
}

TEST_P(LanesTest, TwoListsInPlace) {
  for (std::size_t count = 0; count < 70; ++count) {
    const std::vector<Hash> left = RandomHashes(count);
    const std::vector<Hash> right = RandomHashes(count);
    const auto tag = static_cast<std::uint8_t>(count * 5);
    std::vector<Hash> out = right;
    Sha256Nodes(tag, left, out, out);
    for (std::size_t i = 0; i < count; ++i) ASSERT_EQ(out[i], ExpectedNode(tag, left[i], right[i]));
  }
}

// The tests above reach only the kernel that is fastest here.
TEST_P(LanesTest, EachKernelWithEveryNumberOfJobs) {
  for (const auto& kernel : {sha256_kernel::VectorKernel(), sha256_kernel::InstructionKernel()}) {
    for (std::size_t count = 1; count <= kernel.lanes; ++count) {
      const std::vector<Hash> children = RandomHashes(2 * count);
      std::vector<Hash> out = children;
      std::vector<NodeJob> nodes(count);
      for (std::size_t i = 0; i < count; ++i) nodes[i] = {&out[2 * i], &out[2 * i + 1], &out[i]};
      const auto tag = static_cast<std::uint8_t>(count * 15);
      kernel.hash_nodes(tag, nodes);
      for (std::size_t i = 0; i < count; ++i) {
        ASSERT_EQ(out[i], ExpectedNode(tag, children[2 * i], children[2 * i + 1]));
      }

      // These sizes all take three blocks, of which one or two need padding.
      std::vector<std::string> messages(count);
      std::vector<sha256_kernel::MessageJob> jobs(count);
      for (std::size_t i = 0; i < count; ++i) {
        messages[i] = RandomBytes(random_, 120 + random_() % 64);
        jobs[i] = {messages[i].data(), messages[i].size(), &out[i]};
      }
      kernel.hash_messages(jobs);
      for (std::size_t i = 0; i < count; ++i) ASSERT_EQ(out[i], ModelSha256(messages[i]));
    }
  }
}

INSTANTIATE_TEST_SUITE_P(, LanesTest, testing::ValuesIn(hwy::SupportedAndGeneratedTargets()),
                         [](const auto& target) { return hwy::TargetName(target.param); });

}  // namespace
}  // namespace tallyfold
