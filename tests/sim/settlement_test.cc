#include <set>

#include "settlement/execution.h"
#include "settlement/state_keys.h"
#include "sim/banks.h"
#include "sim/changes.h"
#include "sim/ledger_model.h"
#include "sim/scenario.h"

namespace tallyfold::sim {
namespace {

using namespace std::chrono_literals;

// What is in accounts and in holds, by asset. The sums wrap.
std::map<std::string, std::uint64_t> Totals(const KeyValues& state) {
  std::map<std::string, std::uint64_t> totals;
  for (const auto& [key, value] : state) {
    if (!key.starts_with("a/") && !key.starts_with("h/")) continue;
    const std::string account = key.starts_with("a/") ? key : AccountKey(DecodeHoldKey(key)->from);
    totals[state.at(account).substr(8)] += Reader(value).ReadFixed64();
  }
  return totals;
}

// Signed batches, some of them spoiled, among unsigned and unnumbered transactions.
ByteList RandomBlock(std::mt19937_64& random, const Model& history, std::size_t size) {
  const std::uint64_t now_ms = 10'000 + 500 * Number(history.tip());
  std::map<std::string, std::uint64_t> used;
  for (const char* const client : {"A/c", "A/d", "B/c", "/c", "F/c", "c"}) {
    used[client] = DecodeNumber(history.Get(history.tip(), ClientKey(client)))->value_or(0);
  }
  ByteList block;
  while (block.size() < size) {
    if (random() % 4 == 0) block.Add(EncodeTransaction({Tick{now_ms - random() % 1000}}));
    if (random() % 2 == 0) block.Add(RandomSettlement(random, std::nullopt, now_ms));
    if (random() % 8 == 0) used.emplace(fmt::format("A/{}", random()), 0);
    auto& [client, last] = *std::next(used.begin(), random() % used.size());
    const std::uint64_t flaw = random() % 24;
    std::uint64_t sequence = last + (flaw == 0 ? 1 : 0) - (flaw == 1 ? 1 : 0);
    ByteList batch;
    for (std::size_t count = 1 + random() % 12; count > 0; --count) {
      batch.Add(RandomSettlement(random, Sender{client, ++sequence}, now_ms));
    }
    const Hash ledger = flaw == 2 ? Hash{} : history.header(Version{0}).ledger;
    const ByteList covered =
        WithCover(ledger, batch, flaw == 3 ? 0 : now_ms + 1, RandomSigners(random));
    for (std::size_t i = flaw == 4 ? 1 : 0; i < covered.size() - (flaw == 5 ? 1 : 0); ++i)
      block.Add(covered[i]);
    if (flaw > 5) last = sequence;
  }
  return block;
}

class SettlementRules : public testing::TestWithParam<std::size_t> {};
INSTANTIATE_TEST_SUITE_P(Workers, SettlementRules, testing::Values(1, 2, 5));

TEST_P(SettlementRules, MatchTheModelFromStaleReadsAndConserveEveryAsset) {
  std::mt19937_64 random(GetParam());
  const auto runtime = NewRealRuntime();
  WorkerPool workers(*runtime, "test", GetParam());
  Executor executor(workers);
  const Hash ledger = ModelSha256("ledger");
  KeyValues state = BanksState();
  LedgerModel model(state, ledger, {});
  const Model& history = model.history();
  auto totals = Totals(state);
  std::set<Outcome> outcomes;
  std::set<Event::Kind> events;
  for (std::uint64_t version = 1, oldest = 0; version <= 150; ++version) {
    const std::size_t size = version % 50 == 0 ? 1200 : random() % 60;
    const BlockPointer block = MakeBlock(Version{version}, {}, RandomBlock(random, history, size));
    const auto plan = PlanBlock(block, {.ledger = ledger}, workers);
    if (random() % 4 == 0) oldest = version - 1;
    Reads reads{.version = Version{oldest}};
    for (const Slot slot : plan->read_slots) {
      reads.values.push_back(
          history.Get(Version{oldest + random() % (version - oldest)}, plan->keys[slot]));
    }
    const auto pending = executor.Execute(*plan, std::move(reads));
    ASSERT_OK(pending);
    const Execution& execution = (*pending)->execution;
    for (const Update& update : (*pending)->executed.updates) {
      state.erase(std::string(update.key));
      if (update.value) state.emplace(update.key, *update.value);
    }

    model.Apply(*block);
    const BlockRecords& expected = history.block(Version{version}).records;
    for (std::size_t i = 0; i < block->transactions.size(); ++i) {
      ASSERT_EQ(execution.outcomes[i], expected.outcomes[i]) << version << " " << i;
      ASSERT_EQ(execution.events[i], expected.events[i]) << version << " " << i;
      ASSERT_EQ(execution.write_sets[i], expected.write_sets[i]) << version << " " << i;
      outcomes.insert(*DecodeOutcome(execution.outcomes[i]));
      const std::vector<Event> emitted = *DecodeEvents(execution.events[i]);
      for (const Event& event : emitted) {
        events.insert(event.kind);
        if (event.kind != Event::Kind::kOpened) continue;
        totals[state.at(AccountKey(event.name)).substr(8)] += event.amount;
      }
    }
    ASSERT_EQ(state, history.StateAt(Version{version}));
    ASSERT_EQ(Totals(state), totals);
  }
  EXPECT_EQ(outcomes.size(), 12U);
  EXPECT_EQ(events.size(), 8U);
}

ClusterOptions WithBanks() { return {.stubs = 2, .followers = 1, .more_state = BanksState()}; }

ByteList TransactionsAt(Scenario& s, Version version) {
  s.AwaitServing({kB}, version);
  return *(*s.replica(kB)->ReadAt(version))->Transactions();
}

std::uint64_t TickOf(Scenario& s, Version version) {
  const ByteList transactions = TransactionsAt(s, version);
  return std::get<Tick>(DecodeTransaction(transactions[0])->operation).time;
}

// A payment, and a swap whose second leg is short.
Submission SignedBatch(Scenario& s, std::uint64_t expires) {
  const Transaction pay{Transfer{"A/eur", "B/eur", 1}};
  ByteList batch;
  batch.Add(EncodeTransaction({pay.operation, Sender{"A/c", 1}}));
  batch.Add(EncodeTransaction(
      {StepGroup{"", {pay, {Transfer{"B/usd", "A/usd", 5000}}}}, Sender{"A/c", 2}}));
  return {WithCover(s.genesis().LedgerHash(), batch, expires, BankKeys("AB"))};
}

TEST(Ticks, FollowTheMedianClockAndOnlyLeadOtherWork) {
  for (const std::uint64_t wild_ms : {std::uint64_t{1}, UINT64_MAX / 2}) {
    ClusterOptions options = WithBanks();
    options.adjust_replica = [=](ReplicaOptions& replica) {
      if (replica.self == kA) replica.wall_clock_ms = [=] { return wild_ms; };
    };
    Scenario::Run(options, [](Scenario& s) {
      s.BringAll();
      for (std::uint64_t round = 1; round <= 3; ++round) {
        s.Sleep(5s);
        const std::uint64_t before = s.NowMs();
        ASSERT_EQ(s.Pay(kA), Version{round});
        EXPECT_GT(TickOf(s, Version{round}), before - 100);
        EXPECT_LE(TickOf(s, Version{round}), s.NowMs());
      }
    });
  }
}

TEST(Ticks, PrecedeAWholeBlockOnceASecondSoThatItCannotEvadeExpiry) {
  Scenario::Run(WithBanks(), [](Scenario& s) {
    s.BringAll();
    Submission block = SignedBatch(s, s.NowMs() + 1000);
    block.whole_block_after = s.Pay(kA);
    block.request = RequestId{7};
    s.Sleep(2s);
    const auto late = s.replica(kA)->Submit(block, kPatience);
    ASSERT_OK(late);
    EXPECT_EQ(late->version, Version{3});
    EXPECT_EQ(TransactionsAt(s, Version{2}).size(), 1U);
    EXPECT_EQ(late->receipts[0].outcome, Outcome::kExpired);
    EXPECT_EQ(s.replica(kA)->Submit({.whole_block_after = Version{3}}, kPatience)->version,
              Version{4});
    s.Sleep(2s);
    EXPECT_EQ(s.replica(kB)->Submit(block, kPatience)->receipts, late->receipts);
    EXPECT_EQ(s.oracle().certified(), Version{4});
  });
}

TEST(Covers, ARetryGetsTheFirstReceiptsUnderAnyCover) {
  Scenario::Run(WithBanks(), [](Scenario& s) {
    s.BringAll();
    const auto expired = s.replica(kA)->Submit(SignedBatch(s, 1), kPatience);
    ASSERT_OK(expired);
    EXPECT_EQ(expired->receipts[2].outcome, Outcome::kUnsigned);

    const Submission batch = SignedBatch(s, s.NowMs() + 1000);
    const auto first = s.replica(kA)->Submit(batch, kPatience);
    ASSERT_OK(first);
    EXPECT_EQ(first->receipts[2], (Receipt{Version{2}, 3, Outcome::kShort, 1}));
    EXPECT_EQ(s.replica(kB)->Submit(batch, kPatience)->receipts, first->receipts);
    EXPECT_EQ(s.oracle().certified(), Version{2}) << "the stub shares a prompt retry's place";

    s.Sleep(5s);
    EXPECT_EQ(s.replica(kC)->Submit(batch, kPatience)->receipts, first->receipts);
    const auto fresh = s.replica(kD)->Submit(SignedBatch(s, s.NowMs() + 1000), kPatience);
    ASSERT_OK(fresh);
    EXPECT_EQ(fresh->receipts, (std::vector{Receipt{Version{4}, 1, Outcome::kDuplicate},
                                            first->receipts[1], first->receipts[2]}));
  });
}

TEST(Covers, ANetworkRefusesATickOrACutBatch) {
  Scenario::Run(WithBanks(), [](Scenario& s) {
    s.BringAll();
    const Submission whole = SignedBatch(s, UINT64_MAX);
    for (const std::string& first :
         {std::string(whole.transactions[0]), EncodeTransaction({Tick{1}})}) {
      Submission bad;
      bad.transactions.Add(first);
      bad.transactions.Add(whole.transactions[1]);
      EXPECT_TRUE(HasCode(s.replica(kA)->Submit(bad, kPatience), Code::kInvalid));
    }
    EXPECT_EQ(s.Pay(kA), Version{1});
  });
}

TEST(RulesInTheState, WithNoneThereAreNoTicksOrNewOperations) {
  Scenario::Run([](Scenario& s) {
    s.BringAll();
    EXPECT_TRUE(HasCode(s.replica(kA)->Submit(SignedBatch(s, 1), kPatience), Code::kInvalid));
    EXPECT_EQ(s.Pay(kA), Version{1});
    EXPECT_EQ(TransactionsAt(s, Version{1}).size(), 1U);
  });
}

TEST(RulesInTheState, AChangeSwitchesThemOnAndTheNextHasNoTick) {
  RunWithNewcomers(0, [](Scenario& s) {
    s.BringAll();
    EXPECT_FALSE(IsTick(TransactionsAt(s, s.Pay(kA))[0]));
    for (const Epoch epoch : {Epoch{1}, Epoch{2}}) {
      SignedChange change{{epoch, s.genesis().validators, {1}}};
      for (const NodeId signer : {kA, kB, kC}) {
        SignChange(s.replica(kA)->members().newest(), Cluster::KeyOf(signer), change);
      }
      Submission submission;
      submission.transactions.Add(EncodeChange(change));
      const auto done = s.replica(kA)->Submit(submission, kPatience);
      ASSERT_OK(done);
      EXPECT_EQ(done->receipts[0].outcome, Outcome::kOk);
      EXPECT_TRUE(IsTick(TransactionsAt(s, s.Pay(kA))[0]));
    }
  });
}

TEST(RulesInTheState, AFirstChangeCannotDropThemWhateverTheGenesisFileSays) {
  ClusterOptions edited = WithBanks();
  edited.adjust_replica = [](ReplicaOptions& options) { options.genesis.rules = {}; };
  edited.adjust_stub = [](OrdererOptions& options) { options.genesis.rules = {}; };
  Scenario::Run(edited, [](Scenario& s) {
    s.BringAll();
    for (const std::uint64_t rules : {0, 1}) {
      SignedChange change{{Epoch{1}, s.genesis().validators, {rules}}};
      for (const NodeId signer : {kA, kB, kC}) {
        SignChange(s.genesis().Founders(), Cluster::KeyOf(signer), change);
      }
      Submission submission;
      submission.transactions.Add(EncodeChange(change));
      ASSERT_TRUE(HasCode(s.replica(kA)->Submit(submission, kPatience), Code::kInvalid));
    }
    EXPECT_EQ(s.Pay(kA), Version{1});
  });
}

TEST(RulesInTheState, LaterOnesHaltANodeBeforeItCommits) {
  Scenario::Run({.more_state = {{"m/rules", "\x02 in a later form"}}}, [](Scenario& s) {
    s.BringAll();
    s.PayLater(kA);
    s.AwaitState(kB, ReplicaState::kHalted);
    EXPECT_EQ(s.StatusOf(kB).halt->reason, HaltReason::kNeedsUpgrade);
    EXPECT_EQ(s.oracle().certified(), Version{0});
  });
}

}  // namespace
}  // namespace tallyfold::sim
