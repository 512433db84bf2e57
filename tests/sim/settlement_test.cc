#include <set>

#include "settlement/account_entries.h"
#include "settlement/execution.h"
#include "settlement/state_keys.h"
#include "settlement/trial_balance.h"
#include "sim/banks.h"
#include "sim/changes.h"
#include "sim/ledger_model.h"
#include "sim/scenario.h"

namespace tallyfold::sim {
namespace {

using namespace std::chrono_literals;

using Totals = std::map<std::string, NetAmount>;

// What is in accounts and in holds, less drawn credit, by asset.
Totals TotalsOf(const KeyValues& state) {
  Totals totals;
  for (const auto& [key, value] : state) {
    if (!key.starts_with("a/") && !key.starts_with("h/")) continue;
    const bool is_hold = key.starts_with("h/");
    const auto account =
        DecodeAccount(is_hold ? state.at(AccountKey(DecodeHoldKey(key)->from)) : value);
    totals[std::string(account->asset)] += is_hold ? DecodeHold(value)->amount : account->net();
  }
  return totals;
}

Status CheckBooks(const KeyValues& state) {
  EntryList entries;
  for (const auto& [key, value] : state) entries.Add({}, key, value);
  TrialBalance books;
  TF_TRY(books.Add(entries));
  return books.Check();
}

// Signed batches, some of them spoiled, among unsigned and unnumbered transactions.
ByteList RandomBlock(std::mt19937_64& random, const Model& history, std::size_t size,
                     std::uint64_t now_ms, std::uint64_t rules) {
  std::map<std::string, std::uint64_t> used;
  for (const char* const client : {"A/c", "A/d", "B/c", "/c", "F/c", "c"}) {
    used[client] = DecodeNumber(history.Get(history.tip(), ClientKey(client)))->value_or(0);
  }
  ByteList block;
  while (block.size() < size) {
    if (random() % 4 == 0) block.Add(EncodeTransaction({Tick{now_ms - random() % 1000}}));
    if (random() % 2 == 0) block.Add(RandomSettlement(random, std::nullopt, now_ms, rules));
    if (random() % 8 == 0) used.emplace(fmt::format("A/{}", random()), 0);
    auto& [client, last] = *std::next(used.begin(), random() % used.size());
    const std::uint64_t flaw = random() % 24;
    std::uint64_t sequence = last + (flaw == 0 ? 1 : 0) - (flaw == 1 ? 1 : 0);
    ByteList batch;
    for (std::size_t count = 1 + random() % 12; count > 0; --count) {
      batch.Add(RandomSettlement(random, Sender{client, ++sequence}, now_ms, rules));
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

class SettlementRules : public testing::TestWithParam<std::size_t> {
 protected:
  // Goes on from `state_` for 150 versions, with the operations that `drawn_rules` have.
  void Run(const Rules& rules, std::uint64_t drawn_rules) {
    state_["m/rules"] = EncodeRules(rules);
    Executor executor(workers_);
    const Hash ledger = ModelSha256("ledger");
    LedgerModel model(state_, ledger, {});
    const Model& history = model.history();
    totals_ = TotalsOf(state_);
    for (std::uint64_t version = 1, oldest = 0; version <= 150; ++version) {
      const std::size_t size = version % 50 == 0 ? 1200 : random_() % 60;
      const BlockPointer block = MakeBlock(
          Version{version}, {}, RandomBlock(random_, history, size, now_ms_, drawn_rules));
      now_ms_ += 500;
      const auto plan = PlanBlock(block, {.ledger = ledger}, workers_);
      if (random_() % 4 == 0) oldest = version - 1;
      Reads reads{.version = Version{oldest}};
      for (const Slot slot : plan->read_slots) {
        reads.values.push_back(
            history.Get(Version{oldest + random_() % (version - oldest)}, plan->keys[slot]));
      }
      const auto pending = executor.Execute(*plan, std::move(reads));
      ASSERT_OK(pending);
      const Execution& execution = (*pending)->execution;
      KeyValues before = state_;
      for (const Update& update : (*pending)->executed.updates) {
        state_.erase(std::string(update.key));
        if (update.value) state_.emplace(update.key, *update.value);
      }

      model.Apply(*block);
      const BlockRecords& expected = history.block(Version{version}).records;
      for (std::size_t i = 0; i < block->transactions.size(); ++i) {
        ASSERT_EQ(execution.outcomes[i], expected.outcomes[i]) << version << " " << i;
        ASSERT_EQ(execution.events[i], expected.events[i]) << version << " " << i;
        ASSERT_EQ(execution.write_sets[i], expected.write_sets[i]) << version << " " << i;
        Follow({block->transactions[i], execution.outcomes[i], execution.events[i],
                execution.write_sets[i]},
               before);
      }
      ASSERT_EQ(state_, history.StateAt(Version{version}));
      ASSERT_TRUE(TotalsOf(state_) == totals_);
      ASSERT_OK(CheckBooks(state_));
    }
  }

  // Notes what a transaction issued, and that its entries lead on from each account's last.
  void Follow(const TransactionRecords& records, KeyValues& before) {
    outcomes_.insert(*DecodeOutcome(records.outcome));
    const std::vector<Event> emitted = *DecodeEvents(records.events);
    for (const Event& event : emitted) {
      events_.insert(event.kind);
      if (event.kind == Event::Kind::kMinted) totals_[std::string(event.name)] += event.amount;
      if (event.kind == Event::Kind::kBurned) totals_[std::string(event.name)] -= event.amount;
      if (event.kind != Event::Kind::kOpened) continue;
      totals_[std::string(DecodeAccount(state_.at(AccountKey(event.name)))->asset)] += event.amount;
    }
    const std::vector<Write> writes = *DecodeWriteSet(records.write_set);
    for (const Write& write : writes) {
      if (!write.key.starts_with("a/")) continue;
      const auto derived = EntriesOf(write.key.substr(2), records);
      ASSERT_OK(derived);
      std::string& last = before[std::string(write.key)];
      ASSERT_TRUE(last.empty() ? !derived->balance_before
                               : derived->balance_before == DecodeAccount(last)->net());
      last = *write.value;
    }
  }

  Rules Registered(std::uint64_t number) const {
    return *DecodeRules(BanksState(number).at("m/rules"));
  }

  std::mt19937_64 random_{GetParam()};
  const std::unique_ptr<Runtime> runtime_ = NewRealRuntime();
  WorkerPool workers_{*runtime_, "test", GetParam()};
  KeyValues state_ = BanksState();
  std::uint64_t now_ms_ = 10'000;
  Totals totals_;
  std::set<Outcome> outcomes_;
  std::set<Event::Kind> events_;
};
INSTANTIATE_TEST_SUITE_P(Workers, SettlementRules, testing::Values(1, 2, 5));

TEST_P(SettlementRules, MatchTheModelFromStaleReadsAndConserveEveryAsset) {
  ASSERT_NO_FATAL_FAILURE(Run(Registered(1), 1));
  EXPECT_EQ(outcomes_.size(), 12U);
  EXPECT_EQ(events_.size(), 8U);
}

TEST_P(SettlementRules, OfNumber1RefuseTheOperationsOfNumber2) {
  ASSERT_NO_FATAL_FAILURE(Run(Registered(1), 2));
  EXPECT_EQ(events_.size(), 8U);
}

TEST_P(SettlementRules, OfNumber2MatchItAfterASwitchWithHoldsOpen) {
  ASSERT_NO_FATAL_FAILURE(Run(Registered(1), 1));
  ASSERT_TRUE(state_.lower_bound("h/")->first.starts_with("h/"));
  state_["s/E/CHF"] = EncodeSupply({.scale = 2});
  ASSERT_NO_FATAL_FAILURE(Run(Registered(2), 2));
  EXPECT_EQ(outcomes_.size(), 16U);
  EXPECT_EQ(events_.size(), 14U);
}

TEST_P(SettlementRules, OfNumber2MatchItWithNoRegistrarAndThenWithOne) {
  std::erase_if(state_, [](const auto& entry) { return entry.first.starts_with("o/"); });
  state_["s/E/CHF"] = EncodeSupply({.scale = 2});
  ASSERT_NO_FATAL_FAILURE(Run({.number = 2}, 2));
  ASSERT_NO_FATAL_FAILURE(Run(Registered(2), 2));
  EXPECT_EQ(outcomes_.size(), 16U);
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
  const std::string later = static_cast<char>(kNewestRules + 1) + std::string(" in a later form");
  Scenario::Run({.more_state = {{"m/rules", later}}}, [](Scenario& s) {
    s.BringAll();
    s.PayLater(kA);
    s.AwaitState(kB, ReplicaState::kHalted);
    EXPECT_EQ(s.StatusOf(kB).halt->reason, HaltReason::kNeedsUpgrade);
    EXPECT_EQ(s.oracle().certified(), Version{0});
  });
}

}  // namespace
}  // namespace tallyfold::sim
