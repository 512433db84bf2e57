#pragma once

#include <atomic>
#include <chrono>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "rpc/access.h"
#include "rpc/net/io_loop.h"

namespace tallyfold {

class CallConnection;

// An encoded message on its way out. `hold` is dropped once the last byte has been handed to the
// socket, or the call has ended, so it can carry a claim on the memory.
struct OutgoingMessage {
  std::string bytes;
  std::shared_ptr<void> hold;
  std::string_view constant_tail;  // It follows `bytes`, and lasts as long as the service.
  // For a message that is sent in pieces, each of which is one of these.
  std::size_t bytes_before = 0;
  std::size_t bytes_after = 0;

  std::size_t size() const { return bytes.size() + constant_tail.size(); }
  // The bytes from `offset` on that lie together in memory.
  std::string_view RunAt(std::size_t offset) const {
    if (offset < bytes.size()) return std::string_view(bytes).substr(offset);
    return constant_tail.substr(offset - bytes.size());
  }
};

// One gRPC call, as its handler sees it. Any thread may call it.
class ServerCall : public std::enable_shared_from_this<ServerCall> {
 public:
  using Deadline = std::chrono::system_clock::time_point;

  ServerCall(IoLoop& loop, std::weak_ptr<CallConnection> connection, std::int32_t stream_id,
             const Caller& caller, Right right, Deadline deadline);

  const Caller& caller() const { return caller_; }
  Deadline deadline() const { return deadline_; }
  IoLoop& loop() const { return loop_; }
  // Whether the caller has left, its deadline has passed, or the call is over.
  bool IsCancelled() const;
  // kDenied unless the caller has the right that its method needs. A call may outlast that.
  Status CheckRight() const { return caller_.Require(right_); }

  // Returns once the message has left the node. It fails if the caller has gone, or has lost its
  // right. It is not for the loop's thread. It calls `meanwhile`, if set, at once and then often.
  Status Write(std::string message, const std::function<void()>& meanwhile = nullptr) {
    return WritePiece({std::move(message)}, meanwhile);
  }
  // A call that cannot send all of a message's pieces must be cancelled.
  Status WritePiece(OutgoingMessage piece, const std::function<void()>& meanwhile);

  // These do not wait. Only the handler may finish its call.
  void Send(OutgoingMessage message);
  void Finish(const Status& status, std::optional<OutgoingMessage> last = std::nullopt);
  // The caller sees gRPC's own CANCELLED.
  void TryCancel();

 private:
  friend class CallConnection;

  template <typename Action>
  void OnConnection(Action action);

  IoLoop& loop_;
  const std::weak_ptr<CallConnection> connection_;
  const std::int32_t stream_id_;
  const Caller caller_;
  const Right right_;
  const Deadline deadline_;
  std::atomic<bool> over_ = false;
  // Keeps the request counted. It is set before the handler runs, and then only Finish uses it.
  std::shared_ptr<void> request_hold_;
};

}  // namespace tallyfold
