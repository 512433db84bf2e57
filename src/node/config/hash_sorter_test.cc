#include "node/config/hash_sorter.h"

#include <gmock/gmock.h>

#include <map>

#include "merkle/sha256.h"

namespace tallyfold {
namespace {

class HashSorterTest : public testing::Test {
 protected:
  static void Add(HashSorter& sorter, const std::string& key, const std::string& value) {
    EntryList entries;
    entries.Add(Sha256(key), key, value);
    ASSERT_TRUE(sorter.Add(entries).ok());
  }

  const std::unique_ptr<Runtime> runtime_ = NewRealRuntime();
  WorkerPool workers_{*runtime_, "sort", 3};
};

TEST_F(HashSorterTest, GivesEveryKeyOnceInOrderAfterOneTwoAndThreeDeals) {
  const auto value_of = [](std::size_t i) {
    return std::string(i % 500 == 0 ? 70'000 : i % 300, 'v');
  };
  std::map<Hash, std::size_t> order;
  for (std::size_t i = 0; i < 5000; ++i) order[Sha256(std::to_string(i))] = i;
  for (const std::size_t length : {4, 11, 17}) {
    HashSorter sorter(length, {});
    workers_.ForEach(order.size(),
                     [&](std::size_t i) { Add(sorter, std::to_string(i), value_of(i)); });
    ASSERT_TRUE(sorter.Finish(workers_).ok());
    auto next = order.begin();
    for (std::size_t index = 0; index >> length == 0; ++index) {
      const Prefix prefix = Prefix::Nth(index, length);
      EntryList expected;
      for (; next != order.end() && prefix.Contains(next->first); ++next) {
        expected.Add(next->first, std::to_string(next->second), value_of(next->second));
      }
      ASSERT_EQ(*sorter.Read(prefix), expected);
    }
    EXPECT_EQ(next, order.end());
  }
}

TEST_F(HashSorterTest, NamesARepeatedKey) {
  HashSorter sorter(10, {});
  for (const char* key : {"a", "b", "c", "b"}) Add(sorter, key, "");
  ASSERT_TRUE(sorter.Finish(workers_).ok());
  EXPECT_THAT(sorter.Read(Prefix::Of(Sha256("b"), 10)).status().message(),
              testing::HasSubstr("\"b\" is listed twice"));
}

}  // namespace
}  // namespace tallyfold
