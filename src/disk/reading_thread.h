#pragma once

#include <condition_variable>
#include <cstddef>
#include <deque>
#include <functional>
#include <memory>
#include <mutex>
#include <span>
#include <thread>

#include "disk/read_queue.h"

namespace tallyfold {

// Submits one device's large batches, oldest first, and keeps its queue full from one to the next.
// A device gives one submitter more reads than several, and the oldest batch is the one that a
// commit waits for. Any thread may call it.
class ReadingThread {
 public:
  struct Batch {
    std::span<QueuedRead> transfers;

    // The thread's.
    std::size_t started = 0;
    std::size_t ended = 0;
    bool done = false;  // Guarded by mutex_.
    std::condition_variable is_done;
  };

  // The thread calls `open_queue` once, and again later if that gives null. Throws if there is no
  // thread to be had.
  explicit ReadingThread(std::function<std::unique_ptr<ReadQueue>()> open_queue);
  ~ReadingThread();

  // Each batch that is begun must be awaited. Its transfers are tried at most once.
  void Begin(Batch& batch);
  void Await(Batch& batch);

 private:
  void Run();

  const std::function<std::unique_ptr<ReadQueue>()> open_queue_;
  std::mutex mutex_;  // Guards the next two.
  std::deque<Batch*> batches_;
  bool stopping_ = false;
  std::condition_variable has_work_;
  std::jthread thread_;
};

}  // namespace tallyfold
