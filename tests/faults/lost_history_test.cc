// A sealed file that is lost is noticed and remembered, and no error that passes costs a whole one.

#include "disk/forwarding_disk.h"
#include "engine/sealing/catalog_files.h"
#include "engine/sealing/deletion.h"
#include "faults/cold_rig.h"

namespace tallyfold::cold_rig {
namespace {

using namespace std::chrono_literals;
using sealed::Kind;
using sealed::ListedFile;
using testing::IsEmpty;
using testing::Not;

OverallMarker MarkerOf(CrashRig& rig) {
  return *MarkerFiles::Read(rig.files(), CrashRig::kDirectory)->found();
}

sealed::Catalog CatalogOf(CrashRig& rig) {
  return *ReadCatalog(rig.files(), CrashRig::kDirectory, MarkerOf(rig).catalog);
}

ListedFile First(CrashRig& rig, Kind kind) { return CatalogOf(rig).Series(kind).front(); }

std::string PathTo(CrashRig& rig, const ListedFile& file) {
  return PathsWith(rig, NameOf(file.identity)).at(0);
}

std::vector<LostHistory> LostOf(CrashRig& rig) { return rig.engine().statistics().lost_history; }

void Spoil(CrashRig& rig, const ListedFile& file) {
  const std::string path = PathTo(rig, file);
  ASSERT_OK(WriteRawFile(rig.files(), path, std::string(file.file_bytes, 'x')));
}

// The scrub is off, and the peer has every version.
void RunBesidePeer(const std::function<void(CrashRig&, RepairSource&)>& body) {
  CrashRig::Run(FewKeys(), [&](CrashRig& rig) {
    rig.engine_options().scrub_bytes_per_second = 0;
    ASSERT_OK(rig.Boot());
    ASSERT_OK(SealInRounds(rig, 3));
    CrashRig peer(rig.runtime(), rig.options());
    ASSERT_OK(Follow(peer, rig.model(), rig.model().tip()));
    HealthyPeer source(peer);
    body(rig, source);
  });
}

void ExpectFetched(CrashRig& rig, RepairSource& peer) {
  ASSERT_THAT(LostOf(rig), Not(IsEmpty()));
  EXPECT_NE(rig.engine().statistics().map().Whole(), rig.engine().held());
  ASSERT_OK(rig.engine().FetchLostHistory(peer));
  rig.runtime().Sleep(3min);
  EXPECT_THAT(LostOf(rig), IsEmpty());
  EXPECT_GT(SealedOf(rig).repairs, 0);
  EXPECT_OK(rig.engine().ReadAt(Version{1}));
}

TEST(SealedDeletion, TakesOnlyDraftsAndWhatTheMarkerHasGivenUp) {
  RunBesidePeer([](CrashRig& rig, RepairSource&) {
    rig.Stop();
    OverallMarker marker = MarkerOf(rig);
    const ListedFile records = First(rig, Kind::kRecords);
    const auto remove = [&](const std::string& path) {
      return DeleteSealedFile(rig.files(), marker, CatalogOf(rig), path);
    };
    const std::string stray = JoinPath(PathOf("transactions"), NameOf(sealed::Identity{1, 2}));
    EXPECT_TRUE(HasCode(remove(stray), Code::kInvalid));
    EXPECT_OK(remove(DraftOf(stray)));
    EXPECT_TRUE(HasCode(remove(DraftOf(PathTo(rig, records))), Code::kInvalid));
    marker.floor = records.description.last;
    EXPECT_TRUE(HasCode(remove(PathTo(rig, records)), Code::kInvalid));
    marker.floor = Next(marker.floor);
    EXPECT_TRUE(HasCode(remove(PathTo(rig, First(rig, Kind::kTable))), Code::kInvalid));
    EXPECT_OK(remove(PathTo(rig, records)));
    EXPECT_THAT(PathsWith(rig, NameOf(records.identity)), IsEmpty());
  });
}

TEST(LostSealedFile, IsNoticedUnderAnIdleEngine) {
  RunBesidePeer([](CrashRig& rig, RepairSource& peer) {
    ASSERT_OK(RemoveFile(rig.disk(), PathTo(rig, First(rig, Kind::kRecords))));
    rig.runtime().Sleep(10s);
    ExpectFetched(rig, peer);
  });
}

TEST(LostSealedFile, IsNoticedInTheColdFolder) {
  RunWithColdFiles([](CrashRig& rig) {
    CrashRig peer(rig.runtime(), rig.options());
    ASSERT_OK(Follow(peer, rig.model(), rig.model().tip()));
    HealthyPeer source(peer);
    rig.Stop();
    for (const std::string& path : PathsWith(rig, "", kCold)) ASSERT_OK(rig.files().Remove(path));
    rig.engine_options().scrub_bytes_per_second = 0;
    ASSERT_OK(rig.Recover());
    rig.runtime().Sleep(20s);
    ExpectFetched(rig, source);
    ExpectWholeAndTidy(rig);
  });
}

TEST(LostSealedFile, IsRememberedAcrossARestart) {
  RunBesidePeer([](CrashRig& rig, RepairSource& peer) {
    rig.Stop();
    Spoil(rig, First(rig, Kind::kRecords));
    ASSERT_OK(rig.Open());
    EXPECT_TRUE(HasCode(rig.engine().ReadAt(Version{1}), Code::kCorrupt));
    rig.Stop();
    ASSERT_OK(rig.Open());
    rig.runtime().Sleep(10s);
    ExpectFetched(rig, peer);
    EXPECT_THAT(PathsWith(rig, "lost-files"), IsEmpty());
  });
}

class DiskWithBadInode final : public ForwardingDisk {
 public:
  DiskWithBadInode(Disk& below, std::string path) : ForwardingDisk(below), path_(std::move(path)) {}

  Result<std::unique_ptr<File>> Open(const std::string& path, OpenMode mode) override {
    if (path == path_) return failure_;
    return below().Open(path, mode);
  }
  Status Remove(const std::string& path) override {
    return path == path_ ? failure_ : below().Remove(path);
  }

 private:
  const std::string path_;
  const Status failure_{Code::kIo, "structure needs cleaning"};
};

TEST(LostSealedFile, WithABadInodeIsFetchedAndSealingGoesOn) {
  RunBesidePeer([](CrashRig& rig, RepairSource& peer) {
    rig.Stop();
    DiskWithBadInode disk(rig.disk(), PathTo(rig, First(rig, Kind::kRecords)));
    const auto engine = *Engine::Open(rig.engine_options(), disk, rig.runtime());
    EXPECT_TRUE(HasCode(engine->ReadAt(Version{1}), Code::kIo));
    rig.runtime().Sleep(10s);
    ASSERT_OK(engine->FetchLostHistory(peer));
    rig.runtime().Sleep(10s);
    EXPECT_OK(engine->ReadAt(Version{1}));
    EXPECT_OK(engine->Compact());
  });
}

TEST(LostSealedFile, IsNotWhatAnOutageOfReadsMakes) {
  RunBesidePeer([](CrashRig& rig, RepairSource&) {
    rig.Stop();
    const std::vector<std::string> before = PathsWith(rig, ".sealed");
    rig.engine_options().scrub_bytes_per_second = 256 << 20;
    ASSERT_OK(rig.Open());
    rig.Settle();
    Inject(rig, "fail times=forever op=read path=/node/state_");
    Inject(rig, "fail times=forever op=read path=/node/transactions");
    EXPECT_TRUE(HasCode(rig.engine().ReadAt(Version{1}), Code::kIo));
    rig.runtime().Sleep(5s);
    EXPECT_THAT(LostOf(rig), IsEmpty());
    rig.disk().ClearFaults();
    rig.Settle();
    EXPECT_EQ(PathsWith(rig, ".sealed"), before);
  });
}

TEST(LostSealedFile, OnTheColdVolumeGivesWayToItsHotOriginal) {
  RunBesidePeer([](CrashRig& rig, RepairSource&) {
    rig.Stop();
    ASSERT_OK(SetColdDirectory(rig));
    Inject(rig, "fail times=forever effect=none op=rename path=.sealed");
    ASSERT_OK(rig.Open());
    rig.runtime().Sleep(20s);
    ASSERT_GT(SealedOf(rig).cold_bytes, 0);
    for (const std::string& path : PathsWith(rig, ".sealed", kCold))
      ASSERT_OK(RemoveFile(rig.disk(), path));
    rig.disk().ClearFaults();
    rig.runtime().Sleep(1min);
    EXPECT_THAT(LostOf(rig), IsEmpty());
    ExpectWholeAndTidy(rig);
  });
}

TEST(LostSealedFile, IsMadeAgainBesideABadSectorOnAReadOnlyColdVolume) {
  RunWithColdFiles([](CrashRig& rig) {
    const ListedFile records = *CatalogOf(rig).Find(Kind::kRecords, 0, Version{5});
    std::string bytes = *ReadRawFile(rig.files(), PathTo(rig, records));
    bytes[0] ^= 1;
    ASSERT_OK(WriteRawFile(rig.files(), PathTo(rig, records), bytes));
    Inject(rig, "fail times=forever op=changes path=/cold");
    const ListedFile table = CatalogOf(rig).Series(Kind::kTable).back();
    ASSERT_OK(RemoveFile(rig.disk(), PathTo(rig, table)));
    for (int read = 0; read < 100; ++read) {
      ASSERT_OK(rig.engine().ReadAt(Version{5}));
      rig.runtime().Sleep(200ms);
    }
    EXPECT_FALSE(CatalogOf(rig).Lists(table));
    EXPECT_THAT(LostOf(rig), IsEmpty());
  });
}

}  // namespace
}  // namespace tallyfold::cold_rig
