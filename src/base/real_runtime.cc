#include <pthread.h>

#include <atomic>
#include <condition_variable>
#include <random>
#include <string>
#include <system_error>
#include <thread>
#include <utility>

#include "base/allocator.h"
#include "base/time_slice.h"
#include "tallyfold/runtime.h"

namespace tallyfold {
namespace {

constexpr Duration kThreadRetryPause = std::chrono::milliseconds(100);
constexpr Duration kThreadPatience = std::chrono::seconds(30);

class RealThread final : public Thread {
 public:
  RealThread(std::string_view name, const std::shared_ptr<std::function<void()>>& body)
      // The kernel keeps 15 characters of a thread's name.
      : thread_([name = std::string(name.substr(0, 15)), body] {
          pthread_setname_np(pthread_self(), name.c_str());
          KeepStackInSmallPages();
          SetTimeSlice(TimeSliceFor(name));
          std::exchange(*body, nullptr)();
        }) {}

 private:
  std::jthread thread_;
};

class RealCondition final : public Condition {
 public:
  void Block(std::unique_lock<std::mutex>& lock) override { condition_.wait(lock); }
  bool BlockUntil(std::unique_lock<std::mutex>& lock, Time deadline) override {
    return condition_.wait_until(lock, deadline) == std::cv_status::no_timeout;
  }
  void NotifyOne() override { condition_.notify_one(); }
  void NotifyAll() override { condition_.notify_all(); }

 private:
  std::condition_variable condition_;
};

class RealRuntime final : public Runtime {
 public:
  explicit RealRuntime(LogSink sink) : sink_(std::move(sink)) {
    std::random_device device;
    std::seed_seq seed{device(), device(), device(), device()};
    random_.seed(seed);
  }

  Time Now() override { return std::chrono::steady_clock::now(); }
  void Sleep(Duration duration) override { std::this_thread::sleep_for(duration); }
  std::unique_ptr<Thread> Spawn(std::string_view name, std::function<void()> body) override {
    // It is shared so that it outlives an attempt that fails.
    const auto kept = std::make_shared<std::function<void()>>(std::move(body));
    while (true) {
      try {
        auto thread = std::make_unique<RealThread>(name, kept);
        refused_since_ = Time::max();
        return thread;
      } catch (const std::system_error& error) {
        const std::string cause = "cannot start the thread " + std::string(name);
        Time since = Time::max();
        if (refused_since_.compare_exchange_strong(since, Now())) {
          Log(Severity::kWarning, cause + ": " + error.what() + ", so it waits");
        } else if (Now() - since >= kThreadPatience) {
          throw std::system_error(error.code(), cause);
        }
      }
      Sleep(kThreadRetryPause);
    }
  }
  std::unique_ptr<Condition> NewCondition() override { return std::make_unique<RealCondition>(); }
  std::uint64_t Random() override {
    const std::lock_guard lock(mutex_);
    return random_();
  }
  void Log(Severity severity, std::string_view message) override {
    if (sink_) sink_(severity, message);
  }

 private:
  const LogSink sink_;
  std::atomic<Time> refused_since_ = Time::max();  // One shortage is waited for only once.
  std::mutex mutex_;
  std::mt19937_64 random_;  // Guarded by mutex_.
};

}  // namespace

std::unique_ptr<Runtime> NewRealRuntime(LogSink sink) {
  return std::make_unique<RealRuntime>(std::move(sink));
}

}  // namespace tallyfold
