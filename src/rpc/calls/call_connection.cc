#include "rpc/calls/call_connection.h"

#include <nghttp2/nghttp2.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <utility>
#include <vector>

#include "base/coding.h"
#include "base/text.h"
#include "rpc/calls/grpc_text.h"
#include "rpc/errors.h"

namespace tallyfold {
namespace {

// A flag for compression, and the message's length.
constexpr std::size_t kPrefixBytes = 5;
// This much is encoded at a time, and the kernel keeps twice as much that it cannot send yet.
constexpr std::size_t kReadersBytesPerTurn = 64 << 10;
constexpr std::size_t kOthersBytesPerTurn = 4 << 10;
// Frames that wait for their sockets, in one gallery. Each takes up to half a KiB.
constexpr std::size_t kMostQueuedFrames = 8'192;
// Questions of one connection's conversations whose answers have not left.
constexpr std::size_t kMostQuestions = 32;
constexpr std::uint32_t kMostStreams = 1'024;
// Calls that wait for their request, watch the node's health, or are being refused.
constexpr std::size_t kMostSeats = 4'096;
// A request is admitted whole or thrown away, so a wide window costs no memory.
constexpr std::int32_t kWindowBytes = 8 << 20;
// How long a dismissed reader has to take the reason.
constexpr Duration kFarewell = std::chrono::seconds(1);

using Headers = std::vector<std::pair<std::string_view, std::string>>;

Headers Opening() { return {{":status", "200"}, {"content-type", "application/grpc"}}; }

Headers Closing(const grpc::Status& ending, Headers headers = {}) {
  headers.emplace_back("grpc-status", std::to_string(ending.error_code()));
  if (!ending.ok()) headers.emplace_back("grpc-message", EncodeGrpcMessage(ending.error_message()));
  return headers;
}

// nghttp2 copies the bytes, and does not change them.
std::vector<nghttp2_nv> FieldsOf(const Headers& headers) {
  const auto bytes = [](std::string_view text) {
    return reinterpret_cast<std::uint8_t*>(const_cast<char*>(text.data()));
  };
  std::vector<nghttp2_nv> fields;
  for (const auto& [name, value] : headers) {
    fields.push_back({bytes(name), bytes(value), name.size(), value.size(), NGHTTP2_NV_FLAG_NONE});
  }
  return fields;
}

std::string_view Text(const std::uint8_t* bytes, std::size_t size) {
  return {reinterpret_cast<const char*>(bytes), size};
}

}  // namespace

// What nghttp2 calls while it reads or writes.
struct CallConnection::Callbacks {
  static CallConnection& Of(void* self) { return *static_cast<CallConnection*>(self); }

  static int BeginHeaders(nghttp2_session* /*session*/, const nghttp2_frame* frame, void* self) {
    if (frame->headers.cat == NGHTTP2_HCAT_REQUEST) Of(self).Open(frame->hd.stream_id);
    return 0;
  }

  static int Header(nghttp2_session* /*session*/, const nghttp2_frame* frame,
                    const std::uint8_t* name, std::size_t name_size, const std::uint8_t* value,
                    std::size_t value_size, std::uint8_t /*flags*/, void* self) {
    if (Stream* stream = Of(self).Find(frame->hd.stream_id)) {
      OnHeader(*stream, Of(self).context_, Text(name, name_size), Text(value, value_size));
    }
    return 0;
  }

  static int Data(nghttp2_session* /*session*/, std::uint8_t /*flags*/, std::int32_t id,
                  const std::uint8_t* bytes, std::size_t size, void* self) {
    if (Stream* stream = Of(self).Find(id)) Of(self).OnData(*stream, Text(bytes, size));
    return 0;
  }

  static bool EndsStream(const nghttp2_frame& frame) {
    return (frame.hd.type == NGHTTP2_HEADERS || frame.hd.type == NGHTTP2_DATA) &&
           (frame.hd.flags & NGHTTP2_FLAG_END_STREAM) != 0;
  }

  static int Received(nghttp2_session* /*session*/, const nghttp2_frame* frame, void* self) {
    Stream* stream = Of(self).Find(frame->hd.stream_id);
    if (stream == nullptr) return 0;
    if (frame->hd.type == NGHTTP2_HEADERS && !stream->call) Of(self).OnHeaders(*stream);
    if (EndsStream(*frame)) Of(self).OnHalfClose(*stream);
    return 0;
  }

  static bool Disowns(const nghttp2_frame& frame, CallConnection& self) {
    if (frame.hd.type == NGHTTP2_GOAWAY) return frame.goaway.last_stream_id < self.last_handled_;
    const Stream* stream = self.Find(frame.hd.stream_id);
    return frame.hd.type == NGHTTP2_RST_STREAM &&
           frame.rst_stream.error_code == NGHTTP2_REFUSED_STREAM && stream != nullptr &&
           stream->running;
  }

  // It comes once a frame is encoded, and before Produce is given its bytes.
  static int Sent(nghttp2_session* session, const nghttp2_frame* frame, void* self) {
    if (Disowns(*frame, Of(self))) Of(self).disowning_ = true;
    // A client that is still sending a request which has been answered is told to stop.
    const std::int32_t id = frame->hd.stream_id;
    if (EndsStream(*frame) && nghttp2_session_get_stream_remote_close(session, id) == 0) {
      nghttp2_submit_rst_stream(session, NGHTTP2_FLAG_NONE, id, NGHTTP2_NO_ERROR);
    }
    return 0;
  }

  static int Closed(nghttp2_session* /*session*/, std::int32_t id, std::uint32_t /*error*/,
                    void* self) {
    Of(self).Forget(id);
    return 0;
  }

  static ssize_t Fill(nghttp2_session* /*session*/, std::int32_t id, std::uint8_t* buffer,
                      std::size_t size, std::uint32_t* flags, nghttp2_data_source* /*source*/,
                      void* self) {
    Stream* stream = Of(self).Find(id);
    if (stream == nullptr || (stream->outgoing.empty() && !stream->ending)) {
      return NGHTTP2_ERR_DEFERRED;
    }
    return static_cast<ssize_t>(Of(self).Fill(*stream, {buffer, size}, *flags));
  }
};

CallConnection::CallConnection(CallContext& context, Gallery& gallery, const Caller& caller,
                               Socket socket)
    : Connection(gallery.loop, std::move(socket)),
      context_(context),
      gallery_(gallery),
      caller_(caller) {
  nghttp2_session_callbacks* callbacks = nullptr;
  nghttp2_option* options = nullptr;
  TF_CHECK(nghttp2_session_callbacks_new(&callbacks) == 0 && nghttp2_option_new(&options) == 0);
  nghttp2_session_callbacks_set_on_begin_headers_callback(callbacks, Callbacks::BeginHeaders);
  nghttp2_session_callbacks_set_on_header_callback(callbacks, Callbacks::Header);
  nghttp2_session_callbacks_set_on_data_chunk_recv_callback(callbacks, Callbacks::Data);
  nghttp2_session_callbacks_set_on_frame_recv_callback(callbacks, Callbacks::Received);
  nghttp2_session_callbacks_set_on_frame_send_callback(callbacks, Callbacks::Sent);
  nghttp2_session_callbacks_set_on_stream_close_callback(callbacks, Callbacks::Closed);
  nghttp2_option_set_no_closed_streams(options, 1);
  // Callers may cancel as often as they like, since the gallery bounds what that leaves behind.
  nghttp2_option_set_stream_reset_rate_limit(options, UINT32_MAX, UINT32_MAX);
  TF_CHECK(nghttp2_session_server_new2(&session_, callbacks, this, options) == 0);
  nghttp2_option_del(options);
  nghttp2_session_callbacks_del(callbacks);
}

CallConnection::~CallConnection() { nghttp2_session_del(session_); }

void CallConnection::OnSecured() {
  socket().AskForBbr();
  std::vector<nghttp2_settings_entry> settings = {
      {NGHTTP2_SETTINGS_MAX_CONCURRENT_STREAMS, kMostStreams}};
  // One who may send only a little keeps HTTP/2's own window of 64 KiB.
  const bool sends_much = caller_.Require(Right::kRead).ok();
  bytes_per_turn_ = sends_much ? kReadersBytesPerTurn : kOthersBytesPerTurn;
  socket().LimitUnsent(static_cast<int>(2 * bytes_per_turn_));
  if (sends_much) settings.push_back({NGHTTP2_SETTINGS_INITIAL_WINDOW_SIZE, kWindowBytes});
  nghttp2_submit_settings(session_, NGHTTP2_FLAG_NONE, settings.data(), settings.size());
  if (sends_much) {
    nghttp2_session_set_local_window_size(session_, NGHTTP2_FLAG_NONE, 0, kWindowBytes);
  }
}

void CallConnection::OnBytes(std::string_view bytes) {
  const ssize_t used = nghttp2_session_mem_recv(
      session_, reinterpret_cast<const std::uint8_t*>(bytes.data()), bytes.size());
  if (used < 0) return Close(Error(Code::kInvalid, "the client breaks the rules of HTTP/2"));
  CountQueue();
  ShedQueues();
}

bool CallConnection::Produce(std::string& output) {
  ssize_t size = 1;
  while (size > 0 && output.size() < bytes_per_turn_ && !disowning_) {
    const std::uint8_t* bytes = nullptr;
    size = nghttp2_session_mem_send(session_, &bytes);
    if (size > 0 && !disowning_) output.append(Text(bytes, static_cast<std::size_t>(size)));
  }
  CountQueue();
  const bool over =
      disowning_ || size < 0 || (size == 0 && nghttp2_session_want_read(session_) == 0);
  if (over && output.empty()) Close(Error(Code::kCancelled, "the session has ended"));
  return over || size > 0;
}

void CallConnection::OnClosed(const Status& /*reason*/) {
  while (!streams_.empty()) Forget(streams_.begin()->first);
  CountQueue();
}

void CallConnection::Dismiss(const Status& reason) {
  if (std::exchange(dismissed_, true)) return;
  for (auto next = streams_.begin(); next != streams_.end();) {
    Stream& stream = next++->second;
    if (reason.code() == Code::kDenied && stream.call && stream.route != nullptr &&
        stream.route->method.right == Right::kRead) {
      Refuse(stream, reason);
    } else {
      Forget(stream.id);
    }
  }
  if (streams_.empty()) return Close(reason);
  loop().After(kFarewell, [weak = weak_from_this(), reason] {
    if (const std::shared_ptr<Connection> self = weak.lock()) self->Close(reason);
  });
}

void CallConnection::CountQueue() {
  const std::size_t frames = is_open() ? nghttp2_session_get_outbound_queue_size(session_) : 0;
  gallery_.queued_frames += frames;
  gallery_.queued_frames -= std::exchange(gallery_.queues[this], frames);
  if (frames == 0) gallery_.queues.erase(this);
}

// Clients that call on without reading would pile up refusals, which have no stream to count.
void CallConnection::ShedQueues() {
  while (gallery_.queued_frames > kMostQueuedFrames) {
    const auto longest = std::ranges::max_element(gallery_.queues, {},
                                                  [](const auto& queue) { return queue.second; });
    longest->first->Close(Error(Code::kOverloaded, "the client takes no replies"));
  }
}

CallConnection::Stream* CallConnection::Find(std::int32_t id) {
  const auto found = streams_.find(id);
  return found == streams_.end() ? nullptr : &found->second;
}

void CallConnection::Open(std::int32_t id) {
  if (gallery_.seats.size() >= kMostSeats) {
    // The copy outlives the seat.
    const std::function<void()> evict = gallery_.seats.front();
    evict();
  }
  Stream& stream = streams_[id];
  stream.id = id;
  stream.seat = gallery_.seats.insert(gallery_.seats.end(), [this, id] { Evict(id); });
}

void CallConnection::Evict(std::int32_t id) {
  Stream& stream = streams_.at(id);
  LeaveSeat(stream);
  if (is_blocked()) {
    // It would never hear of it, and so the call would stay in memory.
    loop().Post([self = shared_from_this()] {
      self->Close(Error(Code::kOverloaded, "the client takes no replies"));
    });
  } else if (stream.responding) {
    Cancel(id);
  } else {
    Refuse(stream, Error(Code::kOverloaded, "{} newer calls are waiting", kMostSeats));
  }
}

void CallConnection::OnHeader(Stream& stream, const CallContext& context, std::string_view name,
                              std::string_view value) {
  if (stream.call) return;
  if (name == ":path") {
    const auto found = context.routes.find(value);
    if (found != context.routes.end()) stream.route = found->second;
  } else if (name == ":method") {
    stream.is_post = value == "POST";
  } else if (name == "content-type") {
    stream.has_grpc_type = value.substr(0, value.find_first_of("+;")) == "application/grpc";
  } else if (name == "grpc-timeout") {
    const std::optional<Duration> timeout = ParseGrpcTimeout(value);
    if (timeout) stream.deadline = ServerCall::Deadline::clock::now() + *timeout;
  }
}

void CallConnection::OnHeaders(Stream& stream) {
  stream.call = std::make_shared<ServerCall>(
      loop(), std::static_pointer_cast<CallConnection>(shared_from_this()), stream.id, caller_,
      stream.route == nullptr ? Right::kNone : stream.route->method.right, stream.deadline);
  if (!stream.has_grpc_type) return RefuseAsHttp(stream, "415");
  if (!stream.is_post) return RefuseAsHttp(stream, "405");
  if (stream.route == nullptr) return Finish(stream.id, {grpc::UNIMPLEMENTED, "no such method"});
  if (dismissed_) return Refuse(stream, Error(Code::kDenied, "the caller may no longer read"));
  const Status allowed = stream.call->CheckRight();
  if (!allowed.ok()) return Refuse(stream, allowed);
  if (stream.route->manner == Service::Manner::kUnread) OnRequest(stream);
}

// gRPC sends its errors under status 200, which any other client would take for success.
void CallConnection::RefuseAsHttp(Stream& stream, std::string_view status) {
  if (stream.ending) return;
  StopReading(stream);
  stream.ending = {grpc::INVALID_ARGUMENT, "this port takes only gRPC calls"};
  stream.responding = true;
  const Headers headers =
      Closing(*stream.ending, {{":status", std::string(status)}, {"allow", "POST"}});
  const std::vector<nghttp2_nv> fields = FieldsOf(headers);
  nghttp2_submit_response(session_, stream.id, fields.data(), fields.size(), nullptr);
  Flush();
}

void CallConnection::OnData(Stream& stream, std::string_view bytes) {
  while (stream.reading && !bytes.empty()) {
    if (stream.arrival) {
      const std::string_view part = bytes.substr(0, stream.missing_bytes);
      bytes.remove_prefix(part.size());
      stream.request.append(part);
      stream.missing_bytes -= part.size();
      stream.arrival->NoteBytes(part.size(), last_heard());
    } else {
      const std::string_view part = bytes.substr(0, kPrefixBytes - stream.prefix.size());
      bytes.remove_prefix(part.size());
      stream.prefix.append(part);
      if (stream.prefix.size() == kPrefixBytes) OnPrefix(stream);
    }
    if (stream.arrival && stream.missing_bytes == 0) OnRequest(stream);
  }
}

void CallConnection::OnPrefix(Stream& stream) {
  const std::string prefix = std::exchange(stream.prefix, {});
  Reader reader(prefix);
  // A small compressed message could unpack into an enormous one.
  if (reader.ReadByte() != 0) {
    return Finish(stream.id, {grpc::UNIMPLEMENTED, "requests must not be compressed"});
  }
  stream.missing_bytes = reader.ReadFixed32();
  if (const std::size_t most = stream.route->method.most_bytes; stream.missing_bytes > most) {
    const bool submits = stream.route->method.kind == RequestKind::kSubmission;
    return Refuse(stream,
                  Error(Code::kInvalid, "the request is larger than {}{}", FormatSize(most),
                        submits ? ", the most that this network's least memory allows" : ""));
  }
  const RequestKind kind =
      stream.route->method.right == Right::kNone ? RequestKind::kPublic : stream.route->method.kind;
  auto arrival =
      gallery_.admission.Admit(kind, stream.missing_bytes, last_heard(),
                               [this, &stream](const Status& reason) { Refuse(stream, reason); });
  if (!arrival.ok()) return Refuse(stream, arrival.status());
  stream.arrival = *std::move(arrival);
  if (context_.on_arrival) context_.on_arrival(stream.missing_bytes);
  stream.request.reserve(stream.missing_bytes);
}

void CallConnection::OnRequest(Stream& stream) {
  const Service::Route& route = *stream.route;
  std::string request = std::exchange(stream.request, {});
  if (stream.arrival) stream.call->request_hold_ = stream.arrival->hold();
  stream.arrival.reset();
  stream.reading = route.manner == Service::Manner::kConversation;
  if (stream.reading) {
    if (questions_ >= kMostQuestions) {
      return Refuse(stream, Error(Code::kOverloaded, "{} answers are untaken", kMostQuestions));
    }
    ++questions_;
    ++stream.questions;
  }
  last_handled_ = std::max(last_handled_, stream.id);
  if (route.manner != Service::Manner::kBlocking) return route.serve(stream.call, request);

  // The call counts until its handler has returned and its reply has left, whichever is later.
  const auto running = gallery_.LobbyFor(route.method).Enter(loop().Now());
  Status started = running.status();
  if (started.ok()) {
    started = context_.threads->Run([&route, call = stream.call, request = std::move(request),
                                     place = *running]() mutable { route.serve(call, request); });
  }
  if (!started.ok()) {
    stream.call->request_hold_.reset();
    return Refuse(stream, started);
  }
  stream.running = *running;
  LeaveSeat(stream);
}

void CallConnection::OnHalfClose(Stream& stream) {
  if (!stream.reading) return;
  const bool is_between_messages = !stream.arrival && stream.prefix.empty();
  if (stream.route->manner == Service::Manner::kConversation && is_between_messages) {
    return stream.call->Finish({});
  }
  Refuse(stream, Error(Code::kInvalid, "the call ended before its request"));
}

void CallConnection::Refuse(Stream& stream, const Status& reason) {
  Finish(stream.id, ToGrpc(reason));
}

void CallConnection::StopReading(Stream& stream) {
  stream.reading = false;
  stream.arrival.reset();
  std::string().swap(stream.request);
}

void CallConnection::Send(std::int32_t id, OutgoingMessage message) {
  Stream* stream = Find(id);
  if (stream == nullptr || stream->ending) return;
  std::string prefix;
  if (message.bytes_before == 0) {
    PutByte(prefix, 0);
    PutFixed32(prefix, static_cast<std::uint32_t>(message.size() + message.bytes_after));
  }
  stream->outgoing.push_back({std::move(prefix), nullptr});
  stream->outgoing.push_back(std::move(message));
  if (stream->running) AwaitClient(*stream);
  Respond(*stream);
}

void CallConnection::Finish(std::int32_t id, const grpc::Status& ending) {
  Stream* stream = Find(id);
  if (stream == nullptr || stream->ending) return;
  StopReading(*stream);
  stream->ending = ending;
  if (stream->running) AwaitClient(*stream);
  Respond(*stream);
}

void CallConnection::StopAwaitingClient(Stream& stream) {
  if (!stream.untaken) return;
  gallery_.LobbyFor(stream.route->method).Taken(*std::exchange(stream.untaken, std::nullopt));
}

void CallConnection::AwaitClient(Stream& stream) {
  StopAwaitingClient(stream);
  std::size_t bytes = 0;
  std::size_t unclaimed_bytes = 0;
  for (const OutgoingMessage& message : stream.outgoing) {
    bytes += message.size();
    if (!message.hold) unclaimed_bytes += message.size();
  }
  stream.untaken = gallery_.LobbyFor(stream.route->method)
                       .AwaitClient({loop().Now() + TimeToTake(bytes), unclaimed_bytes,
                                     [this, id = stream.id] { Cancel(id); }});
}

void CallConnection::Respond(Stream& stream) {
  if (std::exchange(stream.responding, true)) {
    nghttp2_session_resume_data(session_, stream.id);
  } else {
    const bool has_body = !stream.outgoing.empty();
    const Headers headers = has_body ? Opening() : Closing(*stream.ending, Opening());
    const std::vector<nghttp2_nv> fields = FieldsOf(headers);
    const nghttp2_data_provider body{.read_callback = Callbacks::Fill};
    nghttp2_submit_response(session_, stream.id, fields.data(), fields.size(),
                            has_body ? &body : nullptr);
  }
  Flush();
}

std::size_t CallConnection::Fill(Stream& stream, std::span<std::uint8_t> buffer,
                                 std::uint32_t& flags) {
  std::size_t filled = 0;
  while (!stream.outgoing.empty()) {
    const std::string_view rest = stream.outgoing.front().RunAt(stream.sent_bytes);
    if (rest.empty()) {
      stream.outgoing.pop_front();
      stream.sent_bytes = 0;
      // Each message follows its prefix, so an even number is left once one has gone whole.
      if (stream.questions > 0 && stream.outgoing.size() % 2 == 0) {
        --stream.questions;
        --questions_;
      }
      continue;
    }
    const std::size_t size = std::min(rest.size(), buffer.size() - filled);
    if (size == 0) return filled;
    std::memcpy(buffer.data() + filled, rest.data(), size);
    filled += size;
    stream.sent_bytes += size;
  }
  if (stream.ending) {
    flags |= NGHTTP2_DATA_FLAG_EOF | NGHTTP2_DATA_FLAG_NO_END_STREAM;
    const Headers trailers = Closing(*stream.ending);
    const std::vector<nghttp2_nv> fields = FieldsOf(trailers);
    nghttp2_submit_trailer(session_, stream.id, fields.data(), fields.size());
  } else {
    StopAwaitingClient(stream);
  }
  return filled;
}

// What the call holds is freed now, since a client that has stalled may never take the frame.
void CallConnection::Cancel(std::int32_t id) {
  if (Find(id) == nullptr) return;
  Forget(id);
  nghttp2_submit_rst_stream(session_, NGHTTP2_FLAG_NONE, id, NGHTTP2_CANCEL);
  CountQueue();
  Flush();
}

void CallConnection::LeaveSeat(Stream& stream) {
  if (stream.seat) gallery_.seats.erase(*std::exchange(stream.seat, std::nullopt));
}

void CallConnection::Forget(std::int32_t id) {
  Stream* stream = Find(id);
  if (stream == nullptr) return;
  if (stream->call) stream->call->over_ = true;
  LeaveSeat(*stream);
  StopAwaitingClient(*stream);
  questions_ -= stream->questions;
  streams_.erase(id);
}

}  // namespace tallyfold
