#include "rpc/coroutine_loop.h"

namespace tallyfold {

CoroutineLoop::CoroutineLoop(std::string_view name,
                             std::unique_ptr<grpc::ServerCompletionQueue> queue, Runtime& runtime)
    : queue_(std::move(queue)) {
  thread_ = runtime.Spawn(name, [this] {
    void* tag = nullptr;
    bool succeeded = false;
    while (queue_->Next(&tag, &succeeded)) {
      auto* waiter = static_cast<Waiter*>(tag);
      waiter->happened = true;
      waiter->succeeded = succeeded;
      waiter->coroutine.resume();
    }
  });
}

void CoroutineLoop::Start(Task task) {
  {
    const std::lock_guard lock(mutex_);
    if (!stopping_) {
      ++running_tasks_;
      task.coroutine.promise().loop = this;
    }
  }
  if (task.coroutine.promise().loop == nullptr) {
    task.coroutine.destroy();
  } else {
    task.coroutine.resume();
  }
}

void CoroutineLoop::Stop() {
  {
    std::unique_lock lock(mutex_);
    if (std::exchange(stopping_, true)) return;
    idle_.wait(lock, [this] { return running_tasks_ == 0; });
  }
  queue_->Shutdown();
  thread_.reset();
}

void CoroutineLoop::TaskEnded() {
  const std::lock_guard lock(mutex_);
  if (--running_tasks_ == 0) idle_.notify_all();
}

}  // namespace tallyfold
