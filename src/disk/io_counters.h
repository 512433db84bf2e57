#pragma once

#include <atomic>
#include <cstdint>

#include "tallyfold/disk.h"

namespace tallyfold {

// What a disk reports as its counters. Any thread may call it.
class IoCounters {
 public:
  void CountRead(std::uint64_t bytes) {
    Add(reads_, 1);
    Add(read_bytes_, bytes);
  }
  void CountWrite(std::uint64_t bytes) {
    Add(writes_, 1);
    Add(written_bytes_, bytes);
  }
  void CountSync() { Add(syncs_, 1); }

  Disk::Counters Get() const { return {reads_, read_bytes_, writes_, written_bytes_, syncs_}; }

 private:
  static void Add(std::atomic<std::uint64_t>& counter, std::uint64_t amount) {
    counter.fetch_add(amount, std::memory_order_relaxed);
  }

  std::atomic<std::uint64_t> reads_ = 0;
  std::atomic<std::uint64_t> read_bytes_ = 0;
  std::atomic<std::uint64_t> writes_ = 0;
  std::atomic<std::uint64_t> written_bytes_ = 0;
  std::atomic<std::uint64_t> syncs_ = 0;
};

}  // namespace tallyfold
