#pragma once

#include <cstddef>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <string_view>
#include <utility>
#include <vector>

#include "tallyfold/runtime.h"

namespace tallyfold {

// One thread that runs tasks in the order given. Whatever only those tasks touch needs no lock.
// Any thread may call it, but its own may not stop it.
class EventLoop {
 public:
  using Task = std::function<void()>;
  // Runs after each batch of tasks, and again no later than the time that it returns.
  using Drive = std::function<Time()>;

  explicit EventLoop(Runtime& runtime) : runtime_(runtime), posted_(runtime.NewCondition()) {}
  ~EventLoop() { Stop(); }

  void Start(std::string_view name, Drive drive = {});
  // Runs the tasks that are waiting, and refuses any more.
  void Stop();

  // For work that the caller bounds. Returns false once the loop has stopped.
  bool Post(Task task);
  // For a message of this size from outside. Also returns false if too many are waiting.
  bool Offer(std::size_t bytes, Task task);

 private:
  void Run(const Drive& drive);

  Runtime& runtime_;
  std::mutex mutex_;  // Guards the next four.
  const std::unique_ptr<Condition> posted_;
  std::vector<Task> tasks_;
  std::size_t offered_bytes_ = 0;
  bool stopping_ = false;
  std::unique_ptr<Thread> thread_;
};

// Calls `start` with a callback, and waits until some thread has called that with a value.
template <typename T, typename Start>
T Await(Runtime& runtime, Start start) {
  std::mutex mutex;
  const std::unique_ptr<Condition> arrived = runtime.NewCondition();
  std::optional<T> result;
  start([&](T value) {
    const std::lock_guard lock(mutex);
    result.emplace(std::move(value));
    arrived->NotifyOne();
  });
  std::unique_lock lock(mutex);
  arrived->Wait(lock, [&] { return result.has_value(); });
  return *std::move(result);
}

}  // namespace tallyfold
