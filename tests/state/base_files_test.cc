// A base of many files: their parity, renewing and repairing them one at a time, and copying a base
// of formats 1 to 4 into them.

#include <gmock/gmock.h>

#include "base/check.h"
#include "base/coding.h"
#include "disk/files.h"
#include "state/paged_rig.h"
#include "stores/paged/history/base.h"

namespace tallyfold {
namespace {

using Kind = Fault::Kind;
using testing::IsEmpty;

constexpr std::size_t kKeyCount = 400;
constexpr std::size_t kValueBytes = 300;
constexpr std::string_view kData = "state_00/base_0";

// They lie all over shard 0, and fill four files.
const std::vector<std::string>& Keys() {
  static const std::vector<std::string> keys = CrowdedKeys(kKeyCount, kShardBits);
  return keys;
}

void LoadFiles(PagedRig& rig) {
  KeyValues genesis;
  for (const std::string& key : Keys()) genesis[key] = key + std::string(kValueBytes, 'v');
  rig.model = Model(genesis);
  ASSERT_OK(rig.driver.Load(genesis));
  ASSERT_EQ(rig.Files(kData).size(), 4);
}

void CommitAllOver(PagedRig& rig, int count) {
  for (int i = 0; i < count; ++i) {
    TestBlock block;
    for (int write = 0; write < 8; ++write) {
      const std::string& key = Keys()[rig.random() % kKeyCount];
      const std::string value = std::to_string(rig.random()) + std::string(kValueBytes, 'w');
      block.AddTransaction({write == 0 ? Write{key} : Write{key, value}});
    }
    rig.model.Apply(block);
    ASSERT_OK(rig.CommitNext());
  }
}

void ExpectSound(PagedRig& rig) {
  const std::vector<Hash> hashes = HashesOf(Keys());
  for (const Version version : {rig.driver.floor(), rig.model.tip()}) {
    const auto values = rig.driver.state().GetChecked(version, hashes);
    ASSERT_OK(values);
    for (std::size_t i = 0; i < kKeyCount; ++i)
      ASSERT_EQ((*values)[i], rig.model.Get(version, Keys()[i]));
  }
  ASSERT_OK(rig.driver.state().Verify(rig.model.tip()));
}

// Leaves files of two versions, and no checkpoint that is older than either.
void RenewSome(PagedRig& rig) {
  ASSERT_NO_FATAL_FAILURE(CommitAllOver(rig, 8));
  ASSERT_OK(rig.driver.Prune(Version{7}));
  ASSERT_THAT(rig.Files("state_00/base_000007"), testing::Not(IsEmpty()));
  ASSERT_THAT(rig.Files("state_00/base_000000"), testing::Not(IsEmpty()));
}

void Spoil(PagedRig& rig, const std::string& path, std::initializer_list<std::size_t> sectors) {
  std::string bytes = rig.Read(path);
  for (const std::size_t sector : sectors) bytes.at(sector * kPageBytes + 7) ^= 1;
  rig.Write(path, bytes);
}

// Puts shard 0's genesis in the files that formats 1 to 4 had, but for the headers of chunks.
void UseEarlierFormat(PagedRig& rig) {
  rig.driver.Close();
  rig.Restore({}, "state_00/base_");
  const paged::BaseFolder folder(
      {.disk = rig.base_disk.get(),
       .directory = "/state/state_00",
       .owner = std::string(ModelSha256("state-test").view()) + "state_00"});
  const paged::FileFamily data = folder.EarlierFamily(paged::BaseFolder::Kind::kData);
  const EntryList entries = ModelEntries(rig.model.StateAt(Version{0}), Prefix::Nth(0, kShardBits));
  constexpr std::size_t kBlockEntries = 10;
  std::string bytes;
  std::string index(2, '\0');
  PutVarint(index, kKeyCount / kBlockEntries);
  for (std::size_t first = 0; first < kKeyCount; first += kBlockEntries) {
    const std::size_t offset = bytes.size();
    for (std::size_t i = first; i < first + kBlockEntries; ++i) {
      PutBytes(bytes, entries.keys[i]);
      PutBytes(bytes, entries.values[i]);
    }
    data.Seal(bytes, offset, offset);
    PutFixed64(index, entries.key_hashes[first].top());
    PutVarint(index, offset);
    PutVarint(index, bytes.size() - offset);
  }
  bytes.resize(RoundUp(bytes.size(), kPageBytes));
  rig.Write(data.PathOf(0), bytes);
  ASSERT_OK(folder.EarlierFamily(paged::BaseFolder::Kind::kIndex).WriteWhole(0, index));
}

bool HasEarlierFormat(PagedRig& rig) {
  return rig.base_disk->Stat("/state/state_00/base_000000").ok();
}

void RunWithFiles(const std::function<void(PagedRig&)>& body, std::uint64_t seed = 1) {
  PagedRig::Run(seed, [&](PagedRig& rig) {
    ASSERT_NO_FATAL_FAILURE(LoadFiles(rig));
    body(rig);
  });
}

TEST(BaseFiles, AFloorThatMovesSteadilyRenewsThemOneAtATime) {
  RunWithFiles([](PagedRig& rig) {
    std::size_t renewed = 0;
    for (int round = 0; round < 60; ++round) {
      ASSERT_NO_FATAL_FAILURE(CommitAllOver(rig, 1));
      ASSERT_OK(rig.driver.Prune(rig.model.tip()));
      const auto fresh = rig.Files(fmt::format("state_00/base_{:06}", Number(rig.model.tip())));
      EXPECT_LE(fresh.size(), 2) << round;
      renewed += fresh.size();
    }
    EXPECT_GE(renewed, 2 * rig.Files(kData).size());
    EXPECT_THAT(rig.Files("state_00/base_000000"), IsEmpty());
    ExpectSound(rig);
  });
}

TEST(BaseFiles, PruningNeedsRoomForOneOfThem) {
  RunWithFiles([](PagedRig& rig) {
    ASSERT_NO_FATAL_FAILURE(CommitAllOver(rig, 40));
    ASSERT_OK(rig.driver.state().PrepareHorizon(rig.model.tip()));
    const std::uint64_t used_bytes = *rig.disk->Usage()->bytes;
    ASSERT_OK(rig.disk->SetQuota({.bytes = used_bytes + kKeyCount * kValueBytes * 2 / 3}));
    ASSERT_OK(rig.driver.Prune(rig.model.tip()));
    EXPECT_THAT(rig.Files("state_00/base_000000"), IsEmpty());
    EXPECT_LT(rig.disk->Usage()->bytes, used_bytes);
    ExpectSound(rig);
  });
}

TEST(BaseFiles, ThoseOfSeveralVersionsRebuildTheTreeWithTheLog) {
  RunWithFiles([](PagedRig& rig) {
    ASSERT_NO_FATAL_FAILURE(RenewSome(rig));
    for (int round = 0; round < 6; ++round) {
      rig.driver.Close();
      rig.Restore({}, "merkle/tree_00");
      rig.Restore({}, "state_00/pages_");
      ASSERT_NO_FATAL_FAILURE(rig.Restart());
      ASSERT_NO_FATAL_FAILURE(CommitAllOver(rig, 5));
      ASSERT_NO_FATAL_FAILURE(ExpectSound(rig));
      ASSERT_OK(rig.driver.Prune(Previous(rig.model.tip())));
    }
    rig.ExpectWhole();
  });
}

TEST(BaseFiles, ABadSectorIsMendedByWhoeverMeetsIt) {
  RunWithFiles([](PagedRig& rig) {
    const PagedRig::Image whole = rig.Save("state_00/base_");
    const std::string path = rig.Files(kData).front();
    Spoil(rig, path, {2, 3});
    ASSERT_OK(rig.driver.state().Get(Version{0}, HashesOf(Keys())));
    EXPECT_TRUE(rig.Save("state_00/base_") == whole);

    for (const std::string& one : {path, rig.Files("state_00/base_index").front()}) {
      // The page of zeros that ends a loaded file holds nothing.
      const std::size_t sectors = whole.at(one).size() / kPageBytes - (one == path ? 1 : 0);
      for (std::size_t sector = 0; sector < sectors; ++sector) {
        rig.driver.Close();
        Spoil(rig, one, {sector});
        ASSERT_OK(rig.driver.Recover(/*read_only=*/true));
        EXPECT_TRUE(HasCode(rig.driver.state().Verify(Version{0}), Code::kCorrupt));
        ASSERT_NO_FATAL_FAILURE(rig.Restart());
        ASSERT_OK(rig.driver.state().Scrub(UINT64_MAX));
        rig.disk->CutPower();
        ASSERT_NO_FATAL_FAILURE(rig.Restart());
        ASSERT_TRUE(rig.Save("state_00/base_") == whole) << sector << " of " << one;
      }
    }
  });
}

TEST(BaseFiles, DamageBelowTheFloorCostsOnlyItsKeys) {
  for (const bool is_lost : {false, true}) {
    RunWithFiles([&](PagedRig& rig) {
      ASSERT_NO_FATAL_FAILURE(RenewSome(rig));
      rig.driver.Close();
      const std::string path = rig.Files("state_00/base_000000").back();
      is_lost ? rig.Restore({}, path) : Spoil(rig, path, {1, 3});
      EXPECT_TRUE(HasCode(rig.driver.Repair(rig.model, /*with_peers=*/false), Code::kUnavailable));
      const Result<std::size_t> fetched = rig.driver.Repair(rig.model, /*with_peers=*/true);
      ASSERT_OK(fetched);
      EXPECT_LT(*fetched, kKeyCount / 3);
      rig.Restore({}, "merkle/tree_00");
      ASSERT_NO_FATAL_FAILURE(rig.Restart());
      ASSERT_NO_FATAL_FAILURE(CommitAllOver(rig, 2));
      ExpectSound(rig);
    });
  }
}

TEST(BaseFiles, AChunkThatSpansSeveralCountsOnlyOnceTheyAllHaveIt) {
  RunWithFiles([](PagedRig& rig) {
    const Prefix shard = Prefix::Nth(0, kShardBits);
    const EntryList entries = ModelEntries(rig.model.StateAt(Version{0}), shard);
    ASSERT_OK(rig.driver.OpenEmpty());
    ASSERT_OK(rig.driver.state().BeginLoad(Version{0}));
    rig.disk->Inject({.operations = Operations::kWrite, .path = "base_000000-6-"});
    EXPECT_FALSE(rig.driver.state().LoadChunk(shard, entries).ok());
    EXPECT_THAT(*rig.driver.state().BeginLoad(Version{0}), IsEmpty());
    ASSERT_OK(rig.driver.state().LoadChunk(shard, entries));
    EXPECT_THAT(*rig.driver.state().BeginLoad(Version{0}), testing::ElementsAre(shard));
    EXPECT_EQ(*rig.driver.FinishLoad(Version{0}), rig.model.header(Version{0}).state_root);
  });
}

TEST(BaseFiles, AnEarlierBaseWaitsForRoomForItsCopy) {
  RunWithFiles([](PagedRig& rig) {
    ASSERT_NO_FATAL_FAILURE(UseEarlierFormat(rig));
    ASSERT_NO_FATAL_FAILURE(rig.Restart());
    ASSERT_OK(rig.disk->SetQuota({.bytes = *rig.disk->Usage()->bytes + kKeyCount * kValueBytes}));
    ASSERT_OK(rig.driver.Prune(Version{0}));
    EXPECT_EQ(rig.Files(kData).size(), 1);
    ASSERT_NO_FATAL_FAILURE(ExpectSound(rig));
    ASSERT_OK(rig.disk->SetQuota({}));
    ASSERT_OK(rig.driver.Prune(Version{0}));
    EXPECT_FALSE(HasEarlierFormat(rig));
    ExpectSound(rig);
  });
}

TEST(BaseFiles, ADamagedEarlierBaseIsMendedAndThenCopied) {
  RunWithFiles([](PagedRig& rig) {
    ASSERT_NO_FATAL_FAILURE(UseEarlierFormat(rig));
    Spoil(rig, "/state/state_00/base_000000", {12, 25});
    ASSERT_NO_FATAL_FAILURE(rig.Restart());
    EXPECT_TRUE(HasCode(rig.driver.Prune(Version{0}), Code::kCorrupt));
    const Result<std::size_t> fetched = rig.driver.Repair(rig.model, /*with_peers=*/true);
    ASSERT_OK(fetched);
    EXPECT_LT(*fetched, kKeyCount / 3);
    ASSERT_NO_FATAL_FAILURE(rig.Restart());
    ASSERT_OK(rig.driver.Prune(Version{0}));
    EXPECT_FALSE(HasEarlierFormat(rig));
    ExpectSound(rig);
  });
}

constexpr int kParts = 2;

// The parameters are the fault, and which of the sweep's points this case takes.
class BasePagedSweep : public testing::TestWithParam<std::tuple<Fault, int>> {
 protected:
  // Strikes each change to the base in turn. `work` must then succeed when it is done again.
  static void Sweep(const std::function<void(PagedRig&)>& prepare,
                    const std::function<Status(PagedRig&)>& work,
                    const std::function<void(PagedRig&)>& check) {
    auto [fault, point] = GetParam();
    if (fault.path.empty()) fault.path = "state_00";
    for (bool struck = true; struck && !HasFailure(); point += kParts) {
      SCOPED_TRACE(fmt::format("point {}", point));
      fault.after = point;
      const auto body = [&](PagedRig& rig) {
        ASSERT_NO_FATAL_FAILURE(prepare(rig));
        rig.disk->Inject(fault);
        const Status outcome = work(rig);
        struck = rig.disk->tally().struck > 0;
        ASSERT_TRUE(struck || outcome.ok()) << outcome.ToString();
        rig.driver.Close();
        rig.disk->ClearFaults();
        if (rig.disk->down()) rig.disk->Restart();
        ASSERT_OK(work(rig));
        rig.disk->CutPower();
        ASSERT_NO_FATAL_FAILURE(rig.Restart());
        ASSERT_NO_FATAL_FAILURE(ExpectSound(rig));
        check(rig);
      };
      RunWithFiles(body, point);
    }
    EXPECT_TRUE(HasFailure() || point > kParts);
  }

  static Status RecoverAndPrune(PagedRig& rig) {
    TF_TRY(rig.driver.Recover().status());
    return rig.driver.Prune(rig.model.tip());
  }
};

TEST_P(BasePagedSweep, CopyingAnEarlierBase) {
  Sweep(UseEarlierFormat, RecoverAndPrune, [](PagedRig& rig) {
    EXPECT_FALSE(HasEarlierFormat(rig));
    EXPECT_LE(rig.Files("state_00/base_").size(), 16);
  });
}

TEST_P(BasePagedSweep, RenewingEachFile) {
  const auto prepare = [](PagedRig& rig) {
    ASSERT_NO_FATAL_FAILURE(CommitAllOver(rig, 24));
    ASSERT_OK(rig.driver.state().PrepareHorizon(rig.model.tip()));
  };
  Sweep(prepare, RecoverAndPrune, [](PagedRig& rig) {
    EXPECT_THAT(rig.Files("state_00/base_000000"), IsEmpty());
    EXPECT_EQ(rig.Files("state_00/base_").size(), 2 * rig.Files("state_00/base_index").size());
  });
}

TEST_P(BasePagedSweep, FetchingLostKeysAndALostFile) {
  const auto prepare = [](PagedRig& rig) {
    ASSERT_NO_FATAL_FAILURE(RenewSome(rig));
    rig.driver.Close();
    Spoil(rig, rig.Files("state_00/base_000000").back(), {1, 3});
    rig.Restore({}, rig.Files("state_00/base_index_000007").front());
  };
  Sweep(
      prepare,
      [](PagedRig& rig) { return rig.driver.Repair(rig.model, /*with_peers=*/true).status(); },
      [](PagedRig&) {});
}

Fault Silent(Kind kind) {
  return {.kind = kind, .operations = Operations::kWrite, .path = "state_00/base_"};
}

INSTANTIATE_TEST_SUITE_P(
    , BasePagedSweep,
    testing::Combine(testing::Values(Fault{.kind = Kind::kPowerCut}, Fault{.kind = Kind::kKill},
                                     Fault{.kind = Kind::kFail}, Silent(Kind::kLoseWrite),
                                     Silent(Kind::kFlipBit)),
                     testing::Range(0, kParts)));

}  // namespace
}  // namespace tallyfold
