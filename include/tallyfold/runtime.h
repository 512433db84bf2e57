#pragma once

// Threads, time, randomness and logging reach the code only through a Runtime, so the same
// blocking code runs on real threads and, in a simulation, on fibers in a seeded order.
//
// That sets one rule: a std::mutex is never held across anything that blocks (disk or network
// I/O, a sleep, a join, parallel work, or a wait that releases some other mutex). A lock that
// must be held across those is a BlockingMutex. Nothing spins, and fibers share a thread_local.

#include <chrono>
#include <cstdint>
#include <functional>
#include <memory>
#include <mutex>
#include <string_view>

namespace tallyfold {

using Duration = std::chrono::nanoseconds;
using Time = std::chrono::time_point<std::chrono::steady_clock, Duration>;

enum class Severity : std::uint8_t { kDebug, kInfo, kWarning, kError };

// Destroying a thread waits for it to end.
class Thread {
 public:
  virtual ~Thread() = default;
};

// A condition variable. Waits may wake early, so callers use the forms with a predicate.
class Condition {
 public:
  virtual ~Condition() = default;

  virtual void Block(std::unique_lock<std::mutex>& lock) = 0;
  // Returns false once the deadline has passed.
  virtual bool BlockUntil(std::unique_lock<std::mutex>& lock, Time deadline) = 0;
  virtual void NotifyOne() = 0;
  virtual void NotifyAll() = 0;

  template <typename Predicate>
  void Wait(std::unique_lock<std::mutex>& lock, Predicate done) {
    while (!done()) Block(lock);
  }
  // Returns the predicate's last answer.
  template <typename Predicate>
  bool WaitUntil(std::unique_lock<std::mutex>& lock, Time deadline, Predicate done) {
    while (!done()) {
      if (!BlockUntil(lock, deadline)) return done();
    }
    return true;
  }
};

// Any thread may call any method.
class Runtime {
 public:
  virtual ~Runtime() = default;

  virtual Time Now() = 0;
  virtual void Sleep(Duration duration) = 0;
  virtual std::unique_ptr<Thread> Spawn(std::string_view name, std::function<void()> body) = 0;
  virtual std::unique_ptr<Condition> NewCondition() = 0;
  // Differs from run to run on a real machine. Not for keys.
  virtual std::uint64_t Random() = 0;
  virtual void Log(Severity severity, std::string_view message) = 0;
};

using LogSink = std::function<void(Severity, std::string_view)>;

// Real threads and the monotonic clock. With no sink, log messages are dropped.
std::unique_ptr<Runtime> NewRealRuntime(LogSink sink = {});

}  // namespace tallyfold
