#include "rpc/memory/link_memory.h"

#include <gtest/gtest.h>

namespace tallyfold {
namespace {

constexpr std::uint64_t kRoomBytes = 1 << 20;

bool Patient() { return true; }

TEST(LinkMemory, AReadIsNotAdmittedBesideAMessageThatStillFillsTheRoom) {
  LinkMemory memory(kRoomBytes);
  auto unsent = std::make_shared<const std::string>(kRoomBytes, 'x');
  memory.NoteDeparture(unsent);
  std::shared_ptr<void> arrival = memory.AdmitArrival(kRoomBytes / 4);
  bool shed_arrivals = false;
  memory.SetShed([&](bool arrivals_too) {
    unsent.reset();
    shed_arrivals = arrivals_too;
  });
  EXPECT_NE(memory.AwaitRoomToRead(kRoomBytes, Patient), nullptr);
  EXPECT_EQ(unsent, nullptr);
  EXPECT_TRUE(shed_arrivals);
}

TEST(LinkMemory, AReplyThatStillFillsTheRoomIsShedForABlock) {
  LinkMemory memory(kRoomBytes);
  const std::shared_ptr<void> reply = memory.AdmitReply(kRoomBytes / 2);
  ASSERT_NE(reply, nullptr);
  bool shed = false;
  memory.SetShed([&](bool) { shed = true; });
  memory.AwaitRoomToCommit(kRoomBytes, Patient);
  EXPECT_TRUE(shed);
}

TEST(LinkMemory, NothingIsShedForWorkThatFitsOrIsGivenUpOrIsForAPeer) {
  LinkMemory memory(kRoomBytes);
  memory.SetShed([](bool) { ADD_FAILURE(); });
  const auto unsent = std::make_shared<const std::string>(kRoomBytes / 4, 'x');
  memory.NoteDeparture(unsent);
  memory.AwaitRoomToCommit(kRoomBytes / 2, Patient);
  memory.AwaitRoomToCommit(kRoomBytes, [] { return false; });
  const std::shared_ptr<void> arrival = memory.AdmitArrival(kRoomBytes / 4);
  EXPECT_EQ(memory.AwaitRoomToSend(kRoomBytes / 2, [] { return false; }), nullptr);
}

}  // namespace
}  // namespace tallyfold
