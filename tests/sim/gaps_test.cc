// The schedules of tests/faults/README.md that concern votes, terms and agreement.

#include "sim/scenario.h"

namespace tallyfold::sim {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;
using Ending = Cluster::Ending;

const std::vector<NodeId> kValidators = {kA, kB, kC, kD};

// Orders a payment, and lets only `hearer` learn its certificate. The stub dies there.
Version CertifyOnlyTo(Scenario& s, NodeId hearer) {
  const Version version = Next(s.Pay(kA));
  s.AwaitServing(s.replicas(), Previous(version));
  std::optional<wire::Bulletin> certified;
  s.on_message = [&](NodeId, NodeId, const wire::Message& message) {
    const auto* bulletin = std::get_if<wire::Bulletin>(&message);
    if (bulletin != nullptr && bulletin->certificate && !certified) certified = *bulletin;
  };
  s.network().SetFilter([&](NodeId from, NodeId, const wire::Message* message) {
    return !certified || (from != kStub && from != hearer && !Is<wire::Supply>(message));
  });
  s.PayLater(kA);
  s.Await([&] { return certified.has_value(); });
  s.on_message = nullptr;
  s.Stop(kStub, Ending::kKill);
  s.Isolate({hearer});
  s.Announce(*certified, {hearer});
  s.AwaitServing({hearer}, version);
  for (const NodeId other : s.replicas()) {
    EXPECT_EQ(s.CommittedAt(other), other == hearer ? version : Previous(version));
  }
  return version;
}

bool IsPromise(const wire::Message& message, CommitPoint& reported) {
  if (const auto* grant = std::get_if<wire::Grant>(&message)) return grant->granted;
  const auto* ballot = std::get_if<wire::Ballot>(&message);
  if (ballot == nullptr) return false;
  return std::exchange(reported, std::max(reported, ballot->committed)) < ballot->committed ||
         !ballot->votes.empty();
}

// Returns false once the run makes fewer than `count` promises.
bool CutPowerAfterPromise(std::size_t count, bool wiped) {
  bool was_cut = false;
  Scenario::Run(
      [&](Scenario& s) {
        if (wiped) {
          s.BringAll();
          s.Pay(kB, 2);
          s.Stop(kA, Ending::kPowerCut);
          s.Wipe(kA);
        }
        CommitPoint reported;
        std::size_t promises = 0;
        s.on_message = [&](NodeId from, NodeId, const wire::Message& message) {
          if (from != kA || was_cut || !IsPromise(message, reported) || ++promises < count) return;
          was_cut = true;
          s.CutPower(kA);
        };
        s.StartAll();
        s.Await([&] { return s.Serve({kB, kC, kD}) && (was_cut || s.Serve({kA})); });
        const Version last = s.Pay(kB, 5);
        s.Sleep(milliseconds(300));
        s.on_message = nullptr;

        // Stopping shows the vote log to the oracle. The marker is checked with no peer to help.
        s.Stop(kA, Ending::kPowerCut);
        s.Isolate({kA});
        s.Start(kA);
        ASSERT_OK(s.replica(kA)->WaitUntilOpen());
        EXPECT_GE(s.CommittedAt(kA), reported.value_or(Version{0}));
        s.Heal();
        s.AwaitServing(s.replicas(), last);
      },
      count);
  return was_cut;
}

class Gap05 : public testing::TestWithParam<bool> {};
INSTANTIATE_TEST_SUITE_P(Agreement, Gap05, testing::Bool(), [](const auto& wiped) {
  return wiped.param ? "AfterAWipe" : "FromFirstBoot";
});

TEST_P(Gap05, Gap05_NoVoteOrReplyLeavesBeforeItsRecordIsDurable) {
  std::size_t count = 1;
  while (CutPowerAfterPromise(count, GetParam()) && !HasFailure()) ++count;
  EXPECT_GT(count, 8);
}

TEST(Agreement, Gap05_AnAcknowledgementSurvivesAPowerCutEverywhere) {
  for (std::uint64_t seed = 1; seed <= 6; ++seed) {
    Scenario::Run(
        [&](Scenario& s) {
          s.BringAll();
          const Version version = s.Pay(seed % 2 == 0 ? kA : kFollower, seed);
          s.StopAll(Ending::kPowerCut);
          s.Wipe(kA);
          s.Bring({kA, kB, kC, kD});
          for (const NodeId node : kValidators) EXPECT_GE(s.CommittedAt(node), version);
        },
        seed);
  }
}

void ExpectHalted(Scenario& s, NodeId node, HaltReason reason, Version committed) {
  s.AwaitState(node, ReplicaState::kHalted);
  const ReplicaStatus status = s.StatusOf(node);
  ASSERT_TRUE(status.halt);
  EXPECT_EQ(status.halt->reason, reason);
  EXPECT_EQ(status.halt->own->block, status.halt->others->header.block);
  EXPECT_NE(status.halt->own->state_root, status.halt->others->header.state_root);
  EXPECT_EQ(s.CommittedAt(node), committed);
  EXPECT_TRUE(HasCode(s.replica(node)->ReadAt(committed), Code::kHalted));
  EXPECT_TRUE(HasCode(s.replica(node)->ReadFresh(seconds(1)), Code::kHalted));
}

TEST(Agreement, Gap35_AReplicaThatExecutesWronglyHaltsAndStaysHalted) {
  for (const NodeId wrong : {kD, kFollower}) {
    Scenario::Run([&](Scenario& s) {
      s.BringAll();
      const Version good = s.Pay(kA);
      s.AwaitServing({wrong}, good);
      s.SetWrongExecution(wrong, true);
      s.Pay(kA);
      ExpectHalted(s, wrong, HaltReason::kRootMismatch, good);

      s.SetWrongExecution(wrong, false);
      s.Sleep(milliseconds(100));
      s.Stop(wrong, Ending::kPowerCut);
      s.Start(wrong);
      const Version last = s.Pay(kA, 3);
      ExpectHalted(s, wrong, HaltReason::kRootMismatch, good);
      EXPECT_EQ(s.StatusOf(wrong).counters.votes_cast, 0);

      // Clearing the halt only earns a fresh comparison.
      s.SetWrongExecution(wrong, true);
      ASSERT_OK(s.replica(wrong)->ClearHalt());
      s.Sleep(seconds(1));
      ExpectHalted(s, wrong, HaltReason::kRootMismatch, good);
      s.SetWrongExecution(wrong, false);
      ASSERT_OK(s.replica(wrong)->ClearHalt());
      s.AwaitServing({wrong}, last);
    });
  }
}

TEST(Agreement, Gap35_WithNoCertificateNothingCommits) {
  Scenario::Run([](Scenario& s) {
    s.Bring({kA, kB, kC, kD});
    s.SetWrongExecution(kD, true);
    const BlockPointer block = MakeBlock(Version{1}, {}, s.NextPayment().transactions);
    s.Order(Term{1}, block, kValidators);
    s.Sleep(seconds(5));
    s.Stop(kD, Ending::kKill);
    s.Bring({kD});
    for (const NodeId node : kValidators) EXPECT_EQ(s.CommittedAt(node), Version{0});

    s.Start(kStub);
    s.AwaitServing({kA, kB, kC}, Version{1});
    ExpectHalted(s, kD, HaltReason::kRootMismatch, Version{0});
  });
}

TEST(Agreement, Gap35_InAPartitionTheVotesOfMoreThanAThirdHaltIt) {
  Scenario::Run([](Scenario& s) {
    s.BringAll();
    const Version good = s.Pay(kA);
    s.AwaitServing(s.replicas(), good);
    s.SetWrongExecution(kD, true);
    s.Isolate({kC});
    s.PayLater(kA);
    ExpectHalted(s, kD, HaltReason::kOutvoted, good);
    s.Sleep(seconds(3));
    EXPECT_EQ(s.oracle().certified(), good);
    s.Heal();
    s.AwaitServing({kA, kB, kC, kFollower}, Next(good));
  });
}

TEST(Agreement, Gap36_ABlockThatOnlyAFollowerCommittedIsOrderedAgain) {
  Scenario::Run([](Scenario& s) {
    s.Bring({kA, kB, kC, kD, kStub, kFollower});
    const Version version = CertifyOnlyTo(s, kFollower);
    const Header header = *s.StatusOf(kFollower).committed;
    s.StopAll(Ending::kPowerCut);
    s.Heal();

    s.Bring({kA, kB, kC, kD, kStandby});
    s.AwaitServing(kValidators, version);
    EXPECT_EQ(*s.StatusOf(kA).committed, header);
    s.Start(kFollower);
    s.AwaitServing({kFollower}, s.Pay(kB));
  });
}

TEST(Agreement, Gap37_AVoteCarriesItsParentIntoTheSameTerm) {
  Scenario::Run([](Scenario& s) {
    s.Bring({kA, kB, kC, kD, kFollower});
    s.Isolate({kFollower});
    const BlockPointer x1 = s.BlockAfter(nullptr, "x1");
    const BlockPointer x2 = s.BlockAfter(x1, "x2");
    s.Order(Term{1}, x1, {kA});
    s.Order(Term{2}, s.BlockAfter(nullptr, "y1"), {kD});
    s.Order(Term{3}, x1, {kB, kC, kFollower});
    s.Order(Term{3}, x2, {kA, kB, kC, kFollower});
    const Certificate certificate = s.VotesFor(x2, Term{3});
    ASSERT_EQ(certificate.votes.size(), 3);
    EXPECT_EQ(s.VotesFor(x1, Term{3}).votes.size(), 3);
    s.Announce({.term = Term{3}, .head = wire::IdOf(*x2), .certificate = certificate}, {kFollower});
    s.AwaitServing({kFollower}, Version{2});

    s.Stop(kB, Ending::kPowerCut);
    s.Wipe(kB);
    s.Isolate({kC, kFollower});
    s.Bring({kB, kStandby});
    s.AwaitServing({kA, kB, kD}, Version{2});
    EXPECT_EQ(*s.StatusOf(kD).committed, certificate.header);
  });
}

TEST(Agreement, Gap38_AWipedValidatorCannotMakeAFreshReadStale) {
  Scenario::Run([](Scenario& s) {
    s.BringAll();
    s.Isolate({kD, kFollower});
    const Version version = s.Pay(kA);
    for (const NodeId stub : s.stubs()) s.Stop(stub, Ending::kKill);
    s.Stop(kA, Ending::kPowerCut);
    s.Wipe(kA);

    s.Isolate({kB, kC});
    s.Start(kA);
    ASSERT_OK(s.replica(kA)->WaitUntilOpen());
    ASSERT_LT(s.CommittedAt(kFollower), version);
    EXPECT_TRUE(HasCode(s.replica(kFollower)->ReadFresh(seconds(2)), Code::kUnavailable));

    s.Isolate({kC});
    const auto snapshot = s.replica(kFollower)->ReadFresh(kPatience);
    ASSERT_OK(snapshot);
    EXPECT_EQ((*snapshot)->header().version, version);
  });
}

TEST(Agreement, Gap39_AReplacedBlockOnlyAbortsUncommittedWork) {
  Scenario::Run([](Scenario& s) {
    s.Bring({kA, kB, kC, kD});
    const BlockPointer x = s.BlockAfter(nullptr, "x");
    s.Claim(kStub, Term{1}, kValidators);
    s.Order(Term{1}, x, {kD});
    ASSERT_EQ(s.VotesFor(x, Term{1}).votes.size(), 1);

    s.Isolate({kD});
    s.Start(kStandby);
    ASSERT_EQ(s.Pay(kA), Version{1});
    s.Heal();
    s.AwaitServing({kD}, Version{1});
    EXPECT_EQ(s.StatusOf(kD).counters.blocks_replaced, 1);
    EXPECT_OK(s.oracle().CheckSnapshot(kD, **s.replica(kD)->ReadAt(Version{1}), {"r/x"}));
  });
}

TEST(Agreement, Gap40_ATermIsNotGrantedTwiceAcrossAPowerCut) {
  Scenario::Run([](Scenario& s) {
    s.Bring({kA, kB, kC, kD});
    for (int cut = 0; cut < 12; ++cut) {
      const Term term = Next(s.StatusOf(kA).term);
      std::vector<bool> granted;
      s.on_message = [&](NodeId, NodeId, const wire::Message& message) {
        const auto* grant = std::get_if<wire::Grant>(&message);
        if (grant == nullptr) return;
        granted.push_back(grant->granted);
        if (grant->granted) s.CutPower(kA);
      };
      s.Claim(kStub, term, {kA});
      s.Stop(kA, Ending::kPowerCut);
      // Healing would raise its term, and hide a grant that its disk had lost.
      s.Isolate({kB, kC, kD});
      s.Start(kA);
      ASSERT_OK(s.replica(kA)->WaitUntilOpen());
      s.Claim(kStandby, term, {kA});
      s.on_message = nullptr;
      s.Heal();
      s.AwaitServing({kA});
      ASSERT_EQ(granted, (std::vector<bool>{true, false}));
    }
  });
}

TEST(Agreement, Gap40_CommitsResumeAfterAStandbyWinsTwoGrantsAndDies) {
  Scenario::Run([](Scenario& s) {
    s.Bring({kA, kB, kC, kD, kStub});
    s.Pay(kA);
    s.Claim(kStandby, Term{100}, {kA, kB});
    const Time began = s.runtime().Now();
    s.Pay(kC);
    EXPECT_LT(s.runtime().Now() - began, milliseconds(500));
    EXPECT_GT(s.StubStatusOf(kStub).term, Term{100});
  });
}

TEST(Agreement, Gap41_ARestoreDoesNotForgetACommit) {
  Scenario::Run([](Scenario& s) {
    s.Bring({kA, kB, kC, kD, kStub});
    s.AwaitServing({kD}, s.Pay(kA, 70));
    s.Isolate({kD});
    const Version version = s.Pay(kA);
    s.Stop(kStub, Ending::kKill);
    s.Stop(kC, Ending::kKill);
    s.Stop(kB, Ending::kPowerCut);
    s.Wipe(kB);
    ASSERT_OK(s.replica(kA)->Resync({.last_copy = true}));
    s.Await([&] { return !s.StatusOf(kA).committed; });
    s.Stop(kA, Ending::kPowerCut);

    // A quorum of a, b and d can form, and only d has a ledger to offer.
    s.Heal();
    for (const NodeId member : {kA, kB, kStandby}) s.Start(member);
    s.Await([&] { return s.StubStatusOf(kStandby).ordering; });
    EXPECT_EQ(s.StubStatusOf(kStandby).certified, version);
    EXPECT_FALSE(s.WaitFor(seconds(10), [&] { return s.Serve({kA}) || s.Serve({kB}); }));
    EXPECT_FALSE(s.StatusOf(kA).committed);
    EXPECT_TRUE(HasCode(s.replica(kD)->ReadFresh(seconds(1)), Code::kUnavailable));

    s.Start(kC);
    EXPECT_TRUE(s.WaitFor(3 * kPatience, [&] { return s.Serve(kValidators, version); }));
    EXPECT_EQ(s.Pay(kA), Next(version));
  });
}

TEST(Agreement, Gap42_AReportedCommitPointStaysWithinReach) {
  Scenario::Run([](Scenario& s) {
    s.Bring({kA, kB, kC, kD, kStub, kFollower});
    const Version version = CertifyOnlyTo(s, kA);
    for (const NodeId node : {kB, kC, kD, kFollower}) s.Stop(node, Ending::kPowerCut);

    // Each needs a's report for its quorum, and gets nothing else from it.
    s.network().SetFilter([](NodeId from, NodeId to, const wire::Message* message) {
      if (!Is<wire::Answer>(message)) return from != kA && message != nullptr;
      return from == kA || Number(from) % 3 + 1 == Number(to);
    });
    for (const NodeId node : {kB, kC, kD}) s.Start(node);
    s.Await([&] {
      return std::ranges::all_of(
          kValidators, [&](NodeId node) { return s.StatusOf(node).certified == version; });
    });
    s.Stop(kA, Ending::kPowerCut);
    s.Wipe(kA);
    s.Heal();
    s.AwaitServing({kB, kC, kD}, version);

    s.Bring({kA, kStandby});
    EXPECT_EQ(s.Pay(kA), Next(version));
  });
}

}  // namespace
}  // namespace tallyfold::sim
