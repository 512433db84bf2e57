#pragma once

#include <cstddef>
#include <memory>
#include <mutex>

#include "tallyfold/runtime.h"

namespace tallyfold {

// A lock that may be held across I/O and other waits, and that may be made for several holders at
// once. It works with std::lock_guard.
class BlockingMutex {
 public:
  explicit BlockingMutex(Runtime& runtime, std::size_t holders = 1)
      : released_(runtime.NewCondition()), free_(holders) {}

  void lock() {
    std::unique_lock lock(mutex_);
    released_->Wait(lock, [this] { return free_ > 0; });
    --free_;
  }

  bool LockBy(Time deadline) {
    std::unique_lock lock(mutex_);
    if (!released_->WaitUntil(lock, deadline, [this] { return free_ > 0; })) return false;
    --free_;
    return true;
  }

  void unlock() {
    const std::lock_guard lock(mutex_);
    ++free_;
    released_->NotifyOne();
  }

 private:
  std::mutex mutex_;
  const std::unique_ptr<Condition> released_;
  std::size_t free_;  // Guarded by mutex_.
};

}  // namespace tallyfold
