#include "merkle/sparse_tree.h"

#include <algorithm>

#include "support/expect.h"
#include "support/model.h"

namespace tallyfold {
namespace {

KeyValues StateOf(std::size_t size) {
  KeyValues state;
  for (std::size_t i = 0; i < size; ++i) {
    state[std::to_string(size) + "/" + std::to_string(i)] = std::string(i % 90, 'v');
  }
  return state;
}

// Appends the roots of the runs beside the path down to the leaf `index`, top first.
void AppendSiblings(LeafRun run, std::size_t index, std::vector<Hash>& siblings) {
  const Hash target = run.key_hashes[index];
  while (run.key_hashes.size() > 1) {
    const std::size_t middle = std::ranges::count(
        run.key_hashes, false, [&](const Hash& key) { return key.Bit(run.depth); });
    const LeafRun left{run.key_hashes.first(middle), run.leaf_hashes.first(middle), run.depth + 1};
    const LeafRun right{run.key_hashes.subspan(middle), run.leaf_hashes.subspan(middle),
                        run.depth + 1};
    const bool goes_right = target.Bit(run.depth);
    siblings.push_back(RootOf(goes_right ? left : right).hash);
    run = goes_right ? right : left;
  }
}

TEST(SparseTreeTest, RootsMatchTheModel) {
  for (std::size_t size = 0; size < 30'000; size += 1 + size / 3) {
    const KeyValues state = StateOf(size);
    ASSERT_EQ(RootOf(ModelEntries(state), 0).hash, ModelStateRoot(state)) << size;
  }
}

TEST(SparseTreeTest, JoinedLevelsGiveTheRootAtAnyDepth) {
  for (const std::size_t size : {0, 1, 2, 3, 17, 300}) {
    const KeyValues state = StateOf(size);
    const EntryList entries = ModelEntries(state);
    const std::vector<Hash> leaves = LeafHashes(entries);
    for (std::size_t depth = 0; depth < 12; ++depth) {
      std::vector<LeafRun> runs;
      for (std::size_t end = 0; runs.size() < (1U << depth);) {
        const std::size_t begin = end;
        const Prefix prefix = Prefix::Nth(runs.size(), depth);
        while (end < size && prefix.Contains(entries.key_hashes[end])) ++end;
        runs.push_back({std::span(entries.key_hashes).subspan(begin, end - begin),
                        std::span(leaves).subspan(begin, end - begin), depth});
      }
      std::vector<Subtree> level(runs.size());
      RootsOf(runs, level);
      ASSERT_EQ(JoinLevel(level), RootOf(entries, 0));
    }
  }
}

TEST(SparseTreeTest, SiblingsMatchTheModel) {
  for (const std::size_t size : {1, 2, 3, 60}) {
    const Model model(StateOf(size));
    const EntryList entries = ModelEntries(StateOf(size));
    const std::vector<Hash> leaves = LeafHashes(entries);
    for (std::size_t i = 0; i < size; ++i) {
      std::vector<Hash> siblings;
      AppendSiblings({entries.key_hashes, leaves, 0}, i, siblings);
      ASSERT_EQ(siblings, model.Prove(Version{0}, entries.keys[i]).leaf->siblings);
    }
  }
}

TEST(SparseTreeTest, KeyHashesThatDifferOnlyInTheirLastBit) {
  std::vector<Hash> key_hashes(2, Sha256("deep"));
  key_hashes[0].bytes.back() = 0;
  key_hashes[1].bytes.back() = 1;
  const std::vector<Hash> leaves = {Sha256("left"), Sha256("right")};
  EXPECT_EQ(SharedBits(key_hashes[0], key_hashes[1]), 255);

  std::vector<Hash> expected(kMaxTreeDepth);
  expected.back() = leaves[1];
  std::vector<Hash> siblings;
  AppendSiblings({key_hashes, leaves, 0}, 0, siblings);
  EXPECT_EQ(siblings, expected);
  EXPECT_EQ(RootOf({key_hashes, leaves, 0}).hash, RootAbove(leaves[0], key_hashes[0], expected));
}

TEST(SparseTreeTest, TrimmingDropsOnlyTheEmptySiblingsAtTheEnd) {
  std::vector<Hash> siblings = {{}, Sha256("x"), {}, {}};
  TrimSiblings(siblings);
  EXPECT_EQ(siblings, (std::vector<Hash>{{}, Sha256("x")}));
}

}  // namespace
}  // namespace tallyfold
