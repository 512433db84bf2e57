// Histories that were given up, by permits or by going back (A11).

#include "replica/fence.h"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "disk/files.h"
#include "replica/era.h"
#include "replica/permit.h"
#include "sim/scenario.h"

namespace tallyfold::sim {
namespace {

using std::chrono::seconds;
using testing::HasSubstr;
using Ending = Cluster::Ending;

const std::string kData(kDataDirectory);
const std::vector<NodeId> kRevived = {kA, kB, kC};
constexpr Version kKept{3};

// Everyone commits up to `last` and is stopped. A, B and C are then put back to version 3.
void LoseVersionsUpTo(Scenario& s, Version last) {
  s.BringAll();
  s.AwaitServing(s.replicas(), s.Pay(kA, Number(kKept)));
  s.StopAll(Ending::kClean);
  for (const NodeId validator : kRevived) s.SaveImage(validator);
  s.BringAll();
  s.AwaitServing(s.replicas(), s.Pay(kA, Number(last) - Number(kKept)));
  s.StopAll(Ending::kClean);
  for (const NodeId validator : kRevived) s.RestoreImage(validator);
  s.oracle().GiveUpAbove(kKept, {kD});
}

void Permit(Scenario& s) {
  for (const NodeId validator : kRevived) {
    ASSERT_OK(RemoveAll(s.disk(validator), JoinPath(kData, "votes")));
    ASSERT_OK(replica::WritePermit(s.disk(validator), kData, kKept, NextEra(Term{0})));
  }
}

void GoBack(Scenario& s, NodeId member, Version version) {
  ASSERT_OK(replica::WriteFence(s.disk(member), kData, {.intended = {NextEra(Term{0}), version}}));
}

// Unnumbered, since the payer's last numbers were given up.
Version Write(Scenario& s, NodeId at) {
  const std::string key = fmt::format("new-{}", Number(s.CommittedAt(at)));
  const Result<Acknowledgement> answer =
      s.replica(at)->Submit({s.BlockAfter(nullptr, key)->transactions, s.CommittedAt(at),
                             RequestId{s.runtime().Random()}},
                            kPatience);
  EXPECT_OK(answer);
  return answer.ok() ? answer->version : Version{0};
}

void AwaitContradiction(Scenario& s, NodeId member) {
  s.Await([&] { return s.Serve({member}) || s.StatusOf(member).state == ReplicaState::kHalted; });
  EXPECT_EQ(s.StatusOf(member).state, ReplicaState::kHalted);
  EXPECT_EQ(s.StatusOf(member).halt.value_or(HaltRecord{}).reason, HaltReason::kContradicted);
}

class Returning : public testing::TestWithParam<std::uint64_t> {};
INSTANTIATE_TEST_SUITE_P(Fence, Returning, testing::Range<std::uint64_t>(1, 7));

// With odd seeds those that return are ahead of the network, and with even ones behind it.
TEST_P(Returning, MembersHaltAloneAndAResyncBringsThemBack) {
  const auto body = [](Scenario& s) {
    LoseVersionsUpTo(s, Version{GetParam() % 2 == 1 ? 80U : 5U});
    Permit(s);
    s.Bring({kA, kB, kC, kStub});
    for (int i = 0; i < 4; ++i) Write(s, kA);
    s.StopAll(Ending::kPowerCut);

    s.StartAll();
    AwaitContradiction(s, kFollower);
    AwaitContradiction(s, kD);
    for (const NodeId validator : kRevived) {
      s.Stop(validator, Ending::kKill);
      s.Bring({validator});
      s.AwaitServing(kRevived, Write(s, validator));
    }

    for (const NodeId member : {kD, kFollower}) {
      ASSERT_OK(s.replica(member)->Resync({.last_copy = true}));
    }
    s.AwaitServing(s.replicas(), s.CommittedAt(kA));
    s.Stop(kA, Ending::kKill);
    s.oracle().CheckCommitted(kD, *s.StatusOf(kD).committed);
    s.AwaitServing({kFollower}, Write(s, kD));
    EXPECT_OK(s.replica(kB)->ReadFresh(kPatience));
  };
  Scenario::Run(body, GetParam());
}

TEST_P(Returning, AForgottenValidatorDoesNotUndoGoingBack) {
  const auto body = [](Scenario& s) {
    LoseVersionsUpTo(s, Version{9});
    Permit(s);
    for (const NodeId validator : kRevived) GoBack(s, validator, kKept);
    for (const NodeId member : {kD, kStub, kStandby, kA, kB}) s.Start(member);
    s.Sleep(seconds(5));
    EXPECT_THAT(s.StatusOf(kA).reason, HasSubstr("it went back to version 3"));
    EXPECT_EQ(s.CommittedAt(kA), kKept);

    s.Bring(kRevived);
    AwaitContradiction(s, kD);
    EXPECT_EQ(Write(s, kA), Next(kKept));
  };
  Scenario::Run(body, GetParam());
}

// It may be gone again, or have pruned, before anyone has fetched its versions.
TEST(Fence, AFollowerThatReturnsBeforeTheNextCommitNeitherServesNorHoldsItUp) {
  Scenario::Run([](Scenario& s) {
    LoseVersionsUpTo(s, Version{80});
    Permit(s);
    s.Bring({kA, kB, kC, kStub});
    s.Sleep(seconds(1));
    s.Start(kFollower);
    s.Sleep(seconds(3));
    EXPECT_THAT(s.StatusOf(kFollower).reason, HasSubstr("it holds later versions"));
    EXPECT_EQ(Write(s, kA), Next(kKept));
    AwaitContradiction(s, kFollower);
  });
}

TEST(Fence, ANodeThatAloneWentBackFollowsTheQuorum) {
  Scenario::Run([](Scenario& s) {
    s.BringAll();
    for (const NodeId member : {kD, kFollower}) {
      s.Stop(member, Ending::kClean);
      GoBack(s, member, s.oracle().certified());
      const Version version = s.Pay(kA, 2);
      s.Start(member);
      s.AwaitServing(s.replicas(), version);
    }
    s.AwaitServing(s.replicas(), s.Pay(kFollower));
  });
}

TEST(Fence, AFollowerThatWentBackToTheNewestVersionHearsTheStub) {
  Scenario::Run([](Scenario& s) {
    s.BringAll();
    s.AwaitServing(s.replicas(), s.Pay(kA));
    s.Stop(kFollower, Ending::kClean);
    GoBack(s, kFollower, Version{1});
    s.Bring({kFollower});
    EXPECT_EQ(s.Pay(kFollower), Version{2});
  });
}

TEST(Fence, AFollowerForgetsThatVersionsWhichItNeverGotWereAcknowledged) {
  Scenario::Run([](Scenario& s) {
    s.BringAll();
    s.AwaitServing(s.replicas(), s.Pay(kA, Number(kKept)));
    s.network().SetFilter([](NodeId, NodeId to, const wire::Message* message) {
      const auto* bulletin = message != nullptr ? std::get_if<wire::Bulletin>(message) : nullptr;
      return to != kFollower || (bulletin != nullptr && !bulletin->certificate);
    });
    const Version last = s.Pay(kA, 6);
    s.Await([&] { return s.StatusOf(kFollower).acknowledged == last; });
    for (const NodeId member : {kA, kB, kC, kD, kStub, kStandby}) s.Stop(member, Ending::kKill);
    for (const NodeId validator : kRevived) {
      s.Wipe(validator);
      ASSERT_OK(CreateDirectories(s.disk(validator), kData));
    }
    s.oracle().GiveUpAbove(kKept, {kD});
    s.Heal();
    Permit(s);
    s.Bring({kA, kB, kC, kStub});
    const Version version = Write(s, kA);
    s.AwaitServing({kFollower}, version);
    EXPECT_LE(s.StatusOf(kFollower).acknowledged, version);
  });
}

// Known issue: "Old copies of a third or more of the validators' disks lose later versions".
TEST(Fence, OldImagesOfAQuorumGiveUpNoAcknowledgedVersion) {
  Version next{};
  Scenario::Run([&](Scenario& s) {
    LoseVersionsUpTo(s, Version{5});
    s.Bring({kA, kB, kC, kStub});
    next = Write(s, kA);
  });
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(Number(next), Number(Next(kKept))), "4 vs 4");
}

// Old images beyond the limit leave no fence.
TEST(Fence, AFollowerThatIsFarAheadOnAnotherHistoryNeverServes) {
  Scenario::Run([](Scenario& s) {
    LoseVersionsUpTo(s, Version{80});
    s.Bring({kA, kB, kC, kStub});
    Write(s, kA);
    s.Start(kFollower);
    AwaitContradiction(s, kFollower);
    EXPECT_THAT(s.StatusOf(kFollower).reason, HasSubstr("this node committed version 4 with"));
  });
}

}  // namespace
}  // namespace tallyfold::sim
