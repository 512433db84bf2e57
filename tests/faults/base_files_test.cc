// A base of several files, which pruning renews from sealed files.

#include <set>

#include "disk/files.h"
#include "faults/scenarios.h"

namespace tallyfold {
namespace {

// They are all of shard 0.
std::vector<std::string> KeysOfOneShard(std::size_t count) {
  std::vector<std::string> keys;
  for (std::size_t i = 0; keys.size() < count; ++i) {
    std::string key = fmt::format("key {}", i);
    if (ShardOf(ModelSha256(key)) == 0) keys.push_back(std::move(key));
  }
  return keys;
}

std::set<std::string> VersionsOfFiles(CrashRig& rig) {
  constexpr std::string_view kStem = "base_index_";
  std::set<std::string> versions;
  const std::vector<std::string> paths = *ListFiles(rig.files(), PathOf("state_00"));
  for (const std::string& path : paths) {
    if (const std::size_t at = path.find(kStem); at != path.npos)
      versions.insert(path.substr(at + kStem.size(), 6));
  }
  return versions;
}

// The parameter is the count of keys. With the larger the shard has marks.
class SealedBaseFiles : public testing::TestWithParam<std::size_t> {};
INSTANTIATE_TEST_SUITE_P(, SealedBaseFiles, testing::Values(60, 1200));

TEST_P(SealedBaseFiles, ThoseOfSeveralVersionsGiveEveryKeptVersionAndARebuiltTree) {
  const std::vector<std::string> keys = KeysOfOneShard(GetParam());
  CrashRig::Run({.retained_versions = 4, .damages_files = true}, [&](CrashRig& rig) {
    const auto value = [&] {
      std::string noise(200'000 / keys.size(), '\0');
      for (char& byte : noise) byte = static_cast<char>(rig.runtime().Random());
      return noise;
    };
    KeyValues genesis = {{"m/ledger", "tallyfold-dev"}};
    for (const std::string& key : keys) genesis[key] = value();
    rig.SetGenesis(genesis);
    rig.engine_options().tuning.logged_versions = 0;
    ASSERT_OK(rig.Boot());
    int mixed = 0;
    for (int round = 0; round < 30 && (mixed < 2 || VersionsOfFiles(rig).contains("000000"));
         ++round) {
      for (int version = 0; version < 2; ++version) {
        TestBlock block{.hash = ModelSha256(value())};
        for (std::size_t i = 0; i < 3 + keys.size() / 40; ++i) {
          const std::string& key = keys[rig.runtime().Random() % keys.size()];
          block.AddTransaction({i == 0 ? Write{key} : Write{key, value()}}, key);
        }
        ASSERT_OK(rig.Commit(block));
      }
      ASSERT_OK(rig.engine().Compact());
      rig.Settle();
      if (VersionsOfFiles(rig).size() < 2 || ++mixed > 2) continue;
      rig.Stop();
      ASSERT_OK(RemoveOwnFiles(rig.files(), PathOf("merkle"),
                               [](std::string_view name) { return name.starts_with("tree_00"); }));
      ASSERT_OK(rig.Recover());
      ASSERT_NO_FATAL_FAILURE(rig.CheckContents());
    }
    EXPECT_GE(mixed, 2);
    EXPECT_FALSE(VersionsOfFiles(rig).contains("000000"));
    rig.CutPower();
    rig.RecoverAndCheck();
  });
}

}  // namespace
}  // namespace tallyfold
