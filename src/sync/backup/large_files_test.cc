#include "sync/backup/large_files.h"

#include <gtest/gtest.h>

namespace tallyfold::backup {
namespace {

TEST(LargeFiles, OneLargeVersionSlowsNoCommandThatHasAmpleMemory) {
  constexpr std::uint64_t kRoomBytes = ReplyRoom::kCopies * (24 << 20);
  BackupContext context;
  EXPECT_FALSE(NeedsEagerPurging(context, kRoomBytes));
  context.room = ReplyRoom(std::uint64_t{2} << 30);
  EXPECT_FALSE(NeedsEagerPurging(context, kRoomBytes));
  context.room = ReplyRoom(256 << 20);
  EXPECT_TRUE(NeedsEagerPurging(context, kRoomBytes));
  EXPECT_FALSE(NeedsEagerPurging(context, 0));
}

}  // namespace
}  // namespace tallyfold::backup
