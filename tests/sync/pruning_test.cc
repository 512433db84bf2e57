// Retention: a version is either wholly readable or refused as pruned, whatever interrupts.

#include <cctype>
#include <map>

#include "base/check.h"
#include "disk/files.h"
#include "sync/sweep.h"

namespace tallyfold {
namespace {

using std::chrono::milliseconds;
using std::chrono::minutes;

void StartAt(TestNode& node, ServingLedger& ledger, Version version) {
  ASSERT_OK(node.Open());
  ASSERT_OK(node.engine().Initialize(ledger.genesis()));
  ASSERT_OK(ledger.Feed(node.engine(), version));
}

// Gives the background work time to do all that it will. Sealing begins after a minute.
void Settle(TestNode& node) { node.runtime().Sleep(minutes(1) + std::chrono::seconds(30)); }

void ExpectWholeOrRefused(TestNode& node, const Model& model, std::uint64_t window) {
  const Version tip = node.engine().committed()->header.version;
  for (Version version{0}; version <= tip; version = Next(version)) {
    const testing::AssertionResult whole = MatchesAt(node.engine(), model, version);
    if (whole) continue;
    ASSERT_TRUE(HasCode(node.engine().ReadAt(version), Code::kPruned)) << whole.message();
    ASSERT_LE(Number(version) + window, Number(tip));
  }
}

// By path, with the numbers in each file's name left out.
std::map<std::string, int> CountFiles(TestNode& node) {
  std::map<std::string, int> counts;
  for (const std::vector<std::string> paths = *ListFiles(node.disk(), "/data");
       const std::string& path : paths) {
    std::string name = path.substr(path.rfind('/') + 1);
    if (name.ends_with(".log")) name = ".log";
    if (name.ends_with(".sealed")) name = ".sealed";
    if (name.starts_with("catalog-")) name = "catalog-";
    std::erase_if(name, [](char c) { return std::isdigit(c) != 0; });
    ++counts[JoinPath(ParentOf(path), name)];
  }
  return counts;
}

// Small bases are mostly parity and padding, which no pruning frees.
std::uint64_t BytesBesideBases(TestNode& node) {
  std::uint64_t bytes = *node.disk().Usage()->bytes;
  for (const std::vector<std::string> paths = *ListFiles(node.disk(), "/data");
       const std::string& path : paths) {
    if (path.find("/base_") != path.npos) bytes -= ReadRawFile(node.disk(), path)->size();
  }
  return bytes;
}

class PruningSweep : public FaultSweep {};
INSTANTIATE_SWEEPS(PruningSweep);

TEST_P(PruningSweep, Gap31_KeepingOneVersionKeepsWhatRecoveryNeeds) {
  Simulate(31, [&](Runtime& runtime) {
    ServingLedger ledger(runtime, {.accounts = 40, .versions = 8});
    Sweep([&](const Fault& fault, bool& struck) {
      TestNode node(runtime, fault.after);
      node.options().retained_versions = 1;
      ASSERT_NO_FATAL_FAILURE(StartAt(node, ledger, Version{1}));
      node.Stall("/pages_", milliseconds(700));
      Version acknowledged{1};
      ASSERT_NO_FATAL_FAILURE(RunStruck(node, fault, struck, [&] {
        for (; acknowledged < ledger.model().tip(); acknowledged = Next(acknowledged)) {
          TF_TRY(ledger.Feed(node.engine(), Next(acknowledged)));
          runtime.Sleep(milliseconds(500));
        }
        Settle(node);
        return Status();
      }));
      EXPECT_GE(node.engine().committed()->header.version, acknowledged);
      ASSERT_NO_FATAL_FAILURE(ExpectWholeOrRefused(node, ledger.model(), 1));

      ASSERT_OK(ledger.Feed(node.engine(), ledger.model().tip()));
      node.Stall({}, {});
      Settle(node);
      EXPECT_GT(node.engine().floor(), Version{0});
      EXPECT_TRUE(HoldsFrom(node, ledger.model(), *node.engine().floor()));
    });
  });
}

TEST_P(PruningSweep, Gap32_PruningThatStopsHalfwayLeaksNoSpace) {
  Simulate(32, [&](Runtime& runtime) {
    constexpr std::uint64_t kWindow = 3;
    ServingLedger ledger(runtime, {.accounts = 40, .versions = 30});
    TestNode unpruned(runtime, 0);
    ASSERT_NO_FATAL_FAILURE(StartAt(unpruned, ledger, ledger.model().tip()));
    unpruned.Close();
    EngineOptions pruning = SmallEngineOptions();
    pruning.retained_versions = kWindow;

    const auto prune = [&](TestNode& node) {
      TF_TRY(node.Open());
      Settle(node);
      return Status();
    };
    TestNode undisturbed(runtime, 0, pruning);
    ASSERT_OK(CopyAll(unpruned.disk(), "/data", undisturbed.disk(), "/data"));
    ASSERT_OK(prune(undisturbed));
    ASSERT_LT(BytesBesideBases(undisturbed), BytesBesideBases(unpruned) * 2 / 3);
    std::map<std::string, int> fewest = CountFiles(undisturbed);

    Sweep([&](const Fault& fault, bool& struck) {
      TestNode node(runtime, fault.after, pruning);
      ASSERT_OK(CopyAll(unpruned.disk(), "/data", node.disk(), "/data"));
      ASSERT_NO_FATAL_FAILURE(RunStruck(node, fault, struck, [&] { return prune(node); }));
      ASSERT_NO_FATAL_FAILURE(ExpectWholeOrRefused(node, ledger.model(), kWindow));

      Settle(node);
      EXPECT_TRUE(HoldsFrom(node, ledger.model(), *undisturbed.engine().floor()));
      for (const auto& [kind, count] : CountFiles(node)) {
        // A shard puts off a new base, or a move of its pages, that would free less than a file.
        const bool put_off = kind.starts_with("/data/state_") &&
                             (kind.ends_with(".log") || kind.ends_with("/pages_"));
        EXPECT_LE(count, fewest[kind] + (put_off ? 1 : 0)) << kind;
      }
    });
  });
}

TEST(Pruning, KeepsTheDiskFlatUnderEndlessCommits) {
  Simulate(1, [&](Runtime& runtime) {
    LedgerShape shape{.versions = 0};
    shape.engine.retained_versions = 20;
    ServingLedger ledger(runtime, shape);
    const auto bytes_after = [&](std::size_t versions) {
      for (std::size_t i = 0; i < versions; ++i) {
        ledger.Grow(1);
        runtime.Sleep(milliseconds(100));
      }
      Settle(ledger.node());
      return *ledger.node().disk().Usage()->bytes;
    };
    const std::uint64_t early = bytes_after(100);
    EXPECT_LT(bytes_after(900), early * 3 / 2);
    const std::uint64_t changes = ledger.node().disk().tally().changes;
    Settle(ledger.node());
    EXPECT_EQ(ledger.node().disk().tally().changes, changes) << "an idle node keeps writing";
    ExpectWholeOrRefused(ledger.node(), ledger.model(), 20);
  });
}

TEST(Pruning, FreesAFullDisk) {
  Simulate(1, [&](Runtime& runtime) {
    ServingLedger ledger(runtime, {.versions = 200});
    TestNode node(runtime, 1);
    ASSERT_NO_FATAL_FAILURE(StartAt(node, ledger, Version{150}));
    ASSERT_OK(node.disk().SetQuota({.bytes = node.disk().Usage()->bytes}));
    ASSERT_TRUE(HasCode(ledger.Feed(node.engine(), ledger.model().tip()), Code::kDiskFull));

    node.options().retained_versions = 5;
    ASSERT_OK(node.Open());
    EXPECT_TRUE(Eventually(runtime, [&] {
      if (ledger.Feed(node.engine(), ledger.model().tip()).ok()) return true;
      EXPECT_OK(node.Recover());
      runtime.Sleep(std::chrono::seconds(2));
      return false;
    }));
    ExpectWholeOrRefused(node, ledger.model(), 5);
  });
}

TEST(Pruning, NeverStallsCommits) {
  Simulate(1, [&](Runtime& runtime) {
    ServingLedger ledger(runtime, {.versions = 100});
    TestNode node(runtime, 1);
    node.options().retained_versions = 2;
    ASSERT_NO_FATAL_FAILURE(StartAt(node, ledger, Version{1}));
    node.disk().Inject({.kind = Fault::Kind::kHold,
                        .operations = Operations::kRemove,
                        .path = ".log",
                        .times = Fault::kForever});
    for (Version version{2}; version <= ledger.model().tip(); version = Next(version)) {
      const Time started = runtime.Now();
      EXPECT_OK(ledger.Feed(node.engine(), version));
      EXPECT_LT(runtime.Now() - started, milliseconds(50));
      runtime.Sleep(milliseconds(200));
    }
    EXPECT_GT(node.disk().tally().held, 0);
    node.disk().ClearFaults();
  });
}

TEST(Pruning, Gap33_AReadThatPruningOvertakesIsRightOrRefused) {
  Simulate(33, [&](Runtime& runtime) {
    ServingLedger ledger(runtime, {.accounts = 40, .versions = 120});
    TestNode node(runtime, 33);
    node.options().retained_versions = 2;
    ASSERT_NO_FATAL_FAILURE(StartAt(node, ledger, Version{1}));
    node.disk().Inject({.kind = Fault::Kind::kSlow,
                        .operations = Operations::kRead,
                        .times = Fault::kForever,
                        .chance = 0.05,
                        .delay = milliseconds(500)});
    const std::vector<std::string> keys = ledger.model().Keys();
    std::size_t answered = 0;
    std::size_t refused = 0;
    const auto read_until_refused = [&](const std::shared_ptr<const Snapshot>& snapshot) {
      for (int round = 0; round < 200; ++round, runtime.Sleep(milliseconds(300))) {
        const Version version = snapshot->header().version;
        const std::string_view key = keys[runtime.Random() % keys.size()];
        const auto proofs = snapshot->Prove({&key, 1});
        const auto records = snapshot->Records();
        if (proofs.ok()) {
          EXPECT_EQ(proofs->front(), ledger.model().Prove(version, key));
        }
        if (records.ok()) {
          EXPECT_EQ(*records, ledger.model().block(version).records);
        }
        if (!proofs.ok() || !records.ok()) {
          EXPECT_TRUE(HasCode(proofs.ok() ? records.status() : proofs.status(), Code::kPruned));
          ++refused;
          return;
        }
        ++answered;
      }
    };
    {
      std::vector<std::unique_ptr<Thread>> readers;
      for (Version version{2}; version <= ledger.model().tip(); version = Next(version)) {
        ASSERT_OK(ledger.Feed(node.engine(), version));
        readers.push_back(runtime.Spawn("reader", [&, snapshot = *node.engine().ReadAt(version)] {
          read_until_refused(snapshot);
        }));
        runtime.Sleep(milliseconds(100));
      }
    }
    EXPECT_GT(answered, 0);
    EXPECT_GT(refused, 0);
  });
}

}  // namespace
}  // namespace tallyfold
