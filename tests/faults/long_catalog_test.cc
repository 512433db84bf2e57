// A long catalog is stored as a base and an amendment, and survives what a short one does.

#include <gmock/gmock.h>

#include <random>

#include "base/check.h"
#include "disk/files.h"
#include "disk/memory_disk.h"
#include "engine/marker.h"
#include "engine/sealing/catalog_files.h"
#include "faults/scenarios.h"

namespace tallyfold {
namespace {

using namespace std::chrono_literals;
using sealed::ListedFile;

// The catalogs alone, with files that exist nowhere.
class Catalogs {
 public:
  static constexpr const char* kDirectory = "/catalogs";

  Catalogs() {
    TF_CHECK(CreateDirectories(*disk, kDirectory).ok());
    sealed::CatalogChange change{.cold = sealed::ColdFolder{"/cold"}};
    while (change.added.size() < CatalogStore::kLeastBaseFiles + 100)
      change.added.push_back(NextFile());
    Publish(change);
  }

  ListedFile NextFile() {
    last_ = Next(last_);
    return {.identity = {random(), random()},
            .description = {.first = last_, .last = last_},
            .file_bytes = 8192,
            .cold_folder = random() % 2 == 0 ? "/cold" : ""};
  }

  void Publish(const sealed::CatalogChange& change) {
    current = *current.With(change);
    CatalogStore::Stored stored = *store.Write(current, change);
    hash = stored.hash;
    store.OnPublished(std::move(stored));
    ASSERT_OK(store.RemoveOthers());
  }

  void ExpectStored() {
    EXPECT_TRUE(*ReadCatalog(*disk, kDirectory, hash) == current);
    EXPECT_EQ(Paths().size(), 4);
  }
  std::vector<std::string> Paths() { return *ListFiles(*disk, kDirectory); }

  const std::unique_ptr<Disk> disk = NewMemoryDisk();
  std::mt19937_64 random{1};
  sealed::Catalog current;
  Hash hash;
  CatalogStore store{*disk, kDirectory, {}};

 private:
  Version last_{};
};

TEST(LongCatalog, EveryKindOfChangeIsReadBackAndFewWriteTheWholeList) {
  Catalogs catalogs;
  const std::size_t whole_bytes = catalogs.current.Encode().size();
  std::size_t whole_writes = 0;
  for (int step = 0; step < 200; ++step) {
    const sealed::Catalog& current = catalogs.current;
    const auto any = [&](std::size_t part) {
      // Recent files change more often than others.
      const std::size_t among = step % 2 == 0 ? 5 : current.files().size() / 2;
      return current.files()
          .end()[-1 - static_cast<std::ptrdiff_t>(catalogs.random() % among * 2 + part)];
    };
    sealed::CatalogChange change{.added = {catalogs.NextFile(), catalogs.NextFile()},
                                 .given_up = {any(0).identity},
                                 .cold = sealed::ColdFolder{"/cold", 1U + step},
                                 .moved = {any(1)}};
    change.moved[0].certificate = std::to_string(step);
    change.moved[0].range = step % 3 == 0 ? 1 : sealed::kLiveRange;
    for (const ListedFile& file : current.retired()) {
      change.deleted.push_back(file.identity);
      if (step % 5 == 0) change.added.push_back(file);
    }
    if (step == 199) change.cold->path = "/elsewhere";
    const std::uint64_t written_bytes = catalogs.disk->counters().written_bytes;
    ASSERT_NO_FATAL_FAILURE(catalogs.Publish(change));
    if (catalogs.disk->counters().written_bytes - written_bytes > whole_bytes) ++whole_writes;
    catalogs.ExpectStored();
  }
  EXPECT_THAT(whole_writes, testing::AllOf(testing::Ge(2), testing::Le(3)));
  EXPECT_EQ(ReadNewestCatalog(*catalogs.disk, Catalogs::kDirectory)->hash, catalogs.hash);
}

TEST(LongCatalog, AnyLostCopiesAreWrittenAgainOrReplaced) {
  for (unsigned lost = 0; lost < 16; ++lost) {
    SCOPED_TRACE(lost);
    Catalogs catalogs;
    catalogs.Publish({.added = {catalogs.NextFile()}});
    std::vector<std::string> paths = catalogs.Paths();
    std::ranges::sort(paths);
    for (std::size_t i = 0; i < paths.size(); ++i) {
      if ((lost >> i) % 2 == 0) continue;
      ASSERT_OK(i % 2 == 0 ? RemoveFile(*catalogs.disk, paths[i])
                           : WriteRawFile(*catalogs.disk, paths[i], "spoiled"));
    }
    const bool is_whole = lost % 4 != 3 && lost / 4 != 3;
    EXPECT_EQ(ReadCatalog(*catalogs.disk, Catalogs::kDirectory, catalogs.hash).status().code(),
              is_whole ? Code::kOk : Code::kCorrupt);
    // A base alone is out of date.
    EXPECT_EQ(ReadNewestCatalog(*catalogs.disk, Catalogs::kDirectory)->hash,
              is_whole ? catalogs.hash : Hash{});

    const std::vector<std::string> left = catalogs.Paths();
    ASSERT_OK(CatalogStore(*catalogs.disk, Catalogs::kDirectory, catalogs.hash).RemoveOthers());
    EXPECT_EQ(catalogs.Paths(), left);
    ASSERT_EQ(*catalogs.store.Mend(catalogs.current), is_whole);
    if (!is_whole) catalogs.Publish({});
    catalogs.ExpectStored();
    for (const std::string& path : catalogs.Paths())
      EXPECT_OK(ReadCheckedFile(*catalogs.disk, path));
  }
}

Status SealMore(CrashRig& rig) {
  TF_TRY(rig.CommitBlocks(1));
  return rig.engine().Compact();
}

TEST(LongCatalog, AnEngineKeepsItThroughPowerCutsAndLostCopies) {
  const HistoryOptions history{.key_count = 20, .genesis_keys = 10, .max_transactions = 2};
  CrashRig::Run({.history = history, .damages_files = true}, [](CrashRig& rig) {
    // Snapshots then come often, and no merge crosses one.
    rig.engine_options().tuning.stack_bytes = 1;
    ASSERT_OK(rig.Boot());
    const auto file_count = [&] { return rig.engine().statistics().sealed.files; };
    for (int round = 0; file_count() < CatalogStore::kLeastBaseFiles + 100; ++round) {
      ASSERT_LT(round, 400) << file_count();
      ASSERT_OK(SealMore(rig));
      rig.runtime().Sleep(2s);
    }
    const auto expect_whole = [&] {
      rig.CutPower();
      ASSERT_OK(rig.Recover());
      ASSERT_OK(SealMore(rig));
      rig.runtime().Sleep(5s);
      EXPECT_EQ(PathsWith(rig, "catalog-").size(), 4);
      EXPECT_EQ(PathsWith(rig, ".sealed").size(), file_count());
      EXPECT_TRUE(rig.engine().statistics().damage.empty());
    };
    // The first change after a start writes a base, and the next only amends it.
    for (std::uint64_t after = 0; after < 30; ++after) {
      SCOPED_TRACE(after);
      rig.Stop();
      ASSERT_OK(rig.Recover());
      rig.disk().Inject({.kind = Fault::Kind::kPowerCut, .path = "/catalog-", .after = after});
      while (SealMore(rig).ok() && !rig.disk().down()) rig.runtime().Sleep(1s);
      ASSERT_NO_FATAL_FAILURE(expect_whole());
    }
    rig.engine_options().scrub_bytes_per_second = 64 << 10;
    ASSERT_NO_FATAL_FAILURE(expect_whole());
    for (const std::string& path : PathsWith(rig, "catalog-"))
      ASSERT_OK(RemoveFile(rig.files(), path));
    rig.runtime().Sleep(2min);
    EXPECT_EQ(PathsWith(rig, "catalog-").size(), 4);
    ASSERT_NO_FATAL_FAILURE(expect_whole());
    const auto verified = VerifyDirectory(rig.engine_options(), rig.files(), rig.runtime());
    ASSERT_OK(verified);
    EXPECT_EQ(verified->damaged_sealed_files, 0);
  });
}

}  // namespace
}  // namespace tallyfold
