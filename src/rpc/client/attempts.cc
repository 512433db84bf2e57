#include "rpc/client/attempts.h"

#include <utility>

#include "rpc/client/channel.h"

namespace tallyfold {

Attempts::~Attempts() {
  for (auto& [node, running] : running_) running.context.TryCancel();
}

void Attempts::Start(std::size_t node, Duration timeout,
                     std::function<grpc::Status(grpc::ClientContext&)> call) {
  Running& running = running_[node];
  running.context.set_deadline(DeadlineAfter(timeout));
  running.thread = std::jthread([this, node, &running, call = std::move(call)] {
    grpc::Status status = call(running.context);
    const std::lock_guard lock(mutex_);
    ended_.push_back({node, std::move(status), running.began});
    has_ended_.notify_one();
  });
}

std::optional<Attempts::Ended> Attempts::Await(Clock::time_point until) {
  std::unique_lock lock(mutex_);
  if (!has_ended_.wait_until(lock, until, [this] { return !ended_.empty(); })) return std::nullopt;
  Ended ended = std::move(ended_.front());
  ended_.pop_front();
  lock.unlock();
  running_.erase(ended.node);
  return ended;
}

std::vector<std::size_t> Attempts::BeganBefore(Clock::time_point time) const {
  std::vector<std::size_t> nodes;
  for (const auto& [node, running] : running_) {
    if (running.began < time) nodes.push_back(node);
  }
  return nodes;
}

}  // namespace tallyfold
