#include "base/text.h"

#include "support/expect.h"

namespace tallyfold {
namespace {

TEST(Text, SizesTakeUnits) {
  EXPECT_EQ(*ParseSize("4096"), 4096U);
  EXPECT_EQ(*ParseSize("256MiB"), 256U << 20);
  EXPECT_EQ(*ParseSize("1.5 gb"), 1'500'000'000U);
  for (const char* text : {"", "MiB", "-1", "1.2.3GiB", "8 gigs", "99999999TiB"}) {
    EXPECT_TRUE(HasCode(ParseSize(text), Code::kInvalid)) << text;
  }
}

TEST(Text, DurationsTakeUnits) {
  EXPECT_EQ(*ParseDuration("1m250ms"), std::chrono::milliseconds(60'250));
  for (const char* text : {"", "5", "-1s", "inf"}) {
    EXPECT_TRUE(HasCode(ParseDuration(text), Code::kInvalid)) << text;
  }
}

TEST(Text, QuotedTextHasNoControlCharacters) {
  EXPECT_EQ(Quote("zoë\n\x1b[\""), R"("zoë\n\x1b[\"")");
}

TEST(Text, LongTextIsCutBetweenCharacters) {
  const std::string head(79, 'x');
  EXPECT_EQ(Quote(head + "ë and more"), '"' + head + "\"...");
}

}  // namespace
}  // namespace tallyfold
