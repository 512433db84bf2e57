#include "sealed/records/key_numbers.h"

#include "support/expect.h"

namespace tallyfold::sealed {
namespace {

TEST(KeyNumbersTest, KeysKeepTheirNumbersThoughMoreComeThanTheTableHolds) {
  constexpr std::size_t kCount = 70'000;
  const auto key = [](std::size_t number) { return number == 5 ? "" : std::to_string(number); };
  KeyNumbers numbers;
  for (std::size_t number = 0; number < kCount; ++number) {
    ASSERT_EQ(numbers.NumberOf(key(number)), number);
    ASSERT_EQ(numbers.NumberOf(key(number / 2)), number / 2);
  }
  for (std::size_t number = 0; number < kCount; ++number) {
    ASSERT_EQ(numbers.NumberOf(key(number)), number);
  }
}

}  // namespace
}  // namespace tallyfold::sealed
