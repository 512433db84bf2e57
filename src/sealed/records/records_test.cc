#include "sealed/records/records.h"

#include "sealed/test_rig.h"

namespace tallyfold::sealed {
namespace {

Status Ignore(const Slice&) { return {}; }

class RecordsTest : public testing::Test, public Rig {
 protected:
  std::string Encode(const BlockRecords& records) {
    RecordsPieceEncoder encoder({});
    for (std::size_t i = 0; i < records.transactions.size(); ++i) {
      encoder.Add(
          {records.transactions[i], records.outcomes[i], records.events[i], records.write_sets[i]});
    }
    return encoder.Finish(compressor);
  }

  // The columns of a piece with one empty transaction, for a test to falsify.
  enum Column : std::size_t { kSlices = kSharedColumns + 1, kWrites, kCuts, kColumns };
  ColumnWriter ColumnsOfOneTransaction() {
    TestBlock block;
    block.AddTransaction({}, "");
    const std::string piece = Encode(block.records);
    ColumnReader reader = *ColumnReader::Open(piece, kColumns, kRecordsPieceBytes, compressor);
    ColumnWriter columns(kColumns);
    for (std::size_t i = 0; i < kColumns; ++i) columns[i].Append(reader[i].rest());
    return columns;
  }

  // The file's pieces again, under a new identity, after `change` has had each.
  Records Forge(const ListedFile& file, const std::function<void(int, std::string&)>& change) {
    const PieceFile source = *PieceFile::Open(*disk, workshop.AddressOf(file), Kind::kRecords, 20);
    const Address address = NewAddress();
    PieceWriter writer(*SectorWriter::Create(*disk, address));
    PieceCursor cursor(source);
    for (int number = 0; *cursor.Next(); ++number) {
      std::string piece = *cursor.Read();
      change(number, piece);
      if (!piece.empty()) {
        EXPECT_OK(writer.Add(cursor.label(), piece));
      }
    }
    EXPECT_OK(writer.Finish(file.description));
    return *Records::Open(*disk, address, compressor);
  }
};

TEST_F(RecordsTest, EachWayToUnfoldCountsAgainstTheMemory) {
  const auto of_writes = [&](std::size_t count, const std::function<std::string(std::size_t)>& key,
                             std::string_view value) {
    std::string writes;
    for (std::size_t i = 0; i < count; ++i) AppendWrite(writes, key(i), value);
    RecordsPieceEncoder encoder({});
    encoder.Add({.write_set = writes});
    return encoder.Finish(compressor);
  };
  const auto of_size = [](std::size_t bytes) {
    return [bytes](std::size_t) { return std::string(bytes, 'a'); };
  };
  const auto counted = [](std::size_t i) { return std::to_string(i); };
  for (const std::string& piece :
       {of_writes(1, counted, std::string(400'000, 'v')), of_writes(1, of_size(400'000), ""),
        of_writes(1000, of_size(1000), ""), of_writes(100'000, of_size(1), ""),
        of_writes(10'000, counted, "")}) {
    EXPECT_TRUE(HasCode(RecordsPiece::DecodeWithin(piece, compressor, 1 << 20), Code::kOverloaded));
    EXPECT_EQ(RecordsPiece::DecodeWithin(piece, compressor, 4 << 20)->slices,
              RecordsPiece::Decode(piece, compressor, 1 << 20)->slices);
  }
}

TEST_F(RecordsTest, CursorsOnSeveralThreadsShareThePiecesThatTheyHash) {
  Grow(40);
  workshop.records_piece_bytes = 8000;
  const auto records = Open<Records>(Seal(1, 40)->front());
  std::vector<Boundary> ends;
  for (std::uint64_t number = 1; number <= 40; ++number) ends.push_back(After(number));
  PieceCache decoded(1 << 20);
  const auto threads = NewRealRuntime();
  WorkerPool(*threads, "readers", 4).ForEach(4 * ends.size(), [&](std::size_t call) {
    const Boundary& end = ends[call / 4];
    RecordsCursor cursor(*records, nullptr, &decoded);
    EXPECT_TRUE(cursor.Summarise(end.header.version)->end == end);
    EXPECT_EQ(cursor.Read(end.header.version)->records, model.block(end.header.version).records);
  });
  EXPECT_NE(decoded.Find<void>({records->sectors().identity(), 0}), nullptr);
}

TEST_F(RecordsTest, EveryReadMatchesTheModel) {
  Grow(70);
  for (const std::size_t piece_bytes : {std::size_t{1}, std::size_t{2500}, kRecordsPieceBytes}) {
    SCOPED_TRACE(piece_bytes);
    workshop.records_piece_bytes = piece_bytes;
    const auto records = Open<Records>(Seal(4, 70)->front());
    RecordsCursor cursor(*records);
    EXPECT_TRUE(*cursor.Start() == After(3));
    for (std::uint64_t number = 70; number >= 4; --number) {
      const Version version{number};
      const BlockRecords& lists = model.block(version).records;
      const std::uint32_t count = lists.transactions.size();
      const RecordsCursor::Summary summary = *cursor.Summarise(version);
      EXPECT_TRUE(summary.end == After(number));
      EXPECT_EQ(summary.transaction_count, count);
      EXPECT_EQ(*cursor.Read(version),
                (VersionRecords{model.header(version), After(number - 1).header,
                                After(number - 1).frontier.peaks(), lists}));
      for (std::uint32_t i = 0; i < count; ++i) {
        const StoredTransaction stored = *cursor.Transaction(version, i);
        EXPECT_EQ(stored, *RecordsCursor(*records).Transaction(version, i));
        EXPECT_TRUE(stored.transaction == lists.transactions[i] &&
                    stored.outcome == lists.outcomes[i] && stored.events == lists.events[i] &&
                    stored.write_set == lists.write_sets[i]);
      }
      EXPECT_TRUE(HasCode(RecordsCursor(*records).Transaction(version, count), Code::kNotFound));
    }
    EXPECT_TRUE(HasCode(cursor.Summarise(Version{3}), Code::kNotFound));
    EXPECT_TRUE(HasCode(cursor.Read(Version{71}), Code::kNotFound));

    const std::vector<Hash>& leaves = model.leaf_hashes();
    for (std::uint32_t level = 0; level < 11; ++level) {
      for (std::uint64_t index = 0; index <= leaves.size() >> level; ++index) {
        const std::uint64_t end = (index + 1) << level;
        const Result<Hash> node = cursor.Node({level, index});
        if (end <= After(3).frontier.size() || end > leaves.size()) {
          EXPECT_TRUE(HasCode(node, Code::kNotFound));
        } else {
          EXPECT_EQ(*node, ModelAccumulatorRoot({&leaves[index << level], leaves.data() + end}));
        }
      }
    }
  }
}

// Few distinct bytes make names that overlap and repeat, and write sets that nearly parse.
TEST_F(RecordsTest, AnyBytesComeBackExactly) {
  const auto text = [&](std::size_t most) {
    std::string bytes(random() % most, '\0');
    const std::string_view letters("00af/F\0\1\x09\x80", 1 + random() % 10);
    for (char& byte : bytes) byte = letters[random() % letters.size()];
    return bytes;
  };
  for (int round = 0; round < 60; ++round) {
    BlockRecords records;
    for (int i = 0; i < 30; ++i) {
      std::string writes;
      while (random() % 4 != 0)
        AppendWrite(writes, text(40), random() % 5 == 0 ? Value() : text(11));
      records.write_sets.Add(random() % 4 == 0 ? writes + text(4) : writes);
      records.transactions.Add(text(300));
      records.outcomes.Add(text(10));
      records.events.Add(writes + text(30));
    }
    const std::string piece = Encode(records);
    ASSERT_EQ(RecordsPiece::Decode(piece, compressor)->slices.at(0).records, records);
    const std::uint32_t index = round / 2;
    const BlockRecords one = *RecordsPiece::DecodeOne(piece, Version{1}, index, compressor);
    EXPECT_EQ(one.transactions.bytes(), records.transactions[index]);
    EXPECT_EQ(one.write_sets.bytes(), records.write_sets[index]);
  }
}

TEST_F(RecordsTest, ANameOrAValueIsStoredOnce) {
  TestBlock block;
  for (int i = 0; i < 50; ++i) {
    const std::string name = ToHex(RandomBytes(random, 32));
    const std::string value = RandomBytes(random, 512);
    block.AddTransaction({{"r/" + name, "\1" + value}}, name + value, "", "\4" + name);
  }
  EXPECT_LT(Encode(block.records).size(), 50 * (32 + 512 + 16));
}

TEST_F(RecordsTest, TheDecoderStopsAtItsLimit) {
  const std::string key(2000, 'k');
  TestBlock block;
  block.AddTransaction(std::vector<Write>(1000, {key, "v"}));
  const std::string piece = Encode(block.records);
  EXPECT_LT(piece.size(), 1000);
  EXPECT_OK(RecordsPiece::Decode(piece, compressor, 3 << 20));
  EXPECT_TRUE(HasCode(RecordsPiece::Decode(piece, compressor, 1 << 20), Code::kCorrupt));
}

TEST_F(RecordsTest, ATransactionOfSixteenMebibytesComesBack) {
  Grow(1);
  const std::string name = ToHex(RandomBytes(random, 32));
  const std::string key = "r/" + name;
  const std::string text = name + std::string((16 << 20) - 2 * name.size(), 'a') + name;
  TestBlock block;
  block.AddTransaction({}, "before");
  block.AddTransaction({{key, name}}, text);
  block.AddTransaction({}, "after");
  model.Apply(block);
  const auto records = Open<Records>(Seal(1, 2)->front());
  EXPECT_TRUE(RecordsCursor(*records).Read(Version{2})->records == block.records);
  EXPECT_TRUE(RecordsCursor(*records).Transaction(Version{2}, 1)->transaction == text);
}

// The decoder keeps some sixty bytes for each key, and an empty one counts as two plain bytes.
TEST_F(RecordsTest, TheDecoderTakesNoMoreKeysThanCouldDiffer) {
  constexpr std::size_t kCount = 200'000;
  std::string write_set;
  for (std::size_t i = 0; i < kCount; ++i) {
    const std::string number = EightBytes(i);
    AppendWrite(write_set, number.substr(i < 256 ? 7 : i < 65'536 ? 6 : 5), std::nullopt);
  }
  RecordsPieceEncoder encoder({});
  encoder.Add({.write_set = write_set});
  const std::size_t limit = encoder.plain_bytes();
  const std::string dense = encoder.Finish(compressor);
  EXPECT_OK(RecordsPiece::Decode(dense, compressor, limit));

  // One transaction deletes the empty key, which is listed as new each time.
  ColumnWriter columns = ColumnsOfOneTransaction();
  columns[kWrites].Clear();
  columns[kWrites].AppendVarint(1 + 2 * kCount);
  columns[kWrites].Append(std::string(2 * kCount, 0));
  columns[kKeyHeads].Append(std::string(4 * kCount, 0));
  columns[kValueTags].Append(std::string(2 * kCount, 0));
  const std::string piece = columns.Finish(compressor);
  EXPECT_TRUE(HasCode(RecordsPiece::Decode(piece, compressor, limit), Code::kCorrupt));
  EXPECT_TRUE(
      HasCode(RecordsPiece::DecodeOne(piece, Version{1}, 0, compressor, limit), Code::kCorrupt));
}

TEST_F(RecordsTest, OneTransactionIsNotSoughtAmongMoreVersionsThanAPieceHolds) {
  ColumnWriter columns = ColumnsOfOneTransaction();
  const std::string slices = std::string(1000, 1).append(columns[kSlices].view());
  columns[kSlices].Clear();
  columns[kSlices].Append(slices);
  EXPECT_TRUE(
      HasCode(RecordsPiece::DecodeOne(columns.Finish(compressor), Version{1001}, 0, compressor),
              Code::kCorrupt));
}

TEST_F(RecordsTest, TheWriterRefusesWhatDoesNotGiveTheHeader) {
  Grow(20);
  const auto add = [&](const Header& header, const ShardRoots& roots, const BlockRecords& records) {
    TF_ASSIGN(auto writer, RecordsWriter::Create(*disk, NewAddress(), After(19), compressor));
    return writer.Add(header, roots, records);
  };
  const Boundary end = After(20);
  TestBlock block = model.block(Version{20});
  EXPECT_OK(add(end.header, end.shard_roots, block.records));
  EXPECT_TRUE(HasCode(add(end.header, {}, block.records), Code::kMismatch));
  EXPECT_TRUE(HasCode(add(After(19).header, end.shard_roots, block.records), Code::kMismatch));
  block.AddTransaction({});
  EXPECT_TRUE(HasCode(add(end.header, end.shard_roots, block.records), Code::kMismatch));
  block.records.events.Add("stray");
  EXPECT_TRUE(HasCode(add(end.header, end.shard_roots, block.records), Code::kMismatch));
  const Boundary wrong{end.header, end.shard_roots, After(19).frontier};
  EXPECT_TRUE(
      HasCode(RecordsWriter::Create(*disk, NewAddress(), wrong, compressor), Code::kMismatch));
}

TEST_F(RecordsTest, NoChangedOrMissingPiecePassesTheProof) {
  Grow(12);
  workshop.records_piece_bytes = 1500;
  const ListedFile file = Seal(2, 12)->front();
  const Hash& header = file.description.last_header;
  int pieces = 0;
  const Records copy = Forge(file, [&](int, std::string&) { ++pieces; });
  EXPECT_OK(copy.Prove(header, Ignore));
  EXPECT_TRUE(HasCode(copy.Prove({}, Ignore), Code::kMismatch));
  ASSERT_GT(pieces, 4);
  for (int trial = 0; trial < 40 * pieces; ++trial) {
    const Records forged = Forge(file, [&](int number, std::string& piece) {
      if (number != trial % pieces) return;
      piece[random() % piece.size()] ^= static_cast<char>(1 << random() % 8);
      if (trial < pieces) piece.clear();
    });
    const Status proof = forged.Prove(header, Ignore);
    EXPECT_TRUE(trial >= pieces || HasCode(proof, Code::kCorrupt));
    // A zstd frame has bits that mean nothing. Reads of a false file must merely end.
    RecordsCursor cursor(forged);
    for (Version version{2}; version <= model.tip(); version = Next(version)) {
      const Result<VersionRecords> read = cursor.Read(version);
      EXPECT_TRUE(!proof.ok() || (read->header == model.header(version) &&
                                  read->records == model.block(version).records));
    }
  }
}

}  // namespace
}  // namespace tallyfold::sealed
