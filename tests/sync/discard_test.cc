// A resync or a restore keeps every version that it can, or deletes nothing.

#include "settlement/transaction.h"
#include "sync/backup_rig.h"
#include "sync/range_rig.h"

namespace tallyfold {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;

Status DiscardClosed(RangeRig& rig) {
  rig.node.Close();
  return DiscardDirectory(rig.node.options(), rig.node.disk(), rig.node.runtime(),
                          Keeping::kWhatCanBeSealed);
}

void ExpectServedAgain(RangeRig& rig, VersionSpan span) {
  ASSERT_OK(rig.node.Open());
  ASSERT_OK(rig.Hold(14, 14));
  ASSERT_OK(rig.FetchLost());
  ASSERT_OK(rig.Bridge());
  rig.ExpectHolds({span, Span(14, 14)});
}

void LeaveFree(RangeRig& rig, std::uint64_t bytes) {
  ASSERT_OK(rig.node.disk().SetQuota({.bytes = *rig.node.disk().Usage()->bytes + bytes}));
}

bool HasColdFiles(RangeRig& rig) {
  return std::ranges::any_of(*ListFiles(rig.node.disk(), "/cold"),
                             [](const std::string& path) { return path.ends_with(".sealed"); });
}

// Of some of versions 0 to 9.
void HoldColdFiles(RangeRig& rig) {
  ASSERT_OK(rig.node.disk().CreateDirectory("/cold"));
  rig.node.options().cold_directory = "/cold";
  rig.node.options().hot_versions = 0;
  rig.node.options().tuning.logged_versions = 0;
  ASSERT_OK(rig.node.Open());
  ASSERT_OK(rig.Hold(0, 0));
  for (const std::uint64_t last : {3, 6, 9}) {
    ASSERT_OK(rig.ledger->Feed(rig.engine(), Version{last}));
    ASSERT_OK(rig.engine().Compact());
  }
  ASSERT_TRUE(rig.Await([&] { return HasColdFiles(rig); }));
}

TEST(Discard, AnErrorThatPassesCostsNoVersion) {
  for (Fault fault : {Fault{}, Fault{.error = Code::kDiskFull}, Fault{.error = Code::kOverloaded},
                      Fault{.kind = Fault::Kind::kLoseWrite}}) {
    WithRig([&](RangeRig& rig) {
      ASSERT_OK(rig.Hold(2, 6));
      fault.operations = Operations::kWrite;
      fault.path = ".sealed";
      rig.node.disk().Inject(fault);
      ASSERT_OK(rig.engine().Discard(Keeping::kWhatCanBeSealed));
      ExpectServedAgain(rig, Span(2, 6));
    });
  }
}

TEST(Discard, OneThatLastsNamesTheVersionsAndDeletesNothing) {
  for (Fault fault :
       {Fault{}, Fault{.error = Code::kDiskFull}, Fault{.kind = Fault::Kind::kLoseWrite}}) {
    WithRig([&](RangeRig& rig) {
      ASSERT_OK(rig.Hold(2, 6));
      fault.operations = Operations::kWrite;
      fault.path = ".sealed";
      fault.times = Fault::kForever;
      rig.node.disk().Inject(fault);
      EXPECT_THAT(rig.engine().Discard(Keeping::kWhatIsWhole).message(),
                  HasSubstr("versions 2 to 6"));
      ASSERT_OK(rig.node.Recover());
      rig.ExpectHolds({Span(2, 6)});
    });
  }
}

TEST(Discard, ALargeVersionThatHasJustBeenCommittedIsKept) {
  for (const std::uint64_t before : {0, 3}) {
    const auto body = [](RangeRig& rig) {
      ByteList transactions;
      for (int i = 0; i < 60; ++i) {
        const std::string key = fmt::format("large-{}", i);
        const std::string value(100'000, 'x');
        transactions.Add(EncodeTransaction({WriteRecords{.puts = {{.key = key, .value = value}}}}));
      }
      rig.ledger->Commit(std::move(transactions));
      rig.ledger->Grow(13);
      const auto loans = std::make_shared<int>();
      rig.node.options().tuning.seal_interval_ms = 3'600'000;
      rig.node.options().lend = [loans](const MemoryNeed&) {
        ++*loans;
        return std::make_unique<Pin>();
      };
      ASSERT_OK(rig.node.Open());
      ASSERT_OK(rig.Hold(0, 6));
      ASSERT_EQ(*loans, 0);
      ASSERT_OK(rig.engine().Discard(Keeping::kWhatIsWhole));
      EXPECT_GT(*loans, 0);
      ExpectServedAgain(rig, Span(0, 6));
    };
    WithRig(body, {.accounts = 10, .versions = before});
  }
}

TEST(Discard, ADiskWithNoRoomToSealAnythingIsNotTakenForDamage) {
  WithRig([](RangeRig& rig) {
    rig.node.options().tuning.seal_interval_ms = 3'600'000;
    ASSERT_OK(rig.node.Open());
    ASSERT_OK(rig.Hold(0, 6));
    LeaveFree(rig, 200 << 10);
    EXPECT_THAT(rig.engine().Discard(Keeping::kWhatIsWhole).message(),
                HasSubstr("nothing is discarded: the disk has no room to seal"));
    ASSERT_OK(rig.node.disk().SetQuota({}));
    ASSERT_OK(rig.node.Recover());
    rig.ExpectHolds({Span(0, 6)});
  });
}

TEST(Discard, ItDoesNotCountOnTheGenesisForTheOpeningState) {
  WithRig([](RangeRig& rig) {
    ASSERT_OK(rig.Hold(0, 6));
    ASSERT_OK(rig.engine().Compact());
    rig.node.disk().Inject({.operations = Operations::kWrite,
                            .path = ".sealed",
                            .times = Fault::kForever,
                            .error = Code::kDiskFull});
    EXPECT_THAT(rig.engine().Discard(Keeping::kWhatIsWhole).message(),
                HasSubstr("versions 0 to 6"));
  });
}

TEST(Discard, StoresThatAreClosedAreSealedFirst) {
  WithRig([](RangeRig& rig) {
    ASSERT_OK(rig.Hold(2, 6));
    ASSERT_OK(DiscardClosed(rig));
    ExpectServedAgain(rig, Span(2, 6));
  });
}

TEST(Discard, SealedHistoryOutlastsTheMarkerAndTheCatalog) {
  for (const bool loses_catalog : {false, true}) {
    for (const std::uint64_t first : {0, 2}) {
      WithRig([&](RangeRig& rig) {
        ASSERT_OK(rig.Hold(first, 4));
        ASSERT_OK(rig.Rejoin(4, 8));
        ASSERT_OK(rig.Bridge());
        ASSERT_OK(rig.engine().Compact());
        rig.node.Close();
        rig.Remove("marker");
        if (loses_catalog) rig.Remove("catalog");
        ASSERT_OK(DiscardClosed(rig));
        ExpectServedAgain(rig, Span(first, 8));
      });
    }
  }
}

TEST(Discard, WithNoMarkerItFindsAFloorWhoseRecordsHaveMerged) {
  const auto body = [](RangeRig& rig) {
    rig.node.options().tuning.logged_versions = 0;
    ASSERT_OK(rig.node.Open());
    ASSERT_OK(rig.Hold(2, 2));
    for (Version last{3}; last <= Version{17}; last = Next(last)) {
      ASSERT_OK(rig.ledger->Feed(rig.engine(), last));
      ASSERT_OK(rig.engine().Compact());
    }
    ASSERT_EQ(rig.Catalog().Series(sealed::Kind::kRecords).size(), 1);
    rig.node.Close();
    rig.Remove("marker");
    ASSERT_OK(DiscardClosed(rig));
    ASSERT_OK(rig.node.Open());
    ASSERT_OK(rig.Hold(17, 17));
    ASSERT_OK(rig.engine().JoinSetAside());
    rig.ExpectHolds({Span(2, 17)});
  };
  WithRig(body, {.accounts = 10, .versions = 17});
}

TEST(Discard, AVolumeWithNoRoomForItsStampKeepsItsSealedFiles) {
  WithRig([](RangeRig& rig) {
    ASSERT_OK(CreateDirectories(rig.node.disk(), "/volume/transactions"));
    rig.node.options().store_directories["transactions"] = "/volume";
    ASSERT_OK(rig.node.Open());
    ASSERT_OK(rig.Hold(0, 6));
    ASSERT_OK(rig.engine().Compact());
    rig.node.disk().Inject({.operations = Operations::kWrite,
                            .path = "/volume/transactions/stamp",
                            .times = Fault::kForever,
                            .effect = Fault::Effect::kNone,
                            .error = Code::kDiskFull});
    EXPECT_TRUE(HasCode(rig.engine().Discard(Keeping::kWhatCanBeSealed), Code::kDiskFull));
    rig.node.disk().ClearFaults();
    ASSERT_OK(rig.engine().Discard(Keeping::kWhatCanBeSealed));
    ExpectServedAgain(rig, Span(0, 6));
  });
}

TEST(Discard, ADamagedCopyGivesWayToAWholeOne) {
  WithRig([](RangeRig& rig) {
    rig.node.options().within_restore = true;
    ASSERT_OK(rig.node.Open());
    ASSERT_OK(rig.Hold(0, 3));
    ASSERT_OK(rig.engine().Compact());
    const sealed::Identity lost = rig.Catalog().Series(sealed::Kind::kRecords).front().identity;
    ASSERT_OK(rig.ledger->Feed(rig.engine(), Version{5}));
    ASSERT_OK(rig.Rejoin(0, 8));
    ASSERT_OK(rig.engine().Discard(Keeping::kEveryVersion));
    rig.Remove(NameOf(lost));
    rig.node.options().within_restore = false;
    ASSERT_OK(rig.node.Open());
    ASSERT_OK(rig.Hold(14, 14));
    ASSERT_OK(rig.Bridge());
    EXPECT_TRUE(rig.Await([&] { return rig.statistics().set_aside.empty(); }));
    rig.node.runtime().Sleep(std::chrono::seconds(5));
    rig.ExpectHolds({Span(0, 8), Span(14, 14)});
  });
}

TEST(Discard, ARetiredFileStaysInTheRangeOfItsCover) {
  WithRig([](RangeRig& rig) {
    ASSERT_OK(rig.Hold(0, 3));
    ASSERT_OK(rig.engine().Compact());
    const sealed::ListedFile hot = rig.Catalog().listed().front();
    sealed::ListedFile copy{sealed::Identity::Random(rig.node.runtime()), hot.description, 1};
    const auto moved = rig.Catalog().With({.added = {copy}, .retired = {hot.identity}});
    ASSERT_OK(moved);
    copy.range = 1;
    const auto aside = moved->With({.moved = {copy}});
    ASSERT_OK(aside);
    EXPECT_NE(aside->CoverOf(aside->retired().back()), nullptr);
  });
}

TEST(Discard, ColdFilesThatItGivesUpAreDeleted) {
  WithRig([](RangeRig& rig) {
    ASSERT_NO_FATAL_FAILURE(HoldColdFiles(rig));
    ASSERT_OK(rig.Hold(14, 14));
    EXPECT_TRUE(rig.Await([&] { return !HasColdFiles(rig); }));
  });
}

TEST(Discard, NeitherCopiesNorStartsCountTowardsTheRetainedSize) {
  WithRig([](RangeRig& rig) {
    ASSERT_OK(rig.Hold(0, 14));
    ASSERT_OK(rig.engine().Compact());
    rig.node.options().retained_bytes = rig.statistics().sealed.disk_bytes / 10 * 11;
    ASSERT_OK(rig.node.Open());
    for (const std::uint64_t first : {0, 14}) {
      ASSERT_OK(rig.Rejoin(first, 14));
      ASSERT_OK(rig.engine().Compact());
      rig.node.runtime().Sleep(std::chrono::seconds(30));
      rig.ExpectHolds({Span(0, 14)});
    }
  });
}

TEST(Discard, HistoryThatIsImportedLaterStaysIfItFitsTheRetainedSize) {
  WithRig([](RangeRig& rig) {
    for (const std::uint64_t first : {8, 9, 10, 11, 12}) ASSERT_OK(rig.Rejoin(first, first + 1));
    ASSERT_OK(rig.Bridge());
    ASSERT_OK(rig.engine().Compact());
    rig.node.options().retained_bytes = rig.statistics().sealed.disk_bytes - 1;
    ASSERT_OK(rig.node.Open());
    rig.node.runtime().Sleep(std::chrono::seconds(5));
    ASSERT_OK(rig.WithPeer([&](SyncSession& session) {
      return FillHistory(session, rig.engine(), {.despite_retention = true, .from = Version{6}});
    }));
    ASSERT_OK(rig.ledger->Feed(rig.engine(), Version{14}));
    rig.node.runtime().Sleep(std::chrono::seconds(30));
    rig.ExpectHolds({Span(6, 14)});
  });
}

TEST(Discard, ARestoreOnAHalfFullDiskKeepsWhatTheBackupLacks) {
  const auto body = [](RangeRig& rig) {
    ASSERT_OK(Create(rig.node, *rig.ledger, {.since = Version{0}}));
    rig.ledger->Grow(6);
    ASSERT_OK(rig.Hold(0, 9));
    ASSERT_OK(rig.engine().Compact());
    LeaveFree(rig, rig.statistics().disk_bytes / 10 * 19);
    ASSERT_OK(Restore(rig.node, {}, /*overwrite=*/true));
    ASSERT_OK(rig.node.Open());
    ASSERT_EQ(rig.statistics().set_aside.size(), 1);
    EXPECT_EQ(rig.statistics().set_aside.back().last, Version{9});
  };
  WithRig(body, {.accounts = 10, .versions = 3});
}

TEST(Discard, ARestoreThatDoesNotFitGivesUpOnlyWhatItBringsBack) {
  const auto body = [](RangeRig& rig) {
    ASSERT_OK(Create(rig.node, *rig.ledger, {.since = Version{3}}));
    ASSERT_OK(rig.Hold(0, 3));
    for (const std::uint64_t first : {3, 4, 5, 6, 7}) ASSERT_OK(rig.Rejoin(first, first + 1));
    ASSERT_OK(rig.engine().Discard(Keeping::kEveryVersion));
    LeaveFree(rig, 0);
    ASSERT_OK(Restore(rig.node, {}, /*overwrite=*/true));
    ASSERT_OK(rig.node.disk().SetQuota({}));
    ASSERT_OK(rig.node.Open());
    ASSERT_OK(rig.engine().JoinSetAside());
    rig.ExpectHolds({Span(0, 8)});
  };
  WithRig(body, {.accounts = 10, .versions = 8});
}

TEST(Discard, ADropFreesASyncThatFilledItsDisk) {
  WithRig([](RangeRig& rig) {
    ASSERT_OK(rig.Hold(0, 3));
    ASSERT_OK(rig.engine().Discard(Keeping::kEveryVersion));
    ASSERT_OK(rig.engine().BeginRestore(rig.ledger->TargetAt(Version{14})));
    LeaveFree(rig, 0);
    ASSERT_TRUE(HasCode(rig.Hold(14, 14), Code::kDiskFull));
    ASSERT_OK(rig.engine().DropOlder());
    EXPECT_THAT(rig.PathsWith(".sealed"), IsEmpty());
    EXPECT_THAT(rig.PathsWith("certificate"), IsEmpty());
  });
}

TEST(Discard, AWindowFreesWhatIsSetAsideAsSoonAsASyncBegins) {
  WithRig([](RangeRig& rig) {
    rig.node.options().retained_versions = 5;
    ASSERT_OK(rig.node.Open());
    ASSERT_OK(rig.Hold(0, 3));
    ASSERT_OK(rig.engine().Discard(Keeping::kEveryVersion));
    ASSERT_OK(rig.engine().BeginRestore(rig.ledger->TargetAt(Version{6})));
    EXPECT_EQ(rig.statistics().set_aside, Spans{Span(2, 3)});
    ASSERT_OK(rig.engine().BeginRestore(rig.ledger->TargetAt(Version{14})));
    EXPECT_THAT(rig.PathsWith(".sealed"), IsEmpty());
  });
}

TEST(Discard, FilesThatWentWhileTheRestWasSetAsideAreNotMissedOnceItIsServed) {
  WithRig([](RangeRig& rig) {
    ASSERT_OK(rig.Hold(0, 3));
    ASSERT_OK(rig.engine().Compact());
    ASSERT_OK(rig.ledger->Feed(rig.engine(), Version{8}));
    ASSERT_OK(rig.engine().Discard(Keeping::kEveryVersion));
    rig.node.options().retained_versions = 3;
    ASSERT_OK(rig.node.Open());
    ASSERT_OK(rig.Hold(8, 8));
    ASSERT_TRUE(rig.Await([&] { return rig.statistics().set_aside.empty(); }));
    EXPECT_EQ(rig.engine().held(), Spans{Span(6, 8)});
    rig.ExpectVerifies();
  });
}

TEST(Discard, WholeVersionsThatFollowDamageInTheLogsAreKept) {
  WithRig([](RangeRig& rig) {
    ASSERT_OK(rig.Hold(0, 14));
    rig.node.Close();
    const std::string log = rig.PathsWith("/transactions/").at(0);
    std::string bytes = *ReadRawFile(rig.node.disk(), log);
    bytes.replace(5888, 512, 512, 'x');  // Versions 3 and 4.
    ASSERT_OK(WriteRawFile(rig.node.disk(), log, bytes));
    ASSERT_OK(rig.node.Open());
    ASSERT_OK(rig.engine().Discard(Keeping::kWhatIsWhole));
    ASSERT_OK(rig.Hold(14, 14));
    ASSERT_OK(rig.Bridge());
    ASSERT_EQ(rig.engine().held(), (Spans{Span(0, 2), Span(4, 14)}));
    for (const std::uint64_t version : {2, 5, 13})
      EXPECT_TRUE(MatchesAt(rig.engine(), rig.ledger->model(), Version{version}));
    rig.ExpectVerifies();
  });
}

TEST(Discard, WholeLogsOutlastTheMarkerAndAnyStoreButThoseOfRecords) {
  using Parts = std::vector<std::string_view>;
  for (const Parts& lost : {Parts{"marker"}, Parts{"marker", "/merkle/", "/metadata/"},
                            Parts{"/state_03/"}, Parts{"marker", "/state_"}}) {
    for (const auto& [first, sealed] : {Span(0, 0), Span(2, 2), Span(2, 4)}) {
      SCOPED_TRACE(testing::PrintToString(std::tuple(lost, Number(first), Number(sealed))));
      WithRig([&](RangeRig& rig) {
        rig.node.options().tuning.logged_versions = 0;
        ASSERT_OK(rig.node.Open());
        ASSERT_OK(rig.Hold(Number(first), Number(sealed)));
        ASSERT_OK(sealed > first ? rig.engine().Compact() : Status());
        ASSERT_OK(rig.ledger->Feed(rig.engine(), Version{7}));
        rig.node.Close();
        for (const std::string_view part : lost) rig.Remove(part);
        ASSERT_OK(DiscardClosed(rig));
        ExpectServedAgain(rig, {first, Version{7}});
      });
    }
  }
}

TEST(Discard, AShortLogOfRecordsCostsOnlyTheVersionsThatItLacks) {
  WithRig([](RangeRig& rig) {
    const std::string events = rig.node.options().directory + "/events";
    ASSERT_OK(rig.Hold(0, 5));
    ASSERT_OK(CopyAll(rig.node.disk(), events, rig.node.disk(), "/short"));
    ASSERT_OK(rig.ledger->Feed(rig.engine(), Version{7}));
    rig.node.Close();
    rig.Remove("/events/");
    ASSERT_OK(CopyAll(rig.node.disk(), "/short", rig.node.disk(), events));
    ASSERT_OK(DiscardClosed(rig));
    ExpectServedAgain(rig, Span(0, 5));
  });
}

TEST(Discard, WithNoMarkerAVersionThatWasNeverCommittedIsNotServed) {
  WithRig([](RangeRig& rig) {
    ASSERT_OK(rig.Hold(0, 5));
    const ByteList none;
    ASSERT_OK(rig.engine().Prepare(
        {.transactions = &none, .outcomes = &none, .events = &none, .write_sets = &none}));
    ASSERT_OK(rig.engine().WaitSynced(Version{6}));
    rig.node.Close();
    rig.Remove("marker");
    ASSERT_OK(DiscardClosed(rig));
    ExpectServedAgain(rig, Span(0, 5));
    EXPECT_EQ(rig.statistics().set_aside, Spans{Span(5, 6)});
  });
}

TEST(Discard, AFaultWhileLogsWithNoMarkerAreSealedCostsNoVersion) {
  for (const Fault::Kind kind : {Fault::Kind::kPowerCut, Fault::Kind::kFail}) {
    bool has_struck = true;
    for (std::uint64_t after = ExtraSeed() % 23; has_struck; after += 23) {
      SCOPED_TRACE(after);
      WithRig([&](RangeRig& rig) {
        has_struck = false;
        ASSERT_OK(rig.Hold(2, 4));
        rig.node.Close();
        rig.Remove("marker");
        rig.node.disk().Inject({.kind = kind, .after = after});
        has_struck = !DiscardClosed(rig).ok();
        rig.node.disk().ClearFaults();
        rig.node.disk().Restart();
        ASSERT_OK(DiscardClosed(rig));
        ExpectServedAgain(rig, Span(2, 4));
      });
    }
  }
}

TEST(Discard, TheColdFolderOutlastsTheMarkerAndTheCatalog) {
  WithRig([](RangeRig& rig) {
    ASSERT_NO_FATAL_FAILURE(HoldColdFiles(rig));
    rig.node.runtime().Sleep(std::chrono::seconds(30));
    rig.node.Close();
    rig.Remove("marker");
    rig.Remove("catalog");
    ASSERT_OK(rig.node.disk().CreateDirectory("/unmounted"));
    rig.node.options().cold_directory = "/unmounted";
    EXPECT_THAT(DiscardClosed(rig).message(), HasSubstr("mount its volume"));
    rig.node.options().cold_directory = "/cold";
    ASSERT_OK(DiscardClosed(rig));
    ExpectServedAgain(rig, Span(0, 9));
  });
}

}  // namespace
}  // namespace tallyfold
