#include "sealed/merging.h"

#include <functional>
#include <optional>
#include <utility>

#include "base/check.h"
#include "sealed/sealing.h"

namespace tallyfold::sealed {
namespace {

using Files = std::span<const ListedFile>;

// Every piece starts with over a kilobyte, so files that are this small together get new pieces.
constexpr std::uint64_t kMostRepackedBytes = 256 << 10;
// Each piece of marks ends with a whole level, so it pays to join those under this share of a full
// one.
constexpr std::uint64_t kJoinedMarksShare = 3;
// A copy holds a piece twice, or once beside its reading ahead.
constexpr std::uint64_t kCopiedPiecesPerThread = 2;

// Nothing unless every file has one.
template <typename Inputs, typename IdentityOfInput>
std::optional<KeyedSum> TakeSums(const Workshop& workshop, const Inputs& inputs,
                                 IdentityOfInput identity_of) {
  KeyedSum sum = workshop.sums->Zero();
  bool has_all = true;
  for (const auto& input : inputs) {
    const auto total = workshop.sums->Take(std::invoke(identity_of, input));
    has_all = has_all && total;
    if (total) sum.Add(*total);
  }
  return has_all ? std::optional(sum) : std::nullopt;
}

// Reads back a file that should hold just the pieces with this sum. `add_up` sums what it holds.
template <typename Opened>
Result<ListedFile> ProveCopy(const Workshop& workshop, ListedFile file, KeyedSum expected,
                             const std::function<Status(const Opened&, KeyedSum&)>& add_up) {
  TF_TRY(ReadBack<Opened>(workshop, file, [&](const Opened& opened) -> Status {
    KeyedSum found = expected.Zero();
    TF_TRY(add_up(opened, found));
    return found.Settle() == expected.Settle() ? Status() : Miswritten(opened.sectors());
  }));
  workshop.sums->Keep(file.identity, std::move(expected));
  return file;
}

template <typename Opened>
Result<ListedFile> MergeFiles(const Workshop& workshop, Files files) {
  std::vector<std::shared_ptr<const Opened>> opened;
  std::vector<const Opened*> inputs;
  for (const ListedFile& file : files) {
    TF_ASSIGN(opened.emplace_back(), workshop.Open<Opened>(file));
    inputs.push_back(opened.back().get());
  }
  return Merge(workshop, inputs);
}

Status Repack(const Workshop& workshop, std::span<const Records* const> files,
              const Address& address) {
  TF_ASSIGN(const Boundary start, RecordsCursor(*files.front()).Start());
  TF_ASSIGN(RecordsWriter writer,
            RecordsWriter::Create(workshop.disk, address, start, workshop.compressor,
                                  workshop.records_piece_bytes));
  for (const Records* file : files) {
    RecordsCursor cursor(*file);
    for (Version at = file->description().first; at <= file->description().last; at = Next(at)) {
      TF_ASSIGN(const VersionRecords version, cursor.Read(at));
      TF_ASSIGN(const RecordsCursor::Summary summary, cursor.Summarise(at));
      TF_TRY(writer.Add(version.header, summary.end.shard_roots, version.records));
    }
  }
  return writer.Finish().status();
}

Description DescribeJoinedMarks(Files group) {
  TF_CHECK(LastRun(group).size() == group.size());
  Description merged = group.front().description;
  merged.last = group.back().description.last;
  merged.last_header = group.back().description.last_header;
  return merged;
}

Status ForEachOf(const Workshop& workshop, Files group,
                 const std::function<Status(const Marks&)>& take) {
  for (const ListedFile& file : group) {
    TF_ASSIGN(const auto marks, workshop.Open<Marks>(file));
    if (marks->description() != file.description) {
      return Error(Code::kCorrupt, "{} is not what the catalog lists", marks->sectors().path());
    }
    TF_TRY(take(*marks));
  }
  return {};
}

Result<ListedFile> CopyMarks(const Workshop& workshop, Files group, const KeyedSum& expected) {
  const ListedFile merged{Identity::Random(workshop.runtime), DescribeJoinedMarks(group)};
  TF_ASSIGN(SectorWriter sectors, SectorWriter::Create(workshop.disk, workshop.AddressOf(merged)));
  PieceWriter writer(std::move(sectors));
  TF_TRY(ForEachOf(workshop, group, [&](const Marks& marks) { return marks.CopyPieces(writer); }));
  TF_TRY(writer.Finish(merged.description));
  return ProveCopy<Marks>(workshop, merged, expected, &Marks::AddUp);
}

}  // namespace

Result<ListedFile> Merge(const Workshop& workshop, std::span<const Table* const> tables) {
  TF_ASSIGN(const Description description, DescribeMerged(tables));
  WriteSum sum(workshop.sums->Zero(), TableCursor::LargeValues::kCopied);
  for (const Table* table : tables) {
    if (const auto total = workshop.sums->Take(table->sectors().identity())) {
      sum.Add(*total);
    } else {
      TF_TRY(sum.Add(*table));
    }
  }
  return WriteTable(workshop, description, sum,
                    [&](TableWriter& writer) { return MergeTables(tables, writer); });
}

Result<ListedFile> Merge(const Workshop& workshop, std::span<const Records* const> files) {
  if (files.empty()) return Error(Code::kInvalid, "there are no records to join");
  ListedFile merged{Identity::Random(workshop.runtime), files.front()->description()};
  for (const Records* file : files.subspan(1)) {
    if (merged.description.Extend(file->description())) continue;
    return Error(Code::kMismatch, "{} does not follow version {}", file->sectors().path(),
                 Number(merged.description.last));
  }
  const std::optional<KeyedSum> expected =
      TakeSums(workshop, files, [](const Records* file) { return file->sectors().identity(); });
  const auto hash_afresh = [&] {
    return ProveRecords(workshop, merged, [](const Slice&) { return Status(); });
  };
  std::uint64_t bytes = 0;
  for (const Records* file : files) bytes += file->sectors().file_bytes();
  bool copies_pieces =
      bytes > kMostRepackedBytes || merged.description.largest_version_bytes > kRecordsPieceBytes;
  for (std::size_t i = 1; copies_pieces && i < files.size(); ++i) {
    TF_ASSIGN(copies_pieces, files[i]->StartsWithRoots());
  }
  if (!copies_pieces) {
    TF_TRY(Repack(workshop, files, workshop.AddressOf(merged)));
    return hash_afresh();
  }
  TF_ASSIGN(SectorWriter sectors, SectorWriter::Create(workshop.disk, workshop.AddressOf(merged)));
  PieceWriter writer(std::move(sectors));
  HighNodes nodes;
  for (const Records* file : files) TF_TRY(file->CopyPieces(writer, nodes));
  TF_TRY(nodes.WriteTo(writer));
  TF_TRY(writer.Finish(merged.description));
  if (!expected) return hash_afresh();
  return ProveCopy<Records>(workshop, merged, *expected, [&](const Records& copy, KeyedSum& sum) {
    return copy.AddUp(nodes, sum);
  });
}

Result<ListedFile> MergeListed(const Workshop& workshop, Files files) {
  return files.front().description.kind == Kind::kTable ? MergeFiles<Table>(workshop, files)
                                                        : MergeFiles<Records>(workshop, files);
}

Result<std::vector<ListedFile>> MergeMarks(const Workshop& workshop, std::span<const Files> groups,
                                           Version floor, const RootSource& roots,
                                           std::uint64_t memory_bytes) {
  std::vector<Description> wanted;
  std::array<Files, kShardCount> inputs;
  std::vector<std::pair<Files, KeyedSum>> copied;
  for (const Files group : groups) {
    const std::optional<KeyedSum> sum = TakeSums(workshop, group, &ListedFile::identity);
    if (sum && BytesOf(group) / group.size() >= workshop.marks_piece_bytes / kJoinedMarksShare) {
      copied.emplace_back(group, *sum);
    } else {
      inputs[wanted.emplace_back(DescribeJoinedMarks(group)).shard] = group;
    }
  }
  const auto join = [&](const Description& merged, MarksWriter& writer) {
    return ForEachOf(workshop, inputs[merged.shard], [&](const Marks& marks) {
      return marks.ForEachPiece(std::bind_front(&MarksWriter::Add, &writer));
    });
  };
  TF_ASSIGN(std::vector<ListedFile> files,
            WriteMarks(workshop, wanted, join, floor, roots, memory_bytes));
  files.resize(groups.size());
  const Crew crew{workshop.workers,
                  memory_bytes / kCopiedPiecesPerThread / workshop.marks_piece_bytes};
  TF_TRY(crew.TryEach(copied.size(), [&](std::size_t index) -> Status {
    const auto& [group, sum] = copied[index];
    TF_ASSIGN(files[wanted.size() + index], CopyMarks(workshop, group, sum));
    return {};
  }));
  return files;
}

}  // namespace tallyfold::sealed
