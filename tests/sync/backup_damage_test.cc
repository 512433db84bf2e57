// A backup that succeeds is current and restores, and damage costs only the versions that need it.

#include <gmock/gmock.h>

#include <algorithm>

#include "base/check.h"
#include "disk/files.h"
#include "sync/backup/layout.h"
#include "sync/backup_rig.h"
#include "sync/sweep.h"

namespace tallyfold {
namespace {

using testing::HasSubstr;

std::string FolderOf(std::uint64_t version) {
  return JoinPath(kBackups, backup::FolderName(Version{version}));
}

// Leaves backups of versions 2, 4 and 6, of which the first has the snapshot.
Status BackUpThrice(TestNode& node, ServingLedger& ledger, bool second_is_full = false) {
  TF_TRY(Create(node, ledger));
  ledger.Grow(2);
  TF_TRY(Create(node, ledger, {.full = second_is_full}));
  ledger.Grow(2);
  return Create(node, ledger);
}

// Every file but most of the chunks, which are all alike.
std::vector<std::string> SampleOfFiles(Disk& disk) {
  std::vector<std::string> paths = *ListFiles(disk, kBackups);
  std::erase_if(paths, [](const std::string& path) {
    return path.find("/chunk-") != std::string::npos && path.find("/chunk-5") == std::string::npos;
  });
  return paths;
}

TEST(BackupClaims, AFullBackupOfAnIdleLedgerStandsAlone) {
  Simulate(1, [&](Runtime& runtime) {
    ServingLedger ledger(runtime, {.accounts = 40, .versions = 2});
    TestNode node(runtime, 1);
    ASSERT_OK(BackUpThrice(node, ledger));
    const auto full = CreateBackup(ContextOf(node), ledger.Peers(1), {.full = true});
    ASSERT_OK(full);
    EXPECT_EQ(full->snapshot, Version{6});
    const auto before = Contents(node.disk(), kBackups);
    ASSERT_OK(Create(node, ledger, {.full = true}));
    EXPECT_EQ(Contents(node.disk(), kBackups), before);

    for (const std::uint64_t older : {2, 4, 6}) ASSERT_OK(RemoveAll(node.disk(), FolderOf(older)));
    ledger.Grow(1);
    ASSERT_OK(Create(node, ledger));
    ASSERT_OK(VerifyBackups(ContextOf(node)));
    EXPECT_TRUE(Restores(node, ledger.model(), Version{7}));
  });
}

TEST(BackupClaims, WhateverFileIsLostOrDamagedTheNextBackupRestores) {
  Simulate(1, [&](Runtime& runtime) {
    ServingLedger ledger(runtime, {.accounts = 40, .versions = 2});
    TestNode keeper(runtime, 1);
    ASSERT_OK(BackUpThrice(keeper, ledger));
    for (const std::size_t growth : {0, 1}) {
      ledger.Grow(growth);
      for (const std::string& path : SampleOfFiles(keeper.disk())) {
        for (const bool lost : {false, true}) {
          SCOPED_TRACE(fmt::format("{} {}, {} more", path, lost ? "lost" : "damaged", growth));
          TestNode node(runtime, 2);
          ASSERT_OK(CopyAll(keeper.disk(), kBackups, node.disk(), kBackups));
          ASSERT_OK(lost ? RemoveAll(node.disk(), path) : node.disk().FlipStoredBit(path).status());
          const auto made = CreateBackup(ContextOf(node), ledger.Peers(1), {.quick = lost});
          ASSERT_OK(made);
          ASSERT_EQ(made->version, ledger.model().tip());
          ASSERT_TRUE(Restores(node, ledger.model(), *made->oldest));
          ASSERT_TRUE(Restores(node, ledger.model(), made->version));

          // The damage is still reported, and is not made good a second time.
          EXPECT_TRUE(HasCode(VerifyBackups(ContextOf(node)), Code::kCorrupt));
          ASSERT_OK(Create(node, ledger));
          EXPECT_EQ(ListBackups(ContextOf(node))->size(), 4);
        }
      }
    }
  });
}

TEST(BackupClaims, DamageBlocksOnlyTheVersionsThatNeedIt) {
  Simulate(1, [&](Runtime& runtime) {
    ServingLedger ledger(runtime, {.accounts = 40, .versions = 2});
    TestNode keeper(runtime, 1);
    ASSERT_OK(BackUpThrice(keeper, ledger, /*second_is_full=*/true));
    struct Case {
      std::string_view file;
      std::vector<std::uint64_t> restorable;
    };
    for (const auto& [file, restorable] : std::vector<Case>{{"0002/manifest", {4, 5, 6}},
                                                            {"0002/chunk-5", {4, 5, 6}},
                                                            {"0004/chunk-5", {2, 3, 4, 5, 6}},
                                                            {"0004/records", {2, 3, 4, 5, 6}},
                                                            {"0004/history-", {2, 4, 5, 6}},
                                                            {"0004/manifest", {2}},
                                                            {"0006/manifest", {2, 3, 4}}}) {
      SCOPED_TRACE(file);
      TestNode node(runtime, 2);
      ASSERT_OK(CopyAll(keeper.disk(), kBackups, node.disk(), kBackups));
      ASSERT_OK(node.disk().FlipStoredBit(file));
      EXPECT_EQ(ListBackups(ContextOf(node))->size(), 3);
      EXPECT_THAT(VerifyBackups(ContextOf(node)).status().message(), HasSubstr(file));
      for (std::uint64_t version = 2; version <= 6; ++version) {
        ASSERT_OK(RemoveAll(node.disk(), "/data"));
        if (std::ranges::count(restorable, version) > 0) {
          EXPECT_TRUE(Restores(node, ledger.model(), Version{version})) << version;
          node.Close();
        } else {
          EXPECT_THAT(Restore(node, Version{version}).message(), HasSubstr(file)) << version;
        }
      }
      // Damage never makes an earlier version the newest.
      EXPECT_EQ(Restore(node, {}, /*overwrite=*/true).ok(), restorable.back() == 6);
    }
  });
}

TEST(BackupClaims, AfterPruningAllThatIsHeldIsSavedAndTheGapIsAnError) {
  Simulate(1, [&](Runtime& runtime) {
    LedgerShape shape{.accounts = 40};
    shape.engine.retained_versions = 10;
    ServingLedger ledger(runtime, shape);
    TestNode node(runtime, 1);
    ASSERT_OK(Create(node, ledger));
    ledger.Grow(60);
    runtime.Sleep(std::chrono::minutes(1));
    const Version floor = *ledger.node().engine().floor();
    ASSERT_GT(floor, Version{7});

    const std::string gap = fmt::format("versions 7 to {}", Number(Previous(floor)));
    for (const Status& status : {Create(node, ledger), VerifyBackups(ContextOf(node)).status()}) {
      EXPECT_TRUE(HasCode(status, Code::kPruned));
      EXPECT_THAT(status.message(), HasSubstr(gap));
    }
    EXPECT_TRUE(HasCode(Restore(node, Version{6}), Code::kMismatch));
    EXPECT_TRUE(RestoresBelowAGap(node, ledger.model(), Version{6}));
    for (const Version version : {floor, Next(floor), ledger.model().tip()}) {
      EXPECT_TRUE(Restores(node, ledger.model(), version));
    }
    EXPECT_TRUE(HasCode(Restore(node, Previous(floor)), Code::kNotFound));
    ledger.Grow(1);
    ASSERT_OK(Create(node, ledger));
    ASSERT_OK(RemoveAll(node.disk(), FolderOf(6)));
    ASSERT_OK(VerifyBackups(ContextOf(node)));
  });
}

TEST(BackupClaims, ASourceBehindTheLedgerIsNotBackedUp) {
  Simulate(1, [&](Runtime& runtime) {
    ServingLedger ledger(runtime, {.accounts = 40});
    TestNode node(runtime, 1);
    EXPECT_TRUE(HasCode(Create(node, ledger, {.minimum_version = Version{7}}), Code::kUnavailable));
    EXPECT_TRUE(Contents(node.disk(), kBackups).empty());
    ASSERT_OK(Create(node, ledger, {.minimum_version = Version{6}}));
  });
}

TEST(BackupClaims, AnotherOpeningStateIsRefusedAtAnyVersion) {
  Simulate(1, [&](Runtime& runtime) {
    ServingLedger ledger(runtime, {.accounts = 40});
    ServingLedger other(runtime, {.accounts = 41});
    TestNode node(runtime, 1);
    const auto trusting = [&](const ServingLedger& trusted) {
      BackupContext context = ContextOf(node);
      context.check_genesis = [&](const Header& header) {
        return header == trusted.model().header(Version{0}) ? Status()
                                                            : Status(Code::kMismatch, "another");
      };
      return context;
    };
    EXPECT_TRUE(HasCode(CreateBackup(trusting(other), ledger.Peers(1), {}), Code::kMismatch));
    ASSERT_OK(Create(node, ledger));
    EXPECT_TRUE(HasCode(VerifyBackups(trusting(other)), Code::kMismatch));
    EXPECT_TRUE(HasCode(RestoreBackup(trusting(other), RestoreOptionsOf(node)), Code::kMismatch));
    const auto verified = VerifyBackups(trusting(ledger));
    ASSERT_OK(verified);
    EXPECT_TRUE(verified->front().proves_genesis);
  });
}

TEST(BackupClaims, AFileThatWasDamagedWhileItsBackupLayUnfinishedIsNotKept) {
  Simulate(1, [&](Runtime& runtime) {
    ServingLedger ledger(runtime, {.accounts = 40});
    TestNode node(runtime, 1);
    ASSERT_OK(Create(node, ledger));
    ASSERT_OK(node.disk().Rename(FolderOf(6) + "/manifest", FolderOf(6) + "/plan"));
    ASSERT_OK(node.disk().FlipStoredBit("chunk-5"));
    ASSERT_OK(Create(node, ledger));
    ASSERT_OK(VerifyBackups(ContextOf(node)));
  });
}

TEST(BackupClaims, VersionsThatAResumedRunSavesAreNotCalledPruned) {
  Simulate(1, [&](Runtime& runtime) {
    ServingLedger ledger(runtime, {.accounts = 40});
    TestNode node(runtime, 1);
    ASSERT_OK(Create(node, ledger));
    ledger.Grow(4);
    ASSERT_OK(Create(node, ledger, {.full = true}));
    ledger.Grow(4);
    ASSERT_OK(Create(node, ledger));
    ASSERT_OK(node.disk().Rename(FolderOf(14) + "/manifest", FolderOf(14) + "/plan"));
    ASSERT_OK(node.disk().Remove(FolderOf(10) + "/manifest"));
    EXPECT_OK(Create(node, ledger));
    for (const Version version : {Version{8}, Version{14}})
      EXPECT_TRUE(Restores(node, ledger.model(), version));
  });
}

TEST(BackupClaims, DroppingAnUnfinishedBackupKeepsOthersFiles) {
  Simulate(1, [&](Runtime& runtime) {
    ServingLedger ledger(runtime, {.accounts = 40});
    TestNode node(runtime, 1);
    ASSERT_OK(CreateDirectories(node.disk(), FolderOf(5)));
    for (const char* name : {"plan", "records", "notes.txt"}) {
      ASSERT_OK(WriteRawFile(node.disk(), JoinPath(FolderOf(5), name), "no checksum"));
    }
    ASSERT_OK(Create(node, ledger));
    EXPECT_EQ(*node.disk().List(FolderOf(5)), std::vector<std::string>{"notes.txt"});
    EXPECT_EQ(VerifyBackups(ContextOf(node))->size(), 1);
  });
}

class BackupOnLyingDisk : public FaultSweep {};
INSTANTIATE_TEST_SUITE_P(EveryWrite, BackupOnLyingDisk, testing::ValuesIn(SilentSweepCases()),
                         [](const auto& tested) { return tested.param.name; });

TEST_P(BackupOnLyingDisk, EndsWithAWholeBackup) {
  Simulate(1, [&](Runtime& runtime) {
    ServingLedger ledger(runtime, {.accounts = 40});
    Sweep([&](const Fault& fault, bool& struck) {
      TestNode node(runtime, fault.after);
      node.disk().Inject(fault);
      ASSERT_OK(Create(node, ledger, {.since = Version{2}}));
      struck = node.disk().tally().struck > 0;
      node.disk().ClearFaults();
      ASSERT_OK(VerifyBackups(ContextOf(node)));
    });
  });
}

}  // namespace
}  // namespace tallyfold
