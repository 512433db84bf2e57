#include "sealed/table/table.h"

#include "sealed/table/table_keys.h"
#include "sealed/table/write_sum.h"
#include "sealed/test_rig.h"

namespace tallyfold::sealed {
namespace {

const Description kDescription{.kind = Kind::kTable, .first = Version{5}, .last = Version{400}};

class TableTest : public testing::Test, public Rig {
 protected:
  // Keys of shard 0, of which the first is far the busiest.
  std::vector<FoundWrite> MakeWrites(std::size_t count) {
    std::vector<std::string> keys;
    while (keys.size() < 50) {
      std::string key = "a/" + ToHex(RandomBytes(random, 32)).substr(random() % 64);
      if (ShardOf(ModelSha256(key)) == 0) keys.push_back(std::move(key));
    }
    std::map<Position, FoundWrite> writes;
    while (writes.size() < count) {
      const std::string& key = keys[random() % 2 * (random() % keys.size())];
      const Position position{
          ModelSha256(key), Version{5 + random() % 396},
          static_cast<std::uint32_t>(random() % 2 == 0 ? random() % 3 : random())};
      Value value = random() % 4 == 0 ? RandomBytes(random, random() % 12) : EightBytes(random());
      writes[position] = {position, key, random() % 9 == 0 ? std::nullopt : value};
    }
    std::vector<FoundWrite> sorted;
    sorted.reserve(count);
    for (const auto& [position, write] : writes) sorted.push_back(write);
    return sorted;
  }

  static Entry View(const FoundWrite& write) { return {write.position, write.key, write.value}; }

  Table Write(std::span<const FoundWrite> writes, std::size_t piece_bytes = kTablePieceBytes) {
    const Address address = NewAddress();
    TableWriter writer =
        *TableWriter::Create(*disk, address, kDescription, compressor, piece_bytes);
    for (const FoundWrite& write : writes) EXPECT_OK(writer.Add(View(write)));
    EXPECT_OK(writer.Finish());
    return *Table::Open(*disk, address, compressor);
  }
};

// With pieces of one entry, the counts lie on either side of a full index list.
TEST_F(TableTest, LargeValuesOnDemandReadTheSameInEveryDirection) {
  std::vector<FoundWrite> writes = MakeWrites(60);
  for (FoundWrite& write : writes) {
    const std::size_t size_bytes = kLargePieceBytes - 100 + random() % 200;
    if (random() % 2 == 0) continue;
    write.value =
        random() % 2 == 0 ? RandomBytes(random, size_bytes) : std::string(size_bytes, 'v');
  }
  const Table table = Write(writes);
  TableCursor cursor(table, TableCursor::LargeValues::kOnDemand);
  const auto stands_at = [&](const FoundWrite& write) {
    EXPECT_EQ(cursor.position(), write.position);
    EXPECT_EQ(cursor.size_bytes(),
              write.value ? std::optional(write.key.size() + write.value->size()) : std::nullopt);
    EXPECT_TRUE(random() % 2 == 0 || *cursor.Read() == View(write));
    if (random() % 2 == 0) cursor.DropLargeValue();
  };
  for (std::size_t i = 1; i + 1 < writes.size(); ++i) {
    TableCursor::Preload(std::array{TableCursor::Seek{&cursor, writes[i].position}});
    ASSERT_TRUE(*cursor.SeekAtOrBefore(writes[i].position));
    stands_at(writes[i]);
    ASSERT_TRUE(*cursor.Previous());
    stands_at(writes[i - 1]);
    ASSERT_TRUE(*cursor.SkipThrough(writes[i].position) && *cursor.Next());
    stands_at(writes[i + 1]);
  }
}

TEST_F(TableTest, EveryMoveMatchesASortedList) {
  for (const auto& [count, piece_bytes] : std::vector<std::pair<int, std::size_t>>{
           {0, 1}, {1, 1}, {256, 1}, {257, 1}, {2000, 80}, {6000, kTablePieceBytes}}) {
    SCOPED_TRACE(count);
    const std::vector<FoundWrite> writes = MakeWrites(count);
    const Table table = Write(writes, piece_bytes);
    TableCursor cursor(table);
    const auto is_at = [&](const Result<bool>& moved, std::ptrdiff_t index) {
      const bool exists = 0 <= index && index < std::ssize(writes);
      EXPECT_EQ(*moved, exists) << index;
      if (*moved && exists) {
        EXPECT_TRUE(Keep(cursor.entry()) == writes[index]) << index;
      }
      return *moved;
    };
    for (int i = 0; is_at(i == 0 ? cursor.SeekFirst() : cursor.Next(), i);) ++i;
    const Position end{Prefix::Nth(1, kShardBits).bits};
    for (int i = count - 1;
         is_at(i == count - 1 ? cursor.SeekAtOrBefore(end) : cursor.Previous(), i);) {
      --i;
    }
    for (int i = 0; i < std::min(count, 150); ++i) {
      Position probe = writes[i < 4 ? 0 : random() % count].position;
      if (i % 4 == 1) --probe.index;
      if (i % 4 == 2) probe.version = Version{random() % 410};
      if (i % 4 == 3) --probe.key_hash.bytes[31];
      const auto after = [&](const Position& position) {
        return std::ranges::upper_bound(writes, position, {}, &FoundWrite::position) -
               writes.begin();
      };
      is_at(cursor.SeekAtOrBefore(probe), after(probe) - 1);
      is_at(cursor.SeekAtOrAfter(probe),
            std::ranges::lower_bound(writes, probe, {}, &FoundWrite::position) - writes.begin());
      const std::ptrdiff_t last = after(Position::EndOf(probe.key_hash, probe.version)) - 1;
      const bool was_written = last >= 0 && writes[last].position.key_hash == probe.key_hash;
      is_at(cursor.Find(probe.key_hash, probe.version), was_written ? last : -1);
    }
  }
}

TEST_F(TableTest, ASeekIntoABusyKeyTakesTwoReads) {
  const std::vector<FoundWrite> writes = MakeWrites(2000);
  const Table table = Write(writes, 40);
  for (std::size_t i = 0; i < writes.size(); i += 97) {
    const std::uint64_t before = disk->tally().reads;
    EXPECT_TRUE(*TableCursor(table).Find(writes[i].position.key_hash, writes[i].position.version));
    EXPECT_EQ(disk->tally().reads - before, 2);
  }
}

TEST_F(TableTest, KeysAreFoundByReadingEachPieceOnce) {
  std::map<Hash, std::string> keys;
  while (keys.size() < 600) {
    const std::string key = "a/" + ToHex(RandomBytes(random, 32));
    if (const Hash hash = ModelSha256(key); ShardOf(hash) == 0) keys[hash] = key;
  }
  // A fifth are absent, and a few have more writes than a piece holds.
  std::vector<Hash> hashes;
  std::vector<FoundWrite> writes;
  for (const auto& [hash, key] : keys) {
    hashes.push_back(hash);
    const std::uint32_t count = hashes.size() % 5 == 1 ? 0 : hashes.size() % 200 == 9 ? 2000 : 1;
    for (std::uint32_t index = 0; index < count; ++index) {
      writes.push_back({{hash, Version{5}, index}, key, EightBytes(random())});
    }
  }
  const Table table = Write(writes);
  std::size_t found = 0;
  const auto take = [&](std::size_t index, std::string_view key) {
    EXPECT_EQ(key, std::exchange(keys.at(hashes[index]), "given already"));
    ++found;
  };
  ASSERT_OK(FindKeys(table, std::span(hashes).first(3), take));
  EXPECT_EQ(found, 0);

  std::size_t pieces = 0;
  for (PieceCursor cursor(table.pieces()); *cursor.Next();) ++pieces;
  const std::uint64_t before = disk->tally().reads;
  ASSERT_OK(FindKeys(table, hashes, take));
  EXPECT_EQ(found, 480);
  EXPECT_LE(disk->tally().reads - before, 1 + pieces);
}

TEST_F(TableTest, TheWriterRefusesEntriesThatAreOutOfPlace) {
  TableWriter writer = *TableWriter::Create(*disk, NewAddress(), kDescription, compressor);
  ASSERT_OK(writer.Add({{.version = Version{7}}}));
  for (const Position& position :
       {Position{.version = Version{7}}, Position{.version = Version{6}},
        Position{.version = Version{401}}, Position{Prefix::Nth(1, kShardBits).bits, Version{8}}}) {
    EXPECT_TRUE(HasCode(writer.Add({position}), Code::kInvalid));
  }
}

TEST_F(TableTest, TheSumFindsAnyDifferenceInAnyOrder) {
  const std::vector<FoundWrite> writes = MakeWrites(1000);
  const Table table = Write(writes, 500);
  using Writes = std::vector<FoundWrite>;
  const auto prove = [&](const std::function<void(Writes&)>& change) {
    Writes expected = writes;
    std::ranges::shuffle(expected, random);
    std::ranges::swap(expected[0], *std::ranges::find(expected, Value(), &FoundWrite::value));
    change(expected);
    WriteSum sum(*runtime);
    for (const FoundWrite& write : expected) sum.Add(View(write));
    return sum.Prove(table).code();
  };
  EXPECT_EQ(prove([](Writes&) {}), Code::kOk);
  EXPECT_EQ(prove([](Writes& all) { all.pop_back(); }), Code::kCorrupt);
  EXPECT_EQ(prove([](Writes& all) { all.insert(all.end(), 2, FoundWrite(all[9])); }),
            Code::kCorrupt);
  EXPECT_EQ(prove([](Writes& all) { all[0].value = ""; }), Code::kCorrupt);
  EXPECT_EQ(prove([](Writes& all) { all[1].position.key_hash = ModelSha256(all[1].key += "0"); }),
            Code::kCorrupt);
  EXPECT_EQ(prove([](Writes& all) { all[1].position.key_hash.bytes[31] ^= 1; }), Code::kCorrupt);
  EXPECT_EQ(prove([](Writes& all) { ++all[1].position.index; }), Code::kCorrupt);
  EXPECT_EQ(prove([](Writes& all) { all[1].position.version = Version{4}; }), Code::kCorrupt);
}

// As when memory flips between hashing a key and writing it.
TEST_F(TableTest, AnEntryUnderAWrongHashFailsItsProof) {
  std::vector<FoundWrite> writes = MakeWrites(100);
  WriteSum sum(*runtime);
  for (const FoundWrite& write : writes) sum.Add(View(write));
  writes[0].position.key_hash = {};
  EXPECT_TRUE(HasCode(sum.Prove(Write(writes)), Code::kCorrupt));
}

TEST_F(TableTest, ADamagedPieceIsRefusedOrStillInOrder) {
  TablePieceEncoder encoder;
  for (const FoundWrite& write : MakeWrites(40)) encoder.Add(View(write));
  const std::string whole = encoder.Finish(compressor);
  for (std::size_t i = 0; i < whole.size(); ++i) {
    EXPECT_TRUE(HasCode(TablePiece::Decode(whole.substr(0, i), compressor), Code::kCorrupt));
    std::string bytes = whole;
    bytes[i] ^= static_cast<char>(1 << random() % 8);
    const Result<TablePiece> piece = TablePiece::Decode(bytes, compressor);
    for (std::size_t row = 1; piece.ok() && row < piece->size(); ++row) {
      EXPECT_TRUE((*piece)[row - 1].position < (*piece)[row].position);
    }
  }
}

}  // namespace
}  // namespace tallyfold::sealed
