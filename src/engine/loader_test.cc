#include "disk/files.h"
#include "engine/history/archive.h"
#include "engine/history/at_stake.h"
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

  void BuildArchive(Version last) {
    const auto archive = *Engine::Open(ArchiveOptions(options), *ledger.disk, *ledger.runtime);
    ledger.CatchUp(*archive, last);
    ASSERT_OK(NoteAsArchive(*ledger.disk, ArchiveOptions(options).directory));
  }

  void Attach() {
    node.reset();
    ASSERT_OK(MarkArchiveAttached(*ledger.disk, options.directory));
    Reopen();
  }

  CommitPoint UnattachedUpTo() {
    const std::vector<FoundArchive> found =
        *FindUnattachedArchives(*ledger.disk, options.directory);
    return found.empty() ? std::nullopt : found.front().marker->commit_point();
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

TEST_F(Restore, ADirectoryWithNoVersionKeepsAnArchiveThatNobodyDiscarded) {
  BuildArchive(kTarget);
  Reopen();
  EXPECT_EQ(UnattachedUpTo(), kTarget);
  ledger.RestoreInto(*node, kTarget);
  EXPECT_EQ(UnattachedUpTo(), kTarget);
}

TEST_F(Restore, ItKeepsThatArchiveThroughAKillWhileItBuildsVersionZero) {
  BuildArchive(kTarget);
  Reopen();
  ASSERT_EQ(UnattachedUpTo(), kTarget);
  ledger.disk->Inject({.kind = Fault::Kind::kKill,
                       .operations = Operations::kWrite,
                       .path = JoinPath(options.directory, "events")});
  const auto opening = [&](const Prefix& prefix) {
    return ModelEntries(ledger.model.StateAt(Version{0}), prefix);
  };
  ASSERT_FALSE(node->Initialize({.read = opening}).ok());
  node.reset();
  ledger.disk->Restart();
  Reopen();
  ASSERT_EQ(node->phase(), Phase::kEmpty);
  EXPECT_EQ(UnattachedUpTo(), kTarget);
}

TEST_F(Restore, ItKeepsThatArchiveWhenItClearsADamagedSnapshot) {
  BuildArchive(kTarget);
  ASSERT_OK(node->BeginRestore(Target(Version{20})));
  for (std::size_t shard = 0; shard < kShardCount; ++shard) {
    ASSERT_OK(WriteChunk(Prefix::Nth(shard, kShardBits)));
  }
  ASSERT_EQ(UnattachedUpTo(), kTarget);
  ASSERT_TRUE(HasCode(node->FinishRestore(), Code::kCorrupt));
  EXPECT_EQ(UnattachedUpTo(), kTarget);
}

TEST_F(Restore, ADropThatFailedAtTheArchiveEndsAtTheNextStart) {
  ledger.RestoreInto(*node, kTarget);
  BuildArchive(kTarget);
  Attach();
  ledger.disk->Inject(
      {.operations = Operations::kRemove, .path = "/archive/events", .times = 1'000'000});
  ASSERT_OK(node->DropArchive());
  EXPECT_EQ(node->floor(), kTarget);
  node.reset();
  const std::string archive = ArchiveOptions(options).directory;
  ASSERT_FALSE(ListFiles(*ledger.disk, archive)->empty());
  ledger.disk->ClearFaults();
  Reopen();
  while (ledger.disk->Stat(archive).ok()) ledger.runtime->Sleep(std::chrono::milliseconds(1));
  ledger.ExpectMatchesModel(*node);
}

TEST_F(Restore, ADropThatFailsOnTheArchivesVolumeStopsNoCommit) {
  ledger.RestoreInto(*node, kTarget);
  BuildArchive(kTarget);
  Attach();
  const std::string archive = ArchiveOptions(options).directory;
  ledger.disk->Inject({.operations = Operations::kRemove, .path = "/archive/events", .times = 3});
  ASSERT_OK(node->DropArchive());
  while (ledger.disk->Stat(archive).ok()) {
    ASSERT_OK(node->statistics().error);
    ledger.runtime->Sleep(std::chrono::milliseconds(1));
  }
  ledger.CatchUp(*node, Version{20});
  ledger.ExpectMatchesModel(*node);
}

TEST_F(Restore, AWindowDeletesAnUnattachedArchiveOnlyOnceItHasPassedIt) {
  BuildArchive(kTarget);
  ASSERT_OK(ExpireUnattachedArchives(options, *ledger.disk, Version{1000}));
  options.retained_versions = 5;
  for (const Version newest : {Version{3}, kTarget, Version{16}}) {
    ASSERT_OK(ExpireUnattachedArchives(options, *ledger.disk, newest));
  }
  EXPECT_EQ(UnattachedUpTo(), kTarget);
  ASSERT_OK(ExpireUnattachedArchives(options, *ledger.disk, Version{17}));
  EXPECT_TRUE(ListFiles(*ledger.disk, ArchiveOptions(options).directory)->empty());
}

TEST_F(Restore, AWindowSparesTheArchiveOfAnotherValidatorSet) {
  BuildArchive(kTarget);
  options.retained_versions = 5;
  options.validators.bytes[0] ^= 1;
  ASSERT_OK(ExpireUnattachedArchives(options, *ledger.disk, Version{1000}));
  EXPECT_EQ(UnattachedUpTo(), kTarget);
  EXPECT_TRUE(HasCode(CheckArchivesAreOwn(*FindArchives(*ledger.disk, options.directory),
                                          {options.ledger, options.validators}),
                      Code::kMismatch));
}

TEST_F(Restore, AnOldCopyRefusesToDropAnArchiveThatANewerOneHasExtended) {
  ledger.RestoreInto(*node, kTarget);
  BuildArchive(kTarget);
  Attach();
  node.reset();
  const EngineOptions archive = ArchiveOptions(options);
  ledger.CatchUp(**Engine::Open(archive, *ledger.disk, *ledger.runtime), Next(kTarget));
  Reopen();
  EXPECT_TRUE(HasCode(node->DropArchive(), Code::kMismatch));
  EXPECT_EQ(FindArchives(*ledger.disk, options.directory)->at(0).marker->version(), Next(kTarget));

  ASSERT_OK(ledger.disk->Rename(archive.directory, options.directory + "/moved"));
  EXPECT_OK(node->DropArchive());
}

}  // namespace
}  // namespace tallyfold
