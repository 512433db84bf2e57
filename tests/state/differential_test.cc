// Every layout gives the same roots and answers, on states too large for the model to prove.

#include <deque>
#include <random>

#include "state/model_checks.h"
#include "support/history.h"

namespace tallyfold {
namespace {

constexpr std::size_t kKeyCount = 10'000;

struct Answers {
  std::vector<Value> values;
  std::vector<StateProof> proofs;
  std::vector<std::vector<Snapshot::Change>> changes;
  std::optional<Chunk> chunk;

  friend bool operator==(const Answers&, const Answers&) = default;
};

Answers Ask(State& state, Version version, const std::vector<Hash>& key_hashes) {
  Answers answers{.values = *state.Get(version, key_hashes),
                  .proofs = *state.Prove(version, key_hashes),
                  .chunk = *state.Export(version, Prefix::Of(key_hashes[0], 7), kNoLimit)};
  for (const Hash& key_hash : key_hashes) {
    answers.changes.push_back(*state.Changes(version, key_hash, 5, Version{0}));
  }
  return answers;
}

class DifferentialTest : public testing::TestWithParam<std::uint64_t> {};

TEST_P(DifferentialTest, AllLayoutsAgree) {
  std::mt19937_64 random(GetParam());
  RandomHistory history({.seed = GetParam(),
                         .key_count = kKeyCount,
                         .genesis_keys = kKeyCount / 2,
                         .max_transactions = 200,
                         .large_value_bytes = 2000});
  const std::vector<Layout> layouts = AllLayouts();
  std::deque<StateDriver> drivers;
  for (const Layout& layout : layouts) {
    ASSERT_EQ(*drivers.emplace_back(layout).Load(history.genesis()),
              ModelStateRoot(history.genesis()));
  }

  for (Version tip{1}; tip <= Version{50}; tip = Next(tip)) {
    const TestBlock block = history.NextBlock();
    const Version asked{random() % (Number(tip) + 1)};
    std::vector<std::string> keys(40);
    for (std::string& key : keys) key = RandomHistory::Key(random() % (2 * kKeyCount));

    std::vector<Hash> roots;
    std::vector<Answers> answers;
    for (StateDriver& driver : drivers) {
      SCOPED_TRACE(layouts[roots.size()].name + " at version " + std::to_string(Number(tip)));
      roots.push_back(*driver.Apply(block));
      ASSERT_EQ(roots.back(), roots.front());
      ASSERT_OK(driver.Commit(tip));
      if (random() % 20 == 0) {
        ASSERT_EQ(*driver.Recover(), roots.front());
      }
      answers.push_back(Ask(driver.state(), asked, HashesOf(keys)));
      ASSERT_TRUE(answers.back() == answers.front()) << "reading version " << Number(asked);
    }
  }
}

INSTANTIATE_TEST_SUITE_P(, DifferentialTest, testing::Range<std::uint64_t>(1, 5));

}  // namespace
}  // namespace tallyfold
