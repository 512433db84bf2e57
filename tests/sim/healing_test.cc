// Validators that forget (A8, A9).

#include <gmock/gmock.h>

#include "disk/files.h"
#include "replica/voting/pin.h"
#include "sim/scenario.h"

namespace tallyfold::sim {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;
using testing::HasSubstr;
using Ending = Cluster::Ending;

const std::vector<NodeId> kValidators = {kA, kB, kC, kD};
const std::string kData(kDataDirectory);

void StartEmpty(Scenario& s, NodeId validator) {
  s.Stop(validator, Ending::kPowerCut);
  s.Wipe(validator);
  s.Start(validator);
}

void Permit(Scenario& s, const std::vector<NodeId>& validators, Version version) {
  for (const NodeId validator : validators) {
    ASSERT_OK(
        replica::WritePermitOverPin(s.disk(validator), s.runtime(), kData, kPinPath, {version}));
  }
}

void ExpectToWait(Scenario& s, const std::vector<NodeId>& validators, const std::string& reason) {
  s.Sleep(seconds(10));
  for (const NodeId validator : validators) {
    EXPECT_EQ(s.StatusOf(validator).state, ReplicaState::kStarting);
    EXPECT_THAT(s.StatusOf(validator).reason, HasSubstr(reason));
  }
}

// The voters vote for version 1 in `term`. Only the follower commits it, and it is then stopped.
Header CertifyToTheFollower(Scenario& s, Term term, const std::vector<NodeId>& voters) {
  const BlockPointer block = s.BlockAfter(nullptr, "certified");
  s.Order(term, block, voters);
  const Certificate certificate = s.VotesFor(block, term);
  EXPECT_EQ(certificate.votes.size(), voters.size());
  s.Isolate({kFollower});
  s.Announce({.term = term, .head = wire::IdOf(*block), .certificate = certificate, .block = block},
             {kFollower});
  s.AwaitServing({kFollower}, Version{1});
  s.Stop(kFollower, Ending::kClean);
  s.Heal();
  return certificate.header;
}

class ForgetsInTurn : public testing::TestWithParam<bool> {};
INSTANTIATE_TEST_SUITE_P(Healing, ForgetsInTurn, testing::Bool(), [](const auto& images) {
  return images.param ? "OldImages" : "EmptyDisks";
});

TEST_P(ForgetsInTurn, WithNoStubAndTheCertifiedBlockSurvives) {
  Scenario::Run([](Scenario& s) {
    s.Bring(kValidators);
    s.StopAll(Ending::kClean);
    for (const NodeId validator : kValidators) s.SaveImage(validator);
    s.Bring({kA, kB, kC, kD, kFollower});
    const Header certified = CertifyToTheFollower(s, Term{1}, kValidators);

    for (const NodeId validator : kValidators) {
      s.Stop(validator, Ending::kPowerCut);
      GetParam() ? s.RestoreImage(validator) : s.Wipe(validator);
      s.Bring({validator});
    }
    s.StopAll(Ending::kPowerCut);
    s.Bring({kA, kB, kC, kD, kStub});
    EXPECT_EQ(s.Pay(kA), Version{2});
    EXPECT_EQ((*s.replica(kA)->ReadAt(Version{1}))->header(), certified);
  });
}

TEST(Healing, AnAdoptedBlockKeepsItsTermAndReplacesAnOlderVote) {
  Scenario::Run([](Scenario& s) {
    s.Bring({kA, kB, kC, kD, kFollower});
    s.Order(Term{1}, s.BlockAfter(nullptr, "abandoned"), {kA});
    const Header certified = CertifyToTheFollower(s, Term{2}, {kB, kC, kD});
    s.Claim(kStub, Term{7}, {kB, kC, kD});
    s.Stop(kA, Ending::kPowerCut);
    s.Bring({kA});
    s.Stop(kA, Ending::kPowerCut);

    const replica::VoteRecord record =
        *replica::VoteLog(s.disk(kA), kData, s.genesis().LedgerHash()).Recover();
    EXPECT_EQ(record.term, Term{8});
    EXPECT_EQ(record.voted.at(Version{1}).term, Term{2});
    EXPECT_EQ(record.voted.at(Version{1}).block->hash, certified.block);
  });
}

// Returns once the validator has put its second question, which nobody hears.
void HoldBeforeRoundTwo(Scenario& s, NodeId healer) {
  bool asked = false;
  const auto is_second = [healer](NodeId from, const wire::Message* message) {
    return from == healer && Is<wire::Ask>(message) && std::get<wire::Ask>(*message).raise_to;
  };
  s.on_message = [&](NodeId from, NodeId, const wire::Message& message) {
    asked = asked || is_second(from, &message);
  };
  s.network().SetFilter([is_second](NodeId from, NodeId, const wire::Message* message) {
    return !is_second(from, message);
  });
  s.Stop(healer, Ending::kPowerCut);
  s.Start(healer);
  s.Await([&] { return asked; });
  s.on_message = nullptr;
}

TEST(Healing, ItAdoptsATermThatBeganBetweenItsRounds) {
  Scenario::Run([](Scenario& s) {
    s.Bring(kValidators);
    s.Claim(kStub, Term{1}, kValidators);
    HoldBeforeRoundTwo(s, kA);
    s.Sleep(seconds(1));
    s.Claim(kStub, Term{9}, {kB, kC, kD});
    s.Heal();
    s.AwaitServing({kA});
    EXPECT_EQ(s.StatusOf(kA).term, Term{9});
    EXPECT_EQ(s.StatusOf(kB).term, Term{9});
  });
}

TEST(Healing, ItReachesACommitPointThatRoseBetweenItsRounds) {
  Scenario::Run([](Scenario& s) {
    s.Bring({kA, kB, kC, kD, kStub});
    s.Pay(kB);
    HoldBeforeRoundTwo(s, kA);
    s.Sleep(seconds(1));
    s.Isolate({kA});
    const Version version = s.Pay(kB, 3);
    s.Stop(kStub, Ending::kKill);

    s.network().SetFilter([](NodeId, NodeId to, const wire::Message* message) {
      return message != nullptr && (to != kA || Is<wire::Answer>(message));
    });
    s.Sleep(seconds(2));
    EXPECT_FALSE(s.StatusOf(kA).healed);
    s.Heal();
    s.AwaitServing({kA}, version);
  });
}

TEST(Healing, UntilThenItGrantsTermsButGivesNoVotesReportsOrFreshReads) {
  Scenario::Run([](Scenario& s) {
    s.BringAll();
    s.Pay(kB);
    HoldBeforeRoundTwo(s, kA);
    const Version version = s.Pay(kB);
    s.Stop(kD, Ending::kKill);
    EXPECT_TRUE(HasCode(s.replica(kB)->ReadFresh(seconds(2)), Code::kUnavailable));

    s.Stop(kStub, Ending::kKill);
    s.Await([&] { return s.StubStatusOf(kStandby).ordering; });
    EXPECT_TRUE(HasCode(s.replica(kB)->Submit(s.NextPayment(), seconds(2)), Code::kUnavailable));
    EXPECT_EQ(s.oracle().certified(), version);
    s.Heal();
    s.AwaitServing({kA, kB, kC}, Next(version));
  });
}

TEST(Healing, ItHasNotHealedUntilItsVoteLogIsSynced) {
  Scenario::Run([](Scenario& s) {
    s.BringAll();
    s.Pay(kB);
    HoldBeforeRoundTwo(s, kA);
    s.disk(kA).Inject({.kind = Fault::Kind::kHold,
                       .operations = Operations::kSync,
                       .path = "/votes",
                       .times = Fault::kForever});
    s.Heal();
    ExpectToWait(s, {kA}, "syncing its vote log");
    s.disk(kA).ClearFaults();
    s.disk(kA).Release();
    s.AwaitServing({kA});
  });
}

TEST(Healing, HaltedAndFullValidatorsAnswerBothRounds) {
  Scenario::Run([](Scenario& s) {
    s.BringAll();
    s.SetWrongExecution(kC, true);
    const Version version = s.Pay(kB);
    s.AwaitState(kC, ReplicaState::kHalted);
    s.AwaitServing({kD}, version);
    s.Stop(kB, Ending::kKill);
    ASSERT_OK(s.disk(kD).SetQuota({.bytes = 0}));
    s.Stop(kA, Ending::kKill);
    s.Bring({kA});
    EXPECT_TRUE(s.StatusOf(kA).healed);
  });
}

TEST(Healing, AStubNeedsSecondGrantsFromValidatorsThatAreStillAtItsTerm) {
  Scenario::Run([](Scenario& s) {
    s.Bring({kA, kB, kC});
    std::optional<Term> claimed;
    s.on_message = [&](NodeId, NodeId, const wire::Message& message) {
      const auto* claim = std::get_if<wire::Claim>(&message);
      if (claim != nullptr && claim->again && !claimed) claimed = claim->term;
    };
    s.network().SetFilter([](NodeId, NodeId, const wire::Message* message) {
      return !Is<wire::Claim>(message) || !std::get<wire::Claim>(*message).again;
    });
    s.Start(kStub);
    s.Await([&] { return claimed.has_value(); });
    s.on_message = nullptr;
    // By then A has stopped waiting for the stub, whose claim has yet to lapse.
    s.Sleep(milliseconds(2200));
    EXPECT_FALSE(s.StubStatusOf(kStub).ordering);
    EXPECT_EQ(s.StatusOf(kA).term, *claimed);

    s.network().Inject(
        kD, kA, wire::Encode(wire::Ask{.of_unhealed_too = true, .raise_to = Next(*claimed)}));
    s.Sleep(milliseconds(10));
    EXPECT_EQ(s.StatusOf(kA).term, Next(*claimed));
    s.Heal();
    s.Await([&] { return s.StubStatusOf(kStub).ordering; });
    EXPECT_GT(s.StubStatusOf(kStub).term, *claimed);
    EXPECT_EQ(s.StubStatusOf(kStub).terms_taken, 1);
  });
}

TEST(Healing, ACommitIsReportedOnlyInATermWhoseBulletinWasHeard) {
  Scenario::Run([](Scenario& s) {
    s.Bring({kA, kB, kC, kD, kStub});
    s.AwaitServing(kValidators, s.Pay(kA));
    const Term old = s.StubStatusOf(kStub).term;
    const wire::BlockId head = wire::IdOf(*s.StatusOf(kA).committed);
    s.Stop(kStub, Ending::kKill);
    std::optional<wire::Ballot> last;
    s.on_message = [&](NodeId from, NodeId, const wire::Message& message) {
      if (from == kA && Is<wire::Ballot>(&message)) last = std::get<wire::Ballot>(message);
    };
    s.Claim(kStub, Term{9}, {kA});
    s.Announce({.term = old, .head = head}, {kA});
    EXPECT_EQ(last->term, Term{9});
    EXPECT_EQ(last->committed, std::nullopt);
    s.Announce({.term = Term{9}, .head = head}, {kA});
    EXPECT_EQ(last->committed, head.version);
    s.on_message = nullptr;
  });
}

TEST(Healing, AStubCountsNoReportOfAnotherTerm) {
  Scenario::Run([](Scenario& s) {
    s.Bring({kA, kB, kC, kD, kStub});
    const Version version = s.Pay(kA);
    for (const NodeId slow : {kC, kD}) {
      s.disk(slow).Inject(
          {.kind = Fault::Kind::kHold, .path = "/marker", .times = Fault::kForever});
    }
    s.PayLater(kA);
    s.AwaitServing({kA, kB}, Next(version));
    s.network().SetFilter([](NodeId from, NodeId, const wire::Message*) { return from != kC; });
    s.Sleep(milliseconds(10));
    s.network().Inject(kC, kStub, wire::Encode(wire::Ballot{Term{0}, Next(version)}));
    s.Sleep(milliseconds(100));
    EXPECT_EQ(s.StubStatusOf(kStub).acknowledged, version);
  });
}

TEST(Healing, AnUnnumberedSubmissionWaitsForTheTermAfterAClosedOne) {
  Scenario::Run([](Scenario& s) {
    s.Bring({kA, kB, kC, kD, kStub});
    s.Pay(kB);
    s.network().SetFilter([](NodeId, NodeId to, const wire::Message*) { return to != kStub; });
    s.Stop(kA, Ending::kKill);
    s.Bring({kA});
    std::optional<Code> answer;
    s.replica(kB)->Submit({s.BlockAfter(nullptr, "unnumbered")->transactions}, kPatience,
                          [&](const auto& result) { answer = result.status().code(); });
    s.Sleep(milliseconds(10));
    s.Heal();
    s.Await([&] { return answer.has_value(); });
    EXPECT_EQ(answer, Code::kOk);
  });
}

TEST(Healing, EachProcessHasItsOwnBootId) {
  Scenario::Run([](Scenario& s) {
    std::set<wire::BootId> boots;
    s.on_message = [&](NodeId, NodeId, const wire::Message& message) {
      if (const auto* grant = std::get_if<wire::Grant>(&message)) boots.insert(grant->boot);
    };
    for (std::uint64_t start = 1; start <= 3; ++start) {
      s.Bring(kValidators);
      s.Claim(kStub, Term{10 * start}, {kA});
      s.Stop(kA, Ending::kClean);
    }
    s.on_message = nullptr;
    EXPECT_EQ(boots.size(), 3);
  });
}

TEST(Healing, AValidatorWhoseVoteLogIsRemovedHealsAgainUnderANewBootId) {
  Scenario::Run([](Scenario& s) {
    s.BringAll();
    s.Pay(kB);
    std::set<wire::BootId> boots;
    s.on_message = [&](NodeId from, NodeId, const wire::Message& message) {
      if (from == kA && Is<wire::Answer>(&message))
        boots.insert(std::get<wire::Answer>(message).boot);
    };
    ASSERT_OK(s.replica(kB)->ReadFresh(kPatience));
    s.Sleep(milliseconds(100));
    const Term term = s.StubStatusOf(kStub).term;
    s.oracle().Excuse(kA);
    ASSERT_OK(RemoveAll(s.disk(kA), JoinPath(kData, "votes")));
    s.Stop(kD, Ending::kKill);
    s.AwaitServing({kA}, s.Pay(kB));
    ASSERT_OK(s.replica(kB)->ReadFresh(kPatience));
    s.on_message = nullptr;
    EXPECT_EQ(boots.size(), 2);
    EXPECT_GT(s.StubStatusOf(kStub).term, term);
  });
}

TEST(BlankDisks, ThreeFoundNoSecondLedgerAndGoOnOnlyByPermits) {
  Scenario::Run([](Scenario& s) {
    s.Bring({kA, kB, kC, kD, kStub});
    const Version version = s.Pay(kA, 3);
    s.AwaitServing(kValidators, version);
    s.StopAll(Ending::kClean);
    for (const NodeId validator : {kB, kC, kD}) StartEmpty(s, validator);
    s.Start(kStub);
    ExpectToWait(s, {kB, kC, kD}, "3 of the 3 validators heard have blank disks");
    s.Start(kA);
    ExpectToWait(s, kValidators, "3 of the 4 validators heard have blank disks");
    EXPECT_EQ(s.StubStatusOf(kStub).terms_taken, 0);
    EXPECT_THAT(s.StubStatusOf(kStub).obstacle, HasSubstr("blank disks"));

    Permit(s, {kB, kC, kD}, Next(version));
    ExpectToWait(s, {kB, kC, kD}, "its permit needs version 4");
    EXPECT_TRUE(s.StatusOf(kB).blank);
    Permit(s, {kB}, version);
    s.AwaitServing({kA, kB}, version);
    ExpectToWait(s, {kC, kD}, "its permit needs version 4");
    Permit(s, {kC, kD}, version);
    s.AwaitServing(kValidators, version);
    EXPECT_EQ(s.Pay(kC), Next(version));
  });
}

TEST(BlankDisks, APermitIsGoneOnceItIsUsedOrNeedless) {
  Scenario::Run([](Scenario& s) {
    s.Bring(kValidators);
    Permit(s, {kB}, Version{0});
    s.Sleep(seconds(3));
    s.StopAll(Ending::kPowerCut);
    for (const NodeId validator : {kA, kB, kC}) {
      s.oracle().NoteLoss(validator);
      ASSERT_OK(RemoveAll(s.disk(validator), JoinPath(kData, "votes")));
    }
    for (const NodeId validator : kValidators) s.Start(validator);
    ExpectToWait(s, kValidators, "3 of the 4 validators heard have blank disks");
  });
}

TEST(BlankDisks, TheMarkOutlastsARestart) {
  Scenario::Run([](Scenario& s) {
    for (const NodeId validator : {kB, kC, kD}) StartEmpty(s, validator);
    s.Sleep(seconds(2));
    s.StopAll(Ending::kClean);
    s.StartAll();
    ExpectToWait(s, kValidators, "3 of the 4 validators heard have blank disks");
    EXPECT_EQ(s.StatusOf(kFollower).state, ReplicaState::kStarting);
  });
}

TEST(BlankDisks, APermitMayNameAVersionThatOnlyAFollowerHolds) {
  Scenario::Run([](Scenario& s) {
    s.BringAll();
    const Version version = s.Pay(kA, 3);
    s.AwaitServing(s.replicas(), version);
    s.StopAll(Ending::kClean);
    for (const NodeId validator : kValidators) StartEmpty(s, validator);
    s.StartAll();
    s.Sleep(seconds(1));
    Permit(s, kValidators, version);
    s.AwaitServing(s.replicas(), version);
    EXPECT_EQ(s.Pay(kB), Next(version));
  });
}

}  // namespace
}  // namespace tallyfold::sim
