#pragma once

#include <atomic>
#include <chrono>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>

#include "rpc/access.h"
#include "rpc/net/io_loop.h"

namespace tallyfold {

class CallConnection;

// An encoded message on its way out. `hold` is dropped once the last byte has been handed to the
// socket, or the call has ended, so it can carry a claim on the memory.
struct OutgoingMessage {
  std::string bytes;
  std::shared_ptr<void> hold;
};

// One gRPC call, as its handler sees it. Any thread may call it.
class ServerCall : public std::enable_shared_from_this<ServerCall> {
 public:
  using Deadline = std::chrono::system_clock::time_point;

  ServerCall(IoLoop& loop, std::weak_ptr<CallConnection> connection, std::int32_t stream_id,
             const Caller& caller, Deadline deadline);

  const Caller& caller() const { return caller_; }
  Deadline deadline() const { return deadline_; }
  IoLoop& loop() const { return loop_; }
  // Whether the caller has left, its deadline has passed, or the call is over.
  bool IsCancelled() const;

  // Returns once the message has left the node, and false if the caller has gone. It is not for the
  // loop's thread.
  bool Write(std::string message);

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
  const Deadline deadline_;
  std::atomic<bool> over_ = false;
  // Keeps the request counted. It is set before the handler runs, and then only Finish uses it.
  std::shared_ptr<void> request_hold_;
};

}  // namespace tallyfold
