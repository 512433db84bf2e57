#pragma once

#include <cstdint>
#include <limits>
#include <optional>
#include <string>
#include <utility>

#include "tallyfold/runtime.h"
#include "tallyfold/status.h"

namespace tallyfold {

// A set of disk operations.
enum class Operations : std::uint16_t {
  kRead = 1 << 0,
  kWrite = 1 << 1,
  kSync = 1 << 2,
  kTruncate = 1 << 3,
  kCreate = 1 << 4,  // A file or a directory that did not exist.
  kRemove = 1 << 5,
  kRename = 1 << 6,
  kSyncDirectory = 1 << 7,
  kChanges = 0xfe,  // All but reads.
  kAll = 0xff,
};
constexpr Operations operator|(Operations a, Operations b) {
  return Operations(static_cast<std::uint16_t>(a) | static_cast<std::uint16_t>(b));
}
constexpr bool Overlap(Operations a, Operations b) {
  return (static_cast<std::uint16_t>(a) & static_cast<std::uint16_t>(b)) != 0;
}

// Something that goes wrong with the operations that match.
struct Fault {
  enum class Kind : std::uint8_t {
    kFail,       // Returns `error`. A failed sync leaves what it dropped readable, but not durable.
    kPowerCut,   // The power goes during the operation.
    kKill,       // The process dies during the operation.
    kSlow,       // Takes `delay` longer.
    kHold,       // Waits for FaultDisk::Release, and then takes effect.
    kFlipBit,    // A write stores, or a read returns, one wrong bit.
    kLoseWrite,  // A write succeeds and stores nothing.
    kMisdirectWrite,  // A write succeeds, at another offset of its file.
  };
  // How much of an operation happens before it fails, or before the power or the process goes.
  enum class Effect : std::uint8_t { kSeeded, kNone, kPartial, kFull };
  static constexpr std::uint64_t kForever = std::numeric_limits<std::uint64_t>::max();

  Kind kind = Kind::kFail;
  Operations operations = Operations::kChanges;
  std::string path;         // Matches paths that contain it, such as "/state_03".
  std::uint64_t after = 0;  // This many matching operations pass first.
  std::uint64_t times = 1;
  double chance = 1;  // Of striking each operation that it otherwise would.
  Effect effect = Effect::kSeeded;
  Code error = Code::kIo;
  Duration delay{};
  // Makes it a bad sector: it strikes only the reads that cover this byte of a file, and ends once
  // a write has covered it or the file has been removed or replaced.
  std::optional<std::uint64_t> bad_byte;
};

// The sector that holds this byte of a file fails every read, until it is written again. As on a
// real device, a later file of the same name does not inherit it.
inline Fault BadSector(std::string path, std::uint64_t byte) {
  return {.operations = Operations::kRead,
          .path = std::move(path),
          .times = Fault::kForever,
          .bad_byte = byte};
}

// What a power cut leaves of the sectors, sizes and names that were not synced.
enum class Survival : std::uint8_t {
  kSeeded,  // Any subset, with zeros, noise or old bytes in the other sectors.
  kNothing,
  kEverything,
};

// Limits on what lies under the disk's root. Past them, growth fails with kDiskFull.
struct Quota {
  std::optional<std::uint64_t> bytes;
  std::optional<std::uint64_t> inodes;
};

}  // namespace tallyfold
