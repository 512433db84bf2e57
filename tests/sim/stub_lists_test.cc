// Each operator has a list of stubs, and the lists differ while a stub is added, changed or
// retired.

#include <gmock/gmock.h>

#include <random>
#include <set>

#include "sim/scenario.h"

namespace tallyfold::sim {
namespace {

using Ending = Cluster::Ending;
using std::chrono::seconds;
using testing::HasSubstr;

// Members in `outdated` list another key for the first stub.
ClusterOptions WithOutdated(const std::set<NodeId>& outdated) {
  return {.stubs = 2, .followers = 1, .adjust_replica = [&outdated](ReplicaOptions& options) {
            if (!outdated.contains(options.self)) return;
            options.genesis.stubs[0] = SigningKey::Insecure("replaced").public_key();
          }};
}

// Each stub lists only itself, so both are first, and they claim the same terms.
ClusterOptions WithLoneStubs(std::uint64_t seed) {
  return {.seed = seed, .stubs = 2, .adjust_stub = [](OrdererOptions& options) {
            options.genesis.stubs = {options.key->public_key()};
            options.self = options.genesis.Stub(0);
          }};
}

// Each validator's own list of the two stubs and the follower, which can change while it runs.
class LiveLists {
 public:
  ClusterOptions Options(std::uint64_t seed) {
    for (const NodeId validator : {kA, kB, kC, kD}) {
      lists_[validator] = std::make_shared<PeerList>();
      Set(validator, {kStub, kStandby, kFollower});
    }
    return {.seed = seed,
            .stubs = 2,
            .followers = 1,
            .adjust_replica = [this](ReplicaOptions& options) {
              options.genesis.peers = lists_[options.self];
            }};
  }

  void Set(NodeId validator, const std::vector<NodeId>& members) {
    std::vector<PeerList::Entry> entries;
    for (const NodeId member : members) {
      entries.push_back({.id = member, .tag = 4});
      if (member != kFollower) entries.back().stub_key = Cluster::KeyOf(member).public_key();
    }
    lists_[validator]->Replace(entries);
  }

 private:
  std::map<NodeId, std::shared_ptr<PeerList>> lists_;
};

TEST(StubLists, ListsThatChangeInTheMiddleOfTermsLoseNothing) {
  const std::vector<std::vector<NodeId>> choices = {{kStub}, {kStandby}, {kStandby, kStub}};
  for (std::uint64_t seed = 1; seed <= 8; ++seed) {
    LiveLists lists;
    Scenario::Run(lists.Options(seed), [&](Scenario& s) {
      std::mt19937_64 random(seed);
      s.Bring({kA, kB, kC, kD, kStub, kStandby});
      for (int step = 0; step < 60; ++step) {
        if (step % 6 == 0) s.PayLater(kA);
        s.Sleep(std::chrono::microseconds(random() % 5'000));
        const NodeId validator = Genesis::Validator(random() % 4);
        lists.Set(validator, choices[random() % choices.size()]);
        s.Sleep(std::chrono::milliseconds(random() % 700));
      }
      for (const NodeId validator : {kA, kB, kC, kD}) lists.Set(validator, {kStandby});
      s.AwaitServing({kA, kB, kC, kD}, s.Pay(kA));
      EXPECT_TRUE(s.StubStatusOf(kStandby).ordering);
    });
  }
}

TEST(StubLists, AFollowerThatOneValidatorListsGetsBlocksOnlyFromThatOne) {
  LiveLists lists;
  Scenario::Run(lists.Options(1), [&](Scenario& s) {
    for (const NodeId validator : {kA, kC, kD}) lists.Set(validator, {kStub, kStandby});
    s.on_message = [](NodeId from, NodeId to, const wire::Message& message) {
      if (to != kFollower || from == kB) return;
      EXPECT_TRUE(Is<wire::Answer>(&message) || Is<wire::Inventory>(&message));
    };
    s.BringAll();
    for (const NodeId stub : {kStub, kStandby}) {
      const Version paid = s.Pay(kA);
      const auto fresh = s.replica(kFollower)->ReadFresh(kPatience);
      ASSERT_OK(fresh);
      EXPECT_EQ((*fresh)->header().version, paid);
      if (stub == kStub) s.Stop(stub, Ending::kKill);
    }
  });
}

TEST(StubLists, AStubThatNoQuorumListsClaimsNoTermAndSaysWhy) {
  for (const std::set<NodeId>& outdated : {std::set{kA, kB}, std::set{kA, kB, kC, kD}}) {
    Scenario::Run(WithOutdated(outdated), [&](Scenario& s) {
      s.on_message = [](NodeId from, NodeId /*to*/, const wire::Message& message) {
        EXPECT_FALSE(from == kStub && Is<wire::Claim>(&message));
      };
      s.BringAll();
      s.AwaitServing(s.replicas(), s.Pay(kFollower));
      s.Await([&] { return s.StubStatusOf(kStub).unlisted_by == outdated.size(); });
      EXPECT_THAT(s.StubStatusOf(kStub).obstacle, HasSubstr("do not list this stub's key"));
      s.Sleep(seconds(15));
      EXPECT_THAT(s.Log(), testing::Not(HasSubstr("stalled")));
      for (const NodeId stub : s.stubs()) EXPECT_LT(s.StubStatusOf(stub).blocked_for, seconds(3));
    });
  }
}

TEST(StubLists, AClaimUnderAnUnlistedKeyGetsNoGrant) {
  const std::set outdated{kA};
  Scenario::Run(WithOutdated(outdated), [](Scenario& s) {
    s.Bring({kA, kB, kC, kD});
    s.Claim(kStub, Term{7}, {kA, kB});
    EXPECT_LT(s.StatusOf(kA).term, Term{7});
    EXPECT_EQ(s.StatusOf(kB).term, Term{7});
  });
}

TEST(StubLists, AStubWithOtherValidatorsGetsNoTerm) {
  const auto reorder = [](OrdererOptions& options) {
    if (options.self == kStub) std::ranges::reverse(options.genesis.validators);
  };
  Scenario::Run({.stubs = 2, .adjust_stub = reorder}, [](Scenario& s) {
    s.BringAll();
    s.Pay(kA);
    EXPECT_EQ(s.StubStatusOf(kStub).terms_taken, 0);
    EXPECT_THAT(s.Log(), HasSubstr("another ledger id or other validators"));
  });
}

TEST(StubLists, WithOnlyAnUnlistedStubTheStallShowsUntilTheListsAreMended) {
  std::set outdated{kA, kB, kFollower};
  Scenario::Run(WithOutdated(outdated), [&](Scenario& s) {
    const auto await_cause = [&](NodeId node, Stall::Cause cause) {
      s.Await([&] { return s.StatusOf(node).stall.value_or(Stall{}).cause == cause; });
    };
    const auto mend = [&](NodeId node) {
      outdated.erase(node);
      s.Stop(node, Ending::kClean);
      s.Bring({node});
    };
    s.Bring({kA, kB, kC, kD, kStub, kFollower});
    await_cause(kA, Stall::Cause::kUnlistedStub);
    s.Await([&] { return s.StatusOf(kC).stall && s.StubStatusOf(kStub).blocked_for > seconds(9); });

    // With a quorum the ledger goes on, and those that are left out say why they are.
    mend(kB);
    s.Pay(kB);
    await_cause(kA, Stall::Cause::kUnlistedStub);
    mend(kA);
    mend(kFollower);
    s.Pay(kFollower);
    s.Await([&] { return !s.StatusOf(kA).stall && s.StubStatusOf(kStub).obstacle.empty(); });
  });
}

TEST(StubLists, StubsThatClaimTheSameTermsTakeTurnsWhileDisksAreEmptied) {
  for (std::uint64_t seed = 1; seed <= 8; ++seed) {
    Scenario::Run(WithLoneStubs(seed), [](Scenario& s) {
      std::map<Term, NodeId> winners;
      s.on_message = [&](NodeId /*from*/, NodeId /*to*/, const wire::Message& message) {
        const auto* const bulletin = std::get_if<wire::Bulletin>(&message);
        if (bulletin == nullptr) return;
        EXPECT_EQ(winners.emplace(bulletin->term, bulletin->stub).first->second, bulletin->stub);
      };
      s.BringAll();
      for (const NodeId validator : {kA, kB, kC, kD}) {
        const Version paid = s.Pay(validator);
        for (const NodeId member : {kStub, kStandby, validator}) s.Stop(member, Ending::kKill);
        s.Wipe(validator);
        s.BringAll();
        s.AwaitServing(s.replicas(), paid);
      }
      s.Pay(kA);
      s.Stop(kStub, Ending::kKill);
      s.Pay(kB);
      s.on_message = nullptr;
    });
  }
}

}  // namespace
}  // namespace tallyfold::sim
