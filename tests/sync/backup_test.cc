#include "sync/backup/backup.h"

#include <gmock/gmock.h>

#include "base/check.h"
#include "disk/files.h"
#include "sync/backup/layout.h"
#include "sync/backup_rig.h"
#include "sync/engine_source.h"
#include "sync/sweep.h"

namespace tallyfold {
namespace {

using testing::HasSubstr;

TEST(Backup, IncrementsRestoreEveryVersionSinceTheFirst) {
  Simulate(1, [&](Runtime& runtime) {
    ServingLedger ledger(runtime, {});
    TestNode node(runtime, 1);
    ASSERT_OK(Create(node, ledger));
    const std::uint64_t snapshot_bytes = ledger.chunk_bytes();
    for (const std::size_t growth : {7, 0, 1}) {
      ledger.Grow(growth);
      ASSERT_OK(Create(node, ledger));
    }
    EXPECT_EQ(ledger.chunk_bytes(), snapshot_bytes);
    ledger.Grow(4);
    ASSERT_OK(Create(node, ledger, {.full = true}));
    EXPECT_EQ(ledger.server().counters().leases, 0);

    const auto backups = VerifyBackups(ContextOf(node));
    ASSERT_OK(backups);
    ASSERT_EQ(backups->size(), 4);
    EXPECT_EQ(backups->back().oldest, Version{6});
    for (Version version{6}; version <= ledger.model().tip(); version = Next(version)) {
      ASSERT_TRUE(Restores(node, ledger.model(), version));
    }
    EXPECT_EQ(node.engine().floor(), ledger.model().tip());
    EXPECT_TRUE(HasCode(Restore(node, Version{5}), Code::kNotFound));
    EXPECT_TRUE(HasCode(Restore(node, Version{19}), Code::kNotFound));
  });
}

TEST(Backup, OneFromGenesisOfAStoppedNodeHoldsAllHistory) {
  Simulate(1, [&](Runtime& runtime) {
    ServingLedger ledger(runtime, {});
    TestNode node(runtime, 1);
    const auto stopped =
        Engine::OpenReadOnly(ledger.node().options(), ledger.node().disk(), runtime);
    ASSERT_OK(stopped);
    ASSERT_OK(CreateBackup(ContextOf(node),
                           OneSource(std::make_unique<EngineSource>("directory", **stopped)),
                           {.since = Version{0}}));
    ASSERT_TRUE(Restores(node, ledger.model(), Version{0}));
    ASSERT_TRUE(Restores(node, ledger.model(), ledger.model().tip()));
    EXPECT_TRUE(HoldsFrom(node, ledger.model(), Version{0}));
  });
}

TEST(Backup, ASourceThatHasPrunedSinceGetsANewSnapshot) {
  Simulate(1, [&](Runtime& runtime) {
    LedgerShape shape;
    shape.engine.retained_versions = 2;
    ServingLedger ledger(runtime, shape);
    TestNode node(runtime, 1);
    ASSERT_OK(Create(node, ledger));

    ledger.Grow(1);
    const Interceptor dies = [](const wire::Request& request,
                                const Forward& forward) -> Result<std::string> {
      if (std::holds_alternative<ChunkRequest>(request)) return Error(Code::kUnavailable, "gone");
      return forward(request);
    };
    ASSERT_TRUE(HasCode(CreateBackup(ContextOf(node), ledger.Peers(1, dies), {.full = true}),
                        Code::kUnavailable));
    EXPECT_FALSE(ListBackups(ContextOf(node))->back().finished);

    runtime.Sleep(2 * LeaseOptions().term);
    ledger.Grow(60);
    ASSERT_TRUE(Eventually(runtime, [&] { return ledger.node().engine().floor() > Version{7}; }));
    EXPECT_TRUE(HasCode(Create(node, ledger), Code::kPruned));
    const auto backups = ListBackups(ContextOf(node));
    ASSERT_EQ(backups->size(), 3);
    for (const BackupSummary& backup : *backups) EXPECT_TRUE(backup.finished && backup.damage.ok());
    EXPECT_TRUE(RestoresBelowAGap(node, ledger.model(), Version{6}));
    EXPECT_TRUE(Restores(node, ledger.model(), ledger.model().tip()));
    // The run that died had copied this block, and nobody else has it now.
    EXPECT_TRUE(RestoresBelowAGap(node, ledger.model(), Version{7}));
    EXPECT_TRUE(HasCode(Restore(node, Version{8}), Code::kNotFound));
  });
}

TEST(Backup, EveryDamagedShortOrMissingFileIsRefusedByName) {
  Simulate(1, [&](Runtime& runtime) {
    ServingLedger ledger(runtime, {.accounts = 40, .versions = 2});
    TestNode node(runtime, 1);
    ASSERT_OK(Create(node, ledger));
    ledger.Grow(6);
    ASSERT_OK(Create(node, ledger));
    ASSERT_TRUE(Restores(node, ledger.model(), Version{3}));
    node.Close();
    const auto data = Contents(node.disk(), "/data");

    for (const auto& [path, whole] : Contents(node.disk(), kBackups)) {
      SCOPED_TRACE(path);
      const auto expect_refused = [&, &path = path](std::string_view name) {
        for (const Status& status :
             {VerifyBackups(ContextOf(node)).status(), Restore(node, {}, /*overwrite=*/true)}) {
          EXPECT_TRUE(HasCode(status, Code::kCorrupt));
          EXPECT_THAT(status.message(), HasSubstr(name));
        }
        ASSERT_OK(RemoveAll(node.disk(), path));
      };
      const std::string contents = *ReadCheckedFile(node.disk(), path);
      ASSERT_OK(node.disk().FlipStoredBit(path));
      expect_refused(path);
      ASSERT_OK(WriteCheckedFile(node.disk(), path, contents.substr(0, contents.size() - 1)));
      expect_refused(path);
      // Where a missing history file ended is not known.
      expect_refused(path.find("/history-") == std::string::npos ? path
                                                                 : path.substr(0, path.rfind('-')));
      ASSERT_OK(WriteRawFile(node.disk(), path, whole));
    }
    EXPECT_EQ(Contents(node.disk(), "/data"), data);

    ASSERT_OK(VerifyBackups(ContextOf(node)));
    ASSERT_OK(RemoveAll(node.disk(), JoinPath(kBackups, backup::FolderName(Version{2}))));
    EXPECT_THAT(VerifyBackups(ContextOf(node)).status().message(),
                HasSubstr("0002, which is missing"));
    EXPECT_THAT(Restore(node).message(), HasSubstr("0002, which is missing"));
  });
}

TEST(Backup, AFileFromAnotherHistoryIsRefusedThoughItsChecksumHolds) {
  Simulate(1, [&](Runtime& runtime) {
    ServingLedger ledger(runtime, {.accounts = 40, .versions = 2});
    ServingLedger fork(runtime, {.seed = 2, .accounts = 41, .versions = 2});
    TestNode node(runtime, 1);
    TestNode other(runtime, 2);
    ASSERT_OK(Create(node, ledger, {.since = Version{1}}));
    ASSERT_OK(Create(other, fork, {.since = Version{1}}));

    std::size_t swapped = 0;
    const auto foreign = Contents(other.disk(), kBackups);
    for (const auto& [path, whole] : Contents(node.disk(), kBackups)) {
      if (!foreign.contains(path)) continue;
      ++swapped;
      ASSERT_OK(WriteRawFile(node.disk(), path, foreign.at(path)));
      EXPECT_TRUE(HasCode(VerifyBackups(ContextOf(node)), Code::kCorrupt)) << path;
      ASSERT_OK(RemoveAll(node.disk(), path));
      ASSERT_OK(WriteRawFile(node.disk(), path, whole));
    }
    EXPECT_GT(swapped, 10);
    EXPECT_TRUE(HasCode(Create(node, fork), Code::kMismatch));
    fork.Grow(1);
    EXPECT_TRUE(HasCode(Create(node, fork), Code::kMismatch));
  });
}

TEST(Backup, AForeignLedgerIsRefusedAndDataIsKeptUnlessGivenUp) {
  Simulate(1, [&](Runtime& runtime) {
    ServingLedger ledger(runtime, {});
    LedgerShape shape;
    shape.engine.ledger = ModelSha256("another");
    ServingLedger foreign(runtime, shape);

    ASSERT_OK(Create(foreign.node(), ledger));
    EXPECT_TRUE(HasCode(Create(foreign.node(), foreign), Code::kMismatch));
    TestNode node(runtime, 1, shape.engine);
    ASSERT_OK(node.Open());
    ASSERT_OK(Create(node, ledger));
    EXPECT_THAT(Restore(node, {}, true).message(), HasSubstr("0006 belongs to another ledger"));
    node.options().ledger = {};
    EXPECT_TRUE(HasCode(Restore(node, {}, true), Code::kMismatch));

    TestNode restored(runtime, 2);
    ASSERT_OK(Create(restored, ledger));
    ASSERT_OK(Restore(restored));
    const auto data = Contents(restored.disk(), "/data");
    EXPECT_THAT(Restore(restored).message(), HasSubstr("/data holds a ledger at version 6"));
    EXPECT_EQ(Contents(restored.disk(), "/data"), data);
  });
}

TEST(Backup, APackedOneHasFewerFilesAndFollowsOneThatIsNot) {
  Simulate(1, [&](Runtime& runtime) {
    ServingLedger ledger(runtime, {.accounts = 10, .versions = 2});
    TestNode node(runtime, 1);
    ASSERT_OK(Create(node, ledger));
    ledger.Grow(kMaxBatchVersions + 10);
    BackupContext context = ContextOf(node);
    context.pack = true;
    context.sync = {};
    ASSERT_OK(CreateBackup(context, ledger.Peers(1), {}));
    const auto folders = *backup::ReadFolders(*context.OpenStore(), runtime, kBackups);
    EXPECT_EQ(folders.back().history.size(), 1);
    EXPECT_TRUE(Restores(node, ledger.model(), ledger.model().tip()));
  });
}

TEST(Backup, OfFilesThatOverlapItTakesThoseThatLeadFurthest) {
  Simulate(1, [&](Runtime& runtime) {
    ServingLedger ledger(runtime, {.accounts = 10, .versions = 9});
    TestNode node(runtime, 1);
    BackupContext context = ContextOf(node);
    context.pack = true;
    context.sync = {};
    ASSERT_OK(CreateBackup(context, ledger.Peers(1), {.since = Version{1}}));
    const std::string folder = JoinPath(kBackups, backup::FolderName(ledger.model().tip()));
    const backup::HistoryFile shorter{.after = Version{1}, .last = Version{4}};
    ASSERT_OK(WriteCheckedFile(node.disk(), JoinPath(folder, shorter.name()), "another job's"));
    EXPECT_OK(VerifyBackups(context));
  });
}

class BackupSweep : public FaultSweep {};
INSTANTIATE_SWEEPS(BackupSweep);

TEST_P(BackupSweep, AnInterruptedBackupHarmsNoneAndResumes) {
  Simulate(1, [&](Runtime& runtime) {
    ServingLedger earlier(runtime, {.accounts = 40, .versions = 2});
    ServingLedger ledger(runtime, {.accounts = 40, .versions = 8});
    Sweep([&](const Fault& fault, bool& struck) {
      TestNode node(runtime, fault.after);
      ASSERT_OK(Create(node, earlier, {.since = Version{1}}));
      ASSERT_OK(Create(node, earlier));
      const auto create = [&] { return Create(node, ledger, {.full = true}); };
      ASSERT_NO_FATAL_FAILURE(RunStruck(node, fault, struck, [&] {
        TF_TRY(create());
        return VerifyBackups(ContextOf(node)).status();
      }));
      ASSERT_OK(VerifyBackups(ContextOf(node)));
      ASSERT_OK(create());
      ASSERT_OK(node.PowerCycle());
      ASSERT_OK(VerifyBackups(ContextOf(node)));
      EXPECT_TRUE(Restores(node, ledger.model(), ledger.model().tip()));
    });
  });
}

TEST_P(BackupSweep, SoDoesAPackedOne) {
  Simulate(1, [&](Runtime& runtime) {
    ServingLedger ledger(runtime, {.accounts = 20, .versions = 6});
    Sweep([&](const Fault& fault, bool& struck) {
      TestNode node(runtime, fault.after);
      const auto create = [&] {
        BackupContext context = ContextOf(node);
        context.pack = true;
        TF_TRY(CreateBackup(context, ledger.Peers(1), {.since = Version{1}}).status());
        return VerifyBackups(context).status();
      };
      ASSERT_NO_FATAL_FAILURE(RunStruck(node, fault, struck, create));
      ASSERT_OK(create());
      ASSERT_OK(node.PowerCycle());
      EXPECT_TRUE(Restores(node, ledger.model(), ledger.model().tip()));
    });
  });
}

}  // namespace
}  // namespace tallyfold
