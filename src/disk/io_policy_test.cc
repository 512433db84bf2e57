#include "disk/io_policy.h"

#include <gmock/gmock.h>

#include <random>
#include <set>

#include "disk/parity.h"

namespace tallyfold {
namespace {

using std::chrono::microseconds;
using std::chrono::milliseconds;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;
using Ticket = IoPolicy::Ticket;

class IoPolicies : public testing::Test {
 protected:
  std::vector<Ticket> Ask(std::size_t count, double backlog = 0) {
    std::vector<Ticket> tickets(count);
    for (Ticket& one : tickets) one = policy.Ask(now, IoPolicy::PieceBytes(backlog), backlog);
    return tickets;
  }

  IoPolicy policy;
  Time now{};
};

TEST_F(IoPolicies, WithNoCommitsEverythingStarts) {
  EXPECT_FALSE(policy.HasCommits(now));
  Ask(50);
  EXPECT_THAT(policy.Start(now), SizeIs(50));
}

TEST_F(IoPolicies, NoScrapIsCutFromARequest) {
  const std::size_t piece_bytes = IoPolicy::PieceBytes(0);
  EXPECT_EQ(IoPolicy::FirstPiece(4096, 0), 4096);
  EXPECT_EQ(IoPolicy::FirstPiece(parity::kGroupBytes, 0), parity::kGroupBytes);
  EXPECT_EQ(IoPolicy::FirstPiece(piece_bytes + piece_bytes / 2, 0), piece_bytes);
}

TEST_F(IoPolicies, FewAreInFlightAndTheOldestGoesNext) {
  policy.NoteCommit(now);
  const std::vector<Ticket> asked = Ask(5);
  EXPECT_THAT(policy.Start(now), ElementsAre(asked[0], asked[1], asked[2]));
  EXPECT_THAT(policy.Start(now), IsEmpty());
  policy.End(asked[1]);
  EXPECT_THAT(policy.Start(now), ElementsAre(asked[3]));
}

TEST_F(IoPolicies, ARequestWaitsForCommitReadsToEnd) {
  policy.BeginCommitRead(now);
  policy.BeginCommitRead(now);
  Ask(1);
  policy.EndCommitRead(now);
  EXPECT_THAT(policy.Start(now), IsEmpty());
  policy.EndCommitRead(now);
  EXPECT_THAT(policy.Start(now), SizeIs(1));
}

TEST_F(IoPolicies, ButOnlyBrieflyAndAShortOneHardlyAtAll) {
  policy.BeginCommitRead(now);
  const Ticket long_one = Ask(1)[0];
  const Ticket short_one = policy.Ask(now, 4096, 0);
  EXPECT_EQ(policy.LookAgainAt(now, long_one), now + IoPolicy::kLongestPatience);
  EXPECT_THAT(policy.Start(now + microseconds(50)), ElementsAre(short_one));
  EXPECT_THAT(policy.Start(now + IoPolicy::kLongestPatience), ElementsAre(long_one));
}

TEST_F(IoPolicies, WorkThatIsBehindGetsMoreOfEverything) {
  EXPECT_EQ(IoPolicy::PieceBytes(0), 256 << 10);
  EXPECT_EQ(IoPolicy::PieceBytes(1), 1 << 20);
  policy.BeginCommitRead(now);
  const Ticket halfway = Ask(1, 0.5)[0];
  EXPECT_EQ(policy.LookAgainAt(now, halfway), now + IoPolicy::kLongestPatience / 2);
  Ask(20, 1);
  EXPECT_THAT(policy.Start(now), SizeIs(8));
}

TEST_F(IoPolicies, WorkThatIsBehindStarvesNoOther) {
  policy.NoteCommit(now);
  Ask(20, 1);
  std::vector<Ticket> in_flight = policy.Start(now);
  const Ticket modest = Ask(1)[0];
  for (int round = 0; round < 30 && in_flight.back() != modest; ++round) {
    now += milliseconds(1);
    policy.End(in_flight.front());
    in_flight.erase(in_flight.begin());
    Ask(1, 1);
    std::ranges::copy(policy.Start(now), std::back_inserter(in_flight));
  }
  EXPECT_EQ(in_flight.back(), modest);
}

TEST_F(IoPolicies, HungRequestsStopCounting) {
  policy.NoteCommit(now);
  Ask(8, 1);
  ASSERT_THAT(policy.Start(now), SizeIs(8));
  const Ticket next = Ask(1)[0];
  EXPECT_THAT(policy.Start(now), IsEmpty());
  now = policy.LookAgainAt(now, next);
  EXPECT_EQ(now, Time{} + IoPolicy::kHungTime);
  EXPECT_THAT(policy.Start(now), ElementsAre(next));
  Ask(2);
  EXPECT_THAT(policy.Start(now), SizeIs(2));
}

TEST_F(IoPolicies, AHungCommitReadIsNoTraffic) {
  policy.BeginCommitRead(now);
  now += IoPolicy::kQuietTime;
  Ask(50);
  EXPECT_THAT(policy.Start(now), SizeIs(50));
}

// Only the policy's own times move the clock, as they would for a thread that nothing wakes.
TEST_F(IoPolicies, EveryRequestStartsEvenIfNoneEverEnds) {
  std::mt19937_64 random(1);
  policy.BeginCommitRead(now);
  std::set<Ticket> waiting;
  for (int i = 0; i < 40; ++i) {
    waiting.insert(policy.Ask(now, random() % (1 << 20), static_cast<double>(random() % 5) / 4));
  }
  while (true) {
    for (const Ticket ticket : policy.Start(now)) ASSERT_EQ(waiting.erase(ticket), 1);
    if (waiting.empty()) break;
    const Time next = policy.LookAgainAt(now, *waiting.rbegin());
    ASSERT_GT(next, now);
    policy.NoteCommit(now = next);
    ASSERT_LT(now, Time{} + 20 * IoPolicy::kHungTime);
  }
}

}  // namespace
}  // namespace tallyfold
