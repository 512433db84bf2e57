// A sealed file that was written anew, with good checksums and other contents, gives no wrong
// answer.

#include "base/coding.h"
#include "disk/files.h"
#include "engine/marker.h"
#include "engine/sealing/catalog_files.h"
#include "faults/scenarios.h"
#include "sealed/sealing.h"

namespace tallyfold {
namespace {

using sealed::Kind;

constexpr std::uint64_t kVersions = 8;
constexpr Version kForged{3};

// By question. A refused one is left out.
using Answers = std::map<std::string, std::string>;

std::string Text(const Value& value) { return value ? "=" + *value : "absent"; }

Answers AskEverything(CrashRig& rig) {
  Answers answers;
  for (Version version{0}; Number(version) <= kVersions; version = Next(version)) {
    const auto answer = [&](const auto& question, const auto& subject) -> std::string& {
      return answers[fmt::format("{} {} at {}", question, subject, Number(version))];
    };
    const auto opened = rig.engine().ReadAt(version);
    if (!opened.ok()) continue;
    const Snapshot& snapshot = **opened;
    answer("header", "") = EncodeHeader(snapshot.header());
    if (const auto records = snapshot.ExportRecords(); records.ok())
      answer("records", "") = EncodeVersionRecords(*records);
    if (const auto run = snapshot.RecordsOnward(kForged, 1 << 20); run.ok())
      answer("run", Number(run->back().header.version)) = EncodeVersionRecords(run->back());
    for (std::size_t index = 0; index < snapshot.transaction_count(); ++index) {
      if (const auto one = snapshot.RecordsOf(index); one.ok())
        answer("transaction", index) = one->transaction;
    }
    for (const std::string& key : rig.model().Keys()) {
      if (const auto values = snapshot.Get(std::array{std::string_view(key)}); values.ok())
        answer("value", key) = Text(values->front());
      const auto changes = snapshot.Changes(key, 100);
      if (!changes.ok()) continue;
      std::string& listed = answer("changes", key);
      for (const auto& [at, value] : *changes)
        listed += fmt::format("{}{};", Number(at), Text(value));
    }
  }
  return answers;
}

// `forge` writes the draft of each file of that kind, which then takes its place.
using Forger = std::function<void(CrashRig&, const sealed::Records&, const sealed::Address&,
                                  const sealed::Description&)>;
std::string FirstWrongAnswer(Kind kind, const Forger& forge) {
  std::string wrong;
  const RigOptions options{.history = {.key_count = 12, .genesis_keys = 6, .max_transactions = 8},
                           .damages_files = true};
  CrashRig::Run(options, [&](CrashRig& rig) {
    rig.engine_options().tuning.seal_interval_ms = UINT32_MAX;
    rig.engine_options().tuning.logged_versions = 0;
    ASSERT_OK(rig.Boot(kVersions));
    ASSERT_OK(rig.engine().Compact());
    const Answers truth = AskEverything(rig);
    rig.Stop();

    Disk& disk = rig.files();
    const Hash hash = MarkerFiles::Read(disk, CrashRig::kDirectory)->found()->catalog;
    const sealed::Catalog catalog = *ReadCatalog(disk, CrashRig::kDirectory, hash);
    const auto address_of = [](const sealed::ListedFile& file) {
      const bool are_records = file.description.kind == Kind::kRecords;
      return sealed::Address{
          PathOf(are_records ? "transactions" : fmt::format("state_{:02}", file.description.shard)),
          file.identity};
    };
    sealed::Compressor compressor;
    const auto records = sealed::Records::Open(
        disk, address_of(*catalog.Find(Kind::kRecords, 0, kForged)), compressor);
    for (const sealed::ListedFile& file : catalog.listed()) {
      if (file.description.kind != kind) continue;
      const sealed::Address address = address_of(file);
      ASSERT_OK(disk.Remove(address.path()));
      forge(rig, *records, address, file.description);
      ASSERT_OK(sealed::GiveFinalName(disk, address));
    }

    ASSERT_OK(rig.Open());
    const Answers given = AskEverything(rig);
    EXPECT_LT(given.size(), truth.size());
    for (const auto& [question, answer] : given) {
      if (wrong.empty() && (!truth.contains(question) || truth.at(question) != answer))
        wrong = question;
    }
    if (kind != Kind::kTable || !wrong.empty()) return;
    rig.runtime().Sleep(std::chrono::minutes(1));
    EXPECT_TRUE(AskEverything(rig) == truth) << "the tables were not made again";
  });
  return wrong;
}

// With no value, the tables leave that version's writes out.
std::string FirstWrongAnswerOfTables(const Value& forged,
                                     const std::function<void(CrashRig&)>& harm = {}) {
  return FirstWrongAnswer(Kind::kTable, [&](CrashRig& rig, const sealed::Records& records,
                                            const sealed::Address& address,
                                            const sealed::Description& table) {
    if (harm) harm(rig);
    sealed::TableBuilder builder;
    const auto add = [&](sealed::Entry entry) {
      if (entry.position.version == kForged) entry.value = forged;
      if (entry.position.version != kForged || forged) builder.Add(entry);
    };
    ASSERT_OK(records.Prove(table.last_header, [&](const sealed::Slice& slice) {
      return sealed::ForEachEntry(slice.version, slice.first_index, slice.records.write_sets, add);
    }));
    sealed::Compressor compressor;
    auto writer = *sealed::TableWriter::Create(rig.files(), address, table, compressor);
    ASSERT_OK(builder.Drain(table.shard, writer));
    ASSERT_OK(writer.Finish());
  });
}

TEST(ForgedFiles, TablesWithOtherValues) { EXPECT_EQ(FirstWrongAnswerOfTables("forged"), ""); }

TEST(ForgedFiles, TablesThatLackWrites) { EXPECT_EQ(FirstWrongAnswerOfTables(std::nullopt), ""); }

void LoseCatalog(CrashRig& rig) {
  ASSERT_OK(RemoveOwnFiles(rig.files(), CrashRig::kDirectory, IsCatalogFileName));
}

TEST(ForgedFiles, TablesThatLackWritesAndWhoseDigestsAreUnknown) {
  EXPECT_EQ(FirstWrongAnswerOfTables(std::nullopt, LoseCatalog), "");
}

TEST(ForgedFiles, TablesGetTheirDigestsBackOnlyFromTheRecords) {
  CrashRig::Run({.damages_files = true}, [](CrashRig& rig) {
    const auto listed = [&] {
      const Hash hash = MarkerFiles::Read(rig.files(), CrashRig::kDirectory)->found()->catalog;
      return *ReadCatalog(rig.files(), CrashRig::kDirectory, hash);
    };
    const auto oldest = [&] { return listed().Series(Kind::kTable, 0).front(); };
    rig.engine_options().tuning.seal_interval_ms = UINT32_MAX;
    rig.engine_options().tuning.logged_versions = 0;
    ASSERT_OK(rig.Boot(1));
    ASSERT_OK(rig.engine().Compact());
    rig.Stop();
    const sealed::ListedFile table = oldest();
    const std::string records = NameOf(listed().Series(Kind::kRecords).front().identity);
    LoseCatalog(rig);
    // The catalog is made again as the engine opens, and the sealer runs only once this waits.
    ASSERT_OK(rig.Open());
    rig.disk().Inject({.operations = Operations::kRead,
                       .path = records,
                       .times = Fault::kForever,
                       .error = Code::kUnavailable});
    for (int round = 0; round < 12; ++round) {
      ASSERT_OK(rig.CommitBlocks(2));
      std::ignore = rig.engine().Compact();
    }
    EXPECT_EQ(oldest().identity, table.identity) << "a merge has vouched for it";
    EXPECT_FALSE(oldest().digest);
    rig.disk().ClearFaults();
    rig.runtime().Sleep(std::chrono::minutes(15));
    EXPECT_TRUE(oldest().digest);
    rig.CheckContents();
  });
}

TEST(ForgedFiles, ATableTooLargeForAReadToProveIsProvedUpToItsLostRecords) {
  CrashRig::Run({.damages_files = true}, [](CrashRig& rig) {
    constexpr std::uint64_t kVersionsOfAFile = 66;
    const auto listed = [&] {
      const Hash hash = MarkerFiles::Read(rig.files(), CrashRig::kDirectory)->found()->catalog;
      return *ReadCatalog(rig.files(), CrashRig::kDirectory, hash);
    };
    rig.engine_options().memory_bytes = 1 << 30;
    rig.engine_options().tuning = {.seal_interval_ms = UINT32_MAX, .logged_versions = 0};
    ASSERT_OK(rig.Boot());
    for (std::uint64_t number = 1; number <= 3 * kVersionsOfAFile; ++number) {
      std::string bulk;
      while (number <= kVersionsOfAFile && bulk.size() < (1 << 20))
        PutFixed64(bulk, rig.runtime().Random());
      TestBlock block;
      block.AddTransaction({{"bulk", bulk}, {"key", std::to_string(number)}});
      ASSERT_OK(rig.Commit(block));
      if (number % kVersionsOfAFile == 0) ASSERT_OK(rig.engine().Compact());
    }
    rig.Stop();
    rig.engine_options().tuning.seal_interval_ms = Tuning().seal_interval_ms;
    ASSERT_OK(rig.Open());
    rig.runtime().Sleep(std::chrono::minutes(5));  // It merges the tables.
    rig.Stop();
    const sealed::Catalog catalog = listed();
    const Version lost{2 * kVersionsOfAFile};
    ASSERT_GE(catalog.Find(Kind::kTable, ShardOf(ModelSha256("key")), Version{1})->description.last,
              lost);
    const std::string name = NameOf(catalog.Find(Kind::kRecords, 0, lost)->identity);
    LoseCatalog(rig);
    ASSERT_OK(rig.Open());
    rig.disk().Inject({.operations = Operations::kRead,
                       .path = name,
                       .times = Fault::kForever,
                       .error = Code::kUnavailable});
    rig.Stop();
    rig.disk().ClearFaults();
    ASSERT_FALSE(listed().Find(Kind::kTable, ShardOf(ModelSha256("key")), Version{1})->digest);
    const std::vector<std::string> paths = *ListFiles(rig.files(), PathOf("transactions"));
    for (const std::string& path : paths) {
      if (path.ends_with(name)) ASSERT_OK(rig.files().Remove(path));
    }
    ASSERT_OK(rig.Open());
    rig.runtime().Sleep(std::chrono::minutes(5));
    const auto below = (*rig.engine().ReadAt(Version{10}))->Changes("key", 3);
    ASSERT_OK(below);
    ASSERT_EQ(below->size(), 3U);
    EXPECT_EQ(below->back(), (Snapshot::Change{Version{8}, "8"}));
    const auto above = rig.engine().ReadAt(Version{3 * kVersionsOfAFile});
    EXPECT_TRUE(HasCode((*above)->Changes("key", 1000), Code::kCorrupt));
  });
}

TEST(ForgedFiles, OneLargeTransactionDoesNotMakeEachChangeCostAValue) {
  CrashRig::Run({}, [](CrashRig& rig) {
    rig.engine_options().tuning.seal_interval_ms = UINT32_MAX;
    rig.engine_options().tuning.logged_versions = 0;
    ASSERT_OK(rig.Boot());
    for (int number = 0; number <= 20; ++number) {
      TestBlock block;
      block.AddTransaction({{"small", std::to_string(number)}});
      if (number == 0) block.AddTransaction({{"large", std::string(150'000, 'z')}});
      ASSERT_OK(rig.Commit(block));
    }
    ASSERT_OK(rig.engine().Compact());
    rig.Settle();
    int reads_of_shards = 0;
    rig.observe = [&](Operations operation, const std::string& path) {
      if (operation == Operations::kRead && path.starts_with(PathOf("state_"))) ++reads_of_shards;
    };
    EXPECT_EQ((*rig.engine().ReadAt(Version{20}))->Changes("small", 100)->size(), 20);
    rig.observe = nullptr;
    EXPECT_LT(reads_of_shards, 20);
  });
}

TEST(ForgedFiles, ValuesAreCheckedWithoutMarksThatAreAway) {
  CrashRig::Run(
      {.history = {.key_count = 12'000, .genesis_keys = 12'000, .large_value_bytes = 100}},
      [](CrashRig& rig) {
        rig.engine_options().tuning = {.bucket_keys = 3};
        rig.engine_options().tuning.logged_versions = 0;
        ASSERT_OK(rig.Boot(3));
        ASSERT_OK(rig.engine().Compact());
        const Hash hash = MarkerFiles::Read(rig.files(), CrashRig::kDirectory)->found()->catalog;
        const sealed::Catalog catalog = *ReadCatalog(rig.files(), CrashRig::kDirectory, hash);
        for (const sealed::ListedFile& file : catalog.listed()) {
          if (file.description.kind != Kind::kMarks) continue;
          rig.disk().Inject({.operations = Operations::kRead,
                             .path = NameOf(file.identity),
                             .times = Fault::kForever,
                             .error = Code::kUnavailable});
        }
        const std::vector<std::string> names = rig.model().Keys();
        EXPECT_OK((*rig.engine().ReadAt(Version{1}))
                      ->Get(std::vector<std::string_view>(names.begin(), names.begin() + 100)));
        rig.disk().ClearFaults();
      });
}

// `harm` is given the bytes of the forged file.
std::string FirstWrongAnswerOfRecords(std::size_t piece_bytes,
                                      const std::function<void(std::string&)>& harm = {}) {
  return FirstWrongAnswer(
      Kind::kRecords, [&](CrashRig& rig, const sealed::Records& records,
                          const sealed::Address& address, const sealed::Description& file) {
        sealed::Compressor compressor;
        auto writer = *sealed::RecordsWriter::Create(
            rig.files(), address, *sealed::RecordsCursor(records).Start(), compressor, piece_bytes);
        ASSERT_OK(records.Prove(file.last_header, [&](sealed::Slice slice) {
          ByteList forged;
          // The later versions take enough sectors for damage to miss the first and the index.
          std::string text = "forged";
          while (harm && slice.version > kForged && text.size() < kPageBytes)
            PutFixed64(text, rig.runtime().Random());
          while (forged.size() < slice.size()) forged.Add(text);
          if (slice.version == kForged || (harm && slice.version > kForged))
            slice.records.transactions = forged;
          return writer.Add(slice);
        }));
        ASSERT_OK(writer.Finish());
        if (!harm) return;
        std::string bytes = *ReadRawFile(rig.files(), DraftOf(address.path()));
        harm(bytes);
        ASSERT_OK(WriteRawFile(rig.files(), DraftOf(address.path()), bytes));
      });
}

TEST(ForgedFiles, RecordsWithOtherTransactions) {
  for (const std::size_t piece_bytes : {std::size_t{1}, sealed::kRecordsPieceBytes})
    EXPECT_EQ(FirstWrongAnswerOfRecords(piece_bytes), "");
}

TEST(ForgedFiles, RecordsWithOtherTransactionsBesideDamage) {
  // Parity mends two sectors.
  constexpr std::size_t kSpoiltBytes = 3 * kPageBytes;
  for (std::size_t begin = 0, size = kSpoiltBytes; begin + kSpoiltBytes <= size;
       begin += kPageBytes) {
    const auto spoil = [&](std::string& bytes) {
      size = bytes.size();
      for (std::size_t at = begin; at < begin + kSpoiltBytes; at += kPageBytes) bytes.at(at) ^= 1;
    };
    EXPECT_EQ(FirstWrongAnswerOfRecords(1, spoil), "") << "with damage from byte " << begin;
  }
}

TEST(ForgedFiles, NoHistoryEndsWithAValueThatNoRootCanVouchFor) {
  CrashRig::Run({.damages_files = true}, [](CrashRig& rig) {
    rig.engine_options().tuning.seal_interval_ms = UINT32_MAX;
    rig.engine_options().tuning.logged_versions = 0;
    ASSERT_OK(rig.Boot());
    for (std::uint64_t number = 1; number <= kVersions; ++number) {
      TestBlock block;
      block.AddTransaction({{"old", std::to_string(number)}});
      if (number + 1 >= kVersions) block.AddTransaction({{"new", std::to_string(number)}});
      ASSERT_OK(rig.Commit(block));
    }
    ASSERT_OK(rig.engine().Compact());
    rig.Stop();
    rig.engine_options().retained_versions = 4;
    ASSERT_OK(rig.Open());
    rig.Settle();
    ASSERT_EQ(rig.engine().floor(), Version{5});
    rig.Stop();
    const std::vector<std::string> paths = *ListFiles(rig.files(), PathOf("transactions"));
    for (const std::string& path : paths) {
      if (path.ends_with(".sealed")) ASSERT_OK(rig.files().Remove(path));
    }
    ASSERT_OK(rig.Open());
    const auto newest = *rig.engine().ReadAt(Version{kVersions});
    for (const char* key : {"old", "new"}) {
      EXPECT_OK(newest->History(key, 2));
      EXPECT_TRUE(HasCode(newest->History(key, 100), Code::kCorrupt));
    }
  });
}

}  // namespace
}  // namespace tallyfold
