#include "rpc/memory/call_threads.h"

#include <pthread.h>

#include <algorithm>
#include <system_error>
#include <utility>

#include "base/allocator.h"
#include "base/check.h"

namespace tallyfold {
namespace {

// This many stay for good.
constexpr std::size_t kKeptThreads = 32;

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
  most_busy_ = std::max(most_busy_, threads_.size() - idle_ + jobs_.size());
  lock.unlock();
  wake_.notify_one();
  return {};
}

std::size_t CallThreads::thread_count() const {
  const std::lock_guard lock(mutex_);
  return threads_.size();
}

bool CallThreads::HasSpareThreads() {
  if (const Clock::time_point now = Clock::now(); now >= period_end_) {
    earlier_most_busy_ = std::exchange(most_busy_, threads_.size() - idle_);
    period_end_ = now + period_;
  }
  return threads_.size() > std::max({kKeptThreads, most_busy_, earlier_most_busy_});
}

void CallThreads::Work(Threads::iterator self) {
  pthread_setname_np(pthread_self(), "call");
  std::unique_lock lock(mutex_);
  for (;;) {
    if (!jobs_.empty()) {
      --idle_;
      std::function<void()> job = std::move(jobs_.front());
      jobs_.pop_front();
      lock.unlock();
      std::exchange(job, nullptr)();
      lock.lock();
      ++idle_;
    } else if (stopping_) {
      return;
    } else if (HasSpareThreads()) {
      break;
    } else if (threads_.size() > kKeptThreads) {
      wake_.wait_until(lock, Clock::time_point(period_end_));
    } else {
      wake_.wait(lock);
    }
  }
  --idle_;
  const std::jthread earlier = std::exchange(last_ended_, std::move(*self));
  threads_.erase(self);
  lock.unlock();
}

}  // namespace tallyfold
