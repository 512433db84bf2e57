#pragma once

// A stream of bytes on disk that survives any bad sector, or any two neighbours, in each group.
// Sealed files and bases are made of such runs.
//
//   run    = groups, of which only the last may be short
//   group  = up to 64 data sectors, then two parity sectors, which make the XOR of the group's even
//            sectors zero, and that of its odd ones
//   sector = 4,088 bytes of the stream, then a checksum (fixed64)
//
// A checksum is XXH3, seeded with the XXH3 of the run's identity, the data sector's number
// (fixed64) and whether it is the last (bool). So a sector of another run or place fails, and so
// does a run that was cut short. Parity covers the checksums too, so a mended sector is checked
// like any other, and wrong parity cannot give wrong bytes.

#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "base/aligned_buffer.h"
#include "tallyfold/disk.h"

namespace tallyfold::parity {

inline constexpr std::size_t kSectorBytes = kPageBytes;
inline constexpr std::size_t kSectorPayloadBytes = kSectorBytes - sizeof(std::uint64_t);
inline constexpr std::size_t kGroupDataSectors = 64;
inline constexpr std::size_t kGroupPayloadBytes = kGroupDataSectors * kSectorPayloadBytes;
inline constexpr std::size_t kParitySectors = 2;
inline constexpr std::size_t kGroupBytes = (kGroupDataSectors + kParitySectors) * kSectorBytes;

struct Extent {
  std::uint64_t offset = 0;
  std::uint64_t length = 0;
};

// Two numbers that tell a run from any other. Each is a fixed64 in its checksums.
using RunIdentity = std::array<std::uint64_t, 2>;

constexpr std::uint64_t GroupsOf(std::uint64_t data_sectors) {
  return (data_sectors + kGroupDataSectors - 1) / kGroupDataSectors;
}
constexpr std::uint64_t RunBytes(std::uint64_t data_sectors) {
  return (data_sectors + kParitySectors * GroupsOf(data_sectors)) * kSectorBytes;
}
constexpr std::uint64_t SectorsFor(std::uint64_t stream_bytes) {
  return (stream_bytes + kSectorPayloadBytes - 1) / kSectorPayloadBytes;
}
// Nothing if no run has this size.
std::optional<std::uint64_t> DataSectorsOf(std::uint64_t run_bytes);

// Fills in the last two sectors of a group from the others.
void SetParity(std::span<char> group);
// Fills in the checksums and the parity of a run's Nth group.
void SealGroup(const RunIdentity& identity, std::uint64_t number, bool is_last,
               std::span<char> group);
// A whole run of a stream that is not empty. Zeros fill its last sector.
AlignedBuffer EncodeRun(const RunIdentity& identity, std::string_view stream);

// Reads a run. Damage beyond parity is kCorrupt, with its location, and fails only the reads that
// need it. A failed read is damage only if the device answers elsewhere. It is a view of its file,
// and any thread may call it.
class Run {
 public:
  Run(Disk& disk, File& file, const RunIdentity& identity, std::uint64_t offset,
      std::uint64_t data_sectors)
      : disk_(&disk),
        file_(&file),
        identity_(identity),
        offset_(offset),
        data_sectors_(data_sectors) {}

  std::uint64_t group_count() const { return GroupsOf(data_sectors_); }
  std::uint64_t stream_bytes() const { return data_sectors_ * kSectorPayloadBytes; }

  // Appends a part of the stream. It mends bad sectors in memory, and returns how many.
  Result<std::size_t> Read(Extent part, std::string& out) const;

  // For a caller that reads many parts at once: where in the file a part lies, and the part from
  // those bytes. If a sector is bad, that appends nothing and gives false.
  Extent Locate(Extent part) const;
  bool Extract(Extent part, std::string_view located, std::string& out) const;
  // The same from the part's first byte to its last, for one that has a checksum of its own.
  Extent LocateExactly(Extent part) const;
  std::string ExtractUnchecked(Extent part, std::string_view located) const;

  // A group's part of the stream, from one read. It is empty if any sector is bad, parity included.
  Result<std::string> ReadIfWhole(std::uint64_t group) const;
  // Checks a whole group, its parity too, and returns whether a sector was bad. Given this file
  // opened for writing, it also rewrites that sector durably.
  Result<bool> Scrub(std::uint64_t group, File* writable = nullptr) const;

 private:
  std::uint64_t OffsetOf(std::uint64_t sector) const;
  std::size_t DataSectorsIn(std::uint64_t group) const;
  bool IsSound(std::uint64_t sector, std::span<const char> bytes) const;
  // Reads a group, and says whether every sector of it is right.
  Result<bool> ReadGroup(std::uint64_t group, std::span<char> sectors) const;
  // Fills `out` with sound data sectors of one group, from `first` on, and counts those it mended.
  Result<std::size_t> ReadSectors(std::uint64_t first, std::span<char> out) const;
  // Whether it needed parity. kIo if a failed read is why it cannot.
  Result<bool> ReadOrMend(std::uint64_t sector, std::span<char> out) const;

  Disk* disk_;
  File* file_;
  RunIdentity identity_;
  std::uint64_t offset_;
  std::uint64_t data_sectors_;
};

}  // namespace tallyfold::parity
