// Submissions that make a node search its history, and what becomes of those behind them.

#include <gmock/gmock.h>

#include "settlement/transaction.h"
#include "sim/scenario.h"

namespace tallyfold::sim {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

Submission BlockAfter(Version after, std::uint64_t request, std::size_t transactions = 1) {
  Submission submission{.whole_block_after = after, .request = RequestId{request}};
  while (submission.transactions.size() < transactions) {
    submission.transactions.Add(
        EncodeTransaction({WriteRecords{{{"key", std::to_string(request)}}, {}}}));
  }
  return submission;
}

void Slow(Scenario& s, NodeId node, Operations operations, Duration delay) {
  s.disk(node).Inject({.kind = Fault::Kind::kSlow,
                       .operations = operations,
                       .times = Fault::kForever,
                       .delay = delay});
}

// A follower that starts again has nothing cached, and knows nobody's requests.
void RestartFollower(Scenario& s, Version version) {
  s.AwaitServing({kFollower}, version);
  s.Stop(kFollower, Scenario::Ending::kClean);
  s.Bring({kFollower});
}

TEST(Lookups, ALongSearchHoldsUpOthersOnlyBrieflyAndRetriesFinishIt) {
  Scenario::Run([](Scenario& s) {
    s.BringAll();
    Version version = s.Pay(kA);
    for (std::uint64_t request = 2; request < 600; ++request) {
      version = s.replica(kA)->Submit(BlockAfter(version, request, 20), kPatience)->version;
    }
    RestartFollower(s, version);
    Slow(s, kFollower, Operations::kRead, milliseconds(2));

    std::vector<Code> answers;
    while (answers.size() < 30 && (answers.empty() || answers.back() != Code::kOk)) {
      s.replica(kFollower)->Submit(BlockAfter(Version{1}, 1), kPatience, [&](const auto& answer) {
        answers.push_back(answer.status().code());
      });
      const Time began = s.runtime().Now();
      s.Pay(kFollower);
      ASSERT_LT(s.runtime().Now() - began, seconds(1));
    }
    EXPECT_EQ(answers.front(), Code::kOverloaded);
    EXPECT_EQ(answers.back(), Code::kOk);
  });
}

TEST(Lookups, ARetryFindsItsBlockAmongManySmallVersions) {
  Scenario::Run([](Scenario& s) {
    s.BringAll();
    s.Pay(kA, 300);
    const Version made = s.replica(kA)->Submit(BlockAfter(Version{1}, 1), kPatience)->version;
    RestartFollower(s, s.Pay(kA, 100));
    Slow(s, kFollower, Operations::kRead, milliseconds(2));
    const Result<Acknowledgement> again =
        s.replica(kFollower)->Submit(BlockAfter(Version{1}, 1), seconds(1));
    ASSERT_OK(again);
    EXPECT_EQ(again->version, made);
  });
}

TEST(Lookups, AQueueOfWholeBlocksCountsAsABacklog) {
  Scenario::Run([](Scenario& s) {
    s.BringAll();
    const Version version = s.Pay(kA);
    s.network().SetWeather({.delay = milliseconds(20)});
    for (std::uint64_t request = 1; request <= 100; ++request) {
      s.replica(kA)->Submit(BlockAfter(version, request), kPatience,
                            [](const auto& answer) { EXPECT_OK(answer); });
    }
    s.Sleep(milliseconds(2500));
    EXPECT_TRUE(
        HasCode(s.replica(kA)->Submit(BlockAfter(version, 101), kPatience), Code::kOverloaded));
    s.Await([&] { return s.StatusOf(kA).pending_submissions == 0; });
  });
}

TEST(Lookups, ARetryWithManyNamesReadsItsVersionOnce) {
  Scenario::Run([](Scenario& s) {
    s.BringAll();
    Submission payroll{.request = RequestId{1}};
    for (int name = 0; name < 500; ++name) {
      payroll.transactions.Add(EncodeTransaction(
          {Transfer{AccountName(0), AccountName(1), 1}, Sender{std::to_string(name), 1}}));
    }
    const Result<Acknowledgement> first = s.replica(kA)->Submit(payroll, kPatience);
    ASSERT_OK(first);
    RestartFollower(s, s.Pay(kA, 20));
    Slow(s, kFollower, Operations::kRead, milliseconds(2));
    const Result<Acknowledgement> again = s.replica(kFollower)->Submit(payroll, seconds(1));
    ASSERT_OK(again);
    EXPECT_EQ(again->receipts, first->receipts);
  });
}

std::string FirstPaymentOf(int name, std::uint64_t amount = 1) {
  return EncodeTransaction(
      {Transfer{AccountName(0), AccountName(1), amount}, Sender{std::to_string(name), 1}});
}

// Each is a version of its own. The follower is then slow to read them.
std::vector<Receipt> PayUnderManyNames(Scenario& s, int names) {
  s.BringAll();
  std::vector<Receipt> receipts;
  for (int name = 0; name < names; ++name) {
    Submission one;
    one.transactions.Add(FirstPaymentOf(name));
    receipts.push_back(s.replica(kA)->Submit(one, kPatience)->receipts[0]);
  }
  RestartFollower(s, receipts.back().version);
  Slow(s, kFollower, Operations::kRead, milliseconds(10));
  return receipts;
}

// The first attempt must run out of time in the search.
Result<Acknowledgement> RetryAtFollower(Scenario& s, const Submission& retry, Duration timeout) {
  Result<Acknowledgement> answer = s.replica(kFollower)->Submit(retry, timeout);
  EXPECT_TRUE(HasCode(answer, Code::kUnavailable));
  EXPECT_THAT(answer.status().message(), testing::HasSubstr("goes on with the search"));
  for (int retries = 0; retries < 60 && !answer.ok(); ++retries) {
    answer = s.replica(kFollower)->Submit(retry, timeout);
  }
  return answer;
}

TEST(Lookups, RetriesFinishASearchForOriginalsThatIsTooLongForOne) {
  Scenario::Run([](Scenario& s) {
    constexpr int kNames = 40;
    constexpr int kConflicting = 15;
    std::vector<Receipt> originals = PayUnderManyNames(s, kNames);
    Submission all{.request = RequestId{1}};
    for (int name = 0; name < kNames; ++name) {
      all.transactions.Add(FirstPaymentOf(name, name == kConflicting ? 2 : 1));
    }
    const Result<Acknowledgement> again = RetryAtFollower(s, all, seconds(1));
    ASSERT_OK(again);
    EXPECT_EQ(again->credits[kConflicting], Credit::kConflict);
    originals[kConflicting] = {again->version, kConflicting, Outcome::kDuplicate};
    EXPECT_EQ(again->receipts, originals);
  });
}

TEST(Lookups, ARetryGetsAnOriginalThatWasFoundAfterTheDeadline) {
  Scenario::Run([](Scenario& s) {
    const Receipt original = PayUnderManyNames(s, 40).front();
    Submission one{.request = RequestId{1}};
    one.transactions.Add(FirstPaymentOf(0));
    const Result<Acknowledgement> again = RetryAtFollower(s, one, milliseconds(100));
    ASSERT_OK(again);
    EXPECT_THAT(again->receipts, testing::ElementsAre(original));
  });
}

TEST(Lookups, AReceiptInsideTheWindowIsFoundWhileTheFloorRises) {
  const auto pruning = [](ReplicaOptions& options) {
    options.engine.retained_versions = 100;
    // So little is cached that a search takes time.
    if (options.self == kA) options.engine.memory_bytes = 64 << 10;
  };
  Scenario::Run({.adjust_replica = pruning}, [](Scenario& s) {
    s.BringAll();
    const Engine& engine = *s.replica(kA)->engine();
    std::map<Version, std::string> clients;
    bool paying = true;
    const auto payer = s.runtime().Spawn("payer", [&] {
      for (int count = 0; count < 600; ++count) {
        Submission payment;
        const std::string client = std::to_string(count);
        payment.transactions.Add(EncodeTransaction({WriteRecords{}, Sender{client, 1}}));
        const Result<Acknowledgement> answer = s.replica(kB)->Submit(payment, kPatience);
        if (answer.ok()) clients[answer->version] = client;
      }
      paying = false;
    });
    s.Await([&] { return clients.size() > 110; });
    Slow(s, kA, Operations::kRead, milliseconds(1));
    while (paying) {
      const Version newest = s.CommittedAt(kA);
      const auto [version, client] = *clients.lower_bound(Version{Number(newest) - 70});
      const auto receipt = ReceiptFinder(engine, newest).Find({client, 1});
      ASSERT_TRUE(receipt.ok() || engine.floor() > version) << receipt.status().message();
      s.Sleep(milliseconds(1));
    }
    EXPECT_GT(engine.floor(), Version{200});
  });
}

// `pruned` would tell the client that its payment ran, and another block may have taken the place.
TEST(Lookups, APlaceThatIsPrunedBeforeTheNodeHearsOfItLeavesTheOutcomeUnknown) {
  const auto pruning = [](ReplicaOptions& options) {
    if (options.self == kB) options.engine.retained_versions = 5;
  };
  Scenario::Run({.adjust_replica = pruning}, [](Scenario& s) {
    s.BringAll();
    s.Pay(kA);
    s.network().SetFilter([](NodeId, NodeId to, const wire::Message* message) {
      return to != kB || !Is<wire::Placements>(message);
    });
    std::optional<Status> answer;
    s.replica(kB)->Submit(s.NextPayment(), kPatience,
                          [&](const auto& result) { answer = result.status(); });
    s.AwaitServing({kB}, Version{2});
    s.AwaitServing({kB}, s.Pay(kA, 100));
    s.Await([&] { return s.replica(kB)->engine()->floor() > Version{2}; });
    s.Heal();
    s.Await([&] { return answer.has_value(); });
    EXPECT_TRUE(HasCode(answer.value_or(Status()), Code::kUnavailable));
    EXPECT_THAT(answer.value_or(Status()).message(),
                testing::HasSubstr("no longer holds version 2"));
  });
}

TEST(Lookups, ANodeWithNoRoomForAnOriginStillUsesWhatAValidatorTellsIt) {
  Scenario::Run([](Scenario& s) {
    s.BringAll();
    const Version made = s.replica(kA)->Submit(BlockAfter(Version{0}, 1), kPatience)->version;
    // These fill the follower's table with newer versions, down to the last byte.
    OriginFacts newer;
    for (std::uint64_t version = 1'000; version < 200'000; ++version) {
      newer.origins.push_back({Term{1}, Version{version}, std::nullopt, {{}}});
    }
    s.network().Inject(kB, kFollower, wire::Encode(wire::Traced{newer}));
    s.Sleep(milliseconds(100));
    const Result<Acknowledgement> again =
        s.replica(kFollower)->Submit(BlockAfter(Version{0}, 1), kPatience);
    ASSERT_OK(again);
    EXPECT_EQ(again->version, made);
  });
}

}  // namespace
}  // namespace tallyfold::sim
