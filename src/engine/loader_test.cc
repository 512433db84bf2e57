#include "disk/files.h"
#include "support/test_ledger.h"

namespace tallyfold {
namespace {

constexpr Version kTarget{12};

class Restore : public testing::Test {
 protected:
  Restore() {
    ledger.Start();
    ledger.CommitBlocks(20);
    Reopen();
  }

  void Reopen() {
    node.reset();
    node = *Engine::Open(options, *ledger.disk, *ledger.runtime);
  }

  Result<Verification> Verify() {
    node.reset();
    Result<Verification> verification = VerifyDirectory(options, *ledger.disk, *ledger.runtime);
    Reopen();
    return verification;
  }

  Engine::RestoreTarget Target(Version version = kTarget) const {
    return {{ledger.model.header(version), "restored"},
            *(*ledger.engine->ReadAt(version))->Frontier()};
  }

  Status WriteChunk(const Prefix& prefix) {
    return node->WriteChunk(prefix, ModelEntries(ledger.model.StateAt(kTarget), prefix));
  }

  TestLedger ledger;
  EngineOptions options = ledger.OptionsFor("restored");
  std::unique_ptr<Engine> node;
};

TEST_F(Restore, GivesAWhollyReadableFloorAndGoesOn) {
  ledger.RestoreInto(*node, kTarget);
  EXPECT_EQ(node->floor(), kTarget);
  EXPECT_EQ(node->committed()->certificate, "restored");
  ledger.CatchUp(*node, Version{16});
  ledger.ExpectMatchesModel(*node);
  Reopen();
  ledger.CatchUp(*node, Version{20});
  ledger.ExpectMatchesModel(*node);
  EXPECT_TRUE(HasCode((*node->ReadAt(Version{20}))->ProveInclusion(0), Code::kPruned));
  EXPECT_OK(Verify());
}

TEST_F(Restore, TheFloorReadsTheSameOnceItsLogsHaveGone) {
  const auto answers = [&] {
    const auto floor = *node->ReadAt(kTarget);
    const auto newest = *node->ReadAt(Version{15});
    std::vector<Code> codes{floor->Records().status().code(), floor->RecordsOf(0).status().code(),
                            floor->BytesToRead().status().code(),
                            floor->RecordsOnward(Version{15}, 1).status().code()};
    for (std::uint64_t leaf = 0; leaf < newest->header().accumulator_size; ++leaf) {
      for (const auto& at : {floor, newest}) {
        codes.push_back(at->ProveInclusion(leaf).status().code());
        codes.push_back(at->ProveConsistency(leaf).status().code());
      }
    }
    return std::tuple(codes, *floor->Frontier(), floor->transaction_count(),
                      newest->Writes("m/ledger", {})->first, *floor->Export({}, SIZE_MAX),
                      *newest->Changes("m/ledger", 9));
  };
  for (const bool with_records : {true, false}) {
    options = ledger.OptionsFor(with_records ? "whole" : "bare");
    options.tuning.logged_versions = 0;
    Reopen();
    ledger.RestoreInto(*node, kTarget, with_records);
    ledger.CatchUp(*node, Version{15});
    const auto logged = answers();
    ASSERT_OK(node->Compact());
    Reopen();
    EXPECT_TRUE(answers() == logged) << with_records;
  }
}

TEST_F(Restore, ServesNothingEarlyAndResumesAfterARestart) {
  ASSERT_OK(node->BeginRestore(Target()));
  const Prefix first = Prefix::Nth(0, kShardBits);
  ASSERT_OK(WriteChunk(first.Child(true)));
  EXPECT_TRUE(HasCode(WriteChunk(first), Code::kInvalid));
  EXPECT_TRUE(HasCode(WriteChunk(Prefix{}), Code::kInvalid));
  EXPECT_TRUE(HasCode(node->FinishRestore(), Code::kInvalid));
  Reopen();
  EXPECT_EQ(node->phase(), Phase::kRestoring);
  EXPECT_FALSE(node->committed());
  EXPECT_TRUE(HasCode(node->ReadAt(kTarget), Code::kNotReady));
  ASSERT_OK(node->BeginRestore(Target()));
  EXPECT_EQ(*node->RestoredChunks(), std::vector{first.Child(true)});

  ASSERT_OK(WriteChunk(first.Child(false)));
  ledger.RestoreInto(*node, kTarget);
  ledger.ExpectMatchesModel(*node);
}

TEST_F(Restore, ReplacesALiveEngineOrAnotherTarget) {
  ledger.CatchUp(*node, Version{3});
  ASSERT_OK(node->BeginRestore(Target()));
  ASSERT_OK(WriteChunk(Prefix::Nth(1, kShardBits)));
  ASSERT_OK(node->BeginRestore(Target(Version{15})));
  EXPECT_TRUE(node->RestoredChunks()->empty());
  ledger.RestoreInto(*node, Version{15});
  ledger.ExpectMatchesModel(*node);
}

TEST_F(Restore, RefusesABadTargetBeforeDroppingAnything) {
  ledger.CatchUp(*node, Version{3});
  Engine::RestoreTarget target = Target();
  target.frontier.front() = {};
  EXPECT_TRUE(HasCode(node->BeginRestore(target), Code::kInvalid));
  target = Target();
  target.committed.header.ledger = {};
  EXPECT_TRUE(HasCode(node->BeginRestore(target), Code::kMismatch));
  ledger.ExpectMatchesModel(*node);
}

TEST_F(Restore, AWrongRootLeavesTheEngineEmpty) {
  ASSERT_OK(node->BeginRestore(Target(Version{20})));
  for (std::size_t shard = 0; shard < kShardCount; ++shard) {
    ASSERT_OK(WriteChunk(Prefix::Nth(shard, kShardBits)));
  }
  EXPECT_TRUE(HasCode(node->FinishRestore(), Code::kCorrupt));
  EXPECT_EQ(node->phase(), Phase::kEmpty);
  ledger.RestoreInto(*node, kTarget);
  ledger.ExpectMatchesModel(*node);
}

}  // namespace
}  // namespace tallyfold
