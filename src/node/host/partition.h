#pragma once

#include <cstdint>
#include <map>
#include <mutex>

#include "base/transport.h"

namespace tallyfold {

// Stands between a member and its transport, and loses what goes to or comes from chosen peers. A
// call needs both directions. Any thread may call it.
class Partition final : public Transport, public Receiver {
 public:
  enum Direction : std::uint8_t { kNeither = 0, kOut = 1, kIn = 2, kBoth = kOut | kIn };

  explicit Partition(Transport& transport) : transport_(transport) {}

  // Call it before anything is delivered.
  void DeliverTo(Receiver& receiver) { receiver_ = &receiver; }

  void Cut(NodeId peer, Direction direction) {
    const std::lock_guard lock(mutex_);
    lost_[peer] |= direction;
  }
  void Heal() {
    const std::lock_guard lock(mutex_);
    lost_.clear();
  }

  void Send(NodeId to, std::shared_ptr<const std::string> message) override {
    if (!IsLost(to, kOut)) transport_.Send(to, std::move(message));
  }
  Result<std::string> Call(NodeId to, std::string_view request, Duration timeout) override {
    return IsLost(to, kBoth) ? CutOff() : transport_.Call(to, request, timeout);
  }
  bool IsArriving(NodeId from) override {
    return !IsLost(from, kIn) && transport_.IsArriving(from);
  }
  void Withdraw() override { transport_.Withdraw(); }
  void OnMessage(NodeId from, std::shared_ptr<const std::string> message) override {
    if (!IsLost(from, kIn)) receiver_->OnMessage(from, std::move(message));
  }
  bool HasRoomForLargeMessage() const override { return receiver_->HasRoomForLargeMessage(); }
  Result<std::string> OnCall(NodeId from, std::string_view request) override {
    return IsLost(from, kBoth) ? CutOff() : receiver_->OnCall(from, request);
  }

 private:
  bool IsLost(NodeId peer, Direction direction) const {
    const std::lock_guard lock(mutex_);
    return lost_.contains(peer) && (lost_.at(peer) & direction) != 0;
  }
  static Status CutOff() { return {Code::kUnavailable, "an injected partition is in the way"}; }

  Transport& transport_;
  Receiver* receiver_ = nullptr;
  mutable std::mutex mutex_;
  std::map<NodeId, std::uint8_t> lost_;  // Guarded by mutex_.
};

}  // namespace tallyfold
