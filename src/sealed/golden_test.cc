// The files in golden/ hold the history below, in format 1. They are never written again: a change
// that fails here would misread what nodes have stored. The fuzzer starts from them too.

#include <fstream>
#include <sstream>

#include "sealed/table/write_sum.h"
#include "sealed/test_rig.h"

namespace tallyfold::sealed {
namespace {

constexpr std::uint8_t kShard = 9;

std::string Golden(std::string_view name) {
  std::ostringstream bytes;
  bytes << std::ifstream(JoinPath(GOLDEN_FOLDER, name), std::ios::binary).rdbuf();
  return bytes.str();
}

class GoldenTest : public testing::Test, public Rig {
 protected:
  // It has every kind of key, value and reference, an empty version, and one that spans pieces.
  GoldenTest() {
    std::vector<std::string> keys;
    for (int i = 0; keys.size() < 4; ++i) {
      const std::string hex = ToHex(ModelSha256(std::to_string(i)));
      const std::array forms = {"a/" + hex, "a/" + hex.substr(1), "r/" + hex.substr(58), hex};
      if (ShardOf(ModelSha256(forms[keys.size()])) == kShard) keys.push_back(forms[keys.size()]);
    }
    for (const std::uint64_t count : {2, 0, 40, 1}) {
      TestBlock block{.hash = ModelSha256(std::to_string(count))};
      for (std::uint64_t i = 0; i < count; ++i) {
        const std::string payer = EightBytes(1'000'000 - 300 * i);
        const std::string payee = EightBytes(i - 3);
        const Value record = i % 3 == 0 ? Value() : std::string(i % 11, 'v');
        block.AddTransaction({{keys[0], payer}, {keys[1], payee}, {keys[2 + i % 2], record}},
                             "pay " + keys[0].substr(2) + " to " + keys[1].substr(2), "ok",
                             keys[1].substr(2) + keys[3]);
      }
      model.Apply(block);
    }
  }

  // Puts the golden catalog's files on the disk.
  Catalog Install() {
    Catalog catalog = *Catalog::Decode(Golden("catalog"));
    for (const ListedFile& file : catalog.listed()) {
      const bool is_table = file.description.kind == Kind::kTable;
      EXPECT_OK(WriteRawFile(*disk, workshop.AddressOf(file).path(),
                             Golden(is_table ? "table.sealed" : "records.sealed")));
    }
    return catalog;
  }
};

TEST_F(GoldenTest, TheCatalog) {
  const Catalog catalog = Install();
  EXPECT_EQ(catalog.Encode(), Golden("catalog"));
  EXPECT_EQ(catalog.sequence(), 2);
  ASSERT_EQ(catalog.listed().size(), 2);
  ASSERT_EQ(catalog.retired().size(), 1);
  EXPECT_EQ(catalog.retired()[0].description.last, Version{1});
  const ListedFile& table = catalog.listed()[1];
  const Header last = model.header(Version{4});
  EXPECT_EQ(table.description,
            (Description{Kind::kTable, kShard, ModelSha256("ledger"), Version{1}, Version{4},
                         HeaderHash(last), HeaderHash(model.header(Version{0})), 0,
                         last.accumulator_size, 490, 18242}));
  EXPECT_EQ(table.description, Open<Table>(table)->description());
  EXPECT_EQ(table.file_bytes, Golden("table.sealed").size());
}

TEST_F(GoldenTest, TheRecords) {
  const ListedFile file = Install().listed()[0];
  disk->Inject(BadSector(NameOf(file.identity), 0));
  const auto records = Open<Records>(file);
  EXPECT_OK(records->Prove(HeaderHash(After(4).header), [](const Slice&) { return Status(); }));
  EXPECT_GT(records->sectors().mended_count(), 0);
  RecordsCursor cursor(*records);
  for (Version version{1}; version <= model.tip(); version = Next(version)) {
    EXPECT_EQ(cursor.Read(version)->records, model.block(version).records);
    EXPECT_TRUE(cursor.Summarise(version)->end == After(Number(version)));
  }

  const RecordsPiece piece = *RecordsPiece::Decode(Golden("records.piece"), compressor);
  EXPECT_TRUE(piece.start == After(3));
  ASSERT_EQ(piece.slices.size(), 2);
  EXPECT_EQ(piece.slices[0].records, model.block(Version{4}).records);
  EXPECT_EQ(piece.slices[1].records.write_sets[0], "\x09no write set");
}

TEST_F(GoldenTest, TheTable) {
  const auto table = Open<Table>(Install().listed()[1]);
  const TablePiece first = *TablePiece::Decode(Golden("table.piece"), compressor);
  WriteSum sum(*runtime);
  std::size_t row = 0;
  for (const auto& [position, write] : WritesOf(model)) {
    sum.Add({position, write.key, write.value});
    EXPECT_TRUE(row >= first.size() || Keep(first[row]) == write);
    ++row;
  }
  EXPECT_OK(sum.Prove(*table));
}

// The second catalog lists records with high nodes, a table with its log span, marks and a
// snapshot.
TEST_F(GoldenTest, HighNodesMarksAndASnapshot) {
  const std::vector<std::string> keys = KeysOfShard(kShard, 700);
  for (const std::size_t count : {700, 3, 0, 20}) {
    TestBlock block;
    const std::string value = EightBytes(count);
    for (std::size_t i = 0; i < count; ++i) block.AddTransaction({{keys[i], value}});
    model.Apply(block);
  }
  const std::array names = {"nodes.sealed", "", "marks.sealed", "snapshot.sealed"};
  const Catalog catalog = *Catalog::Decode(Golden("second-catalog"));
  EXPECT_EQ(catalog.Encode(), Golden("second-catalog"));
  const FileList files = catalog.listed();
  ASSERT_EQ(files.size(), names.size());
  for (const std::size_t i : {0, 2, 3}) {
    ASSERT_OK(WriteRawFile(*disk, workshop.AddressOf(files[i]).path(), Golden(names[i])));
  }
  EXPECT_OK(Open<Records>(files[0])->Prove(HeaderHash(After(8).header),
                                           [](const Slice&) { return Status(); }));
  const PieceFile pieces =
      *PieceFile::Open(*disk, workshop.AddressOf(files[0]), Kind::kRecords, 20);
  PieceCursor cursor(pieces);
  EXPECT_EQ(*HighNodes::Find(cursor, {9, 0}),
            AccumulatorRoot(std::span(model.leaf_hashes()).first(512)));
  EXPECT_EQ(files[1].log_span, (LogSpan{4096, 1 << 20}));
  for (std::uint64_t number = 5; number <= 8; ++number) {
    EXPECT_EQ(*Open<Marks>(files[2])->At(Version{number}), ShallowMarks(model, kShard, number));
  }
  EXPECT_EQ(*MarksPiece::Decode(Version{6}, Golden("marks.piece")), MarksIn(model, kShard, 6, 8));
  EXPECT_OK(ProveSnapshot(*Open<Table>(files[3]), After(8).shard_roots[kShard]));
}

}  // namespace
}  // namespace tallyfold::sealed
