#include "sync/genesis_repair.h"

#include <fmt/format.h>

#include "merkle/sparse_tree.h"
#include "support/expect.h"

namespace tallyfold {
namespace {

class PrunedPeers final : public RepairSource {
 public:
  Result<VersionRecords> FetchRecords(Version /*version*/) override { return pruned_; }
  Result<EntryList> FetchEntries(const Header& /*header*/, const Prefix& /*prefix*/) override {
    return pruned_;
  }

 private:
  const Status pruned_{Code::kPruned, "it is below the floor"};
};

TEST(GenesisRepair, GivesVersionZeroInPrefixesOfAnyLengthAndOnlyUnderItsOwnRoot) {
  std::map<std::string, std::string> opening;
  for (int i = 0; i < 300; ++i) opening[fmt::format("key {}", i)] = "value";
  const GenesisState genesis = GenesisOf(opening);
  std::vector<Subtree> shards(kShardCount);
  for (std::size_t shard = 0; shard < kShardCount; ++shard) {
    shards[shard] = RootOf(*genesis.read(Prefix::Nth(shard, kShardBits)), kShardBits);
  }
  const Header header{.state_root = JoinLevel(shards).hash};

  const std::unique_ptr<Runtime> runtime = NewRealRuntime();
  PrunedPeers peers;
  GenesisRepair repair(&peers, genesis, *runtime);
  for (const std::size_t length : {2, 4, 7}) {
    std::vector<Subtree> level(std::size_t{1} << length);
    for (std::uint64_t index = 0; index < level.size(); ++index) {
      level[index] = RootOf(*repair.FetchEntries(header, Prefix::Nth(index, length)), length);
    }
    EXPECT_EQ(JoinLevel(level).hash, header.state_root);
  }
  const Header later{.version = Version{1}, .state_root = header.state_root};
  EXPECT_TRUE(HasCode(repair.FetchEntries(later, {}), Code::kPruned));
  EXPECT_TRUE(HasCode(repair.FetchEntries(Header{}, {}), Code::kPruned));
}

TEST(GenesisRepair, AGenesisThatCannotBeReadLeavesTheVersionPruned) {
  const GenesisState genesis{.read = [](const Prefix& /*prefix*/) -> Result<EntryList> {
    return Status(Code::kNotFound, "there is no state.jsonl");
  }};
  const std::unique_ptr<Runtime> runtime = NewRealRuntime();
  PrunedPeers peers;
  const Status failure = GenesisRepair(&peers, genesis, *runtime).FetchEntries({}, {}).status();
  EXPECT_EQ(failure.code(), Code::kPruned);
  EXPECT_TRUE(failure.message().ends_with("state.jsonl"));
}

}  // namespace
}  // namespace tallyfold
