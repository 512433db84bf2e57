#include "sync/genesis_repair.h"

#include <fmt/format.h>

#include "disk/memory_disk.h"
#include "merkle/sha256.h"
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

TEST(GenesisRepair, ReadsOnlyThePartThatTheNodesOwnTreeVouchesFor) {
  std::map<std::string, std::string> opening;
  for (int i = 0; i < 8000; ++i) opening[fmt::format("key {}", i)] = "value";
  const std::unique_ptr<Runtime> runtime = NewRealRuntime();
  const std::unique_ptr<Disk> disk = NewMemoryDisk();
  const auto engine =
      *Engine::Open({.directory = "/node", .create_directory = true}, *disk, *runtime);
  const Header header = *engine->Initialize(GenesisOf(opening));
  const auto own = [&](const Prefix& prefix) {
    return (*engine->ReadAt(Version{0}))->Export(prefix, 1 << 20);
  };
  const Prefix lost = Prefix::Of(Sha256("key 7"), 12);

  std::size_t reads = 0;
  const GenesisState counted{.read = [&](const Prefix& prefix) {
    reads += prefix.Contains(lost.bits) ? 0 : 1;
    return GenesisOf(opening).read(prefix);
  }};
  PrunedPeers peers;
  const Result<EntryList> entries =
      GenesisRepair(&peers, counted, *runtime, own).FetchEntries(header, lost);
  ASSERT_OK(entries);
  EXPECT_EQ(entries->key_hashes, (*own(lost))->entries.key_hashes);
  EXPECT_EQ(reads, 0);

  opening["key 7"] = "changed";
  EXPECT_TRUE(HasCode(GenesisRepair(&peers, counted, *runtime, own).FetchEntries(header, lost),
                      Code::kPruned));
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
