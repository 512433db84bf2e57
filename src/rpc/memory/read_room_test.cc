#include "rpc/memory/read_room.h"

#include <future>
#include <thread>

#include "support/expect.h"

namespace tallyfold {
namespace {

using namespace std::chrono_literals;

constexpr std::uint64_t kMiB = 1 << 20;

// The headroom of this node is 133 MiB.
class ReadRoomTest : public testing::Test {
 protected:
  const std::unique_ptr<Runtime> runtime_ = NewRealRuntime();
  IoLoop loop_{"test", *runtime_};
  const std::shared_ptr<ServerCall> call_ =
      std::make_shared<ServerCall>(loop_, std::weak_ptr<CallConnection>(), 1, Caller(),
                                   Right::kNone, ServerCall::Deadline::max());
  Headroom headroom_{256 * kMiB, *runtime_};
  ReadRoom reads_{{.work = "reads", .looks = 1, .bytes = 8 * kMiB}, headroom_};
  ReadRoom streams_{{.work = "streams", .looks = 1, .bytes = 8 * kMiB}, headroom_};
};

Status ClaimBytes(ReadRoom::Claim& claim, std::size_t bytes) {
  return claim.Build([&] { return claim.Add(bytes); });
}

TEST_F(ReadRoomTest, OnePatienceCoversAllOfACallsWaits) {
  ReadRoom::Claim holder(reads_, *call_);
  ReadRoom::Claim waiter(reads_, *call_);
  ASSERT_OK(ClaimBytes(holder, 8 * kMiB));
  waiter.SetPatience(2s);
  EXPECT_TRUE(HasCode(ClaimBytes(waiter, kMiB), Code::kOverloaded));

  const Time start = runtime_->Now();
  EXPECT_TRUE(HasCode(ClaimBytes(waiter, kMiB), Code::kOverloaded));
  EXPECT_LT(runtime_->Now() - start, 2s);
}

TEST_F(ReadRoomTest, CallsThatMayWaitForTheColdVolumeLeaveHalfOfTheLooks) {
  ReadRoom room({.work = "reads", .looks = 4, .bytes = 8 * kMiB}, headroom_);
  ReadRoom::Claim first(room, *call_);
  ReadRoom::Claim second(room, *call_);
  ReadRoom::Claim fresh(room, *call_);
  first.ExpectColdVolume();
  second.ExpectColdVolume();
  second.SetPatience(0s);
  fresh.SetPatience(0s);
  EXPECT_OK(first.Look(2, [&] {
    EXPECT_TRUE(HasCode(second.Look(1, [] { return Status(); }), Code::kOverloaded));
    return fresh.Look(fresh.widest_look(), [] { return Status(); });
  }));
}

TEST_F(ReadRoomTest, LargeClaimsOfEveryKindShareTheHeadroom) {
  ReadRoom::Claim read(reads_, *call_);
  ReadRoom::Claim stream(streams_, *call_);
  stream.SetPatience(0s);
  ASSERT_OK(ClaimBytes(read, 120 * kMiB));
  EXPECT_TRUE(HasCode(ClaimBytes(stream, 20 * kMiB), Code::kOverloaded));
  EXPECT_OK(ClaimBytes(stream, 8 * kMiB));
  read.Keep(60 * kMiB);
  EXPECT_OK(ClaimBytes(stream, 20 * kMiB));
}

TEST_F(ReadRoomTest, ADearBlockWaitsForWorkAndCancelsACallThatWaitsForItsClient) {
  ReadRoom::Claim read(reads_, *call_);
  ASSERT_OK(ClaimBytes(read, 60 * kMiB));
  EXPECT_OK(headroom_.Lend({.bytes = 20 * kMiB, .to_commit = true}).status());

  auto block =
      std::async([this] { return headroom_.Lend({.bytes = 160 * kMiB, .to_commit = true}); });
  EXPECT_EQ(block.wait_for(1500ms), std::future_status::timeout);
  EXPECT_FALSE(call_->IsCancelled());
  read.Sending(std::size_t{1} << 40);  // It would not be overdue for days.
  while (!call_->IsCancelled()) std::this_thread::sleep_for(10ms);
  read.Keep(0);
  const Result<std::unique_ptr<Pin>> loan = block.get();
  ASSERT_OK(loan.status());
  read.SetPatience(0s);
  EXPECT_TRUE(HasCode(ClaimBytes(read, 9 * kMiB), Code::kOverloaded));
}

TEST_F(ReadRoomTest, APeersReadCancelsACallThatWaitsForItsClientOnlyIfItMust) {
  ReadRoom::Claim read(reads_, *call_);
  ASSERT_OK(ClaimBytes(read, 60 * kMiB));
  read.Sending(std::size_t{1} << 40);
  EXPECT_OK(headroom_.Lend({.bytes = 100 * kMiB}).status());
  EXPECT_FALSE(call_->IsCancelled());

  auto peer = std::async([this] { return headroom_.Lend({.bytes = 101 * kMiB}); });
  while (!call_->IsCancelled()) std::this_thread::sleep_for(10ms);
  read.Keep(0);
  EXPECT_OK(peer.get().status());
}

TEST_F(ReadRoomTest, WorkThatFitsPassesWorkThatWaitsForAClient) {
  ReadRoom parsing({.work = "parsing", .working_bytes = 8 * kMiB}, headroom_);
  const auto parse = [&](std::size_t bytes, std::optional<Duration> patience) {
    ReadRoom::Claim claim(parsing, *call_);
    claim.SetPatience(patience);
    return claim.Build([&] { return claim.Work(bytes); });
  };
  ReadRoom::Claim read(reads_, *call_);
  ASSERT_OK(ClaimBytes(read, 60 * kMiB));
  read.Sending(std::size_t{1} << 40);
  auto large = std::async(std::launch::async, parse, 100 * kMiB, std::nullopt);
  while (!headroom_.waiting()) std::this_thread::sleep_for(10ms);
  std::this_thread::sleep_for(50ms);  // At first any newcomer may pass.
  EXPECT_OK(parse(kMiB, 0s));
  EXPECT_OK(parse(20 * kMiB, 0s));
  read.Keep(0);
  EXPECT_OK(large.get());
}

}  // namespace
}  // namespace tallyfold
