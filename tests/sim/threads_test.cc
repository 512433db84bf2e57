// The same cluster, clients and faults on real threads, for the thread sanitizer.

#include "sim/clients.h"
#include "sim/nemesis.h"
#include "support/expect.h"

namespace tallyfold::sim {
namespace {

using std::chrono::milliseconds;

// Bounds a hang. It is far longer than any machine needs.
constexpr Duration kLimit = std::chrono::minutes(10);

class RealThreads : public testing::TestWithParam<int> {};
INSTANTIATE_TEST_SUITE_P(Cluster, RealThreads, testing::Range(1, 4));

TEST_P(RealThreads, KeepEveryPromiseUnderFaults) {
  const std::unique_ptr<Runtime> runtime = NewRealRuntime();
  const auto seed = static_cast<std::uint64_t>(GetParam());
  // Real threads do not replay, so the log is all that a failure leaves.
  const auto log = [](Severity, std::string_view line) {
    fmt::print("{}\n", line.substr(0, line.find('\n')));
  };
  Cluster cluster(*runtime, {.seed = seed,
                             .stubs = 2,
                             .followers = 1,
                             .disk_latency = {},
                             .adjust_replica =
                                 [seed](ReplicaOptions& options) {
                                   options.replay_limit_versions = 20;
                                   options.engine.scrub_bytes_per_second = 256 << 10;
                                   if (seed % 2 == 0) options.engine.retained_versions = 30;
                                 },
                             .log = log});
  Nemesis nemesis(cluster, seed);
  cluster.StartAll();
  Clients clients(cluster, seed, milliseconds(40));
  const auto all_commit = [&](std::uint64_t more) {
    const Version version{Number(cluster.oracle().certified()) + more};
    return cluster.WaitFor(kLimit, [&] {
      nemesis.Tend();
      return cluster.Serve(cluster.replicas(), version);
    });
  };

  for (int round = 0; round < 4; ++round) {
    ASSERT_TRUE(all_commit(15)) << cluster.oracle().verdict().message();
    for (int strike = 0; strike < 8; ++strike) {
      nemesis.Strike();
      runtime->Sleep(milliseconds(60));
      nemesis.Tend();
    }
    nemesis.Relent();
  }
  EXPECT_TRUE(all_commit(15));
  clients.Stop();
  EXPECT_OK(cluster.oracle().verdict());
  EXPECT_GT(clients.acknowledged(), 0);
}

TEST(RealThreadsOfMembers, EnterEachEpochUnderLoad) {
  const std::unique_ptr<Runtime> runtime = NewRealRuntime();
  const auto in_shards = [](OrdererOptions& stub) {
    stub.fan_out = 2;
    stub.least_coded_bytes = 0;
  };
  Cluster cluster(
      *runtime,
      {.followers = 1, .disk_latency = {}, .adjust_stub = in_shards, .members_change = true});
  cluster.StartAll();
  Clients clients(cluster, 1, milliseconds(100));
  std::vector<NodeId> members = cluster.replicas();
  for (int round = 0; round < 3; ++round) {
    std::ranges::rotate(members, members.begin() + 1);
    const Submission change = cluster.ChangeTo({members.begin(), members.end() - 1});
    ASSERT_TRUE(cluster.WaitFor(kLimit, [&] {
      return cluster.replica(members.back())->Submit(change, kLimit).ok();
    })) << cluster.oracle().verdict().message();
  }
  EXPECT_TRUE(cluster.WaitFor(
      kLimit, [&] { return cluster.Serve(members, Next(cluster.chain().floor())); }));
  clients.Stop();
  EXPECT_OK(cluster.oracle().verdict());
}

}  // namespace
}  // namespace tallyfold::sim
