#include "rpc/memory/call_threads.h"

#include <pthread.h>

#include <system_error>
#include <utility>

#include "base/allocator.h"
#include "base/check.h"

namespace tallyfold {
namespace {

// Threads beyond this many end when their job does, and are started again for the next.
constexpr std::size_t kMostIdle = 32;

}  // namespace

CallThreads::~CallThreads() {
  {
    const std::lock_guard lock(mutex_);
    stopping_ = true;
  }
  wake_.notify_all();
  threads_.clear();
}

Status CallThreads::Run(std::function<void()> job) {
  std::unique_lock lock(mutex_);
  if (jobs_.size() >= idle_) {
    const auto thread = threads_.emplace(threads_.end());
    try {
      // Runtime::Spawn would wait for a thread, and keep the others from ending meanwhile.
      *thread = std::jthread([this, thread] {
        KeepStackInSmallPages();
        Work(thread);
      });
    } catch (const std::system_error& error) {
      threads_.erase(thread);
      return Error(Code::kOverloaded, "cannot start a thread: {}", error.what());
    }
    ++idle_;
  }
  jobs_.push_back(std::move(job));
  lock.unlock();
  wake_.notify_one();
  return {};
}

void CallThreads::Work(Threads::iterator self) {
  pthread_setname_np(pthread_self(), "call");
  std::unique_lock lock(mutex_);
  for (;;) {
    wake_.wait(lock, [this] { return !jobs_.empty() || stopping_; });
    if (jobs_.empty()) return;
    --idle_;
    const std::function<void()> job = std::move(jobs_.front());
    jobs_.pop_front();
    lock.unlock();
    job();
    lock.lock();
    if (idle_ >= jobs_.size() + kMostIdle && !stopping_) break;
    ++idle_;
  }
  const std::jthread earlier = std::exchange(last_ended_, std::move(*self));
  threads_.erase(self);
  lock.unlock();
}

}  // namespace tallyfold
