// A block that touches more buckets than fit, beside the same block with ample memory.

#include <deque>

#include "state/model_checks.h"
#include "stores/paged/paged_state.h"

namespace tallyfold {
namespace {

constexpr std::size_t kKeys = 220'000;

std::string KeyAt(std::size_t index) { return "a/" + std::to_string(index); }

// Changes, deletes and inserts, spread over the whole state.
TestBlock WideBlock(std::size_t round) {
  // A write only points at its key and its value.
  const std::string value = std::to_string(round);
  std::deque<std::string> keys;
  std::vector<Write> writes;
  for (std::size_t index = round; index < kKeys + kKeys / 4; index += 22) {
    writes.push_back({keys.emplace_back(KeyAt(index)), value});
    if (index % 7 == 0) writes.back().value.reset();
  }
  return BlockOf(writes);
}

TEST(WideBlocks, GiveTheSameRootsAndHistoryInLittleMemory) {
  KeyValues genesis;
  for (std::size_t index = 0; index < kKeys; ++index) genesis[KeyAt(index)] = "opening";
  std::vector<std::string> keys;
  for (std::size_t index = 0; index < kKeys + kKeys / 4; index += 501) keys.push_back(KeyAt(index));
  const std::vector<Hash> probes = HashesOf(keys);

  StateDriver ample({.open = OpenPagedState, .memory_bytes = 1 << 30});
  StateDriver small({.open = OpenPagedState, .memory_bytes = 32 << 20});
  ASSERT_OK(ample.Load(genesis));
  ASSERT_OK(small.Load(genesis));
  Hash root;
  for (std::size_t round = 1; round <= 3; ++round) {
    if (round == 3) {
      ASSERT_OK(small.state().MakeRoom(1 << 30));
    }
    const TestBlock block = WideBlock(round % 2);
    root = *ample.Apply(block);
    EXPECT_EQ(*small.Apply(block), root);
    const Version before{round - 1};
    EXPECT_EQ(*small.state().Get(before, probes), *ample.state().Get(before, probes));
    ASSERT_OK(ample.Commit(Version{round}));
    ASSERT_OK(small.Commit(Version{round}));
  }
  ASSERT_OK(small.Apply(WideBlock(2)));
  EXPECT_EQ(*small.Recover(), root);
  EXPECT_EQ(*small.state().Get(Version{3}, probes), *ample.state().Get(Version{3}, probes));
  EXPECT_EQ(*small.state().Verify(Version{3}), root);
}

}  // namespace
}  // namespace tallyfold
