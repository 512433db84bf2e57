// Gaps 33 and 34 of tests/faults/README.md, and the half of 15 that forges a log: wrong
// reads.

#include <algorithm>

#include "disk/files.h"
#include "engine/marker.h"
#include "faults/scenarios.h"
#include "log/log.h"

namespace tallyfold {
namespace {

using namespace std::chrono_literals;

// Reads every store through one snapshot after another, old and new, and sleeps on each first.
// The slow disk pauses it between stores as well.
void ReadUntil(const bool& done, CrashRig& rig, std::size_t& whole_reads) {
  while (!done) {
    const Version last = *rig.acknowledged();
    const Version version{Number(last) - rig.runtime().Random() % (Number(last) + 1) % 8};
    const auto snapshot = rig.engine().ReadAt(version);
    rig.runtime().Sleep(Duration(rig.runtime().Random() % 30'000'000));
    if (!snapshot.ok()) continue;
    const std::size_t refused = ExpectSnapshotMatches(**snapshot, rig.model(), Refusals::kAllowed);
    whole_reads += refused == 0;
  }
}

struct EachSeed : testing::TestWithParam<std::uint64_t> {};
INSTANTIATE_TEST_SUITE_P(Gaps, EachSeed, testing::Range<std::uint64_t>(1, 9));

TEST_P(EachSeed, Gap33_AReadStaysPinnedThroughCommitsFailuresAndPruning) {
  RigOptions options{.seed = GetParam() + ExtraSeed()};
  if (GetParam() % 2 == 0) options.retained_versions = 4;
  CrashRig::Run(options, [&](CrashRig& rig) {
    ASSERT_OK(rig.Boot(2));
    bool done = false;
    std::size_t whole_reads = 0;
    std::vector<std::unique_ptr<Thread>> readers(4);
    for (auto& reader : readers) {
      reader = rig.runtime().Spawn("reader", [&] { ReadUntil(done, rig, whole_reads); });
    }
    Inject(rig, "slow op=read delay=5ms chance=0.05");
    for (int round = 0; round < 40; ++round) {
      if (round % 3 == 0) Inject(rig, fmt::format("fail after={}", rig.runtime().Random() % 60));
      Status status = round % 4 == 0 ? RunAhead(rig, 2) : rig.CommitBlocks(2);
      for (int tries = 0; (!status.ok() || round % 4 + tries == 0) && tries < 20; ++tries) {
        status = rig.Recover();
      }
      EXPECT_OK(status);
      rig.runtime().Sleep(40ms);
    }
    done = true;
    readers.clear();
    EXPECT_GT(whole_reads, 10);
    if (options.retained_versions) {
      EXPECT_GT(rig.engine().floor(), Version{0});
    }
    rig.RecoverAndCheck();
  });
}

// Takes a store from `donor`, and makes the overall marker vouch for it, so that every checksum is
// good and only the roots can tell.
void ForgeStore(CrashRig& rig, CrashRig& donor, const std::string& store) {
  Transplant(donor.files(), PathOf(store), rig, PathOf(store));
  const auto index = std::ranges::find(StoreNames(), store) - StoreNames().begin();
  MarkerFiles files = *MarkerFiles::Read(rig.files(), CrashRig::kDirectory);
  OverallMarker marker = *files.found();
  marker.progress[index] =
      MarkerFiles::Read(donor.files(), CrashRig::kDirectory)->found()->progress[index];
  ASSERT_OK(files.Write(marker));
}

struct Forgery {
  std::vector<std::string> stores;
  Write write{"victim", "900"};  // In place of setting the victim to 200 at version 2.
  bool overwritten = false;      // Whether version 3 sets it again, so that the tips agree.
};

// Two nodes differ in one write, and agree on the `later` blocks after it. Some of the honest
// node's stores are then replaced with the other's.
void ExpectNeverServedAfter(const Forgery& forgery, std::size_t later) {
  SCOPED_TRACE(fmt::format("{} in {}, then {} versions", forgery.write.key,
                           testing::PrintToString(forgery.stores), later));
  CrashRig::Run({.seed = 34 + ExtraSeed(), .damages_files = true}, [&](CrashRig& rig) {
    CrashRig donor(rig.runtime(), rig.options());
    for (CrashRig* node : {&rig, &donor}) {
      ASSERT_OK(node->Boot());
      std::vector<Write> writes = {{"victim", "100"},
                                   node == &rig ? Write{"victim", "200"} : forgery.write};
      if (forgery.overwritten) writes.push_back({"victim", "300"});
      for (const Write& write : writes) {
        TestBlock block;
        block.AddTransaction({write});
        ASSERT_OK(node->Commit(block));
      }
      ASSERT_OK(node->CommitBlocks(later));
      node->Stop();
    }
    for (const std::string& store : forgery.stores) ForgeStore(rig, donor, store);
    EXPECT_FALSE(VerifyDirectory(rig.engine_options(), rig.files(), rig.runtime()).ok());
    if (const Status opened = rig.Open(); !opened.ok()) {
      EXPECT_TRUE(HasCode(opened, Code::kCorrupt));
      return;
    }
    ExpectEngineMatches(rig.engine(), rig.model(), Refusals::kAllowed);
  });
}

// The forged version is the tip, is still replayed, or lies behind the checkpoints.
void ExpectNeverServed(const Forgery& forgery) {
  for (const std::size_t later : {0, 1, 120}) ExpectNeverServedAfter(forgery, later);
}

std::string ShardOfKey(std::string_view key) { return ShardName(ShardOf(ModelSha256(key))); }

TEST(ReadGaps, Gap34_AWrongValueWithGoodChecksumsIsNeverServed) {
  ExpectNeverServed({.stores = {ShardOfKey("victim")}});
  ExpectNeverServed({.stores = {ShardOfKey("victim")}, .write = {"victim", {}}});
  ExpectNeverServed({.stores = {ShardOfKey("intruder")}, .write = {"intruder", "900"}});
  ExpectNeverServed({.stores = {"merkle"}});
  ExpectNeverServed({.stores = {ShardOfKey("victim"), "merkle"}});
}

TEST(ReadGaps, Gap34_AWrongOldValueUnderARightRootIsNeverServed) {
  ExpectNeverServed({.stores = {ShardOfKey("victim")}, .overwritten = true});
  ExpectNeverServed({.stores = {"merkle"}, .overwritten = true});
  ExpectNeverServed({.stores = {ShardOfKey("victim"), "merkle"}, .overwritten = true});
}

TEST(ReadGaps, Gap15_AnAlteredWriteSetWithGoodChecksumsIsNeverServed) {
  for (const char* store : {"write_sets", "accumulator", "metadata"}) {
    ExpectNeverServed({.stores = {store}});
  }
}

// The shard's log is honest, and its pages, checkpoints and base are the other node's.
TEST(ReadGaps, Gap34_WrongPagesUnderAnHonestLogAreNeverServed) {
  CrashRig::Run({.seed = 34 + ExtraSeed(), .damages_files = true}, [](CrashRig& rig) {
    CrashRig donor(rig.runtime(), rig.options());
    for (CrashRig* node : {&rig, &donor}) {
      ASSERT_OK(node->Boot());
      TestBlock block{.hash = ModelSha256("first")};
      block.AddTransaction({{"victim", node == &rig ? "200" : "900"}});
      ASSERT_OK(node->Commit(block));
      for (int i = 0; i < 20; ++i) ASSERT_OK(node->Commit(WideBlock(fmt::format("{:80}", i))));
      node->Stop();
    }
    const DiskImage honest = rig.Image();
    for (const auto& [path, bytes] : donor.Image(PathOf(ShardOfKey("victim")))) {
      if (path.ends_with(".log")) continue;
      SCOPED_TRACE(path);
      DiskImage forged = honest;
      forged[path] = bytes;
      RestoreImage(rig, forged);
      if (rig.Open().ok()) ExpectEngineMatches(rig.engine(), rig.model(), Refusals::kAllowed);
    }
  });
}

}  // namespace
}  // namespace tallyfold
