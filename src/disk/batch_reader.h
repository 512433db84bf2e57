#pragma once

#include <array>
#include <atomic>
#include <cstddef>
#include <cstdint>
#include <map>
#include <memory>
#include <mutex>
#include <span>
#include <vector>

#include "disk/read_queue.h"
#include "disk/reading_thread.h"
#include "tallyfold/runtime.h"

namespace tallyfold {

// Runs batches of reads through io_uring, or through Linux AIO where that is refused, as it is in
// most containers. Any thread may call it. Each device's large batches go to a thread of its own,
// so one that hangs holds up no other. A smaller batch borrows a queue, and waits behind none.
class BatchReader {
 public:
  // Tries each transfer at most once, and returns when none is in flight. The caller finishes what
  // is short with plain calls. The transfers of one device should lie together.
  void Read(std::span<QueuedRead> transfers);

 private:
  struct Interface {
    OpenedQueue (*open)(QueueUse);
    bool refused = false;
  };

  std::unique_ptr<ReadQueue> Open(QueueUse use);
  std::unique_ptr<ReadQueue> Borrow();
  // Null if no thread can be started.
  ReadingThread* ThreadOf(std::uint64_t device);
  void ReadOnThisThread(std::span<QueuedRead> transfers);

  std::atomic<std::size_t> batches_ = 0;
  std::mutex mutex_;
  std::vector<std::unique_ptr<ReadQueue>> idle_;                             // Guarded by mutex_.
  std::array<Interface, 2> interfaces_{{{OpenUringQueue}, {OpenAioQueue}}};  // Guarded by mutex_.
  std::map<std::uint64_t, ReadingThread> threads_;  // Guarded by mutex_. Last, so they stop first.
};

// Logs one line if this process cannot have io_uring.
void LogHowReadsAreBatched(Runtime& runtime);

}  // namespace tallyfold
