#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <mutex>
#include <string_view>
#include <vector>

#include "tallyfold/runtime.h"
#include "tallyfold/status.h"

namespace tallyfold {

// Runs loops in parallel. Any thread may call it, and loops may nest: the caller always works on
// its own loop, so a loop never waits for a free worker.
class WorkerPool {
 public:
  // `width` counts the caller, so a width of one starts no thread.
  WorkerPool(Runtime& runtime, std::string_view name, std::size_t width);
  ~WorkerPool();

  std::size_t width() const { return threads_.size() + 1; }

  // Calls body(0) to body(count - 1), and returns when all have ended. It wakes enough workers to
  // make `threads` with the caller, so a loop with little work in it can spare their waking.
  void ForEach(std::size_t count, const std::function<void(std::size_t)>& body,
               std::size_t threads = SIZE_MAX);

  // Runs every index even after one fails, and returns the error of the lowest.
  Status TryEach(std::size_t count, const std::function<Status(std::size_t)>& body,
                 std::size_t threads = SIZE_MAX);

  // Covers [0, count) with calls of body(begin, end) on up to `grain` items each.
  void ForRanges(std::size_t count, std::size_t grain,
                 const std::function<void(std::size_t, std::size_t)>& body);

 private:
  struct Loop;

  void Work();

  Runtime& runtime_;
  std::mutex mutex_;
  const std::unique_ptr<Condition> work_offered_;
  std::vector<Loop*> open_loops_;  // Guarded by mutex_. Oldest first.
  bool stopping_ = false;          // Guarded by mutex_.
  std::vector<std::unique_ptr<Thread>> threads_;
};

// As WorkerPool::TryEach. With no pool the caller works alone, and stops at the first error.
Status TryEach(WorkerPool* workers, std::size_t count,
               const std::function<Status(std::size_t)>& body);

// Some of a pool's threads, the caller among them, for work whose memory limits their number. With
// no pool the caller works alone.
struct Crew {
  WorkerPool* workers = nullptr;
  std::size_t most_threads = 1;

  // It begins no index after one has failed, and returns the error of one that did.
  Status TryEach(std::size_t count, const std::function<Status(std::size_t)>& body) const;
};

}  // namespace tallyfold
