// A history whose headers name several lists of validators is sealed and copied as any other.

#include "disk/files.h"
#include "protocol/members.h"
#include "sync/backup/layout.h"
#include "sync/backup_rig.h"

namespace tallyfold {
namespace {

using namespace std::chrono_literals;

SigningKey KeyOf(Epoch epoch) { return SigningKey::Insecure(std::to_string(Number(epoch))); }

// Each epoch has one validator.
class ChangingLedger {
 public:
  explicit ChangingLedger(Runtime& runtime)
      : serving_(runtime, {.accounts = 20, .versions = 1, .engine = Options()}) {}

  static EngineOptions Options() {
    EngineOptions options = SmallEngineOptions();
    options.validators = Founders().hash;
    options.tuning.seal_interval_ms = 5'000;
    return options;
  }

  // Adds three versions, of which the first is the change.
  void Change() {
    SignedChange change{{Next(present_.epoch), {KeyOf(Next(present_.epoch)).public_key()}}};
    for (const Epoch epoch : {present_.epoch, change.record.epoch})
      SignChange(present_, KeyOf(epoch), change);
    present_ = SetOf(present_.ledger, change.record);
    ByteList transactions;
    transactions.Add(EncodeChange(change));
    serving_.Commit(transactions);
    serving_.Grow(2);
    EXPECT_EQ(serving_.newest().validators, present_.hash);
  }

  ServingLedger* operator->() { return &serving_; }

 private:
  static ValidatorSet Founders() {
    return FoundingSet(SmallEngineOptions().ledger, {KeyOf(Epoch{0}).public_key()});
  }

  ValidatorSet present_ = Founders();
  ServingLedger serving_;
};

TEST(ChangedValidators, ASnapshotOfOneEpochCatchesUpIntoTheNextAndIsSealed) {
  Simulate(1, [](Runtime& runtime) {
    ChangingLedger ledger(runtime);
    TestNode node(runtime, 2, ChangingLedger::Options());
    ASSERT_OK(node.Open());
    for (int i = 0; i < 2; ++i) {
      ledger.Change();
      ASSERT_OK(SyncUpTo(node, ledger->Peers(1), ledger->newest()));
    }
    EXPECT_TRUE(
        Eventually(runtime, [&] { return node.engine().statistics().sealed.point == Version{7}; }));
    EXPECT_TRUE(HoldsFrom(node, ledger->model(), Version{4}));
    EXPECT_EQ(VerifyDirectory(node.options(), node.disk(), runtime)->damaged_sealed_files, 0);
  });
}

TEST(ChangedValidators, BackupsOfBlocksCarryTheHandoversAndRestoreEveryVersion) {
  Simulate(1, [](Runtime& runtime) {
    ChangingLedger ledger(runtime);
    TestNode node(runtime, 2, ChangingLedger::Options());
    Succession succession{node.options().validators};
    Succession learnt;
    BackupContext context = ContextOf(node);
    context.succession_to = [&](const Header&) { return succession; };
    context.learn_succession = [&](const Succession& found) {
      learnt = found;
      return Status();
    };
    ASSERT_OK(CreateBackup(context, ledger->Peers(1), {}));
    for (const bool full : {true, false}) {
      ledger.Change();
      succession.handovers.emplace_back("a handover");
      ASSERT_OK(CreateBackup(context, ledger->Peers(1), {.full = full}));
    }
    ASSERT_OK(VerifyBackups(context));
    EXPECT_EQ(learnt, succession);
    const auto folders = *backup::ReadFolders(node.disk(), kBackups);
    EXPECT_EQ(folders[1].manifest->handovers[0].get(), folders[2].manifest->handovers[0].get());
    for (Version version{1}; version <= Version{7}; version = Next(version)) {
      EXPECT_TRUE(Restores(node, ledger->model(), version));
    }
    succession.founders = {};
    EXPECT_TRUE(HasCode(CreateBackup(context, ledger->Peers(1), {}), Code::kMismatch));
    node.options().validators = ledger->newest().validators;
    EXPECT_TRUE(HasCode(Restore(node, {}, /*overwrite=*/true), Code::kMismatch));
  });
}

TEST(ChangedValidators, AHandoverThatFollowsTheBackupOfItsVersionIsSavedOnce) {
  Simulate(1, [](Runtime& runtime) {
    ChangingLedger ledger(runtime);
    TestNode node(runtime, 2, ChangingLedger::Options());
    Succession succession{node.options().validators};
    Succession learnt;
    BackupContext context = ContextOf(node);
    context.succession_to = [&](const Header&) { return succession; };
    context.learn_succession = [&](const Succession& found) {
      learnt = found;
      return Status();
    };
    ASSERT_OK(CreateBackup(context, ledger->Peers(1), {}));
    succession.handovers.emplace_back("a handover");
    for (int i = 0; i < 2; ++i) ASSERT_OK(CreateBackup(context, ledger->Peers(1), {}));
    const auto verified = VerifyBackups(context);
    ASSERT_OK(verified);
    EXPECT_EQ(verified->size(), 2U);
    EXPECT_EQ(learnt, succession);
    EXPECT_TRUE(Restores(node, ledger->model(), Version{1}));
    ledger.Change();
    ASSERT_OK(CreateBackup(context, ledger->Peers(1), {}));
    ASSERT_OK(VerifyBackups(context));
    EXPECT_TRUE(Restores(node, ledger->model(), Version{4}));
  });
}

TEST(ChangedValidators, BackupsOfRecordsRestoreWithoutExecuting) {
  Simulate(1, [](Runtime& runtime) {
    ChangingLedger ledger(runtime);
    TestNode node(runtime, 2, ChangingLedger::Options());
    const Backups backups{&node.disk(), &runtime, kBackups, CheckTestCertificate};
    for (int i = 0; i < 2; ++i) {
      ledger.Change();
      ASSERT_OK(CreateBackup(backups, ledger->node().engine()));
    }
    ASSERT_OK(RestoreBackup(backups, {.engine = node.options()}));
    ASSERT_OK(node.Open());
    EXPECT_TRUE(HoldsFrom(node, ledger->model(), Version{4}));
  });
}

}  // namespace
}  // namespace tallyfold
