#pragma once

// What a shard's files have in common: where they are, what binds them to the shard, and how
// pieces of them are read.

#include <cstddef>
#include <cstdint>
#include <functional>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/aligned_buffer.h"
#include "tallyfold/disk.h"
#include "tallyfold/status.h"

namespace tallyfold::paged {

inline constexpr std::string_view kBaseStem = "base_";
inline constexpr std::string_view kBaseIndexStem = "base_index_";
inline constexpr std::string_view kPagesStem = "pages_";
std::string CheckpointStem(std::size_t shard);

// Files in one directory that are named by a stem and a number. Any thread may call it.
class FileFamily {
 public:
  // `owner` names the ledger and the shard. Every checksum is bound to it and to the stem.
  FileFamily(Disk& disk, std::string directory, std::string stem, std::string_view owner);

  // The same owner's files of another stem, in the same directory.
  FileFamily WithStem(std::string stem) const {
    return {*disk_, directory_, std::move(stem), owner_};
  }

  Disk& disk() const { return *disk_; }
  const std::string& stem() const { return stem_; }
  std::string PathOf(std::uint64_t number) const;
  // Whether it is the path of one of these files.
  bool Holds(std::string_view path) const;
  // Ascending. A missing directory holds none.
  Result<std::vector<std::uint64_t>> List() const;
  Status SyncNames() const { return disk_->SyncDirectory(directory_); }
  // Durably removes the files whose numbers match, lowest first, half-written ones included.
  Status RemoveIf(const std::function<bool(std::uint64_t)>& matches) const;
  Status RemoveAll() const;

  // A sealed piece ends with a checksum of its bytes and of `label`, which says where it belongs.
  static constexpr std::size_t kSealBytes = 8;
  // Seals the piece that runs from `begin` to the end of `out`.
  void Seal(std::string& out, std::size_t begin, std::uint64_t label) const;
  // The piece without its seal. A failure says that it lay at `offset` in `file`.
  Result<std::string_view> Unseal(std::string_view piece, std::uint64_t label,
                                  const std::string& file, std::uint64_t offset) const;

  // A file that is written whole, atomically and durably, and read whole.
  Status WriteWhole(std::uint64_t number, std::string contents) const;
  // The same bytes, synced, but not atomically and without a durable name.
  Status Overwrite(std::uint64_t number, std::string contents) const;
  Result<std::string> ReadWhole(std::uint64_t number) const;
  Result<std::uint64_t> SizeOf(std::uint64_t number) const;

 private:
  struct Name {
    std::uint64_t number;
    std::string text;
  };
  Result<std::vector<Name>> Names() const;

  Disk* disk_;
  std::string directory_;
  std::string stem_;
  std::string owner_;
  std::uint64_t seed_;
};

// The files of hot keys that go with a shard's checkpoints.
FileFamily HotFamilyOf(const FileFamily& checkpoints);
// The same for the files of their regions' images.
FileFamily RegionFamilyOf(const FileFamily& checkpoints);

// Writes bytes of any length at an aligned offset, and pads them with zeros to a whole page.
Status WritePadded(File& file, std::uint64_t offset, std::string_view bytes);

// A range of a file, of any alignment.
struct Extent {
  File* file = nullptr;
  std::uint64_t offset = 0;
  std::size_t length = 0;
  std::size_t unit_bytes = 0;  // It is read in whole units of this, or of a sector if that is more.
  std::string_view bytes;      // Set by ReadExtents.
};

// Reads in parallel, into the buffer that it returns. An extent that starts no more than
// `gap_bytes` after the one before it in the list shares that one's read.
Result<AlignedBuffer> ReadExtents(Disk& disk, std::span<Extent> extents, std::size_t gap_bytes);

// Reading through this much costs a disk about what one more request does.
inline constexpr std::size_t kScanGapBytes = 16 << 10;

// A file that should exist is damaged if it does not.
Status MissingIsCorrupt(const Status& status);

}  // namespace tallyfold::paged
