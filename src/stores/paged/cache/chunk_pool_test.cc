#include "stores/paged/cache/chunk_pool.h"

#include <gtest/gtest.h>
#include <sys/mman.h>

#include <algorithm>
#include <cstdint>
#include <map>
#include <random>

#include "base/allocator.h"

namespace tallyfold::paged {
namespace {

constexpr std::size_t kChunkBytes = ChunkPool::kChunkBytes;

// A kernel wipes every page that a release touches. So a chunk must come back as zeros only if all
// of its page was free, which can be seen on a kernel with smaller pages too.
TEST(ChunkPool, ReleasesJustThePagesThatAreWhollyFree) {
  for (std::size_t page_bytes = SystemPageBytes(); page_bytes <= 256 << 10; page_bytes *= 4) {
    ChunkPool pool(1 << 30, page_bytes);
    const auto page_of = [&](const char* chunk) {
      return reinterpret_cast<std::uintptr_t>(chunk) / page_bytes;
    };
    std::vector<char*> chunks(192);  // Two regions, with nothing left over.
    for (char*& chunk : chunks) std::fill_n(chunk = pool.Allocate(kChunkBytes), kChunkBytes, 'x');
    std::ranges::shuffle(chunks, std::mt19937(page_bytes));
    const std::span<char*> kept = std::span(chunks).first(40);
    std::map<std::uintptr_t, bool> is_in_use;
    for (const char* chunk : kept) is_in_use[page_of(chunk)] = true;
    for (char* chunk : std::span(chunks).subspan(kept.size())) pool.Free(chunk, kChunkBytes);

    pool.ReleaseFree();

    for (const char* chunk : chunks) {
      const char expected = is_in_use[page_of(chunk)] ? 'x' : '\0';
      ASSERT_EQ(std::count(chunk, chunk + kChunkBytes, expected), kChunkBytes) << page_bytes;
    }
    for (char* chunk : kept) pool.Free(chunk, kChunkBytes);
  }
}

TEST(ChunkPool, GathersChunksWithTheirBytesIntoThoseThatItGaveOutFirst) {
  ChunkPool pool(1 << 30);
  std::vector<char*> given(384);  // Three regions.
  for (char*& chunk : given) chunk = pool.Allocate(kChunkBytes);
  std::vector<char*> chunks = given;
  std::ranges::shuffle(chunks, std::mt19937(1));
  for (; chunks.size() > 100; chunks.pop_back()) pool.Free(chunks.back(), kChunkBytes);
  std::vector<char**> pointers;
  for (char*& chunk : chunks) {
    std::fill_n(chunk, kChunkBytes, static_cast<char>(pointers.size() + 1));
    pointers.push_back(&chunk);
  }

  pool.Gather(pointers);
  pool.ReleaseFree();

  for (std::size_t i = 0; i < chunks.size(); ++i) {
    EXPECT_EQ(std::count(chunks[i], chunks[i] + kChunkBytes, static_cast<char>(i + 1)),
              kChunkBytes);
  }
  EXPECT_TRUE(std::ranges::is_permutation(chunks, std::span(given).first(100)));
  EXPECT_EQ(chunks.emplace_back(pool.Allocate(kChunkBytes)), given[100]);
  for (char* chunk : chunks) pool.Free(chunk, kChunkBytes);
}

// With huge pages to the end, the first chunk of each would make all of it resident.
TEST(ChunkPool, HasNoResidentPageBeyondItsChunksOnceItIsNearlyFull) {
  constexpr std::size_t kExpectedBytes = 24 << 20;
  ChunkPool pool(kExpectedBytes);
  std::vector<char*> chunks((22 << 20) / kChunkBytes + 1);
  for (char*& chunk : chunks) std::fill_n(chunk = pool.Allocate(kChunkBytes), kChunkBytes, 'x');

  char* const untouched = chunks.back() + (1 << 20);
  unsigned char is_resident = 1;
  ASSERT_EQ(mincore(untouched, 1, &is_resident), 0);
  EXPECT_EQ(is_resident % 2, 0);
  for (char* chunk : chunks) pool.Free(chunk, kChunkBytes);
}

}  // namespace
}  // namespace tallyfold::paged
