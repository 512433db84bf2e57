// A backup directory holds one history, and all of it that a run has claimed.

#include <gmock/gmock.h>

#include <functional>

#include "base/check.h"
#include "disk/files.h"
#include "sync/backup/catalog.h"
#include "sync/backup_rig.h"

namespace tallyfold {
namespace {

Result<std::string> OfferingFrom(Version floor, const wire::Request& request,
                                 const Forward& forward) {
  TF_ASSIGN(std::string reply, forward(request));
  if (!std::holds_alternative<wire::DescribeRequest>(request)) return reply;
  TF_ASSIGN(Offer offer, wire::DecodeOffer(reply));
  offer.floor = floor;
  return wire::Encode(offer);
}

// A source of the ledger that offers nothing below `floor`, as if it had pruned that.
Sources PrunedTo(ServingLedger& ledger, Version floor) {
  return ledger.Peers(1, std::bind_front(OfferingFrom, floor));
}

TEST(BackupHistory, AnotherOneIsRefusedWhereItBeginsJustAfterTheLastBackup) {
  Simulate(1, [&](Runtime& runtime) {
    ServingLedger ledger(runtime, {.accounts = 40, .versions = 2});
    ServingLedger fork(runtime, {.seed = 2, .accounts = 40, .versions = 4});
    TestNode node(runtime, 1);
    ASSERT_OK(Create(node, ledger));
    EXPECT_TRUE(
        HasCode(CreateBackup(ContextOf(node), PrunedTo(fork, Version{3}), {}), Code::kMismatch));
    EXPECT_EQ(fork.server().counters().leases, 0);
    ASSERT_OK(VerifyBackups(ContextOf(node)));

    // Earlier releases made such directories.
    TestNode other(runtime, 2);
    ASSERT_OK(Create(other, fork, {.since = Version{3}}));
    ASSERT_OK(CopyAll(other.disk(), kBackups, node.disk(), kBackups));
    EXPECT_TRUE(HasCode(VerifyBackups(ContextOf(node)), Code::kMismatch));
  });
}

BackupContext WithoutEras(TestNode& node) {
  BackupContext context = ContextOf(node);
  context.source_has_eras = nullptr;
  return context;
}

TEST(BackupHistory, WhatFollowsAnUnprovedGapIsSavedApart) {
  Simulate(1, [&](Runtime& runtime) {
    ServingLedger given_up(runtime, {.accounts = 40, .versions = 2});
    ServingLedger ledger(runtime, {.seed = 2, .accounts = 40, .versions = 6});
    TestNode node(runtime, 1);
    ASSERT_OK(CreateBackup(WithoutEras(node), given_up.Peers(1), {}));
    for (int run = 0; run < 2; ++run) {
      ledger.Grow(2);
      EXPECT_TRUE(HasCode(CreateBackup(ContextOf(node), PrunedTo(ledger, Version{6}), {}),
                          Code::kMismatch));
    }
    EXPECT_EQ(ListBackups(ContextOf(node))->size(), 1);
    EXPECT_TRUE(HasCode(VerifyBackups(ContextOf(node)), Code::kMismatch));
    EXPECT_TRUE(HasCode(Restore(node), Code::kMismatch));

    BackupContext apart = ContextOf(node);
    apart.directory = JoinPath(kBackups, "after-gap");
    EXPECT_EQ(VerifyBackups(apart)->back().oldest, Version{6});
    EXPECT_EQ(RestoreBackup(apart, RestoreOptionsOf(node))->header, ledger.newest());
  });
}

TEST(BackupHistory, NothingBelowAnUnprovedGapIsRestoredUntilItIsFilled) {
  Simulate(1, [&](Runtime& runtime) {
    ServingLedger ledger(runtime, {.accounts = 40, .versions = 2});
    TestNode node(runtime, 1);
    ASSERT_OK(CreateBackup(WithoutEras(node), ledger.Peers(1), {}));
    // Earlier releases made such directories.
    ledger.Grow(6);
    TestNode other(runtime, 2);
    ASSERT_OK(CreateBackup(WithoutEras(other), ledger.Peers(1), {}));
    ASSERT_OK(CopyAll(other.disk(), kBackups, node.disk(), kBackups));

    EXPECT_TRUE(HasCode(Restore(node, Version{2}), Code::kMismatch));
    EXPECT_TRUE(Restores(node, ledger.model(), Version{8}));
    ASSERT_OK(Create(node, ledger, {.since = Version{2}}));
    EXPECT_TRUE(Restores(node, ledger.model(), Version{2}));
    EXPECT_OK(VerifyBackups(ContextOf(node)));
  });
}

TEST(BackupHistory, SinceFillsAGapOrFails) {
  Simulate(1, [&](Runtime& runtime) {
    ServingLedger ledger(runtime, {.accounts = 40, .versions = 2});
    TestNode node(runtime, 1);
    const CreateOptions everything{.since = Version{0}};
    ASSERT_OK(Create(node, ledger, everything));
    EXPECT_TRUE(HasCode(Create(node, ledger, {.since = Version{3}}), Code::kNotYetCommitted));
    ledger.Grow(6);
    for (int run = 0; run < 2; ++run) {
      EXPECT_TRUE(HasCode(CreateBackup(ContextOf(node), PrunedTo(ledger, Version{6}), everything),
                          Code::kPruned));
    }
    ASSERT_OK(Create(node, ledger, everything));
    EXPECT_OK(VerifyBackups(ContextOf(node)));
    EXPECT_TRUE(Restores(node, ledger.model(), Version{4}));

    // The newest version does not need this file.
    ASSERT_OK(node.disk().FlipStoredBit("0002/history-"));
    ASSERT_OK(Create(node, ledger, everything));
    EXPECT_TRUE(Restores(node, ledger.model(), Version{2}));
  });
}

// Gives blocks one at a time, and none after version 4.
Result<std::string> DiesAfterFour(wire::Request request, const Forward& forward) {
  if (auto* const history = std::get_if<HistoryRequest>(&request)) {
    if (history->after >= Version{4}) return Error(Code::kUnavailable, "gone");
    history->limit_bytes = 1;
  }
  return forward(request);
}

TEST(BackupHistory, AnotherOpeningStateIsRefusedAcrossAGap) {
  Simulate(1, [&](Runtime& runtime) {
    ServingLedger rehearsal(runtime, {.accounts = 40, .versions = 2});
    ServingLedger ledger(runtime, {.accounts = 41, .versions = 8});
    TestNode node(runtime, 1);
    ASSERT_OK(Create(node, rehearsal));
    const auto before = Contents(node.disk(), kBackups);
    EXPECT_TRUE(
        HasCode(CreateBackup(ContextOf(node), PrunedTo(ledger, Version{6}), {}), Code::kMismatch));
    EXPECT_EQ(Contents(node.disk(), kBackups), before);

    // Earlier releases made such directories.
    TestNode other(runtime, 2);
    ASSERT_OK(Create(other, ledger));
    ASSERT_OK(CopyAll(other.disk(), kBackups, node.disk(), kBackups));
    EXPECT_TRUE(HasCode(VerifyBackups(ContextOf(node)), Code::kMismatch));
  });
}

TEST(BackupHistory, NothingIsCalledPrunedWhileASourceThatMayHoldItIsAway) {
  Simulate(1, [&](Runtime& runtime) {
    ServingLedger ledger(runtime, {.accounts = 40, .versions = 2});
    TestNode node(runtime, 1);
    ASSERT_OK(Create(node, ledger));
    ledger.Grow(6);
    const BackupContext context = ContextOf(node);
    const auto create = [&](Duration away, const CreateOptions& options = {}) {
      const Time back = runtime.Now() + away;
      const Interceptor restarts = [&](const wire::Request& request,
                                       const Forward& forward) -> Result<std::string> {
        if (runtime.Now() < back) return Error(Code::kUnavailable, "away");
        return forward(request);
      };
      Sources sources = PrunedTo(ledger, Version{6});
      sources.push_back(std::move(ledger.Peers(1, restarts).front()));
      return CreateBackup(context, std::move(sources), options).status();
    };
    // The newest versions are saved all the same.
    EXPECT_TRUE(HasCode(create(10 * context.sync.pool.patience), Code::kUnavailable));
    EXPECT_EQ(ListBackups(context)->back().version, Version{8});
    EXPECT_OK(create(context.sync.pool.patience / 2, {.since = Version{3}}));
    EXPECT_TRUE(Restores(node, ledger.model(), Version{4}));
  });
}

// Beside `other`, a source that also refuses what is below `floor`.
Sources PrunedBeside(ServingLedger& ledger, Version floor, std::unique_ptr<Source> other) {
  Sources sources = OneSource(std::move(other));
  const std::shared_ptr<Source> offering = std::move(PrunedTo(ledger, floor).front());
  sources.push_back(
      ledger.Connect([floor, offering](const wire::Request& request,
                                       const Forward& forward) -> Result<std::string> {
        if (std::holds_alternative<wire::DescribeRequest>(request)) {
          TF_ASSIGN(const Offer offer, offering->Describe(std::chrono::seconds(1)));
          return wire::Encode(offer);
        }
        const auto* const lease = std::get_if<wire::LeaseRequest>(&request);
        if (lease != nullptr && lease->version < floor) return Error(Code::kPruned, "pruned");
        return forward(request);
      }));
  return sources;
}

TEST(BackupHistory, ASourceThatIsFarBehindDoesNotHideAGap) {
  Simulate(1, [&](Runtime& runtime) {
    ServingLedger ledger(runtime, {.accounts = 40, .versions = 2});
    ServingLedger stranded(runtime, {.accounts = 40, .versions = 3});
    TestNode node(runtime, 1);
    ASSERT_OK(Create(node, ledger));
    ledger.Grow(6);
    const Result<BackupSummary> created =
        CreateBackup(ContextOf(node), PrunedBeside(ledger, Version{6}, stranded.Connect()), {});
    EXPECT_THAT(created.status().message(), testing::HasSubstr("--since 3"));
    EXPECT_TRUE(Restores(node, ledger.model(), Version{6}));
  });
}

TEST(BackupHistory, NorDoesAHolderThatCannotReadWhatItOffersKeepTheNewestFromBeingSaved) {
  Simulate(1, [&](Runtime& runtime) {
    ServingLedger ledger(runtime, {.accounts = 40, .versions = 2});
    TestNode node(runtime, 1);
    ASSERT_OK(Create(node, ledger));
    ledger.Grow(6);
    const Interceptor cold_is_away = [](const wire::Request& request,
                                        const Forward& forward) -> Result<std::string> {
      const auto* const lease = std::get_if<wire::LeaseRequest>(&request);
      if (lease != nullptr && lease->version < Version{5}) return Error(Code::kUnavailable, "away");
      return forward(request);
    };
    const Status created =
        CreateBackup(ContextOf(node),
                     PrunedBeside(ledger, Version{6}, ledger.Connect(cold_is_away)), {})
            .status();
    EXPECT_TRUE(HasCode(created, Code::kUnavailable));
    EXPECT_THAT(created.message(), testing::HasSubstr("--since 3"));
    EXPECT_TRUE(Restores(node, ledger.model(), Version{8}));
    EXPECT_OK(Create(node, ledger, {.since = Version{3}}));
    EXPECT_TRUE(Restores(node, ledger.model(), Version{4}));
  });
}

TEST(BackupHistory, NorDoesALongerHistoryThatWasGivenUp) {
  Simulate(1, [&](Runtime& runtime) {
    ServingLedger ledger(runtime, {.accounts = 40, .versions = 2});
    ServingLedger fork(runtime, {.seed = 2, .accounts = 40, .versions = 12});
    TestNode node(runtime, 1);
    ASSERT_OK(Create(node, ledger));
    ledger.Grow(6);
    BackupContext context = ContextOf(node);
    context.read_current = [&] { return *ledger.node().engine().committed(); };
    context.gave_up = [&](const Committed&, const Committed& earlier) {
      return earlier.header == fork.newest();
    };
    EXPECT_FALSE(CreateBackup(context, PrunedBeside(ledger, Version{6}, fork.Connect()), {}).ok());
    EXPECT_TRUE(Restores(node, ledger.model(), Version{8}));
  });
}

TEST(BackupHistory, ALaterVersionIsSavedIfTheChosenOneIsPrunedDuringAWait) {
  Simulate(1, [&](Runtime& runtime) {
    LedgerShape shape{.accounts = 40, .versions = 2};
    shape.engine.retained_versions = 4;
    ServingLedger ledger(runtime, shape);
    TestNode node(runtime, 1);
    ASSERT_OK(Create(node, ledger));
    const auto grow_and_prune = [&] {
      ledger.Grow(10);
      runtime.Sleep(std::chrono::minutes(1));
    };
    grow_and_prune();

    BackupContext context = ContextOf(node);
    context.read_current = [&] { return *ledger.node().engine().committed(); };
    // The ledger goes on by more than its window whenever this one is asked.
    Sources sources = ledger.Peers(1);
    int asked = 0;
    sources.push_back(
        ledger.Connect([&](const wire::Request& request, const Forward&) -> Result<std::string> {
          if (std::holds_alternative<wire::DescribeRequest>(request) && ++asked < 8)
            grow_and_prune();
          return Error(Code::kUnavailable, "away");
        }));
    const Status created = CreateBackup(context, std::move(sources), {}).status();
    EXPECT_THAT(created.message(), testing::HasSubstr("--since 3"));
    const Version saved = ListBackups(context)->back().version;
    EXPECT_GT(saved, Version{12});
    EXPECT_TRUE(Restores(node, ledger.model(), saved));
  });
}

TEST(BackupHistory, TheNewestVersionIsSavedIfEachFloorIsPrunedBeforeItsLease) {
  Simulate(1, [&](Runtime& runtime) {
    ServingLedger ledger(runtime, {.accounts = 40, .versions = 2});
    TestNode node(runtime, 1);
    ASSERT_OK(Create(node, ledger));
    ledger.Grow(10);
    BackupContext context = ContextOf(node);
    context.read_current = [&] { return *ledger.node().engine().committed(); };
    Version floor{5};
    const Interceptor prunes = [&](const wire::Request& request,
                                   const Forward& forward) -> Result<std::string> {
      const auto* const lease = std::get_if<wire::LeaseRequest>(&request);
      if (lease != nullptr && lease->version <= floor) {
        floor = Next(floor);
        return Error(Code::kPruned, "pruned");
      }
      return OfferingFrom(floor, request, forward);
    };
    const Status created = CreateBackup(context, ledger.Peers(1, prunes), {}).status();
    EXPECT_THAT(created.message(), testing::HasSubstr("versions 3 to 11 are not backed up"));
    EXPECT_TRUE(Restores(node, ledger.model(), Version{12}));
  });
}

TEST(BackupHistory, AnInterruptedOneDoesNotWaitForEverForASourceThatIsAway) {
  Simulate(1, [&](Runtime& runtime) {
    ServingLedger ledger(runtime, {.accounts = 40, .versions = 2});
    TestNode node(runtime, 1);
    ASSERT_OK(Create(node, ledger));
    ledger.Grow(6);
    ASSERT_FALSE(CreateBackup(ContextOf(node), ledger.Peers(1, DiesAfterFour), {}).ok());
    ledger.Grow(2);
    const Interceptor away = [](const wire::Request&, const Forward&) -> Result<std::string> {
      return Error(Code::kUnavailable, "away");
    };
    const Result<BackupSummary> created =
        CreateBackup(ContextOf(node), PrunedBeside(ledger, Version{7}, ledger.Connect(away)), {});
    EXPECT_TRUE(HasCode(created, Code::kUnavailable));
    EXPECT_THAT(created.status().message(), testing::HasSubstr("--since 5"));
    EXPECT_TRUE(Restores(node, ledger.model(), Version{4}));
    EXPECT_TRUE(Restores(node, ledger.model(), Version{10}));
  });
}

TEST(BackupHistory, AnotherOpeningStateLeavesAnInterruptedOneAsItIs) {
  Simulate(1, [&](Runtime& runtime) {
    ServingLedger ledger(runtime, {.accounts = 40, .versions = 2});
    ServingLedger rehearsal(runtime, {.accounts = 41, .versions = 12});
    TestNode node(runtime, 1);
    ASSERT_OK(Create(node, ledger));
    ledger.Grow(4);
    ASSERT_FALSE(CreateBackup(ContextOf(node), ledger.Peers(1, DiesAfterFour), {}).ok());
    const auto before = Contents(node.disk(), kBackups);
    EXPECT_TRUE(HasCode(CreateBackup(ContextOf(node), PrunedTo(rehearsal, Version{10}), {}),
                        Code::kMismatch));
    EXPECT_TRUE(Contents(node.disk(), kBackups) == before);
    ASSERT_OK(Create(node, ledger));
    EXPECT_TRUE(Restores(node, ledger.model(), Version{6}));
  });
}

TEST(BackupHistory, OneThatWasCutShortCountsAsFarAsItGoes) {
  Simulate(1, [&](Runtime& runtime) {
    ServingLedger ledger(runtime, {.accounts = 40, .versions = 2});
    TestNode node(runtime, 1);
    ASSERT_OK(Create(node, ledger));
    ledger.Grow(4);
    ASSERT_FALSE(CreateBackup(ContextOf(node), ledger.Peers(1, DiesAfterFour), {}).ok());
    ledger.Grow(4);
    ASSERT_FALSE(CreateBackup(ContextOf(node), PrunedTo(ledger, Version{8}), {}).ok());
    const Result<std::vector<BackupSummary>> listed = ListBackups(ContextOf(node));
    ASSERT_OK(listed);
    ASSERT_EQ(listed->size(), 3);
    EXPECT_EQ((*listed)[1].oldest, Version{2});
    EXPECT_EQ((*listed)[1].version, Version{4});

    // As if the run that cut it short had ended there.
    ASSERT_OK(RemoveAll(node.disk(), JoinPath(kBackups, listed->back().name)));
    EXPECT_OK(VerifyBackups(ContextOf(node)));
    node.Close();
    const Result<Restored> restored =
        RestoreBackup(ContextOf(node), RestoreOptionsOf(node, {}, /*overwrite=*/true));
    ASSERT_OK(restored);
    EXPECT_EQ(restored->header, ledger.model().header(Version{4}));
    EXPECT_EQ(restored->reached, Version{6});
  });
}

TEST(BackupHistory, AnInterruptedFirstBackupKeepsWhatItsSourceThenPrunes) {
  Simulate(1, [&](Runtime& runtime) {
    ServingLedger ledger(runtime, {.accounts = 40, .versions = 6});
    TestNode node(runtime, 1);
    const CreateOptions since{.since = Version{1}};
    ASSERT_FALSE(CreateBackup(ContextOf(node), ledger.Peers(1, DiesAfterFour), since).ok());
    ledger.Grow(4);
    EXPECT_TRUE(
        HasCode(CreateBackup(ContextOf(node), PrunedTo(ledger, Version{8}), {}), Code::kPruned));
    EXPECT_TRUE(RestoresBelowAGap(node, ledger.model(), Version{4}));
  });
}

TEST(BackupHistory, BlocksThatWereCopiedBeforeTheSourcePrunedThemAreKept) {
  Simulate(1, [&](Runtime& runtime) {
    ServingLedger ledger(runtime, {.accounts = 40, .versions = 2});
    TestNode node(runtime, 1);
    ASSERT_OK(Create(node, ledger));
    ledger.Grow(4);
    ASSERT_TRUE(HasCode(CreateBackup(ContextOf(node), ledger.Peers(1, DiesAfterFour), {}),
                        Code::kUnavailable));

    ledger.Grow(4);
    const Status next = CreateBackup(ContextOf(node), PrunedTo(ledger, Version{8}), {}).status();
    EXPECT_THAT(next.message(), testing::HasSubstr("versions 5 to 7 are not backed up"));
    EXPECT_TRUE(HasCode(VerifyBackups(ContextOf(node)), Code::kPruned));
    EXPECT_TRUE(RestoresBelowAGap(node, ledger.model(), Version{4}));
    EXPECT_TRUE(Restores(node, ledger.model(), Version{10}));
  });
}

TEST(BackupHistory, ARouteMayGoFromALaterBackupToAnEarlierOne) {
  const auto folder = [](std::uint64_t after, std::uint64_t usable, std::uint64_t newest) {
    return backup::Folder{.version = Version{newest},
                          .finished = true,
                          .manifest = backup::Manifest{.after = Version{after}},
                          .history_end = Version{usable}};
  };
  std::vector folders = {folder(0, 2, 5), folder(5, 10, 10), folder(2, 6, 12)};
  folders[0].manifest->snapshot.emplace();
  folders[0].snapshot_usable = true;
  EXPECT_OK(backup::FindRoute(folders, Version{10}));
  EXPECT_EQ(backup::RestorableRanges(folders).back().last, Version{10});
}

TEST(BackupHistory, ARestoreSeesAnotherOneThatIsLongerThanTheBackups) {
  Simulate(1, [&](Runtime& runtime) {
    ServingLedger ledger(runtime, {.accounts = 40, .versions = 2});
    ServingLedger fork(runtime, {.seed = 2, .accounts = 40, .versions = 4});
    TestNode node(runtime, 1);
    ASSERT_OK(Create(node, fork, {.since = Version{0}}));
    ASSERT_OK(Restore(node));
    ASSERT_OK(RemoveAll(node.disk(), kBackups));
    ASSERT_OK(Create(node, ledger, {.since = Version{0}}));

    RestoreOptions options = RestoreOptionsOf(node, {}, /*overwrite=*/true);
    options.check_unsaved = [](const Unsaved& unsaved) {
      return unsaved.kind == Unsaved::Kind::kOtherHistory ? Error(Code::kDenied, "no") : Status();
    };
    EXPECT_TRUE(HasCode(RestoreBackup(ContextOf(node), options), Code::kDenied));
  });
}

}  // namespace
}  // namespace tallyfold
