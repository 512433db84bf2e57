#include "engine/repair/sealed_scrub.h"

#include <algorithm>
#include <tuple>
#include <utility>

#include "base/check.h"
#include "engine/sealing/deletion.h"
#include "engine/sealing/sealed_files.h"

namespace tallyfold {
namespace {

using sealed::ListedFile;

// A bad inode fails every open of its own file, and of no other.
Result<std::unique_ptr<sealed::SectorReader>> OpenToCheck(Disk& disk,
                                                          const sealed::Address& address) {
  auto sectors = sealed::SectorReader::Open(disk, address);
  if (sectors.status().code() != Code::kIo || !NeighbourReads(disk, address.path())) return sectors;
  const Status again = disk.Open(address.path(), OpenMode::kRead).status();
  if (again.code() != Code::kIo || !NeighbourReads(disk, address.path())) return sectors;
  return Status(Code::kCorrupt, again.message());
}

// A file that was written again has good checksums. Its pieces are read only if all of it is to be.
Status CheckDigest(const sealed::Workshop& workshop, const ListedFile& file, bool reads_pieces) {
  TF_ASSIGN(const auto table, workshop.Open<sealed::Table>(file));
  for (sealed::PieceCursor cursor(table->pieces()); reads_pieces;) {
    TF_ASSIGN(reads_pieces, cursor.Next());
    if (!reads_pieces) break;
    const bool is_large = cursor.stored_bytes() > sealed::kLargePieceBytes;
    TF_TRY(is_large ? cursor.Stream().status() : cursor.Read().status());
  }
  return {};
}

// Checks up to `count` groups of sectors from `first` on, and says whether they are whole.
Result<bool> CheckGroups(const Site& site, const sealed::Workshop& workshop, const ListedFile& file,
                         std::uint64_t first, std::uint64_t count) {
  Disk& disk = workshop.DiskOf(file);
  const auto rewrite = [&](const sealed::SectorReader& sectors, std::uint64_t group) -> Status {
    TF_ASSIGN(const auto writable, disk.Open(sectors.path(), OpenMode::kWrite));
    TF_TRY(sectors.Scrub(group, writable.get()).status());
    TF_ASSIGN(const bool stays_bad, sectors.Scrub(group));
    if (stays_bad) return Error(Code::kCorrupt, "a sector of {} stays bad", sectors.path());
    site.runtime.Log(Severity::kWarning, "parity has mended " + sectors.path());
    site.lost_files.CountRepair();
    return {};
  };
  const Status checked = [&]() -> Status {
    TF_ASSIGN(const auto sectors, OpenToCheck(disk, workshop.AddressOf(file)));
    // It was put back after its end had been replaced, and the rest must now be copied out of it.
    if (sectors->description().last > file.description.last)
      return Error(Code::kCorrupt, "{} has been replaced in part", sectors->path());
    // A volume that takes no writes must not hide worse damage further on.
    Status unwritten;
    for (auto group = first; group < sectors->group_count() && group - first < count; ++group) {
      TF_ASSIGN(const bool is_bad, sectors->Scrub(group));
      if (is_bad && unwritten.ok() && !IsOutOfReach(site, file))
        unwritten = rewrite(*sectors, group);
    }
    if (file.digest && first == 0) TF_TRY(CheckDigest(workshop, file, count == UINT64_MAX));
    return unwritten;
  }();
  if (checked.ok()) return true;
  if (!IsSealedDamage(checked)) return checked;
  site.lost_files.Add(file, checked);
  return false;
}

}  // namespace

Result<bool> CheckSealedFile(const Site& site, const sealed::Workshop& workshop,
                             const ListedFile& file) {
  if (site.lost_files.IsRefuted(file.identity)) return false;
  TF_ASSIGN(const bool is_whole, CheckGroups(site, workshop, file, 0, UINT64_MAX));
  if (is_whole) site.lost_files.Forget(file.identity);
  return is_whole;
}

void SealedScrubber::StartAt(const sealed::Catalog& catalog, std::uint64_t offset) {
  *this = {};
  for (const ListedFile& file : catalog.listed()) {
    if (offset == 0) return;
    file_ = file;
    offset -= std::min(offset, file.file_bytes);
  }
}

Result<State::ScrubStep> SealedScrubber::Step(const Site& site, const sealed::Workshop& workshop,
                                              const sealed::Catalog& catalog,
                                              const OverallMarker& marker,
                                              std::uint64_t budget_bytes) {
  const auto end_of = [](const ListedFile& file) {
    return std::tuple(file.range, file.description.kind, file.description.shard,
                      file.description.last);
  };
  sealed::Description& reached = file_.description;
  State::ScrubStep step{.pass_ended = false};
  while (step.checked_bytes < budget_bytes) {
    const auto next = std::ranges::lower_bound(
        catalog.listed(), std::tuple(file_.range, reached.kind, reached.shard, reached.first), {},
        end_of);
    if (next == catalog.listed().end()) {
      TF_TRY(std::exchange(*this, {}).error_);
      step.pass_ended = true;
      break;
    }
    if (next->identity != file_.identity) group_ = 0;
    file_ = *next;
    // It may be gone before the catalog says so.
    if (!MayNeed(marker, catalog, file_)) {
      reached.first = Next(reached.last);
      continue;
    }
    const std::uint64_t left_bytes = file_.file_bytes - group_ * sealed::kGroupBytes;
    const std::uint64_t count = (budget_bytes - step.checked_bytes - 1) / sealed::kGroupBytes + 1;
    const Result<bool> is_whole = CheckGroups(site, workshop, file_, group_, count);
    if (!is_whole.ok()) error_ = is_whole.status();
    step.checked_bytes += std::min(left_bytes, count * sealed::kGroupBytes);
    group_ += count;
    // Parity still mends the rest of a lost file, which may be the only copy.
    if (!is_whole.ok() || count * sealed::kGroupBytes >= left_bytes) {
      reached.first = Next(reached.last);
    }
  }
  return step;
}

}  // namespace tallyfold
