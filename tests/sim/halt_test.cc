// A halt, between its decision and its record, on disks that are full, slow, hung or failing (A4).

#include <gmock/gmock.h>

#include "disk/files.h"
#include "sim/scenario.h"
#include "sync/remote_source.h"

namespace tallyfold::sim {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;
using testing::HasSubstr;
using Ending = Cluster::Ending;

constexpr Version kGood{1};

// Brings d to where it has voted for wrong roots, and halts as soon as the network heals. So a test
// can spoil its disk without keeping it from executing the block.
void BringToTheBrink(Scenario& s) {
  s.BringAll();
  s.AwaitServing(s.replicas(), s.Pay(kA));
  s.SetWrongExecution(kD, true);
  s.network().SetFilter([](NodeId, NodeId to, const wire::Message* message) {
    if (to != kD) return true;
    const auto* const bulletin = std::get_if<wire::Bulletin>(message);
    return bulletin != nullptr && bulletin->block != nullptr && !bulletin->certificate;
  });
  const std::uint64_t votes = s.StatusOf(kD).counters.votes_cast;
  s.Pay(kA);
  s.Await([&] { return s.StatusOf(kD).counters.votes_cast > votes; });
  s.SetWrongExecution(kD, false);
  EXPECT_FALSE(s.StatusOf(kD).halt);
}

void HaltWith(Scenario& s, const Fault& fault) {
  BringToTheBrink(s);
  s.disk(kD).Inject(fault);
  s.Heal();
  s.Await([&] { return s.StatusOf(kD).halt.has_value(); });
}

Fault Always(Fault::Kind kind, Operations operations = Operations::kChanges) {
  return {.kind = kind,
          .operations = operations,
          .times = Fault::kForever,
          .effect = Fault::Effect::kNone};
}

Status AskForHistory(Scenario& s) {
  const std::shared_ptr<Replica> replica = s.replica(kD);
  const auto call = [&](std::string_view request, Duration) {
    return replica->OnCall(kA, request);
  };
  return NewRemoteSource("d", call)->Describe(seconds(1)).status();
}

void ExpectHalting(Scenario& s, std::string_view why) {
  const std::uint64_t votes = s.StatusOf(kD).counters.votes_cast;
  EXPECT_TRUE(HasCode(AskForHistory(s), Code::kNotReady));
  EXPECT_TRUE(HasCode(s.replica(kD)->ReadAt(kGood), Code::kNotReady));
  s.Pay(kA, 3);
  s.Sleep(seconds(3));
  const ReplicaStatus status = s.StatusOf(kD);
  EXPECT_EQ(status.state, ReplicaState::kHalting);
  EXPECT_THAT(status.reason, HasSubstr(why));
  EXPECT_EQ(status.counters.votes_cast, votes);
  EXPECT_EQ(s.CommittedAt(kD), kGood);
  EXPECT_THAT(s.Log(), HasSubstr("still halting"));
}

// Returns the halt that d then shows. It serves no peer on the way there.
HaltRecord HaltAfterRestart(Scenario& s, Ending ending) {
  s.Stop(kD, ending);
  s.Start(kD);
  s.Await([&] {
    EXPECT_FALSE(AskForHistory(s).ok());
    return s.StatusOf(kD).state == ReplicaState::kHalted;
  });
  return s.StatusOf(kD).halt.value_or(HaltRecord{});
}

void ExpectTheEvidenceToLast(Scenario& s) {
  s.AwaitState(kD, ReplicaState::kHalted);
  const std::optional<HaltRecord> shown = s.StatusOf(kD).halt;
  ASSERT_TRUE(shown && shown->own && shown->others);
  EXPECT_TRUE(HaltAfterRestart(s, Ending::kPowerCut) == *shown);
}

TEST(Halt, Gap35_AFullDiskTakesTheRecord) {
  Scenario::Run([](Scenario& s) {
    BringToTheBrink(s);
    ASSERT_OK(s.disk(kD).SetQuota({.bytes = 0, .inodes = 0}));
    s.Heal();
    ExpectTheEvidenceToLast(s);
  });
}

TEST(Halt, Gap35_WithAHungDiskItIsSilentAndHaltedOnlyOnceThatWouldLast) {
  Scenario::Run([](Scenario& s) {
    HaltWith(s, Always(Fault::Kind::kHold));
    ExpectHalting(s, "not durable");
    s.disk(kD).Release();
    ExpectTheEvidenceToLast(s);
  });
}

TEST(Halt, Gap35_ARefusedRecordIsShownAndTriedAgain) {
  Scenario::Run([](Scenario& s) {
    HaltWith(s, Always(Fault::Kind::kFail));
    ExpectHalting(s, "injected failure");
    s.disk(kD).ClearFaults();
    ExpectTheEvidenceToLast(s);
  });
}

ClusterOptions WithASecondPlace() {
  return {.stubs = 2, .followers = 1, .adjust_replica = [](ReplicaOptions& options) {
            options.second_halt_directory = "/keys/halt";
          }};
}

Fault InTheDataDirectory(Fault::Kind kind) {
  Fault fault = Always(kind);
  fault.path = kDataDirectory;
  return fault;
}

TEST(Halt, OneThatTheDataDirectoryDidNotTakeOutlastsARestart) {
  for (const Fault::Kind kind : {Fault::Kind::kFail, Fault::Kind::kHold}) {
    Scenario::Run(WithASecondPlace(), [&](Scenario& s) {
      HaltWith(s, InTheDataDirectory(kind));
      ExpectHalting(s, "not durable");
      const HaltRecord shown = *s.StatusOf(kD).halt;
      s.Stop(kD, Ending::kPowerCut);
      s.disk(kD).ClearFaults();
      EXPECT_FALSE(*ReadHaltRecord(s.disk(kD), std::string(kDataDirectory)));
      s.Start(kD);
      s.AwaitState(kD, ReplicaState::kHalted);
      EXPECT_TRUE(s.StatusOf(kD).halt == shown);
      s.Await([&] { return !*ReadHaltRecord(s.disk(kD), "/keys/halt"); });
      ExpectTheEvidenceToLast(s);
    });
  }
}

TEST(Halt, ClearingItRemovesItFromTheSecondPlaceToo) {
  Scenario::Run(WithASecondPlace(), [](Scenario& s) {
    Fault refused = Always(Fault::Kind::kFail, Operations::kWrite);
    refused.path = JoinPath(kDataDirectory, "halted");
    HaltWith(s, refused);
    ExpectHalting(s, "not durable");
    EXPECT_TRUE(*ReadHaltRecord(s.disk(kD), "/keys/halt"));
    ASSERT_OK(s.replica(kD)->ClearHalt());
    s.Stop(kD, Ending::kPowerCut);
    s.Start(kD);
    s.AwaitServing({kD}, s.Pay(kA));
  });
}

// Its disks are then as if it had lost power just before it saw the cause.
TEST(Halt, OneThatNoDiskTookLeavesTheNodeToMatchACertificateAfresh) {
  Scenario::Run(WithASecondPlace(), [](Scenario& s) {
    HaltWith(s, Always(Fault::Kind::kFail));
    ExpectHalting(s, "injected failure");
    s.Stop(kD, Ending::kPowerCut);
    s.disk(kD).ClearFaults();
    s.Start(kD);
    s.AwaitServing({kD}, s.Pay(kA));
  });
}

// As on a full ext4, when the directory's own block is full too.
TEST(Halt, WithNoRoomForTheRecordsNameItIsSilentUntilThereIsRoom) {
  Scenario::Run([](Scenario& s) {
    BringToTheBrink(s);
    ASSERT_OK(s.disk(kD).SetQuota({.bytes = 0, .inodes = 0}));
    Fault no_room = Always(Fault::Kind::kFail, Operations::kRename);
    no_room.error = Code::kDiskFull;
    s.disk(kD).Inject(no_room);
    s.Heal();
    s.AwaitState(kD, ReplicaState::kHalting);
    ExpectHalting(s, "no space left");
    EXPECT_FALSE(*ReadHaltRecord(s.disk(kD), std::string(kDataDirectory)));
    s.disk(kD).ClearFaults();  // The quota stays, so only the spare can hold the evidence.
    ExpectTheEvidenceToLast(s);
  });
}

TEST(Halt, OnASlowDiskItIsHaltedOnlyOnceThatWouldLast) {
  Scenario::Run([](Scenario& s) {
    Fault slow = Always(Fault::Kind::kSlow);
    slow.delay = seconds(1);
    HaltWith(s, slow);
    ExpectHalting(s, "not durable");
    ExpectTheEvidenceToLast(s);
  });
}

TEST(Halt, TheRecordDoesNotWaitForAStoreThatHangs) {
  Scenario::Run([](Scenario& s) {
    BringToTheBrink(s);
    s.AwaitServing({kA}, Next(kGood));
    const wire::Bulletin verdict{.certificate = s.replica(kA)->ReadCertified()->certificate};
    s.disk(kD).Inject({.kind = Fault::Kind::kHold, .path = "/state_03/", .times = Fault::kForever});
    s.Pay(kA);
    s.Await([&] { return s.disk(kD).tally().held > 0; });
    s.Announce(verdict, {kD});
    ExpectTheEvidenceToLast(s);
  });
}

TEST(Halt, OutlastsARestartThoughTheDiskTakesNoData) {
  for (const Fault::Kind kind : {Fault::Kind::kFail, Fault::Kind::kHold}) {
    Scenario::Run([&](Scenario& s) {
      HaltWith(s, Always(kind, Operations::kWrite));
      ExpectHalting(s, "not durable");
      EXPECT_THAT(HaltAfterRestart(s, Ending::kPowerCut).message, HasSubstr("unreadable"));
      ASSERT_OK(s.replica(kD)->ClearHalt());
      s.AwaitServing({kD}, s.Pay(kA));
    });
  }
}

TEST(Halt, OutlastsAFailureAtEachStepOfItsRecord) {
  for (std::uint64_t step = 0; step < 12; ++step) {
    Scenario::Run(
        [&](Scenario& s) {
          HaltWith(s, {.path = "/halted", .after = step % 4});
          ExpectTheEvidenceToLast(s);
          EXPECT_EQ(s.disk(kD).tally().struck, 1);
        },
        step + 1);
  }
}

TEST(Halt, ARecordThatAKillLeftInCacheIsSyncedBeforeItIsShown) {
  for (std::uint64_t seed = 1; seed <= 6; ++seed) {
    Scenario::Run(
        [](Scenario& s) {
          HaltWith(s, {.kind = Fault::Kind::kKill,
                       .operations = Operations::kSync,
                       .path = "/halted",
                       .effect = Fault::Effect::kNone});
          s.Await([&] { return s.disk(kD).down(); });
          HaltAfterRestart(s, Ending::kKill);
          ExpectTheEvidenceToLast(s);
        },
        seed);
  }
}

TEST(Halt, ClearingWhileItIsHaltingLeavesNoRecordAndSetsSpaceAsideAgain) {
  Scenario::Run([](Scenario& s) {
    Fault slow = Always(Fault::Kind::kSlow);
    slow.delay = milliseconds(200);
    HaltWith(s, slow);
    EXPECT_EQ(s.StatusOf(kD).state, ReplicaState::kHalting);
    ASSERT_OK(s.replica(kD)->ClearHalt());
    s.disk(kD).ClearFaults();
    s.AwaitServing({kD}, s.Pay(kA));
    EXPECT_OK(AskForHistory(s));
    EXPECT_OK(ReadRawFile(s.disk(kD), JoinPath(kDataDirectory, "halt.spare")));
    s.Stop(kD, Ending::kPowerCut);
    s.Bring({kD});
  });
}

TEST(Halt, SplitVotesDoNotHaltClearedNodesAgain) {
  Scenario::Run([](Scenario& s) {
    const std::vector<NodeId> validators = {kA, kB, kC, kD};
    s.Bring({kA, kB, kC, kD, kStub, kStandby});
    s.AwaitServing(validators, s.Pay(kA));
    for (const NodeId node : {kC, kD}) s.SetWrongExecution(node, true);
    s.PayLater(kA);
    for (const NodeId node : validators) s.AwaitState(node, ReplicaState::kHalted);
    for (const NodeId node : validators) {
      EXPECT_EQ(s.StatusOf(node).halt->reason, HaltReason::kOutvoted);
      s.SetWrongExecution(node, false);
      EXPECT_OK(s.replica(node)->ClearHalt());
    }
    s.AwaitServing(validators, Version{2});
  });
}

// Returns the record.
std::optional<HaltRecord> HaltAndStop(Scenario& s) {
  BringToTheBrink(s);
  s.Heal();
  s.AwaitState(kD, ReplicaState::kHalted);
  std::optional<HaltRecord> record = s.StatusOf(kD).halt;
  s.Stop(kD, Ending::kClean);
  return record;
}

TEST(Halt, ShowsAndKeepsItsFirstRecordThoughItCannotOpen) {
  for (const char* const path : {"/state_03", "/votes"}) {
    Scenario::Run([&](Scenario& s) {
      const std::optional<HaltRecord> first = HaltAndStop(s);
      s.disk(kD).Inject({.operations = Operations::kRead, .path = path, .times = Fault::kForever});
      s.Start(kD);
      s.AwaitState(kD, ReplicaState::kHalted);
      s.Sleep(seconds(20));
      EXPECT_GT(s.disk(kD).tally().struck, 0);
      EXPECT_TRUE(s.StatusOf(kD).halt == first);
      EXPECT_TRUE(HaltAfterRestart(s, Ending::kPowerCut) == first);
    });
  }
}

// A new stub then needs d for its quorum.
void ExpectToGrantATermAndStayHalted(Scenario& s) {
  const std::optional<HaltRecord> halt = s.StatusOf(kD).halt;
  for (const NodeId member : {kC, kStub, kStandby}) s.Stop(member, Ending::kKill);
  s.Start(kStub);
  s.Await([&] { return s.StubStatusOf(kStub).ordering; });
  const ReplicaStatus status = s.StatusOf(kD);
  EXPECT_EQ(status.state, ReplicaState::kHalted);
  EXPECT_TRUE(status.halt == halt);
  EXPECT_EQ(status.counters.votes_cast, 0);
  EXPECT_EQ(s.CommittedAt(kD), kGood);
  EXPECT_FALSE(AskForHistory(s).ok());
}

// Starts d with a fault that keeps it from opening, and lets that last a while.
void FailToOpen(Scenario& s, const char* path) {
  s.disk(kD).Inject({.operations = Operations::kRead, .path = path, .times = Fault::kForever});
  s.Start(kD);
  s.AwaitState(kD, ReplicaState::kHalted);
  s.Sleep(seconds(10));
}

TEST(Halt, GrantsTermsOnceTheFaultThatKeptItFromOpeningIsGone) {
  for (const char* const path : {"/state_03", "/votes"}) {
    Scenario::Run([&](Scenario& s) {
      HaltAndStop(s);
      FailToOpen(s, path);
      const std::uint64_t struck = s.disk(kD).tally().struck;
      const std::size_t logged_bytes = s.Log().size();
      s.Sleep(seconds(10));
      EXPECT_LT(s.disk(kD).tally().struck, struck + 50);
      EXPECT_EQ(s.Log().substr(logged_bytes), "");
      s.disk(kD).ClearFaults();
      ExpectToGrantATermAndStayHalted(s);
    });
  }
}

TEST(Halt, GrantsTermsThoughFailingToOpenIsWhatHaltedIt) {
  Scenario::Run([](Scenario& s) {
    s.BringAll();
    s.AwaitServing(s.replicas(), s.Pay(kA));
    s.Stop(kD, Ending::kClean);
    FailToOpen(s, "/state_03");
    EXPECT_EQ(s.StatusOf(kD).halt->reason, HaltReason::kRecurringFault);
    s.disk(kD).ClearFaults();
    ExpectToGrantATermAndStayHalted(s);
  });
}

TEST(Halt, LeavesAReplacedDeviceAloneUntilItIsCleared) {
  Scenario::Run([](Scenario& s) {
    const std::string directory(kDataDirectory);
    HaltAndStop(s);
    FailToOpen(s, "/state_03");
    s.oracle().NoteLoss(kD);
    ASSERT_OK(RemoveAll(s.disk(kD), JoinPath(directory, "halted")));
    s.Sleep(seconds(1));  // An attempt that is under way ends.
    ASSERT_OK(RemoveAll(s.disk(kD), directory));
    s.disk(kD).ClearFaults();
    s.Sleep(seconds(5));
    EXPECT_TRUE(HasCode(s.disk(kD).List(directory), Code::kNotFound));
    ASSERT_OK(s.replica(kD)->ClearHalt());
    s.AwaitServing({kD}, s.Pay(kA));
  });
}

// The directory is still the same one, so only the loss of the record shows what is going on.
TEST(Halt, LeavesAnEmptiedDirectoryAloneUntilItIsCleared) {
  Scenario::Run([](Scenario& s) {
    const std::string directory(kDataDirectory);
    HaltAndStop(s);
    FailToOpen(s, "/state_03");
    s.oracle().NoteLoss(kD);
    ASSERT_OK(RemoveAll(s.disk(kD), JoinPath(directory, "halted")));
    s.Sleep(seconds(1));  // An attempt that is under way ends.
    const auto entries = s.disk(kD).List(directory);
    ASSERT_OK(entries);
    for (const std::string& name : *entries) {
      ASSERT_OK(RemoveAll(s.disk(kD), JoinPath(directory, name)));
    }
    s.disk(kD).ClearFaults();
    s.Sleep(seconds(5));
    EXPECT_TRUE(s.disk(kD).List(directory)->empty());
    ASSERT_OK(s.replica(kD)->ClearHalt());
    s.AwaitServing({kD}, s.Pay(kA));
  });
}

TEST(Halt, LeavesSwappedStoresAloneUntilItIsCleared) {
  Scenario::Run([](Scenario& s) {
    const auto move = [&](const char* from, const char* to) {
      FaultDisk& disk = s.disk(kD);
      ASSERT_OK(CopyAll(disk, JoinPath(kDataDirectory, from), disk, JoinPath(kDataDirectory, to)));
      ASSERT_OK(RemoveAll(disk, JoinPath(kDataDirectory, from)));
    };
    const auto swap = [&] {
      move("events", "aside");
      move("metadata", "events");
      move("aside", "metadata");
    };
    HaltAndStop(s);
    swap();
    s.Start(kD);
    s.AwaitState(kD, ReplicaState::kHalted);
    swap();
    const std::uint64_t changes = s.disk(kD).tally().changes;
    s.Sleep(seconds(5));
    EXPECT_EQ(s.disk(kD).tally().changes, changes);
    ASSERT_OK(s.replica(kD)->ClearHalt());
    s.AwaitServing({kD}, s.Pay(kA));
  });
}

TEST(Halt, DoesNotOverwriteARecordThatItCannotReadYet) {
  Scenario::Run([](Scenario& s) {
    const std::optional<HaltRecord> first = HaltAndStop(s);
    s.disk(kD).Inject(
        {.operations = Operations::kRead, .path = "/halted", .times = Fault::kForever});
    s.Start(kD);
    s.Await([&] { return s.StatusOf(kD).halt.has_value(); });
    s.Sleep(seconds(3));
    s.disk(kD).ClearFaults();
    s.AwaitState(kD, ReplicaState::kHalted);
    EXPECT_TRUE(s.StatusOf(kD).halt == first);
    EXPECT_TRUE(HaltAfterRestart(s, Ending::kPowerCut) == first);
  });
}

TEST(Halt, AResyncDoesNotLiftALaterHalt) {
  Scenario::Run([](Scenario& s) {
    s.BringAll();
    s.AwaitServing(s.replicas(), s.Pay(kA));
    s.disk(kD).Inject({.path = "/state_03", .times = Fault::kForever});
    ASSERT_OK(s.replica(kD)->Resync());
    s.AwaitState(kD, ReplicaState::kHalted);
    EXPECT_TRUE(*ReadResyncRequest(s.disk(kD), std::string(kDataDirectory)));
    EXPECT_EQ(HaltAfterRestart(s, Ending::kPowerCut).reason, HaltReason::kRecurringFault);
    ASSERT_OK(s.replica(kD)->Resync());
    s.AwaitServing({kD}, s.Pay(kA));
  });
}

TEST(Halt, APowerCutLeavesEitherTheHaltOrTheResyncThatLiftsIt) {
  for (std::uint64_t seed = 1; seed <= 12; ++seed) {
    Scenario::Run(
        [&](Scenario& s) {
          const std::string directory(kDataDirectory);
          HaltAndStop(s);
          s.disk(kD).Inject({.kind = Fault::Kind::kPowerCut, .after = seed % 2});
          EXPECT_FALSE(RequestResync(s.disk(kD), directory).ok());
          s.disk(kD).Restart();
          EXPECT_NE(ReadHaltRecord(s.disk(kD), directory)->has_value(),
                    ReadResyncRequest(s.disk(kD), directory)->has_value());
        },
        seed);
  }
}

TEST(Halt, AClearThatFailsHalfWayLeavesItHalted) {
  Scenario::Run([](Scenario& s) {
    BringToTheBrink(s);
    s.Heal();
    s.AwaitState(kD, ReplicaState::kHalted);
    s.disk(kD).Inject({.operations = Operations::kRemove, .effect = Fault::Effect::kFull});
    EXPECT_TRUE(HasCode(s.replica(kD)->ClearHalt(), Code::kIo));
    s.Sleep(seconds(1));
    ExpectTheEvidenceToLast(s);
  });
}

}  // namespace
}  // namespace tallyfold::sim
