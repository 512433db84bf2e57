#include "merkle/accumulator.h"

#include <map>

#include "base/check.h"
#include "merkle/ledger_leaves.h"
#include "support/expect.h"
#include "support/history.h"

namespace tallyfold {
namespace {

// An accumulator that keeps every node, as a store would.
class AccumulatorTest : public testing::Test {
 protected:
  void Grow(std::size_t count, WorkerPool* workers = nullptr) {
    for (std::size_t i = 0; i < count; ++i) {
      leaves_.push_back(AccumulatorLeafHash(std::to_string(leaves_.size())));
    }
    const CompletedNodes completed = frontier_.Append(std::span(leaves_).last(count), workers);
    for (std::uint32_t level = 0; level < completed.levels.size(); ++level) {
      std::uint64_t index = completed.levels[level].first_index;
      for (const Hash& hash : completed.levels[level].hashes) {
        ASSERT_TRUE(nodes_.emplace(AccumulatorNode{level, index++}, hash).second);
      }
    }
  }

  TreeHead Head(std::size_t size) const {
    return {size, ModelAccumulatorRoot({leaves_.begin(), leaves_.begin() + size})};
  }

  std::vector<Hash> leaves_;
  Frontier frontier_;
  std::map<AccumulatorNode, Hash> nodes_;
  const NodeSource source_ = [this](AccumulatorNode node) { return nodes_.at(node); };
};

// The proof with one hash changed, with one too many and with one too few.
std::vector<std::vector<Hash>> Alterations(const std::vector<Hash>& proof) {
  std::vector<std::vector<Hash>> altered(proof.size() + 1, proof);
  for (std::size_t i = 0; i < proof.size(); ++i) altered[i][i].bytes[0] ^= 1;
  altered.back().emplace_back();
  if (!proof.empty()) altered.emplace_back(proof.begin(), proof.end() - 1);
  return altered;
}

TEST_F(AccumulatorTest, OneProofPlacesAnyTwoLeaves) {
  constexpr std::uint64_t kSize = 21;
  Grow(kSize);
  for (std::uint64_t right = 1; right < kSize; ++right) {
    for (std::uint64_t left = 0; left < right; ++left) {
      std::vector<Hash> between;
      for (const auto& gap :
           {SubtreesOf(0, left), SubtreesOf(left + 1, right), SubtreesOf(right + 1, kSize)}) {
        for (const AccumulatorNode node : gap) between.push_back(nodes_.at(node));
      }
      std::vector<PlacedLeaf> placed = {{left, leaves_[left]}, {right, leaves_[right]}};
      EXPECT_OK(VerifyLeaves(Head(kSize), placed, between));
      for (const std::vector<Hash>& altered : Alterations(between)) {
        EXPECT_FALSE(VerifyLeaves(Head(kSize), placed, altered).ok());
      }
      placed.push_back(placed.back());
      EXPECT_FALSE(VerifyLeaves(Head(kSize), placed, between).ok());
    }
  }
}

TEST_F(AccumulatorTest, BatchesOfAnySizeMatchTheModel) {
  for (std::size_t step = 0; step < 100; ++step) {
    Grow(step * 7 % 37);
    ASSERT_EQ(frontier_.Root(), ModelAccumulatorRoot(leaves_));
    ASSERT_EQ(*FrontierAt(leaves_.size(), source_), frontier_);
  }
  EXPECT_EQ(AccumulatorRoot(leaves_), frontier_.Root());
}

TEST_F(AccumulatorTest, OneProofGivesThoseOfTheLeavesBeforeIt) {
  Grow(21);
  for (std::uint64_t size = 1; size <= leaves_.size(); ++size) {
    for (std::uint64_t last = 0; last < size; ++last) {
      const std::vector<Hash> last_proof = *ProveInclusion(last, size, source_);
      std::vector<std::uint64_t> indexes;
      std::vector<std::vector<Hash>> expected;
      for (std::uint64_t first = last + 1; first-- > 0;) {
        indexes.push_back(first);
        expected.push_back(*ProveInclusion(first, size, source_));
        const Frontier start = *FrontierAt(first, source_);
        const ProvedLeaves run{start, std::span(leaves_).subspan(first, indexes.size()),
                               last_proof};
        ASSERT_EQ(*ProveFromLastLeaf(run, indexes, size), expected) << first << " to " << last;
      }
    }
  }
}

TEST_F(AccumulatorTest, AProofExtendsToAnyLaterTreeByThatOfTheNextLeaf) {
  Grow(34);
  for (std::size_t size = 2; size <= 34; ++size) {
    for (std::size_t older = 1; older < size; ++older) {
      const std::vector<Hash> next = *ProveInclusion(older, size, source_);
      for (std::size_t index = 0; index < older; ++index) {
        ASSERT_EQ(*ExtendInclusion(index, *ProveInclusion(index, older, source_),
                                   {older, leaves_[older], next}, size),
                  *ProveInclusion(index, size, source_));
      }
    }
  }
}

TEST_F(AccumulatorTest, AnEmptyTreeHasOnlyOneRoot) {
  Grow(1);
  const TreeHead wrong{0, leaves_[0]};
  EXPECT_OK(VerifyConsistency(Head(0), Head(0), {}));
  EXPECT_TRUE(HasCode(VerifyConsistency(wrong, wrong, {}), Code::kCorrupt));
  EXPECT_TRUE(HasCode(VerifyConsistency(Head(0), wrong, {}), Code::kCorrupt));
  EXPECT_TRUE(HasCode(VerifyConsistency(wrong, Head(1), {}), Code::kCorrupt));
}

TEST_F(AccumulatorTest, LargeBatchesOnWorkersMatchTheModel) {
  const auto runtime = NewRealRuntime();
  WorkerPool workers(*runtime, "test", 4);
  for (const std::size_t count : {20'001, 9'000}) Grow(count, &workers);
  EXPECT_EQ(frontier_.Root(), ModelAccumulatorRoot(leaves_));
}

TEST_F(AccumulatorTest, EveryInclusionProofPassesAndNoAlteredOneDoes) {
  Grow(40);
  for (std::size_t size = 0; size <= 40; ++size) {
    const TreeHead head = Head(size);
    EXPECT_TRUE(HasCode(ProveInclusion(size, size, source_), Code::kInvalid));
    for (std::size_t index = 0; index < size; ++index) {
      const std::vector<Hash> proof = *ProveInclusion(index, size, source_);
      ASSERT_OK(VerifyInclusion(head, index, leaves_[index], proof));
      ASSERT_FALSE(VerifyInclusion(head, index + 1, leaves_[index], proof).ok());
      ASSERT_FALSE(VerifyInclusion(head, index, Hash{}, proof).ok());
      for (const std::vector<Hash>& altered : Alterations(proof)) {
        ASSERT_FALSE(VerifyInclusion(head, index, leaves_[index], altered).ok());
      }
    }
  }
}

TEST_F(AccumulatorTest, EveryConsistencyProofPassesAndNoAlteredOneDoes) {
  Grow(40);
  for (std::size_t size = 0; size <= 40; ++size) {
    const TreeHead newer = Head(size);
    EXPECT_TRUE(HasCode(ProveConsistency(size + 1, size, source_), Code::kInvalid));
    for (std::size_t old_size = 0; old_size <= size; ++old_size) {
      const TreeHead older = Head(old_size);
      const std::vector<Hash> proof = *ProveConsistency(old_size, size, source_);
      ASSERT_OK(VerifyConsistency(older, newer, proof));
      ASSERT_FALSE(VerifyConsistency({old_size, Hash{}}, newer, proof).ok());
      ASSERT_EQ(VerifyConsistency(newer, older, proof).ok(), old_size == size);
      for (const std::vector<Hash>& altered : Alterations(proof)) {
        ASSERT_FALSE(VerifyConsistency(older, newer, altered).ok());
      }
    }
  }
}

TEST_F(AccumulatorTest, BadInputAndFailedFetchesAreErrors) {
  EXPECT_TRUE(HasCode(Frontier::FromPeaks(3, {Hash{}}), Code::kCorrupt));
  const NodeSource broken = [](AccumulatorNode) { return Error(Code::kIo, "no"); };
  EXPECT_TRUE(HasCode(ProveInclusion(0, 2, broken), Code::kIo));
  EXPECT_TRUE(HasCode(VerifyInclusion({UINT64_MAX, {}}, UINT64_MAX - 1, {}, {}), Code::kCorrupt));
}

TEST(LedgerLeavesTest, RandomHistoriesMatchTheModel) {
  const auto runtime = NewRealRuntime();
  WorkerPool workers(*runtime, "test", 3);
  RandomHistory history({.max_transactions = 1500, .large_value_bytes = 20'000});
  Model model(history.genesis());
  Frontier frontier;
  for (int i = 0; i < 16; ++i) {
    const Header parent = model.header(model.tip());
    ASSERT_EQ(frontier.Root(), parent.accumulator_root);
    const TestBlock block = history.NextBlock();
    const std::vector<Hash> leaves = i % 2 == 0
                                         ? VersionLeafHashes(parent, block.Executed(), &workers)
                                         : VersionLeafHashes(parent, block.records);
    frontier.Append(leaves);
    ASSERT_EQ(model.Apply(block).parent, HeaderHash(parent));
    if (const BlockRecords& records = block.records; !records.transactions.empty()) {
      EXPECT_EQ(leaves[1], TransactionLeafHash({records.transactions[0], records.outcomes[0],
                                                records.events[0], records.write_sets[0]}));
    }
  }
}

}  // namespace
}  // namespace tallyfold
