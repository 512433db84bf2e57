#pragma once

#include <atomic>
#include <cstdint>
#include <mutex>
#include <optional>
#include <set>
#include <string>
#include <utility>

#include "base/transport.h"
#include "protocol/epoch_view.h"
#include "protocol/wire.h"

namespace tallyfold {

// Sends wire messages, and counts the traffic. Enter and Send are for the member's loop, and any
// thread may call the rest.
class Messenger {
 public:
  Messenger(Transport& transport, std::shared_ptr<const EpochView> view)
      : transport_(transport), view_(std::move(view)) {}

  void Enter(std::shared_ptr<const EpochView> view) { view_ = std::move(view); }

  void Send(NodeId to, const wire::Message& message) {
    Send(to, wire::Encode(message, view_->epoch()));
  }
  void Send(NodeId to, wire::Bytes bytes) { SendOnLink(view_->LinkOf(to), std::move(bytes)); }
  void SendOnLink(NodeId link, wire::Bytes bytes) {
    ++messages_sent;
    bytes_sent += bytes->size();
    transport_.Send(link, std::move(bytes));
  }

  // Logs the first message from each member that speaks another protocol.
  Result<wire::Message> Receive(const Genesis& genesis, Runtime& runtime, NodeId from,
                                std::string_view bytes) {
    ++messages_received;
    bytes_received += bytes.size();
    Result<wire::Message> message = wire::Decode(genesis, bytes);
    if (message.status().code() == Code::kMismatch && IsNewStranger(from, Code::kMismatch)) {
      runtime.Log(Severity::kWarning,
                  message.status().During("ignoring " + genesis.Describe(from)).message());
    }
    if (message.status().code() == Code::kDenied) {
      NoteUnlistedStub(runtime, from, message.status().message());
    }
    return message;
  }

  // The latest sign of a stub that this member cannot believe.
  struct UnlistedStub {
    Time heard;
    std::string description;
  };
  void NoteUnlistedStub(Runtime& runtime, NodeId from, std::string description) {
    if (IsNewStranger(from, Code::kDenied)) runtime.Log(Severity::kWarning, description);
    const Time now = runtime.Now();
    const std::lock_guard lock(mutex_);
    unlisted_stub_ = {now, std::move(description)};
  }
  std::optional<UnlistedStub> unlisted_stub() const {
    const std::lock_guard lock(mutex_);
    return unlisted_stub_;
  }

  // It takes links.
  Transport& transport() const { return transport_; }

  std::atomic<std::uint64_t> messages_sent = 0;
  std::atomic<std::uint64_t> bytes_sent = 0;
  std::atomic<std::uint64_t> messages_received = 0;
  std::atomic<std::uint64_t> bytes_received = 0;

 private:
  bool IsNewStranger(NodeId member, Code why) {
    const std::lock_guard lock(mutex_);
    return strangers_.emplace(member, why).second;
  }

  Transport& transport_;
  std::shared_ptr<const EpochView> view_;
  mutable std::mutex mutex_;
  std::set<std::pair<NodeId, Code>> strangers_;  // Guarded by mutex_.
  std::optional<UnlistedStub> unlisted_stub_;    // Guarded by mutex_.
};

}  // namespace tallyfold
