// A tree whose buckets were merged over a sealed origin, beside rollbacks, sealing and repairs.

#include "disk/files.h"
#include "faults/scenarios.h"
#include "stores/paged/paged_state.h"
#include "stores/paged/shard.h"

namespace tallyfold {
namespace {

constexpr std::size_t kShard = 7;
constexpr std::size_t kKeptKeys = 450;
constexpr std::uint64_t kWindow = 6;

class MergedTree : public testing::TestWithParam<std::string_view> {
 protected:
  void Write(CrashRig& rig, std::size_t first, std::size_t count, const Value& value) {
    TestBlock block;
    for (const std::string& key : std::span(keys_).subspan(first, count)) {
      block.AddTransaction({{key, value}});
    }
    ASSERT_OK(rig.Prepare(block));
  }

  void Commit(CrashRig& rig, std::size_t first, std::size_t count, const Value& value) {
    ASSERT_NO_FATAL_FAILURE(Write(rig, first, count, value));
    ASSERT_OK(rig.Commit(rig.model().tip()));
    rig.Settle();
  }

  // The last version that is sealed deletes keys too, which the merged buckets must still list.
  void DeleteAndMerge(CrashRig& rig) {
    KeyValues genesis;
    for (const std::string& key : keys_) genesis[key] = "opened";
    rig.SetGenesis(genesis);
    rig.engine_options().open_state = [this](const StateOptions& options) {
      Result<std::unique_ptr<State>> state = OpenPagedState(options);
      if (!options.read_only) shard_ = static_cast<paged::Shard*>((*state)->stores()[1 + kShard]);
      return state;
    };
    ASSERT_OK(rig.Boot());
    const std::size_t nodes = shard_->tree().summary().node_count;
    Commit(rig, kKeptKeys, keys_.size() - kKeptKeys, std::nullopt);
    for (std::size_t i = 0; shard_->base()->version() < Version{2}; ++i) {
      ASSERT_LT(i, 5 * kWindow);
      ASSERT_NO_FATAL_FAILURE(Commit(rig, i, 100, std::to_string(i)));
    }
    Commit(rig, 0, 20, std::nullopt);
    Commit(rig, 30, 1, "last");
    rig.CutPower();
    rig.engine_options().tuning.logged_versions = 3;
    ASSERT_OK(rig.Recover());
    ASSERT_GT(shard_->log().horizon().version, shard_->base()->version());
    ASSERT_LT(shard_->tree().summary().node_count, nodes / 2);
  }

  void ExpectWhole(CrashRig& rig) {
    rig.Settle();
    std::vector<std::string_view> keys;
    for (std::size_t i = 0; i < 2 * kKeptKeys; i += 1 + i) keys.push_back(keys_[i]);
    for (Version at = *rig.engine().floor(); at <= rig.model().tip(); at = Next(at)) {
      const auto snapshot = *rig.engine().ReadAt(at);
      const auto proofs = snapshot->Prove(keys);
      ASSERT_OK(proofs);
      const std::size_t chosen = Number(at) % keys.size();
      EXPECT_TRUE((*proofs)[chosen] == rig.model().Prove(at, keys[chosen]));
      const Prefix prefix = Prefix::Nth(kShard, kShardBits);
      EXPECT_TRUE(*snapshot->Export(prefix, 1 << 20) == rig.model().Export(at, prefix));
    }
    EXPECT_TRUE(rig.engine().statistics().is_whole());
    const auto verified = VerifyDirectory(rig.engine_options(), rig.files(), rig.runtime());
    ASSERT_OK(verified);
    EXPECT_EQ(verified->damaged_sealed_files, 0);
  }

 private:
  const std::vector<std::string> keys_ = KeysOfShard(kShard, 2500);
  paged::Shard* shard_ = nullptr;
};

TEST_P(MergedTree, GrowsAgainAndOutlivesTheLossOfItsFiles) {
  const RigOptions options{.seed = 1 + ExtraSeed(),
                           .retained_versions = kWindow,
                           .damages_files = true,
                           .cuts_logs = true};
  CrashRig::Run(options, [&](CrashRig& rig) {
    ASSERT_NO_FATAL_FAILURE(DeleteAndMerge(rig));
    ASSERT_NO_FATAL_FAILURE(ExpectWhole(rig));
    Write(rig, 300, 900, "dropped");
    ASSERT_OK(rig.Recover());
    Commit(rig, 0, 40, "back");
    Commit(rig, 400, 500, "again");
    ASSERT_NO_FATAL_FAILURE(ExpectWhole(rig));

    rig.Stop();
    for (const std::string& path : PathsWith(rig, GetParam(), PathOf(ShardName(kShard)))) {
      ASSERT_OK(rig.files().Remove(path));
    }
    ASSERT_OK(rig.Recover());
    EXPECT_EQ(rig.engine().statistics().repairs, 1);
    ASSERT_NO_FATAL_FAILURE(ExpectWhole(rig));
    Commit(rig, 800, 300, "later");
    ASSERT_OK(rig.engine().Compact());
    rig.CutPower();
    ASSERT_OK(rig.Recover());
    EXPECT_EQ(rig.engine().statistics().repairs, 0);
    ExpectWhole(rig);
  });
}

INSTANTIATE_TEST_SUITE_P(, MergedTree, testing::Values("pages_", ".log"));

}  // namespace
}  // namespace tallyfold
