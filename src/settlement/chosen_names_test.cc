// Whoever submits chooses a block's names, so no choice of them may make the block slow.

#include <cstring>
#include <ctime>
#include <functional>
#include <string>
#include <vector>

#include "base/mix.h"
#include "merkle/sha256.h"
#include "settlement/execution.h"
#include "settlement/state_keys.h"
#include "support/expect.h"

namespace tallyfold {
namespace {

using Names = std::vector<std::string>;

constexpr std::size_t kNames = 20'000;

// Names of two words. To collide, the second undoes all that the first did to libstdc++'s hash.
Names MakeNames(bool collide) {
  constexpr std::uint64_t kFactor = 0xc6a4a7935bd1e995;
  constexpr std::uint64_t kInverse = 0x5f7a0ea7e59b19bd;
  constexpr std::uint64_t kStart = 0xc70f6907 ^ (16 * kFactor);
  static_assert(kFactor * kInverse == 1);
  const auto fold = [](std::uint64_t word) { return word ^ (word >> 47); };
  Names names;
  for (std::uint64_t number = 1; names.size() < kNames; ++number) {
    std::array words = {Mix(number), number};
    const std::uint64_t state = (kStart ^ (fold(words[0] * kFactor) * kFactor)) * kFactor;
    if (collide) words[1] = fold(state * kInverse) * kInverse;
    std::string name(sizeof(words), '\0');
    std::memcpy(name.data(), words.data(), name.size());
    if (name.find('/') == std::string::npos) names.push_back(name);
  }
  return names;
}

// The processor time that a block takes under a registrar.
std::clock_t TimeToRun(const ByteList& transactions) {
  const auto runtime = NewRealRuntime();
  WorkerPool workers(*runtime, "test", 1);
  const Rules rules{.number = 1, .registrar = PrefixOwner{.threshold = 1, .keys = {OwnerKey{}}}};
  const Hash rules_hash = Sha256(kRulesKey);
  const std::clock_t start = std::clock();
  const auto plan = PlanBlock(MakeBlock(Version{1}, {}, transactions), Header{}, workers,
                              [] { return Result<bool>(true); });
  std::vector<Value> values(plan->read_hashes.size());
  values[std::ranges::find(plan->read_hashes, rules_hash) - plan->read_hashes.begin()] =
      EncodeRules(rules);
  EXPECT_OK(ExecuteBlock(*plan, values, workers));
  return std::clock() - start;
}

void ExpectNoSlower(const std::function<std::string(const std::string&)>& transaction_naming) {
  const auto time_with = [&](const Names& names) {
    ByteList transactions;
    for (const std::string& name : names) transactions.Add(transaction_naming(name));
    return TimeToRun(transactions);
  };
  const Names chosen = MakeNames(/*collide=*/true);
  const std::hash<std::string_view> hash;
  if (hash(chosen.front()) != hash(chosen.back())) GTEST_SKIP() << "another standard library";
  const std::clock_t usual = time_with(MakeNames(/*collide=*/false));
  EXPECT_LT(time_with(chosen), 10 * usual + CLOCKS_PER_SEC / 5);
}

TEST(ChosenNames, CostNoMoreAsPrefixes) {
  ExpectNoSlower([](const std::string& name) {
    const std::string key = name + "/";
    return EncodeTransaction({WriteRecords{.deletes = {key}}});
  });
}

TEST(ChosenNames, CostNoMoreAsAssets) {
  ExpectNoSlower([](const std::string& name) {
    return EncodeTransaction({OpenAsset{.account = name, .asset = name}});
  });
}

}  // namespace
}  // namespace tallyfold
