// Only retention or an operator deletes history (H1, H3), and filling it in leaves commits their
// disk space (H4).

#include <gmock/gmock.h>

#include "disk/files.h"
#include "engine/marker.h"
#include "sim/revival.h"
#include "sim/scenario.h"
#include "upgrade/archives.h"

namespace tallyfold::sim {
namespace {

using Ending = Cluster::Ending;
using std::chrono::seconds;
using testing::ElementsAre;
using testing::HasSubstr;

constexpr ResyncRequest kLastCopy{.last_copy = true};
const std::string kDirectory(kDataDirectory);

// Sealed files answer for a damaged log of records, and mend it.
enum class Sealing : std::uint8_t { kAsUsual, kNever };

void Apply(Sealing sealing, ReplicaOptions& options) {
  if (sealing == Sealing::kNever) options.engine.tuning.seal_interval_ms = UINT32_MAX;
}

// Every replica but the keepers retains ten versions.
void RunWithKeepers(const std::vector<NodeId>& keepers, const std::function<void(Scenario&)>& body,
                    Sealing sealing = Sealing::kAsUsual) {
  const auto adjust = [&](ReplicaOptions& options) {
    Apply(sealing, options);
    if (std::ranges::count(keepers, options.self) == 0) options.engine.retained_versions = 10;
  };
  Scenario::Run({.stubs = 2, .followers = 1, .adjust_replica = adjust}, [&](Scenario& s) {
    s.BringAll();
    body(s);
  });
}

CommitPoint FloorOf(Scenario& s, NodeId node) {
  const Engine* const engine = s.replica(node)->engine();
  return engine != nullptr ? engine->floor() : std::nullopt;
}

// Leaves d stopped at version 3, far below the floors of the validators. Returns their version.
Version LeaveBehind(Scenario& s) {
  s.AwaitServing(s.replicas(), s.Pay(kA, 3));
  s.Stop(kD, Ending::kKill);
  s.Sleep(seconds(1));  // For the follower to find another parent.
  const Version last = s.Pay(kA, 200);
  for (const NodeId peer : {kA, kB, kC}) s.Await([&] { return FloorOf(s, peer) > Version{100}; });
  s.AwaitServing({kFollower}, last);
  return last;
}

void ExpectOldVersionReadable(Scenario& s, NodeId node, Version version) {
  const auto snapshot = s.replica(node)->engine()->ReadAt(version);
  ASSERT_OK(snapshot);
  EXPECT_OK(s.oracle().CheckSnapshot(node, **snapshot, s.oracle().Keys()));
}

TEST(History, ANodePastTheReplayLimitReplaysAllTheSame) {
  const auto adjust = [](ReplicaOptions& options) { options.replay_limit_versions = 100; };
  Scenario::Run({.adjust_replica = adjust}, [](Scenario& s) {
    s.BringAll();
    s.AwaitServing({kD}, s.Pay(kA, 3));
    s.Stop(kD, Ending::kKill);
    const Version last = s.Pay(kA, 200);
    s.Start(kD);
    s.AwaitServing({kD}, last);
    EXPECT_EQ(s.StatusOf(kD).counters.snapshot_syncs, 0);
    ExpectOldVersionReadable(s, kD, Version{2});
  });
}

std::vector<VersionSpan> SetAsideBy(Scenario& s, NodeId node) {
  return s.replica(node)->engine()->statistics().set_aside;
}

void ComeBackLate(Scenario& s, Version last) {
  s.Start(kD);
  s.AwaitState(kD, ReplicaState::kStranded);
  s.Sleep(seconds(30));
  s.AwaitServing({kD}, last);
}

TEST(History, AStrandedNodeGoesOnOnceAMemberWithTheHistoryIsBack) {
  RunWithKeepers({kD, kFollower}, [](Scenario& s) {
    const Version last = LeaveBehind(s);
    s.Stop(kFollower, Ending::kClean);
    s.Sleep(seconds(40));
    s.Start(kD);
    s.AwaitState(kD, ReplicaState::kStranded);
    s.Start(kFollower);
    s.AwaitServing({kD}, last);
    EXPECT_EQ(s.StatusOf(kD).counters.snapshot_syncs, 0);
    ExpectOldVersionReadable(s, kD, Version{50});
  });
}

TEST(History, ANodeWhosePeersHavePrunedTakesASnapshotBesideWhatItHas) {
  RunWithKeepers({kD}, [](Scenario& s) {
    const Version last = LeaveBehind(s);
    ComeBackLate(s, last);
    const auto expect_kept = [&] {
      s.Sleep(seconds(60));
      EXPECT_EQ(s.replica(kD)->engine()->held().front(), (VersionSpan{Version{0}, Version{3}}));
      ExpectOldVersionReadable(s, kD, Version{2});
    };
    expect_kept();
    ASSERT_OK(s.replica(kD)->Resync(kLastCopy));
    s.AwaitServing({kD}, s.Pay(kA, 1));
    expect_kept();
    EXPECT_FALSE(s.StatusOf(kD).history.gaps.empty());
  });
}

TEST(History, PeersThatTakeSnapshotsInTurnCanStillProveWhatTheyPruned) {
  RunWithKeepers({kFollower}, [](Scenario& s) {
    s.AwaitServing({kFollower}, s.Pay(kA, 3));
    s.Stop(kFollower, Ending::kClean);
    Version last = s.Pay(kA, 200);
    for (const NodeId node : {kA, kB, kC, kD}) {
      s.Stop(node, Ending::kClean);
      last = s.Pay(node == kA ? kB : kA, 200);
      s.Sleep(seconds(10));
      s.Start(node);
      s.AwaitServing({node}, last);
      ASSERT_GT(s.StatusOf(node).counters.snapshot_syncs, 0);
      last = s.Pay(node, 40);
    }
    s.Start(kFollower);
    s.Sleep(seconds(40));
    s.AwaitServing({kFollower}, last);
    s.Await([&] { return SetAsideBy(s, kFollower).empty(); });
    ExpectOldVersionReadable(s, kFollower, Version{2});
  });
}

TEST(History, WhatWasSetAsideIsServedOnceAMemberWithTheGapIsBack) {
  RunWithKeepers({kD, kFollower}, [](Scenario& s) {
    const Version last = LeaveBehind(s);
    s.Stop(kFollower, Ending::kClean);
    s.Sleep(seconds(40));
    ComeBackLate(s, last);
    s.Start(kFollower);
    s.Await([&] { return FloorOf(s, kD) == Version{0}; });
    EXPECT_THAT(s.Log(), HasSubstr("versions 0 to 3, which were set aside, are served again"));
    ExpectOldVersionReadable(s, kD, Version{2});
    ExpectOldVersionReadable(s, kD, Version{50});
  });
}

// It can then neither set its history aside for a snapshot, nor fill any in.
void FailSealing(Scenario& s, NodeId node) {
  s.disk(node).Inject({.operations = Operations::kWrite,
                       .path = ".sealed",
                       .times = Fault::kForever,
                       .error = Code::kDiskFull});
}

TEST(History, ANodeThatCannotSealIsStrandedUntilItCan) {
  RunWithKeepers({kD}, [](Scenario& s) {
    const Version last = LeaveBehind(s);
    s.Start(kD);
    FailSealing(s, kD);
    s.AwaitState(kD, ReplicaState::kStranded);
    EXPECT_THAT(s.StatusOf(kD).reason, HasSubstr("versions 0 to 3"));
    EXPECT_THAT(s.StatusOf(kD).reason, HasSubstr("resync --last-copy"));
    ExpectOldVersionReadable(s, kD, Version{2});
    EXPECT_TRUE(HasCode(s.replica(kD)->Resync(), Code::kDenied));
    s.Sleep(seconds(60));
    EXPECT_EQ(s.StatusOf(kA).history.ranges.front(), (HeldRange{{Version{0}, Version{3}}, 1}));
    s.disk(kD).ClearFaults();
    s.AwaitServing({kD}, last);
    // No peer has these versions, so it can only have set them aside and proved them again.
    s.Await([&] { return SetAsideBy(s, kD).empty(); });
    ExpectOldVersionReadable(s, kD, Version{2});
  });
}

void FlipBitInFile(Scenario& s, NodeId node, const std::string& path) {
  std::string bytes = *ReadRawFile(s.disk(node), path);
  bytes[bytes.find_first_not_of('\0', bytes.size() / 2)] ^= 1;
  ASSERT_OK(WriteRawFile(s.disk(node), path, bytes));
}

// Reads every version's records. Returns how many could be read.
std::uint64_t ReadAll(Scenario& s, NodeId node, Version last) {
  std::uint64_t readable = 0;
  for (Version version{1}; version <= last; version = Next(version)) {
    const auto snapshot = s.replica(node)->engine()->ReadAt(version);
    if (snapshot.ok() && (*snapshot)->Records().ok()) ++readable;
  }
  return readable;
}

TEST(History, DamageThatNobodyCanMendCostsOnlyWhatWasDamaged) {
  const auto body = [](Scenario& s) {
    // A version with no transactions can be rebuilt with no peer, and shows nothing about the rest.
    ASSERT_OK(s.replica(kA)->Submit({.whole_block_after = Version{0}}, kPatience));
    const Version last = s.Pay(kA, 100);
    s.AwaitServing({kD}, last);
    s.Sleep(seconds(10));
    s.Stop(kD, Ending::kClean);
    FlipBitInFile(s, kD, ListFiles(s.disk(kD), JoinPath(kDirectory, "transactions"))->front());
    s.Bring({kD});
    ASSERT_EQ(ReadAll(s, kD, last), Number(last) - 1);

    // It goes on mending what its peers do hold.
    s.Sleep(seconds(5));
    FlipBitInFile(s, kD, ListFiles(s.disk(kD), JoinPath(kDirectory, "events"))->back());
    s.Sleep(seconds(1));
    ASSERT_EQ(ReadAll(s, kD, last), Number(last) - 2);

    s.Sleep(seconds(600));
    s.Stop(kC, Ending::kKill);  // So that commits need d.
    // Its next attempt finds a peer silent, and must not hold up the ledger for long.
    for (const Time end = s.runtime().Now() + seconds(400); s.runtime().Now() < end;) {
      const Time began = s.runtime().Now();
      s.Pay(kA);
      ASSERT_LT(s.runtime().Now() - began, seconds(8));
      s.Sleep(seconds(10));
    }
    s.AwaitServing({kD});
    EXPECT_EQ(ReadAll(s, kD, last), Number(last) - 1);
    EXPECT_EQ(s.StatusOf(kD).counters.snapshot_syncs, 0);
    EXPECT_EQ(s.StatusOf(kD).history.own.custody, Custody::kDamaged);
  };
  RunWithKeepers({kD}, body, Sealing::kNever);
}

TEST(History, AFlippedBitInAnyKindOfFileLeavesTheOnlyKeeperServing) {
  for (const char* const path : {"/base_index_", "/base_0", "/merkle/", "/accumulator/",
                                 "/metadata/", "/write_sets/", "/marker.0"}) {
    SCOPED_TRACE(path);
    const auto adjust = [](ReplicaOptions& options) {
      options.engine.scrub_bytes_per_second = options.self == kD ? 64 << 20 : 0;
      if (options.self != kD) options.engine.retained_versions = 10;
    };
    Scenario::Run({.adjust_replica = adjust}, [&](Scenario& s) {
      s.BringAll();
      const Version last = s.Pay(kA, 40);
      s.AwaitServing({kD}, last);
      s.Sleep(seconds(2));
      s.Stop(kD, Ending::kClean);
      ASSERT_OK(s.disk(kD).FlipStoredBit(path));
      s.Start(kD);
      s.Sleep(seconds(5));
      s.AwaitServing({kD}, s.Pay(kA));
      EXPECT_GE(ReadAll(s, kD, last), Number(last) - 1);
    });
  }
}

TEST(History, ALostStoreThatNobodyCanReplaceLeavesTheOthersAlone) {
  const auto body = [](Scenario& s) {
    const Version last = s.Pay(kA, 100);
    s.AwaitServing({kD}, last);
    s.Sleep(seconds(10));
    s.Stop(kD, Ending::kClean);
    const auto kept = [&] { return *ListFiles(s.disk(kD), JoinPath(kDirectory, "transactions")); };
    const std::vector<std::string> before = kept();
    ASSERT_OK(RemoveAll(s.disk(kD), JoinPath(kDirectory, "events")));
    s.Start(kD);
    s.AwaitState(kD, ReplicaState::kStranded);
    EXPECT_THAT(s.StatusOf(kD).reason, HasSubstr("resync --last-copy"));
    s.Sleep(seconds(100));
    EXPECT_EQ(kept(), before);
    ASSERT_OK(s.replica(kD)->Resync(kLastCopy));
    s.AwaitServing({kD}, last);
  };
  RunWithKeepers({kD}, body, Sealing::kNever);
}

TEST(History, TheOnlyKeeperMendsALostStoreFromItsSealedFiles) {
  RunWithKeepers({kD}, [](Scenario& s) {
    const Version last = s.Pay(kA, 100);
    s.AwaitServing({kD}, last);
    s.Await([&] { return s.replica(kD)->engine()->statistics().sealed.point == last; });
    s.Stop(kD, Ending::kClean);
    ASSERT_OK(RemoveAll(s.disk(kD), JoinPath(kDirectory, "events")));
    s.Bring({kD});
    s.AwaitServing({kD}, s.Pay(kA));
    EXPECT_EQ(ReadAll(s, kD, last), Number(last));
    EXPECT_EQ(s.StatusOf(kD).counters.snapshot_syncs, 0);
  });
}

TEST(History, ResyncsInTurnStopAtTheLastCopy) {
  Scenario::Run({}, [](Scenario& s) {
    s.BringAll();
    const Version last = s.Pay(kA, 80);
    s.AwaitServing(s.replicas(), last);
    for (const NodeId node : {kA, kB, kC}) {
      FailSealing(s, node);
      ASSERT_OK(s.replica(node)->Resync());
      s.Await([&] { return s.Serve({node}) && FloorOf(s, node) == last; });
    }
    const Status refusal = s.replica(kD)->Resync();
    EXPECT_TRUE(HasCode(refusal, Code::kDenied));
    EXPECT_THAT(refusal.message(), HasSubstr("versions 0 to 80"));
    s.Sleep(seconds(5));
    const VersionRange older{Version{0}, Previous(last)};
    EXPECT_THAT(s.StatusOf(kA).history.gaps, ElementsAre(older));
    EXPECT_THAT(s.StatusOf(kA).history.ranges,
                ElementsAre(HeldRange{older, 1}, HeldRange{{last, last}, 4}));

    for (const NodeId node : {kA, kB, kC}) s.disk(node).ClearFaults();
    s.Await([&] { return FloorOf(s, kA) == Version{0}; });
    EXPECT_OK(s.replica(kD)->Resync());
    s.Await([&] { return s.StatusOf(kD).counters.snapshot_syncs == 1; });
  });
}

TEST(History, OfTwoKeepersAskedAtOnceOneKeepsIt) {
  for (const int gap_us : {0, 100, 400, 5000, 100'000}) {
    RunWithKeepers({kC, kFollower}, [&](Scenario& s) {
      s.AwaitServing(s.replicas(), s.Pay(kA, 80));
      s.Sleep(seconds(10));
      // Whichever discards then stays without the history.
      for (const NodeId node : {kC, kFollower}) {
        FailSealing(s, node);
      }
      Status first;
      auto operator_one = s.runtime().Spawn("operator", [&] { first = s.replica(kC)->Resync(); });
      s.Sleep(std::chrono::microseconds(gap_us));
      const Status second = s.replica(kFollower)->Resync();
      operator_one.reset();
      EXPECT_FALSE(first.ok() && second.ok());
      s.Sleep(seconds(20));
      EXPECT_TRUE(FloorOf(s, kC) == Version{0} || FloorOf(s, kFollower) == Version{0});
    });
  }
}

TEST(History, RequestsLeftOnStoppedNodesAreCheckedWhenTheyStart) {
  RunWithKeepers({kC, kD}, [](Scenario& s) {
    const Version last = s.Pay(kA, 80);
    s.AwaitServing(s.replicas(), last);
    for (const NodeId node : {kC, kD}) {
      s.Stop(node, Ending::kClean);
      ASSERT_OK(RequestResync(s.disk(node), kDirectory));
      FailSealing(s, node);
    }
    s.Bring({kC, kD});
    EXPECT_THAT(s.Log(), HasSubstr("the resync is withdrawn"));
    EXPECT_TRUE(FloorOf(s, kC) == Version{0} || FloorOf(s, kD) == Version{0});
    for (const NodeId node : {kC, kD}) EXPECT_FALSE(*ReadResyncRequest(s.disk(node), kDirectory));
  });
}

TEST(History, AResyncThatIsRefusedOrWithdrawnLeavesTheHalt) {
  RunWithKeepers({kD}, [](Scenario& s) {
    s.AwaitServing({kD}, s.Pay(kA, 3));
    s.SetWrongExecution(kD, true);
    s.Pay(kA);
    s.AwaitState(kD, ReplicaState::kHalted);
    s.SetWrongExecution(kD, false);
    const std::optional<HaltRecord> halt = s.StatusOf(kD).halt;
    EXPECT_TRUE(HasCode(s.replica(kD)->Resync(), Code::kDenied));
    EXPECT_TRUE(s.StatusOf(kD).halt == halt);

    s.Stop(kD, Ending::kClean);
    ASSERT_OK(RequestResync(s.disk(kD), kDirectory));
    s.Start(kD);
    s.AwaitState(kD, ReplicaState::kHalted);
    EXPECT_TRUE(s.StatusOf(kD).halt == halt);
    EXPECT_EQ(s.CommittedAt(kD), Version{3});
  });
}

// Versions whose sealed files are far larger than the state. Returns the last.
Version WriteBulk(Scenario& s, std::size_t count) {
  for (std::size_t i = 1; i < count; ++i) {
    std::string value;
    while (value.size() < 20'000) PutFixed64(value, s.runtime().Random());
    Submission submission;
    submission.transactions.Add(EncodeTransaction({WriteRecords{.puts = {{"bulk", value}}}}));
    EXPECT_OK(s.replica(kA)->Submit(submission, kPatience));
  }
  return s.Pay(kA);
}

// The last version of what it has filled in, while a gap is left above that.
CommitPoint FilledUpTo(Scenario& s, NodeId node) {
  const auto files = MarkerFiles::Read(s.disk(node), kDirectory);
  if (!files.ok() || !files->found() || files->found()->held().size() < 2) return std::nullopt;
  return files->found()->held().front().last;
}

// The first version of the history below its own floor.
CommitPoint FilledFrom(Scenario& s, NodeId node) {
  const auto files = MarkerFiles::Read(s.disk(node), kDirectory);
  if (!files.ok() || !files->found() || files->found()->older.empty()) return std::nullopt;
  return files->found()->older.front().first;
}

void Empty(Scenario& s, NodeId node) {
  s.Stop(node, Ending::kKill);
  s.Wipe(node);
  s.Start(node);
}

// Empties the follower, and returns once it has filled in a first step.
void BeginFillingIn(Scenario& s) {
  Empty(s, kFollower);
  s.Await([&] { return FilledUpTo(s, kFollower).has_value(); });
}

// Empties the follower's disk, and starts it with this share of the bytes that a validator uses.
Version SyncOntoADiskOf(Scenario& s, double share) {
  s.BringAll();
  const Version last = share < 1 ? WriteBulk(s, 90) : s.Pay(kA, 300);
  s.Sleep(seconds(10));  // For the logs to go.
  s.Stop(kFollower, Ending::kKill);
  s.Wipe(kFollower);
  const auto used_bytes = static_cast<double>(*s.disk(kA).Usage()->bytes);
  EXPECT_OK(s.disk(kFollower).SetQuota({.bytes = static_cast<std::uint64_t>(share * used_bytes)}));
  s.Bring({kFollower});
  return last;
}

void ExpectFillingInToLeaveRoom(bool dropped) {
  Scenario::Run([&](Scenario& s) {
    SyncOntoADiskOf(s, 0.9);
    std::uint64_t least_free_bytes = UINT64_MAX;
    s.Await([&] {
      least_free_bytes = std::min(least_free_bytes, *s.disk(kFollower).FreeBytes(kDirectory));
      return !s.StatusOf(kFollower).history.obstacle.empty();
    });
    EXPECT_GT(least_free_bytes, 64 << 10);
    EXPECT_THAT(s.StatusOf(kFollower).history.obstacle, HasSubstr("space that commits need"));
    s.Sleep(seconds(20));  // For the sealer to take each shard's turn with what came last.
    const std::uint64_t changes = s.disk(kFollower).tally().changes;
    s.Sleep(seconds(60));
    EXPECT_EQ(s.disk(kFollower).tally().changes, changes) << "it tries again with no more space";
    EXPECT_GT(FilledUpTo(s, kFollower), Version{0});
    if (dropped) {
      ASSERT_OK(s.replica(kFollower)->DropHistory({}));
      s.Await([&] { return s.replica(kFollower)->engine()->statistics().sealed.disk_bytes == 0; });
    }
    // The margin has room for about twenty versions.
    s.AwaitServing({kFollower}, s.Pay(kA, dropped ? 100 : 15));
    EXPECT_EQ(s.StatusOf(kFollower).counters.rollbacks, 0);

    ASSERT_OK(s.disk(kFollower).SetQuota({}));
    s.Await([&] { return FloorOf(s, kFollower) == Version{0}; });
  });
}

TEST(History, FillingInStopsShortOfAFullDiskAndResumesWithMoreSpace) {
  ExpectFillingInToLeaveRoom(/*dropped=*/false);
}

TEST(History, FillingInLeavesTheSpaceOfDroppedHistoryToCommits) {
  ExpectFillingInToLeaveRoom(/*dropped=*/true);
}

TEST(History, AFullDiskKeepsOlderHistoryUntilAnOperatorDropsIt) {
  for (const bool attached : {false, true}) {
    Scenario::Run([&](Scenario& s) {
      SyncOntoADiskOf(s, 10);
      s.Await([&] {
        return attached ? FloorOf(s, kFollower) == Version{0}
                        : FilledUpTo(s, kFollower).has_value();
      });
      s.Stop(kFollower, Ending::kKill);
      ASSERT_OK(s.disk(kFollower).SetQuota({.bytes = s.disk(kFollower).Usage()->bytes}));
      s.Start(kFollower);
      const Version last = s.Pay(kA, 20);
      s.AwaitState(kFollower, ReplicaState::kDiskFull);
      s.Sleep(seconds(30));
      ASSERT_TRUE(FilledFrom(s, kFollower));
      if (attached) {
        EXPECT_TRUE(HasCode(s.replica(kFollower)->DropHistory({}), Code::kNotFound));
      } else {
        EXPECT_THAT(s.StatusOf(kFollower).reason, HasSubstr("tallyfold history drop"));
      }

      const auto planned =
          s.replica(kFollower)->DropHistory({.attached = attached, .dry_run = true});
      ASSERT_OK(planned);
      EXPECT_THAT(*planned, HasSubstr("versions 0 to "));
      ASSERT_TRUE(FilledFrom(s, kFollower));
      ASSERT_OK(s.replica(kFollower)->DropHistory({.attached = attached}));
      s.AwaitServing({kFollower}, last);
      s.Sleep(seconds(30));
      EXPECT_FALSE(FilledFrom(s, kFollower)) << "it fetches again what did not fit";
    });
  }
}

// Stops d, and the follower once it has fetched some of the history that only d holds.
void StopWhileFillingIn(Scenario& s) {
  s.AwaitServing({kD}, s.Pay(kA, 300));
  for (const NodeId peer : {kA, kB, kC}) s.Await([&] { return FloorOf(s, peer) > Version{200}; });
  BeginFillingIn(s);
  s.Stop(kD, Ending::kKill);
  s.Stop(kFollower, Ending::kKill);
}

TEST(History, ALackOfRoomKeepsWhatWasFetchedWhileItsOnlyHolderIsDamaged) {
  const auto body = [](Scenario& s) {
    StopWhileFillingIn(s);
    FlipBitInFile(s, kD, ListFiles(s.disk(kD), JoinPath(kDirectory, "transactions"))->front());
    s.Bring({kD});
    ASSERT_LT(ReadAll(s, kD, Version{300}), 300);
    s.Sleep(seconds(5));
    ASSERT_EQ(s.StatusOf(kD).history.own.custody, Custody::kDamaged);

    ASSERT_OK(
        s.disk(kFollower).SetQuota({.bytes = *s.disk(kFollower).Usage()->bytes + (64 << 10)}));
    s.Start(kFollower);
    s.Await([&] { return !s.StatusOf(kFollower).history.obstacle.empty(); });
    EXPECT_THAT(s.StatusOf(kFollower).history.obstacle, HasSubstr("space that commits need"));
    ExpectOldVersionReadable(s, kFollower, Version{2});
  };
  RunWithKeepers({kD, kFollower}, body, Sealing::kNever);
}

TEST(History, AFullDiskKeepsWhatWasFetchedWhileItsOnlyHolderIsAway) {
  RunWithKeepers({kD, kFollower}, [](Scenario& s) {
    StopWhileFillingIn(s);
    ASSERT_OK(s.disk(kFollower).SetQuota({.bytes = s.disk(kFollower).Usage()->bytes}));
    s.Start(kFollower);
    const Version last = s.Pay(kA, 5);
    s.Sleep(seconds(20));
    EXPECT_TRUE(HasCode(s.replica(kFollower)->DropHistory({}), Code::kDenied));
    ASSERT_TRUE(FilledFrom(s, kFollower));
    EXPECT_EQ(s.StatusOf(kFollower).state, ReplicaState::kDiskFull);

    s.Bring({kD});
    s.Sleep(seconds(20));
    ASSERT_TRUE(FilledFrom(s, kFollower));
    ASSERT_OK(s.replica(kFollower)->DropHistory({}));
    s.AwaitServing({kFollower}, last);
    EXPECT_FALSE(FilledFrom(s, kFollower));
  });
}

TEST(History, OfTwoKeepersThatDropAtOnceOneKeepsIt) {
  RunWithKeepers({kD, kFollower}, [](Scenario& s) {
    s.AwaitServing({kD, kFollower}, s.Pay(kA, 100));
    for (const NodeId node : {kD, kFollower}) {
      ASSERT_OK(s.replica(node)->Resync());
      s.Await(
          [&] { return FilledFrom(s, node) && s.Serve({node}) && FloorOf(s, node) == Version{0}; });
    }
    Status first;
    auto other = s.runtime().Spawn(
        "operator", [&] { first = s.replica(kD)->DropHistory({.attached = true}).status(); });
    const Status second = s.replica(kFollower)->DropHistory({.attached = true}).status();
    other.reset();
    EXPECT_TRUE(first.code() == Code::kDenied || second.code() == Code::kDenied);
    s.Await([&] { return FloorOf(s, kD) == Version{0} && FloorOf(s, kFollower) == Version{0}; });
  });
}

TEST(History, ADropIsRefusedIfItsHistoryChangesWhileThePeersAreAsked) {
  RunWithKeepers({kD, kFollower}, [](Scenario& s) {
    s.AwaitServing({kD, kFollower}, s.Pay(kA, 100));
    ASSERT_OK(s.replica(kD)->Resync());
    s.Await([&] { return FilledFrom(s, kD) && s.Serve({kD}) && FloorOf(s, kD) == Version{0}; });
    s.AwaitServing({kD, kFollower}, s.Pay(kA));  // For the next resync to set aside.
    Status dropped;
    auto other = s.runtime().Spawn(
        "operator", [&] { dropped = s.replica(kD)->DropHistory({.attached = true}).status(); });
    s.Sleep(std::chrono::milliseconds(1));
    ASSERT_OK(s.replica(kD)->Resync(kLastCopy));
    other.reset();
    EXPECT_TRUE(HasCode(dropped, Code::kCancelled));
    EXPECT_TRUE(FilledFrom(s, kD));
  });
}

TEST(History, AResyncKeepsTheOnlyOlderHistoryAndServesItAgain) {
  RunWithKeepers({kD, kFollower}, [](Scenario& s) {
    s.AwaitServing({kD, kFollower}, s.Pay(kA, 100));
    ASSERT_OK(s.replica(kD)->Resync());
    s.Await([&] { return FilledFrom(s, kD) && s.Serve({kD}) && FloorOf(s, kD) == Version{0}; });
    s.Stop(kFollower, Ending::kKill);
    s.AwaitServing({kD}, s.Pay(kA, 3));
    EXPECT_TRUE(HasCode(s.replica(kD)->DropHistory({.attached = true}), Code::kDenied));
    ASSERT_OK(s.replica(kD)->Resync(kLastCopy));
    s.Await([&] {
      return s.StatusOf(kD).counters.snapshot_syncs == 2 && FloorOf(s, kD) == Version{0};
    });
    ExpectOldVersionReadable(s, kD, Version{2});
    ASSERT_OK(s.replica(kD)->DropHistory({.attached = true, .last_copy = true}));
    EXPECT_EQ(FloorOf(s, kD), Version{103});
  });
}

TEST(History, AFullDiskKeepsWhatWasFetchedWhileAMarkerCannotBeRead) {
  RunWithKeepers({kD, kFollower}, [](Scenario& s) {
    StopWhileFillingIn(s);
    FaultDisk& disk = s.disk(kFollower);
    ASSERT_OK(disk.SetQuota({.bytes = disk.Usage()->bytes}));
    s.Start(kFollower);
    s.Pay(kA, 5);
    s.AwaitState(kFollower, ReplicaState::kDiskFull);
    // Its attempts to roll back read the marker too, ever more rarely.
    for (int round = 0; round < 10; ++round) {
      disk.Inject({.operations = Operations::kRead,
                   .path = JoinPath(kDirectory, "marker.0"),
                   .times = 2,
                   .error = Code::kOverloaded});
      s.Sleep(seconds(3));
    }
    disk.ClearFaults();
    EXPECT_EQ(FilledFrom(s, kFollower), Version{0});
  });
}

constexpr NodeId kOtherFollower{7};

// The validators retain ten versions. `window` is the other follower's.
void RunWithTwoFollowers(std::optional<std::uint64_t> window,
                         const std::function<void(Scenario&)>& body,
                         Sealing sealing = Sealing::kAsUsual) {
  const auto adjust = [&](ReplicaOptions& options) {
    Apply(sealing, options);
    if (options.self < kFollower) options.engine.retained_versions = 10;
    if (options.self == kOtherFollower) options.engine.retained_versions = window;
  };
  Scenario::Run({.stubs = 2, .followers = 2, .adjust_replica = adjust}, [&](Scenario& s) {
    s.BringAll();
    body(s);
  });
}

CommitPoint ArchivedFrom(Scenario& s, NodeId node) {
  const auto files = MarkerFiles::Read(s.disk(node), kDirectory + "/archive");
  return files.ok() && files->found() ? CommitPoint(files->found()->floor) : std::nullopt;
}

TEST(History, ALackOfRoomKeepsWhatWasFetchedIfItsHolderHasJustFoundDamage) {
  using Case = std::pair<std::optional<std::uint64_t>, bool>;
  for (const Case& one :
       {Case{std::nullopt, false}, Case{10'000, false}, Case{std::nullopt, true}}) {
    // The holder mends its first file from what has been fetched, but not its second.
    const bool can_mend = one.second;
    const auto body = [&](Scenario& s) {
      s.AwaitServing({kOtherFollower}, s.Pay(kA, 300));
      s.Sleep(seconds(10));
      BeginFillingIn(s);
      FaultDisk& disk = s.disk(kFollower);
      disk.Inject(
          {.kind = Fault::Kind::kHold, .operations = Operations::kWrite, .path = ".sealed"});
      const std::string logs = JoinPath(kDirectory, "transactions");
      FlipBitInFile(s, kOtherFollower,
                    ListFiles(s.disk(kOtherFollower), logs)->at(can_mend ? 0 : 1));
      ASSERT_LT(ReadAll(s, kOtherFollower, Version{300}), 300);
      s.Sleep(seconds(1));
      ASSERT_OK(disk.SetQuota({.bytes = *disk.Usage()->bytes + (64 << 10)}));
      disk.Release();
      s.Await([&] { return !s.StatusOf(kFollower).history.obstacle.empty(); });
      EXPECT_THAT(s.StatusOf(kFollower).history.obstacle, HasSubstr("It keeps"));
      EXPECT_TRUE(
          HasCode(s.replica(kFollower)->DropHistory({}), can_mend ? Code::kOk : Code::kDenied));
      EXPECT_EQ(FilledFrom(s, kFollower) == Version{0}, !can_mend);
      EXPECT_EQ(ReadAll(s, kOtherFollower, Version{300}) == 300, can_mend);
    };
    RunWithTwoFollowers(one.first, body, Sealing::kNever);
  }
}

TEST(History, AnUnfinishedRangeMakesWayForNoHigherOne) {
  RunWithTwoFollowers(300, [](Scenario& s) {
    s.AwaitServing({kOtherFollower}, s.Pay(kA, 400));
    s.Sleep(seconds(10));
    BeginFillingIn(s);
    s.Stop(kOtherFollower, Ending::kKill);
    s.Stop(kFollower, Ending::kKill);
    const CommitPoint fetched = FilledFrom(s, kFollower);
    ASSERT_GT(fetched, Version{0});
    s.Sleep(seconds(40));  // For the census to forget both.
    s.Bring({kFollower});
    s.Sleep(seconds(100));
    EXPECT_EQ(FilledFrom(s, kFollower), fetched);
    EXPECT_THAT(s.StatusOf(kFollower).history.obstacle, HasSubstr("no member that answers holds"));

    // Now every member answers.
    s.Wipe(kOtherFollower);
    s.Bring({kOtherFollower});
    s.Sleep(seconds(100));
    EXPECT_EQ(FilledFrom(s, kFollower), fetched);
  });
}

// As when a machine's first image is put back, and the archive is on another volume.
void ExpectASnapshotBesideAnArchive(bool has_markers) {
  RunWithKeepers({kFollower}, [&](Scenario& s) {
    FaultDisk& disk = s.disk(kFollower);
    s.Stop(kFollower, Ending::kClean);
    ASSERT_OK(CopyAll(disk, kDirectory, disk, "/image"));
    s.Bring({kFollower});
    s.AwaitServing({kFollower}, s.Pay(kA, 3));
    s.Stop(kFollower, Ending::kClean);
    ASSERT_OK(CopyAll(disk, kDirectory, disk, "/image/archive"));
    // With these it would be another node's directory, and no archive.
    ASSERT_OK(RemoveAll(disk, "/image/archive/votes"));
    ASSERT_OK(RemoveFile(disk, "/image/archive/halt.spare"));
    ASSERT_OK(NoteAsArchive(disk, "/image/archive"));
    if (!has_markers) {
      ASSERT_OK(RemoveFile(disk, "/image/archive/marker.0"));
      ASSERT_OK(RemoveFile(disk, "/image/archive/marker.1"));
    }
    ASSERT_OK(RemoveAll(disk, kDirectory));
    ASSERT_OK(CopyAll(disk, "/image", disk, kDirectory));
    const Version last = s.Pay(kA, 200);
    s.Sleep(seconds(10));

    const std::vector<std::string> archived = *ListFiles(disk, kDirectory + "/archive");
    s.Start(kFollower);
    s.Sleep(seconds(60));
    EXPECT_EQ(*ListFiles(disk, kDirectory + "/archive"), archived);
    EXPECT_EQ(ArchivedFrom(s, kFollower), has_markers ? CommitPoint(Version{0}) : std::nullopt);
    s.AwaitServing({kFollower}, last);
    EXPECT_LT(FloorOf(s, kFollower), last);
    EXPECT_THAT(s.StatusOf(kFollower).history.obstacle, HasSubstr("cannot import it now"));
    EXPECT_GT(s.StatusOf(kFollower).history.paused_bytes, 0);
    EXPECT_TRUE(HasCode(s.replica(kFollower)->DropHistory({}), Code::kDenied));
    ASSERT_OK(s.replica(kFollower)->DropHistory({.last_copy = true}));
    EXPECT_FALSE(disk.Stat(kDirectory + "/archive/transactions").ok());
  });
}

TEST(History, ADirectoryAtVersionZeroTakesASnapshotBesideAnArchive) {
  ExpectASnapshotBesideAnArchive(/*has_markers=*/true);
}

TEST(History, AlsoBesideOneThatHasLostItsMarkers) {
  ExpectASnapshotBesideAnArchive(/*has_markers=*/false);
}

// The other history's is as one that returns with its volume, after the ledger has gone back.
TEST(History, AfterPermitsADropTakesOnlyARangeOfTheLedgersOwnHistory) {
  for (const bool is_own : {false, true}) {
    RunWithKeepers({kD, kFollower}, [&](Scenario& s) {
      const Version permitted = s.Pay(kA);
      s.AwaitServing(s.replicas(), permitted);
      s.StopAll(Ending::kClean);
      RemoveVoteLogs(s, {kA, kB, kC, kD});
      GivePermits(s, {kA, kB, kC, kD}, {permitted, kSecondEra});
      s.BringAll();
      StopWhileFillingIn(s);
      FaultDisk& disk = s.disk(kFollower);
      if (!is_own) {
        Result<MarkerFiles> files = MarkerFiles::Read(disk, kDirectory);
        OverallMarker marker = *files->found();
        marker.set_aside = std::exchange(marker.older, {});
        marker.set_aside.front().last_header = marker.committed.header.parent;
        ASSERT_OK(files->Write(marker));
      }
      ASSERT_OK(disk.SetQuota({.bytes = disk.Usage()->bytes}));
      s.Start(kFollower);
      s.Pay(kA, 5);
      s.AwaitState(kFollower, ReplicaState::kDiskFull);
      s.Bring({kD});
      EXPECT_EQ(s.replica(kFollower)->DropHistory({}).ok(), is_own);
      s.Sleep(seconds(8));
      EXPECT_EQ(!FilledFrom(s, kFollower) && SetAsideBy(s, kFollower).empty(), is_own);
      EXPECT_EQ(s.StatusOf(kFollower).state,
                is_own ? ReplicaState::kServing : ReplicaState::kDiskFull);
    });
  }
}

}  // namespace
}  // namespace tallyfold::sim
