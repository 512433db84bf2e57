// Senders whose requests look alike, or whose numbers were used for something else.

#include <gmock/gmock.h>

#include "settlement/transaction.h"
#include "sim/scenario.h"

namespace tallyfold::sim {
namespace {

using std::chrono::milliseconds;
using testing::ElementsAre;

constexpr RequestId kAlice{1};
constexpr RequestId kBob{2};

std::string PaymentOf(std::uint64_t amount, std::optional<Sender> sender = {}) {
  return EncodeTransaction({Transfer{AccountName(0), AccountName(1), amount}, sender});
}

Submission BlockOf(RequestId request) {
  Submission submission{.whole_block_after = Version{1}, .request = request};
  submission.transactions.Add(PaymentOf(5));
  return submission;
}

Submission RequestOf(RequestId request, std::initializer_list<std::string> transactions) {
  Submission submission{.request = request};
  for (const std::string& transaction : transactions) submission.transactions.Add(transaction);
  return submission;
}

Acknowledgement Acknowledge(Scenario& s, NodeId node, const Submission& submission) {
  const Result<Acknowledgement> answer = s.replica(node)->Submit(submission, kPatience);
  EXPECT_OK(answer);
  if (!answer.ok()) return {};
  s.oracle().CheckAcknowledged(submission, *answer);
  return *answer;
}

void BringAtVersionOne(Scenario& s) {
  s.BringAll();
  s.AwaitServing(s.replicas(), s.Pay(kA));
}

TEST(Senders, TwoWhoSendOneBlockAtOnceGetAVersionEach) {
  Scenario::Run([](Scenario& s) {
    BringAtVersionOne(s);
    std::optional<Version> alice;
    s.replica(kA)->Submit(BlockOf(kAlice), kPatience,
                          [&](const auto& answer) { alice = answer->version; });
    const Version bob = Acknowledge(s, kB, BlockOf(kBob)).version;
    s.Await([&] { return alice.has_value(); });
    EXPECT_NE(alice, bob);

    const Acknowledgement again = Acknowledge(s, kC, BlockOf(kBob));
    EXPECT_EQ(again.version, bob);
    EXPECT_THAT(again.credits, ElementsAre(Credit::kThisRequest));
    EXPECT_EQ(Acknowledge(s, kC, BlockOf(kAlice)).version, alice);
    EXPECT_EQ(Acknowledge(s, kC, BlockOf(RequestId{3})).version, Version{4});
  });
}

TEST(Senders, ABlockKeepsItsSenderThoughEveryMemberLosesPowerAtAnyMoment) {
  for (int moment_ms = 0; moment_ms < 24; moment_ms += 2) {
    Scenario::Run([&](Scenario& s) {
      BringAtVersionOne(s);
      s.replica(kA)->Submit(BlockOf(kAlice), kPatience, [](const auto&) {});
      s.Sleep(milliseconds(moment_ms));
      s.StopAll(Scenario::Ending::kPowerCut);
      s.BringAll();
      const Version bob = Acknowledge(s, kFollower, BlockOf(kBob)).version;
      EXPECT_NE(Acknowledge(s, kB, BlockOf(kAlice)).version, bob) << moment_ms;
      EXPECT_EQ(s.oracle().certified(), Version{3}) << moment_ms;
    });
  }
}

TEST(Senders, AnIdenticalBlockThatReplacesALostOneIsNotTakenForIt) {
  // This repeats what made version 1.
  const std::string repeat = PaymentOf(1, Sender{"payer", 1});
  for (const auto& submission_of : std::vector<std::function<Submission(RequestId)>>{
           BlockOf, [](RequestId request) { return Submission{BlockOf(request).transactions}; },
           [&](RequestId request) { return RequestOf(request, {repeat, PaymentOf(5)}); }}) {
    Scenario::Run([&](Scenario& s) {
      BringAtVersionOne(s);
      // Only Alice's follower hears of her block, and its next offer is held back until Bob's.
      s.network().SetFilter([](NodeId from, NodeId to, const wire::Message* message) {
        if (Is<wire::Offer>(message)) return from != kFollower || to == kStub;
        const auto* bulletin = message != nullptr ? std::get_if<wire::Bulletin>(message) : nullptr;
        const bool has_the_block = bulletin != nullptr && bulletin->head.version > Version{1};
        return from != kStub || !has_the_block;
      });
      std::optional<Version> alice;
      s.replica(kFollower)->Submit(submission_of(kAlice), kPatience, [&](const auto& answer) {
        alice = answer.ok() ? answer->version : Version{0};
      });
      s.Sleep(milliseconds(30));
      s.Stop(kStub, Scenario::Ending::kKill);
      s.Await([&] { return s.StatusOf(kB).stub == kStandby; });
      EXPECT_EQ(Acknowledge(s, kB, submission_of(kBob)).version, Version{2});
      s.Heal();
      s.Await([&] { return alice.has_value(); });
      EXPECT_EQ(alice, Version{3});
    });
  }
}

TEST(Senders, ANodeThatCannotTraceABlockSaysSoAndOrdersNothing) {
  Scenario::Run([](Scenario& s) {
    BringAtVersionOne(s);
    s.Stop(kFollower, Scenario::Ending::kClean);
    const Version version = Acknowledge(s, kA, BlockOf(kAlice)).version;
    s.Bring({kFollower});
    s.network().SetFilter(
        [](NodeId, NodeId, const wire::Message* message) { return !Is<wire::Traced>(message); });
    EXPECT_TRUE(
        HasCode(s.replica(kFollower)->Submit(BlockOf(kAlice), kPatience), Code::kUnavailable));
    s.Heal();
    EXPECT_EQ(Acknowledge(s, kFollower, BlockOf(kAlice)).version, version);
    EXPECT_EQ(s.oracle().certified(), version);
  });
}

TEST(Senders, ANumberIsCreditedToTheRequestThatUsedItAndOtherContentIsAConflict) {
  Scenario::Run([](Scenario& s) {
    BringAtVersionOne(s);
    const auto send = [&](RequestId request, std::initializer_list<std::uint64_t> amounts) {
      Submission submission{.request = request};
      for (const std::uint64_t amount : amounts) {
        submission.transactions.Add(
            PaymentOf(amount, Sender{"payroll", submission.transactions.size() + 1}));
      }
      return Acknowledge(s, kB, submission);
    };
    EXPECT_THAT(send(kAlice, {5, 6}).credits, ElementsAre(Credit::kThisCall, Credit::kThisCall));
    EXPECT_THAT(send(kAlice, {5, 6}).credits,
                ElementsAre(Credit::kThisRequest, Credit::kThisRequest));
    EXPECT_THAT(send(RequestId::kAnonymous, {5}).credits, ElementsAre(Credit::kUntraced));

    const Acknowledgement other = send(kBob, {5, 70, 8});
    EXPECT_THAT(other.credits,
                ElementsAre(Credit::kOtherRequest, Credit::kConflict, Credit::kThisCall));
    EXPECT_EQ(other.receipts.at(1), (Receipt{other.version, 1, Outcome::kDuplicate}));
  });
}

TEST(Senders, OfTwoWhoSendOneBlockWithNoIdOnlyOneIsAcknowledged) {
  Scenario::Run([](Scenario& s) {
    BringAtVersionOne(s);
    std::vector<Code> answers;
    for (const NodeId node : {kA, kB}) {
      s.replica(node)->Submit(BlockOf(RequestId::kAnonymous), kPatience, [&](const auto& answer) {
        answers.push_back(answer.status().code());
      });
    }
    s.Await([&] { return answers.size() == 2; });
    EXPECT_THAT(answers, testing::UnorderedElementsAre(Code::kOk, Code::kUnavailable));
    EXPECT_TRUE(HasCode(s.replica(kC)->Submit(BlockOf(RequestId::kAnonymous), kPatience),
                        Code::kUnavailable));
    EXPECT_EQ(s.oracle().certified(), Version{2});
  });
}

std::string Numbered(std::uint64_t sequence) { return PaymentOf(1, Sender{"teller", sequence}); }

TEST(Senders, AnUnnumberedTransactionHidesNoReplayOrConflictBesideIt) {
  Scenario::Run([](Scenario& s) {
    BringAtVersionOne(s);
    Acknowledge(s, kA, RequestOf(kAlice, {Numbered(1)}));
    const auto credits = [&](RequestId request, const std::string& numbered) {
      return Acknowledge(s, kA, RequestOf(request, {PaymentOf(2), numbered})).credits;
    };
    EXPECT_THAT(credits(kBob, Numbered(1)), ElementsAre(Credit::kThisCall, Credit::kOtherRequest));
    EXPECT_THAT(credits(RequestId::kAnonymous, Numbered(1)),
                ElementsAre(Credit::kThisCall, Credit::kUntraced));
    EXPECT_THAT(credits(RequestId{3}, PaymentOf(7, Sender{"teller", 1})),
                ElementsAre(Credit::kThisCall, Credit::kConflict));
  });
}

// The term that places the submission gets no votes, and the next inherits its block.
Acknowledgement AcknowledgeAcrossTerms(Scenario& s, const Submission& submission) {
  s.Stop(kStub, Scenario::Ending::kKill);
  s.Await([&] { return s.StatusOf(kA).stub == kStandby; });
  s.network().SetFilter([](NodeId, NodeId to, const wire::Message* message) {
    return to != kStandby || !Is<wire::Ballot>(message);
  });
  std::optional<Result<Acknowledgement>> answer;
  s.replica(kA)->Submit(submission, kPatience, [&](const auto& result) { answer = result; });
  s.Sleep(milliseconds(200));
  s.Stop(kStandby, Scenario::Ending::kKill);
  s.Start(kStub);
  s.Await([&] { return answer.has_value(); });
  s.Sleep(milliseconds(500));
  if (!answer || !answer->ok()) {
    ADD_FAILURE() << "it was not acknowledged";
    return {};
  }
  s.oracle().CheckAcknowledged(submission, **answer);
  return **answer;
}

TEST(Senders, ARequestThatBeginsWithARepeatRunsOnceAcrossTerms) {
  Scenario::Run([](Scenario& s) {
    BringAtVersionOne(s);
    Acknowledge(s, kA, RequestOf(kAlice, {Numbered(1)}));
    EXPECT_THAT(AcknowledgeAcrossTerms(s, RequestOf(kBob, {Numbered(1), PaymentOf(100)})).credits,
                ElementsAre(Credit::kOtherRequest, Credit::kThisRequest));
    s.oracle().CheckOrderedAtMostOnce(PaymentOf(100));
  });
}

TEST(Senders, WhatIsCalledOutOfOrderDoesNotRunInALaterTerm) {
  Scenario::Run([](Scenario& s) {
    BringAtVersionOne(s);
    const Acknowledgement answer =
        AcknowledgeAcrossTerms(s, RequestOf(kAlice, {Numbered(2), Numbered(1)}));
    const auto newest = s.replica(kA)->ReadFresh(kPatience);
    ASSERT_OK(newest);
    EXPECT_EQ(*LastSequence(**newest, "teller"),
              answer.receipts.at(0).outcome == Outcome::kOutOfOrder ? 1 : 2);
  });
}

TEST(Senders, RetriesWithShortDeadlinesAreAnsweredThoughNobodySaysWhoseTheNumberWas) {
  Scenario::Run([](Scenario& s) {
    BringAtVersionOne(s);
    s.Stop(kFollower, Scenario::Ending::kClean);
    const Submission payment = RequestOf(kAlice, {Numbered(1)});
    Acknowledge(s, kA, payment);
    s.Pay(kA, 20);
    s.Bring({kFollower});
    s.network().SetFilter(
        [](NodeId, NodeId, const wire::Message* message) { return !Is<wire::Traced>(message); });
    const auto retry = [&] { return s.replica(kFollower)->Submit(payment, milliseconds(500)); };
    // The validators get their full time first.
    for (int i = 0; i < 3; ++i) EXPECT_TRUE(HasCode(retry(), Code::kUnavailable));
    s.Sleep(milliseconds(500));
    Result<Acknowledgement> answer = retry();
    ASSERT_OK(answer);
    EXPECT_THAT(answer->credits, ElementsAre(Credit::kUntraced));

    s.Heal();
    answer = retry();
    ASSERT_OK(answer);
    EXPECT_THAT(answer->credits, ElementsAre(Credit::kThisRequest));
  });
}

TEST(Senders, ABlockKeepsItsSenderThoughEveryBulletinThatCarriedItWasLost) {
  for (const bool is_inherited : {false, true}) {
    Scenario::Run([&](Scenario& s) {
      BringAtVersionOne(s);
      s.network().SetFilter([&](NodeId from, NodeId to, const wire::Message* message) {
        if (is_inherited && from == kStub) return true;
        if (is_inherited && to == kStub) return Is<wire::Offer>(message);
        return !Is<wire::Bulletin>(message) || std::get<wire::Bulletin>(*message).block == nullptr;
      });
      const Submission payment = RequestOf(kAlice, {Numbered(1)});
      Acknowledge(s, kA, payment);
      for (const NodeId stub : s.stubs()) s.Stop(stub, Scenario::Ending::kKill);
      s.Heal();
      s.Start(kStub);
      EXPECT_THAT(Acknowledge(s, kB, payment).credits, ElementsAre(Credit::kThisRequest))
          << is_inherited;
    });
  }
}

TEST(Senders, AnUnnumberedPaymentIsInDoubtIfTheStubDiesBeforeItSaysWhere) {
  std::optional<Status> answer;
  Scenario::Run([&](Scenario& s) {
    BringAtVersionOne(s);
    s.network().SetFilter([](NodeId, NodeId, const wire::Message* message) {
      return !Is<wire::Placements>(message);
    });
    s.replica(kA)->Submit(RequestOf(kAlice, {PaymentOf(5)}), kPatience,
                          [&](const auto& result) { answer = result.status(); });
    s.AwaitServing(s.replicas(), Version{2});
    s.Stop(kStub, Scenario::Ending::kKill);
    s.Heal();
    s.Await([&] { return answer.has_value(); });
  });
  const Status told = answer.value_or(Status());
  EXPECT_EQ(told.code(), Code::kUnavailable);
  EXPECT_TRUE(told.message().find("may or may not have been ordered") != std::string::npos);
}

TEST(Senders, AValidatorThatLagsTurnsThemAwayAtOnceUntilItHasCaughtUp) {
  Scenario::Run([](Scenario& s) {
    BringAtVersionOne(s);
    // It hears what the others have committed, and gets no block.
    s.network().SetFilter([](NodeId, NodeId to, const wire::Message* message) {
      const auto* bulletin = message != nullptr ? std::get_if<wire::Bulletin>(message) : nullptr;
      return to != kD || (bulletin != nullptr && bulletin->block == nullptr);
    });
    const Version version = s.Pay(kA);
    s.Sleep(milliseconds(600));
    const Time asked = s.runtime().Now();
    EXPECT_TRUE(HasCode(s.replica(kD)->Submit(BlockOf(kAlice), kPatience), Code::kOverloaded));
    EXPECT_LT(s.runtime().Now() - asked, milliseconds(10));
    s.Heal();
    s.AwaitServing({kD}, version);
    s.Pay(kD);
  });
}

}  // namespace
}  // namespace tallyfold::sim
