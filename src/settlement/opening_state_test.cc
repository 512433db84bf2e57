#include "settlement/opening_state.h"

#include <algorithm>
#include <set>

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

TEST(OpeningState, NamesOfHexDigitsAreDistinctAndGiveTheirIndexBack) {
  for (const std::size_t digits : {16, 17, 40, 64, 256}) {
    const GeneratedNames names{digits};
    std::set<std::string> seen;
    for (const std::uint64_t index : {0UL, 1UL, 2UL, 77UL, kMaxGenerated - 1}) {
      std::string name = names(index);
      EXPECT_EQ(name.size(), digits);
      EXPECT_EQ(name.find_first_not_of("0123456789abcdef"), std::string::npos);
      EXPECT_TRUE(seen.insert(name).second);
      EXPECT_EQ(names.IndexOf(name), index);
      name.back() = name.back() == '0' ? '1' : '0';
      EXPECT_EQ(names.IndexOf(name), std::nullopt);
    }
    EXPECT_EQ(names.IndexOf(""), std::nullopt);
  }
  // The first output of SplitMix64 from a seed of zero.
  EXPECT_EQ(GeneratedNames{16}(0), "e220a8397b1dcdaf");
}

TEST(OpeningState, GeneratedIbansHaveTheirCheckDigitsAndGiveTheirIndexBack) {
  const GeneratedNames names{.prefix = "bank/", .ibans = true};
  for (const std::uint64_t index : {0UL, 1UL, 77UL, kMaxGenerated - 1}) {
    std::string name = names(index);
    ASSERT_EQ(name.size(), 27U);
    ASSERT_TRUE(name.starts_with("bank/DE"));
    int remainder = 0;
    for (const char digit : name.substr(9) + "1314" + name.substr(7, 2)) {
      remainder = (remainder * 10 + digit - '0') % 97;
    }
    EXPECT_EQ(remainder, 1) << name;
    EXPECT_EQ(names.IndexOf(name), index);
    name[10] ^= 1;
    EXPECT_EQ(names.IndexOf(name), std::nullopt);
  }
}

TEST(OpeningState, NamesOfHexDigitsComeWithScatteredBalances) {
  OpeningState opening{.generated_accounts = 500, .generated_names = {64}};
  const EntryList entries = *MakeGenesisState("test", opening)->read(Prefix());
  std::set<std::uint64_t> balances;
  for (std::size_t i = 0; i < entries.size(); ++i) {
    if (entries.keys[i] == kLedgerKey) continue;
    const std::uint64_t balance = **DecodeNumber(Value(entries.values[i]));
    EXPECT_EQ(balance, opening.GeneratedBalance(
                           opening.generated_names.IndexOf(entries.keys[i].substr(2)).value()));
    EXPECT_GT(balance, opening.generated_balance / 2);
    balances.insert(balance);
  }
  EXPECT_EQ(balances.size(), 500U);

  opening.accounts[opening.generated_names(499)] = 1;
  EXPECT_TRUE(HasCode(MakeGenesisState("test", opening), Code::kInvalid));
  EXPECT_TRUE(HasCode(MakeGenesisState("test", {.generated_names = {15}}), Code::kInvalid));
}

}  // namespace
}  // namespace tallyfold
