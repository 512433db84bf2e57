// Version 0 can be proved long after it has gone, so every backup shows its opening state.

#include <gmock/gmock.h>

#include "disk/files.h"
#include "sync/backup_rig.h"
#include "tallyfold/verify.h"

namespace tallyfold {
namespace {

void ExpectProved(Engine& engine, const Model& model) {
  for (Version anchor = *engine.floor(); anchor <= model.tip(); anchor = Next(anchor)) {
    const Result<OpeningProof> proof = engine.ProveOpening(anchor);
    // Pruning may have overtaken this loop.
    if (anchor < engine.floor()) continue;
    ASSERT_OK(proof);
    EXPECT_EQ(proof->header, model.header(Version{0}));
    EXPECT_OK(VerifyEarlierHeader(model.header(anchor), proof->header, proof->path));
  }
}

void GrowAndPrune(ServingLedger& ledger, std::size_t versions) {
  const Version before = ledger.model().tip();
  ledger.Grow(versions);
  ASSERT_TRUE(
      Eventually(ledger.node().runtime(), [&] { return ledger.node().engine().floor() > before; }));
}

LedgerShape Pruning() {
  LedgerShape shape{.accounts = 40};
  shape.engine.retained_versions = 2;
  return shape;
}

TEST(OpeningProof, OutlastsPruningASyncABackupAndARestore) {
  Simulate(1, [&](Runtime& runtime) {
    ServingLedger ledger(runtime, Pruning());
    for (int round = 0; round < 4; ++round) {
      GrowAndPrune(ledger, 30);
      ExpectProved(ledger.node().engine(), ledger.model());
    }

    TestNode node(runtime, 1);
    ASSERT_OK(node.Open());
    ASSERT_OK(SyncUpTo(node, ledger.Peers(2), ledger.newest()));
    ASSERT_OK(node.PowerCycle());
    ExpectProved(node.engine(), ledger.model());

    TestNode restored(runtime, 2);
    ASSERT_OK(Create(restored, ledger));
    BackupContext another = ContextOf(restored);
    another.check_genesis = [](const Header&) { return Status(Code::kMismatch, "another"); };
    EXPECT_TRUE(HasCode(VerifyBackups(another), Code::kMismatch));
    EXPECT_TRUE(HasCode(RestoreBackup(another, RestoreOptionsOf(restored)), Code::kMismatch));
    ASSERT_TRUE(Restores(restored, ledger.model(), ledger.model().tip()));
    ExpectProved(restored.engine(), ledger.model());
  });
}

TEST(OpeningProof, ThatIsDamagedCostsOnlyItself) {
  Simulate(1, [&](Runtime& runtime) {
    ServingLedger ledger(runtime, Pruning());
    GrowAndPrune(ledger, 30);
    ASSERT_OK(ledger.node().disk().FlipStoredBit("opening-proof"));
    EXPECT_TRUE(HasCode(ledger.node().engine().ProveOpening(ledger.model().tip()), Code::kPruned));
    GrowAndPrune(ledger, 90);
    TestNode node(runtime, 1);
    ASSERT_OK(Create(node, ledger));
    BackupContext context = ContextOf(node);
    EXPECT_TRUE(HasCode(VerifyBackups(context), Code::kMismatch));
    EXPECT_TRUE(HasCode(Restore(node), Code::kMismatch));
    context.accept_unproved_opening = true;
    EXPECT_FALSE(VerifyBackups(context)->back().proves_genesis);
    EXPECT_FALSE(RestoreBackup(context, RestoreOptionsOf(node))->proves_genesis);
  });
}

TEST(OpeningProof, OfOneBackupCountsForThoseThatAreLinkedToItAndNoOthers) {
  for (const bool linked : {true, false}) {
    Simulate(1, [&](Runtime& runtime) {
      ServingLedger ledger(runtime, Pruning());
      TestNode node(runtime, 1);
      GrowAndPrune(ledger, 30);
      ASSERT_OK(Create(node, ledger));
      ASSERT_OK(ledger.node().disk().FlipStoredBit("opening-proof"));
      ledger.Grow(1);
      if (!linked) GrowAndPrune(ledger, 90);
      EXPECT_EQ(Create(node, ledger, {.full = true}).ok(), linked);
      ASSERT_FALSE(ListBackups(ContextOf(node))->back().proves_genesis);
      EXPECT_TRUE(HasCode(Restore(node), linked ? Code::kOk : Code::kMismatch));
    });
  }
}

}  // namespace
}  // namespace tallyfold
