// Clients are shown only what a quorum's pins hold (A7, A13).

#include <gmock/gmock.h>

#include "disk/files.h"
#include "replica/voting/pin.h"
#include "sim/revival.h"

namespace tallyfold::sim {
namespace {

using namespace std::chrono_literals;
using Ending = Cluster::Ending;

const Fault kUnwritable{.path = "/keys", .times = Fault::kForever};

void ExpectShown(Scenario& s, const std::vector<NodeId>& nodes, Version newest) {
  for (const NodeId node : nodes) {
    EXPECT_OK(s.replica(node)->WaitForVersion(newest, 500ms));
    const auto fresh = s.replica(node)->ReadFresh(5s);
    ASSERT_OK(fresh);
    EXPECT_EQ((*fresh)->header().version, newest);
    EXPECT_TRUE(HasCode(s.replica(node)->WaitForVersion(Next(newest), 1s), Code::kNotYetCommitted));
  }
}

TEST(PinnedReads, GoOnBelowACommitThatTooFewPinsHold) {
  for (const bool has_stub : {true, false}) {
    Scenario::Run([&](Scenario& s) {
      s.Bring({kA, kB, kC, kD, kFollower, kStub});
      const Version paid = s.Pay(kA);
      s.Sleep(1s);
      for (const NodeId one : {kB, kC, kD}) s.disk(one).Inject(kUnwritable);
      s.PayLater(kA);
      s.AwaitServing(s.replicas(), Next(paid));
      if (!has_stub) s.Stop(kStub, Ending::kKill);
      ExpectShown(s, s.replicas(), paid);
      s.disk(kB).ClearFaults();
      EXPECT_TRUE(HasCode(s.replica(kA)->WaitForVersion(Next(paid), 3s), Code::kNotYetCommitted));
      EXPECT_TRUE(HasCode(s.replica(kA)->ReadFresh(3s), Code::kUnavailable));
      s.disk(kC).ClearFaults();
      s.Sleep(2s);
      ExpectShown(s, s.replicas(), Next(paid));
    });
  }
}

TEST(PinnedReads, NeedNoStubAndNoWriteOfAPinAfterAStart) {
  Scenario::Run([](Scenario& s) {
    s.Bring({kA, kB, kC, kStub});
    const Version paid = s.Pay(kA);
    s.StopAll(Ending::kClean);
    s.disk(kC).Inject({.operations = Operations::kWrite, .path = ".pin", .times = Fault::kForever});
    s.Bring({kA, kB, kC, kFollower});
    ExpectShown(s, {kA, kC, kFollower}, paid);
  });
}

TEST(PinnedReads, OfOlderVersionsGoOnAfterAStartAheadOfAFailingPin) {
  Scenario::Run([](Scenario& s) {
    const Fault fails{.operations = Operations::kWrite, .path = ".pin", .times = Fault::kForever};
    s.Bring({kA, kB, kC, kStub});
    const Version paid = s.Pay(kA);
    s.disk(kC).Inject(fails);
    s.PayLater(kA);
    s.AwaitServing({kA, kB, kC}, Next(paid));
    s.StopAll(Ending::kClean);
    s.disk(kC).Inject(fails);
    s.Bring({kA, kB, kC});
    s.Sleep(2s);
    for (const NodeId node : {kA, kC}) EXPECT_EQ(s.replica(node)->pinned(), paid);
  });
}

TEST(PinnedReads, AreNotStaleThoughThePinsWerePutBack) {
  Scenario::Run([](Scenario& s) {
    s.Bring({kA, kB, kC, kStub});
    s.Pay(kA);
    s.StopAll(Ending::kClean);
    for (const NodeId one : {kA, kB, kC}) {
      ASSERT_OK(replica::WritePin(s.disk(one), kPinPath, s.genesis(), s.genesis().KeyOf(one), {}));
      s.disk(one).Inject(
          {.operations = Operations::kWrite, .path = ".pin", .times = Fault::kForever});
    }
    s.Bring({kA, kB, kC});
    EXPECT_TRUE(HasCode(s.replica(kA)->ReadFresh(5s), Code::kUnavailable));
  });
}

TEST(PinnedReads, AreNotStaleThoughDisksAreEmptiedInTurnBesideFailingPins) {
  for (const bool keeps_pins : {true, false}) {
    Scenario::Run([&](Scenario& s) {
      s.Bring({kA, kB, kC, kD, kStub});
      const Version paid = s.Pay(kA);
      s.Sleep(1s);
      for (const NodeId one : {kA, kB, kC}) {
        s.Stop(one, Ending::kClean);
        s.Wipe(one);
        if (!keeps_pins) ASSERT_OK(RemoveFile(s.disk(one), kPinPath));
        s.disk(one).Inject(
            {.operations = Operations::kWrite, .path = ".pin", .times = Fault::kForever});
        s.Bring({one});
      }
      s.Stop(kD, Ending::kClean);
      const auto fresh = s.replica(kC)->ReadFresh(5s);
      EXPECT_TRUE(fresh.ok() ? (*fresh)->header().version == paid
                             : fresh.status().code() == Code::kUnavailable);
    });
  }
}

TEST(PinnedReads, TheWindowKeepsTheNewestVersionThatIsShown) {
  ClusterOptions options;
  options.adjust_replica = [](ReplicaOptions& replica) { replica.engine.retained_versions = 5; };
  Scenario::Run(options, [](Scenario& s) {
    s.BringAll();
    const Version paid = s.Pay(kA);
    s.Sleep(1s);
    for (const NodeId one : {kC, kD}) s.disk(one).Inject(kUnwritable);
    for (int block = 0; block < 25; ++block, s.Sleep(35ms)) s.PayLater(kA);
    s.Sleep(20s);
    EXPECT_OK(s.replica(kA)->engine()->ReadAt(paid));
    s.Stop(kA, Ending::kClean);
    s.Bring({kA});
    s.Sleep(5s);
    EXPECT_OK(s.replica(kA)->engine()->ReadAt(paid));
    for (const NodeId one : {kC, kD}) s.disk(one).ClearFaults();
    s.Sleep(20s);
    EXPECT_TRUE(HasCode(s.replica(kA)->engine()->ReadAt(paid), Code::kPruned));
  });
}

TEST(PinnedReads, EveryNodeSoonHearsOfAnIdleLedgersLastAcknowledgement) {
  Scenario::Run([](Scenario& s) {
    s.BringAll();
    s.Sleep(2s);
    const Version paid = s.Pay(kA, 3);
    s.Sleep(30ms);
    for (const NodeId node : s.replicas()) EXPECT_EQ(s.replica(node)->pinned(), paid);
  });
}

}  // namespace
}  // namespace tallyfold::sim
