#pragma once

// How many bytes of blocks the links can have under way, and so how large a block may be.
//
// A block's crossing is the time until most validators had it, with their votes' way back. It
// leaves out the time that validators held the block, since slow disks call for larger blocks, and
// slow links for smaller ones. The allowance is steered so that a crossing takes only a little
// longer than on idle links. The links then stay busy, and a backlog waits at the stub, where it
// can be refused.

#include <cstddef>

#include "protocol/timing.h"

namespace tallyfold::orderer {

// It does no I/O. One thread at a time may use it.
class Pacer {
 public:
  explicit Pacer(const Timing& timing);

  struct Sample {
    std::size_t bytes_under_way = 0;  // Just after the block was cut.
    Duration crossing{};
    Duration until_acknowledged{};
  };
  void Note(const Sample& sample);

  std::size_t allowance_bytes() const { return allowance_bytes_; }
  // Submissions are joined up to this size. One alone may be larger.
  std::size_t block_bytes() const;
  // Whether the last block queued on its way, and the allowance is tighter than the window.
  bool links_are_full() const;

 private:
  const Duration queueing_;  // What it aims to add to an idle crossing.
  Duration idle_crossing_ = Duration::max();
  std::size_t allowance_bytes_;
  bool has_queued_ = false;
};

}  // namespace tallyfold::orderer
