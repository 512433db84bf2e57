// The pieces of sealed files, their index, and the catalog.

#include "base/check.h"
#include "disk/memory_disk.h"
#include "sealed/catalog.h"
#include "sealed/records/records.h"
#include "sealed/state/marks_piece.h"
#include "sealed/table/table_piece.h"

namespace tallyfold::sealed {
namespace {

// The decoder refuses more than this, which keeps a run short.
constexpr std::size_t kLimitBytes = 1 << 20;

Compressor& SharedCompressor() {
  static Compressor compressor;
  return compressor;
}

// Whatever decodes is written again, and must read back the same.
void DecodeTable(std::string_view input) {
  const std::optional<std::size_t> only_bytes = SizeOfOnlyValue(input);
  const Result<TablePiece> piece = TablePiece::Decode(input, SharedCompressor());
  if (!piece.ok()) return;
  TF_CHECK(!only_bytes || (piece->size() == 1 &&
                           only_bytes == (*piece)[0].key.size() + (*piece)[0].value->size()));
  TablePieceEncoder encoder;
  for (std::size_t i = 0; i < piece->size(); ++i) encoder.Add((*piece)[i]);
  const TablePiece again =
      *TablePiece::Decode(encoder.Finish(SharedCompressor()), SharedCompressor());
  TF_CHECK(again.size() == piece->size());
  for (std::size_t i = 0; i < again.size(); ++i) {
    TF_CHECK(again[i] == (*piece)[i] && again.CountAtOrBefore(again[i].position) == i + 1);
  }
}

void CheckRoundTrip(const Boundary& start, const std::vector<Slice>& slices) {
  RecordsPieceEncoder encoder(start);
  for (const Slice& slice : slices) {
    const auto& [transactions, outcomes, events, write_sets] = slice.records;
    for (std::size_t i = 0; i < slice.size(); ++i) {
      encoder.Add({transactions[i], outcomes[i], events[i], write_sets[i]});
    }
    if (slice.end) encoder.EndVersion(*slice.end);
  }
  const RecordsPiece again =
      *RecordsPiece::Decode(encoder.Finish(SharedCompressor()), SharedCompressor());
  TF_CHECK(again.start == start && again.slices == slices);
}

// A file whose checksums pass, with one piece that has the right label.
void ReadRecordsFile(std::string_view input, const RecordsPiece& piece) {
  const Version first = piece.start.version();
  const Version last = Next(piece.slices.back().version);
  const std::unique_ptr<Disk> disk = NewMemoryDisk();
  const Address address{.folder = "/sealed"};
  TF_CHECK(disk->CreateDirectory(address.folder).ok());
  PieceWriter writer(*SectorWriter::Create(*disk, address));
  std::string label;
  PutFixed64(label, Number(first));
  PutFixed32(label, piece.start.index());
  PutFixed64(label, piece.start.frontier.size());
  TF_CHECK(writer.Add(label, input).ok() && writer.Finish({.first = first, .last = last}).ok());

  const Records records = *Records::Open(*disk, address, SharedCompressor());
  TF_CHECK(!records.Prove({}, [](const Slice&) { return Status(); }).ok());
  RecordsCursor cursor(records);
  for (const Version version : {first, Previous(last), last}) {
    static_cast<void>(cursor.Read(version));
    static_cast<void>(cursor.Summarise(version));
    static_cast<void>(cursor.Transaction(version, piece.start.index()));
  }
  for (std::uint32_t level = 0; level < 64; ++level) {
    static_cast<void>(cursor.Node({level, piece.start.frontier.size() >> level}));
  }
}

void DecodeRecords(std::string_view input) {
  const Result<RecordsPiece> piece = RecordsPiece::Decode(input, SharedCompressor(), kLimitBytes);
  // The versions and indexes at which the seeds start.
  for (const Version version : {Version{4}, Version{5}}) {
    static_cast<void>(RecordsPiece::DecodeOne(input, version, 0, SharedCompressor(), kLimitBytes));
  }
  if (!piece.ok()) return;
  if (const Slice& slice = piece->slices.back(); slice.size() > 0) {
    const BlockRecords one =
        *RecordsPiece::DecodeOne(input, slice.version, slice.first_index, SharedCompressor());
    TF_CHECK(one.events[0] == slice.records.events[0] &&
             one.write_sets[0] == slice.records.write_sets[0]);
  }
  CheckRoundTrip(piece->start, piece->slices);
  ReadRecordsFile(input, *piece);
}

// As a peer's reply, of one piece and of two, to requests near the place where the seeds start.
void ReadExcerpt(std::string_view input) {
  const ExcerptReader reader(SharedCompressor(), kLimitBytes, nullptr);
  const Header anchor{.version = Version{9}, .accumulator_size = 1000};
  Excerpt excerpt;
  for (const std::string_view piece : {input, input}) {
    excerpt.pieces.Add(piece);
    for (const Version first : {Version{4}, Version{5}}) {
      ExcerptRequest request{.first = first, .last = Version{5}};
      const Result<Boundary> start = reader.StartOf(excerpt, request);
      const auto ignore = [](const Boundary&) {};
      TF_CHECK(
          !reader.Check(excerpt, request, start.ok() ? *start : Boundary(), anchor, ignore).ok());
      request.index = 1;
      std::pair<Version, std::size_t> next(first, request.index);
      static_cast<void>(reader.ForEachSlice(excerpt, request, [&](const Slice& slice) {
        TF_CHECK(slice.version == next.first && slice.first_index == next.second);
        next.second += slice.size();
        if (slice.end) next = {Next(slice.version), 0};
        return Status();
      }));
    }
  }
}

void DecodeMarks(std::string_view input) {
  const Result<MarksPiece> piece = MarksPiece::Decode(Version{1}, input);
  if (!piece.ok()) return;
  TF_CHECK(piece->Encode() == input &&
           piece->MarksAt(Version{0}).size() == MarkCount(piece->depth));
  TF_CHECK(piece->marks.empty() || piece->Roots().size() == Number(piece->last()) + 1);
}

// Any bytes at all are a transaction's records.
void EncodeRecords(std::string_view input) {
  Reader reader(input);
  Slice slice{.version = Version{1}};
  slice.records.transactions.Add(reader.ReadBytes());
  slice.records.outcomes.Add({});
  slice.records.events.Add(input);
  slice.records.write_sets.Add(reader.rest());
  CheckRoundTrip({}, {slice});
}

}  // namespace
}  // namespace tallyfold::sealed

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace tallyfold::sealed;
  const std::string_view input(reinterpret_cast<const char*>(data), size);
  DecodeTable(input);
  DecodeRecords(input);
  EncodeRecords(input);
  ReadExcerpt(input);
  DecodeMarks(input);
  static_cast<void>(IndexList::Decode(input, 4));
  if (const auto catalog = Catalog::Decode(input); catalog.ok()) {
    TF_CHECK(catalog->Encode() == input);
    static_cast<void>(catalog->sealed_point());
  }
  return 0;
}
