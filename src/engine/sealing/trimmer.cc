#include "engine/sealing/trimmer.h"

#include <algorithm>
#include <vector>

#include "base/check.h"
#include "engine/repair/remake.h"
#include "engine/sealing/steps.h"
#include "sealed/policy.h"

namespace tallyfold {
namespace {

using sealed::Kind;
using sealed::ListedFile;

double ShareBelow(const sealed::Description& range, Version version) {
  if (!range.Holds(version)) return 0;
  return static_cast<double>(Number(version) - Number(range.first)) /
         static_cast<double>(Number(range.last) - Number(range.first) + 1);
}

Result<ListedFile> CopyMarks(const sealed::Workshop& workshop, const sealed::Catalog& catalog,
                             const ListedFile& file, const Header& first) {
  sealed::Description rest = file.description;
  rest.first = first.version;
  rest.parent_header = first.parent;
  TF_ASSIGN(const auto marks, workshop.Open<sealed::Marks>(file));
  const auto fill = [&](const sealed::Description&, sealed::MarksWriter& writer) {
    return marks->ForEachPiece([&](const sealed::MarksPiece& piece) {
      if (piece.last() < rest.first) return Status();
      return writer.Add(piece.Within(std::max(piece.first, rest.first), piece.last(), SIZE_MAX));
    });
  };
  TF_ASSIGN(const std::vector<ListedFile> files,
            sealed::WriteMarks(workshop, {&rest, 1}, fill, rest.first,
                               sealed::RootsIn(workshop, catalog)));
  return files.front();
}

}  // namespace

// No merge under the size would have made a file that is so large.
bool Trimmer::IsOverdue(const EngineOptions& options, const ListedFile& file, Version first) {
  const double share = ShareBelow(file.description, first);
  return options.retained_bytes && !file.is_cold() && share >= 0.5 &&
         share * file.file_bytes > sealed::ShareOfSize(file.description.kind, *options.retained_bytes);
}

Result<bool> Trimmer::Step(std::uint64_t memory_bytes) {
  const EngineOptions& options = stores_.site().options;
  if (!options.retained_bytes) return false;
  const sealed::Catalog catalog = *stores_.sealed().catalog().Pin();
  const Version floor = stores_.sealed().unread_below();
  for (const std::span<const ListedFile> series :
       AllSeries(catalog, {Kind::kRecords, Kind::kTable, Kind::kMarks})) {
    const ListedFile& file = series.front();
    const sealed::Description& range = file.description;
    Version first = floor;
    if (range.kind == Kind::kTable)
      first = std::min(first, Next(stores_.state().HistoryOf(range.shard)->base_version()));
    if (!IsOverdue(options, file, first) || stores_.site().lost_files.Has(file.identity) ||
        sealed::FirstGapIn(catalog.Series(Kind::kRecords), Previous(first)).first <= range.last) {
      continue;
    }
    TF_ASSIGN(const bool has_room, room_.Has(file.file_bytes * (1 - ShareBelow(range, first))));
    if (!has_room) continue;

    std::vector<ListedFile> sources = {file};
    std::ranges::copy_if(catalog.Series(Kind::kRecords), std::back_inserter(sources),
                         [&](const ListedFile& one) { return one.description.first <= range.last; });
    Result<ListedFile> rest = file;
    const Status made =
        run_(sources, [&] { return (rest = Write(catalog, file, first, memory_bytes)).status(); });
    if (!stores_.sealed().catalog().Pin()->Lists(file)) return true;
    TF_TRY(Doubt(stores_, workshop_, made, sources));
    TF_TRY(publisher_.Publish(Replacing(file, *rest, first)));
    return true;
  }
  return false;
}

Result<ListedFile> Trimmer::Write(const sealed::Catalog& catalog, const ListedFile& file,
                                  Version first, std::uint64_t memory_bytes) {
  const Site& site = stores_.site();
  OldVersions versions(site, workshop_, catalog.Series(Kind::kRecords), nullptr,
                       [this] { return pace_.stopping(); });
  if (file.description.kind == Kind::kRecords)
    return RemakeRecords(workshop_, file, first, sealed::Identity::Random(site.runtime), versions);
  if (file.description.kind == Kind::kTable)
    return RemakeTable(workshop_, file, Previous(first), versions, memory_bytes);
  TF_ASSIGN(const sealed::Boundary start, versions.StateAt(first));
  return CopyMarks(workshop_, catalog, file, start.header);
}

}  // namespace tallyfold
