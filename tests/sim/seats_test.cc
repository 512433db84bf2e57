// Two processes with one validator's key (A12).

#include <gmock/gmock.h>

#include "disk/memory_disk.h"
#include "sim/scenario.h"

namespace tallyfold::sim {
namespace {

using std::chrono::seconds;
using testing::HasSubstr;
using Ending = Cluster::Ending;
using Members = std::set<NodeId>;

// A second process with A's key, on an empty disk. The oracle does not watch it.
class Twin final : public Transport {
 public:
  explicit Twin(Scenario& s) : s_(s) {
    replica_ = *Replica::Start(s.OptionsOf(kA), *disk_, s.runtime(), *this);
    s.on_message = [this](NodeId from, NodeId to, const wire::Message& message) {
      if (to != kA || !hears.contains(from) || !Admits(message)) return;
      const auto* bulletin = std::get_if<wire::Bulletin>(&message);
      replica_->OnMessage(from, bulletin != nullptr
                                    ? wire::SignBulletin(*bulletin, Cluster::KeyOf(bulletin->stub))
                                    : wire::Encode(message));
    };
  }
  ~Twin() override {
    s_.on_message = nullptr;
    replica_.reset();
  }

  void Send(NodeId to, wire::Bytes message) override {
    if (hears.contains(to)) s_.network().Inject(kA, to, std::move(message));
  }
  Result<std::string> Call(NodeId /*to*/, std::string_view /*request*/, Duration timeout) override {
    s_.runtime().Sleep(timeout);
    return Status(Code::kUnavailable, "the twin makes no calls");
  }

  ReplicaStatus status() const { return replica_->status(); }
  void AwaitServing(Version version) {
    s_.Await([&] {
      return status().state == ReplicaState::kServing && status().committed->version >= version;
    });
  }

  Members hears = {kB, kC, kD, kStub, kStandby};  // And is heard by.
  bool is_told_of_seats = true;

 private:
  bool Admits(const wire::Message& message) const {
    const auto names_a_seat = []<typename Kind>(const Kind& one) {
      if constexpr (requires { one.seatings; }) return !one.seatings.empty();
      return std::is_same_v<Kind, wire::Seated>;
    };
    return is_told_of_seats || !std::visit(names_a_seat, message);
  }

  Scenario& s_;
  const std::unique_ptr<Disk> disk_ = NewMemoryDisk();
  std::unique_ptr<Replica> replica_;
};

void Partition(Scenario& s, Members side) {
  s.network().SetFilter([side = std::move(side)](NodeId from, NodeId to, const wire::Message*) {
    return side.contains(from) == side.contains(to);
  });
}

class SecondProcess : public testing::TestWithParam<std::uint64_t> {};
INSTANTIATE_TEST_SUITE_P(Seats, SecondProcess, testing::Range<std::uint64_t>(1, 5));

TEST_P(SecondProcess, TheEarlierOneStandsDownAndSaysWhy) {
  const auto body = [](Scenario& s) {
    s.BringAll();
    s.AwaitServing(s.replicas(), s.Pay(kB));
    s.oracle().Excuse(kA);
    Twin twin(s);
    twin.AwaitServing(Version{1});
    s.AwaitState(kA, ReplicaState::kStarting);
    EXPECT_THAT(s.StatusOf(kA).reason, HasSubstr("another process has the same key"));

    const std::uint64_t votes = s.StatusOf(kA).counters.votes_cast;
    twin.AwaitServing(s.Pay(kB, 3));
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
    Twin twin(s);
    twin.AwaitServing(version);
    twin.is_told_of_seats = false;
    twin.hears = {kD, kStandby};
    s.Bring({kA});
    s.Sleep(seconds(1));

    Partition(s, {kD, kStandby});
    s.Pay(kB);
    s.Stop(kC, Ending::kKill);
    s.Wipe(kC);
    Partition(s, {kC, kD, kStandby});
    twin.hears = {kC, kD, kStandby};
    s.Start(kC);
    s.Sleep(seconds(10));
    EXPECT_TRUE(twin.status().healed);
    EXPECT_FALSE(s.StatusOf(kC).healed);
    EXPECT_FALSE(s.StubStatusOf(kStandby).ordering);
    EXPECT_TRUE(HasCode(s.replica(kD)->ReadFresh(seconds(2)), Code::kUnavailable));

    twin.hears = {};
    s.Heal();
    s.AwaitServing(s.replicas(), s.Pay(kB));
  };
  Scenario::Run(body, GetParam());
}

TEST(Seats, AStubCountsNoVoteOfASupersededProcess) {
  Scenario::Run([](Scenario& s) {
    s.BringAll();
    s.AwaitServing(s.replicas(), s.Pay(kB));
    s.oracle().Excuse(kA);
    s.Stop(kA, Ending::kKill);
    Twin twin(s);
    twin.AwaitServing(Version{1});
    twin.is_told_of_seats = false;
    s.Bring({kA});
    twin.AwaitServing(s.Pay(kB));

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

TEST(Seats, ALaterSeatOfADeadProcessOnlyMakesItHealAgain) {
  Scenario::Run([](Scenario& s) {
    s.BringAll();
    s.Pay(kB);
    const wire::Seating dead{kA, {1000, wire::BootId{1}}, wire::BootId{2}};
    s.network().Inject(kB, kStub, wire::Encode(wire::Seated{dead}));
    s.Stop(kD, Ending::kKill);
    s.AwaitServing({kA}, s.Pay(kB));
  });
}

}  // namespace
}  // namespace tallyfold::sim
