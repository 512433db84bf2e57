#include "disk/io_counters.h"

#include <algorithm>

namespace tallyfold {
namespace {

void Add(std::atomic<std::uint64_t>& counter, std::uint64_t amount) {
  counter.fetch_add(amount, std::memory_order_relaxed);
}

}  // namespace

void IoCounters::CountReads(std::uint64_t reads, std::uint64_t bytes) {
  Row& row = CurrentRow();
  Add(row.reads, reads);
  Add(row.read_bytes, bytes);
}

void IoCounters::CountWrite(std::uint64_t bytes) {
  Row& row = CurrentRow();
  Add(row.writes, 1);
  Add(row.written_bytes, bytes);
}

void IoCounters::CountSync() { Add(CurrentRow().syncs, 1); }

CountersByPurpose IoCounters::ByPurpose() const {
  CountersByPurpose counters;
  std::ranges::transform(rows_, counters.begin(), [](const Row& row) {
    return Disk::Counters{row.reads, row.read_bytes, row.writes, row.written_bytes, row.syncs};
  });
  return counters;
}

Disk::Counters IoCounters::Get() const {
  Disk::Counters total;
  for (const Disk::Counters& one : ByPurpose()) {
    total.reads += one.reads;
    total.read_bytes += one.read_bytes;
    total.writes += one.writes;
    total.written_bytes += one.written_bytes;
    total.syncs += one.syncs;
  }
  return total;
}

}  // namespace tallyfold
