#pragma once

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
class CallThreads {
 public:
  // Waits for the jobs. None may be added meanwhile.
  ~CallThreads();

  // Fails at once with kOverloaded, and drops the job, if the system allows no more threads.
  Status Run(std::function<void()> job);

 private:
  using Threads = std::list<std::jthread>;

  void Work(Threads::iterator self);

  std::mutex mutex_;  // Guards everything below.
  std::condition_variable wake_;
  std::deque<std::function<void()>> jobs_;
  std::size_t idle_ = 0;
  bool stopping_ = false;
  Threads threads_;
  std::jthread last_ended_;  // A thread cannot join itself, so the next to end does.
};

}  // namespace tallyfold
