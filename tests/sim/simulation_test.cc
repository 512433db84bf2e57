#include "sim/simulation.h"

#include "sim/scenario.h"

namespace tallyfold::sim {
namespace {

class Seeded : public testing::TestWithParam<int> {};
INSTANTIATE_TEST_SUITE_P(Simulation, Seeded, testing::Range(1, 101));
INSTANTIATE_TEST_SUITE_P(Further, Seeded, testing::Range(250, 280));
INSTANTIATE_TEST_SUITE_P(Settling, Seeded, testing::Range(300, 330));
// Seeds that once failed. What a seed plays changes whenever the protocol or the faults do.
INSTANTIATE_TEST_SUITE_P(Rare, Seeded, testing::Values(603135, 1000722));

TEST_P(Seeded, KeepsEveryPromiseAndConverges) {
  EXPECT_OK(Simulate({.seed = static_cast<std::uint64_t>(GetParam())}).verdict)
      << "replay it with: simulate " << GetParam();
}

TEST(Simulation, OneSeedReplaysARun) {
  const SimulationOptions options{.seed = 3, .faulty_time = std::chrono::seconds(5)};
  const SimulationResult first = Simulate(options);
  const SimulationResult second = Simulate(options);
  EXPECT_EQ(first.fingerprint, second.fingerprint);
  EXPECT_EQ(first.tallies, second.tallies);
}

TEST(Simulation, ReachesTheRarePaths) {
  std::set<std::string> unreached = {"blocks replaced",
                                     "halts: root_mismatch",
                                     "reads from sealed files",
                                     "nodes whose logs sealed files replaced",
                                     "repairs",
                                     "restores that finished",
                                     "retries given their first receipt",
                                     "rollbacks",
                                     "rounds of forgetting that finished",
                                     "shards lost, damaged or forged",
                                     "snapshot syncs",
                                     "superseded processes that came back",
                                     "versions fetched"};
  for (std::uint64_t seed = 1; seed <= 100 && !unreached.empty(); ++seed) {
    for (const auto& [name, count] : Simulate({.seed = seed}).tallies) {
      if (count > 0) unreached.erase(name);
    }
  }
  EXPECT_EQ(unreached, std::set<std::string>());
}

// The oracle is worth nothing unless it can fail.
TEST(Simulation, TheOracleCatchesPlantedViolations) {
  const Genesis genesis{"planted", {{}, {}, {}, {}}, {{}}};
  const KeyValues state{{"m/ledger", "planted"}};
  const auto vote = [](std::uint8_t root) {
    Header header{.version = Version{1}};
    header.state_root.bytes[0] = root;
    return wire::Ballot{.term = Term{1}, .votes = {{header}}};
  };
  const std::map<std::string, std::function<void(Oracle&)>> plants = {
      {"A1",
       [&](Oracle& oracle) {
         oracle.Observe(kA, vote(1));
         oracle.Observe(kA, vote(2));
       }},
      {"A2",
       [&](Oracle& oracle) {
         oracle.Observe(kA, vote(1));
         oracle.CheckVoteLog(kA, {.term = Term{1}});
       }},
      {"A3",
       [](Oracle& oracle) {
         for (const std::uint64_t nonce : {1, 2}) {
           oracle.Observe(kStub, wire::Claim{Term{1}, nonce});
           oracle.Observe(kA, wire::Grant{nonce, true});
         }
       }},
      {"A4", [](Oracle& oracle) { oracle.CheckCommitted(kA, {.version = Version{1}}); }},
      {"A6", [](Oracle& oracle) { oracle.CheckAcknowledged({}, {Version{1}}); }},
      {"A8",
       [&](Oracle& oracle) {
         oracle.NoteStart(kA);
         oracle.Observe(kA, vote(1));
       }},
      {"P2",
       [](Oracle& oracle) { oracle.Observe(kStub, wire::Bulletin{.certificate = Certificate{}}); }},
  };
  for (const auto& [rule, plant] : plants) {
    Oracle oracle(genesis, state);
    plant(oracle);
    EXPECT_EQ(oracle.verdict().message().substr(0, 2), rule);
  }
}

}  // namespace
}  // namespace tallyfold::sim
