#include "settlement/rise_search.h"

#include <algorithm>
#include <random>
#include <vector>

#include "base/check.h"
#include "support/expect.h"

namespace tallyfold {
namespace {

constexpr std::uint64_t kNewest = 300;

// It stands still, creeps and leaps.
std::vector<std::uint64_t> RisingNumbers(std::mt19937_64& random) {
  std::vector<std::uint64_t> numbers{1};
  while (numbers.size() <= kNewest) {
    numbers.push_back(numbers.back() + (random() % 40 == 0 ? 5000 : random() % 3));
  }
  return numbers;
}

TEST(RiseSearch, NeedsOnlyTheVersionOfTheRiseAndTheOneBefore) {
  std::mt19937_64 random(1);
  for (int round = 0; round < 300; ++round) {
    const std::vector<std::uint64_t> numbers = RisingNumbers(random);
    const std::vector<VersionSpan> held{{Version{random() % 2 * 20}, Version{20 + random() % 80}},
                                        {Version{102 + random() % 50}, Version{kNewest}}};
    const std::uint64_t failing_from = random() % 2 * (random() % kNewest);
    const std::uint64_t failing_to = random() % kNewest;
    const Code code = std::array{Code::kUnavailable, Code::kCorrupt, Code::kPruned}[round % 3];
    const auto number_at = [&](Version version) -> Result<std::uint64_t> {
      const auto holds = [&](auto span) { return span.first <= version && version <= span.last; };
      if (std::ranges::none_of(held, holds)) return Error(Code::kPruned, "not held");
      if (Number(version) >= failing_from && Number(version) < failing_to) return Error(code, "no");
      return numbers[Number(version)];
    };
    for (const std::uint64_t wanted : numbers) {
      const auto truth = static_cast<Version>(std::ranges::find(numbers, wanted) - numbers.begin());
      const Result<Rise> rise = FindRise(wanted, {kNewest, numbers.back()}, held, number_at);
      ASSERT_OK(rise);
      const bool is_readable = number_at(truth).ok();
      ASSERT_EQ(rise->reached == truth, is_readable) << round << " " << wanted;
      ASSERT_EQ(rise->doubt.ok(),
                is_readable && (truth == Version{0} || number_at(Previous(truth)).ok()));
      if (number_at(truth).status().code() == Code::kUnavailable) {
        ASSERT_TRUE(HasCode(rise->doubt, Code::kUnavailable));
      }
    }
  }
}

TEST(RiseSearch, NamesTheGapThatHidesTheRise) {
  const std::vector<VersionSpan> held{{Version{0}, Version{9}}, {Version{20}, Version{30}}};
  const auto rise = FindRise(15, {30, 30}, held, [](Version version) { return Number(version); });
  EXPECT_TRUE(HasCode(rise->doubt, Code::kPruned));
  EXPECT_EQ(rise->doubt.message(), "this node lacks versions 10 to 19");
}

TEST(RiseSearch, StaysNearARecentBurst) {
  constexpr std::uint64_t kLast = 1'000'000;
  const std::vector<VersionSpan> held{{Version{0}, Version{kLast}}};
  const auto rise = FindRise(1, {kLast, 100'001}, held, [](Version version) -> std::uint64_t {
    EXPECT_GT(Number(version), kLast - 100);
    return Number(version) < kLast - 4 ? 0 : 100'000;
  });
  EXPECT_EQ(rise->reached, Version{kLast - 4});
}

}  // namespace
}  // namespace tallyfold
