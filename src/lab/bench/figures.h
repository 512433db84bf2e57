#pragma once

// What the benchmark measures of its process, and how it prints that.
// docs/evidence/performance.md explains each figure.

#include <cstdint>

#include "disk/io_counters.h"
#include "lab/bench/block_times.h"
#include "node/host/console.h"
#include "tallyfold/engine.h"

namespace tallyfold::bench {

// What the process has used so far. A layout that does its own I/O bypasses the disk's counters,
// so the bytes that only the kernel saw are added, as reads of one page each. They have no purpose.
struct Usage {
  double cpu_seconds = 0;
  double disk_reads = 0;
  double written_bytes = 0;
  double stored_bytes = 0;
  std::uint64_t rss_bytes = 0;
  std::uint64_t peak_rss_bytes = 0;
  CountersByPurpose io;

  static Usage Measure(const Disk& real_disk, const Engine& engine);
};

// To a thousandth.
double Rounded(double value);

// The I/O between two moments, for each purpose, divided by a number of seconds or transactions.
Json IoFigures(const Usage& before, const Usage& after, double divisor);
Json StageFigures(const BlockTimes& times);
// How far sealing is behind, and what that leaves on the disk.
Json BacklogFigures(const Engine& engine);

}  // namespace tallyfold::bench
