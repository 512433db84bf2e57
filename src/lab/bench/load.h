#pragma once

#include <cstdint>
#include <deque>
#include <functional>

#include "lab/bench/block_times.h"
#include "lab/bench/network.h"
#include "lab/bench/traffic.h"

namespace tallyfold::bench {

struct LoadOptions {
  Duration duration{};
  std::size_t block_transactions = 0;
  // Blocks fall due at this rate whether or not the node keeps up. With zero, each is due as soon
  // as the window has room.
  double transactions_per_second = 0;
  std::size_t window_blocks = 0;  // The most that may be ordered and not yet committed.
  double reads_per_transaction = 0;
  // After each whole interval, if one is set, a thread of its own gives `report` the time since the
  // start, and the times of the blocks that were committed since the last call.
  Duration interval{};
  std::function<void(Duration, std::deque<BlockTimes>)> report;
};

struct LoadResult {
  std::uint64_t transactions = 0;
  std::uint64_t proof_reads = 0;
  Duration elapsed{};  // Until the last block is committed and the last read is done.
  std::deque<BlockTimes> blocks;
};

// Orders the traffic's blocks for a while, and reads proofs beside them. When the reads fall
// behind, the blocks wait for them, so a run cannot gain by skipping its reads. The clock must
// be hearing of the replica's stages.
Result<LoadResult> RunLoad(const LoadOptions& options, Traffic& traffic, Network& network,
                           Replica& replica, StageClock& clock, Runtime& runtime);

}  // namespace tallyfold::bench
