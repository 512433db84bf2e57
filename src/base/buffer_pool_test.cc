#include "base/buffer_pool.h"

#include <gtest/gtest.h>
#include <sys/mman.h>

#include <algorithm>
#include <cstdint>
#include <cstdlib>
#include <random>
#include <vector>

#include "base/aligned_buffer.h"
#include "base/allocator.h"

namespace tallyfold {
namespace {

// Any system's page divides it, and the pool needs no real huge page.
constexpr std::size_t kHugeBytes = 256 << 10;

bool IsResident(char* page) {
  unsigned char answer = 0;
  EXPECT_EQ(mincore(page, 1, &answer), 0);
  return (answer & 1) != 0;
}

TEST(BufferPools, HoldOnlyTheWholeHugePagesThatFit) {
  BufferPool pool(3 * kHugeBytes - 1, kHugeBytes);
  EXPECT_EQ(pool.Take(2 * kHugeBytes + 1), nullptr);
  EXPECT_EQ(pool.Take(SIZE_MAX), nullptr);
  char* const all = pool.Take(2 * kHugeBytes);
  ASSERT_NE(all, nullptr);
  EXPECT_EQ(reinterpret_cast<std::uintptr_t>(all) % kHugeBytes, 0);
  EXPECT_EQ(pool.Take(1), nullptr);
  EXPECT_TRUE(pool.Owns(all + 2 * kHugeBytes - 1));
  EXPECT_FALSE(pool.Owns(all + 2 * kHugeBytes));
}

TEST(BufferPools, AreEmptyWhereHugePagesAreAbsentOrTooLarge) {
  for (const std::size_t huge_page_bytes : {std::size_t{0}, std::size_t{512} << 20}) {
    BufferPool pool(32 << 20, huge_page_bytes);
    EXPECT_EQ(pool.Take(kPageBytes), nullptr);
    EXPECT_FALSE(pool.Owns(nullptr));
    pool.Purge();
  }
}

TEST(BufferPools, NeitherReuseNorPurgeABufferThatIsHeld) {
  constexpr std::size_t kPoolBytes = 8 * kHugeBytes;
  BufferPool pool(kPoolBytes, kHugeBytes);
  std::mt19937_64 random(1);
  std::vector<std::pair<std::span<char>, char>> held;
  const auto give_back = [&](std::size_t index) {
    const auto [bytes, mark] = held[index];
    EXPECT_EQ(std::ranges::count(bytes, mark), bytes.size());
    pool.GiveBack(bytes.data(), bytes.size());
    held.erase(held.begin() + static_cast<std::ptrdiff_t>(index));
  };
  for (int step = 0; step < 500; ++step) {
    const std::size_t size = 1 + random() % (kHugeBytes >> (random() % 5));
    if (char* const bytes = pool.Take(size)) {
      EXPECT_EQ(reinterpret_cast<std::uintptr_t>(bytes) % kPageBytes, 0);
      held.emplace_back(std::span(bytes, size), static_cast<char>(1 + step % 127));
      std::ranges::fill(held.back().first, held.back().second);
    }
    if (!held.empty() && random() % 4 != 0) give_back(random() % held.size());
    pool.Purge();
  }
  while (!held.empty()) give_back(random() % held.size());
  EXPECT_NE(pool.Take(kPoolBytes), nullptr);
}

TEST(BufferPools, APurgeReleasesIdlePages) {
  BufferPool pool(2 * kHugeBytes, kHugeBytes);
  char* const kept = pool.Take(kPageBytes);
  char* const idle = pool.Take(2 * kHugeBytes - kPageBytes);
  std::fill_n(kept, 2 * kHugeBytes, 'x');
  pool.GiveBack(idle, 2 * kHugeBytes - kPageBytes);
  pool.Purge();
  EXPECT_EQ(kept[0], 'x');
  EXPECT_FALSE(IsResident(kept + kHugeBytes));
}

// The pool is the process's for good, so this runs in a process of its own.
void UseTheProcessPool() {
  const auto require = [](bool holds) { holds ? void() : std::_Exit(1); };
  const AlignedBuffer earlier(1 << 20);
  PoolIoBuffers(256 << 20);
  require(IoBufferPool() == nullptr);
  PoolIoBuffers(1 << 30);
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
  require(IoBufferPool() == nullptr);
#else
  require(IoBufferPool() != nullptr && !IoBufferPool()->Owns(earlier.data()));
  if (SystemHugePageBytes() == 0 || SystemHugePageBytes() > 32 << 20) return;
  AlignedBuffer whole(32 << 20);
  char* const start = whole.data();
  require(IoBufferPool()->Owns(start) && !IoBufferPool()->Owns(AlignedBuffer(1 << 20).data()));
  *start = 'x';
  whole = {};
  PurgeFreedPages();
  require(!IsResident(start) && AlignedBuffer(1 << 20).data() == start);
#endif
}

TEST(BufferPools, ServeAlignedBuffersWithinTheirShareUnlessASanitizerWatches) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  EXPECT_EXIT((UseTheProcessPool(), std::_Exit(0)), testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace tallyfold
