#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <string_view>
#include <unordered_map>
#include <vector>

#include "rpc/net/descriptor.h"
#include "tallyfold/runtime.h"

namespace tallyfold {

// One thread that waits for sockets and timers, so that a connection costs no thread of its own.
// Its tasks must not block.
class IoLoop {
 public:
  using Task = std::function<void()>;

  IoLoop(std::string_view name, Runtime& runtime);
  ~IoLoop() { Stop(); }

  // Any thread may call it. Tasks run in order. Once the loop is stopping they are dropped.
  void Post(Task task);
  // The same, and waits until the task has run or been dropped. It is for other threads.
  void Run(const Task& task);
  // Runs the tasks that are posted, ends the thread, and drops every watcher and timer.
  void Stop();

  // The rest is for the loop's own thread.
  Time Now() const { return runtime_.Now(); }
  void After(Duration delay, Task task);
  // Calls `ready` for as long as the file has one of the epoll `events`, and sometimes without.
  void Watch(int file, std::uint32_t events, Task ready);
  void Change(int file, std::uint32_t events);
  void Unwatch(int file);

 private:
  void Turn();
  void Control(int operation, int file, std::uint32_t events);
  int MillisecondsToWait();

  Runtime& runtime_;
  const Descriptor poller_;
  const Descriptor alarm_;
  std::unordered_map<int, std::shared_ptr<Task>> watchers_;
  std::multimap<Time, Task> timers_;

  std::mutex mutex_;  // Guards the next three.
  std::vector<Task> posted_;
  bool asleep_ = false;
  bool stopping_ = false;
  std::unique_ptr<Thread> thread_;
};

}  // namespace tallyfold
