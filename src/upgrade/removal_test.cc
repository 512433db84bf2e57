#include "upgrade/removal.h"

#include "disk/files.h"
#include "support/test_ledger.h"

namespace tallyfold {
namespace {

constexpr Version kTarget{12};

class Archive : public testing::Test {
 protected:
  Archive() {
    ledger.Start();
    ledger.CommitBlocks(20);
    Reopen();
  }

  void Reopen() {
    node.reset();
    node = *Engine::Open(options, *ledger.disk, *ledger.runtime);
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

  Status Drop() { return DropAttachedArchive(*node, options, *ledger.disk); }
  Status RemoveDropped() { return RemoveDroppedArchive(*node, options, *ledger.disk); }
  bool ArchiveIsThere() { return ledger.disk->Stat(ArchiveOptions(options).directory).ok(); }

  // The state's checkpoints may hold the floor back.
  void CommitUntilTheWindowPassesIt() {
    ASSERT_TRUE(ledger.Eventually([&] {
      ledger.model.Apply(ledger.history.NextBlock());
      ledger.CatchUp(*node, ledger.model.tip());
      return node->floor() > kTarget;
    }));
  }

  TestLedger ledger;
  EngineOptions options = ledger.OptionsFor("restored");
  std::unique_ptr<Engine> node;
};

TEST_F(Archive, ADirectoryWithNoVersionKeepsAnArchiveThatNobodyDiscarded) {
  BuildArchive(kTarget);
  Reopen();
  EXPECT_EQ(UnattachedUpTo(), kTarget);
  ledger.RestoreInto(*node, kTarget);
  EXPECT_EQ(UnattachedUpTo(), kTarget);
}

TEST_F(Archive, ItKeepsThatArchiveThroughAKillWhileItBuildsVersionZero) {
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

TEST_F(Archive, ItKeepsThatArchiveWhenItClearsADamagedSnapshot) {
  BuildArchive(kTarget);
  ASSERT_OK(node->BeginRestore(Target(Version{20})));
  for (std::size_t shard = 0; shard < kShardCount; ++shard) {
    ASSERT_OK(WriteChunk(Prefix::Nth(shard, kShardBits)));
  }
  ASSERT_EQ(UnattachedUpTo(), kTarget);
  ASSERT_TRUE(HasCode(node->FinishRestore(), Code::kCorrupt));
  EXPECT_EQ(UnattachedUpTo(), kTarget);
}

TEST_F(Archive, ADropThatFailedAtTheArchiveEndsAtTheNextStart) {
  ledger.RestoreInto(*node, kTarget);
  BuildArchive(kTarget);
  Attach();
  ledger.disk->Inject(
      {.operations = Operations::kRemove, .path = "/archive/events", .times = 1'000'000});
  EXPECT_TRUE(HasCode(Drop(), Code::kIo));
  EXPECT_EQ(node->floor(), kTarget);
  node.reset();
  const std::string archive = ArchiveOptions(options).directory;
  ASSERT_FALSE(ListFiles(*ledger.disk, archive)->empty());
  ledger.disk->ClearFaults();
  Reopen();
  ASSERT_OK(RemoveDropped());
  EXPECT_FALSE(ArchiveIsThere());
  ledger.ExpectMatchesModel(*node);
}

TEST_F(Archive, ADropThatFailsOnTheArchivesVolumeStopsNoCommit) {
  ledger.RestoreInto(*node, kTarget);
  BuildArchive(kTarget);
  Attach();
  ledger.disk->Inject({.operations = Operations::kRemove, .path = "/archive/events", .times = 3});
  int failures = 0;
  for (Status removed = Drop(); !removed.ok(); removed = RemoveDropped()) {
    ASSERT_OK(node->statistics().error);
    ASSERT_LE(++failures, 3);
  }
  EXPECT_GT(failures, 0);
  EXPECT_FALSE(ArchiveIsThere());
  ledger.CatchUp(*node, Version{20});
  ledger.ExpectMatchesModel(*node);
}

TEST_F(Archive, AWindowDeletesAnUnattachedArchiveOnlyOnceItHasPassedIt) {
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

TEST_F(Archive, AWindowSparesTheArchiveOfAnotherValidatorSet) {
  BuildArchive(kTarget);
  options.retained_versions = 5;
  options.validators.bytes[0] ^= 1;
  ASSERT_OK(ExpireUnattachedArchives(options, *ledger.disk, Version{1000}));
  EXPECT_EQ(UnattachedUpTo(), kTarget);
  EXPECT_TRUE(HasCode(CheckArchivesAreOwn(*FindArchives(*ledger.disk, options.directory),
                                          {options.ledger, options.validators}),
                      Code::kMismatch));
}

TEST_F(Archive, AnOldCopyRefusesToDropAnArchiveThatANewerOneHasExtended) {
  ledger.RestoreInto(*node, kTarget);
  BuildArchive(kTarget);
  Attach();
  node.reset();
  const EngineOptions archive = ArchiveOptions(options);
  ledger.CatchUp(**Engine::Open(archive, *ledger.disk, *ledger.runtime), Next(kTarget));
  Reopen();
  EXPECT_TRUE(HasCode(Drop(), Code::kMismatch));
  EXPECT_EQ(FindArchives(*ledger.disk, options.directory)->at(0).marker->version(), Next(kTarget));

  ASSERT_OK(ledger.disk->Rename(archive.directory, options.directory + "/moved"));
  EXPECT_OK(Drop());
}

TEST_F(Archive, GoesOnceTheWindowHasPassedIt) {
  options.retained_versions = 16;
  Reopen();
  ledger.RestoreInto(*node, kTarget);
  BuildArchive(kTarget);
  Attach();
  ASSERT_OK(RemoveDropped());
  EXPECT_TRUE(HasCode(node->ReadAt(Version{0}), Code::kUnavailable));
  EXPECT_TRUE(ArchiveIsThere());

  CommitUntilTheWindowPassesIt();
  ASSERT_OK(RemoveDropped());
  EXPECT_FALSE(ArchiveIsThere());
  EXPECT_TRUE(HasCode(node->ReadAt(kTarget), Code::kPruned));
}

// So an old copy of a directory finds a volume on which a newer one has built another archive.
TEST_F(Archive, AWindowLeavesOneThatEndsAboveTheFloor) {
  options.retained_versions = 16;
  Reopen();
  ledger.RestoreInto(*node, kTarget);
  BuildArchive(kTarget);
  Attach();
  node.reset();
  ledger.CommitBlocks(20);
  const EngineOptions archive = ArchiveOptions(options);
  ledger.CatchUp(**Engine::Open(archive, *ledger.disk, *ledger.runtime), Version{40});

  Reopen();
  ledger.CatchUp(*node, Version{40});
  ASSERT_TRUE(ledger.Eventually([&] { return node->floor() > kTarget; }));
  ASSERT_OK(RemoveDropped());
  EXPECT_EQ(MarkerFiles::Read(*ledger.disk, options.directory)->found()->archive,
            ArchiveState::kNone);
  node.reset();
  node = *Engine::Open(archive, *ledger.disk, *ledger.runtime);
  EXPECT_OK(node->ReadAt(Version{40}));
}

}  // namespace
}  // namespace tallyfold
