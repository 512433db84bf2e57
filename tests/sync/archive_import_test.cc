#include <gmock/gmock.h>

#include "base/check.h"
#include "disk/files.h"
#include "engine/directory/folders.h"
#include "engine/marker.h"
#include "merkle/verify.h"
#include "settlement/ledger_view.h"
#include "settlement/transaction.h"
#include "support/sampling.h"
#include "support/sweep.h"
#include "support/test_ledger.h"
#include "sync/engine_source.h"
#include "sync/filler.h"
#include "sync/sweep.h"
#include "tallyfold/backup.h"
#include "upgrade/archives.h"
#include "upgrade/backup_source.h"
#include "upgrade/import.h"

namespace tallyfold {
namespace {

using testing::HasSubstr;

// Leaves a closed engine with these versions, on the node's disk.
Status Build(TestNode& node, const EngineOptions& options, ServingLedger& ledger, Version first,
             Version last) {
  TF_ASSIGN(const auto engine, Engine::Open(options, node.disk(), node.runtime()));
  if (options.directory != node.options().directory)
    TF_TRY(NoteAsArchive(node.disk(), options.directory));
  if (first == Version{0}) {
    TF_TRY(engine->Initialize(ledger.genesis()).status());
  } else {
    SyncSession session(node.runtime(), ledger.Peers(1), SmallSyncOptions());
    TF_TRY(engine->BeginRestore(ledger.TargetAt(first)));
    TF_TRY(RestoreSnapshot(session, *engine, ledger.TargetAt(first)));
  }
  return ledger.Feed(*engine, last);
}

// Opens a node at the first floor, which has an attached archive down to each of the others.
Status OpenArchived(TestNode& node, ServingLedger& ledger, const std::vector<Version>& floors) {
  EngineOptions level = node.options();
  level.retained_versions = level.retained_bytes = std::nullopt;
  Version last = ledger.model().tip();
  for (const Version floor : floors) {
    TF_TRY(Build(node, level, ledger, floor, std::exchange(last, floor)));
    if (floor != floors.back()) TF_TRY(MarkArchiveAttached(node.disk(), level.directory));
    level = ArchiveOptions(level);
  }
  return node.Open();
}

Status Import(TestNode& node) {
  return ImportArchives(node.engine(), node.options(), node.disk(), node.runtime());
}

std::string ArchiveOf(TestNode& node) { return ArchiveOptions(node.options()).directory; }

bool ArchiveGoes(TestNode& node) {
  return Eventually(node.runtime(), [&] {
    const auto files = ListFiles(node.disk(), ArchiveOf(node));
    return !files.ok() || files->empty();
  });
}

CommitPoint LastArchived(TestNode& node) {
  const auto verified =
      VerifyDirectory(ArchiveOptions(node.options()), node.disk(), node.runtime());
  return verified.ok() && verified->committed ? CommitPoint(verified->committed->header.version)
                                              : std::nullopt;
}

// Spoils a page in the middle of the transactions that this directory has logged.
void SpoilTransactions(TestNode& node, const std::string& directory) {
  std::vector<std::string> files = *ListFiles(node.disk(), directory + "/transactions");
  std::erase_if(files, [](const std::string& path) { return !path.ends_with(".log"); });
  std::ranges::sort(files);
  const std::string& path = files.at((files.size() - 1) / 2);
  std::string bytes = *ReadRawFile(node.disk(), path);
  bytes.replace(kPageBytes, kPageBytes, kPageBytes, 'x');
  ASSERT_OK(WriteRawFile(node.disk(), path, bytes));
}

std::unique_ptr<Source> BackupSourceOf(TestNode& node) {
  return WithArchives(std::make_unique<EngineSource>("the node", node.engine()), node.options(),
                      node.disk(), node.runtime());
}

// A backup can read every version from `first`, and prove it under any later one.
void ExpectBackupsReadAll(TestNode& node, ServingLedger& ledger, Version first = {}) {
  const Model& model = ledger.model();
  const std::unique_ptr<Source> source = BackupSourceOf(node);
  EXPECT_EQ(source->Describe({})->spans(), (std::vector<VersionSpan>{{first, model.tip()}}));
  EngineSource whole("the ledger", ledger.node().engine());
  for (Version version = first; version <= model.tip(); version = Next(version)) {
    const ChunkRequest part{version, {}, 1 << 20};
    const Result<Chunk> chunk = source->ReadChunk(part, {});
    ASSERT_OK(chunk);
    EXPECT_OK(VerifyChunk(model.header(version).state_root, *chunk));
    for (Version anchor = version; anchor <= model.tip(); anchor = Next(anchor)) {
      SCOPED_TRACE(fmt::format("version {} under {}", Number(version), Number(anchor)));
      const Result<SnapshotHead> head = source->Lease({version, anchor}, {});
      ASSERT_OK(head);
      EXPECT_EQ(head->header, model.header(version));
      const AnchorPath path = whole.Lease({version, anchor}, {})->path;
      EXPECT_EQ(head->path, path);
      if (version == first && first > Version{0}) continue;
      const Result<AnchoredRecords> records = source->ReadRecords({version, anchor}, {});
      ASSERT_OK(records);
      EXPECT_EQ(records->version.header, model.header(version));
      EXPECT_EQ(records->path, path);
      if (version == anchor) continue;
      const auto batch = source->ReadHistory({version, anchor, anchor, 1 << 20, true}, {});
      ASSERT_OK(batch);
      EXPECT_EQ(batch->versions.at(0).header, model.header(Next(version)));
      for (const HistoryVersion& each : batch->versions)
        EXPECT_EQ(each.path, whole.Lease({each.header.version, anchor}, {})->path);
    }
  }
}

class ImportSweep : public FaultSweep {};
INSTANTIATE_SWEEPS(ImportSweep);

TEST_P(ImportSweep, TheLastCopyIsNeverLostOrCalledPruned) {
  Simulate(1, [&](Runtime& runtime) {
    ServingLedger ledger(runtime, {.accounts = 20, .versions = 4});
    TestNode image(runtime, 1);
    ASSERT_OK(OpenArchived(image, ledger, {Version{3}, Version{0}}));
    image.Close();
    Sweep([&](Fault fault, bool& struck) {
      if (kSamplesLongSweeps) fault.after *= 7;
      TestNode node(runtime, fault.after);
      const std::string& directory = node.options().directory;
      ASSERT_OK(CopyAll(image.disk(), directory, node.disk(), directory));
      ASSERT_OK(node.Open());
      ASSERT_NO_FATAL_FAILURE(RunStruck(node, fault, struck, [&] {
        Status imported = Import(node);
        if (imported.ok()) ArchiveGoes(node);
        return imported;
      }));
      EXPECT_NE(node.engine().ReadAt(Version{1}).status().code(), Code::kPruned);
      ASSERT_OK(Import(node));
      ASSERT_TRUE(ArchiveGoes(node));
      ASSERT_OK(node.PowerCycle());
      EXPECT_TRUE(HoldsFrom(node, ledger.model(), Version{0}));
    });
  });
}

// What a node does when its volume fills: the range goes on growing from files that have all moved.
TEST_P(ImportSweep, NorWhileItsFilesMoveToTheColdDirectory) {
  Simulate(1, [&](Runtime& runtime) {
    ServingLedger ledger(runtime, {.accounts = 20, .versions = 5});
    TestNode image(runtime, 1);
    ASSERT_OK(OpenArchived(image, ledger, {Version{4}, Version{0}}));
    SyncSession session(runtime, ledger.Peers(1), {});
    ASSERT_OK(FillSpan(session, image.engine(), {Version{0}, Version{2}}));
    image.Close();
    Sweep([&](Fault fault, bool& struck) {
      fault.after *= kSamplesLongSweeps ? 71 : 11;  // Each step has a full sweep of its own.
      TestNode node(runtime, fault.after);
      EngineOptions& options = node.options();
      ASSERT_OK(CopyAll(image.disk(), options.directory, node.disk(), options.directory));
      options.cold_directory = ArchiveOf(node) + "/imported";
      options.hot_versions = UINT64_MAX;
      options.clears_older_files = [] { return true; };
      ASSERT_OK(CreateDirectories(node.disk(), options.cold_directory));
      ASSERT_OK(node.Open());
      const auto all_move = [&] {
        return Eventually(runtime, [&] {
          const SealedStatistics files = node.engine().statistics().sealed;
          return files.cold_bytes > 0 && files.cold_bytes == files.older_bytes;
        });
      };
      ASSERT_NO_FATAL_FAILURE(RunStruck(node, fault, struck, [&] {
        all_move();
        return Import(node);
      }));
      EXPECT_NE(node.engine().ReadAt(Version{3}).status().code(), Code::kPruned);
      ASSERT_TRUE(all_move());
      ASSERT_OK(Import(node));
      ASSERT_TRUE(all_move());
      ASSERT_OK(node.PowerCycle());
      EXPECT_FALSE(*HasArchiveFiles(options, node.disk()));
      EXPECT_TRUE(HoldsFrom(node, ledger.model(), Version{0}));
    });
  });
}

TEST(ArchiveImport, NestedAndPrunedOnesNeedNoPeer) {
  Simulate(1, [&](Runtime& runtime) {
    ServingLedger ledger(runtime, {.accounts = 20, .versions = 30});
    TestNode node(runtime, 1);
    ASSERT_OK(OpenArchived(node, ledger, {Version{28}, Version{8}, Version{3}}));
    EXPECT_TRUE(HasCode(node.engine().ReadAt(Version{5}), Code::kUnavailable));
    ASSERT_OK(Import(node));
    EXPECT_TRUE(ArchiveGoes(node));
    EXPECT_TRUE(HoldsFrom(node, ledger.model(), Version{3}));
  });
}

TEST(ArchiveImport, OneWhoseMarkerWasRewrittenIsStillKnownAfterADiscard) {
  Simulate(1, [&](Runtime& runtime) {
    ServingLedger ledger(runtime, {.accounts = 20, .versions = 8});
    TestNode node(runtime, 1);
    ASSERT_OK(OpenArchived(node, ledger, {Version{6}, Version{0}}));
    ASSERT_OK(RemoveFile(node.disk(), JoinPath(ArchiveOf(node), kArchiveNoteName)));
    node.disk().Inject({.operations = Operations::kWrite, .path = ".sealed", .times = 1'000'000});
    ASSERT_FALSE(Import(node).ok());
    node.disk().ClearFaults();
    ASSERT_OK(node.engine().Discard());
    node.Close();
    ASSERT_OK(OpenArchived(node, ledger, {Version{6}}));
    ASSERT_OK(Import(node));
    EXPECT_TRUE(ArchiveGoes(node));
    EXPECT_TRUE(HoldsFrom(node, ledger.model(), Version{0}));
  });
}

TEST(ArchiveImport, RunsBesideCommitsAndReadsOnRealThreads) {
  const auto runtime = NewRealRuntime();
  ServingLedger ledger(*runtime, {.accounts = 20, .versions = 30});
  TestNode node(*runtime, 1);
  ASSERT_OK(OpenArchived(node, ledger, {Version{28}, Version{0}}));
  ledger.Grow(20);
  {
    const auto importer = runtime->Spawn("importer", [&] { EXPECT_OK(Import(node)); });
    for (Version next{31}; next <= ledger.model().tip(); next = Next(next)) {
      ASSERT_OK(ledger.Feed(node.engine(), next));
      EXPECT_NE(node.engine().ReadAt(Version{5}).status().code(), Code::kPruned);
    }
  }
  EXPECT_TRUE(HoldsFrom(node, ledger.model(), Version{0}));
}

TEST(ArchiveImport, AFullDiskOnlyDelaysIt) {
  Simulate(1, [&](Runtime& runtime) {
    ServingLedger ledger(runtime, {.accounts = 20, .versions = 8});
    TestNode node(runtime, 1);
    ASSERT_OK(OpenArchived(node, ledger, {Version{6}, Version{0}}));
    ASSERT_OK(node.disk().SetQuota(*node.disk().Usage()));
    EXPECT_TRUE(HasCode(Import(node), Code::kDiskFull));
    EXPECT_TRUE(HasCode(node.engine().ReadAt(Version{5}), Code::kUnavailable));
    ASSERT_OK(node.disk().SetQuota({}));
    ASSERT_OK(Import(node));
    EXPECT_TRUE(HoldsFrom(node, ledger.model(), Version{0}));
  });
}

TEST(ArchiveImport, AWindowThatStartsWithinItTakesOnlyWhatItRetains) {
  Simulate(1, [&](Runtime& runtime) {
    ServingLedger ledger(runtime, {.accounts = 20, .versions = 30});
    TestNode node(runtime, 1);
    node.options().retained_versions = 11;
    ASSERT_OK(OpenArchived(node, ledger, {Version{28}, Version{8}, Version{0}}));
    ASSERT_OK(Import(node));
    EXPECT_TRUE(ArchiveGoes(node));
    EXPECT_TRUE(HoldsFrom(node, ledger.model(), Version{20}));
  });
}

TEST(ArchiveImport, AfterItSuchAWindowPrunesEvenOnAFullDisk) {
  Simulate(1, [&](Runtime& runtime) {
    ServingLedger ledger(runtime, {.accounts = 20, .versions = 64});
    TestNode node(runtime, 1);
    ASSERT_OK(OpenArchived(node, ledger, {Version{60}, Version{0}}));
    ASSERT_OK(Import(node));
    ASSERT_TRUE(ArchiveGoes(node));
    node.Close();
    ASSERT_OK(node.disk().Remove(node.options().directory + "/reserve"));
    ASSERT_OK(node.disk().SetQuota(*node.disk().Usage()));
    node.options().retained_versions = 15;
    ASSERT_OK(node.Open());
    EXPECT_TRUE(Eventually(runtime, [&] { return node.engine().floor() == Version{50}; }));
  });
}

TEST(ArchiveImport, BeforeItSuchAWindowFreesAFullDiskToo) {
  Simulate(1, [&](Runtime& runtime) {
    ServingLedger ledger(runtime, {.accounts = 20, .versions = 64});
    TestNode node(runtime, 1);
    ASSERT_OK(OpenArchived(node, ledger, {Version{60}, Version{0}}));
    node.Close();
    ASSERT_OK(node.disk().Remove(node.options().directory + "/reserve"));
    ASSERT_OK(node.disk().SetQuota(*node.disk().Usage()));
    node.options().retained_versions = 15;
    ASSERT_OK(node.Open());
    std::ignore = Import(node);
    ledger.Grow(1);
    ASSERT_OK(ledger.Feed(node.engine(), ledger.model().tip()));
    ASSERT_OK(node.disk().SetQuota({}));
    ASSERT_OK(Import(node));
    EXPECT_TRUE(ArchiveGoes(node));
    EXPECT_LE(node.engine().floor(), Version{51});
    EXPECT_TRUE(HoldsFrom(node, ledger.model(), *node.engine().floor()));
  });
}

TEST(ArchiveImport, OneThatDoesNotFitIsKeptRefusedAndBackedUp) {
  using Floors = std::vector<Version>;
  for (const Floors& floors : {Floors{Version{6}, Version{0}}, Floors{Version{6}, Version{1}},
                               Floors{Version{6}, Version{3}, Version{0}}}) {
    Simulate(1, [&](Runtime& runtime) {
      ServingLedger ledger(runtime, {.accounts = 20, .versions = 8});
      TestNode node(runtime, 1);
      ASSERT_OK(OpenArchived(node, ledger, floors));
      ASSERT_OK(node.disk().SetQuota(*node.disk().Usage()));
      ASSERT_TRUE(HasCode(Import(node), Code::kDiskFull));
      EXPECT_EQ(LastArchived(node), Version{6});
      for (Version version = floors.back(); version < Version{6}; version = Next(version))
        EXPECT_TRUE(HasCode(node.engine().ReadAt(version), Code::kUnavailable));
      ExpectBackupsReadAll(node, ledger, floors.back());

      ASSERT_OK(node.disk().SetQuota({}));
      ASSERT_OK(Import(node));
      for (const Version peers_floor : {Version{2}, Version{5}, Version{6}, Version{8}}) {
        SCOPED_TRACE(fmt::format("{} floors, to {}", floors.size(), Number(peers_floor)));
        TestNode peer(runtime, 2);
        ASSERT_OK(OpenArchived(peer, ledger, {peers_floor}));
        ASSERT_OK(CopyHistory(peer.engine(), node.engine(), runtime));
        EXPECT_TRUE(HoldsFrom(peer, ledger.model(), floors.back()));
      }
    });
  }
}

TEST(ArchiveImport, OneThatIsHalfImportedCanBeBackedUpToo) {
  Simulate(1, [&](Runtime& runtime) {
    ServingLedger ledger(runtime, {.accounts = 20, .versions = 8});
    TestNode node(runtime, 1);
    ASSERT_OK(OpenArchived(node, ledger, {Version{6}, Version{0}}));
    SyncSession session(runtime, ledger.Peers(1), {});
    ASSERT_OK(FillSpan(session, node.engine(), {Version{0}, Version{2}}));
    EXPECT_TRUE(MatchesAt(node.engine(), ledger.model(), Version{1}));
    EXPECT_TRUE(HasCode(node.engine().ReadAt(Version{4}), Code::kUnavailable));
    ExpectBackupsReadAll(node, ledger);
    ASSERT_OK(Import(node));
    EXPECT_TRUE(HoldsFrom(node, ledger.model(), Version{0}));
  });
}

TEST(ArchiveImport, ABackupReadsNoneOfAnotherHistory) {
  Simulate(1, [&](Runtime& runtime) {
    ServingLedger ledger(runtime, {.accounts = 20, .versions = 8});
    ServingLedger other(runtime, {.seed = 2, .accounts = 20, .versions = 6});
    TestNode node(runtime, 1);
    ASSERT_OK(OpenArchived(node, ledger, {Version{4}}));
    ASSERT_OK(Build(node, ArchiveOptions(node.options()), other, Version{0}, Version{6}));
    EXPECT_EQ(BackupSourceOf(node)->Describe({})->spans(), node.engine().held());
  });
}

TEST(ArchiveImport, ASearchNeverCallsItPruned) {
  Simulate(1, [&](Runtime& runtime) {
    ServingLedger ledger(runtime, {.accounts = 20, .versions = 0});
    for (std::uint64_t sequence = 1; sequence <= 8; ++sequence) {
      ByteList block;
      block.Add(EncodeTransaction({WriteRecords{}, Sender{"teller", sequence}}));
      ledger.Commit(std::move(block));
    }
    TestNode node(runtime, 1);
    ASSERT_OK(OpenArchived(node, ledger, {Version{6}, Version{0}}));
    const ReceiptFinder finder(node.engine(), Version{8});
    EXPECT_TRUE(HasCode(finder.Find({"teller", 3}), Code::kUnavailable));
    EXPECT_OK(finder.Find({"teller", 7}));
    ASSERT_OK(Import(node));
    const auto receipt = finder.Find({"teller", 3});
    ASSERT_OK(receipt);
    EXPECT_EQ(receipt->value().version, Version{3});
  });
}

TEST(ArchiveImport, AnEmbedderCanGiveOneUp) {
  Simulate(1, [&](Runtime& runtime) {
    ServingLedger ledger(runtime, {.accounts = 20, .versions = 8});
    for (const bool is_attached : {true, false}) {
      TestNode node(runtime, 1);
      ASSERT_OK(OpenArchived(
          node, ledger,
          is_attached ? std::vector{Version{6}, Version{0}} : std::vector{Version{6}}));
      if (!is_attached) {
        ASSERT_OK(Build(node, ArchiveOptions(node.options()), ledger, Version{0}, Version{4}));
      }
      ASSERT_OK(node.disk().SetQuota(*node.disk().Usage()));
      ASSERT_FALSE(Import(node).ok());
      EXPECT_TRUE(HasCode(CheckNotAway(node.engine(), Version{3}), Code::kUnavailable));
      ASSERT_OK(DropArchives(node.engine(), node.options(), node.disk()));
      EXPECT_TRUE(ArchiveGoes(node));
      EXPECT_OK(CheckNotAway(node.engine(), Version{3}));
      EXPECT_TRUE(HoldsFrom(node, ledger.model(), Version{6}));
    }
  });
}

TEST(ArchiveImport, ALimitOnSizeDoesNotKeepItImportingForEver) {
  Simulate(1, [&](Runtime& runtime) {
    ServingLedger ledger(runtime, {.accounts = 20, .versions = 60});
    TestNode whole(runtime, 1);
    const std::vector floors{Version{59}, Version{30}, Version{0}};
    ASSERT_OK(OpenArchived(whole, ledger, floors));
    ASSERT_OK(Import(whole));
    TestNode node(runtime, 2);
    node.options().retained_bytes = whole.engine().statistics().sealed.older_bytes / 3;
    ASSERT_OK(OpenArchived(node, ledger, floors));
    node.Stall(".sealed", std::chrono::milliseconds(50));
    EXPECT_TRUE(Eventually(runtime, [&] { return Import(node).ok(); }));
    EXPECT_TRUE(ArchiveGoes(node));
    ledger.Grow(1);
    ASSERT_OK(ledger.Feed(node.engine(), ledger.model().tip()));
    EXPECT_TRUE(Eventually(runtime, [&] { return node.engine().floor() > Version{0}; }));
  });
}

TEST(ArchiveImport, OneThatIsAwayIsAwaitedAndOneThatIsRemovedIsGivenUp) {
  Simulate(1, [&](Runtime& runtime) {
    ServingLedger ledger(runtime, {.accounts = 20, .versions = 8});
    TestNode node(runtime, 1);
    ASSERT_OK(OpenArchived(node, ledger, {Version{6}, Version{0}}));
    ASSERT_OK(CopyAll(node.disk(), ArchiveOf(node), node.disk(), "/volume"));
    ASSERT_OK(RemoveAll(node.disk(), ArchiveOf(node)));
    ASSERT_OK(node.disk().CreateDirectory(ArchiveOf(node)));
    EXPECT_THAT(Import(node).message(), HasSubstr("mount its volume"));
    EXPECT_TRUE(HasCode(node.engine().ReadAt(Version{5}), Code::kUnavailable));

    ASSERT_OK(RemoveAll(node.disk(), ArchiveOf(node)));
    ASSERT_OK(Import(node));
    ASSERT_OK(CopyAll(node.disk(), "/volume", node.disk(), ArchiveOf(node)));
    EXPECT_TRUE(HoldsFrom(node, ledger.model(), Version{6}));
    ASSERT_OK(Import(node));
    EXPECT_TRUE(HoldsFrom(node, ledger.model(), Version{0}));
  });
}

TEST(ArchiveImport, ADamagedOneStaysUntilAnotherSourceHasGivenItsVersions) {
  Simulate(1, [&](Runtime& runtime) {
    ServingLedger ledger(runtime, {.accounts = 20, .versions = 8});
    TestNode node(runtime, 1);
    ASSERT_OK(OpenArchived(node, ledger, {Version{6}, Version{0}}));
    ASSERT_OK(RemoveAll(node.disk(), ArchiveOf(node) + "/events"));
    const std::vector<std::string> files = *ListFiles(node.disk(), ArchiveOf(node));
    EXPECT_FALSE(Import(node).ok());
    EXPECT_TRUE(HasCode(node.engine().ReadAt(Version{5}), Code::kUnavailable));
    EXPECT_THAT(*ListFiles(node.disk(), ArchiveOf(node)), testing::IsSupersetOf(files));

    ASSERT_OK(CopyHistory(node.engine(), ledger.node().engine(), runtime));
    ASSERT_OK(Import(node));
    EXPECT_TRUE(ArchiveGoes(node));
    EXPECT_TRUE(HoldsFrom(node, ledger.model(), Version{0}));
  });
}

TEST(ArchiveImport, RecordsThatNobodyCanMendCostOnlyTheirOwnVersions) {
  Simulate(1, [&](Runtime& runtime) {
    ServingLedger ledger(runtime, {.accounts = 20, .versions = 50});
    TestNode node(runtime, 1);
    ASSERT_OK(OpenArchived(node, ledger, {Version{48}, Version{4}, Version{0}}));
    SpoilTransactions(node, ArchiveOf(node));
    std::vector<Version> lost;
    {
      const auto archive =
          Engine::OpenReadOnly(ArchiveOptions(node.options()), node.disk(), runtime);
      ASSERT_OK(archive);
      for (Version version{4}; version <= Version{48}; version = Next(version)) {
        if (!(*(*archive)->ReadAt(version))->Records().ok()) lost.push_back(version);
      }
    }
    ASSERT_FALSE(lost.empty());
    const std::vector<VersionSpan> rest{{Version{0}, Previous(lost.front())},
                                        {Next(lost.back()), Version{50}}};
    for (int attempt = 0; attempt < 2; ++attempt) {
      EXPECT_TRUE(HasCode(Import(node), Code::kCorrupt));
      EXPECT_EQ(node.engine().held(), rest);
      for (const Version version : lost)
        EXPECT_TRUE(HasCode(node.engine().ReadAt(version), Code::kUnavailable));
    }
    ASSERT_OK(CopyHistory(node.engine(), ledger.node().engine(), runtime));
    ASSERT_OK(Import(node));
    EXPECT_TRUE(ArchiveGoes(node));
    EXPECT_TRUE(HoldsFrom(node, ledger.model(), Version{0}));
  });
}

TEST(ArchiveImport, OneThatHasLostAStoreMendsItselfFromItsOthers) {
  Simulate(1, [&](Runtime& runtime) {
    ServingLedger ledger(runtime, {.accounts = 20, .versions = 8});
    for (const char* const store : {"/merkle", "/accumulator"}) {
      TestNode node(runtime, 1);
      ASSERT_OK(OpenArchived(node, ledger, {Version{6}, Version{0}}));
      ASSERT_OK(RemoveAll(node.disk(), ArchiveOf(node) + store));
      ASSERT_OK(Import(node));
      EXPECT_TRUE(HoldsFrom(node, ledger.model(), Version{0}));
    }
  });
}

TEST(ArchiveImport, AnUnfinishedOneIsImportedOnceTheGapAboveItIsFilled) {
  Simulate(1, [&](Runtime& runtime) {
    ServingLedger ledger(runtime, {.accounts = 20, .versions = 12});
    TestNode node(runtime, 1);
    ASSERT_OK(OpenArchived(node, ledger, {Version{10}}));
    ASSERT_OK(Build(node, ArchiveOptions(node.options()), ledger, Version{0}, Version{5}));
    EXPECT_THAT(Import(node).message(), HasSubstr("below a gap"));
    EXPECT_EQ(LastArchived(node), Version{5});
    EXPECT_TRUE(HasCode(node.engine().ReadAt(Version{3}), Code::kUnavailable));
    ASSERT_OK(node.Open());
    AwaitArchives(node.engine(), node.options(), node.disk(), runtime);
    EXPECT_TRUE(HasCode(node.engine().ReadAt(Version{3}), Code::kUnavailable));
    EXPECT_TRUE(HasCode(node.engine().ReadAt(Version{7}), Code::kPruned));
    EXPECT_TRUE(node.engine().statistics().archive_unopened);

    TestNode peer(runtime, 2);
    ASSERT_OK(OpenArchived(peer, ledger, {Version{5}}));
    ASSERT_OK(CopyHistory(node.engine(), peer.engine(), runtime));
    ASSERT_OK(Import(node));
    EXPECT_TRUE(ArchiveGoes(node));
    EXPECT_TRUE(HoldsFrom(node, ledger.model(), Version{0}));
  });
}

TEST(ArchiveImport, OneStaysIfTheFilesThatCoverItHaveRottedUnnoticed) {
  Simulate(1, [&](Runtime& runtime) {
    ServingLedger ledger(runtime, {.accounts = 20, .versions = 12});
    TestNode node(runtime, 1);
    node.options().scrub_bytes_per_second = 0;
    ASSERT_OK(Build(node, node.options(), ledger, Version{0}, Version{12}));
    ASSERT_OK(Build(node, ArchiveOptions(node.options()), ledger, Version{0}, Version{10}));
    SpoilTransactions(node, node.options().directory);
    ASSERT_OK(node.Open());
    ASSERT_TRUE(node.engine().statistics().is_whole());
    EXPECT_THAT(Import(node).message(), HasSubstr("read back"));
    EXPECT_EQ(LastArchived(node), Version{10});
  });
}

TEST(ArchiveImport, OneOfAnotherHistoryIsKeptAndReported) {
  Simulate(1, [&](Runtime& runtime) {
    ServingLedger ledger(runtime, {.accounts = 20, .versions = 8});
    ServingLedger other(runtime, {.seed = 2, .accounts = 20, .versions = 10});
    for (const Version floor : {Version{0}, Version{4}}) {
      for (const Version last : {Version{4}, Version{6}, Version{10}}) {
        TestNode node(runtime, 1);
        ASSERT_OK(OpenArchived(node, ledger, {floor}));
        ASSERT_OK(Build(node, ArchiveOptions(node.options()), other, Version{0}, last));
        EXPECT_THAT(Import(node).message(), testing::AnyOf(HasSubstr("another history"),
                                                           HasSubstr("above the commit point")));
        EXPECT_EQ(LastArchived(node), last);
        EXPECT_TRUE(HoldsFrom(node, ledger.model(), floor));
      }
    }
  });
}

}  // namespace
}  // namespace tallyfold
