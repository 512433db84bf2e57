// A history whose headers name several lists of validators is sealed and copied as any other.

#include "disk/files.h"
#include "engine/marker.h"
#include "engine/sealing/catalog_files.h"
#include "protocol/members.h"
#include "sealed/file/sectors.h"
#include "sync/backup/layout.h"
#include "sync/backup_rig.h"
#include "sync/peer_repair.h"

namespace tallyfold {
namespace {

using namespace std::chrono_literals;

SigningKey KeyOf(Epoch epoch) { return SigningKey::Insecure(std::to_string(Number(epoch))); }

// Each epoch has one validator.
class ChangingLedger {
 public:
  explicit ChangingLedger(Runtime& runtime, std::size_t accounts = 20)
      : serving_(runtime, {.accounts = accounts, .versions = 1, .engine = Options()}) {}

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

// Restarts the node without every second file of records below its horizon.
void LoseRecords(TestNode& node, std::size_t first_index) {
  node.Close();
  const std::string& directory = node.options().directory;
  const Hash hash = MarkerFiles::Read(node.disk(), directory)->found()->catalog;
  const sealed::Catalog catalog = *ReadCatalog(node.disk(), directory, hash);
  const auto files = catalog.Series(sealed::Kind::kRecords);
  for (std::size_t i = first_index; i + 1 < files.size(); i += 2) {
    const sealed::Address address{JoinPath(directory, "transactions"), files[i].identity};
    ASSERT_OK(RemoveFile(node.disk(), address.path()));
  }
  ASSERT_OK(node.Open());
  ASSERT_TRUE(Eventually(node.runtime(), [&] { return !node.engine().statistics().is_whole(); }));
}

void MendEachOther(std::size_t accounts) {
  Simulate(1, [&](Runtime& runtime) {
    ChangingLedger ledger(runtime, accounts);
    ServingLedger fork(runtime, {.seed = 2, .accounts = 20, .versions = 20});
    EngineOptions options = ChangingLedger::Options();
    options.tuning.seal_interval_ms = UINT32_MAX;
    options.tuning.logged_versions = 0;
    TestNode one(runtime, 1, options);
    TestNode other(runtime, 2, options);
    for (int i = 0; i < 5; ++i) ledger.Change();
    for (TestNode* node : {&one, &other}) {
      ASSERT_OK(node->Open());
      ASSERT_OK(node->engine().Initialize(ledger->genesis()));
      // Changes come first, last and in the middle of files.
      for (const std::uint64_t last : {2, 4, 7, 9, 12, 16}) {
        ASSERT_OK(ledger->Feed(node->engine(), Version{last}));
        ASSERT_OK(node->engine().Compact());
      }
      ASSERT_NO_FATAL_FAILURE(LoseRecords(*node, node == &one ? 0 : 1));
    }
    for (TestNode* node : {&one, &other}) {
      SyncServer server((node == &one ? other : one).engine(), runtime, {});
      Sources sources = fork.Peers(1);
      sources.push_back(NewRemoteSource(
          "peer", [&](std::string_view request, Duration) { return server.OnCall({}, request); }));
      SyncSession session(runtime, std::move(sources), SmallSyncOptions());
      PeerRepair peers(session, ledger->newest());
      ASSERT_OK(node->engine().FetchLostHistory(peers));
      ASSERT_OK(node->engine().Compact());
      EXPECT_TRUE(HoldsFrom(*node, ledger->model(), Version{0}));
    }
  });
}

TEST(ChangedValidators, TwoNodesThatLostDifferentRecordsMendEachOther) { MendEachOther(200); }

TEST(ChangedValidators, TwoNodesWithNearlyEmptyShardsMendEachOther) { MendEachOther(20); }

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
    const auto folders =
        *backup::ReadFolders(*backup::NewFolderStore(node.disk()), node.runtime(), kBackups);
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
