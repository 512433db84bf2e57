// The paged layout's own files under faults: every I/O of checkpoints, splits, cleaning, pruning
// and repair, and damage to each kind of file.

#include <gmock/gmock.h>

#include <atomic>
#include <tuple>

#include "base/check.h"
#include "disk/files.h"
#include "merkle/verify.h"
#include "state/paged_rig.h"
#include "stores/paged/repair/refetch.h"

namespace tallyfold {
namespace {

using Kind = Fault::Kind;
constexpr int kParts = 4;

// Closes the state, and damages the first page in every 4 KiB of shard 0's files of pages.
void DamagePages(PagedRig& rig) {
  rig.driver.Close();
  PagedRig::Image image = rig.Save("state_00/pages_");
  ASSERT_FALSE(image.empty());
  for (auto& [path, bytes] : image) {
    for (std::size_t start = 0; start < bytes.size(); start += kPageBytes) bytes[start] ^= 1;
  }
  rig.Restore(image, "state_00/pages_");
}

// The parameters are the fault, and which of the sweep's points this case takes.
class PagedSweep : public testing::TestWithParam<std::tuple<Kind, int>> {
 protected:
  // Strikes each change to a path that contains `path` in turn, until `work` outruns the fault.
  static void Sweep(const std::string& path, const std::function<void(PagedRig&)>& prepare,
                    const std::function<Status(PagedRig&)>& work,
                    const std::function<void(PagedRig&)>& recover) {
    bool struck = true;
    std::uint64_t point = std::get<1>(GetParam());
    for (; struck && !HasFailure(); point += kParts) {
      SCOPED_TRACE(fmt::format("point {} of {}", point, path));
      PagedRig::Run(point, [&](PagedRig& rig) {
        ASSERT_NO_FATAL_FAILURE(prepare(rig));
        const std::uint64_t before = rig.disk->tally().struck;
        rig.disk->Inject({.kind = std::get<0>(GetParam()), .path = path, .after = point});
        const Status outcome = work(rig);
        struck = rig.disk->tally().struck > before;
        ASSERT_TRUE(struck || outcome.ok()) << outcome.ToString();
        ASSERT_NO_FATAL_FAILURE(recover(rig));
        // What recovery relied on must be durable, even if the fault left it only in cache.
        ASSERT_NO_FATAL_FAILURE(rig.CommitBlocks(3));
        rig.disk->CutPower();
        ASSERT_NO_FATAL_FAILURE(rig.Restart());
        rig.ExpectWhole();
      });
    }
    EXPECT_TRUE(HasFailure() || point > 2 * kParts) << "the work hardly touched " << path;
  }
};

TEST_P(PagedSweep, CommitsSplitsAndCheckpoints) {
  for (const char* path : {"state_00", "tree_00"}) {
    Sweep(
        path, [](PagedRig&) {},
        [](PagedRig& rig) {
          for (int i = 0; i < 20; ++i) TF_TRY(rig.CommitNext());
          EXPECT_THAT(rig.Files("state_00/pages_"), testing::Not(testing::IsEmpty()));
          return Status();
        },
        &PagedRig::Restart);
  }
}

TEST_P(PagedSweep, RollbacksThatKeepTheCache) {
  const auto work = [](PagedRig& rig) -> Status {
    std::uint64_t struck = 0;
    for (std::size_t round = 0; round < 6; ++round) {
      std::vector<Write> writes;
      for (std::size_t i = round; i < rig.keys.size(); i += 3) writes.push_back({rig.keys[i], "x"});
      TF_TRY(rig.driver.Apply(BlockOf(writes)).status());
      for (Store* store : rig.driver.state().stores()) TF_TRY(store->Flush(rig.driver.tip()));
      TF_ASSIGN(const bool kept, rig.driver.RollBack());
      EXPECT_EQ(kept, rig.disk->tally().struck == struck);
      struck = rig.disk->tally().struck;
      for (int i = 0; i < 2; ++i) TF_TRY(rig.CommitNext());
    }
    return {};
  };
  for (const char* path : {"state_00", "tree_00"}) {
    Sweep(path, [](PagedRig&) {}, work, &PagedRig::Restart);
  }
}

TEST_P(PagedSweep, Gap32_PruningLeavesWholeVersionsAndLeaksNoSpace) {
  Sweep(
      "state_00", [](PagedRig& rig) { rig.CommitBlocks(14); },
      [](PagedRig& rig) { return rig.driver.Prune(Version{12}); },
      [](PagedRig& rig) {
        ASSERT_NO_FATAL_FAILURE(rig.Restart());
        ASSERT_NO_FATAL_FAILURE(rig.ExpectWhole());
        EXPECT_TRUE(HasCode(rig.driver.state().Get(Version{11}, {}), Code::kPruned));
        ASSERT_OK(rig.driver.Prune(Version{12}));
        EXPECT_THAT(rig.Files("state_00/base_"),
                    testing::ElementsAre(testing::HasSubstr("base_000012-1-"),
                                         testing::HasSubstr("base_index_000012-1-")));
      });
}

TEST_P(PagedSweep, ARepairThatIsInterruptedCanBeMadeAgain) {
  for (const char* lost : {"state_00/", "state_00/0", "state_00/pages_"}) {
    SCOPED_TRACE(lost);
    Sweep(
        "_00",
        [&](PagedRig& rig) {
          ASSERT_NO_FATAL_FAILURE(rig.CommitAndRebase());
          rig.driver.Close();
          ASSERT_FALSE(rig.Files(lost).empty());
          rig.Restore({}, lost);
        },
        [](PagedRig& rig) { return rig.driver.Repair(rig.model, /*with_peers=*/true).status(); },
        [](PagedRig& rig) {
          rig.driver.Close();
          rig.disk->ClearFaults();
          if (rig.disk->down()) rig.disk->Restart();
          ASSERT_OK(rig.driver.Repair(rig.model, /*with_peers=*/true));
          rig.Restart();
        });
  }
}

TEST_P(PagedSweep, MendingPagesCanBeInterruptedToo) {
  const auto repair = [](PagedRig& rig) {
    return rig.driver.Repair(rig.model, /*with_peers=*/false).status();
  };
  Sweep(
      "_00",
      [&](PagedRig& rig) {
        ASSERT_NO_FATAL_FAILURE(rig.CommitAndRebase());
        ASSERT_NO_FATAL_FAILURE(rig.CommitBlocks(20));
        DamagePages(rig);
      },
      repair,
      [&](PagedRig& rig) {
        rig.driver.Close();
        rig.disk->ClearFaults();
        if (rig.disk->down()) rig.disk->Restart();
        ASSERT_OK(repair(rig));
        rig.Restart();
      });
}

INSTANTIATE_TEST_SUITE_P(, PagedSweep,
                         testing::Combine(testing::Values(Kind::kPowerCut, Kind::kKill,
                                                          Kind::kFail),
                                          testing::Range(0, kParts)));

// Returns whether any read failed. None may be wrong.
bool ExpectRightOrCorrupt(PagedRig& rig) {
  const Result<Hash> root = rig.driver.Recover(/*read_only=*/true);
  if (!root.ok()) return true;
  EXPECT_EQ(*root, rig.model.header(rig.model.tip()).state_root);
  State& state = rig.driver.state();
  bool failed = !state.Verify(rig.model.tip()).ok();
  for (const Version version : {rig.driver.floor(), Previous(rig.model.tip()), rig.model.tip()}) {
    for (const std::string& key : rig.keys) {
      const Hash key_hash = ModelSha256(key);
      const auto values = state.Get(version, {&key_hash, 1});
      const auto proofs = state.Prove(version, {&key_hash, 1});
      const Value expected = rig.model.Get(version, key);
      EXPECT_TRUE(values.ok() ? values->front() == expected : HasCode(values, Code::kCorrupt));
      if (proofs.ok()) {
        EXPECT_OK(VerifyStateProof(rig.model.header(version).state_root, key, proofs->front()));
      } else {
        EXPECT_TRUE(HasCode(proofs, Code::kCorrupt));
      }
      if (!values.ok() || !proofs.ok()) {
        EXPECT_TRUE(failed) << "verification missed damage that a read met";
      }
    }
  }
  return failed;
}

// The parameters are part of a file's path, and whether the history has been pruned.
class PagedDamage : public testing::TestWithParam<std::tuple<std::string, bool>> {
 protected:
  static void Prepare(PagedRig& rig) {
    if (std::get<1>(GetParam())) {
      ASSERT_NO_FATAL_FAILURE(rig.CommitAndRebase());
    }
    ASSERT_NO_FATAL_FAILURE(rig.CommitBlocks(12));
    rig.runtime.Sleep(std::chrono::seconds(1));
    rig.driver.Close();
  }

  static void RepairAndCheck(PagedRig& rig) {
    const bool needs_peers = std::get<0>(GetParam()).find("base_") != std::string::npos;
    ASSERT_OK(rig.driver.Repair(rig.model, needs_peers));
    ASSERT_NO_FATAL_FAILURE(rig.Restart());
    ASSERT_NO_FATAL_FAILURE(rig.CommitBlocks(2));
    rig.ExpectWhole();
  }
};

TEST_P(PagedDamage, Gap22_AFlippedBitIsNeverServedAndIsRepaired) {
  int noticed = 0;
  for (std::uint64_t seed = 0; seed < 16 && !HasFailure(); ++seed) {
    PagedRig::Run(seed, [&](PagedRig& rig) {
      ASSERT_NO_FATAL_FAILURE(Prepare(rig));
      PagedRig::Image image = rig.Save(std::get<0>(GetParam()));
      ASSERT_FALSE(image.empty());
      std::mt19937_64 random(seed);
      auto& [path, bytes] = *std::next(image.begin(), random() % image.size());
      std::size_t offset = random() % bytes.size();
      while (bytes[offset] == 0) offset = random() % bytes.size();
      SCOPED_TRACE(fmt::format("byte {} of {}", offset, path));
      bytes[offset] ^= 1 << (random() % 8);
      rig.Restore(image, std::get<0>(GetParam()));
      noticed += ExpectRightOrCorrupt(rig) ? 1 : 0;
      RepairAndCheck(rig);
    });
  }
  // Dead pages and the log before a base hold nothing that is needed.
  EXPECT_GT(noticed, 0);
}

TEST_P(PagedDamage, Gap13_LostFilesAreRepaired) {
  PagedRig::Run(1, [&](PagedRig& rig) {
    ASSERT_NO_FATAL_FAILURE(Prepare(rig));
    rig.Restore({}, std::get<0>(GetParam()));
    ExpectRightOrCorrupt(rig);
    RepairAndCheck(rig);
  });
}

TEST_P(PagedDamage, Gap13_OlderCopiesAreRepaired) {
  PagedRig::Run(1, [&](PagedRig& rig) {
    ASSERT_NO_FATAL_FAILURE(rig.CommitBlocks(6));
    const PagedRig::Image older = rig.Save(std::get<0>(GetParam()));
    ASSERT_NO_FATAL_FAILURE(Prepare(rig));
    rig.Restore(older, std::get<0>(GetParam()));
    ExpectRightOrCorrupt(rig);
    RepairAndCheck(rig);
  });
}

INSTANTIATE_TEST_SUITE_P(, PagedDamage,
                         testing::Combine(testing::Values("state_00/0", "state_00/pages_",
                                                          "state_00/base_0", "state_00/base_index_",
                                                          "merkle/tree_00", "merkle/0"),
                                          testing::Bool()));

TEST(PagedRepair, ABadBlockOfTheBaseFetchesOnlyItsKeys) {
  PagedRig::Run(1, [](PagedRig& rig) {
    KeyValues genesis;
    for (const std::string& key : CrowdedKeys(2000, kShardBits))
      genesis[key] = std::string(100, 'v');
    rig.model = Model(genesis);
    ASSERT_OK(rig.driver.Load(genesis));
    rig.driver.Close();
    PagedRig::Image image = rig.Save("state_00/base_0");
    for (const std::size_t sector : {2, 4}) image.begin()->second[sector * kPageBytes] ^= 1;
    rig.Restore(image, "state_00/base_0");

    EXPECT_TRUE(HasCode(rig.driver.Repair(rig.model, /*with_peers=*/false), Code::kUnavailable));
    const Result<std::size_t> fetched = rig.driver.Repair(rig.model, /*with_peers=*/true);
    ASSERT_OK(fetched);
    EXPECT_LT(*fetched, genesis.size() / 10);
    ASSERT_NO_FATAL_FAILURE(rig.Restart());
    EXPECT_OK(rig.driver.state().Verify(Version{0}));
  });
}

TEST(PagedRepair, ALargeShardThatIsNotSuspectedIsNotSearched) {
  PagedRig::Run(1, [](PagedRig& rig) {
    ASSERT_NO_FATAL_FAILURE(rig.CommitBlocks(150));
    const auto reads_to_repair = [&](std::optional<Location> met_at) {
      rig.driver.Close();
      const std::uint64_t before = rig.disk->counters().read_bytes;
      EXPECT_OK(rig.driver.Repair(rig.model, /*with_peers=*/false, std::move(met_at)));
      return rig.disk->counters().read_bytes - before;
    };
    const std::uint64_t searching_all = reads_to_repair(std::nullopt);
    EXPECT_LT(reads_to_repair(Location{.store = "state_03"}), searching_all * 2 / 3);

    const std::string path = rig.Files("state_00/0").front();
    std::string bytes = rig.Read(path);
    bytes[bytes.size() - 100] ^= 1;
    rig.Write(path, bytes);
    ASSERT_NO_FATAL_FAILURE(rig.Restart());
    const Status damage = rig.driver.state().Verify(rig.model.tip()).status();
    ASSERT_TRUE(HasCode(damage, Code::kCorrupt));
    reads_to_repair(damage.location());
    ASSERT_NO_FATAL_FAILURE(rig.Restart());
    rig.ExpectWhole();
  });
}

TEST(PagedRepair, DamagedPagesAreMendedWithoutRebuildingTheRest) {
  for (const bool rebased : {false, true}) {
    PagedRig::Run(1, [&](PagedRig& rig) {
      KeyValues genesis = rig.model.StateAt(Version{0});
      for (const std::string& key : CrowdedKeys(3000, kShardBits)) genesis[key] = key;
      rig.model = Model(genesis);
      ASSERT_OK(rig.driver.Load(genesis));
      ASSERT_NO_FATAL_FAILURE(rig.CommitBlocks(100));
      if (rebased) {
        ASSERT_OK(rig.driver.Prune(Version{70}));
      }
      const auto writes_to_repair = [&](const std::optional<Location>& met_at) {
        const std::uint64_t before = rig.disk->counters().written_bytes;
        EXPECT_OK(rig.driver.Repair(rig.model, /*with_peers=*/false, met_at));
        return rig.disk->counters().written_bytes - before;
      };

      ASSERT_NO_FATAL_FAILURE(DamagePages(rig));
      const std::uint64_t mending =
          writes_to_repair(Location{.file = rig.Files("state_00/pages_").front()});
      ASSERT_NO_FATAL_FAILURE(rig.Restart());
      ASSERT_NO_FATAL_FAILURE(rig.ExpectWhole());

      rig.driver.Close();
      rig.Restore({}, "state_00/pages_");
      EXPECT_GT(mending, 0);
      EXPECT_LT(mending, writes_to_repair(std::nullopt) / 4);
    });
  }
}

TEST(PagedRepair, TheFetchedPartsOfALostShardFollowItsData) {
  const auto depth_after = [](std::uint64_t nth, std::size_t bytes) {
    const paged::Place fetched{nth << 44, 20};
    const paged::Place next = paged::NextPartToFetch(fetched, bytes);
    EXPECT_EQ(next.bits, fetched.last() + 1);
    return next.depth;
  };
  EXPECT_EQ(depth_after(1, 1000), 19);
  EXPECT_EQ(depth_after(2, 1000), 20);  // A wider part cannot start there.
  EXPECT_EQ(depth_after(1, 3 << 20), 20);
  EXPECT_EQ(depth_after(1, 5 << 20), 21);
  EXPECT_EQ(depth_after(1, 100 << 20), 25);
}

TEST(PagedScrub, APassFindsDamageThatNoReadHasMet) {
  for (const char* part : {"state_00/0", "state_00/base_0", "merkle/tree_00", "merkle/0"}) {
    SCOPED_TRACE(part);
    PagedRig::Run(1, [&](PagedRig& rig) {
      const auto pass = [&]() -> Status {
        for (bool ended = false; !ended;) {
          TF_ASSIGN(const State::ScrubStep step, rig.driver.state().Scrub(2000));
          ended = step.pass_ended;
        }
        return {};
      };
      ASSERT_NO_FATAL_FAILURE(rig.CommitBlocks(20));
      rig.runtime.Sleep(std::chrono::seconds(1));
      ASSERT_OK(pass());
      const std::string path = rig.Files(part).front();
      std::string bytes = rig.Read(path);
      // Parity mends no more than one of the last sector and the last but two.
      const std::size_t last = bytes.find_last_not_of('\0');
      bytes[last] ^= 1;
      if (path.find("base_") != path.npos) bytes[last - 2 * kPageBytes] ^= 1;
      rig.Write(path, bytes);
      EXPECT_TRUE(HasCode(pass(), Code::kCorrupt));
    });
  }
}

TEST(PagedPruning, Gap31_KeepingOneVersionSurvivesPowerCutsThroughout) {
  PagedRig::Run(3, [](PagedRig& rig) {
    for (int round = 0; round < 40; ++round) {
      rig.disk->Inject({.kind = Kind::kPowerCut, .after = rig.random() % 600});
      while (rig.CommitNext().ok() && rig.driver.Prune(rig.model.tip()).ok()) continue;
      ASSERT_TRUE(rig.disk->down());
      ASSERT_NO_FATAL_FAILURE(rig.Restart());
      ASSERT_NO_FATAL_FAILURE(rig.ExpectWhole());
    }
    EXPECT_LT(rig.Files("state_00/").size(), 20);
  });
}

TEST(PagedPruning, ALeaseHoldsTheFloorBack) {
  PagedRig::Run(1, [](PagedRig& rig) {
    ASSERT_NO_FATAL_FAILURE(rig.CommitBlocks(20));
    auto lease = rig.driver.state().Lease(Version{9});
    ASSERT_OK(lease);
    ASSERT_OK(rig.driver.Prune(Version{20}));
    EXPECT_EQ(rig.driver.floor(), Version{9});
    ASSERT_NO_FATAL_FAILURE(rig.ExpectWhole());
    lease->reset();
    ASSERT_OK(rig.driver.Prune(Version{20}));
    EXPECT_EQ(rig.driver.floor(), Version{20});
    EXPECT_TRUE(HasCode(rig.driver.state().Lease(Version{9}), Code::kPruned));
  });
}

TEST(PagedPruning, Gap33_AReadThatPruningOvertakesIsRightOrRefused) {
  PagedRig::Run(5, [](PagedRig& rig) {
    bool done = false;
    int answered = 0;
    const auto read = [&] {
      while (!done) {
        const Version version = rig.driver.floor();
        const auto values = rig.driver.state().Get(version, HashesOf(rig.keys));
        const auto proofs = rig.driver.state().Prove(version, HashesOf(rig.keys));
        ASSERT_TRUE(values.ok() || HasCode(values, Code::kPruned));
        ASSERT_TRUE(proofs.ok() || HasCode(proofs, Code::kPruned));
        for (std::size_t i = 0; i < rig.keys.size(); ++i) {
          const Value expected = rig.model.Get(version, rig.keys[i]);
          ASSERT_TRUE(!values.ok() || (*values)[i] == expected);
          if (!proofs.ok()) continue;
          ASSERT_OK(
              VerifyStateProof(rig.model.header(version).state_root, rig.keys[i], (*proofs)[i]));
        }
        answered += values.ok() ? 1 : 0;
        rig.runtime.Sleep(std::chrono::microseconds(50));
      }
    };
    const auto first = rig.runtime.Spawn("reader", read);
    const auto second = rig.runtime.Spawn("reader", read);
    for (int i = 0; i < 200 && !testing::Test::HasFailure(); ++i) {
      EXPECT_OK(rig.CommitNext());
      EXPECT_OK(rig.driver.Prune(Version{std::max(i, 3) - std::uint64_t{3}}));
    }
    done = true;
    EXPECT_GT(answered, 10);
  });
}

}  // namespace
}  // namespace tallyfold
