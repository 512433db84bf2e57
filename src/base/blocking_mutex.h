#pragma once

#include <memory>
#include <mutex>

#include "tallyfold/runtime.h"

namespace tallyfold {

// A lock that may be held across I/O and other waits. It works with std::lock_guard.
class BlockingMutex {
 public:
  explicit BlockingMutex(Runtime& runtime) : released_(runtime.NewCondition()) {}

  void lock() {
    std::unique_lock lock(mutex_);
    released_->Wait(lock, [this] { return !held_; });
    held_ = true;
  }

  void unlock() {
    const std::lock_guard lock(mutex_);
    held_ = false;
    released_->NotifyOne();
  }

 private:
  std::mutex mutex_;
  const std::unique_ptr<Condition> released_;
  bool held_ = false;  // Guarded by mutex_.
};

}  // namespace tallyfold
