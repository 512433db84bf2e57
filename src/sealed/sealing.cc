#include "sealed/sealing.h"

#include <deque>
#include <functional>
#include <mutex>
#include <utility>

#include "base/check.h"
#include "disk/files.h"
#include "sealed/table/write_sum.h"

namespace tallyfold::sealed {
namespace {

// A smaller version is not worth waking a worker for.
constexpr std::size_t kLeastSharedTransactions = 100;

// One piece of marks is being read, while the last is held both plain and encoded.
constexpr std::uint64_t kMarksPiecesPerThread = 3;

Status AddWrites(const Slice& slice, TableBuilder& tables) {
  return ForEachEntry(slice.version, slice.first_index, slice.records.write_sets,
                      [&](const Entry& entry) { tables.Add(entry); });
}

}  // namespace

Result<ListedFile> WriteTable(const Workshop& workshop, const Description& description,
                              WriteSum& expected, const std::function<Status(TableWriter&)>& fill) {
  ListedFile file{Identity::Random(workshop.runtime), description};
  TF_ASSIGN(TableWriter writer,
            TableWriter::Create(workshop.disk, workshop.AddressOf(file), description,
                                workshop.compressor, workshop.table_piece_bytes));
  TF_TRY(fill(writer));
  TF_TRY(writer.Finish());
  TF_TRY(ReadBack<Table>(workshop, file, [&](Table& table) -> Status {
    TF_ASSIGN(file.digest, table.pieces().ReadDigest());
    TF_TRY(table.Expect(file.digest.value_or(Hash{})));
    return expected.Prove(table);
  }));
  if (const auto sum = expected.ForMerging()) workshop.sums->Keep(file.identity, *sum);
  return file;
}

Result<ListedFile> ProveRecords(const Workshop& workshop, ListedFile file,
                                const std::function<Status(const Slice&)>& take) {
  const Description& range = file.description;
  KeyedSum sum = workshop.sums->Zero();
  TF_TRY(ReadBack<Records>(workshop, file, [&](const Records& records) {
    return records.Prove(range.last_header, take, workshop.WorkersFor(range), &sum);
  }));
  workshop.sums->Keep(file.identity, sum);
  return file;
}

Result<RangeSealer> RangeSealer::Begin(const Workshop& workshop, const Boundary& start) {
  const Identity identity = Identity::Random(workshop.runtime);
  TF_ASSIGN(RecordsWriter records,
            RecordsWriter::Create(workshop.disk, {workshop.records_folder, identity}, start,
                                  workshop.compressor, workshop.records_piece_bytes));
  return RangeSealer(workshop, identity, std::move(records));
}

Status RangeSealer::Add(const Header& header, const ShardRoots& shard_roots,
                        const BlockRecords& records) {
  WorkerPool* const workers =
      records.write_sets.size() < kLeastSharedTransactions ? nullptr : workshop_->workers;
  records_.ShareWith(workers);
  return TryEach(workers, 2, [&](std::size_t part) {
    return part == 0 ? records_.Add(header, shard_roots, records)
                     : tables_.Add(header.version, records.write_sets);
  });
}

Status RangeSealer::Add(const Slice& slice) {
  TF_TRY(records_.Add(slice));
  return defers_tables_ ? Status() : AddWrites(slice, tables_);
}

Status RangeSealer::SpillTables() {
  for (std::uint8_t shard = 0; shard < std::uint8_t{kShardCount}; ++shard) TF_TRY(WriteRun(shard));
  spilled_ = end().header;
  return {};
}

// A run needs no proof of its own, since the table that is made of it gets one.
Status RangeSealer::WriteRun(std::uint8_t shard) {
  const Workshop& workshop = *workshop_;
  ListedFile run{Identity::Random(workshop.runtime), DescribeMarks(shard, spilled_, end().header)};
  run.description.kind = Kind::kTable;
  run.description.largest_transaction_bytes = records_.largest_transaction_bytes();
  TF_ASSIGN(TableWriter writer,
            TableWriter::Create(workshop.disk, runs_[shard].emplace_back(workshop.AddressOf(run)),
                                run.description, workshop.compressor, workshop.table_piece_bytes));
  TF_TRY(tables_.Drain(shard, writer));
  return writer.Finish();
}

Status RangeSealer::MergeRuns(std::uint8_t shard, TableWriter& out) {
  if (runs_[shard].empty()) return tables_.Drain(shard, out);
  if (spilled_.version < end().header.version) TF_TRY(WriteRun(shard));
  std::deque<Table> opened;
  std::vector<const Table*> inputs;
  for (const Address& run : runs_[shard]) {
    TF_ASSIGN(Table table, Table::Open(workshop_->disk, run, workshop_->compressor));
    inputs.push_back(&opened.emplace_back(std::move(table)));
  }
  TF_TRY(MergeTables(inputs, out));
  for (const Address& run : runs_[shard]) TF_TRY(workshop_->disk.Remove(DraftOf(run.path())));
  return {};
}

void RangeSealer::DeferTables() {
  // A string that is assigned a short one keeps its memory.
  const TableBuilder dropped = std::exchange(tables_, {});
  defers_tables_ = true;
}

Result<std::vector<ListedFile>> RangeSealer::Finish() {
  const Workshop& workshop = *workshop_;
  // The sums come from the stored records as they are proved, and not from what built the tables.
  const std::vector<WriteSum> zeros(kShardCount, WriteSum(workshop.sums->Zero()));
  std::vector<WriteSum> sums = zeros;
  std::mutex sums_mutex;
  const auto add_up = [&](const Slice& slice) -> Status {
    std::vector<WriteSum> parts = zeros;
    TF_TRY(ForEachEntry(
        slice.version, slice.first_index, slice.records.write_sets,
        [&](const Entry& entry) { parts[ShardOf(entry.position.key_hash)].Add(entry); }));
    for (WriteSum& part : parts) part.HashPending();
    const std::lock_guard lock(sums_mutex);
    for (std::size_t shard = 0; shard < kShardCount; ++shard) sums[shard].Add(parts[shard]);
    return {};
  };
  std::vector<ListedFile> files(1 + kShardCount);
  TF_ASSIGN(const Description range, records_.Finish());
  if (defers_tables_) {
    const auto build = [&](const Slice& slice) {
      const std::lock_guard lock(sums_mutex);
      return slice.version > spilled_.version ? AddWrites(slice, tables_) : Status();
    };
    TF_TRY(ProveRecords(workshop, {identity_, range}, build).status());
  }
  TF_ASSIGN(files[0], ProveRecords(workshop, {identity_, range}, add_up));
  const auto write = [&](std::size_t shard) -> Status {
    Description description = range;
    description.kind = Kind::kTable;
    description.shard = shard;
    const auto fill = [&](TableWriter& writer) { return MergeRuns(shard, writer); };
    TF_ASSIGN(files[1 + shard], WriteTable(workshop, description, sums[shard], fill));
    return {};
  };
  TF_TRY(TryEach(workshop.WorkersFor(range), kShardCount, write));
  return files;
}

Result<std::shared_ptr<const Records>> OpenForRoots(const Workshop& workshop,
                                                    const Catalog& catalog, Version version) {
  const ListedFile* const own = catalog.Find(Kind::kRecords, 0, version);
  if (const ListedFile* const next = catalog.Find(Kind::kRecords, 0, Next(version))) {
    auto records = workshop.Open<Records>(*next);
    if (own == nullptr || own == next) return records;
    // The next file only saves reads, so trouble with it must not cost this version.
    const Result<bool> suits = records.ok() ? (*records)->StartsWithRoots() : false;
    if (suits.ok() && *suits) return records;
  }
  return own == nullptr ? std::shared_ptr<const Records>() : workshop.Open<Records>(*own);
}

RootSource RootsIn(const Workshop& workshop, const Catalog& catalog) {
  return [&](Version first, Version last, const RootVisitor& visit) -> Status {
    while (first <= last) {
      TF_ASSIGN(const auto records, OpenForRoots(workshop, catalog, first));
      if (records == nullptr) {
        return Error(Code::kNotFound, "the records of version {} are not sealed", Number(first));
      }
      TF_TRY(records->VisitRoots(first, std::min(last, records->description().last), visit));
      first = Next(records->description().last);
    }
    return {};
  };
}

Result<ListedFile> WriteFloor(const Workshop& workshop, const VersionRecords& version,
                              const RootSource& roots) {
  ShardRoots after;
  TF_TRY(roots(version.header.version, version.header.version,
               [&](Version, const ShardRoots& found) { after = found; }));
  Boundary start{.header = version.parent};
  TF_ASSIGN(start.frontier,
            Frontier::FromPeaks(version.parent.accumulator_size, version.parent_frontier));
  ListedFile file{Identity::Random(workshop.runtime)};
  TF_ASSIGN(RecordsWriter writer,
            RecordsWriter::Create(workshop.disk, workshop.AddressOf(file), start,
                                  workshop.compressor, workshop.records_piece_bytes));
  TF_TRY(writer.Add(version.header, after, version.records));
  TF_ASSIGN(file.description, writer.Finish());
  return ProveRecords(workshop, file, [](const Slice&) { return Status(); });
}

Description DescribeMarks(std::uint8_t shard, const Header& before, const Header& last) {
  return {.kind = Kind::kMarks,
          .shard = shard,
          .ledger = last.ledger,
          .first = Next(before.version),
          .last = last.version,
          .last_header = HeaderHash(last),
          .parent_header = HeaderHash(before)};
}

Result<std::vector<ListedFile>> WriteMarks(const Workshop& workshop,
                                           std::span<const Description> wanted,
                                           const MarksSource& fill, Version floor,
                                           const RootSource& roots, std::uint64_t memory_bytes) {
  const Crew crew{workshop.workers,
                  memory_bytes / kMarksPiecesPerThread / workshop.marks_piece_bytes};
  std::vector<ListedFile> files(wanted.size());
  std::vector<KeyedSum> sums(wanted.size(), workshop.sums->Zero());
  MarksProof proof(floor);
  const auto write = [&](std::size_t index) -> Status {
    ListedFile& file = files[index];
    file = {Identity::Random(workshop.runtime), wanted[index]};
    TF_ASSIGN(SectorWriter sectors, SectorWriter::Create(workshop.disk, workshop.AddressOf(file)));
    MarksWriter writer(std::move(sectors), workshop.marks_piece_bytes);
    TF_TRY(fill(wanted[index], writer));
    TF_TRY(writer.Finish(wanted[index]));
    return ReadBack<Marks>(workshop, file,
                           [&](const Marks& marks) { return proof.Add(marks, &sums[index]); });
  };
  TF_TRY(crew.TryEach(wanted.size(), write));
  TF_TRY(proof.Check(roots));
  for (std::size_t i = 0; i < files.size(); ++i) workshop.sums->Keep(files[i].identity, sums[i]);
  return files;
}

Result<ListedFile> ProveWrittenMarks(const Workshop& workshop, ListedFile file,
                                     const RootSource& roots) {
  MarksProof proof(Version{0});
  TF_TRY(ReadBack<Marks>(workshop, file, [&](const Marks& marks) { return proof.Add(marks); }));
  TF_TRY(proof.Check(roots));
  return file;
}

Result<Stack> OpenStack(const StackFiles& files, const TableOpener& open) {
  std::vector<std::shared_ptr<const Table>> tables;
  const bool stands_alone = files.tables.empty() && files.snapshot != nullptr;
  for (const ListedFile& file : stands_alone ? std::span(files.snapshot, 1) : files.tables) {
    TF_ASSIGN(tables.emplace_back(), open(file));
  }
  TF_ASSIGN(Stack stack, Stack::Of(std::move(tables)));
  if (files.snapshot != nullptr && !stands_alone) {
    TF_ASSIGN(auto snapshot, open(*files.snapshot));
    TF_TRY(stack.StandOn(std::move(snapshot)));
  }
  return stack;
}

Result<ListedFile> WriteSnapshot(const Workshop& workshop, const StackFiles& files,
                                 const BaseReader& base, const Boundary& end) {
  TF_ASSIGN(const Stack stack,
            OpenStack(files, std::bind_front(&Workshop::Open<Table>, &workshop)));
  return WriteSnapshot(workshop, stack.description().shard, &stack, base, end);
}

Result<ListedFile> WriteSnapshot(const Workshop& workshop, std::uint8_t shard, const Stack* stack,
                                 const BaseReader& base, const Boundary& end) {
  const Header& header = end.header;
  ListedFile file{Identity::Random(workshop.runtime),
                  {.kind = Kind::kSnapshot,
                   .shard = shard,
                   .ledger = header.ledger,
                   .first = header.version,
                   .last = header.version,
                   .last_header = HeaderHash(header),
                   .parent_header = header.parent}};
  TF_ASSIGN(TableWriter writer,
            TableWriter::Create(workshop.disk, workshop.AddressOf(file), file.description,
                                workshop.compressor, workshop.table_piece_bytes));
  Status added;
  TF_TRY(ScanShard(
      stack, base, Prefix::Nth(shard, kShardBits), header.version, [&](const Entry& entry) {
        added = writer.Add({{entry.position.key_hash, header.version}, entry.key, entry.value});
        return added.ok();
      }));
  TF_TRY(added);
  TF_TRY(writer.Finish());
  TF_TRY(ReadBack<Table>(workshop, file, [&](const Table& snapshot) {
    return ProveSnapshot(snapshot, end.shard_roots[shard]);
  }));
  return file;
}

}  // namespace tallyfold::sealed
