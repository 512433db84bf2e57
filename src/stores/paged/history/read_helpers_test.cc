#include "stores/paged/history/read_helpers.h"

#include <gtest/gtest.h>

#include <atomic>
#include <chrono>

#include "merkle/sha256.h"

namespace tallyfold::paged {
namespace {

class ReadHelpersTest : public testing::Test {
 protected:
  const std::unique_ptr<Runtime> runtime_ = NewRealRuntime();
  ReadHelpers helpers_{{.runtime = runtime_.get(), .memory_bytes = 48 << 20}};
};

TEST_F(ReadHelpersTest, AnswersComeInTheOrderOfTheKeysAndAnyErrorWins) {
  std::vector<Hash> hashes(500);
  for (std::size_t i = 0; i < hashes.size(); ++i) hashes[i] = Sha256(std::to_string(i % 400));
  std::size_t failing_shard = kShardCount;
  const auto echo = [&](std::span<const Hash> part) -> Result<std::vector<Hash>> {
    EXPECT_EQ(ShardOf(part.front()), ShardOf(part.back()));
    if (ShardOf(part.front()) == failing_shard) return Error(Code::kCorrupt, "damaged");
    return std::vector(part.begin(), part.end());
  };
  EXPECT_EQ(*helpers_.ByShard<Hash>(hashes, echo), hashes);
  failing_shard = 9;
  EXPECT_EQ(helpers_.ByShard<Hash>(hashes, echo).status().code(), Code::kCorrupt);
}

TEST_F(ReadHelpersTest, ConcurrentReadsShareOneBoundOnThreads) {
  constexpr int kCallers = 4;
  std::atomic<int> running = 0;
  const auto body = [&](std::size_t) {
    EXPECT_LE(++running, kCallers + 3);
    runtime_->Sleep(std::chrono::milliseconds(1));
    --running;
    return Status();
  };
  std::vector<std::unique_ptr<Thread>> callers(kCallers);
  for (auto& caller : callers) {
    caller = runtime_->Spawn("caller", [&] { EXPECT_TRUE(helpers_.TryEach(50, 1000, body).ok()); });
  }
}

}  // namespace
}  // namespace tallyfold::paged
