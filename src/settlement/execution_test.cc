#include "settlement/execution.h"

#include <algorithm>
#include <map>
#include <random>
#include <set>

#include "merkle/sha256.h"
#include "settlement/state_keys.h"
#include "support/expect.h"

namespace tallyfold {
namespace {

using Writes = std::vector<std::pair<std::string, Value>>;

// The rules written out plainly, one transaction at a time, over a map.
struct PlainLedger {
  std::map<std::string, std::string> state;
  Writes writes;
  std::vector<std::string> events;

  std::uint64_t NumberAt(const std::string& key) {
    return state.contains(key) ? **DecodeNumber(state[key]) : 0;
  }
  void Set(const std::string& key, const Value& value) {
    writes.emplace_back(key, value);
    state.erase(key);
    if (value) state[key] = *value;
  }

  std::string Run(const Transaction& transaction) {
    writes.clear();
    events.clear();
    if (const auto& sender = transaction.sender) {
      const std::string key = "c/" + std::string(sender->client);
      if (sender->sequence < NumberAt(key) + 1) return "duplicate";
      if (sender->sequence > NumberAt(key) + 1) return "out_of_order";
      Set(key, EncodeNumber(sender->sequence));
    }
    if (const auto* open = std::get_if<OpenAccount>(&transaction.operation)) return Run(*open);
    if (const auto* write = std::get_if<WriteRecords>(&transaction.operation)) return Run(*write);
    return Run(std::get<Transfer>(transaction.operation));
  }
  std::string Run(const OpenAccount& open) {
    const std::string key = "a/" + std::string(open.account);
    if (state.contains(key)) return "exists";
    Set(key, EncodeNumber(open.balance));
    events = {"opened " + std::string(open.account) + " " + std::to_string(open.balance)};
    return "ok";
  }
  std::string Run(const Transfer& transfer) {
    const std::string from = "a/" + std::string(transfer.from);
    const std::string to = "a/" + std::string(transfer.to);
    if (from == to || transfer.amount == 0) return "invalid";
    if (!state.contains(from) || !state.contains(to)) return "missing";
    if (NumberAt(from) < transfer.amount) return "short";
    if (NumberAt(to) + transfer.amount < transfer.amount) return "overflow";
    Set(from, EncodeNumber(NumberAt(from) - transfer.amount));
    Set(to, EncodeNumber(NumberAt(to) + transfer.amount));
    const std::string amount = " " + std::to_string(transfer.amount);
    events = {"debited " + from.substr(2) + amount, "credited " + to.substr(2) + amount};
    return "ok";
  }
  std::string Run(const WriteRecords& write) {
    std::set<std::string_view> keys(write.deletes.begin(), write.deletes.end());
    for (const auto& put : write.puts) keys.insert(put.key);
    if (keys.size() != write.puts.size() + write.deletes.size()) return "invalid";
    for (const auto& [key, value] : write.puts) {
      Set("r/" + std::string(key), "\x01" + std::string(value));
      events.push_back("put " + std::string(key) + " 0");
    }
    for (const std::string_view key : write.deletes) {
      Set("r/" + std::string(key), std::nullopt);
      events.push_back("deleted " + std::string(key) + " 0");
    }
    return "ok";
  }
};

class ExecutionTest : public testing::TestWithParam<std::size_t> {
 protected:
  ExecutionTest() {
    for (int i = 0; i < 300; ++i) names_.push_back("name" + std::to_string(i));
  }

  std::string_view Name() { return names_[random_() % (random_() % 2 == 0 ? 6 : names_.size())]; }
  std::uint64_t Amount() { return random_() % 4 == 0 ? ~0ULL - random_() % 50 : random_() % 50; }

  Transaction RandomTransaction() {
    Transaction transaction{.operation = Transfer{Name(), Name(), Amount()}};
    if (random_() % 8 == 0) transaction.operation = OpenAccount{Name(), Amount()};
    if (random_() % 4 == 0) {
      WriteRecords write;
      while (random_() % 2 == 0) write.puts.push_back({Name(), Name().substr(0, random_() % 8)});
      while (random_() % 2 == 0) write.deletes.push_back(Name());
      transaction.operation = write;
    }
    if (random_() % 2 == 0) {
      const std::string_view client = Name();
      transaction.sender = {client, plain_.NumberAt(ClientKey(client)) + random_() % 3};
    }
    return transaction;
  }

  void CheckRandomBlock(std::size_t size) {
    ByteList transactions;
    std::vector<std::tuple<std::string, std::vector<std::string>, Writes>> expected;
    for (std::size_t i = 0; i < size; ++i) {
      const Transaction transaction = RandomTransaction();
      transactions.Add(EncodeTransaction(transaction));
      const std::string outcome = plain_.Run(transaction);
      expected.emplace_back(outcome, plain_.events, plain_.writes);
      outcomes_seen_.insert(outcome);
    }

    const auto plan = PlanBlock(MakeBlock(Version{1}, {}, transactions), Header{}, workers_);
    std::vector<Value> values;
    for (const Hash& hash : plan->read_hashes) {
      values.push_back(state_.contains(hash) ? Value(state_[hash]) : std::nullopt);
    }
    const auto execution = ExecuteBlock(*plan, values, workers_);
    for (std::size_t i = 0; i < size; ++i) {
      const auto& [outcome, events, writes] = expected[i];
      ASSERT_EQ(OutcomeName(*DecodeOutcome(execution->outcomes[i])), outcome);
      ASSERT_EQ(EventTexts(execution->events[i]), events);
      ASSERT_EQ(WritesOf(execution->write_sets[i]), writes);
    }

    ASSERT_TRUE(std::ranges::is_sorted(execution->updates, {}, &Update::key_hash));
    for (const Update& update : execution->updates) {
      ASSERT_EQ(update.key_hash, Sha256(update.key));
      state_.erase(update.key_hash);
      if (update.value) state_[update.key_hash] = *update.value;
    }
    ASSERT_EQ(state_.size(), plain_.state.size());
    for (const auto& [key, value] : plain_.state) ASSERT_EQ(state_[Sha256(key)], value);
  }

  static std::vector<std::string> EventTexts(std::string_view bytes) {
    const std::vector<Event> events = *DecodeEvents(bytes);
    std::vector<std::string> texts;
    texts.reserve(events.size());
    for (const Event& event : events) {
      texts.push_back(std::string(EventName(event.kind)) + " " + std::string(event.name) + " " +
                      std::to_string(event.amount));
    }
    return texts;
  }

  static Writes WritesOf(std::string_view bytes) {
    const std::vector<Write> decoded = *DecodeWriteSet(bytes);
    Writes writes;
    for (const Write& write : decoded) writes.emplace_back(write.key, write.value);
    return writes;
  }

  std::mt19937_64 random_{GetParam()};
  std::vector<std::string> names_;
  PlainLedger plain_;
  std::map<Hash, std::string> state_;
  std::set<std::string> outcomes_seen_;
  const std::unique_ptr<Runtime> runtime_ = NewRealRuntime();
  WorkerPool workers_{*runtime_, "test", GetParam()};
};

TEST_P(ExecutionTest, MatchesThePlainRulesOnRandomHistories) {
  for (const std::size_t size : {0, 1, 2, 30, 499, 500, 501, 0, 2000, 9000, 7}) {
    ASSERT_NO_FATAL_FAILURE(CheckRandomBlock(size));
  }
  EXPECT_EQ(outcomes_seen_.size(), 8U);
}

TEST_P(ExecutionTest, StaleReadsGiveTheSameResult) {
  Executor executor(workers_);
  std::vector<std::map<std::string, std::string>> states(1);  // By version.
  std::size_t oldest = 0;
  for (std::size_t version = 1; version <= 60; ++version) {
    ByteList transactions;
    std::vector<Writes> expected;
    while (random_() % 50 != 0) {
      const Transaction transaction = RandomTransaction();
      transactions.Add(EncodeTransaction(transaction));
      plain_.Run(transaction);
      expected.push_back(plain_.writes);
    }
    const auto plan = PlanBlock(MakeBlock(Version{version}, {}, transactions), Header{}, workers_);
    const auto any_since_oldest = [&] { return oldest + random_() % (version - oldest); };
    if (random_() % 4 == 0) oldest = any_since_oldest();
    Reads reads{.version = Version{oldest}};
    for (const Slot slot : plan->read_slots) {
      const auto& state = states[any_since_oldest()];
      const auto found = state.find(std::string(plan->keys[slot]));
      reads.values.push_back(found == state.end() ? Value() : found->second);
    }

    const auto pending = executor.Execute(*plan, std::move(reads));
    for (std::size_t i = 0; i < expected.size(); ++i) {
      ASSERT_EQ(WritesOf((*pending)->execution.write_sets[i]), expected[i]) << version;
    }
    states.push_back(plain_.state);
  }
}

TEST_P(ExecutionTest, OwnersAreReadOnlyUnderARegistrar) {
  ByteList transactions;
  transactions.Add(EncodeTransaction({Transfer{"A/x", "B/y", 1}, Sender{"C/z", 1}}));
  const BlockPointer block = MakeBlock(Version{1}, {}, transactions);
  const auto keys_of = [](const BlockPlan& plan) {
    return std::set<std::string>(plan.keys.begin(), plan.keys.end());
  };
  std::set<std::string> expected{"a/A/x", "a/B/y", "c/C/z", "m/rules"};
  const auto plan = PlanBlock(block, Header{}, workers_, [] { return false; });
  EXPECT_EQ(keys_of(*plan), expected);
  expected.insert({"o/A", "o/C"});
  EXPECT_EQ(keys_of(*PlanBlock(block, Header{}, workers_)), expected);

  std::vector<Value> values(plan->keys.size());
  EXPECT_TRUE(ExecuteBlock(*plan, values, workers_).ok());
  values[std::ranges::find(plan->keys, kRulesKey) - plan->keys.begin()] =
      EncodeRules({1, PrefixOwner{1, {OwnerKey{}}}});
  EXPECT_TRUE(HasCode(ExecuteBlock(*plan, values, workers_), Code::kInternal));
}

INSTANTIATE_TEST_SUITE_P(Workers, ExecutionTest, testing::Values(1, 2, 5));

}  // namespace
}  // namespace tallyfold
