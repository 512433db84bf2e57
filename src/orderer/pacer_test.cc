#include "orderer/pacer.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "protocol/window.h"

namespace tallyfold::orderer {
namespace {

using namespace std::chrono_literals;

// Keeps the allowance full, on links of 1 MB/s unless said otherwise.
void Saturate(Pacer& pacer, Duration idle, Duration commit, Duration time_per_byte = 1us) {
  for (int block = 0; block < 200; ++block) {
    const std::size_t bytes = std::min(pacer.allowance_bytes(), kWindowBytes);
    const Duration crossing =
        std::max(idle, time_per_byte * static_cast<std::int64_t>(bytes) - commit);
    pacer.Note({bytes + pacer.block_bytes() / 2, crossing, crossing + commit});
  }
}

TEST(Pacer, KeepsThinLinksBusyWithAShortQueue) {
  Pacer pacer({});
  pacer.Note({1000, 100ms, 200ms});
  Saturate(pacer, 100ms, 100ms);
  EXPECT_NEAR(static_cast<double>(pacer.allowance_bytes()), 450'000, 50'000);
  EXPECT_TRUE(pacer.links_are_full());
}

TEST(Pacer, OpensAgainWhenTheLinksDo) {
  Pacer pacer({});
  pacer.Note({1000, 100ms, 200ms});
  Saturate(pacer, 100ms, 100ms);
  Saturate(pacer, 100ms, 100ms, 1ns);
  EXPECT_GE(pacer.allowance_bytes(), kWindowBytes);
  EXPECT_FALSE(pacer.links_are_full());
}

TEST(Pacer, SlowDisksGetTheLargestBlocks) {
  Pacer pacer({});
  Saturate(pacer, 1ms, 5s, 1ns);
  EXPECT_EQ(pacer.block_bytes(), kWindowBytes / 4);
}

TEST(Pacer, APathThatBecomesLongerIsNotTakenForAFullOne) {
  Pacer pacer({});
  Saturate(pacer, 1ms, 5ms, 1ns);
  Saturate(pacer, 600ms, 600ms, 1ns);
  EXPECT_GE(pacer.allowance_bytes(), kWindowBytes);
}

TEST(Pacer, OneStalledSmallBlockDoesNotLengthenTheQueue) {
  Pacer pacer({});
  pacer.Note({1000, 100ms, 200ms});
  Saturate(pacer, 100ms, 100ms);
  const std::size_t before = pacer.allowance_bytes();
  pacer.Note({1000, 1500ms, 1600ms});
  Saturate(pacer, 100ms, 100ms);
  EXPECT_LT(pacer.allowance_bytes(), before + before / 10);
}

}  // namespace
}  // namespace tallyfold::orderer
