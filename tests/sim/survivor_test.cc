// Going on from a node that stopped partway through a catch-up (A11).

#include "sim/revival.h"

namespace tallyfold::sim {
namespace {

using std::chrono::seconds;
using Ending = Cluster::Ending;

const std::vector<NodeId> kValidators = {kA, kB, kC, kD};
constexpr Version kOld{3};

replica::Permit GoingBackTo(Version version, Term era = kSecondEra) {
  return {.version = version, .term = era, .goes_back = true};
}

// Leaves everyone stopped, with images of version 3. The survivor has committed at least `least` of
// the 300 versions that the others hold. Returns how many.
Version StopPartway(Scenario& s, NodeId survivor, Version least) {
  s.BringAll();
  s.AwaitServing(s.replicas(), s.Pay(kA, Number(kOld)));
  s.StopAll(Ending::kClean);
  for (const NodeId member : s.replicas()) s.SaveImage(member);
  s.BringAll();
  // Only a catch-up's first batches are small, so only there can it surely be stopped short.
  const Version before = Previous(least);
  if (before > kOld) s.AwaitServing({survivor}, s.Pay(kA, Number(before) - Number(kOld)));
  s.Stop(survivor, Ending::kClean);
  const Version last = s.Pay(kA, 300 - Number(before));
  s.Start(survivor);
  while (s.CommittedAt(survivor) < least) s.Sleep(std::chrono::microseconds(100));
  s.Stop(survivor, Ending::kClean);
  s.StopAll(Ending::kClean);
  s.Start(survivor);
  s.Sleep(seconds(1));
  const Version held = s.CommittedAt(survivor);
  EXPECT_LT(held, last);
  EXPECT_EQ(s.StatusOf(survivor).certified, last);
  s.Stop(survivor, Ending::kClean);
  return held;
}

// The version after the survivor's is the stub's empty block.
void ExpectToGoOn(Scenario& s, const std::vector<NodeId>& members, Version held) {
  s.AwaitServing(members, Next(held));
  s.AwaitServing(members, Write(s, kA));
  s.StopAll(Ending::kPowerCut);
  s.Start(kStub);
  s.Bring(members);
  EXPECT_EQ(Number(Write(s, kB)), Number(held) + 3);
  for (const NodeId member : members) {
    s.oracle().CheckCommitted(member, *s.StatusOf(member).committed);
  }
}

void SleepUpTo(Scenario& s, std::chrono::microseconds most) {
  s.Sleep(std::chrono::microseconds(s.runtime().Random() % most.count()));
}

class Survivor : public testing::TestWithParam<std::uint64_t> {
 protected:
  static bool Has(int bit) { return (GetParam() >> bit & 1U) != 0; }
};
INSTANTIATE_TEST_SUITE_P(Partway, Survivor, testing::Range<std::uint64_t>(0, 16));

// The others replay from the genesis or from old images, or take a snapshot. Each permit has its
// own era, and they are given to stopped validators or to running ones.
TEST_P(Survivor, IsEnoughToGoOnFrom) {
  const auto body = [](Scenario& s) {
    const NodeId survivor = Has(0) ? kD : kFollower;
    const Version held = StopPartway(s, survivor, Version{Has(1) ? 70U : 4U});
    for (const NodeId member : s.replicas()) {
      if (member == survivor) continue;
      Has(2) ? s.RestoreImage(member) : Empty(s, {member});
    }
    s.oracle().GiveUpAbove(held, {});
    // Until there is a fence, stubs repeat the old certificate, which the oracle takes as a return.
    s.on_message = [&s, held](NodeId /*from*/, NodeId /*to*/, const wire::Message& message) {
      const auto* const bulletin = std::get_if<wire::Bulletin>(&message);
      if (bulletin != nullptr && bulletin->certificate && bulletin->certified == Version{300}) {
        s.oracle().GiveUpAbove(held, {});
      }
    };
    if (Has(3)) s.StartAll();
    Term era{};
    for (const NodeId validator : kValidators) {
      s.Sleep(seconds(3));
      era = NextEra(era);
      GivePermits(s, {validator}, GoingBackTo(held, era));
    }
    if (!Has(3)) s.StartAll();
    ExpectToGoOn(s, s.replicas(), held);
  };
  Scenario::Run(body, GetParam() + 1);
}

// Power fails at any moment of going back, and a holder of what was given up returns afterwards.
TEST_P(Survivor, GoesOnThroughPowerCuts) {
  const auto body = [](Scenario& s) {
    const NodeId survivor = Has(0) ? kB : kFollower;
    const Version held = StopPartway(s, survivor, Version{Has(1) ? 70U : 4U});
    for (const NodeId member : {kA, kB, kC, kFollower}) {
      if (member == survivor) continue;
      Has(2) ? s.RestoreImage(member) : Empty(s, {member});
    }
    s.oracle().GiveUpAbove(held, {kD});
    Term era{};
    for (const NodeId validator : {kA, kB, kC}) {
      if (Has(3) || era == Term{0}) era = NextEra(era);
      GivePermits(s, {validator}, GoingBackTo(held, era));
    }
    const std::vector<NodeId> members = {kA, kB, kC, kFollower};
    for (const NodeId member : members) s.Start(member);
    s.Start(kStub);
    const auto has_gone_on = [&](NodeId member) { return s.CommittedAt(member) > held; };
    for (int cuts = 0; cuts < 200 && !std::ranges::all_of(members, has_gone_on); ++cuts) {
      SleepUpTo(s, std::chrono::milliseconds(cuts % 3 == 0 ? 1'500 : 30));
      const NodeId victim = cuts % 5 == 4 ? kStub : members[s.runtime().Random() % members.size()];
      s.Stop(victim, Ending::kPowerCut);
      s.Start(victim);
    }
    // The cuts may have left no time to go on. Until it has, nothing tells the follower of a fence.
    s.network().SetFilter([&](NodeId from, NodeId to, const wire::Message* /*message*/) {
      return std::minmax(from, to) != std::minmax(kD, kFollower);
    });
    s.Start(kD);
    s.Await([&] { return has_gone_on(kFollower); });
    s.Heal();
    AwaitContradiction(s, kD);
    ExpectToGoOn(s, members, held);
  };
  Scenario::Run(body, GetParam() + 1);
}

// The last permit's era is later than the one that the others go on in.
TEST_P(Survivor, ALatePermitGivesUpNothingNew) {
  const auto body = [](Scenario& s) {
    const Version held = StopPartway(s, kFollower, Version{4});
    Empty(s, kValidators);
    s.oracle().GiveUpAbove(held, {});
    GivePermits(s, {kA, kB, kC}, GoingBackTo(held));
    GivePermits(s, {kD}, GoingBackTo(held, NextEra(kSecondEra)));
    for (const NodeId member : {kA, kB, kC, kFollower, kStub}) s.Start(member);
    s.Await([&] { return s.StatusOf(kA).fence.version == held; });
    SleepUpTo(s, std::chrono::milliseconds(Has(0) ? 100 : 1'500));
    s.Start(kD);
    ExpectToGoOn(s, s.replicas(), held);
  };
  Scenario::Run(body, GetParam() + 1);
}

TEST(Partway, AHolderOfWhatWasGivenUpHaltsAlone) {
  Scenario::Run([](Scenario& s) {
    const Version held = StopPartway(s, kFollower, Version{4});
    const std::vector<NodeId> emptied = {kA, kB, kC};
    Empty(s, emptied);
    s.oracle().GiveUpAbove(held, {kD});
    GivePermits(s, emptied, GoingBackTo(held));
    for (const NodeId member : {kA, kB, kC, kFollower}) s.Start(member);
    s.Sleep(seconds(10));  // With no stub, the fence is all that has changed.
    s.Start(kD);
    AwaitContradiction(s, kD);
    s.Start(kStub);
    ExpectToGoOn(s, {kA, kB, kC, kFollower}, held);
  });
}

// The survivor finishes its catch-up from that holder, and then nobody offers the permits' version.
TEST(Partway, NewPermitsWithdrawGoingBackOnceAHolderHasReturned) {
  Scenario::Run([](Scenario& s) {
    const Version held = StopPartway(s, kFollower, Version{4});
    const std::vector<NodeId> emptied = {kA, kB, kC};
    Empty(s, emptied);
    GivePermits(s, emptied, GoingBackTo(held));
    s.StartAll();
    s.Sleep(seconds(10));
    EXPECT_EQ(s.CommittedAt(kFollower), Version{300});
    EXPECT_EQ(s.CommittedAt(kA), Version{0});
    GivePermits(s, emptied, {Version{300}, NextEra(kSecondEra)});
    s.AwaitServing(s.replicas(), Version{300});
  });
}

// Its certificate is of the same version as the survivor's, so the new fence does not void it.
TEST(Partway, AHistoryThatWasGivenUpEarlierIsNotTakenForTheSurvivors) {
  const auto body = [](Scenario& s) {
    const NodeId stale = s.genesis().Follower(1);
    const std::vector<NodeId> revived = {kA, kB, kC, kD, kFollower};
    PutBack(s, revived, kOld, Version{5});
    s.oracle().GiveUpAbove(kOld, {});
    RemoveVoteLogs(s, kValidators);
    GivePermits(s, kValidators, {kOld, kSecondEra});
    s.Start(kStub);
    s.Bring(revived);
    Write(s, kA);
    s.AwaitServing(revived, Write(s, kA));
    const Fence earlier = s.StatusOf(kA).fence;
    s.StopAll(Ending::kClean);

    Empty(s, kValidators);
    GivePermits(
        s, kValidators,
        {.version = Version{5}, .term = NextEra(kSecondEra), .fence = earlier, .goes_back = true});
    for (const NodeId member : {kA, kB, kC, kD, kStub, stale}) s.Start(member);
    s.Sleep(seconds(10));
    EXPECT_EQ(s.CommittedAt(kA), Version{0});
    s.Bring({kFollower});
    s.AwaitServing(revived, Write(s, kFollower));
  };
  Scenario::Run({.stubs = 2, .followers = 2}, body);
}

TEST(Partway, AnOrdinaryPermitGivesNothingUp) {
  Scenario::Run([](Scenario& s) {
    const Version held = StopPartway(s, kFollower, Version{4});
    const std::vector<NodeId> emptied = {kA, kB, kC};
    Empty(s, emptied);
    GivePermits(s, emptied, {held, kSecondEra});
    for (const NodeId member : {kA, kB, kC, kStub, kFollower}) s.Start(member);
    s.Sleep(seconds(10));
    s.Start(kD);
    s.AwaitServing(s.replicas(), Version{300});
  });
}

TEST(Partway, OneValidatorThatGoesBackFollowsAQuorumThatHoldsMore) {
  Scenario::Run([](Scenario& s) {
    GivePermits(s, {kD}, GoingBackTo(StopPartway(s, kD, Version{4})));
    s.BringAll();
    s.AwaitServing(s.replicas(), Version{300});
    EXPECT_EQ(Write(s, kD), Version{301});
  });
}

TEST(Partway, AValidatorThatHasCommittedMoreIgnoresALatePermit) {
  Scenario::Run([](Scenario& s) {
    s.BringAll();
    s.AwaitServing(s.replicas(), s.Pay(kA, 5));
    GivePermits(s, kValidators, GoingBackTo(kOld));
    s.Sleep(seconds(5));
    s.AwaitServing(s.replicas(), s.Pay(kA));
    EXPECT_EQ(s.CommittedAt(kA), Version{6});
  });
}

}  // namespace
}  // namespace tallyfold::sim
