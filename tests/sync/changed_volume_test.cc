// Backups and restores keep to the directories that they began with (H7).

#include <gmock/gmock.h>

#include "disk/files.h"
#include "sync/backup_rig.h"
#include "tallyfold/directory.h"

namespace tallyfold {
namespace {

// As a mount or an unmount would.
void Swap(Disk& disk, const std::string& path, const std::string& other) {
  ASSERT_OK(disk.Rename(path, "/hidden"));
  ASSERT_OK(disk.Rename(other, path));
}

TEST(ChangedVolume, ARestoreSparesTheLedgerThatIsMountedOverIt) {
  Simulate(1, [&](Runtime& runtime) {
    ServingLedger ledger(runtime, {.accounts = 40, .versions = 4});
    TestNode node(runtime, 1);
    ASSERT_OK(Create(node, ledger, {.since = Version{0}}));
    ASSERT_OK(Restore(node));
    ASSERT_OK(node.disk().Rename("/data", "/volume"));

    std::map<std::string, std::string> mounted;
    BackupContext context = ContextOf(node);
    context.confirm_earlier = [&](const Committed&, const Header&, std::span<const Hash>) {
      if (mounted.empty()) {
        Swap(node.disk(), "/data", "/volume");
        mounted = Contents(node.disk(), "/data");
      }
      return std::string();
    };
    EXPECT_TRUE(
        HasCode(RestoreBackup(context, RestoreOptionsOf(node, Version{2})), Code::kNotFound));
    EXPECT_FALSE(mounted.empty());
    EXPECT_TRUE(Contents(node.disk(), "/data") == mounted);
  });
}

TEST(ChangedVolume, ABackupWritesNothingUnderABareMountPoint) {
  Simulate(1, [&](Runtime& runtime) {
    ServingLedger ledger(runtime, {.accounts = 40, .versions = 2});
    TestNode node(runtime, 1);
    ASSERT_OK(Create(node, ledger));
    ledger.Grow(2);
    ASSERT_OK(node.disk().CreateDirectory("/bare"));

    BackupContext context = ContextOf(node);
    const Interceptor unmounts = [&](const wire::Request& request, const Forward& forward) {
      if (std::holds_alternative<wire::LeaseRequest>(request) && node.disk().List("/bare").ok()) {
        Swap(node.disk(), kBackups, "/bare");
      }
      return forward(request);
    };
    EXPECT_TRUE(HasCode(CreateBackup(context, ledger.Peers(1, unmounts), {}), Code::kNotFound));
    EXPECT_THAT(*node.disk().List(kBackups), testing::IsEmpty());
  });
}

TEST(KilledRestore, LeavesItsRecordFromTheFirstRemovalOn) {
  Simulate(1, [&](Runtime& runtime) {
    ServingLedger ledger(runtime, {.accounts = 40, .versions = 4});
    TestNode node(runtime, 1);
    ASSERT_OK(Create(node, ledger, {.since = Version{0}}));
    ASSERT_OK(Restore(node));

    node.disk().Inject({.kind = Fault::Kind::kPowerCut, .operations = Operations::kRemove});
    EXPECT_FALSE(Restore(node, Version{2}, /*overwrite=*/true).ok());
    node.disk().Restart();
    EXPECT_TRUE(HasCode(VerifyDirectory(node.options(), node.disk(), runtime), Code::kNotReady));
    EXPECT_TRUE(HasCode(node.Open(), Code::kNotReady));
    EXPECT_TRUE(Restores(node, ledger.model(), Version{2}));
  });
}

}  // namespace
}  // namespace tallyfold
