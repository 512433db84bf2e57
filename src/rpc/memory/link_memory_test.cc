#include "rpc/memory/link_memory.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

namespace tallyfold {
namespace {

// Known issue: Slow links or a peer's large reply can take a node past its bound
TEST(LinkMemory, AReadIsNotAdmittedBesideAMessageThatStillFillsTheRoom) {
  constexpr std::uint64_t kRoomBytes = 1 << 20;
  LinkMemory memory(kRoomBytes);
  const auto unsent = std::make_shared<const std::string>(kRoomBytes, 'x');
  memory.NoteDeparture(unsent);
  const std::shared_ptr<void> read = memory.AwaitRoomToRead(kRoomBytes, [] { return true; });
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(read == nullptr) << "admitted", "admitted");
}

}  // namespace
}  // namespace tallyfold
