// Whatever a node mends while its logs are whole, it mends once sealed files have replaced them.

#include <gmock/gmock.h>

#include <map>
#include <mutex>
#include <random>

#include "base/blocking_mutex.h"
#include "base/coding.h"
#include "disk/files.h"
#include "engine/marker.h"
#include "engine/sealing/catalog_files.h"
#include "faults/scenarios.h"
#include "log/log.h"
#include "sealed/policy.h"
#include "sealed/records/boundary.h"
#include "sealed/table/table.h"
#include "support/sampling.h"

namespace tallyfold {
namespace {

using namespace std::chrono_literals;
using sealed::Kind;
using testing::IsEmpty;
using Paths = std::vector<std::string>;
using Harm = std::function<void(CrashRig&)>;

constexpr std::size_t kShard = 3;
constexpr std::string_view kFolder = "state_03";

RigOptions Options(std::uint64_t seed = 1, std::size_t keys = 160) {
  return {.seed = seed,
          .history = {.key_count = keys,
                      .genesis_keys = keys / 3,
                      .max_transactions = keys / 8,
                      .large_value_bytes = 3000},
          .damages_files = true};
}

OverallMarker MarkerOf(CrashRig& rig) {
  return *MarkerFiles::Read(rig.files(), CrashRig::kDirectory)->found();
}

sealed::Catalog CatalogOf(CrashRig& rig) {
  return *ReadCatalog(rig.files(), CrashRig::kDirectory, MarkerOf(rig).catalog);
}

Paths SealedPaths(CrashRig& rig, Kind kind) {
  const bool are_records = kind == Kind::kRecords;
  const sealed::Catalog catalog = CatalogOf(rig);
  Paths paths;
  for (const sealed::ListedFile& file : catalog.Series(kind, are_records ? 0 : kShard)) {
    paths.push_back(
        JoinPath(PathOf(are_records ? "transactions" : kFolder), sealed::NameOf(file.identity)));
  }
  return paths;
}

Paths PathsIn(CrashRig& rig, std::string_view store, std::string_view part) {
  Paths paths = *ListFiles(rig.files(), PathOf(store));
  std::erase_if(paths, [&](const auto& path) { return path.find(part) == std::string::npos; });
  return paths;
}

void Remove(CrashRig& rig, const Paths& paths) {
  EXPECT_FALSE(paths.empty());
  for (const std::string& path : paths) ASSERT_OK(RemoveAll(rig.files(), path));
}

// Flips a bit in every 64 bytes of the range.
void Spoil(CrashRig& rig, const std::string& path, std::size_t begin = 0,
           std::size_t end = SIZE_MAX) {
  std::string bytes = *ReadRawFile(rig.files(), path);
  for (std::size_t at = begin; at < std::min(end, bytes.size()); at += 64) bytes[at] ^= 1;
  ASSERT_OK(WriteRawFile(rig.files(), path, bytes));
}

Harm Removes(std::string_view store, std::string_view part = "") {
  return [=](CrashRig& rig) { Remove(rig, PathsIn(rig, store, part)); };
}

Harm Removes(Kind kind) {
  return [=](CrashRig& rig) { Remove(rig, SealedPaths(rig, kind)); };
}

Harm Spoils(std::string_view store, std::string_view part) {
  return [=](CrashRig& rig) {
    for (const std::string& path : PathsIn(rig, store, part)) Spoil(rig, path);
  };
}

Harm SpoilsFrame(std::string_view store, std::uint64_t above_horizon) {
  return [=](CrashRig& rig) {
    const OverallMarker marker = MarkerOf(rig);
    const Horizon horizon = marker.HorizonOf(store);
    Log log(rig.files(), {.directory = PathOf(store),
                          .ledger = marker.identity.ledger,
                          .store = std::string(store),
                          .horizon = horizon});
    ASSERT_OK(log.FindEnd(horizon.before()));
    const Location place =
        log.Locate(log.Find(Version{Number(horizon.version) + above_horizon})->position);
    Spoil(rig, place.file, place.offset, place.offset + 1);
  };
}

void LoseCatalog(CrashRig& rig) {
  const std::vector<std::string> names = *rig.files().List(CrashRig::kDirectory);
  for (const std::string& name : names) {
    if (IsCatalogFileName(name)) Remove(rig, {PathOf(name)});
  }
}

Harm Both(const Harm& one, const Harm& other) {
  return [=](CrashRig& rig) {
    one(rig);
    other(rig);
  };
}

// Leaves the rig stopped, with some sealed versions and some unsealed ones above its horizon.
Status Age(CrashRig& rig, std::size_t rounds = 3, bool takes_snapshots = true) {
  Tuning& tuning = rig.engine_options().tuning;
  tuning.seal_interval_ms = UINT32_MAX;
  tuning.logged_versions = 2;
  if (takes_snapshots) tuning.stack_bytes = 1;
  rig.engine_options().await_repair = true;
  TF_TRY(rig.Boot());
  for (std::size_t round = 0; round < rounds; ++round) {
    TF_TRY(rig.CommitBlocks(4));
    TF_TRY(rig.engine().Compact());
    rig.runtime().Sleep(20s);
  }
  TF_TRY(rig.Commit(WideBlock("splits buckets", rig.options().history.key_count)));
  TF_TRY(rig.CommitBlocks(2));
  rig.Stop();
  EXPECT_EQ(Number(MarkerOf(rig).horizon()), 4 * rounds - 2);
  return {};
}

// Leaves the rig stopped, with versions 5 to 7 both in files of their own and in the logs.
Status SealAboveTheHorizon(CrashRig& rig) {
  TF_TRY(Age(rig, 1, false));
  rig.engine_options().tuning.logged_versions = 100;
  TF_TRY(rig.Open());
  TF_TRY(rig.engine().Compact());
  rig.Stop();
  return {};
}

bool ReadsBackWhole(CrashRig& rig) {
  ReadBackProgress progress = *rig.engine().ReadBack(0);
  while (progress.stage == ReadBackProgress::Stage::kUnderWay) {
    rig.runtime().Sleep(100ms);
    progress = *rig.engine().ReadBack(progress.ticket);
  }
  return progress.stage == ReadBackProgress::Stage::kWhole;
}

// Each leaf among the roots becomes an inner node, wherever that gives the same state root.
ByteList CallLeavesInner(const ByteList& reply, std::span<const Header> headers) {
  std::vector<sealed::ShardRoots> all = *sealed::CheckShardRoots(reply, headers);
  ByteList lies;
  for (sealed::ShardRoots& roots : all) {
    Reader reader(reply[lies.size()]);
    sealed::OnlyEntries leaves;
    for (std::size_t shard = 0; shard < kShardCount; ++shard) {
      if (reader.ReadByte() != 0) leaves[shard].key_hash = reader.ReadHash();
      if (roots[shard].shape != Subtree::Shape::kLeaf) continue;
      leaves[shard].value_hash = reader.ReadHash();
      if (!roots[shard ^ 1].empty()) roots[shard].shape = Subtree::Shape::kInner;
    }
    lies.Add(sealed::EncodeShardRoots(roots, leaves));
  }
  return lies;
}

// Another node, which starts only if it is asked for more than the genesis could give.
class Peer final : public RepairSource {
 public:
  explicit Peer(CrashRig& rig)
      : model_(rig.model()), rig_(rig.runtime(), Unpruned(rig.options())), mutex_(rig.runtime()) {}

  Result<VersionRecords> FetchRecords(Version version) override {
    if (version < floor) return Status(Code::kPruned, "the peer has pruned it");
    ++fetched;
    TF_TRY(Start());
    return HealthyPeer(rig_).FetchRecords(version);
  }
  Result<EntryList> FetchEntries(const Header& header, const Prefix& prefix) override {
    return ModelEntries(model_.StateAt(header.version), prefix);
  }
  Result<ByteList> FetchShardRoots(std::span<const Header> headers) override {
    TF_TRY(Start());
    TF_ASSIGN(
        const ByteList reply,
        rig_.engine().ShardRoots(lies ? Version{0} : headers.front().version, headers.size()));
    return calls_leaves_inner ? CallLeavesInner(reply, headers) : reply;
  }

  Version floor{};
  bool lies = false;
  bool calls_leaves_inner = false;
  std::size_t fetched = 0;

 private:
  static RigOptions Unpruned(RigOptions options) {
    options.retained_versions.reset();
    return options;
  }

  // A repair asks for several shards at once.
  Status Start() {
    const std::lock_guard lock(mutex_);
    return Follow(rig_, model_, model_.tip());
  }

  const Model model_;
  CrashRig rig_;
  BlockingMutex mutex_;
};

// Does what a node does about the damage that its scrub finds.
Status Mend(CrashRig& rig, Peer& peer) {
  if (rig.disk().down()) rig.Kill();
  if (!rig.is_open()) TF_TRY(rig.Open());
  for (int round = 0; round < 6; ++round) {
    const EngineStatistics statistics = rig.engine().statistics();
    if (!statistics.damage.empty() || !statistics.error.ok()) TF_TRY(rig.engine().Repair(&peer));
    if (ReadsBackWhole(rig)) return {};
    TF_TRY(rig.engine().FetchLostHistory(peer));
    rig.runtime().Sleep(70s);
  }
  return Error(Code::kInternal, "the damage stays");
}

Status MendWithPeer(CrashRig& rig) {
  Peer peer(rig);
  return Mend(rig, peer);
}

// The repair is durable, every version reads right, and sealing goes on over what was repaired.
void ExpectMended(CrashRig& rig) {
  rig.CutPower();
  ASSERT_OK(rig.Recover());
  EXPECT_TRUE(ReadsBackWhole(rig));
  ExpectEngineMatches(rig.engine(), rig.model());
  ASSERT_OK(rig.CommitBlocks(3));
  rig.Settle();
  ASSERT_OK(rig.engine().Compact());
  rig.Settle();
  ExpectSnapshotMatches(**rig.engine().ReadAt(rig.model().tip()), rig.model());
  const EngineStatistics statistics = rig.engine().statistics();
  EXPECT_EQ(statistics.repairs + statistics.sealed.stray_files, 0);
  EXPECT_TRUE(statistics.is_whole());
  EXPECT_THAT(PathsIn(rig, kFolder, ".sealed.new"), IsEmpty());
  EXPECT_THAT(PathsIn(rig, "transactions", ".sealed.new"), IsEmpty());
  const auto verified = VerifyDirectory(rig.engine_options(), rig.files(), rig.runtime());
  ASSERT_OK(verified);
  EXPECT_EQ(verified->damaged_sealed_files, 0);
}

struct Case {
  std::string name;
  Harm harm;
  // The versions whose records only peers have, of the 15 that there are.
  std::size_t most_fetched = 0;

  friend void PrintTo(const Case& one, std::ostream* out) { *out << one.name; }
};

std::vector<Case> Cases() {
  return {
      {"Pages", Spoils(kFolder, "pages_")},
      {"LostPages", Removes(kFolder, "pages_")},
      {"Checkpoints", Removes("merkle", "tree_")},
      {"MerkleFolder", Removes("merkle")},
      {"MerkleFrame", SpoilsFrame("merkle", 0)},
      {"ShardFrameAtTheHorizon", SpoilsFrame(kFolder, 0)},
      {"ShardFrameAboveTheHorizon", SpoilsFrame(kFolder, 1)},
      {"ShardTail", SpoilsFrame(kFolder, 5)},
      {"ShardLog", Removes(kFolder, ".log")},
      {"Base", Removes(kFolder, "base_")},
      {"ShardFolder", Removes(kFolder)},
      {"PagesAndSealedFiles", Both(Spoils(kFolder, "pages_"), Spoils(kFolder, ".sealed"))},
      {"Metadata", Removes("metadata")},
      {"Accumulator", Removes("accumulator")},
      {"AccumulatorFrame", SpoilsFrame("accumulator", 0)},
      {"EventsFrame", SpoilsFrame("events", 0)},
      {"WriteSets", Removes("write_sets"), 3},
      {"TransactionsFolder", Removes("transactions"), 15 + 5},
      {"TransactionsAndShardFolders", Both(Removes("transactions"), Removes(kFolder)), SIZE_MAX},
      {"CatalogAndAccumulator", Both(Removes("accumulator"), LoseCatalog)},
      {"CatalogAndShardFolder", Both(Removes(kFolder), LoseCatalog)},
      {"CatalogAndBothFolders", Both(Both(Removes("transactions"), Removes(kFolder)), LoseCatalog),
       SIZE_MAX},
      {"CheckpointsAndSealedFiles", Both(Removes("merkle", "tree_"), Removes(kFolder, ".sealed"))},
  };
}

struct MendingWithoutLogs : testing::TestWithParam<Case> {
  static void Run(const RigOptions& options, bool takes_snapshots) {
    CrashRig::Run(options, [&](CrashRig& rig) {
      ASSERT_OK(Age(rig, 3, takes_snapshots));
      GetParam().harm(rig);
      Peer peer(rig);
      ASSERT_OK(Mend(rig, peer));
      EXPECT_TRUE(options.retained_versions || peer.fetched <= GetParam().most_fetched)
          << peer.fetched;
      ExpectMended(rig);
    });
  }
};
INSTANTIATE_TEST_SUITE_P(Harm, MendingWithoutLogs, testing::ValuesIn(Cases()),
                         testing::PrintToStringParamName());
TEST_P(MendingWithoutLogs, OverTheBase) { Run(Options(1 + ExtraSeed()), false); }
TEST_P(MendingWithoutLogs, OverASnapshot) { Run(Options(2 + ExtraSeed()), true); }
TEST_P(MendingWithoutLogs, UnderRetention) {
  RigOptions options = Options(3 + ExtraSeed());
  options.retained_versions = 10;
  Run(options, true);
}

// Each kind of file that a node keeps. Some may not be there.
std::map<std::string, Paths> FilesByKind(CrashRig& rig) {
  const auto some = [](Paths paths, std::size_t index) {
    return paths.empty() ? paths : Paths{paths[std::min(index, paths.size() - 1)]};
  };
  std::map<std::string, Paths> kinds = {
      {"first table", some(SealedPaths(rig, Kind::kTable), 0)},
      {"last table", some(SealedPaths(rig, Kind::kTable), SIZE_MAX)},
      {"snapshots", SealedPaths(rig, Kind::kSnapshot)},
      {"marks", SealedPaths(rig, Kind::kMarks)},
      {"first records", some(SealedPaths(rig, Kind::kRecords), 0)},
      {"last records", some(SealedPaths(rig, Kind::kRecords), SIZE_MAX)},
      {"checkpoint", PathsIn(rig, "merkle", "tree_03")},
      {"pages", PathsIn(rig, kFolder, "pages_")},
      {"base", PathsIn(rig, kFolder, "base_0")},
      {"base index", PathsIn(rig, kFolder, "base_index")},
      {"another shard", PathsIn(rig, "state_09", "")},
      {"catalog", PathsWith(rig, "catalog-")},
      {"seams", PathsWith(rig, "seams")}};
  for (const char* const store :
       {"transactions", "events", "write_sets", "metadata", "accumulator", "merkle", "state_03"})
    kinds[fmt::format("log of {}", store)] = PathsIn(rig, store, ".log");
  return kinds;
}

// `chooses` is asked once about each kind, by its index.
void LoseAndMend(std::uint64_t seed, const std::function<bool(std::size_t)>& chooses) {
  RigOptions options = Options(seed);
  if (seed % 3 == 2) options.retained_versions = 10;
  CrashRig::Run(options, [&](CrashRig& rig) {
    ASSERT_OK(Age(rig, 3, /*takes_snapshots=*/seed % 2 == 0));
    std::string lost = fmt::format("with seed {}, it lost", seed);
    for (std::size_t index = 0; const auto& [name, paths] : FilesByKind(rig)) {
      if (!chooses(index++)) continue;
      lost += ", " + name;
      for (const std::string& path : paths) ASSERT_OK(RemoveFile(rig.files(), path));
    }
    SCOPED_TRACE(lost);
    ASSERT_OK(MendWithPeer(rig));
    ExpectMended(rig);
  });
}

constexpr std::size_t kKindsOfFile = 20;

struct LostTogether : testing::TestWithParam<std::size_t> {};
INSTANTIATE_TEST_SUITE_P(Kinds, LostTogether, testing::Range<std::size_t>(0, kKindsOfFile));

TEST_P(LostTogether, AnyTwoAreMended) {
  for (std::size_t other = 0; other < GetParam(); ++other) {
    LoseAndMend(GetParam() + other + ExtraSeed(),
                [&](std::size_t index) { return index == GetParam() || index == other; });
  }
}

TEST_P(LostTogether, SoAreMany) {
  for (std::uint64_t turn = 0; turn < 3; ++turn) {
    const std::uint64_t seed = 3 * GetParam() + turn + 100 * ExtraSeed();
    std::mt19937_64 random(seed);
    LoseAndMend(seed, [&](std::size_t) { return random() % kKindsOfFile <= GetParam(); });
  }
}

TEST(LostHistory, TablesAndSnapshotsComeBackWhileCommitsGoOn) {
  CrashRig::Run(Options(), [](CrashRig& rig) {
    ASSERT_OK(Age(rig));
    Both(Removes(Kind::kTable), Removes(Kind::kSnapshot))(rig);
    rig.disk().Inject(
        {.kind = Fault::Kind::kHold, .operations = Operations::kSync, .path = ".sealed"});
    ASSERT_OK(rig.Open());
    rig.Settle();
    ASSERT_EQ(rig.disk().tally().held, 1);
    EXPECT_THAT(rig.engine().statistics().lost_history.front().ToString(),
                testing::StartsWith("sealed writes of state_03, versions 1 to 12: "));
    ASSERT_OK(rig.CommitBlocks(3));
    EXPECT_FALSE(ReadsBackWhole(rig));
    rig.disk().Release();
    rig.Settle();
    EXPECT_TRUE(rig.engine().statistics().is_whole());
    EXPECT_EQ(rig.engine().statistics().recoveries, 1);
    EXPECT_THAT(SealedPaths(rig, Kind::kSnapshot), testing::SizeIs(3));
    ExpectMended(rig);
  });
}

TEST(LostHistory, FilesDoNotEachWaitForARoundOfSealing) {
  CrashRig::Run(Options(), [](CrashRig& rig) {
    ASSERT_OK(Age(rig));
    Removes(Kind::kTable)(rig);
    rig.engine_options().tuning.seal_interval_ms = 1;
    ASSERT_OK(rig.Open());
    rig.disk().Inject(
        {.kind = Fault::Kind::kHold, .operations = Operations::kSync, .path = "transactions"});
    rig.Settle();
    ASSERT_EQ(rig.disk().tally().held, 1);
    EXPECT_TRUE(rig.engine().statistics().is_whole());
    rig.disk().Release();
  });
}

TEST(LostHistory, FetchedRecordsAreServedWhileASnapshotIsWritten) {
  bool is_served = false;
  CrashRig::Run(Options(), [&](CrashRig& rig) {
    ASSERT_OK(Age(rig));
    Remove(rig, {SealedPaths(rig, Kind::kRecords).front()});
    Remove(rig, {SealedPaths(rig, Kind::kSnapshot).at(1)});
    rig.disk().Inject({.kind = Fault::Kind::kHold,
                       .operations = Operations::kRead,
                       .path = SealedPaths(rig, Kind::kTable).at(1)});
    ASSERT_OK(rig.Open());
    rig.runtime().Sleep(10s);
    ASSERT_EQ(rig.disk().tally().held, 1);
    Peer peer(rig);
    ASSERT_OK(rig.engine().FetchLostHistory(peer));
    rig.runtime().Sleep(5min);
    is_served = rig.engine().ReadAt(Version{2}).ok();
    rig.disk().Release();
    rig.runtime().Sleep(1min);
    EXPECT_OK(rig.engine().ReadAt(Version{2}));
  });
  EXPECT_TRUE(is_served);
}

// Leaves the sealer in the middle of a snapshot of the first shard.
void HoldASnapshot(CrashRig& rig) {
  rig.engine_options().tuning.stack_bytes = 1;
  rig.disk().Inject(
      {.kind = Fault::Kind::kHold, .operations = Operations::kSync, .path = ".sealed"});
  ASSERT_OK(rig.Open());
  rig.runtime().Sleep(5s);
  ASSERT_EQ(rig.disk().tally().held, 1);
}

TEST(LostHistory, ATableIsMadeAgainWhileASnapshotIsWritten) {
  CrashRig::Run(Options(), [&](CrashRig& rig) {
    ASSERT_OK(Age(rig, 3, false));
    ASSERT_NO_FATAL_FAILURE(HoldASnapshot(rig));
    const Paths lost = SealedPaths(rig, Kind::kTable);
    Remove(rig, lost);
    rig.runtime().Sleep(1min);
    EXPECT_EQ(rig.engine().statistics().sealed.repairs, lost.size());
    EXPECT_TRUE(rig.engine().statistics().is_whole());
    rig.disk().Release();
    rig.runtime().Sleep(1min);
    ExpectMended(rig);
  });
}

TEST(LostHistory, ExpiredFilesAreDroppedWhileASnapshotIsWritten) {
  CrashRig::Run(Options(), [&](CrashRig& rig) {
    ASSERT_OK(Age(rig, 3, false));
    rig.engine_options().retained_versions = 16;
    ASSERT_NO_FATAL_FAILURE(HoldASnapshot(rig));
    const std::string oldest = SealedPaths(rig, Kind::kRecords).front();
    ASSERT_OK(rig.CommitBlocks(20));
    rig.runtime().Sleep(1min);
    EXPECT_TRUE(HasCode(rig.files().Stat(oldest), Code::kNotFound));
    rig.disk().Release();
    rig.runtime().Sleep(1min);
    ExpectMended(rig);
  });
}

TEST(SealedValues, OneThatItsRootDeniesIsRefused) {
  CrashRig::Run(Options(), [&](CrashRig& rig) {
    ASSERT_OK(Age(rig, 3, false));
    std::string key = "forged";
    while (ShardOf(ModelSha256(key)) != kShard) key += '.';
    const sealed::ListedFile table = CatalogOf(rig).Series(Kind::kTable, kShard).front();
    const sealed::Address address{PathOf(kFolder), table.identity};
    Remove(rig, {address.path()});
    sealed::Compressor compressor;
    auto writer = *sealed::TableWriter::Create(rig.files(), address, table.description, compressor);
    ASSERT_OK(writer.Add({{ModelSha256(key), Version{1}, 0}, key, "x"}));
    ASSERT_OK(writer.Finish());
    ASSERT_OK(rig.files().Rename(DraftOf(address.path()), address.path()));
    ASSERT_OK(rig.Open());
    const auto snapshot = *rig.engine().ReadAt(Version{1});
    const std::array<std::string_view, 1> keys = {key};
    EXPECT_TRUE(HasCode(snapshot->Get(keys), Code::kCorrupt));
    EXPECT_TRUE(HasCode(snapshot->Changes(key, 10), Code::kCorrupt));
    EXPECT_TRUE(HasCode(snapshot->Prove(keys), Code::kCorrupt));
  });
}

// Reads back a shard whose checkpointed pages are all bad, and which memory has replaced.
Status VerifyAfterReadingBack(bool is_stalled) {
  Status verified;
  CrashRig::Run(Options(), [&](CrashRig& rig) {
    ASSERT_OK(Age(rig, 1));
    Tuning& tuning = rig.engine_options().tuning;
    tuning.replay_bytes = Tuning().replay_bytes;
    tuning.replay_reads = Tuning().replay_reads;
    ASSERT_OK(rig.Open());
    ASSERT_OK(rig.engine().Compact());
    ASSERT_OK(rig.Commit(WideBlock("replaces every bucket", 3000)));
    rig.Settle();
    Spoils(kFolder, "pages_")(rig);
    ASSERT_OK(is_stalled ? rig.Prepare(WideBlock("never certified")) : Status());
    if (is_stalled && !ReadsBackWhole(rig)) {
      ASSERT_OK(rig.engine().Repair(nullptr));
      ASSERT_OK(rig.Recover());
      ASSERT_OK(rig.Prepare(WideBlock("never certified")));
    }
    ASSERT_TRUE(ReadsBackWhole(rig));
    rig.Stop();
    verified = VerifyDirectory(rig.engine_options(), rig.files(), rig.runtime()).status();
  });
  return verified;
}

TEST(ReadingBack, CoversThePagesThatAStartNeeds) { EXPECT_OK(VerifyAfterReadingBack(false)); }

TEST(ReadingBack, CoversThemWhileAVersionAwaitsItsCertificate) {
  EXPECT_OK(VerifyAfterReadingBack(true));
}

TEST(LostHistory, ASeriesThatIsSealedAgainFallsIntoStepWithTheOthers) {
  CrashRig::Run(Options(), [](CrashRig& rig) {
    ASSERT_OK(SealAboveTheHorizon(rig));
    Remove(rig, {SealedPaths(rig, Kind::kRecords).back()});
    ASSERT_OK(rig.Open());
    ASSERT_OK(rig.CommitBlocks(3));
    ASSERT_OK(rig.engine().Compact());
    EXPECT_EQ(CatalogOf(rig).sealed_point(), rig.model().tip());
  });
}

TEST(LostHistory, RecordsAreNotGivenUpToLogsThatDoNotReadBack) {
  CrashRig::Run(Options(), [](CrashRig& rig) {
    ASSERT_OK(SealAboveTheHorizon(rig));
    const std::string path = SealedPaths(rig, Kind::kRecords).back();
    Spoil(rig, path);
    SpoilsFrame("events", 3)(rig);
    ASSERT_OK(rig.Open());
    EXPECT_FALSE((*rig.engine().ReadAt(Version{5}))->Records().ok());
    rig.runtime().Sleep(1min);
    EXPECT_OK(rig.files().Stat(path));
    ASSERT_OK(MendWithPeer(rig));
    ExpectMended(rig);
  });
}

TEST(LostHistory, ALostFolderPausesCommitsOnlyToFetchTheShard) {
  CrashRig::Run(Options(), [](CrashRig& rig) {
    ASSERT_OK(Age(rig, 6));
    Removes(kFolder)(rig);
    ASSERT_OK(rig.Open());
    const std::string old = SealedPaths(rig, Kind::kRecords).at(1);
    rig.disk().Inject({.kind = Fault::Kind::kHold, .operations = Operations::kRead, .path = old});
    Peer peer(rig);
    ASSERT_OK(rig.engine().Repair(&peer));
    ASSERT_OK(Commits(3)(rig));
    const std::vector<std::string> names = rig.model().Keys();
    EXPECT_OK((*rig.engine().ReadAt(rig.model().tip()))
                  ->Get(std::vector<std::string_view>(names.begin(), names.end())));
    EXPECT_EQ(rig.disk().tally().held, 1);
    rig.disk().Release();
    ASSERT_OK(MendWithPeer(rig));
    ExpectMended(rig);
  });
}

TEST(LostHistory, AShardComesBackThoughNobodyHasItsOldRecords) {
  CrashRig::Run(Options(), [](CrashRig& rig) {
    ASSERT_OK(Age(rig, 3, false));
    Remove(rig, {SealedPaths(rig, Kind::kRecords).at(1)});
    Removes(kFolder)(rig);
    ASSERT_OK(rig.Open());
    Peer peer(rig);
    peer.floor = Version{9};
    ASSERT_OK(rig.engine().Repair(&peer));
    ASSERT_OK(Commits(6)(rig));
    // The lost table reaches above the horizon, so the logs must stay.
    EXPECT_FALSE(rig.engine().Compact().ok());
    EXPECT_EQ(MarkerOf(rig).horizon(), Version{10});
    rig.CutPower();
    ASSERT_OK(rig.Recover());
    for (Version at{10}; at <= rig.model().tip(); at = Next(at)) {
      const auto snapshot = *rig.engine().ReadAt(at);
      EXPECT_OK(snapshot->Export({}, SIZE_MAX));
      ExpectSnapshotMatches(*snapshot, rig.model(), Refusals::kAllowed);
    }
    EXPECT_FALSE(ReadsBackWhole(rig));
    ASSERT_OK(MendWithPeer(rig));
    ExpectMended(rig);
  });
}

TEST(LostHistory, ATableLargerThanMemoryComesBackAsOneFile) {
  CrashRig::Run(Options(1, 16), [](CrashRig& rig) {
    ASSERT_OK(Age(rig, 1));
    ASSERT_OK(rig.Open());
    std::string key = "large";
    while (ShardOf(ModelSha256(key)) != kShard) key += '.';
    for (char fill = 'a'; fill < 'i'; ++fill) {
      TestBlock block;
      for (int i = 0; i < 4; ++i) block.AddTransaction({{key, std::string(70'000 + i, fill)}});
      ASSERT_OK(rig.Commit(block));
    }
    ASSERT_OK(rig.engine().Compact());
    rig.runtime().Sleep(40s);
    rig.Stop();
    ASSERT_THAT(SealedPaths(rig, Kind::kTable), testing::SizeIs(2));
    Removes(Kind::kTable)(rig);
    std::size_t removed_runs = 0;
    rig.observe = [&](Operations operation, const std::string& path) {
      removed_runs += operation == Operations::kRemove && path.ends_with(".sealed.new");
    };
    ASSERT_OK(MendWithPeer(rig));
    EXPECT_GT(removed_runs, 2);
    EXPECT_THAT(SealedPaths(rig, Kind::kTable), testing::SizeIs(2));
    ExpectMended(rig);
  });
}

TEST(LostHistory, WhatNobodyHasIsReportedAndTheRestStaysReadable) {
  CrashRig::Run(Options(), [](CrashRig& rig) {
    ASSERT_OK(Age(rig));
    const Paths records = SealedPaths(rig, Kind::kRecords);
    Remove(rig, {records[0], records[1]});
    ASSERT_OK(rig.Open());
    rig.Settle();
    const auto lost = [&] {
      std::vector<std::pair<std::uint64_t, std::uint64_t>> ranges;
      for (const LostHistory& range : rig.engine().statistics().lost_history) {
        ranges.emplace_back(Number(range.first), Number(range.last));
      }
      return ranges;
    };
    Peer peer(rig);
    peer.lies = true;
    EXPECT_FALSE(rig.engine().FetchLostHistory(peer).ok());
    rig.Settle();
    EXPECT_THAT(lost(), testing::ElementsAre(testing::Pair(1, 8)));

    peer.lies = false;
    peer.floor = Version{3};
    EXPECT_TRUE(HasCode(rig.engine().FetchLostHistory(peer), Code::kPruned));
    // What was fetched outlasts a rollback.
    ASSERT_OK(rig.Recover());
    ASSERT_OK(Commits(4)(rig));
    ASSERT_OK(rig.engine().Compact());
    EXPECT_THAT(lost(), testing::ElementsAre(testing::Pair(1, 2)));
    EXPECT_THAT(PathsIn(rig, "transactions", ".sealed.new"), IsEmpty());
    EXPECT_TRUE(HasCode(rig.engine().ReadAt(Version{2}), Code::kCorrupt));
    for (Version at{3}; at <= rig.model().tip(); at = Next(at)) {
      EXPECT_OK((*rig.engine().ReadAt(at))->Records());
      ExpectSnapshotMatches(**rig.engine().ReadAt(at), rig.model(), Refusals::kAllowed);
    }
    EXPECT_THAT(rig.engine().statistics().damage, IsEmpty());
    EXPECT_FALSE(ReadsBackWhole(rig));
  });
}

TEST(LostHistory, RootsOfShardsWithOneEntryComeInSeveralReplies) {
  CrashRig::Run(Options(1, 16), [](CrashRig& rig) {
    ASSERT_OK(Age(rig, 1));
    ASSERT_OK(rig.Open());
    std::string key = "alone";
    const KeyValues state = rig.model().StateAt(rig.model().tip());
    while (ModelEntries(state, Prefix::Of(ModelSha256(key), kShardBits)).size() > 0) key += '.';
    const Version first = Next(rig.model().tip());
    constexpr std::size_t kVersions = 40;
    for (std::size_t i = 0; i < kVersions; ++i) {
      TestBlock block;
      block.AddTransaction({{key, std::to_string(i)}});
      ASSERT_OK(rig.Commit(block));
    }
    std::vector<Header> headers;
    for (Version at = first; at <= rig.model().tip(); at = Next(at))
      headers.push_back(rig.model().header(at));
    for (std::span<const Header> rest = headers; !rest.empty();) {
      const ByteList reply = *rig.engine().ShardRoots(rest.front().version, rest.size());
      ASSERT_OK(sealed::CheckShardRoots(reply, rest));
      EXPECT_LT(reply.size(), kVersions);
      rest = rest.subspan(reply.size());
    }
  });
}

TEST(LostHistory, APeerThatCallsLeavesInnerHarmsNeitherReadsNorPruning) {
  CrashRig::Run(Options(1, 40), [](CrashRig& rig) {
    ASSERT_OK(Age(rig));
    Removes(Kind::kRecords)(rig);
    Peer peer(rig);
    peer.calls_leaves_inner = true;
    ASSERT_OK(Mend(rig, peer));
    ExpectMended(rig);
    rig.Stop();
    rig.engine_options().retained_versions = Number(rig.model().tip()) - 8;
    ASSERT_OK(rig.Open());
    rig.runtime().Sleep(10s);  // The floor rises before the next commit.
    ASSERT_OK(rig.CommitBlocks(1));
    ASSERT_OK(rig.engine().Compact());
    EXPECT_EQ(rig.engine().floor(), Version{9});
    ExpectMended(rig);
  });
}

TEST(LostHistory, PeersVouchForTheFilesBeforeAGapInALostCatalog) {
  CrashRig::Run(Options(), [](CrashRig& rig) {
    ASSERT_OK(Age(rig));
    const Paths records = SealedPaths(rig, Kind::kRecords);
    Remove(rig, {records.at(1)});
    LoseCatalog(rig);
    ASSERT_OK(rig.Open());
    EXPECT_THAT(rig.engine().Repair(nullptr).message(), testing::HasSubstr("lack version"));
    ASSERT_OK(MendWithPeer(rig));
    EXPECT_EQ(SealedPaths(rig, Kind::kRecords).front(), records.front());
    ExpectMended(rig);
  });
}

TEST(LostHistory, WritesBelowTheFloorAreMissedThoughTheCatalogWasLostWithThem) {
  RigOptions options = Options();
  options.history.genesis_keys = options.history.key_count = 1600;
  options.history.max_transactions = 4;
  CrashRig::Run(options, [](CrashRig& rig) {
    Tuning& tuning = rig.engine_options().tuning;
    tuning.segment_bytes = Tuning().segment_bytes;
    tuning.seal_interval_ms = UINT32_MAX;
    tuning.logged_versions = 0;
    ASSERT_OK(rig.Boot(2));
    ASSERT_OK(rig.engine().Compact());
    rig.Stop();
    rig.engine_options().retained_versions = 3;
    ASSERT_OK(rig.Open());
    for (int round = 0; round < 4; ++round) {
      ASSERT_OK(rig.CommitBlocks(1));
      ASSERT_OK(rig.engine().Compact());
      rig.runtime().Sleep(20s);
    }
    rig.Stop();
    const sealed::Catalog catalog = CatalogOf(rig);
    ASSERT_LE(catalog.Series(Kind::kTable, kShard).front().description.last, MarkerOf(rig).floor);
    Remove(rig, {SealedPaths(rig, Kind::kTable).front()});
    LoseCatalog(rig);
    ASSERT_OK(rig.Open());
    rig.Settle();
    EXPECT_FALSE(ReadsBackWhole(rig));
    ASSERT_OK(MendWithPeer(rig));
    ExpectMended(rig);
  });
}

void PruneBeyondEverySealedFile(CrashRig& rig) {
  ASSERT_OK(Age(rig, 2, false));
  rig.engine_options().retained_versions = 2;
  // The shard gets no base at the new floor, as if the power had failed before its turn.
  rig.disk().Inject({.kind = Fault::Kind::kFail, .path = "state_03/base_", .times = UINT64_MAX});
  ASSERT_OK(rig.Open());
  rig.runtime().Sleep(20s);
  rig.Stop();
  rig.disk().ClearFaults();
  ASSERT_LT(CatalogOf(rig).Series(Kind::kTable, kShard).back().description.last,
            MarkerOf(rig).floor);
}

TEST(LostHistory, ALostCatalogTakesNoTableThatMerelyFitsBelowTheFloor) {
  CrashRig::Run(Options(), [](CrashRig& rig) {
    ASSERT_NO_FATAL_FAILURE(PruneBeyondEverySealedFile(rig));
    const sealed::ListedFile table = CatalogOf(rig).Series(Kind::kTable, kShard).front();
    const sealed::Address address{PathOf(kFolder), table.identity};
    Remove(rig, {address.path()});
    sealed::Compressor compressor;
    ASSERT_OK(
        sealed::TableWriter::Create(rig.files(), address, table.description, compressor)->Finish());
    ASSERT_OK(sealed::GiveFinalName(rig.files(), address));
    LoseCatalog(rig);
    ASSERT_OK(rig.Open());
    rig.runtime().Sleep(20s);
    EXPECT_FALSE(rig.engine().statistics().is_whole());
    ASSERT_OK(MendWithPeer(rig));
    EXPECT_OK(rig.files().Stat(address.path()));
  });
}

TEST(LostHistory, ALostCatalogCostsNothingWhenTheFloorHasPassedEverySealedFile) {
  CrashRig::Run(Options(), [](CrashRig& rig) {
    ASSERT_NO_FATAL_FAILURE(PruneBeyondEverySealedFile(rig));
    LoseCatalog(rig);
    ASSERT_OK(rig.Open());
    rig.Settle();
    ASSERT_OK(rig.engine().Repair(nullptr));
    rig.runtime().Sleep(20s);
    ExpectEngineMatches(rig.engine(), rig.model());
    EXPECT_TRUE(rig.engine().statistics().is_whole());
    EXPECT_TRUE(ReadsBackWhole(rig));
  });
}

TEST(LostHistory, TheRestOfAFileThatWasFetchedInPartComesBackLater) {
  for (const bool is_put_back : {false, true}) {
    CrashRig::Run(Options(), [&](CrashRig& rig) {
      ASSERT_OK(Age(rig));
      const std::string path = SealedPaths(rig, Kind::kRecords).front();
      const std::string bytes = *ReadRawFile(rig.files(), path);
      Remove(rig, {path});
      ASSERT_OK(rig.Open());
      rig.Settle();
      Peer peer(rig);
      peer.floor = Version{2};
      EXPECT_TRUE(HasCode(rig.engine().FetchLostHistory(peer), Code::kPruned));
      rig.runtime().Sleep(10s);
      rig.CutPower();
      ASSERT_OK(rig.Recover());
      ASSERT_OK(rig.engine().ReadAt(Version{3}));
      EXPECT_OK((*rig.engine().ReadAt(Version{3}))->Records());
      EXPECT_FALSE(ReadsBackWhole(rig));

      if (is_put_back) {
        ASSERT_OK(WriteRawFile(rig.files(), path, bytes));
        rig.runtime().Sleep(2min);
      } else {
        peer.floor = Version{0};
      }
      ASSERT_OK(Mend(rig, peer));
      ExpectMended(rig);
    });
  }
}

TEST(LostHistory, TheVersionAtThePeersFloorComesBack) {
  CrashRig::Run(Options(), [&](CrashRig& rig) {
    ASSERT_OK(Age(rig));
    Remove(rig, {SealedPaths(rig, Kind::kRecords).front()});
    ASSERT_OK(rig.Open());
    rig.Settle();
    Peer peer(rig);
    peer.floor = Version{2};
    EXPECT_TRUE(HasCode(rig.engine().FetchLostHistory(peer), Code::kPruned));
    rig.runtime().Sleep(2min);
    const auto has_records = [&](Version version) {
      const auto snapshot = rig.engine().ReadAt(version);
      return snapshot.ok() && (*snapshot)->Records().ok();
    };
    ASSERT_TRUE(has_records(Version{3}));
    EXPECT_TRUE(has_records(Version{2}));
    peer.floor = Version{0};
    ASSERT_OK(Mend(rig, peer));
    ExpectMended(rig);
  });
}

TEST(LostHistory, TheVersionAtThePeersFloorComesBackThoughItsTablesAreLostToo) {
  CrashRig::Run(Options(), [&](CrashRig& rig) {
    ASSERT_OK(Age(rig));
    Remove(rig, {SealedPaths(rig, Kind::kRecords).front(), SealedPaths(rig, Kind::kTable).front()});
    ASSERT_OK(rig.Open());
    rig.Settle();
    Peer peer(rig);
    peer.floor = Version{2};
    EXPECT_TRUE(HasCode(rig.engine().FetchLostHistory(peer), Code::kPruned));
    rig.runtime().Sleep(2min);
    ASSERT_OK(rig.engine().ReadAt(Version{3}));
    ASSERT_OK(rig.engine().ReadAt(Version{2}));
    EXPECT_EQ(*(*rig.engine().ReadAt(Version{2}))->Records(),
              rig.model().block(Version{2}).records);
    peer.floor = Version{0};
    ASSERT_OK(Mend(rig, peer));
    ExpectMended(rig);
  });
}

TEST(LostHistory, ASnapshotWhoseRecordsArePrunedIsGivenUpWithNoPeer) {
  CrashRig::Run(Options(), [](CrashRig& rig) {
    ASSERT_OK(Age(rig));
    const std::string snapshot = SealedPaths(rig, Kind::kSnapshot).front();
    // The shard cannot write a base, so it goes on standing on that snapshot.
    rig.disk().Inject(
        {.kind = Fault::Kind::kHold, .operations = Operations::kSync, .path = "state_03/base_"});
    rig.engine_options().retained_versions = 10;
    ASSERT_OK(rig.Open());
    rig.runtime().Sleep(1min);
    rig.CutPower();
    ASSERT_EQ(CatalogOf(rig).Series(Kind::kRecords).front().description.first, Version{5});
    ASSERT_EQ(SealedPaths(rig, Kind::kSnapshot).front(), snapshot);
    Spoil(rig, snapshot);
    rig.disk().ClearFaults();
    ASSERT_OK(rig.Open());
    rig.runtime().Sleep(3min);
    ASSERT_TRUE(ReadsBackWhole(rig));
    ExpectMended(rig);
  });
}

TEST(LostHistory, AFileThatIsPutBackIsTakenUpAgain) {
  CrashRig::Run(Options(), [](CrashRig& rig) {
    ASSERT_OK(Age(rig));
    const std::string path = SealedPaths(rig, Kind::kRecords).front();
    const std::string bytes = *ReadRawFile(rig.files(), path);
    Remove(rig, {path});
    ASSERT_OK(rig.Open());
    EXPECT_FALSE(ReadsBackWhole(rig));
    ASSERT_OK(WriteRawFile(rig.files(), path, bytes));
    rig.runtime().Sleep(2min);
    EXPECT_TRUE(ReadsBackWhole(rig));
    ExpectEngineMatches(rig.engine(), rig.model());
  });
}

TEST(LostHistory, PagesStayWhileNothingCanReplaceThem) {
  CrashRig::Run(Options(), [](CrashRig& rig) {
    ASSERT_OK(Age(rig, 3, false));
    Remove(rig, {SealedPaths(rig, Kind::kRecords).front()});
    Both(Removes(Kind::kTable), SpoilsFrame(kFolder, 0))(rig);
    const DiskImage before = rig.Image(PathOf(kFolder));
    ASSERT_OK(rig.Open());
    EXPECT_FALSE(ReadsBackWhole(rig));
    rig.engine_options().scrub_bytes_per_second = 64 << 20;
    rig.Stop();
    ASSERT_OK(rig.Open());
    rig.runtime().Sleep(1min);
    EXPECT_TRUE(HasCode(rig.engine().Repair(nullptr), Code::kCorrupt));
    EXPECT_TRUE(rig.Image(PathOf(kFolder)) == before);
    ASSERT_OK(rig.CommitBlocks(1));
    ASSERT_OK(MendWithPeer(rig));
    ExpectMended(rig);
  });
}

TEST(BadPages, AreMadeAgainByWhoeverMeetsThemWithNoRecovery) {
  const std::vector<Harm> meetings = {
      [](CrashRig& rig) { ExpectEngineMatches(rig.engine(), rig.model()); },
      [](CrashRig& rig) { EXPECT_OK(rig.Commit(WideBlock("meets them"))); },
      [](CrashRig& rig) {
        const auto scrub = rig.runtime().Spawn("scrub", [&] { EXPECT_TRUE(ReadsBackWhole(rig)); });
        EXPECT_OK(PipelinedCommits(30)(rig));
      }};
  for (const Harm& meet : meetings) {
    for (const bool are_cached : {false, true}) {
      CrashRig::Run(Options(1 + ExtraSeed()), [&](CrashRig& rig) {
        ASSERT_OK(Age(rig));
        // With a checkpoint of the tip, the next start reads no page.
        ASSERT_OK(rig.Open());
        ASSERT_OK(rig.engine().Compact());
        rig.Stop();
        if (are_cached) {
          ASSERT_OK(rig.Open());
          rig.Settle();
        }
        for (std::size_t shard = 0; shard < kShardCount; ++shard)
          Spoils(ShardName(shard), "pages_")(rig);
        if (!are_cached) {
          ASSERT_OK(rig.Open());
        }
        meet(rig);
        EXPECT_TRUE(ReadsBackWhole(rig));
        ExpectEngineMatches(rig.engine(), rig.model());
        EXPECT_EQ(rig.engine().statistics().recoveries, 1);
        EXPECT_EQ(rig.engine().statistics().repairs, 0);
        rig.Settle();
        EXPECT_OK(VerifyDirectory(rig.engine_options(), rig.files(), rig.runtime()));
        ExpectMended(rig);
      });
    }
  }
}

TEST(BadPages, EmptyTheCacheAtARollbackOfTheVersionThatMetThem) {
  for (const bool is_met_earlier : {false, true}) {
    CrashRig::Run(Options(1 + ExtraSeed()), [&](CrashRig& rig) {
      ASSERT_OK(Age(rig));
      ASSERT_OK(rig.Open());
      ASSERT_OK(rig.engine().Compact());
      Spoils(kFolder, "pages_")(rig);
      if (is_met_earlier) {
        ASSERT_TRUE(ReadsBackWhole(rig));
      }
      ASSERT_OK(rig.Prepare(WideBlock("dropped")));
      ASSERT_EQ(ReadsBackWhole(rig), is_met_earlier);
      bool loaded = false;
      rig.observe = [&](Operations operation, const std::string& path) {
        loaded = loaded || (operation == Operations::kRead && path.find("/tree_") != path.npos);
      };
      ASSERT_OK(rig.Recover());
      rig.observe = nullptr;
      EXPECT_NE(loaded, is_met_earlier);
      ExpectEngineMatches(rig.engine(), rig.model());
      ExpectMended(rig);
    });
  }
}

struct MendingSweep : SweepTest {
  static void Run(Fault::Kind kind, const Harm& harm, bool takes_snapshots = true) {
    if ((kind != Fault::Kind::kPowerCut || GetParam() > 0) && kSamplesLongSweeps) {
      GTEST_SKIP() << "The build without sanitizers runs the whole sweep.";
    }
    RunSweep({.rig = Options(5, 24),
              .fault = {.kind = kind},
              .before = [&](CrashRig& rig) -> Status {
                TF_TRY(Age(rig, 1, takes_snapshots));
                harm(rig);
                return {};
              },
              .during = MendWithPeer,
              .after =
                  [](CrashRig& rig) {
                    if (!rig.disk().down()) rig.disk().ClearFaults();
                    ASSERT_OK(MendWithPeer(rig));
                    ExpectMended(rig);
                  }});
  }

  // One shard is built over its own log, one starts its log again, and one has nothing left.
  static void LoseState(CrashRig& rig) {
    Both(Removes("merkle", "tree_05"), Removes("merkle", ".log"))(rig);
    Both(Removes("state_07", ".log"), Removes(kFolder))(rig);
  }

  static void LoseRecords(CrashRig& rig) {
    Both(Removes("transactions"), Removes(Kind::kTable))(rig);
    Both(SpoilsFrame("events", 0), Spoils("state_09", "pages_"))(rig);
    Spoil(rig, PathsIn(rig, "state_01", ".sealed").front(), 0, 1);
  }
};
INSTANTIATE_TEST_SUITE_P(Sweep, MendingSweep, AllSlices());
TEST_P(MendingSweep, PowerCutInARebuild) { Run(Fault::Kind::kPowerCut, LoseState); }
TEST_P(MendingSweep, PowerCutInARebuildFromRecords) {
  Run(Fault::Kind::kPowerCut, Removes(kFolder), false);
}
TEST_P(MendingSweep, PowerCutInRemakingFiles) { Run(Fault::Kind::kPowerCut, LoseRecords); }
TEST_P(MendingSweep, KillInARebuild) { Run(Fault::Kind::kKill, LoseState); }
TEST_P(MendingSweep, KillInRemakingFiles) { Run(Fault::Kind::kKill, LoseRecords); }
TEST_P(MendingSweep, FailureInARebuild) { Run(Fault::Kind::kFail, LoseState); }
TEST_P(MendingSweep, FailureInRemakingFiles) { Run(Fault::Kind::kFail, LoseRecords); }

}  // namespace
}  // namespace tallyfold
