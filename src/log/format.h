#pragma once

// The log's bytes, with no I/O.
//
//   segment   label (4096 bytes), then sectors
//   sector    500 bytes of frame | sectors since the frame began (4) | checksum (8)
//   frame     payload bytes (4) | sectors (4) | version (8) | previous checksum (8) |
//             chained checksum (8) | payload | zeros

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "log/log.h"

namespace tallyfold::logs {

inline constexpr std::uint32_t kFormat = 1;
inline constexpr std::size_t kSectorBytes = 512;
inline constexpr std::size_t kBodyBytes = 500;
inline constexpr std::size_t kLabelBytes = kPageBytes;

constexpr std::uint64_t SectorOf(std::uint64_t position) { return position / kBodyBytes; }
constexpr std::uint64_t PositionOf(std::uint64_t sector) { return sector * kBodyBytes; }
inline std::uint64_t FirstSector(const FrameInfo& frame) { return SectorOf(frame.position); }
inline std::uint64_t EndSector(const FrameInfo& frame) {
  return SectorOf(frame.progress.end_position);
}
inline std::uint64_t EndSector(const std::optional<Progress>& progress) {
  return progress ? SectorOf(progress->end_position) : 0;
}

// A sector that has passed its checksum.
struct Sector {
  std::uint64_t frame_start = 0;  // The first sector of its frame.
  std::string_view body;
};

// Encodes and checks for one store of one ledger. It is immutable.
class Format {
 public:
  Format(const Hash& ledger, std::string store);

  // Places a frame after `before`, padded to end on a multiple of `unit_sectors`.
  FrameInfo Place(const std::optional<Progress>& before, Version version, std::string_view payload,
                  std::uint64_t unit_sectors) const;
  // The seed of the Checksum that Chain takes of the payload.
  std::uint64_t ChainSeed(std::uint64_t previous, Version version) const;
  std::uint64_t Chain(std::uint64_t previous, Version version, std::string_view payload) const;

  // Writes one of the frame's sectors, by its number in the log, to `out`.
  void EncodeSector(const FrameInfo& frame, std::string_view payload, std::uint64_t number,
                    char* out) const;
  std::optional<Sector> DecodeSector(std::uint64_t number, const char* bytes) const;
  // Gives nothing unless the sector starts a frame.
  static std::optional<FrameInfo> DecodeHeader(std::uint64_t number, const Sector& sector);

  std::string EncodeLabel(std::uint64_t first_sector) const;
  enum class Label : std::uint8_t { kOurs, kForeign, kNewer, kUnreadable };
  Label JudgeLabel(std::string_view label) const;

 private:
  std::uint64_t SectorChecksum(std::uint64_t number, const char* bytes) const;

  const Hash ledger_;
  const std::string store_;
  const std::uint64_t identity_;
};

}  // namespace tallyfold::logs
