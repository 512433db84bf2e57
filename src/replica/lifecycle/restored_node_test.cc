#include "replica/lifecycle/restored_node.h"

#include <gtest/gtest.h>

#include "disk/files.h"
#include "disk/memory_disk.h"
#include "engine/directory/restore_record.h"
#include "protocol/halt_record.h"
#include "replica/voting/permit.h"
#include "replica/voting/vote_log.h"
#include "support/expect.h"

namespace tallyfold::replica {
namespace {

constexpr const char* kData = "/data";

Committed At(std::uint64_t version) { return {.header = {.version = Version{version}}}; }

class RestoredNode : public testing::Test {
 protected:
  void SetUp() override { ASSERT_OK(CreateDirectories(*disk_, kData)); }

  void WriteLog(const VoteRecord& record) {
    VoteLog log(*disk_, kData, {});
    ASSERT_OK(log.Recover());
    ASSERT_OK(log.Replace(record));
  }
  VoteRecord ReadLog() { return *VoteLog(*disk_, kData, {}).Recover(); }

  CommitPoint Settle(const Restored& restored, bool go_back = false) {
    return *SettleRestoredNode(*disk_, kData, restored, go_back);
  }

  const std::unique_ptr<Disk> disk_ = NewMemoryDisk();
};

TEST_F(RestoredNode, ShortOfTheNewestBackupItIsBlankAndAwaitsThat) {
  ASSERT_OK(WritePermit(*disk_, kData, {Version{3}}));
  EXPECT_EQ(Settle({At(3).header, At(8)}), Version{8});
  EXPECT_TRUE(ReadLog().blank);
  EXPECT_EQ(ReadLog().committed->header, At(8).header);
  EXPECT_EQ(*ReadPermit(*disk_, kData), std::nullopt);
}

TEST_F(RestoredNode, ShortOfABackupWithNoManifestItTakesNoEarlierPermitUntilItGoesBack) {
  WriteLog({.term = Term{5}, .committed = At(2)});
  EXPECT_EQ(Settle({.header = At(3).header, .reached = Version{8}}), Version{8});
  EXPECT_TRUE(ReadLog().blank);
  EXPECT_TRUE(HasCode(WritePermit(*disk_, kData, {Version{7}}), Code::kDenied));
  EXPECT_OK(WritePermit(*disk_, kData, {Version{8}}));

  Settle({.header = At(3).header, .reached = Version{5}});
  EXPECT_TRUE(HasCode(WritePermit(*disk_, kData, {Version{7}}), Code::kDenied));
  Settle({At(3).header}, /*go_back=*/true);
  EXPECT_OK(WritePermit(*disk_, kData, {Version{3}}));
}

TEST_F(RestoredNode, ItsCommitPointFallsOnlyWhenItGoesBack) {
  WriteLog({.term = Term{5}, .committed = At(4)});
  ASSERT_OK(KeepCommitPoint(*disk_, kData, At(9)));
  EXPECT_EQ(Settle({At(3).header, At(8)}), Version{9});
  EXPECT_EQ(Settle({At(8).header}), Version{9});
  EXPECT_FALSE(ReadLog().blank);

  EXPECT_EQ(Settle({At(3).header}, /*go_back=*/true), std::nullopt);
  EXPECT_TRUE(ReadLog().blank);
  EXPECT_FALSE(ReadLog().committed);
  EXPECT_EQ(ReadLog().term, Term{5});
}

TEST_F(RestoredNode, OnlyARecordOfFormat1ThatANodeHasRunPastIsForgotten) {
  const auto forgets = [&](bool is_validator) {
    EXPECT_OK(ForgetOvertakenRestore(*disk_, {.directory = kData}, is_validator));
    return !ReadRestoreRecord(*disk_, kData).ok();
  };
  const auto write_format_1 = [&] {
    ASSERT_OK(WriteCheckedFile(*disk_, "/data/restore-in-progress", EncodeHeader({})));
  };
  write_format_1();
  EXPECT_FALSE(forgets(/*is_validator=*/false));
  ASSERT_OK(ReserveHaltRecord(*disk_, kData, 4));
  WriteLog({.blank = true});
  EXPECT_FALSE(forgets(/*is_validator=*/true));
  EXPECT_TRUE(forgets(/*is_validator=*/false));

  WriteLog({.term = Term{2}});
  write_format_1();
  EXPECT_TRUE(forgets(/*is_validator=*/true));
  ASSERT_OK(WriteRestoreRecord(*disk_, kData, {}, Version{3}));
  EXPECT_FALSE(forgets(/*is_validator=*/true));
}

}  // namespace
}  // namespace tallyfold::replica
