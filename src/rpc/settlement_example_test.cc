// The manual's settlement examples, and the test vectors that are published from them.

#include <google/protobuf/util/json_util.h>

#include <fstream>
#include <sstream>

#include "base/text.h"
#include "merkle/sha256.h"
#include "protocol/cover_signing.h"
#include "rpc/messages.h"
#include "settlement/block_file.h"
#include "settlement/execution.h"
#include "settlement/ledger_id.h"
#include "settlement/state_keys.h"
#include "support/expect.h"
#include "support/model.h"

namespace tallyfold {
namespace {

using Line = std::vector<std::string>;

class SettlementExample : public testing::Test {
 protected:
  SettlementExample()
      : SettlementExample("settlement.jsonl",
                          {1, PrefixOwner{1, {OwnerKeyOf(SigningKey::Insecure("R"))}}}) {}
  SettlementExample(const std::string& name, Rules rules) : rules_(std::move(rules)) {
    std::ifstream file(TALLYFOLD_SOURCES "/examples/" + name);
    BlockFileReader reader(file);
    while (const std::optional<ByteList> block = *reader.Next()) {
      Line& line = lines_.emplace_back();
      for (std::size_t i = 0; i < block->size(); ++i) line.emplace_back((*block)[i]);
    }
  }

  // Gives the outcomes, each with any failed step.
  std::string Run(const Line& line) {
    ByteList transactions;
    for (const std::string& bytes : line) transactions.Add(bytes);
    const BlockPointer block =
        MakeBlock(Next(history_.tip()), history_.header(history_.tip()).block, transactions);
    const auto plan = PlanBlock(block, {.ledger = ledger_}, workers_);
    std::vector<Value> values;
    for (const Slot slot : plan->read_slots)
      values.push_back(history_.Get(history_.tip(), plan->keys[slot]));
    const auto done = ExecuteBlock(*plan, values, workers_);
    history_.Apply({block->hash, {transactions, done->outcomes, done->events, done->write_sets}});
    std::string text;
    for (std::size_t i = 0; i < line.size(); ++i) {
      const auto [outcome, step, first] = *DecodeVerdict(done->outcomes[i]);
      text += fmt::format("{}{}{} ", OutcomeName(outcome),
                          first ? fmt::format(":{}", OutcomeName(*first)) : "",
                          step ? std::to_string(*step) : "");
    }
    return text;
  }

  KeyValues State() const { return history_.StateAt(history_.tip()); }

  std::string Balances() const {
    std::string text;
    for (const char* const key : {"a/A/eur", "a/B/eur", "a/A/usd", "a/B/usd"}) {
      if (const Value value = history_.Get(history_.tip(), key))
        text += fmt::format("/{}", DecodeAccount(*value)->net());
    }
    return text;
  }

  std::string VectorsOf(Version version) const {
    std::string text;
    const BlockRecords& all = history_.block(version).records;
    for (std::size_t i = 0; i < all.transactions.size(); ++i) {
      const TransactionRecords records{all.transactions[i], all.outcomes[i], all.events[i],
                                       all.write_sets[i]};
      v1::ExecutedTransaction executed;
      std::string json;
      EXPECT_OK(ToMessage(records, executed));
      EXPECT_TRUE(google::protobuf::util::MessageToJsonString(executed, &json).ok());
      const Transaction transaction = *FromMessage(executed.transaction());
      EXPECT_EQ(EncodeTransaction(transaction), records.transaction);
      if (const auto* cover = std::get_if<Cover>(&transaction.operation)) {
        json += fmt::format(R"(,"message":"{}")",
                            ToHex(CoverMessage(ledger_, *cover, all.transactions, i + 1)));
      }
      text += fmt::format(R"({{"version":{},"leaf":"{}","hash":"{}","executed":{}}}{})",
                          Number(version), ToHex(TransactionLeaf(records)),
                          ToHex(TransactionLeafHash(records)), json, '\n');
    }
    const Header& header = history_.header(version);
    const std::string vote = VoteMessage(header, Term{1});
    return text + fmt::format(R"({{"version":{},"header":"{}","hash":"{}",)"
                              R"("message":"{}","key":"{}","signature":"{}"}}{})",
                              Number(version), ToHex(EncodeHeader(header)),
                              ToHex(HeaderHash(header)), ToHex(vote),
                              ToHex(validator_.public_key().view()),
                              ToHex(validator_.Sign(vote).view()), '\n');
  }

  void ExpectVectors(const std::string& name) {
    std::string text = VectorsOf(Version{0});
    for (const Line& line : lines_) {
      Run(line);
      text += VectorsOf(history_.tip());
    }
    std::ostringstream published;
    published << std::ifstream(TALLYFOLD_SOURCES "/conformance/" + name).rdbuf();
    if (text == published.str()) return;
    const std::string path = testing::TempDir() + name;
    std::ofstream(path) << text;
    ADD_FAILURE() << "conformance/" << name << " differs from " << path;
  }

  std::vector<Line> lines_;
  const std::unique_ptr<Runtime> runtime_ = NewRealRuntime();
  WorkerPool workers_{*runtime_, "test", 2};
  const Hash ledger_ = Sha256(kSharedLedgerId);
  const SigningKey validator_ = SigningKey::Insecure("replay");
  const Rules rules_;
  Model history_{{{"m/ledger", std::string(kSharedLedgerId)}, {"m/rules", EncodeRules(rules_)}},
                 ledger_,
                 Sha256(validator_.public_key().view())};
};

TEST_F(SettlementExample, EndsAsDesignedAndRepeatsNothing) {
  const Line expected = {"ok ok ok ",
                         "ok ok /100/0/0/50",
                         "unauthorized unsigned unauthorized unauthorized /100/0/0/50",
                         "ok ok wrong_asset /90/10/0/50",
                         "duplicate duplicate unsigned /90/10/0/50",
                         "ok short1 ok /70/30/30/20",
                         "ok unauthorized1 /70/30/30/20",
                         "ok ok ok unauthorized /25/30/30/20",
                         "ok ok /30/55/30/20",
                         "ok ok ok expired ok missing /45/55/30/20",
                         "expired unsigned /45/55/30/20"};
  Line found;
  for (const Line& line : lines_) {
    found.push_back(Run(line));
    found.back() += Balances();
    const KeyValues before = State();
    Run(line);
    EXPECT_EQ(State(), before) << "line " << found.size();
  }
  EXPECT_EQ(found, expected);
}

TEST_F(SettlementExample, ATamperedBatchSpendsNothing) {
  for (std::size_t i = 0; i < 5; ++i) Run(lines_[i]);
  const Line& good = lines_[5];
  const auto cover_with = [&](const auto& edit) {
    Transaction transaction = *DecodeTransaction(good[0]);
    edit(std::get<Cover>(transaction.operation));
    return EncodeTransaction(transaction);
  };
  const std::string lone = cover_with([](Cover& cover) {
    cover.keys.pop_back();
    cover.signatures.pop_back();
  });
  const std::string cut = cover_with([](Cover& cover) { --cover.count; });
  const std::string extended = cover_with([](Cover& cover) { ++cover.expires; });
  std::string edited = good[2];
  ++edited.back();
  const KeyValues before = State();
  for (const Line& bad : std::vector<Line>{{good[1], good[2]},
                                           {good[0], good[1]},
                                           {cut, good[1]},
                                           {lone, good[1], good[2]},
                                           {extended, good[1], good[2]},
                                           {good[0], good[1], edited},
                                           {good[0], good[2], good[1]}}) {
    EXPECT_TRUE(Run(bad).ends_with("unsigned "));
    EXPECT_EQ(State(), before);
  }
  EXPECT_EQ(Run(good), "ok short1 ok ");
}

TEST_F(SettlementExample, GivesThePublishedVectors) {
  // The example lacks a write, and a failed step whose index takes two bytes.
  const WriteRecords write{{{"z", ""}, {"k", "v"}}, {"d"}};
  StepGroup failing{"zoë", std::vector<Transaction>(128, {WriteRecords{}})};
  failing.steps.push_back({Transfer{"a", "b", UINT64_MAX}});
  lines_.push_back({EncodeTransaction({write, Sender{"c", 1}}),
                    EncodeTransaction(
                        {StepGroup{"", {{write}, {OpenAccount{"a", 0}}, {write}}}, Sender{"c", 2}}),
                    EncodeTransaction({failing})});
  ExpectVectors("vectors.jsonl");
}

class PaymentsExample : public SettlementExample {
 protected:
  PaymentsExample() : SettlementExample("payments.jsonl", {.number = 2}) {}
};

TEST_F(PaymentsExample, EndsAsDesigned) {
  const Line expected = {"ok ok ok ok ok /100/0",
                         "ok repeated:ok id_conflict /70/30",
                         "short1 ok repeated:short1 /70/30",
                         "ok ok /-180/230",
                         "ok blocked blocked ok /-130/230",
                         "not_empty ok ok missing exists /0/100",
                         "short ok /0/60",
                         "ok expired unauthorized ok invalid /0/60"};
  Line found;
  for (const Line& line : lines_) {
    found.push_back(Run(line));
    found.back() += Balances();
  }
  EXPECT_EQ(found, expected);
  EXPECT_EQ(DecodeSupply(State().at("s/E/EUR"))->supply, 60U);
}

TEST_F(PaymentsExample, GivesThePublishedVectors) { ExpectVectors("payment_vectors.jsonl"); }

}  // namespace
}  // namespace tallyfold
