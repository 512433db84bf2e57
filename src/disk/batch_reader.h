#pragma once

#include <array>
#include <atomic>
#include <cstddef>
#include <memory>
#include <mutex>
#include <span>
#include <vector>

#include "disk/read_queue.h"
#include "tallyfold/runtime.h"

namespace tallyfold {

// Runs batches of reads through io_uring, or through Linux AIO where that is refused, as it is in
// most containers. Any thread may call it: each batch borrows a queue, and the batches under way
// share one bound on the requests in flight.
class BatchReader {
 public:
  // Tries each transfer at most once, and returns when none is in flight. The caller finishes what
  // is short with plain calls.
  void Read(std::span<QueuedRead> transfers);

 private:
  struct Interface {
    OpenedQueue (*open)();
    bool refused = false;
  };

  std::unique_ptr<ReadQueue> Borrow();

  std::atomic<std::size_t> batches_ = 0;
  std::mutex mutex_;
  std::vector<std::unique_ptr<ReadQueue>> idle_;                             // Guarded by mutex_.
  std::array<Interface, 2> interfaces_{{{OpenUringQueue}, {OpenAioQueue}}};  // Guarded by mutex_.
};

// Logs one line if this process cannot have io_uring.
void LogHowReadsAreBatched(Runtime& runtime);

}  // namespace tallyfold
