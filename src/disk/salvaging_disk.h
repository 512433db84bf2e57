#pragma once

// Makes a bad sector look like a flipped bit, so that one set of repairs mends both (H2).
//
// A device reports a bad sector as an error, until the sector is written again, and so does a file
// system with checksums of its own. Through this layer such a sector reads as noise, and the rest
// of the read is kept. It is for files whose every byte is under a checksum, which the noise fails.
//
//   a read fails, and then                            result
//   each of its sectors reads alone                   the error: it has passed, and nothing is lost
//   some do not, while the device answers elsewhere   noise in those sectors
//   nothing in the file or beside it reads            the error: no repair would help

#include <functional>
#include <memory>
#include <utility>

#include "disk/forwarding_disk.h"

namespace tallyfold {

// Whether either end of the file reads, or else another file beside it. A failure that lasts
// between two such answers speaks of the bytes, and not of an outage.
bool DeviceAnswers(Disk& disk, File& file, std::uint64_t size);
// The same for a file that does not open.
bool NeighbourReads(Disk& disk, const std::string& path);

// Any thread may call it. It must outlive its files, and `below` must outlive it.
class SalvagingDisk final : public ForwardingDisk {
 public:
  // Hears of each read that met bad sectors, from the first of them to the end of the last.
  using Listener = std::function<void(const Location&)>;

  SalvagingDisk(Disk& below, Listener listener)
      : ForwardingDisk(below), listener_(std::move(listener)) {}

  Result<std::unique_ptr<File>> Open(const std::string& path, OpenMode mode) override;
  Status ReadMany(std::span<ReadRequest> requests) override;

 private:
  class SalvagedFile;

  // Follows a read that failed with `error`. Returns the bytes read, as File::Read does.
  Result<std::size_t> Salvage(File& file, std::uint64_t offset, std::span<char> buffer,
                              const Status& error) const;

  const Listener listener_;
};

}  // namespace tallyfold
