#include "settlement/generated_index.h"

#include <gtest/gtest.h>

#include "settlement/prefix_pass.h"

namespace tallyfold {
namespace {

TEST(GeneratedIndex, APassHashesEachKeyTwiceAndThenKeepsNothing) {
  constexpr std::uint64_t kKeys = 20'000;
  constexpr std::size_t kLength = 12;
  std::uint64_t hashed = 0;
  PrefixPass<GeneratedIndex> pass([&] {
    return std::make_shared<GeneratedIndex>(kKeys, kLength, [&](ByteList& keys, std::uint64_t n) {
      keys.Add(std::to_string(n));
      ++hashed;
    });
  });
  for (int passes = 1; passes <= 2; ++passes) {
    std::weak_ptr<GeneratedIndex> kept;
    std::uint64_t found = 0;
    for (std::size_t number = 0; number >> kLength == 0; ++number) {
      const Prefix prefix = Prefix::Nth(number, kLength);
      const std::shared_ptr<GeneratedIndex> index = *pass.For(prefix);
      found += index->Find(prefix).size();
      kept = index;
    }
    EXPECT_EQ(found, kKeys);
    EXPECT_EQ(hashed, 2 * kKeys * passes);
    EXPECT_TRUE(kept.expired());
  }
}

TEST(PrefixPass, TriesAgainOnlyAfterAFullDisk) {
  for (const Code code : {Code::kDiskFull, Code::kInvalid}) {
    int attempts = 0;
    PrefixPass<int> pass([&]() -> Result<std::shared_ptr<int>> {
      if (++attempts == 1) return Status(code, "the first attempt fails");
      return std::make_shared<int>();
    });
    EXPECT_EQ(pass.For({}).status().code(), code);
    EXPECT_EQ(pass.For({}).ok(), code == Code::kDiskFull);
  }
}

}  // namespace
}  // namespace tallyfold
