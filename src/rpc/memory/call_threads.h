#pragma once

#include <chrono>
#include <condition_variable>
#include <cstddef>
#include <deque>
#include <functional>
#include <list>
#include <mutex>
#include <thread>

#include "tallyfold/status.h"

namespace tallyfold {

// Runs jobs that may block, each at once, on threads that are started on demand. Its callers bound
// the jobs. Any thread may call it.
//
// A commit ends hundreds of calls at once, and their clients then send the next. So it keeps as
// many threads as were lately busy together.
class CallThreads {
 public:
  using Clock = std::chrono::steady_clock;

  // "Lately" is the last one or two periods.
  explicit CallThreads(Clock::duration period = std::chrono::seconds(1)) : period_(period) {}
  // Waits for the jobs. None may be added meanwhile.
  ~CallThreads();

  // Fails at once with kOverloaded, and drops the job, if the system allows no more threads.
  Status Run(std::function<void()> job);
  std::size_t thread_count() const;

 private:
  using Threads = std::list<std::jthread>;

  void Work(Threads::iterator self);
  // Needs the lock.
  bool HasSpareThreads();

  const Clock::duration period_;
  mutable std::mutex mutex_;  // Guards everything below.
  std::condition_variable wake_;
  std::deque<std::function<void()>> jobs_;
  std::size_t idle_ = 0;
  std::size_t most_busy_ = 0;  // In this period.
  std::size_t earlier_most_busy_ = 0;
  Clock::time_point period_end_;
  bool stopping_ = false;
  Threads threads_;
  std::jthread last_ended_;  // A thread cannot join itself, so the next to end does.
};

}  // namespace tallyfold
