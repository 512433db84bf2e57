// Members that are behind while the network is busy.

#include "protocol/window.h"
#include "settlement/transaction.h"
#include "sim/scenario.h"

namespace tallyfold::sim {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

class Laggard : public testing::TestWithParam<int> {};
INSTANTIATE_TEST_SUITE_P(KeysInABlock, Laggard, testing::Values(4, 16, 40));

TEST_P(Laggard, GainsOnEqualsWhosePaceIsSetByTheirMemory) {
  ClusterOptions options{.validators = 1, .stubs = 1, .followers = 1};
  options.disk_latency = milliseconds(1);
  options.adjust_stub = [](OrdererOptions& stub) { stub.block_transactions = 1; };
  options.adjust_replica = [](ReplicaOptions& replica) { replica.engine.memory_bytes = 64 << 10; };
  Scenario::Run(options, [](Scenario& s) {
    s.BringAll();
    const NodeId follower = s.replicas().back();
    std::vector<std::string> keys(GetParam());
    WriteRecords write;
    for (std::string& key : keys) {
      key = std::to_string(write.puts.size());
      write.puts.push_back({key, "value"});
    }
    Submission submission;
    submission.transactions.Add(EncodeTransaction({write}));
    const auto waiting = std::make_shared<int>(0);
    const auto lag_under_load = [&] {
      for (; *waiting < 16; ++*waiting) {
        s.replica(kA)->Submit(submission, kPatience, [waiting](const auto&) { --*waiting; });
      }
      s.Sleep(milliseconds(1));
      return Number(s.oracle().certified()) - Number(s.CommittedAt(follower));
    };

    s.disk(follower).Inject({.kind = Fault::Kind::kHold, .times = Fault::kForever});
    while (lag_under_load() < 200) continue;
    s.disk(follower).ClearFaults();
    s.disk(follower).Release();
    const std::uint64_t began = Number(s.oracle().certified());
    const auto versions_since = [&] { return Number(s.oracle().certified()) - began; };
    while (lag_under_load() > kWindowVersions && versions_since() < 3000) continue;
    EXPECT_LT(versions_since(), 200);
  });
}

// The most versions that a node with ample memory holds uncommitted as it catches up on blocks of
// one value each, in a network where a value of 6 KB makes a block dear.
std::uint64_t MostHeldWhileCatchingUp(std::size_t value_bytes) {
  std::uint64_t most_held = 0;
  Scenario::Run({.block_limit = BlockLimit(256 << 10)}, [&](Scenario& s) {
    s.BringAll();
    s.AwaitServing({kD}, s.Pay(kA));
    s.disk(kD).Inject({.kind = Fault::Kind::kHold, .path = "/state_00"});
    const std::string value(value_bytes, 'v');
    WriteRecords write;
    write.puts.push_back({"key", value});
    Submission submission;
    submission.transactions.Add(EncodeTransaction({write}));
    for (int i = 0; i < 8; ++i) {
      const Version before = s.CommittedAt(kA);
      s.replica(kA)->Submit(submission, kPatience, [](const auto&) {});
      s.Await([&] { return s.CommittedAt(kA) > before; });
    }
    s.disk(kD).Release();
    for (int step = 0; step < 100'000 && s.CommittedAt(kD) < s.CommittedAt(kA); ++step) {
      const EngineStatistics now = s.replica(kD)->engine()->statistics();
      most_held = std::max(most_held, Number(*now.prepared) - Number(*now.committed));
      s.Sleep(std::chrono::microseconds(100));
    }
    EXPECT_EQ(s.CommittedAt(kD), s.CommittedAt(kA));
  });
  return most_held;
}

TEST(Laggards, MoreMemoryAdmitsMoreBlocksButADearOneStillGoesAlone) {
  EXPECT_GT(MostHeldWhileCatchingUp(4 << 10), 2);
  EXPECT_EQ(MostHeldWhileCatchingUp(8 << 10), 1);
}

TEST(Laggards, AWholeBlockThatTheStubKeepsSendingBackHoldsUpOthersOnlyBriefly) {
  Scenario::Run([](Scenario& s) {
    s.BringAll();
    s.AwaitServing({kFollower}, s.Pay(kFollower));
    s.network().SetFilter([](NodeId, NodeId to, const wire::Message* message) {
      return to != kFollower || Is<wire::Placements>(message);
    });
    const Version last = s.Pay(kA, 300);
    std::optional<Code> answer;
    s.replica(kFollower)->Submit({.whole_block_after = s.CommittedAt(kFollower)}, kPatience,
                                 [&](const auto& result) { answer = result.status().code(); });
    s.PayLater(kFollower);
    s.Sleep(seconds(2));
    EXPECT_EQ(answer, Code::kUnavailable);
    EXPECT_EQ(s.oracle().certified(), Next(last));
  });
}

}  // namespace
}  // namespace tallyfold::sim
