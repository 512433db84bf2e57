#pragma once

// Runs gRPC's asynchronous operations as coroutines on one thread, so that hundreds of streams
// cost no thread each and still read as straight code.

#include <grpcpp/completion_queue.h>

#include <condition_variable>
#include <coroutine>
#include <cstddef>
#include <exception>
#include <memory>
#include <mutex>
#include <string_view>
#include <utility>

#include "tallyfold/runtime.h"

namespace tallyfold {

class CoroutineLoop {
 public:
  // A coroutine that does nothing until it is given to Start, and frees itself when it ends.
  struct [[nodiscard]] Task {
    struct promise_type {
      CoroutineLoop* loop = nullptr;

      ~promise_type() {
        if (loop != nullptr) loop->TaskEnded();
      }
      Task get_return_object() {
        return {std::coroutine_handle<promise_type>::from_promise(*this)};
      }
      std::suspend_always initial_suspend() noexcept { return {}; }
      std::suspend_never final_suspend() noexcept { return {}; }
      void return_void() {}
      void unhandled_exception() { std::terminate(); }
    };

    std::coroutine_handle<promise_type> coroutine;
  };

  // What an operation's tag points to.
  struct Waiter {
    std::coroutine_handle<> coroutine;
    bool happened = false;
    bool succeeded = false;
  };

  CoroutineLoop(std::string_view name, std::unique_ptr<grpc::ServerCompletionQueue> queue,
                Runtime& runtime);
  ~CoroutineLoop() { Stop(); }

  grpc::ServerCompletionQueue* queue() const { return queue_.get(); }

  // Runs the task on the calling thread until it first waits. Any thread may call it.
  void Start(Task task);

  // Drops every task that is started from now on, and waits for the others to end. The caller has
  // cancelled whatever they wait for.
  void Stop();

 private:
  void TaskEnded();

  const std::unique_ptr<grpc::ServerCompletionQueue> queue_;
  std::mutex mutex_;
  std::condition_variable idle_;
  std::size_t running_tasks_ = 0;  // Guarded by mutex_.
  bool stopping_ = false;          // Guarded by mutex_.
  std::unique_ptr<Thread> thread_;
};

// `co_await Operation(start)` calls start(tag), which begins one operation on the loop's queue. It
// resumes on the loop's thread, and gives whether the operation succeeded.
template <typename StartOperation>
class Operation {
 public:
  explicit Operation(StartOperation start) : start_(std::move(start)) {}

  bool await_ready() const { return false; }
  void await_suspend(std::coroutine_handle<> coroutine) {
    waiter_.coroutine = coroutine;
    // The loop may resume the coroutine, and so destroy this object, before the call returns.
    StartOperation start = start_;
    start(&waiter_);
  }
  bool await_resume() const { return waiter_.succeeded; }

 private:
  StartOperation start_;
  CoroutineLoop::Waiter waiter_;
};

// An operation that is begun with tag(), and awaited later, on the loop's thread.
class LateEvent {
 public:
  void* tag() { return &waiter_; }

  bool await_ready() const { return waiter_.happened; }
  void await_suspend(std::coroutine_handle<> coroutine) { waiter_.coroutine = coroutine; }
  void await_resume() const {}

 private:
  CoroutineLoop::Waiter waiter_{.coroutine = std::noop_coroutine()};
};

}  // namespace tallyfold
