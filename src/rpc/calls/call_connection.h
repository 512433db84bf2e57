#pragma once

#include <grpcpp/support/status.h>

#include <cstddef>
#include <cstdint>
#include <functional>
#include <list>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "rpc/calls/call_server.h"

struct nghttp2_session;

namespace tallyfold {

// One client's HTTP/2 connection, with a call on each of its streams. Only the loop's thread may
// call it. A stream that has ended is ignored.
//
// gRPC clients send a call again by themselves if a GOAWAY leaves it out, or its stream is refused.
// So no such frame ever covers a request that has reached a handler. The connection closes instead,
// which leaves the caller in doubt.
class CallConnection final : public Connection {
 public:
  CallConnection(CallContext& context, Gallery& gallery, const Caller& caller, Socket socket);
  ~CallConnection() override;

  void Send(std::int32_t id, OutgoingMessage message);
  void Finish(std::int32_t id, const grpc::Status& ending);
  void Cancel(std::int32_t id);
  // Only reads are told of kDenied. To a submitter that would mean that nothing was ordered.
  void Dismiss(const Status& reason) override;

  bool is_busy() const override { return !streams_.empty(); }

 private:
  struct Callbacks;

  struct Stream {
    std::int32_t id = 0;
    bool is_post = false;
    bool has_grpc_type = false;
    const Service::Route* route = nullptr;
    ServerCall::Deadline deadline = ServerCall::Deadline::max();
    std::shared_ptr<ServerCall> call;
    std::optional<std::list<std::function<void()>>::iterator> seat;
    std::shared_ptr<void> running;
    std::optional<Lobby::Untaken> untaken;
    std::size_t questions = 0;  // Those of a conversation whose answers have not left.

    bool reading = true;  // Otherwise whatever comes is thrown away.
    std::string prefix;   // Of the message that is arriving.
    std::unique_ptr<Admission::Arrival> arrival;
    std::size_t missing_bytes = 0;
    std::string request;

    bool responding = false;
    std::list<OutgoingMessage> outgoing;  // Each message follows its prefix.
    std::size_t sent_bytes = 0;           // Of the first of those.
    std::optional<grpc::Status> ending;
  };

  void OnSecured() override;
  void OnBytes(std::string_view bytes) override;
  bool Produce(std::string& output) override;
  void OnClosed(const Status& reason) override;

  void CountQueue();
  void ShedQueues();
  Stream* Find(std::int32_t id);
  void Open(std::int32_t id);
  static void OnHeader(Stream& stream, const CallContext& context, std::string_view name,
                       std::string_view value);
  void OnHeaders(Stream& stream);
  void RefuseAsHttp(Stream& stream, std::string_view status);
  void OnData(Stream& stream, std::string_view bytes);
  void OnPrefix(Stream& stream);
  void OnRequest(Stream& stream);
  void OnHalfClose(Stream& stream);
  void Evict(std::int32_t id);
  void Refuse(Stream& stream, const Status& reason);
  static void StopReading(Stream& stream);
  void AwaitClient(Stream& stream);
  void StopAwaitingClient(Stream& stream);
  void Respond(Stream& stream);
  // Gives the bytes that it filled in, and sets nghttp2's flags.
  std::size_t Fill(Stream& stream, std::span<std::uint8_t> buffer, std::uint32_t& flags);
  void LeaveSeat(Stream& stream);
  void Forget(std::int32_t id);

  CallContext& context_;
  Gallery& gallery_;
  const Caller caller_;
  nghttp2_session* session_ = nullptr;
  std::map<std::int32_t, Stream> streams_;
  std::size_t questions_ = 0;  // Of all its streams.
  std::size_t bytes_per_turn_ = 0;
  std::int32_t last_handled_ = 0;  // The highest stream whose request has reached a handler.
  bool disowning_ = false;         // The next frame would deny that one of those did.
  bool dismissed_ = false;         // It takes no more calls, and closes soon.
};

}  // namespace tallyfold
