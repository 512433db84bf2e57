#include "merkle/verify.h"

#include <set>

#include "merkle/ics23.h"
#include "support/expect.h"
#include "support/model.h"

namespace tallyfold {
namespace {

constexpr Version kGenesis{0};

// The parameter is the number of keys.
class VerifyTest : public testing::TestWithParam<std::size_t> {
 protected:
  static KeyValues State() {
    KeyValues state;
    for (std::size_t i = 0; i < GetParam(); ++i) state[Key(i)] = std::string(i % 5, 'v');
    return state;
  }
  static std::string Key(std::size_t index) { return "key" + std::to_string(index); }

  // The chunks of every prefix of up to 7 bits.
  std::vector<Chunk> Chunks() const {
    std::vector<Chunk> chunks;
    for (std::size_t length = 0; length < 8; ++length) {
      for (std::uint64_t index = 0; index < (1U << length); ++index) {
        chunks.push_back(model_.Export(kGenesis, Prefix::Nth(index, length)));
      }
    }
    return chunks;
  }

  template <typename Change>
  void ExpectRefused(Chunk chunk, const Change& change) const {
    change(chunk);
    EXPECT_TRUE(HasCode(VerifyChunk(root_, chunk), Code::kCorrupt));
  }

  const Model model_{State()};
  const Hash root_ = model_.header(kGenesis).state_root;
};

EntryList Picked(const EntryList& entries, const std::vector<std::size_t>& indexes) {
  EntryList picked;
  for (const std::size_t i : indexes) {
    picked.Add(entries.key_hashes[i], entries.keys[i], entries.values[i]);
  }
  return picked;
}

ByteList WithFirstChanged(const ByteList& list) {
  ByteList changed;
  changed.buffer() = "x";
  for (std::size_t i = 0; i < list.size(); ++i) changed.Add(list[i]);
  return changed;
}

TEST_P(VerifyTest, TrueProofsSurviveIcs23AndShowTheValue) {
  for (std::size_t i = 0; i < GetParam() + 100; ++i) {
    const StateProof proof = model_.Prove(kGenesis, Key(i));
    EXPECT_EQ(*DecodeIcs23(Key(i), EncodeIcs23(Key(i), proof)), proof);
    EXPECT_EQ(*VerifyStateProof(root_, Key(i), proof), model_.Get(kGenesis, Key(i)));
    EXPECT_TRUE(HasCode(VerifyStateProof(Sha256("other"), Key(i), proof), Code::kCorrupt));
  }
}

TEST_P(VerifyTest, NoAlteredOrShortenedEncodingIsAccepted) {
  for (const std::string& key : {Key(0), Key(1000)}) {
    const auto accepted = [&](std::string_view bytes) {
      return VerifyIcs23(root_, key, bytes).ok();
    };
    const StateProof proof = model_.Prove(kGenesis, key);
    for (const std::string& bytes :
         std::set{EncodeIcs23(key, proof), EncodeIcs23HidingNeighbours(key, proof)}) {
      ASSERT_TRUE(accepted(bytes));
      EXPECT_FALSE(accepted(bytes + '\0'));
      for (std::size_t bit = 0; bit < 8 * bytes.size(); ++bit) {
        std::string altered = bytes;
        altered[bit / 8] = static_cast<char>(altered[bit / 8] ^ (1 << bit % 8));
        ASSERT_FALSE(accepted(altered)) << bit;
        ASSERT_FALSE(accepted(bytes.substr(0, bit / 8))) << bit;
      }
    }
  }
}

TEST_P(VerifyTest, HiddenNeighboursShowOnlyAKeyThatIsAbsent) {
  for (std::size_t i = GetParam(); i < GetParam() + 100; ++i) {
    const StateProof proof = model_.Prove(kGenesis, Key(i));
    const std::string bytes = EncodeIcs23HidingNeighbours(Key(i), proof);
    EXPECT_EQ(*VerifyIcs23(root_, Key(i), bytes), Value());
    for (const auto& neighbour : {proof.left, proof.right}) {
      if (!neighbour) continue;
      const std::string denial = EncodeIcs23HidingNeighbours(neighbour->key, proof);
      EXPECT_TRUE(HasCode(VerifyIcs23(root_, neighbour->key, denial), Code::kCorrupt));
    }
  }
}

TEST_P(VerifyTest, OnlyTheTrueNeighboursShowAbsence) {
  std::vector<std::optional<LeafProof>> leaves = {std::nullopt};
  for (std::size_t i = 0; i < GetParam(); ++i)
    leaves.push_back(model_.Prove(kGenesis, Key(i)).leaf);
  for (const std::string& key : {Key(0), Key(1), Key(1000), Key(1001), Key(1002)}) {
    const StateProof truth = model_.Prove(kGenesis, key);
    for (const auto& left : leaves) {
      for (const auto& right : leaves) {
        const StateProof proof{.left = left, .right = right};
        ASSERT_EQ(VerifyStateProof(root_, key, proof).ok(), proof == truth);
      }
    }
  }
}

TEST_P(VerifyTest, AProofOfOneKeyShowsNothingOfAnother) {
  if (GetParam() == 0) return;
  StateProof proof = model_.Prove(kGenesis, Key(0));
  EXPECT_TRUE(HasCode(VerifyStateProof(root_, Key(1), proof), Code::kCorrupt));
  proof.leaf->siblings.resize(kMaxTreeDepth + 1);
  EXPECT_TRUE(HasCode(VerifyStateProof(root_, Key(0), proof), Code::kCorrupt));
}

TEST_P(VerifyTest, TrueChunksGiveTheirSubtrees) {
  for (const Chunk& chunk : Chunks()) {
    const Result<Subtree> subtree = VerifyChunk(root_, chunk);
    ASSERT_OK(subtree);
    EXPECT_EQ(*subtree, RootOf(chunk.entries, chunk.prefix.length));
  }
}

TEST_P(VerifyTest, AChunkWithChangedEntriesIsRefused) {
  for (const Chunk& chunk : Chunks()) {
    const EntryList& entries = chunk.entries;
    ExpectRefused(chunk, [](Chunk& c) { c.entries.Add(Sha256("extra"), "extra", "v"); });
    ExpectRefused(chunk, [](Chunk& c) { c.entries.values.Add("v"); });
    if (entries.size() == 0) continue;
    ExpectRefused(chunk, [](Chunk& c) { c.entries.values = WithFirstChanged(c.entries.values); });
    ExpectRefused(chunk, [](Chunk& c) { c.entries.keys = WithFirstChanged(c.entries.keys); });
    ExpectRefused(chunk, [&](Chunk& c) { c.entries = Picked(entries, {0, 0}); });
    if (entries.size() == 2) {
      ExpectRefused(chunk, [&](Chunk& c) { c.entries = Picked(entries, {1, 0}); });
    }
    for (std::size_t dropped = 0; dropped < entries.size(); ++dropped) {
      std::vector<std::size_t> kept;
      for (std::size_t i = 0; i < entries.size(); ++i) {
        if (i != dropped) kept.push_back(i);
      }
      ExpectRefused(chunk, [&](Chunk& c) { c.entries = Picked(entries, kept); });
    }
    // An entry cannot be hidden by passing it off as a leaf outside the prefix.
    ExpectRefused(chunk, [&](Chunk& c) {
      c.outside_leaf = {entries.key_hashes[0], Sha256(entries.values[0])};
      c.entries = {};
    });
  }
}

TEST_P(VerifyTest, AChunkWithAChangedPathIsRefused) {
  for (const Chunk& chunk : Chunks()) {
    ExpectRefused(chunk, [](Chunk& c) { c.siblings.emplace_back(); });
    ExpectRefused(chunk, [](Chunk& c) { c.prefix.length = 257; });
    ExpectRefused(chunk, [](Chunk& c) { c.prefix.bits.bytes.back() = 1; });
    if (chunk.outside_leaf) ExpectRefused(chunk, [](Chunk& c) { c.outside_leaf.reset(); });
    if (chunk.siblings.empty()) continue;
    ExpectRefused(chunk, [](Chunk& c) { c.siblings.pop_back(); });
    ExpectRefused(chunk, [](Chunk& c) { c.siblings.front().bytes[0] ^= 1; });
  }
}

TEST_P(VerifyTest, AChunkPassesUnderAnotherPrefixOnlyIfItsEntriesAreRightThere) {
  const std::vector<Chunk> chunks = Chunks();
  for (Chunk moved : chunks) {
    for (const Chunk& truth : chunks) {
      moved.prefix = truth.prefix;
      ASSERT_EQ(VerifyChunk(root_, moved).ok(), moved == truth);
    }
  }
}

INSTANTIATE_TEST_SUITE_P(, VerifyTest, testing::Values(0, 1, 2, 3, 9, 40));

}  // namespace
}  // namespace tallyfold
