#include "sealed/sealing.h"

#include <malloc.h>

#include "disk/stoppable_disk.h"
#include "sealed/test_rig.h"

namespace tallyfold::sealed {
namespace {

using Writes = std::vector<FoundWrite>;

Stack::Visitor Into(Writes& writes) {
  return [&writes](const Entry& entry) {
    writes.push_back(Keep(entry));
    return true;
  };
}

Stack StackOf(Rig& rig, const Catalog& catalog, std::size_t shard) {
  std::vector<std::shared_ptr<const Table>> tables;
  for (const ListedFile& file : catalog.Series(Kind::kTable, shard)) {
    tables.push_back(rig.Open<Table>(file));
  }
  return *Stack::Of(std::move(tables));
}

void ExpectStackMatches(const Rig& rig, const Stack& stack, const Writes& all, Version version) {
  const Prefix shard = Prefix::Nth(stack.description().shard, kShardBits);
  std::map<Hash, Writes> newest_first;
  for (const FoundWrite& write : all) {
    if (!shard.Contains(write.position.key_hash)) continue;
    Writes& writes = newest_first[write.position.key_hash];
    if (write.position.version <= version) writes.insert(writes.begin(), write);
  }
  for (const auto& [hash, expected] : newest_first) {
    const std::optional<FoundWrite> found = *stack.Find(hash, version);
    ASSERT_TRUE(found == (expected.empty() ? std::nullopt : std::optional(expected.front())));
    EXPECT_TRUE(!found || found->value == rig.model.Get(version, found->key));
    Writes walked;
    EXPECT_OK(stack.Writes(Position::EndOf(hash, version), Into(walked)));
    EXPECT_TRUE(walked == expected);
  }
  for (const Prefix& prefix : {shard, shard.Child(true), shard.Child(false).Child(true)}) {
    Writes expected;
    for (const auto& [hash, writes] : newest_first) {
      if (prefix.Contains(hash) && !writes.empty()) expected.push_back(writes.front());
    }
    Writes scanned;
    EXPECT_OK(stack.Scan(prefix, version, Into(scanned)));
    EXPECT_TRUE(scanned == expected);
  }
}

void ExpectMatchesModel(Rig& rig, const Catalog& catalog, std::uint64_t version_step) {
  ASSERT_EQ(catalog.sealed_point(), rig.model.tip());
  Writes all;
  for (const auto& [position, write] : WritesOf(rig.model)) all.push_back(write);
  for (std::size_t shard = 0; shard < kShardCount; ++shard) {
    const Stack stack = StackOf(rig, catalog, shard);
    for (auto number = std::int64_t(rig.model.tip()); number > 0; number -= version_step) {
      ExpectStackMatches(rig, stack, all, Version(number));
    }
  }
  for (Version version{1}; version <= rig.model.tip(); version = Next(version)) {
    const auto records = rig.Open<Records>(*catalog.Find(Kind::kRecords, 0, version));
    const VersionRecords read = *RecordsCursor(*records).Read(version);
    EXPECT_EQ(read.header, rig.model.header(version));
    EXPECT_EQ(read.records, rig.model.block(version).records);
  }
}

template <typename Opened>
Result<Catalog> Merged(Rig& rig, const Catalog& catalog, std::span<const ListedFile> files) {
  CatalogChange change;
  std::vector<std::shared_ptr<const Opened>> opened;
  std::vector<const Opened*> inputs;
  for (const ListedFile& file : files) {
    inputs.push_back(opened.emplace_back(rig.Open<Opened>(file)).get());
    change.retired.push_back(file.identity);
  }
  TF_ASSIGN(change.added.emplace_back(), Merge(rig.workshop, inputs));
  return catalog.With(change);
}

TEST(SealingTest, EveryVersionReadsAsTheModelBeforeAndAfterMerging) {
  Rig rig;
  rig.workshop.records_piece_bytes = 3000;
  rig.workshop.table_piece_bytes = 100;
  rig.Grow(40);
  Catalog catalog;
  for (const auto& [first, last] : {std::pair{1, 17}, {18, 18}, {19, 30}, {31, 40}}) {
    catalog = *catalog.With({.added = *rig.Seal(first, last)});
  }
  ExpectMatchesModel(rig, catalog, 1);
  catalog = *Merged<Records>(rig, catalog, catalog.Series(Kind::kRecords).last(3));
  for (std::size_t shard = 0; shard < kShardCount; ++shard) {
    catalog = *Merged<Table>(rig, catalog, catalog.Series(Kind::kTable, shard).last(1 + shard % 4));
  }
  for (const ListedFile& file : catalog.retired()) {
    ASSERT_OK(rig.disk->Remove(DraftOf(rig.workshop.AddressOf(file).path())));
  }
  ExpectMatchesModel(rig, catalog, 1);
}

TEST(SealingTest, KeysAndValuesMayBeLargerThanAnyPieceOrGroup) {
  Rig rig;
  rig.Grow(2);
  const std::string key = ToHex(RandomBytes(rig.random, 50'000));
  const std::string value = RandomBytes(rig.random, 2 * kGroupBytes);
  TestBlock block;
  for (const std::string& text : {key + value, std::string(), key}) {
    block.AddTransaction({{key, value}, {"", ""}}, text);
  }
  rig.model.Apply(block);
  rig.Grow(2);
  ExpectMatchesModel(rig, *Catalog().With({.added = *rig.Seal(1, 5)}), 2);
}

// It sees nothing of a sanitizer's allocator.
std::size_t HeapBytes() {
  const struct mallinfo2 heap = mallinfo2();
  return heap.uordblks + heap.hblkhd;
}

TEST(SealingTest, AMergeOfLargeKeysAndValuesTakesLittleMemory) {
  Rig rig;
  constexpr std::size_t kLargeBytes = 2 << 20;
  const std::string long_key = RandomBytes(rig.random, kLargeBytes);
  const std::size_t shard = ShardOf(ModelSha256(long_key));
  const std::vector<std::string> keys = KeysOfShard(shard, 3);
  Catalog catalog;
  for (const std::uint64_t number : {1, 2}) {
    TestBlock block;
    block.AddTransaction({{keys[0], RandomBytes(rig.random, kLargeBytes)}, {keys[1], "small"}});
    block.AddTransaction({{keys[2], std::string(kLargeBytes, 'z')}});
    block.AddTransaction({{long_key, number == 1 ? Value("small") : Value()}});
    rig.model.Apply(block);
    catalog = *catalog.With({.added = *rig.Seal(number, number)});
  }
  const std::span<const ListedFile> tables = catalog.Series(Kind::kTable, shard);
  const std::size_t before_bytes = HeapBytes();
  std::size_t most_bytes = before_bytes;
  StoppableDisk watched(*rig.base_disk, [&] {
    most_bytes = std::max(most_bytes, HeapBytes());
    return false;
  });
  const Result<ListedFile> merged = MergeListed(
      {watched, *rig.runtime, rig.compressor, Rig::kFolder, rig.workshop.table_folders}, tables);
  ASSERT_OK(merged);
  // The disk is in memory too.
  EXPECT_LT(most_bytes - before_bytes, BytesOf(tables) + MergingBytes(tables));
  ExpectMatchesModel(
      rig, *catalog.With({.added = {*merged}, .retired = {tables[0].identity, tables[1].identity}}),
      1);
}

TEST(SealingTest, NoByteOfATableCanBeChangedWithItsChecksums) {
  Rig rig;
  rig.workshop.table_piece_bytes = 100;
  rig.Grow(10);
  const std::vector<ListedFile> files = *rig.Seal(1, 10);
  const ListedFile& file = files[1 + ShardOf(ModelSha256(""))];
  const Address address = rig.workshop.AddressOf(file);
  const Extent root = rig.Open<Table>(file)->sectors().root();
  const std::string content =
      *rig.Open<Table>(file)->sectors().Read({0, root.offset + root.length});
  const auto read_as = [&](std::string_view bytes) -> Status {
    TF_CHECK(rig.disk->Remove(DraftOf(address.path())).ok());
    SectorWriter writer = *SectorWriter::Create(*rig.disk, address);
    TF_CHECK(writer.Append(bytes.substr(0, root.offset)).ok());
    TF_CHECK(writer.Finish(bytes.substr(root.offset), file.description).ok());
    TF_ASSIGN(const auto table, rig.workshop.Open<Table>(file));
    return WriteSum(*rig.runtime).Add(*table);
  };
  ASSERT_OK(read_as(content));
  for (std::size_t i = 0; i < content.size(); ++i) {
    std::string forged = content;
    forged[i] ^= 1;
    ASSERT_TRUE(HasCode(read_as(forged), Code::kCorrupt)) << i;
  }
}

TEST(SealingTest, RecordsThatStartWithoutRootsMayFollowOthers) {
  Rig rig;
  TestBlock block;
  block.AddTransaction({{"large", RandomBytes(rig.random, 2 * kGroupBytes)}});
  rig.model.Apply(block);
  rig.Grow(1);
  const Catalog whole =
      *Catalog().With({.added = {rig.Seal(1, 1)->front(), rig.Seal(2, 2)->front()}});
  const auto second = rig.Open<Records>(whole.listed()[1]);
  const ListedFile bare = *WriteFloor(rig.workshop, *RecordsCursor(*second).Read(Version{2}),
                                      RootsIn(rig.workshop, whole));
  const Catalog catalog = *Catalog().With({.added = {whole.listed()[0], bare}});
  EXPECT_OK(RootsIn(rig.workshop, catalog)(
      Version{1}, Version{2}, [&](Version version, const ShardRoots& roots) {
        EXPECT_TRUE(roots == rig.After(Number(version)).shard_roots) << Number(version);
      }));
  EXPECT_OK(Merged<Records>(rig, catalog, catalog.Series(Kind::kRecords)));
}

TEST(SealingTest, RefusesGapsAndWhatLiesOutside) {
  Rig rig;
  rig.Grow(9);
  const std::vector<ListedFile> early = *rig.Seal(1, 3);
  const std::vector<ListedFile> late = *rig.Seal(5, 9);
  EXPECT_TRUE(HasCode(Merged<Records>(rig, {}, {{early[0], late[0]}}), Code::kMismatch));
  EXPECT_TRUE(HasCode(Merged<Table>(rig, {}, {{early[1], late[1]}}), Code::kInvalid));
  EXPECT_TRUE(HasCode(Table::Open(*rig.disk, rig.workshop.AddressOf(late[0]), rig.compressor),
                      Code::kMismatch));
  const Stack stack = *Stack::Of({rig.Open<Table>(late[1])});
  EXPECT_TRUE(HasCode(stack.Find({}, Version{4}), Code::kNotFound));
  EXPECT_TRUE(HasCode(stack.Find({}, Version{10}), Code::kNotFound));
  EXPECT_TRUE(HasCode(stack.Find(Prefix::Nth(1, kShardBits).bits, Version{5}), Code::kInvalid));
}

TEST(SealingTest, AScanEndsOnAFalseTableWithEntriesBeyondItsVersions) {
  Rig rig;
  const ListedFile file{{1, 2}, {.kind = Kind::kTable, .shard = 14}};
  const Position late{ModelSha256(""), Version{2}};
  TablePieceEncoder encoder;
  encoder.Add({late, "", "late"});
  PieceWriter writer(*SectorWriter::Create(*rig.disk, rig.workshop.AddressOf(file)));
  const std::string label = std::string(late.key_hash.view()) + EightBytes(2) + std::string(4, 0);
  ASSERT_OK(writer.Add(label, encoder.Finish(rig.compressor)));
  ASSERT_OK(writer.Finish(file.description));
  const Stack stack = *Stack::Of({rig.Open<Table>(file)});
  Writes scanned;
  EXPECT_OK(stack.Scan(Prefix::Nth(14, kShardBits), Version{1}, Into(scanned)));
  EXPECT_TRUE(scanned.empty());
}

// As if memory had flipped during the merge: its two readings of a table give different values.
TEST(SealingTest, AMergeFailsUnlessItHoldsWhatItsInputsDid) {
  Rig rig;
  const ListedFile file{{1, 2}, {.kind = Kind::kTable, .shard = 14}};
  const Address address = rig.workshop.AddressOf(file);
  const std::string path = DraftOf(address.path());
  const auto write = [&](std::string_view value) {
    TableWriter writer = *TableWriter::Create(*rig.disk, address, file.description, rig.compressor);
    EXPECT_OK(writer.Add({{ModelSha256(""), Version{1}}, "", value}));
    EXPECT_OK(writer.Finish());
    return *ReadRawFile(*rig.disk, path);
  };
  const std::string flipped = write("3");
  ASSERT_OK(RemoveFile(*rig.disk, path));
  write("1");
  const auto table = rig.Open<Table>(file);
  EXPECT_OK(Merge(rig.workshop, std::vector{table.get()}));
  rig.on_operation = [&](Operations operation) {
    if (operation != Operations::kCreate) return;
    EXPECT_OK(WriteRawFile(*rig.base_disk, path, flipped));
  };
  EXPECT_TRUE(HasCode(Merge(rig.workshop, std::vector{table.get()}), Code::kCorrupt));
}

// A fault that the disk reports or hides must fail the sealing, or leave files that are whole.
TEST(SealingTest, WhatItReturnsIsWholeAndDurableUnderAFaultAtAnyOperation) {
  Rig rig;
  rig.Grow(6);
  const std::uint64_t before = rig.disk->tally().changes;
  ASSERT_OK(rig.Seal(1, 6));
  const std::uint64_t changes = rig.disk->tally().changes - before;
  for (const Fault::Kind kind :
       {Fault::Kind::kFail, Fault::Kind::kFlipBit, Fault::Kind::kLoseWrite}) {
    const bool is_silent = kind != Fault::Kind::kFail;
    for (std::uint64_t after = 0; after < (is_silent ? 1 + kShardCount : changes); ++after) {
      rig.disk->Inject({.kind = kind,
                        .operations = is_silent ? Operations::kWrite : Operations::kChanges,
                        .after = after});
      EXPECT_TRUE(HasCode(rig.Seal(1, 6), is_silent ? Code::kCorrupt : Code::kIo)) << after;
      ASSERT_OK(RemoveOwnFiles(*rig.disk, Rig::kFolder,
                               [](std::string_view name) { return IdentityOf(name).has_value(); }));
    }
  }
  const Catalog catalog = *Catalog().With({.added = *rig.Seal(1, 6)});
  rig.disk->CutPower();
  rig.disk->Restart();
  ExpectMatchesModel(rig, catalog, 5);
}

TEST(SealingTest, ATableIsInOrderThoughHashesBeginAlikeAndVersionsComeInAnyOrder) {
  Rig rig;
  const std::array<std::string_view, 2> keys{"key213813", "key239972"};
  ASSERT_GE(SharedBits(ModelSha256(keys[0]), ModelSha256(keys[1])), kShardBits + 32);
  for (const std::size_t value_bytes : {0, 8, 900, 1100, 9000, 8}) {
    const std::string value = RandomBytes(rig.random, value_bytes);
    TestBlock block;
    for (int i = 0; i < 60; ++i) block.AddTransaction({{keys[i % 2], value}});
    block.AddTransaction({{keys[0], std::nullopt}});
    rig.model.Apply(block);
  }
  const std::size_t shard = ShardOf(ModelSha256(keys[0]));
  const auto files = rig.Seal(1, 6);
  ASSERT_OK(files);
  TableBuilder builder;
  for (const std::uint64_t number : {4, 1, 6, 2, 5, 3}) {
    ASSERT_OK(builder.Add(Version{number}, rig.model.block(Version{number}).records.write_sets));
  }
  WriteSum sum(*rig.runtime);
  for (const auto& [position, write] : WritesOf(rig.model))
    sum.Add({position, write.key, write.value});
  EXPECT_OK(WriteTable(rig.workshop, (*files)[1 + shard].description, sum,
                       [&](TableWriter& out) { return builder.Drain(shard, out); }));
}

TEST(SealingTest, WorkersWriteTheSameBytesAndLongVersionsGiveTheirRoots) {
  Rig rig;
  rig.workshop.records_piece_bytes = 4 << 10;
  constexpr std::uint64_t kVersions = 15;
  for (std::uint64_t number = 1; number <= kVersions; ++number) {
    TestBlock block;
    for (int i = 0; i < (number % 5 == 0 ? 0 : 700); ++i) {
      block.AddTransaction({{std::to_string(i % 40), EightBytes(number)}},
                           RandomBytes(rig.random, 70));
    }
    rig.model.Apply(block);
  }
  const auto content_of = [&](const ListedFile& file) {
    const auto sectors = *SectorReader::Open(*rig.disk, rig.workshop.AddressOf(file));
    return *sectors->Read({0, sectors->root().offset + sectors->root().length});
  };
  const auto alone = rig.Seal(1, kVersions);
  WorkerPool workers(*rig.runtime, "sealer", 4);
  rig.workshop.workers = &workers;
  const auto shared = rig.Seal(1, kVersions);
  ASSERT_OK(alone);
  ASSERT_OK(shared);
  EXPECT_GT(shared->front().file_bytes, 2 * kGroupBytes);
  EXPECT_TRUE(std::ranges::equal(*alone, *shared, {}, content_of, content_of));

  for (const std::uint64_t first : {0, 1, 5, 15}) {
    std::uint64_t next = first;
    const auto check = [&](Version version, const ShardRoots& roots) {
      EXPECT_EQ(version, Version{next});
      EXPECT_TRUE(roots == rig.After(next++).shard_roots);
    };
    EXPECT_OK(
        rig.Open<Records>(shared->front())->VisitRoots(Version{first}, Version{kVersions}, check));
    EXPECT_EQ(next, kVersions + 1);
  }
}

}  // namespace
}  // namespace tallyfold::sealed
