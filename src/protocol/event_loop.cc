#include "protocol/event_loop.h"

namespace tallyfold {
namespace {

constexpr std::size_t kInboxTasks = 32'768;
constexpr std::size_t kInboxBytes = std::size_t{64} << 20;

}  // namespace

void EventLoop::Start(std::string_view name, Drive drive) {
  thread_ = runtime_.Spawn(name, [this, drive = std::move(drive)] { Run(drive); });
}

void EventLoop::Stop() {
  {
    const std::lock_guard lock(mutex_);
    stopping_ = true;
    posted_->NotifyOne();
  }
  thread_.reset();
}

bool EventLoop::Post(Task task) {
  const std::lock_guard lock(mutex_);
  if (stopping_) return false;
  tasks_.push_back(std::move(task));
  posted_->NotifyOne();
  return true;
}

bool EventLoop::Offer(std::size_t bytes, Task task) {
  const std::lock_guard lock(mutex_);
  if (stopping_ || tasks_.size() >= kInboxTasks || offered_bytes_ >= kInboxBytes) return false;
  offered_bytes_ += bytes;
  tasks_.push_back(std::move(task));
  posted_->NotifyOne();
  return true;
}

void EventLoop::Run(const Drive& drive) {
  const auto has_work = [this] { return stopping_ || !tasks_.empty(); };
  std::vector<Task> batch;
  for (bool last = false; !last;) {
    const std::optional<Time> deadline = drive ? std::optional(drive()) : std::nullopt;
    {
      std::unique_lock lock(mutex_);
      if (deadline) {
        posted_->WaitUntil(lock, *deadline, has_work);
      } else {
        posted_->Wait(lock, has_work);
      }
      batch.swap(tasks_);
      offered_bytes_ = 0;
      last = stopping_;
    }
    for (Task& task : batch) std::exchange(task, nullptr)();
    batch.clear();
  }
}

}  // namespace tallyfold
