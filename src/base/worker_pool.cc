#include "base/worker_pool.h"

#include <algorithm>
#include <atomic>

#include "base/check.h"
#include "base/io_purpose.h"
#include "base/shortage.h"

namespace tallyfold {

struct WorkerPool::Loop {
  const std::size_t count;
  const std::function<void(std::size_t)>& body;
  const std::unique_ptr<Condition> workers_left;
  const IoPurpose purpose = CurrentIoPurpose();  // These two are the caller's.
  const IoBacklog* const backlog = CurrentIoBacklog();
  std::atomic<std::size_t> next = 0;
  std::size_t workers = 0;  // Guarded by the pool's mutex_.

  void Run() {
    const IoPurposeScope scope(purpose, backlog);
    for (std::size_t index = next++; index < count; index = next++) body(index);
  }
};

WorkerPool::WorkerPool(Runtime& runtime, std::string_view name, std::size_t width)
    : runtime_(runtime), work_offered_(runtime.NewCondition()) {
  if (width > 1) std::ignore = SpawnUpTo(runtime, name, width - 1, threads_, [this] { Work(); });
}

WorkerPool::~WorkerPool() {
  {
    const std::lock_guard lock(mutex_);
    stopping_ = true;
  }
  work_offered_->NotifyAll();
  threads_.clear();
}

void WorkerPool::ForEach(std::size_t count, const std::function<void(std::size_t)>& body,
                         std::size_t threads) {
  threads = std::min({threads, count, width()});
  if (threads <= 1) {
    for (std::size_t index = 0; index < count; ++index) body(index);
    return;
  }
  Loop loop{.count = count, .body = body, .workers_left = runtime_.NewCondition()};
  std::unique_lock lock(mutex_);
  open_loops_.push_back(&loop);
  lock.unlock();
  if (threads == width()) {
    work_offered_->NotifyAll();
  } else {
    for (std::size_t i = 1; i < threads; ++i) work_offered_->NotifyOne();
  }
  loop.Run();
  lock.lock();
  std::erase(open_loops_, &loop);
  loop.workers_left->Wait(lock, [&] { return loop.workers == 0; });
}

Status WorkerPool::TryEach(std::size_t count, const std::function<Status(std::size_t)>& body,
                           std::size_t threads) {
  std::vector<Status> outcomes(count);
  ForEach(count, [&](std::size_t index) { outcomes[index] = body(index); }, threads);
  for (const Status& outcome : outcomes) TF_TRY(outcome);
  return {};
}

void WorkerPool::ForRanges(std::size_t count, std::size_t grain,
                           const std::function<void(std::size_t, std::size_t)>& body) {
  ForEach((count + grain - 1) / grain,
          [&](std::size_t index) { body(index * grain, std::min(count, (index + 1) * grain)); });
}

void WorkerPool::Work() {
  std::unique_lock lock(mutex_);
  while (true) {
    work_offered_->Wait(lock, [this] { return stopping_ || !open_loops_.empty(); });
    if (stopping_) return;
    Loop& loop = *open_loops_.front();
    ++loop.workers;
    lock.unlock();
    loop.Run();
    lock.lock();
    std::erase(open_loops_, &loop);
    if (--loop.workers == 0) loop.workers_left->NotifyOne();
  }
}

Status TryEach(WorkerPool* workers, std::size_t count,
               const std::function<Status(std::size_t)>& body) {
  if (workers != nullptr) return workers->TryEach(count, body);
  for (std::size_t index = 0; index < count; ++index) TF_TRY(body(index));
  return {};
}

Status Crew::TryEach(std::size_t count, const std::function<Status(std::size_t)>& body) const {
  std::atomic<std::size_t> next = 0;
  const auto work = [&](std::size_t) -> Status {
    for (std::size_t index = next++; index < count; index = next++) {
      Status status = body(index);
      if (status.ok()) continue;
      next = count;
      return status;
    }
    return {};
  };
  return tallyfold::TryEach(workers, std::min(count, std::max<std::size_t>(most_threads, 1)), work);
}

}  // namespace tallyfold
