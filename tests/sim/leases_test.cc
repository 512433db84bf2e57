// Rule S5: nothing that another member does can fill a node's disk, and a healthy sync finishes.

#include <gmock/gmock.h>

#include "sim/scenario.h"
#include "sync/wire.h"

namespace tallyfold::sim {
namespace {

using std::chrono::minutes;
using std::chrono::seconds;
using testing::ElementsAre;
using testing::Key;

// The only validator, its stub and its follower.
constexpr NodeId kSource{0};
constexpr NodeId kJoiner{2};

// The source retains ten versions, and the joiner is stopped with an empty disk.
void RunWithAJoiner(const std::function<void(Scenario&)>& body) {
  const auto adjust = [](ReplicaOptions& options) { options.engine.retained_versions = 10; };
  Scenario::Run({.validators = 1, .followers = 1, .adjust_replica = adjust}, [&](Scenario& s) {
    s.BringAll();
    s.Pay(kSource, 100);
    s.Stop(kJoiner, Cluster::Ending::kKill);
    s.Wipe(kJoiner);
    body(s);
  });
}

std::map<NodeId, Version> Leases(Scenario& s) { return s.StatusOf(kSource).history.leases; }

// Strikes the joiner's writes of chunks.
void StrikeChunks(Scenario& s, Fault fault) {
  fault.operations = Operations::kWrite;
  fault.path = "/base_";
  fault.times = Fault::kForever;
  s.disk(kJoiner).Inject(std::move(fault));
}

// Starts the joiner, and expects that it stops holding the floor soon after a lease's term.
void ExpectItsLeaseToLapse(Scenario& s) {
  s.Start(kJoiner);
  s.Await([&] { return !Leases(s).empty(); });
  ASSERT_THAT(Leases(s), ElementsAre(Key(kJoiner)));
  const Version leased = Leases(s).at(kJoiner);
  s.Pay(kSource, 50);
  s.Sleep(minutes(1));
  EXPECT_LE(s.replica(kSource)->engine()->floor(), leased);
  s.Sleep(minutes(6));
  EXPECT_GT(s.replica(kSource)->engine()->floor(), leased);
}

TEST(Leases, AMemberThatRenewsForEverNeverFillsTheDisk) {
  RunWithAJoiner([](Scenario& s) {
    const std::uint64_t used_bytes = *s.disk(kSource).Usage()->bytes;
    ASSERT_OK(s.disk(kSource).SetQuota({.bytes = 5 * used_bytes}));
    std::size_t leases = 0;
    Version leased = s.CommittedAt(kSource);
    const auto renew = [&] {
      const tallyfold::wire::LeaseRequest request{{.version = leased, .anchor = leased}};
      return s.replica(kSource)->OnCall(kJoiner, tallyfold::wire::Encode(request)).status();
    };
    for (int payment = 0; payment < 5000 && leases < 3; ++payment) {
      if (renew().code() == Code::kPruned) {
        leased = s.CommittedAt(kSource);
        ++leases;
      }
      s.Pay(kSource);
      s.Sleep(std::chrono::milliseconds(100));
      ASSERT_EQ(s.StatusOf(kSource).counters.rollbacks, 0) << "its disk has filled";
    }
    EXPECT_EQ(leases, 3);
    EXPECT_THAT(s.Log(), testing::HasSubstr("breaking the leases below"));
  });
}

TEST(Leases, AFullNodeStopsRenewing) {
  RunWithAJoiner([](Scenario& s) {
    StrikeChunks(s, {.effect = Fault::Effect::kNone, .error = Code::kDiskFull});
    ExpectItsLeaseToLapse(s);
    EXPECT_EQ(s.StatusOf(kJoiner).state, ReplicaState::kDiskFull);
    s.disk(kJoiner).ClearFaults();
    s.AwaitServing({kJoiner}, s.CommittedAt(kSource));
  });
}

TEST(Leases, ANodeThatMakesNoProgressStopsRenewing) {
  RunWithAJoiner([](Scenario& s) {
    StrikeChunks(s, {.kind = Fault::Kind::kHold});
    ExpectItsLeaseToLapse(s);
    s.disk(kJoiner).ClearFaults();
    s.AwaitServing({kJoiner}, s.CommittedAt(kSource));
  });
}

TEST(Leases, AHealthySyncOutlastsTheTerm) {
  RunWithAJoiner([](Scenario& s) {
    StrikeChunks(s, {.kind = Fault::Kind::kSlow, .delay = seconds(50)});
    s.Start(kJoiner);
    s.Await([&] { return !Leases(s).empty(); });
    const Time began = s.runtime().Now();
    const Version last = s.Pay(kSource, 50);
    ASSERT_TRUE(s.WaitFor(minutes(60), [&] { return s.Serve({kJoiner}, last); }));
    EXPECT_GT(s.runtime().Now() - began, minutes(6));
    EXPECT_EQ(s.StatusOf(kJoiner).counters.snapshot_syncs, 1);
    EXPECT_THAT(s.Log(), testing::Not(testing::HasSubstr("starting over")));
    s.Await([&] { return Leases(s).empty(); });
  });
}

TEST(Leases, ANodeThatFetchesAgainNoLongerSaysThatItsDiskIsFull) {
  RunWithAJoiner([](Scenario& s) {
    StrikeChunks(s, {.effect = Fault::Effect::kNone, .error = Code::kDiskFull});
    s.Start(kJoiner);
    s.AwaitState(kJoiner, ReplicaState::kDiskFull);
    s.disk(kJoiner).ClearFaults();
    StrikeChunks(s, {.kind = Fault::Kind::kSlow, .delay = seconds(1)});
    s.Await([&] { return s.StatusOf(kJoiner).sync.done > 0; });
    s.Sleep(std::chrono::milliseconds(200));
    EXPECT_EQ(s.StatusOf(kJoiner).state, ReplicaState::kSyncing);
    s.disk(kJoiner).ClearFaults();
  });
}

}  // namespace
}  // namespace tallyfold::sim
