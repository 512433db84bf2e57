#pragma once

#include <array>
#include <atomic>
#include <cstdint>

#include "base/io_purpose.h"
#include "tallyfold/disk.h"

namespace tallyfold {

// Indexed by IoPurpose.
using CountersByPurpose = std::array<Disk::Counters, kIoPurposeNames.size()>;

// What a disk reports as its counters. Each call counts under the purpose of its thread. Any thread
// may call it.
class IoCounters {
 public:
  void CountReads(std::uint64_t reads, std::uint64_t bytes);
  void CountWrite(std::uint64_t bytes);
  void CountSync();

  CountersByPurpose ByPurpose() const;
  Disk::Counters Get() const;

 private:
  // Each has a cache line to itself.
  struct alignas(64) Row {
    std::atomic<std::uint64_t> reads = 0;
    std::atomic<std::uint64_t> read_bytes = 0;
    std::atomic<std::uint64_t> writes = 0;
    std::atomic<std::uint64_t> written_bytes = 0;
    std::atomic<std::uint64_t> syncs = 0;
  };

  Row& CurrentRow() { return rows_[static_cast<std::size_t>(CurrentIoPurpose())]; }

  std::array<Row, kIoPurposeNames.size()> rows_;
};

}  // namespace tallyfold
