// A restore is behind the commit point until all of it has been read back (P5).

#include <absl/strings/match.h>
#include <gmock/gmock.h>

#include "base/check.h"
#include "base/coding.h"
#include "disk/files.h"
#include "engine/directory/restore_record.h"
#include "sync/backup_rig.h"
#include "sync/sweep.h"
#include "tallyfold/directory.h"
#include "upgrade/archives.h"

namespace tallyfold {
namespace {

using testing::HasSubstr;

constexpr const char* kRecord = "/data/restore-in-progress";
constexpr Version kFirst{2};
constexpr Version kNewest{6};

// A snapshot of version 2, and then a backup for every second version.
class Chain {
 public:
  explicit Chain(Runtime& runtime)
      : ledger_(runtime, {.accounts = 40, .versions = Number(kFirst)}), keeper_(runtime, 1) {
    TF_CHECK(Create(keeper_, ledger_).ok());
    while (model().tip() < kNewest) {
      ledger_.Grow(2);
      TF_CHECK(Create(keeper_, ledger_).ok());
    }
  }

  const Model& model() const { return ledger_.model(); }
  Status CopyTo(TestNode& node) { return CopyAll(keeper_.disk(), kBackups, node.disk(), kBackups); }

  // Leaves what a restore of the newest version leaves if it is killed at `reached`.
  Status HalfRestore(TestNode& node, Version reached) {
    TF_TRY(CopyTo(node));
    TF_TRY(Restore(node, reached));
    return WriteRestoreRecord(node.disk(), "/data", model().header(kFirst), kNewest);
  }

  Status WriteFormat1Record(TestNode& node) const {
    return WriteCheckedFile(node.disk(), kRecord, EncodeHeader(model().header(kFirst)));
  }

 private:
  ServingLedger ledger_;
  TestNode keeper_;
};

// The commit point that anyone but the restore finds. Opening and inspecting must agree on it.
CommitPoint ShownCommitPoint(TestNode& node) {
  const auto found = InspectDirectory(node.options(), node.disk(), node.runtime());
  const CommitPoint shown = found.ok() ? found->recovery.commit_point : std::nullopt;
  const Status opened = node.Open();
  EXPECT_TRUE(opened.ok() || HasCode(opened, Code::kNotReady));
  EXPECT_EQ(opened.ok() ? node.engine().statistics().committed : std::nullopt, shown);
  node.Close();
  return shown;
}

TEST(Restore, AnUnfinishedOneHasNoCommitPointWhateverItsRecordHolds) {
  Simulate(1, [&](Runtime& runtime) {
    Chain chain(runtime);
    TestNode node(runtime, 2);
    ASSERT_OK(chain.HalfRestore(node, Version{4}));
    const auto expect_hidden = [&] {
      const auto before = Contents(node.disk(), "/data");
      EXPECT_EQ(ShownCommitPoint(node), std::nullopt);
      EXPECT_TRUE(HasCode(node.Open(), Code::kNotReady));
      EXPECT_TRUE(
          HasCode(Engine::OpenReadOnly(node.options(), node.disk(), runtime), Code::kNotReady));
      EXPECT_TRUE(HasCode(VerifyDirectory(node.options(), node.disk(), runtime), Code::kNotReady));
      EXPECT_EQ(Contents(node.disk(), "/data"), before);
    };
    expect_hidden();
    EXPECT_THAT(node.Open().message(), HasSubstr("unfinished restore of version 6"));
    ASSERT_OK(chain.WriteFormat1Record(node));
    expect_hidden();
    ASSERT_OK(node.disk().FlipStoredBit(kRecord));
    expect_hidden();

    std::string newer = "tallyfold-restore";
    PutFixed32(newer, 3);
    ASSERT_OK(WriteCheckedFile(node.disk(), kRecord, newer));
    expect_hidden();
    EXPECT_TRUE(HasCode(Restore(node, {}, /*overwrite=*/true), Code::kNewerFormat));

    ASSERT_OK(DiscardDirectory(node.options(), node.disk(), runtime));
    ASSERT_OK(node.Open());
    EXPECT_EQ(node.engine().phase(), Phase::kEmpty);
  });
}

TEST(Restore, UnderARecordOfFormat1ItGoesOnButDiscardsNothingUnasked) {
  Simulate(1, [&](Runtime& runtime) {
    Chain chain(runtime);
    TestNode node(runtime, 2);
    ASSERT_OK(chain.HalfRestore(node, Version{4}));
    ASSERT_OK(chain.WriteFormat1Record(node));
    EXPECT_THAT(Restore(node, Version{3}).message(), HasSubstr("versions 4 to 4, which are lost"));
    ASSERT_OK(Restore(node));
    ASSERT_OK(node.PowerCycle());
    EXPECT_TRUE(HoldsFrom(node, chain.model(), kFirst));
  });
}

TEST(Restore, DamageToAnyFileOfItsOwnWorkCostsOnlyTime) {
  Simulate(1, [&](Runtime& runtime) {
    Chain chain(runtime);
    TestNode half(runtime, 2);
    ASSERT_OK(chain.HalfRestore(half, Version{4}));
    std::size_t index = 0;
    for (const auto& [path, bytes] : Contents(half.disk(), "/data")) {
      const bool other_shard =
          absl::StrContains(path, "/state_") && !absl::StrContains(path, "_03/");
      if (other_shard || path == kRecord || bytes.empty()) continue;
      SCOPED_TRACE(path);
      TestNode node(runtime, ++index);
      ASSERT_OK(chain.CopyTo(node));
      ASSERT_OK(CopyAll(half.disk(), "/data", node.disk(), "/data"));
      ASSERT_OK(WriteRawFile(node.disk(), path, std::string(bytes.size(), '\0')));
      ASSERT_OK(Restore(node));
      ASSERT_OK(node.Open());
      EXPECT_TRUE(HoldsFrom(node, chain.model(), kFirst));
    }
    EXPECT_GT(index, 8);
  });
}

TEST(Restore, ADiskThatKeepsLosingWritesIsBlamedAndShowsNoCommitPoint) {
  Simulate(1, [&](Runtime& runtime) {
    Chain chain(runtime);
    TestNode node(runtime, 2);
    ASSERT_OK(chain.CopyTo(node));
    node.disk().Inject({.kind = Fault::Kind::kLoseWrite,
                        .operations = Operations::kWrite,
                        .path = "/data/events",
                        .times = Fault::kForever});
    EXPECT_THAT(Restore(node).message(), HasSubstr("the backup is whole, but 3 attempts"));
    node.disk().ClearFaults();
    EXPECT_EQ(ShownCommitPoint(node), std::nullopt);
    ASSERT_OK(Restore(node));
    EXPECT_EQ(ShownCommitPoint(node), kNewest);
  });
}

// Restores into a directory with no version, whose archive has versions that no backup holds.
// An earlier run, with this target, may have left its record while the archive was away.
bool KeepsAnUnsavedArchive(std::optional<Version> earlier_target) {
  bool kept = false;
  Simulate(1, [&](Runtime& runtime) {
    ServingLedger ledger(runtime, {.accounts = 40, .versions = 2});
    TestNode node(runtime, 1);
    ASSERT_OK(Create(node, ledger));
    ledger.Grow(4);
    ASSERT_OK(node.Open());
    node.Close();
    ASSERT_OK(CopyAll(ledger.node().disk(), "/data", node.disk(), "/data/archive"));
    ASSERT_OK(NoteAsArchive(node.disk(), "/data/archive"));
    if (earlier_target) {
      const Header& snapshot = ledger.model().header(Version{1});
      ASSERT_OK(WriteRestoreRecord(node.disk(), "/data", snapshot, *earlier_target));
    }
    node.disk().Inject({.kind = Fault::Kind::kLoseWrite,
                        .operations = Operations::kWrite,
                        .path = "/data/events"});
    RestoreOptions options = RestoreOptionsOf(node, {}, /*overwrite=*/true);
    options.check_unsaved = [](const auto&) { return Status(Code::kDenied, "the last copy"); };
    EXPECT_OK(RestoreBackup(ContextOf(node), options));
    const auto left = VerifyDirectory({.directory = "/data/archive"}, node.disk(), runtime);
    kept = left.ok() && left->committed && left->committed->header.version == ledger.model().tip();
  });
  return kept;
}

TEST(Restore, OneThatStartsOverKeepsAnArchiveThatNobodyGaveUp) {
  EXPECT_TRUE(KeepsAnUnsavedArchive(std::nullopt));
  EXPECT_TRUE(KeepsAnUnsavedArchive(Version{1}));
  EXPECT_TRUE(KeepsAnUnsavedArchive(Version{9}));
}

TEST(Restore, ARerunKeepsAnArchiveThatHasLostItsMarkers) {
  bool kept = true;
  Simulate(1, [&](Runtime& runtime) {
    ServingLedger ledger(runtime, {.accounts = 40, .versions = 2});
    TestNode node(runtime, 1);
    ASSERT_OK(Create(node, ledger));
    ledger.Grow(4);
    ASSERT_OK(node.Open());
    node.Close();
    ASSERT_OK(CopyAll(ledger.node().disk(), "/data/events", node.disk(), "/data/archive/events"));
    ASSERT_FALSE(ListFiles(node.disk(), "/data/archive")->empty());
    const Header& snapshot = ledger.model().header(Version{1});
    ASSERT_OK(WriteRestoreRecord(node.disk(), "/data", snapshot, Version{1}));
    const Status restored = Restore(node);
    ASSERT_OK(restored);
    const auto left = ListFiles(node.disk(), "/data/archive");
    kept = left.ok() && !left->empty();
  });
  EXPECT_TRUE(kept);
}

TEST(Restore, OneThatStopsAtADamagedBackupShowsNoCommitPoint) {
  Simulate(1, [&](Runtime& runtime) {
    Chain chain(runtime);
    TestNode node(runtime, 2);
    ASSERT_OK(chain.CopyTo(node));
    ASSERT_OK(node.disk().FlipStoredBit("0006/history-"));
    EXPECT_THAT(Restore(node).message(), HasSubstr("0006/history-"));
    EXPECT_EQ(ShownCommitPoint(node), std::nullopt);
    ASSERT_OK(chain.CopyTo(node));
    ASSERT_OK(Restore(node));
    EXPECT_EQ(ShownCommitPoint(node), kNewest);
  });
}

TEST(Restore, ShortOfTheNewestItNamesThatUnlessToldToGoBack) {
  Simulate(1, [&](Runtime& runtime) {
    Chain chain(runtime);
    TestNode node(runtime, 2);
    ASSERT_OK(chain.CopyTo(node));
    const auto restore = [&](std::uint64_t version, bool go_back, bool agree = true) {
      RestoreOptions options = RestoreOptionsOf(node, Version{version}, agree);
      options.go_back = go_back;
      return RestoreBackup(ContextOf(node), options);
    };
    EXPECT_THAT(restore(4, true, /*agree=*/false).status().message(), HasSubstr("versions 5 to 6"));
    EXPECT_THAT(restore(3, true).status().message(), HasSubstr("such as 2 or 4"));
    EXPECT_TRUE(Contents(node.disk(), "/data").empty());

    for (const std::uint64_t version : {2, 3, 4, 5}) {
      EXPECT_EQ(restore(version, false)->later->header, chain.model().header(kNewest));
    }
    EXPECT_FALSE(restore(6, false)->later);
    EXPECT_FALSE(restore(4, true)->later);
    ASSERT_OK(node.Open());
    EXPECT_OK(CheckTestCertificate(*node.engine().committed()));
  });
}

TEST(Restore, ItAsksAboutWhatNoWholeBackupHoldsBeforeItDiscardsThat) {
  Simulate(1, [&](Runtime& runtime) {
    Chain chain(runtime);
    TestNode node(runtime, 2);
    ASSERT_OK(chain.CopyTo(node));
    ASSERT_OK(Restore(node));
    const auto before = Contents(node.disk(), "/data");
    RestoreOptions options = RestoreOptionsOf(node, Version{3}, /*overwrite=*/true);
    options.check_unsaved = [](const Unsaved& unsaved) {
      return Error(Code::kDenied, "{} to {}", Number(unsaved.first), Number(unsaved.last));
    };
    ASSERT_OK(node.disk().FlipStoredBit("0006/history-"));
    EXPECT_THAT(RestoreBackup(ContextOf(node), options).status().message(), HasSubstr("5 to 6"));
    EXPECT_EQ(Contents(node.disk(), "/data"), before);
    ASSERT_OK(chain.CopyTo(node));
    EXPECT_OK(RestoreBackup(ContextOf(node), options));
  });
}

class RestoreSweep : public FaultSweep {};
INSTANTIATE_SWEEPS(RestoreSweep);

TEST_P(RestoreSweep, AnInterruptedOneShowsAllOrNothingAndResumesUnasked) {
  Simulate(1, [&](Runtime& runtime) {
    Chain chain(runtime);
    Sweep([&](const Fault& fault, bool& struck) {
      TestNode node(runtime, fault.after);
      ASSERT_OK(chain.CopyTo(node));
      node.disk().Inject(fault);
      const Status first = Restore(node);
      struck = node.disk().tally().struck > 0;
      ASSERT_TRUE(first.ok() || struck) << first.ToString();
      if (!node.disk().down() && fault.after % 2 == 0) node.disk().CutPower();
      node.disk().ClearFaults();
      if (node.disk().down()) node.disk().Restart();

      const CommitPoint shown = ShownCommitPoint(node);
      ASSERT_TRUE(shown == kNewest || (!shown && !first.ok()));
      if (!shown) {
        ASSERT_OK(Restore(node));
      }
      ASSERT_OK(node.PowerCycle());
      EXPECT_TRUE(HoldsFrom(node, chain.model(), kFirst));
    });
  });
}

// These faults report success, so only reading back finds them.
class RestoreOnLyingDisk : public FaultSweep {};
INSTANTIATE_TEST_SUITE_P(EveryWrite, RestoreOnLyingDisk, testing::ValuesIn(SilentSweepCases()),
                         [](const auto& tested) { return tested.param.name; });

TEST_P(RestoreOnLyingDisk, EndsWithAWholeLedger) {
  Simulate(1, [&](Runtime& runtime) {
    Chain chain(runtime);
    Sweep([&](const Fault& fault, bool& struck) {
      TestNode node(runtime, fault.after);
      ASSERT_OK(chain.CopyTo(node));
      node.disk().Inject(fault);
      ASSERT_OK(Restore(node));
      struck = node.disk().tally().struck > 0;
      node.disk().ClearFaults();
      ASSERT_OK(VerifyDirectory(node.options(), node.disk(), runtime));
      ASSERT_OK(node.PowerCycle());
      EXPECT_TRUE(HoldsFrom(node, chain.model(), kFirst));
    });
  });
}

}  // namespace
}  // namespace tallyfold
