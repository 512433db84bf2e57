#include "stores/paged/cache/slot_store.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>
#include <span>

namespace tallyfold::paged {
namespace {

// The memory that the pool expects, which says whether it has chunks of its own.
class SlotStoreTest : public testing::TestWithParam<std::size_t> {};
INSTANTIATE_TEST_SUITE_P(Pools, SlotStoreTest, testing::Values(0, 1 << 30));

TEST_P(SlotStoreTest, RecordsKeepTheirBytesAsOthersComeAndGoAndLeaveNoHoles) {
  struct Record {
    SlotStore::Link link = 0;
    std::size_t size_bytes = 0;
  };
  ChunkPool pool(GetParam());
  SlotStore store(pool);
  std::vector<Record> records(3000);
  const auto bytes_of = [&](const Record& one) {
    return std::span(store.At(one.link), one.size_bytes);
  };
  const auto remove = [&](std::size_t owner) {
    const Record record = std::exchange(records[owner], {});
    if (record.link == 0) return;
    ASSERT_EQ(std::ranges::count(bytes_of(record), static_cast<char>(owner)), record.size_bytes);
    if (const auto moved = store.Remove(record.link)) records[*moved].link = record.link;
  };

  std::mt19937_64 random(1);
  for (int i = 0; i < 30'000; ++i) {
    const std::size_t owner = random() % records.size();
    ASSERT_NO_FATAL_FAILURE(remove(owner));
    if (i % 1000 == 0) store.Gather();
    const std::size_t most_bytes = 2 << random() % 15;
    const std::size_t size_bytes = 1 + random() % most_bytes;
    records[owner] = {store.Add(owner, size_bytes), size_bytes};
    ASSERT_TRUE(SlotStore::Suits(records[owner].link, size_bytes));
    std::ranges::fill(bytes_of(records[owner]), static_cast<char>(owner));
  }

  std::size_t live_bytes = 0;
  for (const Record& record : records) live_bytes += record.size_bytes;
  EXPECT_GE(store.memory_bytes(), live_bytes);
  EXPECT_LT(store.memory_bytes(), live_bytes / 10 * 11);
  for (std::size_t owner = 0; owner < records.size(); ++owner) remove(owner);
  EXPECT_EQ(store.memory_bytes(), 0);
}

}  // namespace
}  // namespace tallyfold::paged
