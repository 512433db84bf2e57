#include "sealed/sealing.h"

#include <functional>
#include <utility>

#include "base/check.h"
#include "sealed/table/write_sum.h"

namespace tallyfold::sealed {
namespace {

// Opens a file that was just written, and notes its size.
template <typename Opened>
Result<Opened> ReadBack(const Workshop& workshop, ListedFile& file) {
  const Address address = workshop.AddressOf(file);
  TF_ASSIGN(Opened opened, Opened::Open(workshop.disk, address, workshop.compressor));
  // A proof reads no parity, and would pass a sector that parity had to mend.
  bool is_whole = opened.description() == file.description;
  for (std::uint64_t group = 0; is_whole && group < opened.sectors().group_count(); ++group) {
    TF_ASSIGN(const bool was_bad, opened.sectors().Scrub(group));
    is_whole = !was_bad;
  }
  const std::string& path = opened.sectors().path();
  if (!is_whole) {
    return Error(Code::kCorrupt, "{} does not read back as it was written", path)
        .At({.file = path});
  }
  file.file_bytes = opened.sectors().file_bytes();
  return opened;
}

Result<ListedFile> WriteTable(const Workshop& workshop, const Description& description,
                              WriteSum& expected, const std::function<Status(TableWriter&)>& fill) {
  ListedFile file{Identity::Random(workshop.runtime), description};
  TF_ASSIGN(TableWriter writer,
            TableWriter::Create(workshop.disk, workshop.AddressOf(file), description,
                                workshop.compressor, workshop.table_piece_bytes));
  TF_TRY(fill(writer));
  TF_TRY(writer.Finish());
  TF_ASSIGN(const Table table, ReadBack<Table>(workshop, file));
  TF_TRY(expected.Prove(table));
  return file;
}

Result<RecordsWriter> BeginRecords(const Workshop& workshop, const Identity& identity,
                                   const Boundary& start) {
  return RecordsWriter::Create(workshop.disk, {workshop.records_folder, identity}, start,
                               workshop.compressor, workshop.records_piece_bytes);
}

Result<ListedFile> FinishRecords(const Workshop& workshop, const Identity& identity,
                                 RecordsWriter& writer,
                                 const std::function<Status(const Slice&)>& take) {
  ListedFile file{identity};
  TF_ASSIGN(file.description, writer.Finish());
  TF_ASSIGN(const Records records, ReadBack<Records>(workshop, file));
  TF_TRY(records.Prove(file.description.last_header, take));
  return file;
}

}  // namespace

Address Workshop::AddressOf(const ListedFile& file) const {
  const bool is_table = file.description.kind == Kind::kTable;
  return {is_table ? table_folders.at(file.description.shard) : records_folder, file.identity};
}

Result<RangeSealer> RangeSealer::Begin(const Workshop& workshop, const Boundary& start) {
  const Identity identity = Identity::Random(workshop.runtime);
  TF_ASSIGN(RecordsWriter records, BeginRecords(workshop, identity, start));
  return RangeSealer(workshop, identity, std::move(records));
}

Status RangeSealer::Add(const Header& header, const ShardRoots& shard_roots,
                        const BlockRecords& records) {
  TF_TRY(records_.Add(header, shard_roots, records));
  return tables_.Add(header.version, records.write_sets);
}

Result<std::vector<ListedFile>> RangeSealer::Finish() {
  const Workshop& workshop = *workshop_;
  // The sums come from the stored records as they are proved, and not from what built the tables.
  std::vector<WriteSum> sums(kShardCount, WriteSum(workshop.runtime));
  const auto add_up = [&](const Slice& slice) {
    return ForEachEntry(
        slice.version, slice.first_index, slice.records.write_sets,
        [&](const Entry& entry) { sums[ShardOf(entry.position.key_hash)].Add(entry); });
  };
  std::vector<ListedFile> files(1 + kShardCount);
  TF_ASSIGN(files[0], FinishRecords(workshop, identity_, records_, add_up));
  for (std::uint8_t shard = 0; shard < std::uint8_t{kShardCount}; ++shard) {
    Description description = files[0].description;
    description.kind = Kind::kTable;
    description.shard = shard;
    const auto fill = [&](TableWriter& writer) { return tables_.Drain(shard, writer); };
    TF_ASSIGN(files[1 + shard], WriteTable(workshop, description, sums[shard], fill));
  }
  return files;
}

Result<ListedFile> Merge(const Workshop& workshop, std::span<const Table* const> tables) {
  TF_ASSIGN(const Description description, DescribeMerged(tables));
  WriteSum sum(workshop.runtime);
  for (const Table* table : tables) TF_TRY(sum.Add(*table));
  return WriteTable(workshop, description, sum,
                    [&](TableWriter& writer) { return MergeTables(tables, writer); });
}

Result<ListedFile> Merge(const Workshop& workshop, std::span<const Records* const> files) {
  if (files.empty()) return Error(Code::kInvalid, "there are no records to join");
  const Identity identity = Identity::Random(workshop.runtime);
  TF_ASSIGN(const Boundary start, RecordsCursor(*files.front()).Start());
  TF_ASSIGN(RecordsWriter writer, BeginRecords(workshop, identity, start));
  for (const Records* file : files) {
    RecordsCursor cursor(*file);
    const Description& input = file->description();
    for (Version version = input.first; version <= input.last; version = Next(version)) {
      TF_ASSIGN(const VersionRecords whole, cursor.Read(version));
      TF_ASSIGN(const RecordsCursor::Summary summary, cursor.Summarise(version));
      TF_TRY(writer.Add(whole.header, summary.end.shard_roots, whole.records));
    }
    if (HeaderHash(writer.end().header) != input.last_header) {
      const std::string& path = file->sectors().path();
      return Error(Code::kCorrupt, "{} no longer gives its header", path).At({.file = path});
    }
  }
  return FinishRecords(workshop, identity, writer, [](const Slice&) { return Status(); });
}

}  // namespace tallyfold::sealed
