// An earlier release may have founded a ledger with a hold that has no accounts.

#include <gtest/gtest.h>

#include "merkle/sha256.h"
#include "settlement/execution.h"
#include "settlement/orphan_holds.h"
#include "settlement/state_keys.h"
#include "support/expect.h"

namespace tallyfold {
namespace {

Outcome OutcomeOfVoidAfter(const std::vector<OpenAsset>& openings) {
  const HoldName name{.id = "h", .from = "a", .to = "b"};
  ByteList transactions;
  for (const OpenAsset& open : openings) transactions.Add(EncodeTransaction({open}));
  transactions.Add(EncodeTransaction({VoidHold{name}}));
  const auto runtime = NewRealRuntime();
  WorkerPool workers(*runtime, "test", 1);
  const auto plan = PlanBlock(MakeBlock(Version{1}, {}, transactions), Header{}, workers);
  std::vector<Value> values;
  for (const Hash& hash : plan->read_hashes) {
    Value& value = values.emplace_back();
    if (hash == Sha256(kRulesKey)) value = EncodeRules({.number = 1});
    if (hash == Sha256(HoldKey(name))) value = EncodeHold({.amount = 9, .expires = 1});
  }
  return *DecodeOutcome(ExecuteBlock(*plan, values, workers)->outcomes[openings.size()]);
}

TEST(OrphanHold, IsMissingWithoutTwoAccountsOfOneAsset) {
  EXPECT_EQ(OutcomeOfVoidAfter({}), Outcome::kMissing);
  EXPECT_EQ(OutcomeOfVoidAfter({{"b", "EUR"}}), Outcome::kMissing);
  EXPECT_EQ(OutcomeOfVoidAfter({{"a", "USD"}, {"b", "EUR"}}), Outcome::kMissing);
}

TEST(OrphanHold, NoUseOfAHoldPassesUnlessItIsKnownToBeFunded) {
  const HoldName name{.id = "h", .from = "a", .to = "b"};
  const Transaction transfer{Transfer{"a", "b", 1}};
  const auto check = [&](const OrphanHolds& orphans, const Transaction& last) {
    ByteList transactions;
    for (const Transaction& each : {transfer, last}) transactions.Add(EncodeTransaction(each));
    return orphans.CheckUnused(transactions).code();
  };
  const OrphanHolds others({HoldKey({"h", "b", "a"}), HoldKey({"i", "a", "b"})});
  for (const Transaction& use : std::vector<Transaction>{
           {PlaceHold{name, 1, 1}},
           {PostHold{name, 1}},
           {VoidHold{name}, Sender{"client", 1}},
           {StepGroup{.steps = {transfer, {VoidHold{name}}}}},
       }) {
    EXPECT_EQ(check(OrphanHolds(), use), Code::kOk);
    EXPECT_EQ(check(others, use), Code::kOk);
    EXPECT_EQ(check(OrphanHolds(HoldKeys{HoldKey(name)}), use), Code::kInvalid);
    EXPECT_EQ(check(OrphanHolds::Unknown(), use), Code::kInvalid);
  }
  EXPECT_EQ(check(OrphanHolds::Unknown(), {StepGroup{.steps = {transfer}}}), Code::kOk);
}

// The stub orders no such block now, but a ledger that has one must keep its roots.
TEST(OrphanHold, RunsAsItDidOnceItsAccountsAreOpened) {
  EXPECT_EQ(OutcomeOfVoidAfter({{"a", "EUR"}, {"b", "EUR"}}), Outcome::kOk);
}

}  // namespace
}  // namespace tallyfold
