#include "sim/simulation.h"

#include "disk/files.h"
#include "sim/clients.h"
#include "sim/scenario.h"
#include "support/sim_runtime.h"

namespace tallyfold::sim {
namespace {

class Seeded : public testing::TestWithParam<int> {};
INSTANTIATE_TEST_SUITE_P(Simulation, Seeded, testing::Range(1, 101));
INSTANTIATE_TEST_SUITE_P(Further, Seeded, testing::Range(250, 280));
INSTANTIATE_TEST_SUITE_P(Settling, Seeded, testing::Range(300, 330));
INSTANTIATE_TEST_SUITE_P(Paying, Seeded, testing::Range(700, 710));
INSTANTIATE_TEST_SUITE_P(History, Seeded, testing::Range(800, 830));
// Seeds that once failed. What a seed plays changes whenever the protocol or the faults do.
INSTANTIATE_TEST_SUITE_P(Rare, Seeded, testing::Values(2951, 603135, 1000722));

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

void ExpectReached(std::uint64_t first_seed, std::set<std::string> unreached) {
  for (std::uint64_t seed = first_seed; seed < first_seed + 100 && !unreached.empty(); ++seed) {
    for (const auto& [name, count] : Simulate({.seed = seed}).tallies) {
      if (count > 0) unreached.erase(name);
    }
  }
  EXPECT_EQ(unreached, std::set<std::string>());
}

TEST(Simulation, ReachesTheRarePaths) {
  ExpectReached(
      1, {"blocks replaced", "halts: root_mismatch", "reads from sealed files",
          "nodes whose logs sealed files replaced", "repairs", "restores that finished",
          "retries given their first receipt", "rollbacks", "rounds of forgetting that finished",
          "shards lost, damaged or forged", "snapshot syncs", "superseded processes that came back",
          "validators that rejoined", "versions fetched"});
}

TEST(Simulation, ReachesEveryRiskToHistory) {
  ExpectReached(800,
                {"backups of what was set aside", "changes of retention", "changes of validators",
                 "copied directories", "inventories beside a gap", "inventories with cold files",
                 "lost catalogs", "lost sealed files", "restores over history", "resyncs"});
}

std::vector<std::string> SealedFilesIn(Cluster& cluster, const std::string& folder,
                                       NodeId replica = kA) {
  std::vector<std::string> files = *ListFiles(cluster.files(replica), folder);
  std::erase_if(files, [](const std::string& file) { return !file.ends_with(".sealed"); });
  EXPECT_FALSE(files.empty());
  return files;
}

// The records are lost after `excuse` has told the inventory of something else.
void ExpectLossIsCaught(const std::function<void(Cluster&, Inventory&)>& excuse) {
  const std::unique_ptr<SimRuntime> runtime = SimRuntime::Create({.seed = 1});
  runtime->Run([&] {
    Cluster cluster(*runtime, {.validators = 1});
    cluster.StartAll();
    Clients clients(cluster, 1, std::chrono::milliseconds(500));
    runtime->Sleep(std::chrono::seconds(3));
    clients.Stop();
    runtime->Sleep(std::chrono::seconds(30));
    Tallies tallies;
    Inventory inventory(cluster, tallies);
    inventory.Take();
    cluster.Stop(kA, Cluster::Ending::kClean);
    excuse(cluster, inventory);
    inventory.Take();
    EXPECT_OK(cluster.oracle().verdict());

    cluster.Destroy(kA, SealedFilesIn(cluster, "/data/transactions"));
    inventory.Take();
    EXPECT_EQ(cluster.oracle().verdict().message().substr(0, 2), "H1");
  });
}

TEST(Simulation, TheInventoryCatchesTheLossOfAFileThatNothingGaveUp) {
  ExpectLossIsCaught([](Cluster&, Inventory&) {});
}

TEST(Simulation, AVouchedResyncExcusesNoLossThatItsLogDoesNotName) {
  ExpectLossIsCaught([](Cluster&, Inventory& inventory) { inventory.NoteVouchedResync(kA); });
}

TEST(Simulation, ADestroyedFileExcusesNoLossInAnotherStore) {
  ExpectLossIsCaught([](Cluster& cluster, Inventory& inventory) {
    const std::string table = SealedFilesIn(cluster, "/data/state_00").at(0);
    inventory.Spare(kA, table);
    cluster.Destroy(kA, {table});
  });
}

TEST(Simulation, AFileThatHasComeBackExcusesNoSecondLoss) {
  ExpectLossIsCaught([](Cluster& cluster, Inventory& inventory) {
    for (const std::string& file : SealedFilesIn(cluster, "/data/transactions"))
      inventory.Spare(kA, file);
  });
}

TEST(Simulation, AResyncOwesNoStartToVersionsWhoseRecordsWereDestroyed) {
  const std::unique_ptr<SimRuntime> runtime = SimRuntime::Create({.seed = 1});
  runtime->Run([&] {
    Cluster cluster(*runtime, {.validators = 1, .followers = 1});
    const NodeId follower = cluster.replicas().back();
    cluster.StartAll();
    Clients clients(cluster, 1, std::chrono::milliseconds(500));
    runtime->Sleep(std::chrono::seconds(5));
    const std::vector<std::string> oldest = SealedFilesIn(cluster, "/data/transactions", follower);
    clients.Stop();
    runtime->Sleep(std::chrono::seconds(30));
    Tallies tallies;
    Inventory inventory(cluster, tallies);
    inventory.Take();

    cluster.StopAll(Cluster::Ending::kClean);
    for (const std::string& file : oldest) inventory.Spare(follower, file);
    cluster.Destroy(follower, oldest);
    cluster.Start(follower);
    runtime->Sleep(std::chrono::seconds(1));
    EXPECT_OK(cluster.replica(follower)->Resync({.last_copy = true}));
    runtime->Sleep(std::chrono::seconds(5));
    inventory.Take();
    EXPECT_OK(cluster.oracle().verdict());
    EXPECT_GT(tallies["versions left with no start"], 0U);
  });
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
