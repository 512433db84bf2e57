// Blocks and certificates that are lost at an awkward moment.

#include <set>

#include "settlement/transaction.h"
#include "sim/scenario.h"

namespace tallyfold::sim {
namespace {

using std::chrono::milliseconds;

Submission WriteOf(std::string_view value, std::optional<Sender> sender = {}) {
  Submission submission;
  submission.transactions.Add(EncodeTransaction({WriteRecords{{{"key", value}}, {}}, sender}));
  return submission;
}

TEST(LostMessages, ANodeCatchesUpThoughOneBlockFilledItsChainAndItMissedTheCertificate) {
  Scenario::Run([](Scenario& s) {
    s.BringAll();
    s.AwaitServing({kFollower}, s.Pay(kA));
    const Version before = s.CommittedAt(kFollower);
    s.network().SetFilter([](NodeId, NodeId to, const wire::Message* message) {
      if (to != kFollower) return true;
      const auto* bulletin = message != nullptr ? std::get_if<wire::Bulletin>(message) : nullptr;
      return bulletin != nullptr && !bulletin->certificate;
    });
    ASSERT_OK(s.replica(kA)->Submit(WriteOf(std::string(2 << 20, 'x')), kPatience));
    s.Isolate({kFollower});
    const Version last = s.Pay(kA, 150);
    ASSERT_EQ(s.CommittedAt(kFollower), before);
    s.Heal();
    s.AwaitServing({kFollower}, last);
  });
}

// What becomes of an unnumbered submission, and of a numbered one that follows it at the same node,
// when the first one's block dies with the stub.
TEST(LostMessages, ASubmissionWhoseBlockIsLostIsOrderedAgainOnlyIfNoLaterOneHasPassedIt) {
  for (const bool followed : {false, true}) {
    Scenario::Run([&](Scenario& s) {
      s.BringAll();
      s.AwaitServing({kFollower}, s.Pay(kFollower));
      s.network().SetFilter([](NodeId from, NodeId, const wire::Message* message) {
        return from != kStub || !Is<wire::Bulletin>(message);
      });
      std::optional<Code> first;
      s.replica(kFollower)->Submit(WriteOf("first"), kPatience,
                                   [&](const auto& answer) { first = answer.status().code(); });
      s.Sleep(milliseconds(100));
      if (followed) s.PayLater(kFollower);
      s.Sleep(milliseconds(100));
      s.Stop(kStub, Cluster::Ending::kKill);
      if (!followed) s.Pay(kA);
      s.Await([&] { return first.has_value(); });
      EXPECT_EQ(first, followed ? Code::kUnavailable : Code::kOk);
    });
  }
}

TEST(LostMessages, NothingPassesAWholeBlockThatTheStubMaySendBackOrThatNamesAFutureVersion) {
  for (const Version after : {Version{1}, Version{1'000}}) {
    Scenario::Run([&](Scenario& s) {
      s.BringAll();
      s.Pay(kA, 2);
      std::set<std::uint64_t> offers;
      s.on_message = [&](NodeId, NodeId, const wire::Message& message) {
        if (const auto* offer = std::get_if<wire::Offer>(&message)) offers.insert(offer->number);
      };
      s.network().SetFilter(
          [](NodeId, NodeId, const wire::Message* message) { return !Is<wire::Offer>(message); });
      Submission block = WriteOf("whole");
      block.whole_block_after = after;
      std::optional<Code> answer;
      s.replica(kA)->Submit(block, kPatience,
                            [&](const auto& result) { answer = result.status().code(); });
      s.PayLater(kA);
      s.Sleep(milliseconds(450));
      EXPECT_EQ(offers.size(), after == Version{1} ? 1 : 0);
      // By now a block that was never offered has been refused, and one that was still holds the
      // line.
      s.Sleep(milliseconds(450));
      EXPECT_EQ(offers.size(), 1);
      s.on_message = nullptr;
      s.Heal();
      s.Pay(kA);
      EXPECT_EQ(answer, after == Version{1} ? Code::kOk : Code::kOverloaded);
    });
  }
}

}  // namespace
}  // namespace tallyfold::sim
