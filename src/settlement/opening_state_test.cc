#include "settlement/opening_state.h"

#include <algorithm>

#include "merkle/sha256.h"
#include "settlement/state_keys.h"
#include "support/expect.h"

namespace tallyfold {
namespace {

TEST(OpeningState, PrefixesOfAnyLengthCoverEveryKeyOnceInOrder) {
  const OpeningState opening{.accounts = {{"alice", 7}},
                             .records = {{"empty", ""}},
                             .generated_accounts = 3000,
                             .generated_balance = 9,
                             .generated_records = 200,
                             .generated_record_bytes = 13};
  std::map<Hash, std::pair<std::string, std::string>> sorted;
  const auto expect = [&](const std::string& key, const std::string& value) {
    sorted[Sha256(key)] = {key, value};
  };
  expect("m/ledger", "test");
  expect("a/alice", EncodeNumber(7));
  expect("r/empty", "\x01");
  for (int i = 0; i < 3000; ++i) expect("a/" + GeneratedName(i), EncodeNumber(9));
  for (int i = 0; i < 200; ++i) expect("r/" + GeneratedName(i), "\x01" + GeneratedValue(i, 13));

  const GenesisState genesis = *MakeGenesisState("test", opening);
  for (const std::size_t length : {4, 8, 11}) {
    for (std::uint64_t index = 0; index < (1U << length); ++index) {
      const Prefix prefix = Prefix::Nth(index, length);
      EntryList expected;
      for (auto at = sorted.lower_bound(prefix.bits);
           at != sorted.end() && prefix.Contains(at->first); ++at) {
        expected.Add(at->first, at->second.first, at->second.second);
      }
      ASSERT_EQ(*genesis.read(prefix), expected);
    }
  }
}

TEST(OpeningState, ANameCannotBeBothListedAndGenerated) {
  OpeningState opening{.accounts = {{GeneratedName(5), 1}}, .generated_accounts = 5};
  EXPECT_OK(MakeGenesisState("test", opening));
  opening.generated_accounts = 6;
  EXPECT_TRUE(HasCode(MakeGenesisState("test", opening), Code::kInvalid));
}

}  // namespace
}  // namespace tallyfold
