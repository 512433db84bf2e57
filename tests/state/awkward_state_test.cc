// Keys, values and histories that strain a layout.

#include <algorithm>
#include <optional>

#include "base/check.h"
#include "merkle/sparse_tree.h"
#include "merkle/verify.h"
#include "state/model_checks.h"

namespace tallyfold {
namespace {

using Keys = std::vector<std::string>;

class AwkwardStateTest : public testing::TestWithParam<Layout> {
 protected:
  void SetUp() override { ASSERT_OK(driver_.Load(genesis_)); }

  // Commits one block that writes the same value to every `stride`th key.
  void WriteAll(const Keys& keys, std::optional<std::string_view> value, std::size_t stride = 1) {
    std::vector<Write> writes;
    for (std::size_t i = 0; i < keys.size(); i += stride) writes.push_back({keys[i], value});
    CommitToBoth(driver_, model_, BlockOf(writes));
  }

  // Creates the keys in two steps, changes some, deletes them in two steps, and brings some back.
  void LiveAndDie(const Keys& keys) {
    WriteAll(keys, "first", 3);
    WriteAll(keys, "second");
    WriteAll(keys, "", 5);
    WriteAll(keys, std::nullopt, 2);
    WriteAll(keys, std::nullopt);
    EXPECT_EQ(model_.header(model_.tip()).state_root, model_.header(Version{0}).state_root);
    WriteAll(keys, "again", 7);
    ExpectHistory(driver_, model_);
  }

  const KeyValues genesis_{{"m/ledger", "tallyfold-dev"}};
  Model model_{genesis_};
  StateDriver driver_{GetParam()};
};

Keys Numbered(std::string_view prefix, std::size_t count) {
  Keys keys;
  for (std::size_t i = 0; i < count; ++i) keys.push_back(fmt::format("{}{:08}", prefix, i));
  return keys;
}

// The hash of "ground N" starts with 20 zero bits for each of these.
constexpr int kGround[] = {
    2656234,  4442344,  4711985,  6591284,  7092410,  8753846,  12217186, 12271482, 15017046,
    16735916, 16824121, 17258535, 18327802, 18541912, 18631139, 19498492, 21468716, 21746535,
    23233463, 24865207, 25704521, 26596669, 28477996, 30073960, 30670297, 35196885, 35582963,
    36685762, 37249581, 39346220, 39380273, 39810255, 41220460, 43782525, 45618456, 46294441,
    47936989, 49461626, 51513100, 51737704, 53850172, 53863155, 54134401, 55512779, 56201523,
    61447287, 62439937, 62889449, 63115090, 64471022, 64508438, 64569884, 67558761, 67718933,
    68124084, 69671077, 70327926, 72223405, 72225982, 73184722, 75290888, 76214704, 76441939,
    80471658, 81217779, 82580924, 83791580, 84507481, 84630198, 86868371, 87915904, 89104681,
    89701441, 91458188, 94728643, 94915578, 95556125, 95607472, 97450527, 97667833};

TEST_P(AwkwardStateTest, OneKey) {
  WriteAll({}, "");
  WriteAll({"m/ledger"}, "changed");
  WriteAll({"absent"}, std::nullopt);
  WriteAll({"other"}, "value");
  WriteAll({"m/ledger"}, std::nullopt);
  ExpectHistory(driver_, model_);
}

TEST_P(AwkwardStateTest, AscendingKeys) { LiveAndDie(Numbered("a/", 2000)); }

TEST_P(AwkwardStateTest, KeysThatShareALongPrefix) {
  LiveAndDie(Numbered(std::string(4090, 'p'), 100));
}

TEST_P(AwkwardStateTest, KeysGroundToShareTwentyBitsOfHash) {
  Keys keys;
  for (const int number : kGround) {
    keys.push_back(fmt::format("ground {}", number));
    ASSERT_GE(SharedBits(ModelSha256(keys.back()), Hash()), 20U);
  }
  LiveAndDie(keys);
  for (const std::size_t length : {16, 19, 20, 21, 22, 30}) {
    ExpectChunk(driver_.state(), model_, Version{2}, Prefix::Of(Hash(), length));
    ExpectChunk(driver_.state(), model_, Version{2}, Prefix::Nth(1, length));
  }
}

TEST_P(AwkwardStateTest, PairsThatShareThirtyBitsOfHash) {
  Keys candidates = Numbered("pair ", 150'000);
  std::vector<std::pair<Hash, std::string>> hashed;
  for (std::string& key : candidates) hashed.emplace_back(ModelSha256(key), std::move(key));
  std::ranges::sort(hashed);
  Keys keys;
  for (std::size_t i = 1; i < hashed.size(); ++i) {
    if (SharedBits(hashed[i - 1].first, hashed[i].first) < 30) continue;
    keys.insert(keys.end(), {hashed[i - 1].second, hashed[i].second});
  }
  ASSERT_GE(keys.size(), 6U);
  LiveAndDie(keys);
}

TEST_P(AwkwardStateTest, ValuesFromEmptyToFourMebibytes) {
  const Keys keys = Numbered("r/", 3);
  std::size_t turn = 0;
  for (const std::size_t size :
       {0, 1, 31, 32, 33, 127, 128, 511, 512, 4095, 4096, 4097, 70'000, (4 << 20) + 1, 0, 9}) {
    std::string value(size, '\0');
    for (std::size_t i = 0; i < size; ++i) value[i] = static_cast<char>(i * i >> 3);
    WriteAll(keys, value, 1 + turn++ % 3);
  }
  ExpectHistory(driver_, model_);
}

TEST_P(AwkwardStateTest, MassDeleteOfALoadedState) {
  const Keys keys = Numbered("a/", 3000);
  KeyValues genesis = genesis_;
  for (const std::string& key : keys) genesis[key] = key;
  model_ = Model(genesis);
  ASSERT_OK(driver_.Load(genesis));
  WriteAll(keys, std::nullopt, 2);
  WriteAll(keys, std::nullopt);
  WriteAll(keys, "back", 500);
  ExpectHistory(driver_, model_);
}

TEST_P(AwkwardStateTest, AKeyChangedVeryManyTimes) {
  constexpr std::uint64_t kChanges = 20'000;
  const Hash hot = ModelSha256("hot");
  const auto value_at = [](std::uint64_t number) {
    return number % 97 == 0 ? Value() : std::to_string(number);
  };
  std::vector<Hash> roots{model_.header(Version{0}).state_root};
  for (std::uint64_t number = 1; number <= kChanges; ++number) {
    const Value value = value_at(number);
    const Result<Hash> root = driver_.Apply(std::array{Update{hot, "hot", value}});
    ASSERT_OK(root);
    roots.push_back(*root);
    if (number % 100 != 0) continue;
    ASSERT_OK(driver_.Commit(Version{number}));
  }
  ASSERT_OK(driver_.Recover());

  for (std::uint64_t number = 0; number <= kChanges; number += 1 + number / 40) {
    SCOPED_TRACE(number);
    KeyValues expected = genesis_;
    if (value_at(number)) expected["hot"] = *value_at(number);
    ASSERT_EQ(roots[number], ModelStateRoot(expected));
    ASSERT_EQ(driver_.state().Get(Version{number}, {&hot, 1})->at(0), value_at(number));
    const auto proofs = driver_.state().Prove(Version{number}, {&hot, 1});
    ASSERT_EQ(*VerifyStateProof(roots[number], "hot", proofs->at(0)), value_at(number));
    const auto chunk = driver_.state().Export(Version{number}, Prefix::Of(hot, 4), kNoLimit);
    ASSERT_OK(VerifyChunk(roots[number], chunk->value()));
  }

  // A statement, page by page.
  for (std::uint64_t next = kChanges; next > 0;) {
    const auto page = driver_.state().Changes(Version{next}, hot, 777, Version{0});
    ASSERT_EQ(page->size(), std::min<std::uint64_t>(next, 777));
    for (const Snapshot::Change& change : *page) {
      ASSERT_EQ(change.version, Version{next});
      ASSERT_EQ(change.value, value_at(next--));
    }
  }
}

INSTANTIATE_FOR_ALL_LAYOUTS(AwkwardStateTest);

}  // namespace
}  // namespace tallyfold
