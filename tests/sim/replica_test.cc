// What one replica does for clients, and after faults of its own.

#include <gmock/gmock.h>

#include "disk/files.h"
#include "protocol/window.h"
#include "sim/scenario.h"

namespace tallyfold::sim {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;
using testing::HasSubstr;
using Ending = Cluster::Ending;

ClusterOptions With(std::function<void(ReplicaOptions&)> adjust) {
  return {.stubs = 2, .followers = 1, .adjust_replica = std::move(adjust)};
}

void ExpectWholeLedger(Scenario& s, NodeId node, Version from, Version last) {
  for (Version version = from; version <= last; version = Next(version)) {
    const auto snapshot = s.replica(node)->ReadAt(version);
    ASSERT_OK(snapshot);
    ASSERT_OK(s.oracle().CheckSnapshot(node, **snapshot, {"a/" + AccountName(1), "r/absent"}));
  }
}

TEST(Replica, AnswersNobodyUntilItHasHeardAQuorum) {
  Scenario::Run([](Scenario& s) {
    s.BringAll();
    s.Pay(kA);
    s.StopAll(Ending::kClean);
    for (const NodeId member : {kA, kB, kStub}) s.Start(member);
    s.Sleep(seconds(5));
    EXPECT_THAT(s.StatusOf(kA).reason, HasSubstr("heard 2 validators, and needs 3"));
    EXPECT_TRUE(HasCode(s.replica(kA)->ReadAt(Version{0}), Code::kNotReady));
    EXPECT_TRUE(HasCode(s.replica(kA)->Submit({.whole_block_after = Version{1}}, seconds(1)),
                        Code::kNotReady));
    s.Bring({kC});
    s.AwaitServing({kA, kB});
    s.Pay(kA);
  });
}

TEST(Replica, ARetryGetsTheOriginalReceiptAtAnyNode) {
  Scenario::Run([](Scenario& s) {
    s.BringAll();
    const Submission payment = s.NextPayment();
    const auto first = s.replica(kA)->Submit(payment, kPatience);
    s.Pay(kB, 3);
    const auto again = s.replica(kFollower)->Submit(payment, kPatience);
    ASSERT_OK(first);
    ASSERT_OK(again);
    EXPECT_EQ(again->receipts, first->receipts);
    const auto fresh = s.replica(kC)->ReadFresh(kPatience);
    ASSERT_OK(fresh);
    ReceiptFinder finder(*s.replica(kC)->engine(), (*fresh)->header().version);
    EXPECT_EQ(*finder.Find({"payer", 1}), first->receipts[0]);
    EXPECT_EQ(*finder.Find({"payer", 5}), std::nullopt);
  });
}

TEST(Replica, ARetryWhoseOriginalIsPrunedIsRefusedAndNotCalledADuplicate) {
  const auto pruning = [](ReplicaOptions& options) {
    if (options.self == kFollower) options.engine.retained_versions = 5;
  };
  Scenario::Run(With(pruning), [](Scenario& s) {
    s.BringAll();
    const Submission payment = s.NextPayment();
    const auto first = s.replica(kA)->Submit(payment, kPatience);
    s.Pay(kA, 100);
    s.Await([&] { return s.replica(kFollower)->engine()->floor() > first->version; });
    const auto retry = s.replica(kFollower)->Submit(payment, kPatience);
    EXPECT_TRUE(HasCode(retry, Code::kPruned));
    EXPECT_THAT(retry.status().message(), testing::HasSubstr("number of transaction 0 was used"));
    EXPECT_EQ(s.replica(kB)->Submit(payment, kPatience)->receipts, first->receipts);
  });
}

TEST(Replica, AWholeBlockIsOneVersionHoweverOftenItIsSent) {
  Scenario::Run([](Scenario& s) {
    s.BringAll();
    const Submission first{s.BlockAfter(nullptr, "key")->transactions, Version{0}, RequestId{1}};
    s.replica(kB)->Submit(first, kPatience, [](const auto& answer) { EXPECT_OK(answer); });
    EXPECT_EQ(s.replica(kA)->Submit(first, kPatience)->version, Version{1});
    s.Stop(kStub, Ending::kKill);
    EXPECT_EQ(s.Pay(kA), Version{2});
    EXPECT_EQ(s.replica(kFollower)->Submit(first, kPatience)->version, Version{1});

    // Equal blocks that follow each other are distinct versions, even when they are empty.
    for (const Version after : {Version{2}, Version{3}}) {
      EXPECT_EQ(s.replica(kC)->Submit({.whole_block_after = after}, kPatience)->version,
                Next(after));
    }
    EXPECT_EQ(s.oracle().certified(), Version{4});
  });
}

// Nobody can say whether its retries are another sender's, so they are only told the version.
TEST(Replica, AWholeBlockWithNoIdIsOneVersionToo) {
  Scenario::Run([](Scenario& s) {
    s.BringAll();
    const Submission first{s.BlockAfter(nullptr, "key")->transactions, Version{0}};
    const auto expect_to_be_told = [&](NodeId node) {
      const auto retry = s.replica(node)->Submit(first, kPatience);
      EXPECT_TRUE(HasCode(retry, Code::kUnavailable));
      EXPECT_THAT(retry.status().message(), testing::HasSubstr("version 1 holds these"));
    };
    std::optional<Version> made;
    s.replica(kB)->Submit(first, kPatience, [&](const auto& answer) { made = answer->version; });
    s.Await([&] { return s.StubStatusOf(kStub).ordered == Version{1}; });
    expect_to_be_told(kA);
    s.Await([&] { return made.has_value(); });
    EXPECT_EQ(made, Version{1});
    s.Stop(kStub, Ending::kKill);
    EXPECT_EQ(s.Pay(kA), Version{2});
    expect_to_be_told(kFollower);
    EXPECT_EQ(s.oracle().certified(), Version{2});
  });
}

TEST(Replica, PipelinedSubmissionsKeepTheirOrderThroughLossAndATakeover) {
  Scenario::Run([](Scenario& s) {
    s.BringAll();
    s.network().SetWeather({.jitter = milliseconds(10), .loss = 0.1, .repeats = 0.1});
    std::size_t succeeded = 0;
    for (int i = 0; i < 200; ++i) {
      s.replica(kFollower)->Submit(s.NextPayment(), kPatience, [&](const auto& answer) {
        succeeded += answer.ok() && answer->receipts[0].outcome == Outcome::kOk;
      });
      if (i == 120) s.Stop(kStub, Ending::kKill);
      s.Sleep(milliseconds(5));
    }
    s.Await([&] { return s.StatusOf(kFollower).pending_submissions == 0; });
    EXPECT_EQ(succeeded, 200);
  });
}

TEST(Replica, RefusesBadSubmissionsAndPushesBackWhenFull) {
  const auto small = [](ReplicaOptions& options) { options.pending_submission_bytes = 8 << 10; };
  Scenario::Run(With(small), [](Scenario& s) {
    s.Bring({kA, kB, kC, kD});
    Submission bad;
    EXPECT_TRUE(HasCode(s.replica(kA)->Submit(bad, kPatience), Code::kInvalid));
    bad.transactions.Add("not a transaction");
    EXPECT_TRUE(HasCode(s.replica(kA)->Submit(bad, kPatience), Code::kInvalid));

    std::map<Code, int> answers;
    for (int i = 0; i < 20; ++i) {
      s.replica(kA)->Submit(s.NextPayment(), kPatience,
                            [&](const auto& answer) { ++answers[answer.status().code()]; });
    }
    s.Start(kStub);
    s.Await([&] { return answers[Code::kOk] + answers[Code::kOverloaded] == 20; });
    EXPECT_EQ(answers[Code::kOk], 7);
  });
}

TEST(Replica, OneLargeSubmissionAtATimeWaitsBesideTheSmallOnes) {
  const auto small = [](ReplicaOptions& options) { options.pending_submission_bytes = 8 << 10; };
  Scenario::Run(With(small), [](Scenario& s) {
    s.Bring({kA, kB, kC, kD});
    std::map<int, Code> answers;
    for (int i = 0; i < 4; ++i) {
      Submission submission = s.NextPayment();
      const std::string transaction(submission.transactions[0]);
      while ((i == 1 || i == 2) && ListBytes(submission.transactions) < 16 << 10) {
        submission.transactions.Add(transaction);
      }
      s.replica(kA)->Submit(submission, kPatience,
                            [&, i](const auto& answer) { answers[i] = answer.status().code(); });
    }
    s.Start(kStub);
    s.Await([&] { return answers.size() == 4; });
    const std::map<int, Code> expected = {
        {0, Code::kOk}, {1, Code::kOk}, {2, Code::kOverloaded}, {3, Code::kOk}};
    EXPECT_EQ(answers, expected);
  });
}

TEST(Replica, DoesNotAcknowledgeUntilAQuorumHoldsTheMarker) {
  Scenario::Run([](Scenario& s) {
    s.BringAll();
    for (const NodeId slow : {kC, kD}) {
      s.disk(slow).Inject(
          {.kind = Fault::Kind::kHold, .path = "/marker", .times = Fault::kForever});
    }
    EXPECT_TRUE(HasCode(s.replica(kA)->Submit(s.NextPayment(), seconds(3)), Code::kUnavailable));
    EXPECT_EQ(s.CommittedAt(kA), Version{1});
    s.disk(kC).Release();
    s.Pay(kA);
  });
}

TEST(Replica, ReadsShareQuestionsAndWaitForVersions) {
  Scenario::Run([](Scenario& s) {
    s.BringAll();
    const Version version = s.Pay(kA);
    const std::shared_ptr<Replica> follower = s.replica(kFollower);
    int fresh = 0;
    for (int i = 0; i < 100; ++i) {
      follower->FreshVersion(kPatience, [&](const auto& read) { fresh += *read == version; });
    }
    s.Await([&] { return fresh == 100; });
    EXPECT_LE(follower->status().counters.fresh_read_questions, 2);

    EXPECT_TRUE(HasCode(follower->ReadAt(Next(version)), Code::kNotYetCommitted));
    EXPECT_TRUE(
        HasCode(follower->WaitForVersion(Next(version), seconds(1)), Code::kNotYetCommitted));
    s.PayLater(kB);
    EXPECT_EQ(*follower->WaitForVersion(Next(version), kPatience), Next(version));
    const Result<CertifiedSnapshot> newest = follower->ReadCertified();
    EXPECT_EQ(newest->certificate->header, newest->snapshot->header());
    EXPECT_OK(CheckCertificate(s.genesis(), *newest->certificate));
  });
}

TEST(Replica, RollsBackAFailedWriteInEachStoreAndRetries) {
  Scenario::Run([](Scenario& s) {
    s.BringAll();
    s.Stop(kD, Ending::kClean);  // So that every commit needs c's retry.
    std::uint64_t faults = 0;
    std::uint64_t payments = 0;
    for (const std::string& store : StoreNames()) {
      s.disk(kC).Inject({.path = "/" + store + "/"});
      // A fault may wait for a checkpoint, and the next must not strike its rollback.
      for (++faults; s.StatusOf(kC).counters.rollbacks < faults;) {
        ASSERT_LT(++payments, 2 * kStoreCount);
        s.AwaitServing({kC}, s.Pay(kA));
      }
    }
    EXPECT_EQ(s.StatusOf(kC).counters.rollbacks, kStoreCount);
    ExpectWholeLedger(s, kC, Version{0}, Version{payments});
  });
}

TEST(Replica, SaysThatItsDiskIsFullAndResumesByItself) {
  Scenario::Run([](Scenario& s) {
    s.BringAll();
    ASSERT_OK(s.disk(kC).SetQuota({.bytes = 0}));
    s.Pay(kA, 30);
    s.Sleep(seconds(30));
    EXPECT_EQ(s.StatusOf(kC).state, ReplicaState::kDiskFull);
    s.Stop(kC, Ending::kKill);
    s.Start(kC);
    s.AwaitState(kC, ReplicaState::kDiskFull);

    ASSERT_OK(s.disk(kC).SetQuota({}));
    s.Stop(kD, Ending::kClean);
    s.AwaitServing({kC}, s.Pay(kA));
    EXPECT_EQ(s.StatusOf(kC).counters.snapshot_syncs, 0);
  });
}

TEST(Replica, HaltsWithTheCauseWhenAFaultKeepsComingBack) {
  for (const std::string path : {"/state_03/", "/votes/"}) {
    Scenario::Run([&](Scenario& s) {
      s.BringAll();
      s.disk(kC).Inject({.operations = Operations::kSync, .path = path, .times = Fault::kForever});
      const Version version = s.Pay(kA);
      s.AwaitState(kC, ReplicaState::kHalted);
      EXPECT_EQ(s.StatusOf(kC).halt->reason, HaltReason::kRecurringFault);
      EXPECT_THAT(s.StatusOf(kC).reason, HasSubstr(path));

      s.Stop(kC, Ending::kClean);
      s.disk(kC).ClearFaults();
      const std::string directory(kDataDirectory);
      EXPECT_THAT((*ReadHaltRecord(s.disk(kC), directory))->message, HasSubstr(path));
      ASSERT_OK(ClearHaltRecord(s.disk(kC), directory));
      s.Start(kC);
      s.AwaitServing({kC}, version);
    });
  }
}

TEST(Replica, HaltsWhenACertificateContradictsWhatItCommitted) {
  Scenario::Run([](Scenario& s) {
    s.BringAll();
    s.AwaitServing({kFollower}, s.Pay(kA));
    Certificate fork{*s.StatusOf(kFollower).committed, Term{9}};
    fork.header.state_root.bytes[0] ^= 1;
    for (const NodeId signer : {kA, kB, kC}) {
      fork.votes.push_back(
          {signer, Cluster::KeyOf(signer).Sign(VoteMessage(fork.header, fork.term))});
    }
    const auto send = [&](std::uint64_t serial, const Certificate& certificate) {
      const wire::Bulletin bulletin{.stub = kStub, .serial = serial, .certificate = certificate};
      s.network().Inject(kA, kFollower, wire::SignBulletin(bulletin, Cluster::KeyOf(kStub)));
      s.Sleep(milliseconds(100));
    };
    Certificate forged = fork;
    forged.votes[1].signature.bytes[0] ^= 1;
    send(1, forged);
    EXPECT_TRUE(s.Serve({kFollower}));
    send(2, fork);
    ASSERT_TRUE(s.StatusOf(kFollower).halt);
    EXPECT_EQ(s.StatusOf(kFollower).halt->reason, HaltReason::kContradicted);
  });
}

TEST(Replica, ReplaysALongGapWithFewCertificateChecks) {
  Scenario::Run([](Scenario& s) {
    s.BringAll();
    s.Stop(kD, Ending::kPowerCut);
    const Version last = s.Pay(kA, 600);
    s.Start(kD);
    s.AwaitServing({kD}, last);
    const ReplicaCounters counters = s.StatusOf(kD).counters;
    EXPECT_EQ(counters.versions_fetched, 600);
    EXPECT_EQ(counters.snapshot_syncs, 0);
    EXPECT_LE(counters.certificates_checked, 4);
    ExpectWholeLedger(s, kD, Version{590}, last);
  });
}

// Starts d far behind peers whose every read is delayed. Returns the version that they are at.
Version StartBehindSlowPeers(Scenario& s, Duration delay) {
  s.BringAll();
  s.Stop(kD, Ending::kKill);
  const Version last = s.Pay(kA, 1200);
  for (const NodeId peer : {kA, kB, kC}) {
    s.disk(peer).Inject({.kind = Fault::Kind::kSlow,
                         .operations = Operations::kRead,
                         .times = Fault::kForever,
                         .delay = delay});
  }
  s.Start(kD);
  return last;
}

TEST(Replica, CatchesUpFromPeersWhoseDisksAreSlow) {
  Scenario::Run(
      [](Scenario& s) { s.AwaitServing({kD}, StartBehindSlowPeers(s, milliseconds(1))); });
}

TEST(Replica, OvertakesALedgerThatGoesOnThoughItsPeersReadSlowly) {
  Scenario::Run([](Scenario& s) {
    StartBehindSlowPeers(s, milliseconds(4));
    for (int paid = 0; paid < 1200 && s.StatusOf(kD).state != ReplicaState::kServing; ++paid) {
      s.Pay(kA);
    }
    EXPECT_EQ(s.StatusOf(kD).state, ReplicaState::kServing);
  });
}

TEST(Replica, ANodeThatLagsHoldsFewVersionsUncommitted) {
  const auto cramp = [](ReplicaOptions& options) { options.engine.memory_bytes = 256 << 10; };
  Scenario::Run({.adjust_replica = cramp}, [](Scenario& s) {
    s.BringAll();
    s.disk(kD).Inject({.kind = Fault::Kind::kHold, .path = "/state_00"});
    const Version last = s.Pay(kA, 500);
    s.disk(kD).Release();
    std::uint64_t most_held = 0;
    for (int step = 0; step < 100'000 && s.CommittedAt(kD) < last; ++step) {
      const EngineStatistics now = s.replica(kD)->engine()->statistics();
      most_held = std::max(most_held, Number(*now.prepared) - Number(*now.committed));
      s.Sleep(std::chrono::microseconds(100));
    }
    EXPECT_EQ(s.CommittedAt(kD), last);
    EXPECT_LE(most_held, kWindowVersions);
  });
}

TEST(Replica, AnEmptyDiskSyncsForcesANewTermAndFillsInItsHistory) {
  Scenario::Run([](Scenario& s) {
    s.BringAll();
    s.Pay(kA, 80);
    const Term term = s.StubStatusOf(kStub).term;
    s.Stop(kD, Ending::kPowerCut);
    s.Wipe(kD);
    s.Bring({kD});
    EXPECT_EQ(s.StatusOf(kD).counters.snapshot_syncs, 1);

    s.Stop(kC, Ending::kKill);
    const Version last = s.Pay(kD);
    EXPECT_GT(s.StubStatusOf(kStub).term, term);
    s.Await([&] { return s.replica(kD)->engine()->floor() == Version{0}; });
    ExpectWholeLedger(s, kD, Version{0}, last);
  });
}

TEST(Replica, SyncsWhenItIsTooFarBehindOrItsPeersHavePruned) {
  const std::function<void(ReplicaOptions&)> too_far = [](ReplicaOptions& options) {
    options.replay_limit_versions = 100;
    if (options.self == kD) options.engine.retained_versions = 150;
  };
  const std::function<void(ReplicaOptions&)> pruning = [](ReplicaOptions& options) {
    options.engine.retained_versions = 10;
  };
  for (const auto& adjust : {too_far, pruning}) {
    Scenario::Run(With(adjust), [](Scenario& s) {
      s.BringAll();
      s.Pay(kA, 3);
      s.Stop(kD, Ending::kKill);
      const Version last = s.Pay(kA, 200);
      s.Sleep(seconds(20));
      s.Start(kD);
      s.AwaitServing({kD}, last);
      EXPECT_EQ(s.StatusOf(kD).counters.snapshot_syncs, 1);
      ExpectWholeLedger(s, kD, last, last);
    });
  }
}

TEST(Replica, RepairsALostStoreWithoutASnapshot) {
  for (const std::string store : {"transactions", "state_05"}) {
    Scenario::Run([&](Scenario& s) {
      s.BringAll();
      s.AwaitServing({kD}, s.Pay(kA, 20));
      s.Stop(kD, Ending::kClean);
      ASSERT_OK(RemoveAll(s.disk(kD), JoinPath(kDataDirectory, store)));
      const Version last = s.Pay(kA, 2);
      s.Start(kD);
      s.AwaitServing({kD}, last);
      EXPECT_EQ(s.StatusOf(kD).counters.snapshot_syncs, 0);
      ExpectWholeLedger(s, kD, Version{0}, last);
    });
  }
}

TEST(Replica, WithNoMarkerItHaltsUntilAResyncIsRequested) {
  Scenario::Run([](Scenario& s) {
    s.BringAll();
    const Version last = s.Pay(kA, 3);
    s.Stop(kD, Ending::kClean);
    s.oracle().NoteLoss(kD);
    for (const char* const copy : {"marker.0", "marker.1"}) {
      ASSERT_OK(RemoveAll(s.disk(kD), JoinPath(kDataDirectory, copy)));
    }
    const auto stored = [&] {
      std::map<std::string, std::string> files;
      const auto paths = ListFiles(s.disk(kD), std::string(kDataDirectory));
      for (const std::string& path : *paths) files[path] = *ReadRawFile(s.disk(kD), path);
      return files;
    };
    const auto before = stored();
    s.Start(kD);
    s.AwaitState(kD, ReplicaState::kHalted);
    s.Sleep(seconds(3));
    EXPECT_EQ(s.StatusOf(kD).halt->reason, HaltReason::kDamaged);
    EXPECT_TRUE(stored() == before);

    ASSERT_OK(s.replica(kD)->Resync());
    s.AwaitServing({kD}, last);
  });
}

TEST(Replica, AnIdleNodeDoesNoIo) {
  Scenario::Run([](Scenario& s) {
    s.BringAll();
    s.Pay(kA);
    s.Sleep(seconds(5));
    const FaultDisk::Tally before = s.disk(kB).tally();
    s.Sleep(seconds(20));
    EXPECT_EQ(s.disk(kB).tally().changes, before.changes);
    EXPECT_EQ(s.disk(kB).tally().reads, before.reads);
  });
}

}  // namespace
}  // namespace tallyfold::sim
