#pragma once

// Where sealed files go, and the second step of making any: reading it back from the device through
// the ordinary readers, to prove it (H6).

#include <array>
#include <cstddef>
#include <functional>
#include <memory>
#include <string>

#include "base/check.h"
#include "sealed/catalog.h"
#include "sealed/proved_sums.h"
#include "sealed/records/records.h"
#include "sealed/state/marks.h"
#include "sealed/table/table.h"

namespace tallyfold::sealed {

// It must outlive what it is given to. Any thread may use it.
struct Workshop {
  Disk& disk;
  Runtime& runtime;
  Compressor& compressor;
  std::string records_folder;
  std::array<std::string, kShardCount> table_folders;
  std::size_t records_piece_bytes = kRecordsPieceBytes;
  std::size_t table_piece_bytes = kTablePieceBytes;
  std::size_t marks_piece_bytes = kMarksPieceBytes;
  WorkerPool* workers = nullptr;  // Each takes about a MiB.
  PieceCache* lists = nullptr;    // For the files that Open gives.
  Disk* cold_disk = &disk;
  std::shared_ptr<ProvedSums> sums = std::make_shared<ProvedSums>(runtime);

  Disk& DiskOf(const ListedFile& file) const { return file.is_cold() ? *cold_disk : disk; }
  Address AddressOf(const ListedFile& file) const;
  // None if the file's pieces may be large, since each worker would hold one.
  WorkerPool* WorkersFor(const Description& description) const;
  template <typename Opened>
  Result<std::shared_ptr<const Opened>> Open(const ListedFile& file) const {
    TF_ASSIGN(Opened opened, Opened::Open(DiskOf(file), AddressOf(file), compressor));
    if constexpr (std::is_same_v<Opened, Table>) {
      if (file.digest) TF_TRY(opened.Expect(*file.digest));
    }
    // Lists that were read with no digest must not serve once the table has one.
    if (file.description.kind != Kind::kTable || file.digest) opened.KeepListsIn(lists);
    return std::make_shared<const Opened>(std::move(opened));
  }
};

// Reads every sector, parity included, that has not just been read back. One that parity would have
// to mend is kCorrupt too.
Status CheckSectors(const SectorReader& sectors, WorkerPool* workers = nullptr);
// The error for a new file that is not what its writer meant.
Status Miswritten(const SectorReader& sectors);

// Opens a file that was just written, notes its size, and has `prove` read it from start to end.
// That same reading checks its sectors, since a proof alone would pass one that parity had to mend.
template <typename Opened>
Status ReadBack(const Workshop& workshop, ListedFile& file,
                const std::function<Status(Opened&)>& prove) {
  TF_ASSIGN(Opened opened,
            Opened::Open(workshop.disk, workshop.AddressOf(file), workshop.compressor));
  if (opened.description() != file.description) return Miswritten(opened.sectors());
  file.file_bytes = opened.sectors().file_bytes();
  opened.sectors().BeginReadBack();
  TF_TRY(prove(opened));
  return CheckSectors(opened.sectors(), workshop.workers);
}

}  // namespace tallyfold::sealed
