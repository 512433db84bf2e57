#pragma once

// The bytes of a sealed file, which is written once. It is one run of sectors with parity, under
// the file's identity: see disk/parity.h.
//
//   stream = the content, zeros, and a footer that ends with the last data sector
//   footer = description, the root's offset and length, format (fixed32, now 1), "TFSEALED"
//
// Every later format keeps the sectors, and the footer's last two fields.
//
// The root is the end of the content, and leads to the rest of it: see pieces.h.

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "base/aligned_buffer.h"
#include "disk/parity.h"
#include "sealed/file/description.h"
#include "tallyfold/disk.h"

namespace tallyfold::sealed {

using parity::Extent;
using parity::kGroupBytes;
using parity::kGroupDataSectors;
using parity::kGroupPayloadBytes;
using parity::kParitySectors;
using parity::kSectorBytes;
using parity::kSectorPayloadBytes;

// Where a file is, under either of its names.
struct Address {
  std::string folder;
  Identity identity;

  std::string path() const;
};

// Takes ".new" off a file's name, or finds that done. The caller then syncs the folder.
Status GiveFinalName(Disk& disk, const Address& address);

// Writes a file under its ".new" name, in the memory of one group. It never removes the file. The
// first error latches. One thread at a time may call it.
class SectorWriter {
 public:
  // kExists if either name is taken.
  static Result<SectorWriter> Create(Disk& disk, const Address& address);

  Result<Extent> Append(std::string_view bytes);
  // The last call. On success the file and its ".new" name are durable.
  Status Finish(std::string_view root, const Description& description);

 private:
  SectorWriter(Disk& disk, std::unique_ptr<File> file, const Identity& identity);
  Status WriteGroup(bool is_last);

  Disk* disk_;
  std::unique_ptr<File> file_;
  Identity identity_;
  AlignedBuffer group_{kGroupBytes};
  std::uint64_t groups_written_ = 0;
  std::uint64_t stream_bytes_ = 0;
  Status status_;
};

// Reads a finished file. Damage beyond parity is kCorrupt, with its location, and fails only the
// reads that need it. A failed read is damage only if the device answers elsewhere. Any thread may
// call it.
class SectorReader {
 public:
  // Takes the file under either name, even while it is being renamed.
  static Result<std::unique_ptr<SectorReader>> Open(Disk& disk, const Address& address);

  const Description& description() const { return description_; }
  const Identity& identity() const { return identity_; }
  Extent root() const { return root_; }
  const std::string& path() const { return file_->path(); }
  std::uint64_t file_bytes() const { return parity::RunBytes(data_sectors_); }
  std::uint64_t group_count() const { return run_.group_count(); }

  // Mends bad sectors in memory, and leaves the file alone. An extent beyond the content is
  // kCorrupt.
  Result<std::string> Read(Extent extent) const;

  // For whoever has just written the file, and reads it on one thread at a time. From now on, a
  // read that comes to the next group reads all of it, checks its parity too, and keeps it.
  void BeginReadBack() const;
  // So many groups, from the first on, were thus found to be whole.
  std::uint64_t groups_read_back() const { return read_back_ ? read_back_->groups : 0; }

  struct Wanted {
    const SectorReader* file = nullptr;
    Extent extent;
    std::string bytes;
  };
  // Reads in parallel. It leaves empty what is long, is on another disk than the first, or
  // meets any trouble, for Read to deal with.
  static void ReadTogether(std::span<Wanted> wanted);

  // How often a read has needed parity. If it rises, the file is worth scrubbing.
  std::uint64_t mended_count() const { return mended_count_; }

  // Checks a whole group, its parity too, and returns whether a sector was bad. Given this file
  // opened for writing, it also rewrites that sector durably.
  Result<bool> Scrub(std::uint64_t group, File* writable = nullptr) const;

 private:
  struct ReadBack {
    std::uint64_t groups = 0;
    std::string last_group;  // Its part of the stream.
  };

  SectorReader(Disk& disk, std::unique_ptr<File> file, const Identity& identity,
               std::uint64_t data_sectors);

  Status ReadFooter();
  bool Holds(Extent extent) const;
  Result<std::string> ReadStream(Extent extent) const;
  // Appends as much of the extent as reading back has or can take next, and gives the rest.
  Result<Extent> ReadBackInto(std::string& bytes, Extent extent) const;

  Disk& disk_;
  const std::unique_ptr<File> file_;
  const Identity identity_;
  const std::uint64_t data_sectors_;
  const parity::Run run_;
  Description description_;
  Extent root_;
  mutable std::atomic<std::uint64_t> mended_count_ = 0;
  mutable std::optional<ReadBack> read_back_;
};

}  // namespace tallyfold::sealed
