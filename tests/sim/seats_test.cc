// Two processes with one validator's key (A12).

#include <gmock/gmock.h>

#include "sim/changes.h"
#include "sim/revival.h"
#include "sim/scenario.h"
#include "sim/twin.h"

namespace tallyfold::sim {
namespace {

using std::chrono::seconds;
using testing::HasSubstr;
using Ending = Cluster::Ending;
using Members = std::set<NodeId>;

void AwaitServing(Scenario& s, const Twin& twin, Version version) {
  s.Await([&] {
    const ReplicaStatus status = twin.status();
    return status.state == ReplicaState::kServing && status.committed->version >= version;
  });
}

// Leaves an earlier process that has been superseded, as everyone but itself has heard.
std::unique_ptr<Twin> Supersede(Scenario& s, NodeId validator) {
  s.oracle().Excuse(validator);
  s.Stop(validator, Ending::kKill);
  auto twin = std::make_unique<Twin>(s, validator, Twin::Options{});
  AwaitServing(s, *twin, s.oracle().acknowledged());
  twin->Seclude({});
  s.Bring({validator});
  s.Sleep(seconds(1));
  return twin;
}

// D misses a commit, and C loses its disk. They are left with the standby and A's earlier process.
void LeaveWithoutACommit(Scenario& s, Twin& twin) {
  s.Partition({kD, kStandby});
  s.Pay(kB);
  s.Stop(kC, Ending::kKill);
  s.RestoreImage(kC);
  s.Partition({kC, kD, kStandby});
  twin.Seclude({kC, kD, kStandby});
}

void ExpectNoSecondLedger(Scenario& s) {
  for (const NodeId member : {kC, kD, kStandby}) s.Start(member);
  s.Sleep(seconds(10));
  EXPECT_FALSE(s.StatusOf(kC).healed);
  EXPECT_FALSE(s.StubStatusOf(kStandby).ordering);
  EXPECT_FALSE(s.replica(kD)->ReadFresh(seconds(2)).ok());
  EXPECT_FALSE(s.replica(kD)->Submit(s.NextPayment(), seconds(5)).ok());
}

class SecondProcess : public testing::TestWithParam<std::uint64_t> {};
INSTANTIATE_TEST_SUITE_P(Seats, SecondProcess, testing::Range<std::uint64_t>(1, 5));

TEST_P(SecondProcess, TheEarlierOneStandsDownAndSaysWhy) {
  const auto body = [](Scenario& s) {
    s.BringAll();
    s.AwaitServing(s.replicas(), s.Pay(kB));
    s.oracle().Excuse(kA);
    Twin twin(s, kA, {});
    AwaitServing(s, twin, Version{1});
    s.AwaitState(kA, ReplicaState::kStarting);
    EXPECT_THAT(s.StatusOf(kA).reason, HasSubstr("another process has the same key"));

    const std::uint64_t votes = s.StatusOf(kA).counters.votes_cast;
    AwaitServing(s, twin, s.Pay(kB, 3));
    s.Sleep(seconds(5));
    EXPECT_EQ(s.StatusOf(kA).counters.votes_cast, votes);
    EXPECT_EQ(twin.status().state, ReplicaState::kServing);
  };
  Scenario::Run(body, GetParam());
}

TEST_P(SecondProcess, OneThatIsNeverToldCountsInNoQuorum) {
  const auto body = [](Scenario& s) {
    s.BringAll();
    const Version version = s.Pay(kB);
    s.AwaitServing(s.replicas(), version);
    s.oracle().Excuse(kA);
    s.Stop(kA, Ending::kKill);
    Twin twin(s, kA, {});
    AwaitServing(s, twin, version);
    twin.Seclude({kD, kStandby});
    s.Bring({kA});
    s.Sleep(seconds(1));

    s.Partition({kD, kStandby});
    s.Pay(kB);
    s.Stop(kC, Ending::kKill);
    s.Wipe(kC);
    s.Partition({kC, kD, kStandby});
    twin.Seclude({kC, kD, kStandby});
    s.Start(kC);
    s.Sleep(seconds(10));
    EXPECT_TRUE(twin.status().healed);
    EXPECT_FALSE(s.StatusOf(kC).healed);
    EXPECT_FALSE(s.StubStatusOf(kStandby).ordering);
    EXPECT_TRUE(HasCode(s.replica(kD)->ReadFresh(seconds(2)), Code::kUnavailable));

    twin.Seclude({});
    s.Heal();
    s.AwaitServing(s.replicas(), s.Pay(kB));
  };
  Scenario::Run(body, GetParam());
}

// With odd seeds C's disk is an image from before the seat, and otherwise it is empty.
TEST_P(SecondProcess, ARestartForgetsNoSeat) {
  const auto body = [](Scenario& s) {
    s.BringAll();
    s.AwaitServing(s.replicas(), s.Pay(kB));
    s.Stop(kC, Ending::kClean);
    if (GetParam() % 2 == 1) s.SaveImage(kC);
    s.Bring({kC});
    const std::unique_ptr<Twin> twin = Supersede(s, kA);
    LeaveWithoutACommit(s, *twin);
    for (const NodeId member : {kD, kStandby}) s.Stop(member, Ending::kPowerCut);
    ExpectNoSecondLedger(s);
    EXPECT_TRUE(twin->status().healed);
  };
  Scenario::Run(body, GetParam());
}

// M5.2. The new list has another order, so each seat must move with its key.
TEST_P(SecondProcess, ANewEpochForgetsNoSeat) {
  const auto body = [](Scenario& s) {
    s.BringAll();
    s.AwaitServing(s.replicas(), s.Pay(kB));
    const std::unique_ptr<Twin> twin = Supersede(s, kA);
    const wire::Seat seat = s.oracle().SeatOf(kA);
    Change(s, kB, {kB, kC, kD, kA});
    AwaitHealed(s, {kA, kB, kC, kD}, Epoch{1});
    EXPECT_EQ(s.oracle().SeatOf(kA), seat);
    LeaveWithoutACommit(s, *twin);
    for (const NodeId member : {kD, kStandby}) {
      if (GetParam() % 2 == 1) s.Stop(member, Ending::kPowerCut);
    }
    ExpectNoSecondLedger(s);
    EXPECT_EQ(twin->status().epoch, Epoch{1});
  };
  RunWithNewcomers(0, body, GetParam());
}

// M8.3. E cannot have heard of the seat, and an added key is blank until it has.
TEST_P(SecondProcess, ANewcomerDoesNotVouchForIt) {
  const auto body = [](Scenario& s) {
    s.Bring({kA, kB, kC, kD, kStub, kStandby});
    s.AwaitServing({kA, kB, kC, kD}, s.Pay(kB));
    const std::unique_ptr<Twin> twin = Supersede(s, kA);
    Change(s, kB, {kA, kB, kC, kE});
    s.Pay(kB);
    for (const NodeId member : {kC, kStandby}) s.Stop(member, Ending::kKill);
    s.RestoreImage(kC);
    s.Partition({kC, kE, kStandby});
    twin->Seclude({kC, kE, kStandby});
    for (const NodeId member : {kC, kE, kStandby}) s.Start(member);
    s.Await([&] { return s.StatusOf(kE).validates && twin->status().epoch == Epoch{1}; });
    s.Sleep(seconds(10));
    EXPECT_FALSE(s.StatusOf(kC).healed || s.StatusOf(kE).healed || twin->status().healed);
    EXPECT_FALSE(s.StubStatusOf(kStandby).ordering);
  };
  RunWithNewcomers(1, body, GetParam());
}

TEST_P(SecondProcess, ASeatIsStoredThoughNoVoteOrGrantFollows) {
  const auto body = [](Scenario& s) {
    s.BringAll();
    s.AwaitServing(s.replicas(), s.Pay(kB));
    for (const NodeId stub : s.stubs()) s.Stop(stub, Ending::kKill);
    const std::unique_ptr<Twin> twin = Supersede(s, kA);
    s.Stop(kD, Ending::kPowerCut);
    s.Start(kStub);
    LeaveWithoutACommit(s, *twin);
    // This start writes its vote log afresh.
    s.Start(kD);
    s.Sleep(seconds(1));
    s.Stop(kD, Ending::kPowerCut);
    ExpectNoSecondLedger(s);
  };
  Scenario::Run(body, GetParam());
}

TEST_P(SecondProcess, TheEarlierOneStandsDownThoughTheLaterHasRestartedSince) {
  const auto body = [](Scenario& s) {
    s.BringAll();
    s.AwaitServing(s.replicas(), s.Pay(kB));
    const std::unique_ptr<Twin> twin = Supersede(s, kA);
    s.Stop(kA, Ending::kClean);
    s.Bring({kA});
    s.on_message = [&](NodeId from, NodeId to, const wire::Message& message) {
      if (to == kA && Is<wire::Seated>(&message)) twin->Tell(from, std::get<wire::Seated>(message));
    };
    LeaveWithoutACommit(s, *twin);
    ExpectNoSecondLedger(s);
    EXPECT_THAT(twin->status().reason, HasSubstr("another process has the same key"));
    s.StopAll(Ending::kKill);
  };
  Scenario::Run(body, GetParam());
}

// M5.2. It has to heal again in the new epoch, but is no later process for that.
TEST_P(SecondProcess, TheEarlierOneStandsDownThoughItHasEnteredAnEpochSince) {
  const auto body = [](Scenario& s) {
    s.BringAll();
    s.AwaitServing(s.replicas(), s.Pay(kB));
    const std::unique_ptr<Twin> twin = Supersede(s, kA);
    s.Stop(kA, Ending::kClean);
    s.Bring({kA});
    Change(s, kB, s.replicas());
    AwaitHealed(s, s.replicas(), Epoch{1});
    s.on_message = [&](NodeId from, NodeId to, const wire::Message& message) {
      if (to == kA && Is<wire::Seated>(&message)) twin->Tell(from, std::get<wire::Seated>(message));
    };
    LeaveWithoutACommit(s, *twin);
    ExpectNoSecondLedger(s);
    EXPECT_THAT(twin->status().reason, HasSubstr("another process has the same key"));
    s.StopAll(Ending::kKill);
  };
  RunWithNewcomers(0, body, GetParam());
}

// The stub of that term has not heard of the seat, and would count votes that A knows nothing of.
TEST_P(SecondProcess, AHealerClosesATermThatWasWonBetweenItsRounds) {
  const auto body = [](Scenario& s) {
    s.Bring({kA, kB, kC, kD, kStub});
    const Version version = s.Pay(kB);
    s.oracle().Excuse(kA);
    s.Stop(kA, Ending::kKill);
    Twin twin(s, kA, {});
    AwaitServing(s, twin, version);
    twin.Seclude({});
    s.Sleep(seconds(1));
    bool has_taken_seat = false;
    s.network().SetFilter([&](NodeId from, NodeId to, const wire::Message* message) {
      has_taken_seat |= from == kA && Is<wire::Seated>(message);
      return from != kA || (!has_taken_seat && (to == kB || to == kC));
    });
    s.Start(kA);
    s.Await([&] { return has_taken_seat; });
    s.Stop(kStub, Ending::kKill);
    s.Start(kStub);
    s.Await([&] { return s.StubStatusOf(kStub).ordering; });
    const Term won = s.StubStatusOf(kStub).term;
    s.network().SetFilter([](NodeId from, NodeId to, const wire::Message*) {
      return from != kA || to == kB || to == kC;
    });
    s.AwaitServing({kA});
    EXPECT_GT(s.StatusOf(kA).term, won);

    s.Isolate({kA, kD});
    twin.Seclude({kB, kC, kStub});
    EXPECT_FALSE(s.replica(kB)->Submit(s.NextPayment(), seconds(5)).ok());
    EXPECT_EQ(s.oracle().certified(), version);
  };
  Scenario::Run(body, GetParam());
}

TEST_P(SecondProcess, AReaderLearnsTheSeatsThatItMissed) {
  const auto body = [](Scenario& s) {
    s.BringAll();
    s.AwaitServing(s.replicas(), s.Pay(kB));
    s.Isolate({kFollower});
    const std::array twins = {Supersede(s, kA), Supersede(s, kB)};
    s.Partition({kD, kFollower});
    s.Pay(kC);
    // The answers that pass on seats come after those that they void.
    s.network().SetWeather({.uplinks = {{kB, {.delay = std::chrono::milliseconds(5)}},
                                        {kD, {.delay = std::chrono::milliseconds(10)}}}});
    for (const auto& twin : twins) twin->Seclude({kFollower});
    EXPECT_TRUE(HasCode(s.replica(kFollower)->ReadFresh(seconds(2)), Code::kUnavailable));
  };
  Scenario::Run(body, GetParam());
}

TEST(Seats, AStubCountsNoVoteOfASupersededProcess) {
  Scenario::Run([](Scenario& s) {
    s.BringAll();
    s.AwaitServing(s.replicas(), s.Pay(kB));
    s.oracle().Excuse(kA);
    s.Stop(kA, Ending::kKill);
    Twin twin(s, kA, {});
    AwaitServing(s, twin, Version{1});
    twin.Seclude({kB, kC, kD, kStub, kStandby});
    s.Bring({kA});
    AwaitServing(s, twin, s.Pay(kB));

    s.Stop(kA, Ending::kKill);
    s.Stop(kD, Ending::kKill);
    const std::uint64_t votes = twin.status().counters.votes_cast;
    EXPECT_TRUE(HasCode(s.replica(kB)->Submit(s.NextPayment(), seconds(5)), Code::kUnavailable));
    EXPECT_GT(twin.status().counters.votes_cast, votes);
    EXPECT_EQ(s.oracle().certified(), Version{2});
  });
}

TEST(Seats, AProcessThatGetsNoMessagesFindsOutByACall) {
  Scenario::Run([](Scenario& s) {
    s.BringAll();
    wire::Seat seat;
    s.on_message = [&](NodeId from, NodeId, const wire::Message& message) {
      if (from != kA || !Is<wire::Ballot>(&message)) return;
      seat = std::get<wire::Ballot>(message).seat.value_or(seat);
    };
    s.AwaitServing(s.replicas(), s.Pay(kB));
    s.on_message = nullptr;
    s.network().SetFilter([](NodeId, NodeId to, const wire::Message* message) {
      return to != kA || message == nullptr;
    });
    const wire::Seated later{{kA, {seat.number + 1, wire::BootId{1}}, seat.boot}};
    for (const NodeId peer : {kB, kC, kD}) s.network().Inject(kA, peer, wire::Encode(later));
    s.AwaitState(kA, ReplicaState::kStarting);
    EXPECT_THAT(s.StatusOf(kA).reason, HasSubstr("another process has the same key"));
  });
}

// D sleeps while A leaves and joins again, so only D could remember A's earlier seats.
TEST(Seats, ASleeperBringsBackNoneOfAKeyThatLeft) {
  RunWithNewcomers(1, [](Scenario& s) {
    s.BringAll();
    Change(s, kB, s.replicas());
    for (int start = 0; start < 2; ++start) {
      s.Pay(kB);
      s.Stop(kA, Ending::kClean);
      s.Bring({kA});
    }
    s.AwaitServing(s.replicas(), s.Pay(kB));
    s.Stop(kD, Ending::kClean);
    Change(s, kB, {kB, kC, kD, kE});
    AwaitHealed(s, {kB, kC, kE}, Epoch{2});
    Change(s, kB, s.replicas());
    AwaitHealed(s, {kA}, Epoch{3});
    s.Bring({kD});
    s.Stop(kE, Ending::kKill);
    for (const NodeId stub : s.stubs()) s.Stop(stub, Ending::kKill);
    s.Start(kStub);
    s.AwaitServing({kA}, s.Pay(kB));
  });
}

TEST(Seats, ALaterSeatOfADeadProcessOnlyMakesItHealAgain) {
  Scenario::Run([](Scenario& s) {
    s.BringAll();
    s.Pay(kB);
    const wire::Seating dead{
        kA, {s.oracle().SeatOf(kA).number + 1000, wire::BootId{1}}, wire::BootId{2}};
    s.network().Inject(kB, kStub, wire::Encode(wire::Seated{dead}));
    s.Stop(kD, Ending::kKill);
    s.AwaitServing({kA}, s.Pay(kB));
  });
}

TEST(Seats, APermitOutranksThoseOfAClockThatWasAhead) {
  std::uint64_t ahead_ms = 86'400'000;
  ClusterOptions options;
  options.adjust_replica = [&](ReplicaOptions& replica) {
    replica.wall_clock_ms = [&, clock = replica.wall_clock_ms] { return clock() + ahead_ms; };
  };
  Scenario::Run(options, [&](Scenario& s) {
    s.BringAll();
    ahead_ms = 0;
    s.Stop(kA, Ending::kClean);
    s.Bring({kA});
    const Version version = s.Pay(kB);
    s.AwaitServing(s.replicas(), version);
    s.StopAll(Ending::kClean);
    RemoveVoteLogs(s, {kA, kB, kC});
    GivePermits(s, {kA, kB, kC}, {version, kSecondEra});
    s.Bring({kA, kB, kC, kStub});
    s.Start(kD);
    s.Sleep(seconds(10));
    s.AwaitServing(s.replicas(), s.Pay(kB));
  });
}

// Only D hears of the seats of A's processes that die while healing. It sleeps while A heals on an
// old disk, with its clock set back by so much.
bool ServesAfterDeadProcesses(Duration set_back) {
  std::uint64_t behind_ms = 0;
  ClusterOptions options;
  options.adjust_replica = [&](ReplicaOptions& replica) {
    if (replica.self != kA) return;
    replica.wall_clock_ms = [&, clock = replica.wall_clock_ms] { return clock() - behind_ms; };
  };
  bool serves = false;
  Scenario::Run(options, [&](Scenario& s) {
    s.BringAll();
    s.AwaitServing(s.replicas(), s.Pay(kB));
    s.Stop(kA, Ending::kClean);
    s.SaveImage(kA);
    s.network().SetFilter([](NodeId from, NodeId to, const wire::Message* message) {
      if (from != kA) return true;
      if (Is<wire::Seated>(message)) return to == kD;
      return !Is<wire::Ask>(message) || !std::get<wire::Ask>(*message).seating;
    });
    for (int start = 0; start < 5; ++start) {
      s.Start(kA);
      s.Sleep(seconds(1));
      s.Stop(kA, Ending::kKill);
    }
    s.Stop(kD, Ending::kClean);
    s.Heal();
    s.RestoreImage(kA);
    behind_ms = set_back / std::chrono::milliseconds(1);
    s.Bring({kA});
    s.Bring({kD});
    s.Pay(kB);
    s.Sleep(seconds(10));
    serves = s.Serve({kA});
    s.Stop(kA, Ending::kClean);
    s.Bring({kA});
  });
  return serves;
}

TEST(Seats, NorDoTheSeatsOfTwoDeadProcessesMakeItStandDown) {
  EXPECT_TRUE(ServesAfterDeadProcesses({}));
}

TEST(Seats, NotEvenIfItsClockWentBack) { EXPECT_TRUE(ServesAfterDeadProcesses(seconds(600))); }

}  // namespace
}  // namespace tallyfold::sim
