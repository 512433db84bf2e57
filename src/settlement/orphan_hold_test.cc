// An earlier release may have founded a ledger with a hold that has no accounts.

#include <gtest/gtest.h>

#include "merkle/sha256.h"
#include "settlement/execution.h"
#include "settlement/orphan_holds.h"
#include "settlement/state_keys.h"
#include "support/expect.h"
#include "support/temporary_directory.h"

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

TEST(OrphanHold, OneBetweenTwoAssetsIsAnOrphanToo) {
  const std::string key = HoldKey({.id = "h", .from = "a", .to = "b"});
  const std::string value = EncodeHold({.amount = 9, .expires = 1});
  const TemporaryDirectory directory;
  const auto runtime = NewRealRuntime();
  const auto disk = NewRealDisk();
  const auto opened = Engine::Open({.directory = directory.path()}, *disk, *runtime);
  ASSERT_OK(opened);
  Engine& engine = **opened;
  ASSERT_OK(engine.Initialize(GenesisOf({{key, value},
                                         {AccountKey("a"), EncodeAccount({0, "EUR"})},
                                         {AccountKey("b"), EncodeAccount({0, "USD"})}})));
  const auto snapshot = *engine.ReadAt(Version{0});
  const Result<OpeningOrphans> found = FindOrphansIn(*snapshot, [] { return false; });
  ASSERT_OK(found);
  EXPECT_TRUE(found->is_whole);
  EXPECT_EQ(found->holds, (HoldList{{key, value}}));
  EXPECT_EQ(*FundingOf(engine, *snapshot, {.is_whole = false}, key), Funding::kOrphan);
  EXPECT_EQ(*FundingOf(engine, *snapshot, {.holds = {{key, value}}}, key), Funding::kOrphan);
}

// The stub orders no such block now, but a ledger that has one must keep its roots.
TEST(OrphanHold, RunsAsItDidOnceItsAccountsAreOpened) {
  EXPECT_EQ(OutcomeOfVoidAfter({{"a", "EUR"}, {"b", "EUR"}}), Outcome::kOk);
}

}  // namespace
}  // namespace tallyfold
