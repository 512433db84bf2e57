#include "rpc/net/io_loop.h"

#include <sys/epoll.h>
#include <sys/eventfd.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <future>
#include <utility>

#include "base/check.h"

namespace tallyfold {
namespace {

// OpenSSL writes with write(2), which raises this signal on a connection that has been reset.
void BlockBrokenPipeSignal() {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGPIPE);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
}

}  // namespace

IoLoop::IoLoop(std::string_view name, Runtime& runtime)
    : runtime_(runtime),
      poller_(epoll_create1(EPOLL_CLOEXEC)),
      alarm_(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)) {
  // Being edge-triggered, the alarm never has to be read.
  Control(EPOLL_CTL_ADD, alarm_.number(), EPOLLIN | EPOLLET);
  thread_ = runtime.Spawn(name, [this] {
    BlockBrokenPipeSignal();
    for (bool last = false; !last;) {
      Turn();
      std::vector<Task> tasks;
      {
        const std::lock_guard lock(mutex_);
        tasks.swap(posted_);
        last = stopping_;
      }
      for (Task& task : tasks) std::exchange(task, nullptr)();
    }
    timers_.clear();
    watchers_.clear();
  });
}

void IoLoop::Post(Task task) {
  {
    const std::lock_guard lock(mutex_);
    if (stopping_) return;
    posted_.push_back(std::move(task));
    if (!std::exchange(asleep_, false)) return;
  }
  eventfd_write(alarm_.number(), 1);
}

void IoLoop::Run(const Task& task) {
  // A promise that is dropped ends the wait too.
  auto done = std::make_shared<std::promise<void>>();
  const std::future<void> ended = done->get_future();
  Post([&task, done = std::move(done)] {
    task();
    done->set_value();
  });
  ended.wait();
}

void IoLoop::Stop() {
  {
    const std::lock_guard lock(mutex_);
    stopping_ = true;
  }
  eventfd_write(alarm_.number(), 1);
  thread_.reset();
}

void IoLoop::After(Duration delay, Task task) { timers_.emplace(Now() + delay, std::move(task)); }

void IoLoop::Watch(int file, std::uint32_t events, Task ready) {
  Control(EPOLL_CTL_ADD, file, events);
  watchers_[file] = std::make_shared<Task>(std::move(ready));
}

void IoLoop::Change(int file, std::uint32_t events) { Control(EPOLL_CTL_MOD, file, events); }

void IoLoop::Unwatch(int file) {
  Control(EPOLL_CTL_DEL, file, 0);
  watchers_.erase(file);
}

void IoLoop::Control(int operation, int file, std::uint32_t events) {
  epoll_event event{.events = events, .data = {.fd = file}};
  TF_CHECK(epoll_ctl(poller_.number(), operation, file, &event) == 0);
}

int IoLoop::MillisecondsToWait() {
  const std::lock_guard lock(mutex_);
  asleep_ = posted_.empty() && !stopping_;
  if (!asleep_) return 0;
  if (timers_.empty()) return -1;
  const Duration left = std::max(timers_.begin()->first - Now(), Duration::zero());
  return static_cast<int>(std::chrono::ceil<std::chrono::milliseconds>(left).count());
}

void IoLoop::Turn() {
  std::array<epoll_event, 64> events{};
  const int count =
      epoll_wait(poller_.number(), events.data(), events.size(), MillisecondsToWait());
  {
    const std::lock_guard lock(mutex_);
    asleep_ = false;
  }
  for (int index = 0; index < count; ++index) {
    const auto found = watchers_.find(events[index].data.fd);
    if (found == watchers_.end()) continue;
    // The copy lets a watcher remove itself.
    const std::shared_ptr<Task> ready = found->second;
    (*ready)();
  }
  for (const Time now = Now(); !timers_.empty() && timers_.begin()->first <= now;) {
    timers_.extract(timers_.begin()).mapped()();
  }
}

}  // namespace tallyfold
