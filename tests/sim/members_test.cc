// Changing the validators while the ledger runs (M1 to M8).

#include <gmock/gmock.h>

#include "protocol/window.h"
#include "sim/changes.h"
#include "sim/clients.h"
#include "sim/revival.h"

namespace tallyfold::sim {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;
using Ending = Cluster::Ending;

std::string RefusalOf(Scenario& s, const Submission& change) {
  const Version before = s.oracle().certified();
  const Result<Acknowledgement> answer = s.replica(kA)->Submit(change, kPatience);
  EXPECT_TRUE(HasCode(answer, Code::kInvalid));
  EXPECT_EQ(s.oracle().certified(), before);
  return answer.status().message();
}

TEST(Members, AllFoundersAreReplacedInTurnUnderLoad) {
  RunWithNewcomers(4, [](Scenario& s) {
    s.BringAll();
    Clients clients(s, 1, 60ms);
    std::vector list = {kA, kB, kC, kD};
    for (const NodeId newcomer : {kE, kF, kG, kH}) {
      const NodeId leaver = list.front();
      list.erase(list.begin());
      list.push_back(newcomer);
      const Version change = Change(s, leaver, list);
      s.Stop(leaver, Cluster::Ending::kPowerCut);
      s.AwaitServing(list, Version{Number(change) + 3});
      EXPECT_TRUE(s.StatusOf(newcomer).validates);
    }
    clients.Stop();
    EXPECT_GT(clients.acknowledged(), 10U);
    EXPECT_GT(clients.reads(), 0U);

    s.StopAll(Cluster::Ending::kPowerCut);
    s.Bring({kE, kF, kH, kStandby});
    s.Pay(kE);
    EXPECT_EQ(s.StatusOf(kE).epoch, Epoch{4});
  });
}

TEST(Members, TheListShrinksToOneAndGrowsAgain) {
  RunWithNewcomers(1, [](Scenario& s) {
    s.BringAll();
    for (const std::vector<NodeId>& list : {std::vector{kC}, {kE, kC, kA}, {kA, kB, kC, kD, kE}}) {
      Change(s, kA, list);
      AwaitHealed(s, list, s.chain().epoch());
      s.AwaitServing(s.replicas(), s.Pay(kD));
    }
  });
}

// Nothing makes an unnumbered transaction safe to send again, so none may be left in doubt.
TEST(Members, ClientsOnlyWait) {
  RunWithNewcomers(1, [](Scenario& s) {
    s.network().SetWeather({.delay = 5ms});
    s.BringAll();
    s.AwaitServing(s.replicas(), s.Pay(kA));
    s.replica(kD)->Submit(s.ChangeTo({kA, kB, kC, kE}), kPatience, [](const auto&) {});
    std::size_t waiting = 0;
    const auto expect_ok = [&waiting](const auto& answer) {
      EXPECT_OK(answer);
      --waiting;
    };
    std::vector<ByteList> sent;
    while (sent.size() < 60) {
      const NodeId at = s.replicas()[sent.size() % s.replicas().size()];
      sent.push_back(s.BlockAfter(nullptr, std::to_string(sent.size()))->transactions);
      waiting += 2;
      s.replica(at)->Submit({sent.back()}, kPatience, expect_ok);
      s.replica(at)->FreshVersion(kPatience, expect_ok);
      s.Sleep(3ms);
    }
    EXPECT_EQ(s.chain().epoch(), Epoch{1});
    s.Await([&] { return waiting == 0; });
    s.StopAll(Ending::kKill);
    for (const ByteList& one : sent) s.oracle().CheckOrderedAtMostOnce(one[0]);
  });
}

TEST(Members, ARetryGetsTheFirstReceiptInAnyLaterEpoch) {
  RunWithNewcomers(1, [](Scenario& s) {
    s.BringAll();
    const Submission change = s.ChangeTo({kA, kB, kC, kD, kE});
    const Submission rival = s.ChangeTo({kA, kB, kC});
    const Version version = Change(s, kA, {kA, kB, kC, kD, kE});
    const Version last = Change(s, kA, {kA, kB, kC, kD});
    const Result<Acknowledgement> again = s.replica(kB)->Submit(change, kPatience);
    ASSERT_OK(again);
    s.oracle().CheckAcknowledged(change, *again);
    EXPECT_EQ(again->version, version);
    EXPECT_EQ(s.oracle().certified(), last);
    EXPECT_THAT(RefusalOf(s, rival), HasSubstr("epoch"));
  });
}

TEST(Members, AChangeThatCouldNotGoOnIsRefusedWithTheReason) {
  RunWithNewcomers(2, [](Scenario& s) {
    s.Bring({kA, kB, kC, kF, kStub});
    const std::string e = ToHex(Cluster::KeyOf(kE).public_key().view());
    EXPECT_THAT(RefusalOf(s, s.ChangeTo({kA, kB, kC, kD, kE})),
                HasSubstr("3 of its 5 validators are ready, and it needs 4. For one, " + e +
                          " does not answer"));
    EXPECT_THAT(RefusalOf(s, s.ChangeTo({kA, kB, kD, kF})), HasSubstr("only 2 of the change's 4"));

    s.network().SetFilter(
        [](NodeId from, NodeId to, const wire::Message*) { return to != kE || from == kStub; });
    s.Start(kE);
    EXPECT_THAT(RefusalOf(s, s.ChangeTo({kA, kE})), HasSubstr(e + " has not caught up"));

    // E never heals, so it would be the only validator and blank, or one of two blank ones.
    Change(s, kA, {kA, kB, kC, kE});
    EXPECT_THAT(RefusalOf(s, s.ChangeTo({kE})), HasSubstr("no live, caught-up quorum"));
    EXPECT_THAT(RefusalOf(s, s.ChangeTo({kA, kB, kE, kF})), HasSubstr("only 2 of the change's 4"));
    s.Pay(kA);
  });
}

// The test plays the stub, since none would order these.
TEST(Members, AnInvalidChangeEndsNothingAndNobodyVotesAboveAValidOne) {
  RunWithNewcomers(0, [](Scenario& s) {
    const std::vector all = s.replicas();
    s.Bring(all);
    SignedChange unsigned_change = *DecodeChange(s.ChangeTo({kA}).transactions[0]);
    unsigned_change.signatures.resize(2);
    ByteList transactions;
    transactions.Add(EncodeChange(unsigned_change));
    const BlockPointer invalid = MakeBlock(Version{1}, {}, transactions);
    const BlockPointer valid = MakeBlock(Version{2}, invalid->hash, s.ChangeTo({kA}).transactions);
    const BlockPointer above = s.BlockAfter(valid, "above");
    s.Claim(kStub, Term{1}, all);
    s.Order(Term{1}, invalid, all);
    s.Announce({.term = Term{1},
                .head = wire::IdOf(*invalid),
                .certificate = s.VotesFor(invalid, Term{1})},
               all);
    s.AwaitServing(all, Version{1});
    s.Order(Term{1}, valid, all);
    s.Order(Term{1}, above, all);
    EXPECT_EQ(s.VotesFor(valid, Term{1}).votes.size(), 4U);
    EXPECT_EQ(s.VotesFor(above, Term{1}).votes.size(), 0U);
  });
}

TEST(Members, ANodeThatLacksTheNewRulesHaltsAsNeedingAnUpgrade) {
  RunWithNewcomers(0, [](Scenario& s) {
    const std::vector all = s.replicas();
    s.Bring(all);
    SignedChange change{{Epoch{1}, s.genesis().validators, {kNewestRules + 1}}};
    for (const NodeId signer : all)
      SignChange(s.genesis().Founders(), Cluster::KeyOf(signer), change);
    ByteList transactions;
    transactions.Add(EncodeChange(change));
    const BlockPointer block = MakeBlock(Version{1}, {}, transactions);
    s.Claim(kStub, Term{1}, all);
    s.Order(Term{1}, block, all);
    s.Announce(
        {.term = Term{1}, .head = wire::IdOf(*block), .certificate = s.VotesFor(block, Term{1})},
        all);
    for (const NodeId node : all) s.AwaitState(node, ReplicaState::kHalted);

    s.Stop(kA, Ending::kPowerCut);
    EXPECT_FALSE(*ReadHaltRecord(s.files(kA), kData)) << "an upgrade must be all that it takes";
    s.Start(kA);
    s.AwaitState(kA, ReplicaState::kHalted);
    EXPECT_EQ(s.StatusOf(kA).halt.value_or(HaltRecord{}).reason, HaltReason::kNeedsUpgrade);
  });
}

TEST(Members, SleepersAndEmptyNodesFollowTheHandoversFromTheGenesis) {
  RunWithNewcomers(4, [](Scenario& s) {
    s.Bring({kA, kB, kC, kD, kE, kF, kG, kStub});
    s.AwaitServing({kA, kG}, s.Pay(kB));
    s.Stop(kA, Ending::kPowerCut);
    s.Isolate({kG});
    for (const std::vector<NodeId>& list :
         {std::vector{kA, kB, kC, kD, kE}, {kF, kE, kD, kC, kA}, {kF, kA, kD, kE}}) {
      Change(s, kD, list);
      s.Pay(kD, kWindowVersions / 2);
    }
    s.Heal();
    for (const NodeId gone : {kB, kC, kStub}) s.Stop(gone, Ending::kKill);
    s.Bring({kA, kH, kStandby});
    EXPECT_EQ(s.StatusOf(kH).counters.snapshot_syncs, 1U);

    s.Stop(kE, Ending::kKill);
    s.Wipe(kE);
    s.Bring({kE});
    s.Stop(kD, Ending::kKill);
    s.AwaitServing({kA, kE, kF, kG, kH}, s.Pay(kH));
  });
}

TEST(Members, OneClosingIsEnoughForValidatorsThatCannotHeal) {
  for (const bool closer_is_emptied : {false, true}) {
    RunWithNewcomers(1, [&](Scenario& s) {
      s.BringAll();
      s.Pay(kA);
      const Header change = CloseOnly(s, {kA}, {kA, kB, kC, kE});
      s.StopAll(Ending::kPowerCut);
      s.Heal();
      if (closer_is_emptied) s.Wipe(kA);
      s.Bring({kA, kB, kC, kE});
      EXPECT_EQ(s.chain().floor(), change.version);
      s.Start(kStub);
      s.Pay(kE);
    });
  }
}

TEST(Members, AnEmptyValidatorFetchesTheChangeOnceTheEpochCanOnlyEnd) {
  RunWithNewcomers(0, [](Scenario& s) {
    s.BringAll();
    s.Pay(kA, kWindowVersions);
    CloseOnly(s, {kA, kB}, {kA, kB});
    for (const NodeId validator : {kC, kD}) s.Stop(validator, Ending::kPowerCut);
    s.Heal();
    s.Wipe(kD);
    s.Bring({kD});
    s.Pay(kD);
  });
}

// A goes on alone. B and C come back from before the change, to D, which never heard of it.
TEST(Members, ClosersGiveNoStaleReadWhateverTheirDisksHold) {
  for (const bool hear_handover : {false, true}) {
    RunWithNewcomers(0, [&](Scenario& s) {
      s.BringAll();
      s.AwaitServing(s.replicas(), s.Pay(kA));
      s.StopAll(Ending::kClean);
      for (const NodeId closer : {kB, kC}) s.SaveImage(closer);
      s.BringAll();
      s.network().SetFilter([&](NodeId from, NodeId to, const wire::Message* message) {
        if (from == kD || to == kD || to == kStandby) return false;
        return hear_handover || (to != kB && to != kC) ||
               !(Is<wire::Closing>(message) || Is<wire::Handovers>(message));
      });
      Change(s, kA, {kA});
      s.Pay(kA);
      for (const NodeId closer : {kB, kC}) {
        s.Stop(closer, Ending::kPowerCut);
        s.RestoreImage(closer, Cluster::Image::kDataOnly);
      }
      s.Partition({kA, kStub});
      for (const NodeId closer : {kB, kC}) s.Start(closer);
      s.Sleep(5s);
      EXPECT_FALSE(s.StatusOf(kB).healed);
      EXPECT_FALSE(s.replica(kD)->ReadFresh(2s).ok());
      s.Heal();
      s.AwaitServing(s.replicas(), s.Pay(kA));
    });
  }
}

TEST(Members, ANewcomerThatRunsWithoutItsKeyTakesNoPartAndSaysWhy) {
  ClusterOptions options{.stubs = 2, .followers = 1, .members_change = true};
  options.adjust_replica = [](ReplicaOptions& replica) {
    if (replica.self == kE) replica.key.reset();
  };
  Scenario::Run(options, [](Scenario& s) {
    s.BringAll();
    Change(s, kA, s.replicas());
    s.AwaitState(kE, ReplicaState::kStarting);
    EXPECT_THAT(s.StatusOf(kE).reason, HasSubstr("keys.signing_key"));
    s.on_message = [](NodeId from, NodeId, const wire::Message& message) {
      EXPECT_FALSE(from == kE && Is<wire::Closing>(&message));
    };
    Change(s, kA, {kA, kB, kC, kD});
    s.AwaitServing({kE}, s.Pay(kA));
  });
}

TEST(Members, RemovedValidatorsSupplyTheChange) {
  RunWithNewcomers(0, [](Scenario& s) {
    s.BringAll();
    s.network().SetFilter([](NodeId, NodeId to, const wire::Message* message) {
      return to != kA || Is<wire::Muster>(message);
    });
    s.replica(kB)->Submit(s.ChangeTo({kA}), kPatience, [](const auto&) {});
    s.Await([&] { return s.StatusOf(kB).epoch == Epoch{1}; });
    s.Sleep(1s);
    EXPECT_LT(s.StatusOf(kB).acknowledged, s.chain().floor());
    s.StopAll(Ending::kPowerCut);
    s.Heal();
    s.BringAll();
    s.Pay(kA);
  });
}

// Only D has granted this term, so the new epoch's terms stay below it.
TEST(Members, ARemovedValidatorForgetsItsTerm) {
  RunWithNewcomers(0, [](Scenario& s) {
    s.Bring({kA, kB, kC, kD, kStub});
    s.network().SetFilter([](NodeId from, NodeId, const wire::Message*) { return from != kD; });
    s.Claim(kStandby, Term{50}, {kD});
    Change(s, kA, {kA, kB, kC});
    s.Heal();
    s.AwaitServing({kD}, s.Pay(kA));
    s.Pay(kD);
  });
}

TEST(Members, ARemovedValidatorForgetsItsVoteLogsFailure) {
  RunWithNewcomers(0, [](Scenario& s) {
    s.BringAll();
    s.disk(kD).Inject({.path = "/votes", .times = Fault::kForever, .error = Code::kDiskFull});
    s.Pay(kA);
    s.AwaitState(kD, ReplicaState::kDiskFull);
    Change(s, kA, {kA, kB, kC});
    s.AwaitServing({kD}, s.Pay(kA));
  });
}

TEST(Members, NoClosingIsSentThatThePinDoesNotHold) {
  RunWithNewcomers(0, [](Scenario& s) {
    s.Bring({kA, kB, kC, kStub});
    s.Pay(kA);
    const Fault unwritable{.path = "/keys", .times = Fault::kForever};
    s.disk(kC).Inject(unwritable);
    s.PayLater(kA);
    s.Await([&] { return s.StatusOf(kC).pin_failing; });
    EXPECT_THAT(RefusalOf(s, s.ChangeTo({kA, kC})), HasSubstr("cannot write its pin"));
    s.disk(kC).ClearFaults();
    s.Await([&] { return !s.StatusOf(kC).pin_failing; });

    s.disk(kC).Inject(unwritable);
    s.replica(kA)->Submit(s.ChangeTo({kA, kB}), kPatience, [](const auto&) {});
    s.Await([&] { return s.StatusOf(kA).closed && s.StatusOf(kC).pin_failing; });
    s.Sleep(3s);
    EXPECT_EQ(s.chain().epoch(), Epoch{0});
    s.disk(kC).ClearFaults();
    AwaitHealed(s, {kA, kB}, Epoch{1});
  });
}

}  // namespace
}  // namespace tallyfold::sim
