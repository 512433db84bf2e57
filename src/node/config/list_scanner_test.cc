#include "node/config/list_scanner.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <optional>
#include <random>
#include <sstream>
#include <vector>

#include "node/config/opening_lists.h"

namespace tallyfold {
namespace {

// Each has five entries.
const std::vector<std::string> kDocuments = {
    ("\xef\xbb\xbf[ 'opening' . \"accounts\" ] # it's\r\na = 1\r\n\"b.c = \\\"\" = '2' # \"\r\n"
     "[opening.records]\nr = \"\"\"\naGVs\\\n  bG8=\"\"\"\r\n'[x]' = ''\n[opening.clients]\nc=3"),
    ("note = '''\n[opening.accounts]\nfalse = 1\n'''''\nkeys = [ # "
     "]\n[\"opening\"],\n]\n[opening]\n"
     "accounts.a = 1\nclients . 'c#' = 3\naccounts.b = 2\nrecords.r = '''\naGk='''\nrecords.s = "
     "\"\"\n"),
    ("opening = { accounts = {a=1, \"b,}\" = 2 , c = '''\n3''' }, clients.c = 3, records = {}, "
     "clients.d = 4 } # ,\n"),
    "opening.accounts.a = 1\nopening.clients = { c = 3, d = 4, e = 5 }\nopening.accounts.b = 2\n"};

bool AddLists(const std::string& text, OpeningState& opening) {
  Result<TomlTable> file = TomlTable::Parse(text, "genesis.toml");
  if (!file.ok()) return false;
  TomlTable table = file->Table("opening");
  ReadOpeningLists(table, opening);
  return true;
}

// What the parser makes of the parts, once the entries that `choice` has a bit for are taken out.
std::optional<OpeningState> InParts(const std::string& text, unsigned choice, int& entries) {
  OpeningState opening;
  bool is_good = true;
  std::stringbuf input(text);
  const std::string rest = TakeListEntries(input, [&](const ListEntry& entry) {
    if ((choice >> entries++ & 1) == 0) return false;
    const std::string part = entry.is_inline
                                 ? fmt::format("opening.{} = {{{}}}", entry.list, entry.text)
                                 : fmt::format("[opening.{}]\n{}\n", entry.list, entry.text);
    is_good &= AddLists(part, opening);
    return true;
  });
  EXPECT_EQ(std::ranges::count(rest, '\n'), std::ranges::count(text, '\n'));
  return is_good && AddLists(rest, opening) ? std::optional(opening) : std::nullopt;
}

TEST(ListScanner, FindsEveryEntryHoweverItIsWritten) {
  for (const std::string& text : kDocuments) {
    OpeningState whole;
    ASSERT_TRUE(AddLists(text, whole)) << text;
    for (unsigned choice = 0; choice < 32; ++choice) {
      int entries = 0;
      ASSERT_EQ(InParts(text, choice, entries), whole) << text;
      ASSERT_EQ(entries, 5) << text;
    }
  }
}

TEST(ListScanner, ChangesTheMeaningOfNoDocument) {
  constexpr std::string_view kLetters = "\"'\\\n#,.={}[] a1";
  std::mt19937 random(1);
  int compared = 0;
  for (int round = 0; round < 4000; ++round) {
    std::string text = kDocuments[random() % kDocuments.size()];
    const std::size_t at = random() % text.size();
    const char letter = kLetters[random() % kLetters.size()];
    text.replace(at, round % 3, round % 4, letter);
    OpeningState whole;
    if (!AddLists(text, whole)) continue;
    int entries = 0;
    ASSERT_EQ(InParts(text, random(), entries), whole) << text;
    ++compared;
  }
  EXPECT_GT(compared, 500);
}

}  // namespace
}  // namespace tallyfold
