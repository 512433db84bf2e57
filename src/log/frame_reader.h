#pragma once

#include <cstdint>
#include <optional>
#include <span>

#include "base/aligned_buffer.h"
#include "log/segments.h"

namespace tallyfold::logs {

// Reads sectors and frames from the disk through one window, never at or past a limit. It is for
// one thread. Damage is kCorrupt or kPruned, which IsDamage tells from a failure to read.
class FrameReader {
 public:
  FrameReader(Segments& segments, std::uint64_t limit_sector, std::uint64_t read_ahead_sectors = 8)
      : segments_(segments), limit_(limit_sector), read_ahead_(read_ahead_sectors) {}

  void set_limit(std::uint64_t sector) { limit_ = sector; }
  // For those who look for damage, from whom parity must not hide any.
  void IgnoreParity() { uses_parity_ = false; }
  // Frees the memory that a large frame took beyond the reading ahead.
  void DropLongRead();

  // The sector's bytes, unchecked, until the next call. `wanted` says how many the caller expects
  // to go on to.
  Result<char*> Raw(std::uint64_t number, std::uint64_t wanted = 1);
  // Gives nothing if the sector is damaged or out of range.
  Result<std::optional<Sector>> Checked(std::uint64_t number, std::uint64_t wanted = 1);

  // The frame that holds this sector.
  Result<FrameInfo> HeaderAround(std::uint64_t number);
  Result<Frame> WithPayload(const FrameInfo& info);
  Result<Frame> FrameAround(std::uint64_t number);
  // Checks the frame as FrameAround does, but holds none of its payload.
  Result<FrameInfo> WholeAround(std::uint64_t number);

  // The first readable header in [first, end).
  Result<std::optional<FrameInfo>> NextHeader(std::uint64_t first, std::uint64_t end);
  // The nearest undamaged frame that ends by `end`, or that starts at or after `first`.
  Result<std::optional<Progress>> LastWholeBefore(std::uint64_t end);
  Result<std::optional<FrameInfo>> FirstWholeFrom(std::uint64_t first);

 private:
  bool Holds(std::uint64_t number) const { return number >= first_ && number < end_; }
  template <typename Visit>
  Status VisitPayload(const FrameInfo& info, const Visit& visit);
  Status Fill(std::uint64_t first, std::uint64_t end);

  Segments& segments_;
  std::uint64_t limit_;
  const std::uint64_t read_ahead_;
  bool uses_parity_ = true;
  AlignedBuffer window_;
  std::uint64_t first_ = 0;
  std::uint64_t end_ = 0;
};

inline bool IsDamage(const Status& status) {
  return status.code() == Code::kCorrupt || status.code() == Code::kPruned;
}

}  // namespace tallyfold::logs
