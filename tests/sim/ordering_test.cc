// How blocks spread, and how long commits pause when members go. Times are simulated, so they
// measure the protocol and not the machine.

#include "sim/scenario.h"

namespace tallyfold::sim {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;
using Ending = Cluster::Ending;

// A tree of two levels, as 120 validators have with the default fan-out.
ClusterOptions TwoLevels(std::size_t followers = 0) {
  return {.validators = 19, .followers = followers, .adjust_stub = [](OrdererOptions& options) {
            options.fan_out = 4;
            options.block_interval = milliseconds(24);
          }};
}

// Offers a payment every 20 ms, and returns the longest that one waited.
Duration SlowestPayment(Scenario& s, NodeId at, Duration length) {
  Duration slowest{};
  std::size_t waiting = 0;
  for (const Time end = s.runtime().Now() + length; s.runtime().Now() < end; ++waiting) {
    s.replica(at)->Submit(s.NextPayment(), kPatience,
                          [&, sent = s.runtime().Now()](const auto& answer) {
                            EXPECT_OK(answer);
                            slowest = std::max(slowest, s.runtime().Now() - sent);
                            --waiting;
                          });
    s.Sleep(milliseconds(20));
  }
  s.Await([&] { return waiting == 0; });
  return slowest;
}

std::vector<NodeId> RouteOf(Scenario& s) {
  std::vector<NodeId> route;
  s.on_message = [&](NodeId, NodeId, const wire::Message& message) {
    if (const auto* bulletin = std::get_if<wire::Bulletin>(&message)) route = bulletin->route;
  };
  s.Await([&] { return !route.empty(); });
  s.on_message = nullptr;
  return route;
}

TEST(Ordering, AStandbyTakesOverWithinTwoSeconds) {
  Scenario::Run([](Scenario& s) {
    s.BringAll();
    s.network().SetWeather({.sites = 3, .site_delay = milliseconds(40)});
    for (int round = 0; round < 4; ++round) {
      SlowestPayment(s, kFollower, milliseconds(300));
      const NodeId ordering = s.StubStatusOf(kStub).ordering ? kStub : kStandby;
      s.PayLater(kFollower);
      s.Sleep(milliseconds(30 * round));
      s.Stop(ordering, Ending::kKill);
      EXPECT_LT(SlowestPayment(s, kFollower, milliseconds(100)), seconds(2));
      s.Start(ordering);
    }
  });
}

TEST(Ordering, AStandbyThatCannotHearTheStubDisturbsNobody) {
  Scenario::Run([](Scenario& s) {
    s.BringAll();
    s.Pay(kA);
    const Term term = s.oracle().highest_term();
    s.network().SetFilter([](NodeId from, NodeId to, const wire::Message*) {
      return from != kStub || to != kStandby;
    });
    EXPECT_LT(SlowestPayment(s, kA, seconds(4)), milliseconds(50));
    EXPECT_EQ(s.oracle().highest_term(), term);
  });
}

TEST(Ordering, TwoStubsAtOnceAreSafe) {
  Scenario::Run([](Scenario& s) {
    s.BringAll();
    s.Pay(kA);
    // The first stub hears everyone, so it goes on ordering, but only d hears it.
    s.network().SetFilter([](NodeId from, NodeId to, const wire::Message* message) {
      if (to == kStub) return !Is<wire::Ballot>(message) || from == kD;
      return from == kStub ? to == kD : to != kD && from != kD;
    });
    s.replica(kD)->Submit({s.BlockAfter(nullptr, "late")->transactions, Version{1}}, kPatience,
                          [](const auto& answer) { EXPECT_OK(answer); });
    s.Await([&] { return s.StubStatusOf(kStub).ordered == Version{2}; });
    s.Pay(kA, 3);
    s.Heal();
    s.AwaitServing(s.replicas(), Version{5});
    s.Await([&] { return s.StatusOf(kD).pending_submissions == 0; });
    // d had voted for its own block, and for the first payment, in the old term.
    EXPECT_EQ(s.StatusOf(kD).counters.blocks_replaced, 2);
  });
}

TEST(Ordering, WithoutAQuorumNothingCommitsAndHealingResumesWithinTwoSeconds) {
  Scenario::Run([](Scenario& s) {
    s.BringAll();
    const Version version = s.Pay(kA);
    const Term term = s.oracle().highest_term();
    s.Isolate({kC, kD});
    s.PayLater(kA);
    s.Sleep(seconds(20));
    EXPECT_EQ(s.oracle().certified(), version);
    EXPECT_EQ(s.oracle().highest_term(), term);
    s.Heal();
    EXPECT_LT(SlowestPayment(s, kA, milliseconds(100)), seconds(2));
  });
}

TEST(Ordering, AValidatorThatCommittedInsteadOfVotingHandsOverItsCertificate) {
  Scenario::Run([](Scenario& s) {
    s.Bring({kA, kB, kC, kD});
    const BlockPointer block = s.BlockAfter(nullptr, "x");
    s.Claim(kStub, Term{1}, {kA, kB, kC, kD});
    s.Order(Term{1}, block, {kA, kB, kC});
    s.Stop(kD, Ending::kKill);

    // The old term's certificate reaches a after its grant, and before the new term's block.
    s.network().SetFilter(
        [](NodeId, NodeId, const wire::Message* message) { return !Is<wire::Supply>(message); });
    s.Start(kStandby);
    s.Await([&] { return s.StubStatusOf(kStandby).ordering; });
    s.Announce(
        {.term = Term{1}, .head = wire::IdOf(*block), .certificate = s.VotesFor(block, Term{1})},
        {kA});
    ASSERT_EQ(s.CommittedAt(kA), Version{1});
    s.Heal();
    s.AwaitServing({kB, kC}, Version{1});
  });
}

TEST(Ordering, ForgedAndRepeatedVotesCountForNothing) {
  Scenario::Run([](Scenario& s) {
    s.BringAll();
    const Version version = s.Pay(kA);
    s.Isolate({kC, kD});
    s.on_message = [&](NodeId from, NodeId to, const wire::Message& message) {
      const auto* ballot = std::get_if<wire::Ballot>(&message);
      if (ballot == nullptr || from > kB) return;
      for (const NodeId posing : {kA, kB, kC, kD, kFollower}) {
        s.network().Inject(posing, to, wire::Encode(*ballot));
      }
    };
    s.PayLater(kA);
    s.Sleep(seconds(3));
    EXPECT_EQ(s.StubStatusOf(kStub).ordered, Next(version));
    EXPECT_EQ(s.oracle().certified(), version);
  });
}

TEST(Ordering, ABulletinThatNoStubSignedIsDropped) {
  Scenario::Run([](Scenario& s) {
    s.Bring({kA, kB, kC, kD});
    const BlockPointer block = s.BlockAfter(nullptr, "forged");
    const wire::Bulletin bulletin{
        .stub = kStub, .term = Term{1}, .head = wire::IdOf(*block), .block = block};
    s.network().Inject(kStub, kA, wire::SignBulletin(bulletin, Cluster::KeyOf(kB)));
    s.Sleep(seconds(1));
    EXPECT_EQ(s.StatusOf(kA).counters.messages_dropped, 1);
    EXPECT_EQ(s.StatusOf(kA).ordered, Version{0});
  });
}

TEST(Ordering, ASlowValidatorSlowsNobody) {
  Scenario::Run([](Scenario& s) {
    s.BringAll();
    s.disk(kD).Inject(
        {.kind = Fault::Kind::kSlow, .times = Fault::kForever, .delay = milliseconds(300)});
    EXPECT_LT(SlowestPayment(s, kA, seconds(3)), milliseconds(30));
    s.disk(kD).ClearFaults();
    s.AwaitServing({kD}, s.oracle().certified());
  });
}

// Makes every commit take about a second, however many blocks are waiting.
void StarveDisks(Scenario& s) {
  for (const NodeId node : s.replicas()) {
    s.disk(node).Inject({.kind = Fault::Kind::kSlow,
                         .operations = Operations::kSync,
                         .times = Fault::kForever,
                         .delay = milliseconds(250)});
  }
}

// Whether a fifth block is ever ordered just before the first is acknowledged depends on the seed.
TEST(Ordering, WhenCommitsAreSlowFewBlocksAreUnderWay) {
  const auto check = [](Scenario& s) {
    s.BringAll();
    StarveDisks(s);
    int ticks_above_four = 0;
    for (int tick = 0; tick < 300; ++tick) {
      s.PayLater(kA);
      s.Sleep(milliseconds(100));
      if (tick < 150) continue;
      const OrdererStatus stub = s.StubStatusOf(kStub);
      const std::uint64_t under_way = Number(stub.ordered) - Number(stub.acknowledged);
      ASSERT_LE(under_way, 5);
      if (under_way > 4) ++ticks_above_four;
    }
    EXPECT_LE(ticks_above_four, 150 / 8);
  };
  for (std::uint64_t seed = 1; seed <= 4; ++seed) Scenario::Run(check, seed);
}

// The count above follows from these two rules, which hold at every cut on any seed.
TEST(Ordering, WhenCommitsAreSlowBlocksAreSpacedAndNoneIsCutBehindAnOldOne) {
  const auto check = [](Scenario& s) {
    s.BringAll();
    StarveDisks(s);
    const Time settled = s.runtime().Now() + seconds(15);
    std::map<Version, Time> cut_at;
    int checked = 0;
    s.on_message = [&](NodeId, NodeId, const wire::Message& message) {
      const auto* bulletin = std::get_if<wire::Bulletin>(&message);
      if (bulletin == nullptr || bulletin->block == nullptr) return;
      const Time now = s.runtime().Now();
      const Version version = bulletin->head.version;
      if (!cut_at.emplace(version, now).second || now < settled) return;
      ++checked;
      EXPECT_GE(now - cut_at.at(Previous(version)), Duration(seconds(1)) / 6);
      const Version oldest = Next(bulletin->acknowledged);
      EXPECT_TRUE(Next(oldest) >= version || now - cut_at.at(oldest) <= seconds(1));
    };
    for (int tick = 0; tick < 300; ++tick) {
      s.PayLater(kA);
      s.Sleep(milliseconds(100));
    }
    s.on_message = nullptr;
    EXPECT_GT(checked, 10);
  };
  for (std::uint64_t seed = 1; seed <= 20; ++seed) Scenario::Run(check, seed);
}

// Commits are quicker when the stores sync together, so more blocks fit in the stub's second.
TEST(Ordering, WithAWriterForEachStoreSlowCommitsAreStillPacedAndClientsWaitLess) {
  const auto total_wait_with = [](std::size_t threads) {
    const auto adjust = [threads](ReplicaOptions& options) { options.engine.threads = threads; };
    Duration waited{};
    Scenario::Run({.adjust_replica = adjust}, [&](Scenario& s) {
      s.BringAll();
      StarveDisks(s);
      for (int tick = 0; tick < 300; ++tick) {
        s.PayLater(kA);
        s.Sleep(milliseconds(100));
        if (tick < 150) continue;
        const OrdererStatus stub = s.StubStatusOf(kStub);
        ASSERT_LE(Number(stub.ordered) - Number(stub.acknowledged), 6);
        waited += milliseconds(100) * s.StatusOf(kA).pending_submissions;
      }
    });
    return waited;
  };
  EXPECT_LT(total_wait_with(3), total_wait_with(2));
}

TEST(Ordering, SustainedOverloadIsRefusedAndWhatIsLetInIsAcknowledged) {
  const auto tiny_blocks = [](OrdererOptions& options) { options.block_transactions = 1; };
  Scenario::Run({.adjust_stub = tiny_blocks}, [](Scenario& s) {
    s.BringAll();
    s.Pay(kA);  // Lets the term settle, since a change of term fails unnumbered submissions.
    StarveDisks(s);
    std::map<Code, int> answers;
    for (int tick = 0; tick < 600; ++tick) {
      const Submission write{s.BlockAfter(nullptr, "key")->transactions};
      s.replica(kA)->Submit(write, kPatience,
                            [&](const auto& answer) { ++answers[answer.status().code()]; });
      s.Sleep(milliseconds(200));
    }
    EXPECT_GT(answers[Code::kOk], 50);
    EXPECT_GT(answers[Code::kOverloaded], 50);
    EXPECT_EQ(answers[Code::kUnavailable], 0);
    s.Stop(kA, Ending::kKill);
  });
}

TEST(Ordering, RetriesOfASubmissionThatIsUnderWayShareItsPlace) {
  Scenario::Run([](Scenario& s) {
    s.BringAll();
    s.Pay(kA);
    StarveDisks(s);
    const std::uint64_t ordered = s.StubStatusOf(kStub).transactions_ordered;
    s.PayLater(kA);  // The next is first queued behind this one, and later in a block.
    s.Sleep(milliseconds(2));
    const Submission payment = s.NextPayment();
    std::vector<Acknowledgement> answers;
    for (const NodeId node : s.replicas()) {
      s.replica(node)->Submit(payment, kPatience, [&](const Result<Acknowledgement>& answer) {
        ASSERT_OK(answer);
        s.oracle().CheckAcknowledged(payment, *answer);
        answers.push_back(*answer);
      });
      if (node != kA) s.Sleep(milliseconds(100));
    }
    s.Await([&] { return answers.size() == s.replicas().size(); });
    for (const Acknowledgement& answer : answers) {
      EXPECT_EQ(answer.version, answers[0].version);
      EXPECT_EQ(answer.receipts.at(0).outcome, Outcome::kOk);
    }
    EXPECT_EQ(s.StubStatusOf(kStub).transactions_ordered, ordered + 2);
  });
}

TEST(Ordering, OnASlowNetworkARetryIsSharedForAWhileAfterItsAcknowledgement) {
  Scenario::Run([](Scenario& s) {
    s.BringAll();
    StarveDisks(s);
    s.Pay(kA, 10);
    const Submission payment = s.NextPayment();
    const auto submit = [&](NodeId node) {
      const Result<Acknowledgement> answer = s.replica(node)->Submit(payment, kPatience);
      ASSERT_OK(answer);
      s.oracle().CheckAcknowledged(payment, *answer);
      EXPECT_EQ(answer->receipts.at(0).outcome, Outcome::kOk);
    };
    submit(kA);
    const Version version = s.oracle().certified();
    s.Sleep(seconds(3));
    submit(kB);
    EXPECT_EQ(s.oracle().certified(), version);
    s.Sleep(seconds(15));
    submit(kC);
    EXPECT_EQ(s.oracle().certified(), Next(version));
  });
}

TEST(Ordering, OnASlowNetworkTheStubDoesNotKeepSendingBlocksThatAreOnTheirWay) {
  Scenario::Run(TwoLevels(), [](Scenario& s) {
    s.BringAll();
    s.network().SetWeather({.delay = milliseconds(350)});
    const auto offer_payments = [&] {
      for (int tick = 0; tick < 200; ++tick) {
        s.PayLater(kA);
        s.Sleep(milliseconds(20));
      }
    };
    const NodeId stub = s.stubs().front();
    std::map<std::pair<NodeId, Version>, int> copies;
    s.on_message = [&](NodeId from, NodeId to, const wire::Message& message) {
      const auto* supply = std::get_if<wire::Supply>(&message);
      if (supply == nullptr || from != stub) return;
      for (const BlockPointer& block : supply->blocks) ++copies[{to, block->version}];
    };
    offer_payments();
    s.on_message = nullptr;
    EXPECT_FALSE(copies.empty());
    for (const auto& [what, count] : copies) ASSERT_EQ(count, 1);

    // It learns how long votes take, and stops taking every validator for late.
    for (int round = 0; round < 2; ++round) offer_payments();
    const std::uint64_t reminders = s.StubStatusOf(stub).reminders_sent;
    offer_payments();
    EXPECT_LT(s.StubStatusOf(stub).reminders_sent, reminders + s.replicas().size());
  });
}

TEST(Ordering, ASmallBlockGathersWhileTheLastIsUnderWay) {
  Scenario::Run({.disk_latency = milliseconds(3)}, [](Scenario& s) {
    s.BringAll();
    const Version first = s.Pay(kA);
    for (int tick = 0; tick < 500; ++tick) {
      s.PayLater(kA);
      s.Sleep(milliseconds(1));
      const OrdererStatus stub = s.StubStatusOf(kStub);
      ASSERT_LE(Number(stub.ordered) - Number(stub.acknowledged), 2);
    }
    EXPECT_GE(Number(s.oracle().certified()), Number(first) + 500 / 30);
  });
}

// Every vote must reach the stub, so only the pace of blocks can keep its traffic level.
TEST(Ordering, TheStubsTrafficDoesNotGrowWithTheValidators) {
  const auto received_with = [](std::size_t validators) {
    std::uint64_t bytes = 0;
    Scenario::Run({.validators = validators, .disk_latency = {}}, [&](Scenario& s) {
      s.BringAll();
      s.Pay(kA);
      const NodeId stub = s.stubs().front();
      const std::uint64_t before = s.StubStatusOf(stub).bytes_received;
      for (int tick = 0; tick < 100; ++tick) {
        s.PayLater(kA);
        s.Sleep(milliseconds(2));
      }
      bytes = s.StubStatusOf(stub).bytes_received - before;
    });
    return bytes;
  };
  EXPECT_LT(received_with(60), received_with(20) * 11 / 10);
}

TEST(Ordering, CommitsPauseUnderHalfASecondWhenAThirdLosePowerRelaysFirst) {
  Scenario::Run(TwoLevels(), [](Scenario& s) {
    s.BringAll();
    SlowestPayment(s, kA, milliseconds(500));
    const std::vector<NodeId> route = RouteOf(s);
    const std::vector<NodeId> lost(route.begin(), route.begin() + 6);
    for (const NodeId node : lost) s.CutPower(node);
    EXPECT_LT(SlowestPayment(s, route.back(), seconds(1)), milliseconds(250));
    // The tree has been redrawn, so nobody lives on reminders any longer.
    EXPECT_LT(SlowestPayment(s, route.back(), milliseconds(500)), milliseconds(50));

    for (const NodeId node : lost) {
      s.Stop(node, Ending::kPowerCut);
      s.Start(node);
    }
    EXPECT_LT(SlowestPayment(s, route.back(), seconds(1)), milliseconds(100));
    s.AwaitServing(s.replicas(), s.oracle().certified());
  });
}

TEST(Ordering, AcrossSitesRelaysGatherNearTheStub) {
  Scenario::Run(TwoLevels(), [](Scenario& s) {
    s.BringAll();
    s.network().SetWeather({.sites = 3, .site_delay = milliseconds(40)});
    SlowestPayment(s, kB, seconds(2));
    // Two round trips are the floor: the block and its votes, the certificate and its markers.
    EXPECT_LT(SlowestPayment(s, kB, seconds(1)), milliseconds(160 + 55));
  });
}

TEST(Ordering, NobodySendsABlockToMoreThanAFewAndFollowersOutliveTheirRelays) {
  ClusterOptions options{.followers = 40};
  Scenario::Run(options, [](Scenario& s) {
    s.BringAll();
    s.AwaitServing(s.replicas(), s.Pay(kA));
    s.Stop(kD, Ending::kPowerCut);
    std::vector<NodeId> rest = s.replicas();
    std::erase(rest, kD);
    s.AwaitServing(rest, s.Pay(kA));
    s.Sleep(seconds(3));

    std::map<NodeId, std::size_t> copies;
    s.network().SetFilter([&](NodeId from, NodeId, const wire::Message* message) {
      if (Is<wire::Bulletin>(message) && std::get<wire::Bulletin>(*message).block) ++copies[from];
      return true;
    });
    const Version version = s.Pay(kA);
    EXPECT_TRUE(s.WaitFor(milliseconds(20), [&] { return s.Serve(rest, version); }));
    s.Heal();
    for (const auto& [sender, count] : copies) EXPECT_LE(count, 16);
  });
}

}  // namespace
}  // namespace tallyfold::sim
