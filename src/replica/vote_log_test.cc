#include "replica/vote_log.h"

#include "base/check.h"
#include "disk/fault_disk.h"
#include "disk/files.h"
#include "disk/memory_disk.h"
#include "support/expect.h"

namespace tallyfold::replica {
namespace {

VoteRecord VoteInTerm(std::uint64_t number) {
  ByteList transactions;
  transactions.Add(std::string(700, 'x'));
  VoteRecord record{Term{number}};
  record.voted[Version{number}] = {record.term, MakeBlock(Version{number}, {}, transactions)};
  return record;
}

class VoteLogTest : public testing::Test {
 protected:
  void Reset(std::uint64_t seed) {
    disk_.reset();
    base_ = NewMemoryDisk();
    disk_ = NewFaultDisk(*base_, *runtime_, {.seed = seed});
    promised_ = Term{0};
  }

  // As a validator would from its start, until the first error.
  Status Run(std::uint64_t votes) {
    VoteLog log(*disk_, "/data", {});
    TF_ASSIGN(VoteRecord everything, log.Recover());
    everything.lost = false;
    for (std::uint64_t i = 0; i < votes; ++i) {
      const VoteRecord vote = VoteInTerm(Number(everything.term) + 1);
      everything.Merge(vote);
      TF_TRY(i % 3 == 0 ? log.Replace(everything) : log.Append(vote));
      promised_ = everything.term;
      TF_TRY(log.RemoveBelow(log.generation()));
    }
    return {};
  }

  VoteRecord Recover() { return *VoteLog(*disk_, "/data", {}).Recover(); }

  void ExpectPromisesKeptAfterPowerCut() {
    if (!disk_->down()) disk_->CutPower();
    disk_->Restart();
    const VoteRecord record = Recover();
    EXPECT_GE(record.term, promised_);
    EXPECT_EQ(record.voted.size(), Number(record.term));
    EXPECT_TRUE(promised_ == Term{0} || !record.lost);
  }

  const std::unique_ptr<Runtime> runtime_ = NewRealRuntime();
  std::unique_ptr<Disk> base_;
  std::unique_ptr<FaultDisk> disk_;
  Term promised_{};
};

TEST_F(VoteLogTest, RecoveryLeavesOutTheVotesThatTheMarkerCovers) {
  Reset(1);
  ASSERT_OK(Run(9));
  const VoteRecord record = *VoteLog(*disk_, "/data", {}).Recover(Version{7});
  EXPECT_EQ(record.term, Term{9});
  ASSERT_EQ(record.voted.size(), 2);
  EXPECT_EQ(record.voted.begin()->first, Version{8});
}

TEST_F(VoteLogTest, Gap05_KeepsEveryPromiseThroughAPowerCutAtEveryIo) {
  Reset(0);
  ASSERT_OK(Run(7));
  for (std::uint64_t left = disk_->tally().changes * 8; left-- > 0;) {
    Reset(left);
    disk_->Inject({.kind = Fault::Kind::kPowerCut, .after = left / 8});
    ASSERT_FALSE(Run(7).ok());
    ExpectPromisesKeptAfterPowerCut();
  }
}

TEST_F(VoteLogTest, Gap19_NothingIsPromisedOnTopOfAFrameThatIsOnlyInCache) {
  Reset(0);
  ASSERT_OK(Run(7));
  for (std::uint64_t left = disk_->tally().changes * 8; left-- > 0;) {
    Reset(left);
    disk_->Inject(
        {.kind = left % 2 == 0 ? Fault::Kind::kFail : Fault::Kind::kKill, .after = left / 8});
    ASSERT_FALSE(Run(7).ok());
    if (disk_->down()) disk_->Restart();
    ASSERT_OK(Run(2));
    ExpectPromisesKeptAfterPowerCut();
  }
}

TEST_F(VoteLogTest, AMissingOrDamagedLogIsLost) {
  // The blocks hold 700 bytes each, so these fall in the first frame and in the second.
  for (const std::size_t skipped : {0, 1000}) {
    Reset(0);
    EXPECT_TRUE(Recover().lost);
    ASSERT_OK(Run(3));
    EXPECT_FALSE(Recover().lost);

    const std::string path = ListFiles(*base_, "/data")->front();
    std::string bytes = *ReadRawFile(*base_, path);
    bytes.at(bytes.find("xxxx", bytes.find("xxxx") + skipped)) ^= 1;
    ASSERT_OK(WriteRawFile(*base_, path, bytes));
    EXPECT_TRUE(Recover().lost) << skipped;
  }
}

TEST(VoteRecord, OnlyACommitTrimsItAndNothingFalls) {
  VoteRecord record = VoteInTerm(3);
  record.Merge(VoteInTerm(2));
  record.Commit({{.version = Version{2}}, "certificate"});
  record.Commit({{.version = Version{1}}, "older"});
  const VoteRecord decoded = *DecodeVoteRecord(EncodeVoteRecord(record));
  EXPECT_EQ(decoded.term, Term{3});
  EXPECT_EQ(decoded.committed->certificate, "certificate");
  ASSERT_EQ(decoded.voted.size(), 1);
  EXPECT_EQ(decoded.voted.begin()->first, Version{3});
}

}  // namespace
}  // namespace tallyfold::replica
