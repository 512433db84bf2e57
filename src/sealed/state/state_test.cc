// Marks, snapshots, and the proofs and chunks that are made from them.

#include <set>

#include "merkle/subtree_hasher.h"
#include "sealed/logged_writes.h"
#include "sealed/state/state_tree.h"
#include "sealed/test_rig.h"

namespace tallyfold::sealed {
namespace {

constexpr std::uint8_t kShard = 5;

struct StateTest : testing::Test, Rig, StateSource {
  // One shard gets so many keys that all its nodes at the shallow depth are inner.
  void Populate(std::size_t versions) {
    const std::vector<std::string> keys = KeysOfShard(kShard, 900);
    for (std::size_t number = 1; number <= versions; ++number) {
      TestBlock block;
      for (std::size_t i = 0; i < (number == 1 ? keys.size() : random() % 9); ++i) {
        const Value value = number > 1 && i == 3 ? Value() : EightBytes(random());
        block.AddTransaction({{keys[number == 1 ? i : random() % keys.size()], value}});
      }
      model.Apply(block);
    }
  }

  void List(const std::vector<ListedFile>& files) { catalog = *catalog.With({.added = files}); }

  Result<std::vector<ListedFile>> Write(const std::vector<MarksPiece>& pieces, std::uint64_t first,
                                        std::uint64_t last) {
    const Description wanted =
        DescribeMarks(kShard, model.header(Version{first - 1}), model.header(Version{last}));
    const auto fill = [&](const Description&, MarksWriter& writer) -> Status {
      for (const MarksPiece& piece : pieces) TF_TRY(writer.Add(piece));
      return {};
    };
    return WriteMarks(workshop, {&wanted, 1}, fill, Version{0}, RootsIn(workshop, catalog));
  }

  BaseReader Genesis(const StackFiles& files, const Prefix& prefix) {
    if (files.snapshot != nullptr) return nullptr;
    return [entries = ModelEntries(model.StateAt(Version{0}), prefix)]() mutable {
      return std::exchange(entries, {});
    };
  }

  Result<ListedFile> Snapshot(std::size_t shard, std::uint64_t number) {
    const StackFiles files = StackAt(catalog, shard, Version{number});
    return WriteSnapshot(workshop, files, Genesis(files, Prefix::Nth(shard, kShardBits)),
                         After(number));
  }

  Stack StackOf(const StackFiles& files) {
    return *OpenStack(files, std::bind_front(&Workshop::Open<Table>, &workshop));
  }

  Result<std::vector<Hash>> MarksOf(std::size_t shard) override {
    if (!false_marks.empty()) return false_marks;
    const ListedFile* const file = catalog.Find(Kind::kMarks, shard, at);
    return file == nullptr ? std::vector<Hash>() : Open<Marks>(*file)->At(at);
  }

  Status Scan(const Prefix& prefix, const Stack::Visitor& visit) override {
    const StackFiles files = StackAt(catalog, ShardOf(prefix.bits), at);
    const Stack stack = StackOf(files);
    return ScanShard(&stack, Genesis(files, prefix), prefix, at, [&](const Entry& entry) {
      ++scanned;
      return visit(entry);
    });
  }

  void ExpectTheModelsTree(std::uint64_t number, std::size_t step) {
    at = Version{number};
    StateTree tree(After(number).shard_roots, *this);
    const std::vector<std::string> keys = model.Keys();
    for (std::size_t i = number % step; i < keys.size(); i += step) {
      for (const std::string& key : {keys[i], "absent " + keys[i]}) {
        ASSERT_TRUE(*tree.Prove(ModelSha256(key)) == model.Prove(at, key)) << key;
        const Prefix prefix = Prefix::Of(ModelSha256(key), random() % 8 == 0 ? 256 : random() % 18);
        ASSERT_TRUE(*tree.Export(prefix, SIZE_MAX) == model.Export(at, prefix)) << prefix.length;
        ASSERT_TRUE(ExportSharing(prefix) == model.Export(at, prefix)) << prefix.length;
      }
    }
  }

  std::optional<Chunk> ExportSharing(const Prefix& prefix) {
    return *StateTree(After(Number(at)).shard_roots, *this, &shared).Export(prefix, SIZE_MAX);
  }

  Catalog catalog;
  PartCache shared{256 << 10, 4};
  Version at{};
  std::size_t scanned = 0;
  std::vector<Hash> false_marks;
};

TEST(SubtreeHasher, GivesTheRootOfAnyNumberOfEntries) {
  KeyValues state;
  for (const std::size_t count : {0, 1, 2, 2048, 2049, 20'000}) {
    while (state.size() < count)
      state.emplace(std::to_string(state.size()), std::string(state.size() % 99, 'v'));
    // Entries that crowd into one corner make it go down several levels at once.
    for (const Prefix& corner : {Prefix(), Prefix::Nth(2, 3), Prefix::Nth(5, 3)}) {
      const EntryList entries = ModelEntries(state, corner);
      SubtreeHasher hasher({});
      for (std::size_t i = 0; i < entries.size(); ++i)
        hasher.Add(entries.key_hashes[i], entries.values[i]);
      EXPECT_TRUE(hasher.Finish() == RootOf(entries, 0)) << count;
    }
  }
}

TEST_F(StateTest, SparseStatesGiveTheModelsProofsAndChunksAcrossSnapshots) {
  workshop.table_piece_bytes = 64;
  model.Apply({});
  Grow(23);
  for (std::uint64_t last = 4; last <= 24; last += 4) {
    List(*Seal(last - 3, last));
    for (std::size_t shard = last % 3; shard < kShardCount; shard += 3)
      List({*Snapshot(shard, last - shard % 2)});
  }
  for (std::uint64_t number = 1; number <= 24; ++number) ExpectTheModelsTree(number, 3);
}

TEST_F(StateTest, MarksGiveEveryVersionBeforeAndAfterMergingAndSpareHashing) {
  workshop.marks_piece_bytes = 600;
  Populate(13);
  List(*Seal(1, 6));
  List(*Seal(7, 13));
  for (std::uint64_t first = 2; first <= 12; first += 2) {
    List(
        *Write({MarksIn(model, kShard, first, first), MarksIn(model, kShard, first + 1, first + 1)},
               first, first + 1));
  }
  const std::span<const ListedFile> inputs = catalog.Series(Kind::kMarks, kShard);
  const auto merged = Open<Marks>(
      MergeMarks(workshop, {&inputs, 1}, Version{0}, RootsIn(workshop, catalog))->at(0));
  for (std::uint64_t number = 1; number <= 13; ++number) {
    EXPECT_EQ(*merged->At(Version{number}), ShallowMarks(model, kShard, number));
    ExpectTheModelsTree(number, 200);
  }
  EXPECT_TRUE(HasCode(merged->At(Version{0}), Code::kNotFound));
  EXPECT_TRUE(HasCode(merged->At(Version{14}), Code::kNotFound));

  scanned = 0;
  StateTree tree(After(13).shard_roots, *this);
  ASSERT_OK(tree.Prove(ModelSha256(KeysOfShard(kShard, 1)[0])));
  EXPECT_LT(scanned, 60);
  EXPECT_EQ(*tree.Export(Prefix::Nth(kShard, kShardBits), 100), std::nullopt);

  // The chunks under one mark are each read once, and the mark once for all of them.
  scanned = 0;
  std::size_t exported = 0;
  for (std::size_t part = 0; part < 8; ++part) {
    const Prefix prefix = Prefix::Nth((kShard << 9) + part, 13);
    const std::optional<Chunk> chunk = ExportSharing(prefix);
    ASSERT_TRUE(chunk == model.Export(at, prefix));
    exported += std::max<std::size_t>(chunk->entries.size(), 1);
  }
  EXPECT_LE(scanned, 2 * exported);
}

TEST_F(StateTest, ForgedMarksAreNeverListedOrBelieved) {
  Populate(6);
  List(*Seal(1, 6));
  const MarksPiece truth = MarksIn(model, kShard, 2, 6);
  ASSERT_OK(Write({truth}, 2, 6));
  const auto refuses = [&](const auto& forge) {
    MarksPiece forged = truth;
    forge(forged);
    return HasCode(Write({forged}, 2, 6), Code::kCorrupt);
  };
  for (std::size_t i = 0; i < truth.replaced.size(); ++i) {
    EXPECT_TRUE(refuses([&](MarksPiece& piece) { piece.replaced[i].before.bytes[9] ^= 1; }));
  }
  for (std::size_t i = 0; i < truth.marks.size(); ++i) {
    EXPECT_TRUE(refuses([&](MarksPiece& piece) { std::swap(piece.marks[i], piece.marks[i ^ 1]); }));
  }
  EXPECT_TRUE(refuses([](MarksPiece& piece) { piece.ends.pop_back(); }));
  EXPECT_TRUE(refuses([](MarksPiece& piece) { piece.first = Version{3}; }));
  // The root's true children, as if they were leaves that float up past empty subtrees.
  EXPECT_TRUE(refuses([](MarksPiece& piece) {
    std::vector<Subtree> level;
    level.reserve(piece.marks.size());
    for (Hash& mark : piece.marks) level.push_back(Subtree::Inner(std::exchange(mark, {})));
    piece.marks.front() = JoinLevel(std::span(level).first(32)).hash;
    piece.marks.back() = JoinLevel(std::span(level).last(32)).hash;
  }));

  at = Version{6};
  false_marks = ShallowMarks(model, kShard, 1);
  EXPECT_TRUE(
      HasCode(StateTree(After(6).shard_roots, *this).Prove(Prefix::Nth(kShard, kShardBits).bits),
              Code::kCorrupt));
}

TEST_F(StateTest, WorkersProveEveryFileOfMarks) {
  Populate(8);
  List(*Seal(1, 8));
  WorkerPool workers(*runtime, "sealer", 4);
  Workshop shared = workshop;
  shared.workers = &workers;
  std::vector<Description> wanted;
  std::vector<MarksPiece> pieces;
  // The shard is empty before version 1, so its marks start at 2.
  for (std::uint64_t number = 2; number <= 8; ++number) {
    wanted.push_back(
        DescribeMarks(kShard, model.header(Version{number - 1}), model.header(Version{number})));
    pieces.push_back(MarksIn(model, kShard, number, number));
  }
  for (std::uint64_t forged = 1; forged <= 8; ++forged) {
    const auto fill = [&](const Description& file, MarksWriter& writer) {
      MarksPiece piece = pieces[Number(file.first) - 2];
      if (Number(file.first) == forged) piece.marks[0].bytes[0] ^= 1;
      return writer.Add(piece);
    };
    const auto files =
        WriteMarks(shared, wanted, fill, Version{0}, RootsIn(workshop, catalog), 1 << 30);
    EXPECT_EQ(files.status().code(), forged == 1 ? Code::kOk : Code::kCorrupt) << forged;
  }
}

TEST_F(StateTest, ALeafThatIsClaimedForAnotherShardIsNotBelieved) {
  model.Apply({});
  List(*Seal(1, 1));
  at = Version{1};
  const Hash key_hash = ModelSha256("m/ledger");
  ShardRoots roots = After(1).shard_roots;
  std::swap(roots[ShardOf(key_hash)], roots[ShardOf(key_hash) ^ 1]);
  ASSERT_EQ(JoinLevel(roots).hash, model.header(at).state_root);
  EXPECT_TRUE(*StateTree(roots, *this).Prove(key_hash) == model.Prove(at, "m/ledger"));
  const auto snapshot = Open<Table>(*Snapshot(ShardOf(key_hash), 1));
  EXPECT_TRUE(HasCode(ProveSnapshot(*snapshot, roots[ShardOf(key_hash)]), Code::kCorrupt));
}

TEST_F(StateTest, ShardRootsFromAPeerAreRefusedUnlessEachHashIsInItsPlace) {
  const OnlyEntry entry{ModelSha256(KeysOfShard(4, 1)[0]), ModelSha256("value")};
  OnlyEntries leaves;
  leaves.fill(entry);
  ShardRoots truth;
  truth[0] = Subtree::Inner(ModelSha256("many"));
  truth[4] = entry.root();
  const Header header{.state_root = JoinLevel(truth).hash};
  const auto check = [&](const ShardRoots& roots) {
    EXPECT_EQ(JoinLevel(roots).hash, header.state_root);
    ByteList encoded;
    encoded.Add(EncodeShardRoots(roots, leaves));
    return CheckShardRoots(encoded, std::array{header, header});
  };
  EXPECT_TRUE(*check(truth) == std::vector{truth});
  EXPECT_TRUE(HasCode(CheckShardRoots({}, {&header, 1}), Code::kCorrupt));

  std::array lies = {truth, truth, truth};
  std::swap(lies[0][4], lies[0][5]);
  lies[1][0] = Subtree::Leaf(JoinLevel(std::span(truth).first(4)).hash);
  lies[2][1] = Subtree::Inner({});
  for (const ShardRoots& lie : lies) EXPECT_TRUE(HasCode(check(lie), Code::kCorrupt));
}

// The records of version 1 call a shard with one entry inner, as a peer may have.
struct FalselyInnerRoot : StateTest {
  void SetUp() override {
    TestBlock block;
    for (const std::size_t shard : {kShard - 1, kShard + 0, kShard + 1})
      block.AddTransaction({{KeysOfShard(shard, 1)[0], "value"}});
    model.Apply(block);
    at = Version{1};
    roots = After(1).shard_roots;
    ASSERT_EQ(std::exchange(roots[kShard].shape, Subtree::Shape::kInner), Subtree::Shape::kLeaf);
    RangeSealer sealer = *RangeSealer::Begin(workshop, After(0));
    ASSERT_OK(sealer.Add(model.header(at), roots, model.block(at).records));
    List(*sealer.Finish());
  }

  ShardRoots roots;
};

TEST_F(FalselyInnerRoot, GivesTheTrueProofsAndChunks) {
  StateTree tree(roots, *this);
  for (std::size_t shard = kShard - 1; shard <= kShard + 1; ++shard) {
    for (const std::string& key : KeysOfShard(shard, 8)) {
      const Result<StateProof> proof = tree.Prove(ModelSha256(key));
      ASSERT_OK(proof);
      EXPECT_TRUE(*proof == model.Prove(at, key));
      for (const std::size_t length : {3, 4, 5, 256}) {
        const Prefix prefix = Prefix::Of(ModelSha256(key), length);
        EXPECT_TRUE(*tree.Export(prefix, SIZE_MAX) == model.Export(at, prefix));
      }
    }
  }
}

TEST_F(FalselyInnerRoot, DoesNotCondemnAGoodSnapshot) {
  EXPECT_OK(ProveSnapshot(*Open<Table>(*Snapshot(kShard, 1)), roots[kShard]));
}

TEST_F(FalselyInnerRoot, DoesNotStopMerging) {
  // With a large version, pieces are copied as they are.
  TestBlock block;
  block.AddTransaction({{"large", std::string(kRecordsPieceBytes, 'v')}});
  model.Apply(block);
  List(*Seal(2, 2));
  EXPECT_OK(MergeListed(workshop, catalog.Series(Kind::kRecords)));
}

TEST_F(StateTest, ASnapshotThatLacksOrAddsAKeyIsRefused) {
  Grow(5);
  List(*Seal(1, 5));
  const std::size_t shard = ShardOf(ModelSha256("m/ledger"));
  const std::string extra = KeysOfShard(shard, 1)[0];
  for (const KeyValues& base : {KeyValues(), KeyValues{{"m/ledger", "false"}},
                                KeyValues{{"m/ledger", "test"}, {extra, ""}}}) {
    const auto read = [entries = ModelEntries(base)]() mutable {
      return std::exchange(entries, {});
    };
    EXPECT_TRUE(
        HasCode(WriteSnapshot(workshop, StackAt(catalog, shard, Version{5}), read, After(5)),
                Code::kCorrupt));
  }
}

TEST_F(StateTest, ALogPositionNamesOneFileAndAMismatchSearchesTheRest) {
  const std::vector<std::string> keys = KeysOfShard(kShard, 2);
  for (std::uint64_t number = 1; number <= 4; ++number) {
    TestBlock block;
    const std::string value = std::to_string(number);
    if (number < 4) block.AddTransaction({{keys[number == 1 ? 0 : 1], value}});
    model.Apply(block);
    std::vector<ListedFile> files = *Seal(number, number);
    files[1 + kShard].log_span = {100 * number, 100 * number + 100};
    List(files);
  }
  List({*Snapshot(kShard, 1)});
  ASSERT_EQ(*Catalog::Decode(catalog.Encode()), catalog);
  const auto files_read = [&](std::uint64_t position, const std::string& key, const char* value) {
    std::set<Identity> opened;
    const auto open = [&](const ListedFile& file) {
      opened.insert(file.identity);
      return workshop.Open<Table>(file);
    };
    bool found = false;
    const auto offer = [&](std::size_t, std::string_view, std::string_view offered) {
      return found = offered == value;
    };
    const LoggedWrite write{ModelSha256(key), position};
    EXPECT_OK(
        FindLogged(StackAt(catalog, kShard, Version{4}), open, Version{4}, {&write, 1}, offer));
    return found ? opened.size() : 0;
  };
  EXPECT_EQ(files_read(300, keys[1], "3"), 1);
  EXPECT_EQ(files_read(399, keys[1], "3"), 1);
  EXPECT_EQ(files_read(0, keys[0], "1"), 1);
  EXPECT_EQ(files_read(150, keys[0], "1"), 1);
  EXPECT_GT(files_read(299, keys[1], "3"), 1);
  EXPECT_GT(files_read(400, keys[1], "3"), 1);
  EXPECT_EQ(files_read(300, keys[1], "never"), 0);
}

TEST_F(StateTest, SnapshotsComeWhenTheirTablesHaveGrownAndDivideMerges) {
  Grow(6);
  for (std::uint64_t number = 1; number <= 3; ++number) List(*Seal(number, number));
  const std::uint64_t bytes = BytesOf(catalog.Series(Kind::kTable, kShard));
  EXPECT_TRUE(NextSnapshot(catalog, kShard, {.base_bytes = bytes, .least_bytes = bytes}));
  EXPECT_FALSE(NextSnapshot(catalog, kShard, {.base_bytes = bytes + 1}));
  EXPECT_FALSE(NextSnapshot(catalog, kShard, {.least_bytes = bytes + 1}));
  List({*Snapshot(kShard, 3)});
  EXPECT_FALSE(NextSnapshot(catalog, kShard, {}));

  List(*Seal(4, 4));
  EXPECT_EQ(NextSnapshot(catalog, kShard, {})->tables.size(), 1);
  std::vector<ListedFile> tables;
  std::ranges::copy(catalog.Series(Kind::kTable, kShard), std::back_inserter(tables));
  tables[0].file_bytes *= 100;
  const auto merge = NextMerge(
      tables, {.memory_bytes = 1 << 24, .snapshots = catalog.Series(Kind::kSnapshot, kShard)});
  EXPECT_TRUE(merge.data() == tables.data() && merge.size() == 3);

  List({*Snapshot(kShard, 4)});
  List(*Seal(6, 6));
  EXPECT_FALSE(NextSnapshot(catalog, kShard, {}));
  const auto expired = [&](std::uint64_t floor, std::uint64_t base) {
    return Expired(catalog.Series(Kind::kSnapshot, kShard), Version{floor}, Version{base}).size();
  };
  EXPECT_EQ(expired(3, 0), 0);
  EXPECT_EQ(expired(6, 0), 0);
  EXPECT_EQ(expired(6, 4), 2);
}

TEST_F(StateTest, HighNodesAndFrontiersAreTheModelsAcrossFiles) {
  for (const std::size_t count : {300, 0, 20'000, 700}) {
    TestBlock block;
    for (std::size_t i = 0; i < count; ++i) block.AddTransaction({}, std::to_string(i));
    model.Apply(block);
  }
  const std::span<const Hash> leaves = model.leaf_hashes();
  for (const ListedFile& file : {Seal(1, 1)->at(0), Seal(2, 4)->at(0)}) {
    const auto records = Open<Records>(file);
    const auto [first, end] = std::pair(file.description.first_leaf, file.description.end_leaf);
    RecordsCursor cursor(*records);
    for (std::uint32_t level = 7; level < 16; ++level) {
      for (std::uint64_t index = first >> level; index < end >> level; ++index) {
        ASSERT_EQ(*cursor.Node({level, index}),
                  AccumulatorRoot(leaves.subspan(index << level, 1 << level)));
      }
      EXPECT_TRUE(HasCode(cursor.Node({level, end >> level}), Code::kNotFound));
    }
    for (std::uint64_t leaf = first; leaf < end; leaf += 997) {
      EXPECT_EQ(cursor.FrontierBefore(leaf)->Root(), AccumulatorRoot(leaves.first(leaf)));
    }
  }
}

}  // namespace
}  // namespace tallyfold::sealed
