#include "replica/voting/vote_log.h"

#include <fstream>
#include <random>
#include <sstream>

#include "base/check.h"
#include "disk/fault_disk.h"
#include "disk/files.h"
#include "disk/memory_disk.h"
#include "support/expect.h"

namespace tallyfold::replica {
namespace {

// Noise with `bits` of entropy in each byte.
std::string Noise(std::size_t size, int bits) {
  std::mt19937 random(size);
  std::string bytes(size, 0);
  for (char& byte : bytes) byte = static_cast<char>(random() % (1U << bits));
  return bytes;
}

VoteRecord VoteFor(std::uint64_t number, std::string_view transaction) {
  ByteList transactions;
  transactions.Add(transaction);
  VoteRecord record{Term{number}};
  record.voted[Version{number}] = {record.term, MakeBlock(Version{number}, {}, transactions)};
  return record;
}

// Every other block is long enough to be compressed.
VoteRecord VoteInTerm(std::uint64_t number) {
  return VoteFor(number, Noise(number % 2 == 0 ? 700 : 1400, 4));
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
    everything.blank = false;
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
    EXPECT_TRUE(promised_ == Term{0} || !record.blank);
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

TEST_F(VoteLogTest, AMissingLogIsBlank) {
  Reset(0);
  EXPECT_TRUE(Recover().blank);
  ASSERT_OK(Run(3));
  EXPECT_FALSE(Recover().blank);
}

TEST_F(VoteLogTest, NoFlippedBitLowersTheTermOrLosesAVote) {
  for (const std::uint64_t votes : {1, 3}) {
    Reset(0);
    ASSERT_OK(Run(votes));
    const std::string path = ListFiles(*base_, "/data")->front();
    const std::string whole = *ReadRawFile(*base_, path);
    for (std::size_t offset = 0; offset < whole.size(); offset += 61) {
      std::string bytes = whole;
      bytes[offset] ^= 1;
      ASSERT_OK(WriteRawFile(*base_, path, bytes));
      const VoteRecord record = Recover();
      ASSERT_FALSE(record.blank) << "byte " << offset;
      ASSERT_EQ(record.term, promised_) << "byte " << offset;
      ASSERT_EQ(record.voted.size(), votes) << "byte " << offset;
    }
  }
}

TEST_F(VoteLogTest, ARecordWithNoWholeCopyMakesItBlankThoughAnOlderGenerationIsWhole) {
  for (const std::uint64_t spoilt : {2, 3}) {
    Reset(0);
    VoteLog log(*disk_, "/data", {});
    ASSERT_OK(log.Replace(VoteInTerm(1)));
    ASSERT_OK(log.Replace(VoteInTerm(2)));
    ASSERT_OK(log.Append(VoteInTerm(3)));
    ASSERT_OK(log.Append(VoteInTerm(4)));
    const std::string path = ListFiles(*base_, "/data")->back();
    std::string bytes = *ReadRawFile(*base_, path);
    const std::string start = EncodeVoteRecord(VoteInTerm(spoilt)).substr(0, 100);
    for (std::uint64_t copy = 0; copy < kVoteRecordCopies; ++copy) bytes.at(bytes.find(start)) ^= 1;
    ASSERT_OK(WriteRawFile(*base_, path, bytes));
    EXPECT_TRUE(Recover().blank) << spoilt;
  }
}

// Both files are as those releases left them, so never remake them.
TEST_F(VoteLogTest, AnEarlierReleasesLogOpensWithNothingForgotten) {
  struct Saved {
    const char* name;
    std::size_t votes;
  };
  for (const auto [name, votes] : {Saved{"votes-0.1.0.log", 10}, Saved{"votes-0.2.0.log", 10}}) {
    Reset(0);
    std::ifstream file(JoinPath(TALLYFOLD_FIXTURES, name), std::ios::binary);
    const std::string bytes = (std::ostringstream() << file.rdbuf()).str();
    ASSERT_OK(CreateDirectories(*disk_, "/data/votes/1"));
    const std::string path = "/data/votes/1/00000000000000-00000000020000.log";
    ASSERT_OK(WriteRawFile(*disk_, path, bytes));
    const Hash ledger = Reader(std::string_view(bytes).substr(12)).ReadHash();

    VoteLog log(*disk_, "/data", ledger);
    const VoteRecord old = *log.Recover();
    EXPECT_FALSE(old.blank) << name;
    EXPECT_EQ(old.term, Term{1}) << name;
    EXPECT_EQ(old.voted.size(), votes) << name;

    // Its frames have no copies, and damage to one is still noticed.
    std::string flipped = bytes;
    flipped[bytes.size() / 2] ^= 1;
    ASSERT_OK(WriteRawFile(*disk_, path, flipped));
    EXPECT_TRUE(VoteLog(*disk_, "/data", ledger).Recover()->blank) << name;
    ASSERT_OK(WriteRawFile(*disk_, path, bytes));

    ASSERT_OK(log.Replace(old));
    ASSERT_OK(log.RemoveBelow(log.generation()));
    EXPECT_EQ(EncodeVoteRecord(*VoteLog(*disk_, "/data", ledger).Recover()), EncodeVoteRecord(old));
  }
}

TEST(VoteRecord, TheFirstFormatsLostIsBlankAndALaterFormatIsRefused) {
  using namespace std::string_view_literals;
  EXPECT_TRUE(DecodeVoteRecord("\0\1\0\0"sv)->blank);
  EXPECT_FALSE(DecodeVoteRecord("\0\0\0\0"sv)->blank);
  EXPECT_EQ(DecodeVoteRecord("\2\1\0\0"sv)->term, Term{2});
  EXPECT_EQ(DecodeVoteRecord("\0\3\7\0\0\0\0\0"sv)->term, Term{7});
  EXPECT_EQ(DecodeVoteRecord("\0\6\0\0\0\0"sv).status().code(), Code::kNewerFormat);
}

TEST(VoteRecord, TheSecondFormatHasPlainBlocks) {
  using namespace std::string_literals;
  const BlockPointer block = VoteInTerm(5).voted.begin()->second.block;
  std::string bytes = "\0\2\7\0\0\1\6"s;
  PutBlock(bytes, *block);
  const VoteRecord record = *DecodeVoteRecord(bytes + "\0\0"s);
  EXPECT_EQ(record.term, Term{7});
  EXPECT_EQ(record.voted.at(Version{5}).term, Term{6});
  EXPECT_EQ(record.voted.at(Version{5}).block->hash, block->hash);
}

TEST(VoteRecord, BlocksOfEverySizeReadBackAndThoseOfHexDigitsAreHalved) {
  constexpr std::size_t kMost = 4 << 20;
  for (const std::size_t size : std::vector<std::size_t>{0, 1000, 300'000, kMost - 200, kMost}) {
    for (const int bits : {4, 8}) {
      const VoteRecord record = VoteFor(1, Noise(size, bits));
      const std::string encoded = EncodeVoteRecord(record);
      EXPECT_LT(encoded.size(), size == 300'000 && bits == 4 ? size * 6 / 10 : size + 100);
      EXPECT_EQ(DecodeVoteRecord(encoded)->voted.at(Version{1}).block->hash,
                record.voted.at(Version{1}).block->hash);
      EXPECT_TRUE(HasCode(DecodeVoteRecord(encoded.substr(0, encoded.size() / 2)), Code::kCorrupt));
    }
  }
}

TEST_F(VoteLogTest, BlocksThatCompressToNothingStillCountTowardsATrim) {
  Reset(0);
  VoteLog log(*disk_, "/data", {});
  ASSERT_OK(log.Replace({}));
  ASSERT_OK(log.Append(VoteFor(1, std::string(1 << 20, 0))));
  EXPECT_GE(log.appended_bytes(), 1 << 20);
}

TEST_F(VoteLogTest, EitherCopyOfALargeRecordWillDo) {
  for (const int bits : {4, 8}) {
    Reset(0);
    ASSERT_OK(VoteLog(*disk_, "/data", {}).Replace(VoteFor(1, Noise(4'150'000, bits))));
    const std::string path = ListFiles(*base_, "/data")->back();
    const std::string whole = *ReadRawFile(*base_, path);
    for (const std::size_t quarter : {1, 3}) {
      std::string bytes = whole;
      bytes[bytes.size() / 4 * quarter] ^= 1;
      ASSERT_OK(WriteRawFile(*base_, path, bytes));
      const VoteRecord record = Recover();
      EXPECT_FALSE(record.blank);
      EXPECT_EQ(record.voted.size(), 1);
    }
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

TEST_F(VoteLogTest, ASectorThatCannotBeReadMakesItLost) {
  Reset(1);
  ASSERT_OK(Run(3));
  const std::string path = ListFiles(*base_, "/data")->back();
  disk_->Inject(BadSector(path, ReadRawFile(*base_, path)->size() - 1));
  EXPECT_TRUE(Recover().blank);
}

TEST_F(VoteLogTest, PromisesNothingOnceItsVolumeHasGone) {
  Reset(1);
  ASSERT_OK(Run(1));
  VoteLog log(*disk_, "/data", {});
  ASSERT_OK(log.Replace(*log.Recover()));
  ASSERT_OK(base_->Rename("/data", "/away"));
  ASSERT_OK(base_->CreateDirectory("/data"));
  EXPECT_TRUE(HasCode(log.Append(VoteInTerm(2)), Code::kIo));
  EXPECT_TRUE(HasCode(log.Replace(VoteInTerm(2)), Code::kIo));
  EXPECT_TRUE(base_->List("/data")->empty());
}

}  // namespace
}  // namespace tallyfold::replica
