#include "settlement/block_file.h"

#include <gmock/gmock.h>

#include <array>
#include <sstream>

#include "base/check.h"
#include "settlement/transaction.h"
#include "support/expect.h"

namespace tallyfold {
namespace {

Result<std::vector<ByteList>> ReadAll(const std::string& text) {
  std::istringstream input(text);
  BlockFileReader reader(input);
  std::vector<ByteList> blocks;
  while (true) {
    TF_ASSIGN(std::optional<ByteList> block, reader.Next());
    if (!block) return blocks;
    blocks.push_back(*std::move(block));
  }
}

std::string BlockOf(const std::string& transactions) {
  return R"({"txns":[)" + transactions + "]}";
}

std::string Repeat(const std::string& item, std::size_t count) {
  std::string list = item;
  for (std::size_t i = 1; i < count; ++i) list.append(",").append(item);
  return list;
}

std::string PutOf(std::size_t value_bytes) {
  return fmt::format(R"({{"key":"k","value":"{}"}})", ToBase64(std::string(value_bytes, 'v')));
}

std::string WriteOf(const std::string& puts) { return R"({"write":{"puts":[)" + puts + "]}}"; }

void ExpectRefused(const std::string& line, const std::string& cause) {
  const Status status = ReadAll(BlockOf("") + "\n\n" + line + "\n").status();
  EXPECT_EQ(status.code(), Code::kInvalid) << cause;
  EXPECT_THAT(status.message(), testing::StartsWith("line 3: "));
  EXPECT_THAT(status.message(), testing::HasSubstr(cause));
}

TEST(BlockFile, IntegersAreExactAsNumbersAndAsStrings) {
  const std::string expected = EncodeTransaction({.operation = OpenAccount{"zoë", ~0ULL - 1}});
  for (const std::string balance : {"18446744073709551614", "\"18446744073709551614\""}) {
    const auto blocks =
        ReadAll(BlockOf(R"({"open":{"account":"zo\u00eb","balance":)" + balance + "}}"));
    ASSERT_OK(blocks);
    EXPECT_EQ((*blocks)[0][0], expected);
  }
}

TEST(BlockFile, FilesAsPeopleSaveThemGiveTheSameBlocks) {
  const std::string line = BlockOf(R"({"write":{"deletes":["k"]},"client":"c","sequence":1})");
  const std::vector<ByteList> clean = *ReadAll(line + "\n" + BlockOf("") + "\n");
  ASSERT_EQ(clean.size(), 2U);
  EXPECT_EQ(*ReadAll("\xef\xbb\xbf" + line + "\r\n\r\n \t\n" + BlockOf("")), clean);
}

TEST(BlockFile, LinesOfEveryLengthAroundTheReadBufferAreWhole) {
  for (std::size_t length = 16380; length < 16390; ++length) {
    std::string line = BlockOf("");
    line.insert(1, length - line.size(), ' ');
    EXPECT_EQ(ReadAll(fmt::format("{0}\n{0}", line))->size(), 2U) << length;
  }
}

TEST(BlockFile, MalformedLinesAreNamedWithTheCause) {
  ExpectRefused(R"({"txns":[)", "JSON");
  ExpectRefused("// payroll", "\"// payroll\" is not");
  ExpectRefused(BlockOf("") + "\r" + BlockOf(""), "line feed");
  ExpectRefused("[]", "must be an object");
  ExpectRefused("{}", "\"txns\" is missing");
  ExpectRefused(R"({"txns":[],"note":1})", "unknown field \"note\"");
  ExpectRefused(R"({"txns":[],"txns":[]})", "twice");
  ExpectRefused(BlockOf("{}"), "exactly one");
  ExpectRefused(BlockOf(R"({"write":{},"client":"c"})"), "\"sequence\" is missing");
  ExpectRefused(BlockOf(R"({"write":{}},{"write":{"deletes":[""]}})"),
                "transaction 2: \"key\" is empty");
  ExpectRefused(BlockOf(R"({"write":{"puts":[{"key":"k","value":"?"}]}})"), "base64");
  ExpectRefused(BlockOf("{\"open\":{\"account\":\"\xe9\",\"balance\":1}}"), "UTF-8");
  for (const std::string number : {"-1", "1.0", "1e3", "\"\"", "\"+1\"", "\"1 \"", "null",
                                   "18446744073709551616", "\"18446744073709551616\""}) {
    ExpectRefused(BlockOf(R"({"open":{"account":"a","balance":)" + number + "}}"), "number");
  }
}

TEST(BlockFile, ALongLineIsCutOnlyBetweenTransactions) {
  const std::string awkward = R"({"write":{"deletes":["]}},\"{[,\\","]},"]}})";
  const ByteList one = ReadAll(BlockOf(awkward))->front();
  const auto blocks = ReadAll("\xef\xbb\xbf" + BlockOf(Repeat(awkward, 60'000)) + "\r\n" +
                              BlockOf(Repeat(awkward, 30'000)));
  ASSERT_OK(blocks);
  ASSERT_EQ(blocks->size(), 2U);
  EXPECT_EQ(blocks->front().size(), 60'000U);
  EXPECT_EQ(blocks->back().size(), 30'000U);
  for (std::size_t i = 0; i < 60'000; ++i) ASSERT_EQ(blocks->front()[i], one[0]);
}

TEST(BlockFile, CuttingALineHidesNoMistake) {
  const std::string write = WriteOf("");
  const std::string gap(1 << 20, ' ');
  EXPECT_EQ(ReadAll(BlockOf(write + gap + "," + gap + write))->front().size(), 2U);
  ExpectRefused(BlockOf(write + gap + ","), "JSON");
  ExpectRefused(BlockOf(gap + "," + write), "JSON");
  ExpectRefused(BlockOf(write + gap + "," + gap + "," + write), "JSON");
  ExpectRefused(R"({"txns":[)" + Repeat(write, 50'000), "JSON");
  ExpectRefused(R"({"txns":[)" + Repeat(write, 50'000) + R"(],"txns":[]})", "twice");
  ExpectRefused(BlockOf(Repeat(write, 50'000) + ",{}"), "transaction 50001: ");
}

TEST(BlockFile, AnotherEncodingIsNamedAsTheCause) {
  std::string wide;
  for (const char letter : BlockOf("")) wide.append({letter, '\0'});
  ExpectRefused(wide, "not UTF-8");
  ExpectRefused("\xff\xfe" + wide, "not UTF-8");
  // In Shift JIS, the second byte of this letter is a backslash.
  ExpectRefused(BlockOf("{\"open\":{\"account\":\"\x95\x5c\",\"balance\":1}}"), "not UTF-8");
}

// Gives its opening, and then one piece of text for ever.
class EndlessLine : public std::streambuf {
 public:
  EndlessLine(std::string opening, const std::string& piece) : text_(std::move(opening)) {
    while (pieces_.size() < 65'536) pieces_ += piece;
    setg(text_.data(), text_.data(), text_.data() + text_.size());
  }
  std::size_t given_bytes() const { return given_bytes_; }

 private:
  int_type underflow() override {
    given_bytes_ += pieces_.size();
    setg(pieces_.data(), pieces_.data(), pieces_.data() + pieces_.size());
    return traits_type::to_int_type(pieces_.front());
  }

  std::string text_;
  std::string pieces_;
  std::size_t given_bytes_ = 0;
};

TEST(BlockFile, AnEndlessLineIsRefusedEarly) {
  const std::string puts = R"({"txns":[{"write":{"puts":[)";
  const std::vector<std::array<std::string, 3>> cases = {
      {"", std::string(1, '\0'), "UTF-8"},
      {"", "y", "JSON"},
      {"", "[", "JSON"},
      {"", " ", "16 MiB"},
      {"", BlockOf(""), "JSON"},
      {R"({"txns":[)", WriteOf("") + ",", "100,000"},
      {R"({"txns":[{"open":{"balance":)", "9", "JSON"},
      {puts + R"({"value":")", "A", "4 MiB"},
      {puts + R"({"key":")", R"(\u0041)", "4 MiB"},
      {puts, PutOf(1) + ",", "keys"},
      {puts, PutOf(30'000) + ",", "16 MiB"}};
  for (const auto& [opening, piece, cause] : cases) {
    EndlessLine line(opening, piece);
    std::istream input(&line);
    const Status status = BlockFileReader(input).Next().status();
    EXPECT_THAT(status.message(), testing::HasSubstr(cause)) << piece.substr(0, 20);
    EXPECT_LT(line.given_bytes(), 40U << 20) << piece.substr(0, 20);
  }
}

TEST(BlockFile, ATransactionOfManyKeysWithSpacesAndEscapesIsRead) {
  EXPECT_OK(ReadAll(BlockOf(WriteOf(Repeat(R"( { "key": "\u0001\"", "value": "" })", 200'000)))));
}

TEST(BlockFile, EachLimitIsExact) {
  const auto named = [](std::size_t bytes) {
    return BlockOf(R"({"write":{"deletes":[")" + std::string(bytes, 'k') + "\"]}}");
  };
  EXPECT_OK(ReadAll(named(4096)));
  ExpectRefused(named(4097), "4 KiB");
  EXPECT_OK(ReadAll(BlockOf(WriteOf(PutOf(4 << 20)))));
  ExpectRefused(BlockOf(WriteOf(PutOf((4 << 20) + 1))), "4 MiB");
  const std::string largest = WriteOf(Repeat(PutOf((4 << 20) - 1), 4));
  ExpectRefused(BlockOf(WriteOf(Repeat(PutOf((4 << 20) - 1), 4) + "," + PutOf(0))), "16 MiB");
  EXPECT_OK(ReadAll(BlockOf(Repeat(largest, 4))));
  ExpectRefused(BlockOf(Repeat(largest, 4) + "," + WriteOf(PutOf(0))), "64 MiB");
  EXPECT_OK(ReadAll(BlockOf(Repeat(WriteOf(""), 100'000))));
  ExpectRefused(BlockOf(Repeat(WriteOf(""), 100'001)), "100,000");
}

}  // namespace
}  // namespace tallyfold
