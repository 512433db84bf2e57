#include "sealed/workshop.h"

namespace tallyfold::sealed {
namespace {

constexpr std::size_t kGroupsPerThread = 4;

}  // namespace

Address Workshop::AddressOf(const ListedFile& file) const {
  if (file.is_cold()) return {file.cold_folder, file.identity};
  const bool is_of_shard = file.description.kind != Kind::kRecords;
  return {is_of_shard ? table_folders.at(file.description.shard) : records_folder, file.identity};
}

WorkerPool* Workshop::WorkersFor(const Description& description) const {
  return description.largest_transaction_bytes > kRecordsPieceBytes ? nullptr : workers;
}

Status Miswritten(const SectorReader& sectors) {
  return Error(Code::kCorrupt, "{} does not read back as it was written", sectors.path())
      .At({.file = sectors.path()});
}

Status CheckSectors(const SectorReader& sectors, WorkerPool* workers) {
  const std::uint64_t first = sectors.groups_read_back();
  const std::uint64_t count = sectors.group_count() - first;
  return Crew{workers, count / kGroupsPerThread}.TryEach(count, [&](std::size_t index) -> Status {
    TF_ASSIGN(const bool is_bad, sectors.Scrub(first + index));
    return is_bad ? Miswritten(sectors) : Status();
  });
}

}  // namespace tallyfold::sealed
