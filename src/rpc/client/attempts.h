#pragma once

#include <grpcpp/client_context.h>

#include <chrono>
#include <condition_variable>
#include <cstddef>
#include <deque>
#include <functional>
#include <map>
#include <mutex>
#include <optional>
#include <thread>
#include <vector>

#include "tallyfold/runtime.h"

namespace tallyfold {

// One request's calls that are under way, at most one at each node. One thread at a time may use
// it.
class Attempts {
 public:
  using Clock = std::chrono::steady_clock;
  struct Ended {
    std::size_t node = 0;
    grpc::Status status;
    Clock::time_point began;
  };

  // Cancels those that have not ended.
  ~Attempts();

  // Runs `call` on a thread of its own.
  void Start(std::size_t node, Duration timeout,
             std::function<grpc::Status(grpc::ClientContext&)> call);
  // The next to end, or nothing if none has by that time.
  std::optional<Ended> Await(Clock::time_point until);

  std::size_t size() const { return running_.size(); }
  bool contains(std::size_t node) const { return running_.contains(node); }
  std::vector<std::size_t> BeganBefore(Clock::time_point time) const;

 private:
  struct Running {
    grpc::ClientContext context;
    Clock::time_point began = Clock::now();
    std::jthread thread;
  };

  std::mutex mutex_;  // Guards `ended_`.
  std::condition_variable has_ended_;
  std::deque<Ended> ended_;
  std::map<std::size_t, Running> running_;
};

}  // namespace tallyfold
