#include "support/test_ledger.h"

#include "base/check.h"
#include "disk/files.h"
#include "disk/memory_disk.h"
#include "engine/marker.h"
#include "merkle/accumulator.h"

namespace tallyfold {

Status MarkArchiveAttached(Disk& disk, const std::string& directory) {
  TF_ASSIGN(MarkerFiles files, MarkerFiles::Read(disk, directory));
  OverallMarker marker = *files.found();
  marker.archive = ArchiveState::kAttached;
  return files.Write(marker);
}

TestLedger::TestLedger(HistoryOptions history_options)
    : runtime(NewRealRuntime()),
      base_disk(NewMemoryDisk(kPageBytes)),
      disk(NewFaultDisk(*base_disk, *runtime, {})),
      options{.directory = "/node",
              .ledger = ModelSha256("ledger"),
              .validators = ModelSha256("validators"),
              .memory_bytes = 32 << 20,
              .threads = 3,
              .scrub_bytes_per_second = 0,
              .tuning = Tuning::Tiny()},
      history(std::move(history_options)),
      model(history.genesis(), options.ledger, options.validators) {}

Status TestLedger::Open() {
  Close();
  Result<std::unique_ptr<Engine>> opened = Engine::Open(options, *disk, *runtime);
  if (opened.ok()) engine = std::move(*opened);
  return opened.status();
}

void TestLedger::Start() {
  Reopen();
  CatchUp(*engine, Version{0});
}

void TestLedger::Reopen() {
  const Status opened = Open();
  if (!opened.ok()) CheckFailed(__FILE__, __LINE__, opened.ToString());
}

Result<Header> TestLedger::PrepareNext() {
  const TestBlock block = history.NextBlock();
  model.Apply(block);
  return engine->Prepare(block.Executed());
}

void TestLedger::CommitBlocks(std::size_t count) {
  for (std::size_t added = 0; added < count; ++added) model.Apply(history.NextBlock());
  CatchUp(*engine, model.tip());
}

void TestLedger::CatchUp(Engine& target, Version last) const {
  if (!target.committed()) {
    const Result<Header> header = target.Initialize({.read = [this](const Prefix& prefix) {
      return Result<EntryList>(ModelEntries(model.StateAt(Version{0}), prefix));
    }});
    ASSERT_OK(header);
    ASSERT_EQ(*header, model.header(Version{0}));
  }
  for (Version version = Next(target.committed()->header.version); version <= last;
       version = Next(version)) {
    const Result<Header> header = target.Prepare(model.block(version).Executed());
    ASSERT_OK(header);
    ASSERT_EQ(*header, model.header(version));
    ASSERT_OK(target.Commit(*header, "certificate " + std::to_string(Number(version))));
  }
}

void TestLedger::RestoreInto(Engine& target, Version version, bool with_records) const {
  const std::shared_ptr<const Snapshot> source = *engine->ReadAt(version);
  ASSERT_OK(target.BeginRestore({{source->header(), "restored"}, *source->Frontier()}));
  const KeyValues state = model.StateAt(version);
  for (std::size_t shard = 0; shard < kShardCount; ++shard) {
    const Prefix prefix = Prefix::Nth(shard, kShardBits);
    ASSERT_OK(target.WriteChunk(prefix, ModelEntries(state, prefix)));
  }
  const VersionRecords records = *source->ExportRecords();
  ASSERT_OK(target.FinishRestore(with_records ? &records : nullptr));
}

EngineOptions TestLedger::OptionsFor(const std::string& name) const {
  EngineOptions other = options;
  other.directory = "/" + name;
  other.store_directories.clear();
  return other;
}

std::map<std::string, std::string> TestLedger::Files() const {
  std::map<std::string, std::string> files;
  const std::vector<std::string> paths = *ListFiles(*base_disk, "/");
  for (const std::string& path : paths) files[path] = *ReadRawFile(*base_disk, path);
  return files;
}

void TestLedger::FlipByte(const std::string& path, std::uint64_t offset) const {
  std::string bytes = *ReadRawFile(*base_disk, path);
  bytes.at(offset) ^= 1;
  ASSERT_OK(WriteRawFile(*base_disk, path, bytes));
}

bool TestLedger::Eventually(const std::function<bool()>& condition) const {
  const Time deadline = runtime->Now() + std::chrono::minutes(1);
  while (!condition()) {
    if (runtime->Now() > deadline) return false;
    runtime->Sleep(std::chrono::milliseconds(2));
  }
  return true;
}

void TestLedger::ExpectMatchesModel(const Engine& subject, Code below_floor) const {
  ASSERT_TRUE(subject.committed().has_value());
  const Version last = subject.committed()->header.version;
  const Version floor = *subject.floor();
  for (Version version = floor; version <= last; version = Next(version)) {
    SCOPED_TRACE(Number(version));
    const Result<std::shared_ptr<const Snapshot>> snapshot = subject.ReadAt(version);
    ASSERT_OK(snapshot);
    ASSERT_EQ((*snapshot)->header(), model.header(version));
    ExpectStateMatches(**snapshot, floor);
    ExpectRecordsMatch(**snapshot);
    ExpectAccumulatorMatches(**snapshot, floor);
  }
  EXPECT_TRUE(HasCode(subject.ReadAt(Next(last)), Code::kNotYetCommitted));
  if (floor > Version{0}) {
    EXPECT_TRUE(HasCode(subject.ReadAt(Previous(floor)), below_floor));
  }
}

void TestLedger::ExpectStateMatches(const Snapshot& snapshot, Version floor) const {
  const Version version = snapshot.header().version;
  const std::vector<std::string> keys = model.Keys();
  const std::vector<std::string_view> views(keys.begin(), keys.end());
  const Result<std::vector<Value>> values = snapshot.Get(views);
  ASSERT_OK(values);
  for (std::size_t index = 0; index < keys.size(); ++index) {
    ASSERT_EQ((*values)[index], model.Get(version, keys[index])) << keys[index];
  }

  const std::string_view key = views[Number(version) % views.size()];
  const Result<std::vector<StateProof>> proofs = snapshot.Prove({&key, 1});
  ASSERT_OK(proofs);
  EXPECT_EQ(proofs->front(), model.Prove(version, key));

  std::vector<Snapshot::Change> expected;
  if (const Value value = model.Get(floor, key)) expected.push_back({floor, value});
  for (const auto& [written_at, value] : model.Writes(key)) {
    if (written_at <= floor || written_at > version) continue;
    if (value || model.Get(Previous(written_at), key)) {
      expected.insert(expected.begin(), {written_at, value});
    }
  }
  const Result<std::vector<Snapshot::Change>> listed = snapshot.History(key, 1000);
  ASSERT_OK(listed);
  EXPECT_EQ(*listed, expected) << key;

  if (floor > Version{0} && model.Get(floor, key) && !model.Writes(key).contains(floor))
    expected.pop_back();
  const Result<std::vector<Snapshot::Change>> changes = snapshot.Changes(key, 1000);
  ASSERT_OK(changes);
  EXPECT_EQ(*changes, expected) << key;
}

void TestLedger::ExpectRecordsMatch(const Snapshot& snapshot) const {
  const BlockRecords& expected = model.block(snapshot.header().version).records;
  const Result<BlockRecords> records = snapshot.Records();
  ASSERT_OK(records);
  EXPECT_EQ(*records, expected);
  EXPECT_EQ(*snapshot.Transactions(), expected.transactions);
  const std::size_t count = expected.transactions.size();
  ASSERT_EQ(snapshot.transaction_count(), count);
  EXPECT_TRUE(HasCode(snapshot.RecordsOf(count), Code::kNotFound));
  for (std::size_t index = 0; index < count; index += count / 3 + 1) {
    const Result<StoredTransaction> one = snapshot.RecordsOf(index);
    ASSERT_OK(one);
    EXPECT_EQ(one->transaction, expected.transactions[index]);
    EXPECT_EQ(one->outcome, expected.outcomes[index]);
    EXPECT_EQ(one->events, expected.events[index]);
    EXPECT_EQ(one->write_set, expected.write_sets[index]);
  }
}

void TestLedger::ExpectAccumulatorMatches(const Snapshot& snapshot, Version floor) const {
  const Header& header = snapshot.header();
  const TreeHead head{.size = header.accumulator_size, .root = header.accumulator_root};
  const Result<std::vector<Hash>> peaks = snapshot.Frontier();
  ASSERT_OK(peaks);
  EXPECT_EQ(Frontier::FromPeaks(head.size, *peaks)->Root(), head.root);

  const std::uint64_t first =
      floor == Version{0} ? 0 : model.header(Previous(floor)).accumulator_size;
  for (std::uint64_t leaf = first; leaf < head.size; leaf += (head.size - first) / 5 + 1) {
    const Result<std::vector<Hash>> proof = snapshot.ProveInclusion(leaf);
    ASSERT_OK(proof) << "leaf " << leaf;
    EXPECT_OK(VerifyInclusion(head, leaf, model.leaf_hashes()[leaf], *proof));
  }
  for (const Version version : {floor, Version{(Number(floor) + Number(header.version)) / 2}}) {
    const Header& older = model.header(version);
    const Result<std::vector<Hash>> proof = snapshot.ProveConsistency(older.accumulator_size);
    ASSERT_OK(proof);
    EXPECT_OK(VerifyConsistency({older.accumulator_size, older.accumulator_root}, head, *proof));
  }
}

}  // namespace tallyfold
