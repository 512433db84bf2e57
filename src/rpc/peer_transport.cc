#include "rpc/peer_transport.h"

#include <grpcpp/alarm.h>

#include <deque>
#include <set>
#include <utility>

#include "base/check.h"
#include "base/text.h"
#include "rpc/channel.h"
#include "rpc/errors.h"
#include "rpc/turnstile.h"
#include "tallyfold/v1/peer.grpc.pb.h"

namespace tallyfold {
namespace {

using namespace std::chrono_literals;

// A dial ends after this long, and the next message starts another.
constexpr Duration kDialTimeout = 30s;
// How often a dial looks up to see whether it is still wanted.
constexpr Duration kDialStep = 250ms;
// A peer that accepts connections and then closes them must not make this node spin.
constexpr Duration kLeastDialGap = 250ms;
constexpr std::size_t kEnvelopeBytes = 1 << 20;
// What a queued message costs beyond its bytes, so that tiny ones are bounded too.
constexpr std::size_t kMessageOverheadBytes = 128;
constexpr std::size_t kMaxLinksPerPeer = 4;
constexpr std::uint32_t kMaxCallsPerPeer = 64;

}  // namespace

// A call is served as a stream, so that a stranger is refused before its request is read.
class PeerTransport::Service final
    : public v1::Peer::WithAsyncMethod_Link<
          v1::Peer::WithStreamedUnaryMethod_Call<v1::Peer::Service>> {
 public:
  explicit Service(PeerTransport& transport) : transport_(transport) {}

  grpc::Status StreamedCall(grpc::ServerContext* context,
                            grpc::ServerUnaryStreamer<v1::Payload, v1::Payload>* stream) override {
    const auto serve = [&]() -> Status {
      TF_ASSIGN(const NodeId from, transport_.access_.RequireMember(*context));
      v1::Payload request;
      if (!stream->Read(&request)) return Error(Code::kUnavailable, "the request did not arrive");
      v1::Payload reply;
      TF_ASSIGN(*reply.mutable_data(), transport_.Answer(from, request.data()));
      stream->WriteLast(reply, {});
      return {};
    };
    return ToGrpc(serve());
  }

 private:
  PeerTransport& transport_;
};

// One stream, from either end. Only one of its two halves is used.
class PeerTransport::Link {
 public:
  void Read(v1::Envelope* envelope, void* tag) {
    dialled ? dialled->Read(envelope, tag) : accepted.Read(envelope, tag);
  }
  void Write(const v1::Envelope& envelope, void* tag) {
    dialled ? dialled->Write(envelope, tag) : accepted.Write(envelope, tag);
  }
  void Cancel() { dialled ? client_context.TryCancel() : server_context.TryCancel(); }

  grpc::ClientContext client_context;
  std::unique_ptr<grpc::ClientAsyncReaderWriter<v1::Envelope, v1::Envelope>> dialled;
  grpc::ServerContext server_context;
  grpc::ServerAsyncReaderWriter<v1::Envelope, v1::Envelope> accepted{&server_context};
  bool writing = false;  // Guarded by its peer's mutex.
};

struct PeerTransport::Peer {
  Peer(NodeId id, const Endpoint& endpoint) : id(id), endpoint(endpoint) {}

  // Moves the oldest messages into the envelope. Returns false if there are none.
  bool Fill(v1::Envelope& envelope) {
    std::size_t bytes = 0;
    while (!queue.empty() && (bytes == 0 || bytes + queue.front()->size() <= kEnvelopeBytes)) {
      bytes += queue.front()->size() + kMessageOverheadBytes;
      sent_bytes += queue.front()->size();
      envelope.add_messages(*queue.front());
      queue.pop_front();
    }
    queued_bytes -= bytes;
    return bytes > 0;
  }

  void DropQueue() {
    dropped_messages += queue.size();
    queue.clear();
    queued_bytes = 0;
  }

  const NodeId id;
  const Endpoint& endpoint;
  Turnstile incoming_calls{"calls from this member", kMaxCallsPerPeer};
  std::atomic<std::uint64_t> sent_bytes = 0;
  std::atomic<std::uint64_t> received_bytes = 0;
  std::atomic<std::uint64_t> dropped_messages = 0;

  std::mutex mutex;  // Guards everything below.
  std::deque<std::shared_ptr<const std::string>> queue;
  std::size_t queued_bytes = 0;
  std::vector<std::shared_ptr<Link>> links;  // Oldest first.
  bool dialling = false;
  Time next_dial;
  bool complained = false;
  std::shared_ptr<v1::Peer::Stub> bulk;
  std::set<grpc::ClientContext*> outgoing_calls;
};

PeerTransport::PeerTransport(PeerTransportOptions options, const AccessList& access,
                             grpc::ServerBuilder& builder, Runtime& runtime)
    : options_(std::move(options)),
      access_(access),
      runtime_(runtime),
      service_(std::make_unique<Service>(*this)),
      loop_("links", builder.AddCompletionQueue(), runtime) {
  builder.RegisterService(service_.get());
  for (std::uint32_t index = 0; index < options_.members.size(); ++index) {
    peers_.push_back(std::make_unique<Peer>(NodeId{index}, options_.members[index]));
  }
}

PeerTransport::~PeerTransport() {
  Disconnect();
  Stop();
}

void PeerTransport::Start(Receiver& receiver) {
  receiver_ = &receiver;
  loop_.Start(Accept());
}

void PeerTransport::Disconnect() {
  disconnected_ = true;
  for (const auto& peer : peers_) {
    const std::lock_guard lock(peer->mutex);
    for (const auto& link : peer->links) link->Cancel();
    for (grpc::ClientContext* call : peer->outgoing_calls) call->TryCancel();
  }
}

void PeerTransport::Stop() {
  loop_.Stop();
  receiver_ = nullptr;
}

void PeerTransport::Send(NodeId to, std::shared_ptr<const std::string> message) {
  if (Number(to) >= peers_.size()) return;
  Peer& peer = *peers_[Number(to)];
  std::unique_lock lock(peer.mutex);
  if (peer.queued_bytes >= options_.queue_bytes) {
    ++peer.dropped_messages;
    return;
  }
  peer.queued_bytes += message->size() + kMessageOverheadBytes;
  peer.queue.push_back(std::move(message));
  Pump(peer, std::move(lock));
}

void PeerTransport::Pump(Peer& peer, std::unique_lock<std::mutex> lock) {
  if (peer.queue.empty() || disconnected_) return;
  if (peer.links.empty()) {
    if (std::exchange(peer.dialling, true)) return;
    lock.unlock();
    loop_.Start(Dial(peer));
  } else {
    std::shared_ptr<Link> link = peer.links.back();
    if (std::exchange(link->writing, true)) return;
    lock.unlock();
    loop_.Start(WriteQueue(peer, std::move(link)));
  }
}

CoroutineLoop::Task PeerTransport::Accept() {
  const auto link = std::make_shared<Link>();
  const bool arrived = co_await Operation([&](void* tag) {
    service_->RequestLink(&link->server_context, &link->accepted, loop_.queue(), loop_.queue(),
                          tag);
  });
  if (!arrived) co_return;
  loop_.Start(Accept());

  const Result<NodeId> member = access_.RequireMember(link->server_context);
  if (!member.ok()) {
    const grpc::Status refusal = ToGrpc(member.status());
    co_await Operation([&](void* tag) { link->accepted.Finish(refusal, tag); });
    co_return;
  }
  Peer& peer = *peers_[Number(*member)];
  {
    // The peer is evidently up, so calls to it need not wait out an old connection's back-off.
    const std::lock_guard lock(peer.mutex);
    if (peer.links.empty()) peer.bulk.reset();
  }
  loop_.Start(ReadLink(peer, link));
}

CoroutineLoop::Task PeerTransport::Dial(Peer& peer) {
  const auto wanted = [&] {
    const std::lock_guard lock(peer.mutex);
    return peer.links.empty() && !disconnected_;
  };
  // Old messages would only delay a peer that comes back.
  const auto drop_queue = [&] {
    const std::lock_guard lock(peer.mutex);
    if (peer.links.empty()) peer.DropQueue();
  };
  // The pause also moves the cost of setting up TLS off the sender's thread.
  grpc::Alarm pause;
  const gpr_timespec start = DeadlineAfter(peer.next_dial - runtime_.Now());
  co_await Operation([&](void* tag) { pause.Set(loop_.queue(), start, tag); });
  peer.next_dial = runtime_.Now() + kLeastDialGap;

  const std::shared_ptr<grpc::Channel> channel = OpenChannel(peer.endpoint, options_.identity);
  const Time give_up = runtime_.Now() + kDialTimeout;
  bool connected = false;
  while (wanted() && runtime_.Now() < give_up) {
    const grpc_connectivity_state state = channel->GetState(/*try_to_connect=*/true);
    connected = state == GRPC_CHANNEL_READY;
    if (connected) break;
    if (state == GRPC_CHANNEL_TRANSIENT_FAILURE) drop_queue();
    co_await Operation([&](void* tag) {
      channel->NotifyOnStateChange(state, DeadlineAfter(kDialStep), loop_.queue(), tag);
    });
  }
  if (connected) {
    const auto link = std::make_shared<Link>();
    link->dialled = v1::Peer::Stub(channel).PrepareAsyncLink(&link->client_context, loop_.queue());
    connected = co_await Operation([&](void* tag) { link->dialled->StartCall(tag); });
    if (connected) loop_.Start(ReadLink(peer, link));
  }

  std::unique_lock lock(peer.mutex);
  peer.dialling = false;
  if (!connected && peer.links.empty() && !disconnected_) {
    peer.DropQueue();
    if (!std::exchange(peer.complained, true)) {
      runtime_.Log(Severity::kWarning,
                   fmt::format("cannot reach {} at {}", peer.endpoint.name, peer.endpoint.address));
    }
  }
  Pump(peer, std::move(lock));
}

CoroutineLoop::Task PeerTransport::ReadLink(Peer& peer, std::shared_ptr<Link> link) {
  {
    std::unique_lock lock(peer.mutex);
    if (disconnected_) link->Cancel();
    peer.links.push_back(link);
    const std::size_t count = peer.links.size();
    if (count > kMaxLinksPerPeer) peer.links[count - 1 - kMaxLinksPerPeer]->Cancel();
    Pump(peer, std::move(lock));
  }

  bool heard = false;
  for (;;) {
    v1::Envelope envelope;
    const bool read = co_await Operation([&](void* tag) { link->Read(&envelope, tag); });
    if (!read) break;
    heard = true;
    Receiver* receiver = receiver_;
    for (std::string& message : *envelope.mutable_messages()) {
      peer.received_bytes += message.size();
      if (receiver == nullptr) continue;
      receiver->OnMessage(peer.id, std::make_shared<const std::string>(std::move(message)));
    }
  }

  grpc::Status ending;
  if (link->dialled) {
    co_await Operation([&](void* tag) { link->dialled->Finish(&ending, tag); });
  }
  link->Cancel();
  std::unique_lock lock(peer.mutex);
  if (heard) peer.complained = false;
  if (ending.error_code() == grpc::PERMISSION_DENIED && !std::exchange(peer.complained, true)) {
    runtime_.Log(Severity::kWarning, fmt::format("{} refuses this node: {}", peer.endpoint.name,
                                                 Quote(ending.error_message())));
  }
  std::erase(peer.links, link);
  Pump(peer, std::move(lock));
}

CoroutineLoop::Task PeerTransport::WriteQueue(Peer& peer, std::shared_ptr<Link> link) {
  for (;;) {
    v1::Envelope envelope;
    {
      const std::lock_guard lock(peer.mutex);
      const bool newest = !peer.links.empty() && peer.links.back() == link;
      link->writing = newest && peer.Fill(envelope);
      if (!link->writing) co_return;
    }
    const bool written = co_await Operation([&](void* tag) { link->Write(envelope, tag); });
    // The link stays marked as busy. Its reader fails too, and hands the queue to another link.
    if (!written) co_return;
  }
}

Result<std::string> PeerTransport::Call(NodeId to, std::string_view request, Duration timeout) {
  if (Number(to) >= peers_.size()) return Error(Code::kNotFound, "no member {}", Number(to));
  Peer& peer = *peers_[Number(to)];
  grpc::ClientContext context;
  context.set_deadline(DeadlineAfter(timeout));
  std::shared_ptr<v1::Peer::Stub> stub;
  {
    const std::lock_guard lock(peer.mutex);
    if (disconnected_) return Error(Code::kUnavailable, "this node is stopping");
    peer.outgoing_calls.insert(&context);
    stub = peer.bulk;
  }
  if (!stub) stub = std::make_shared<v1::Peer::Stub>(OpenChannel(peer.endpoint, options_.identity));

  v1::Payload question;
  question.set_data(request.data(), request.size());
  v1::Payload answer;
  Status status = FromGrpc(stub->Call(&context, question, &answer));
  if (status.code() == Code::kCancelled) status = {Code::kUnavailable, status.message()};
  {
    const std::lock_guard lock(peer.mutex);
    peer.outgoing_calls.erase(&context);
    // A broken connection is dropped, so that the next call dials at once.
    if (status.code() == Code::kUnavailable) {
      if (peer.bulk == stub) peer.bulk.reset();
    } else if (!peer.bulk) {
      peer.bulk = stub;
    }
  }
  if (!status.ok()) return status.During("calling " + peer.endpoint.name);
  peer.sent_bytes += request.size();
  peer.received_bytes += answer.data().size();
  return std::move(*answer.mutable_data());
}

Result<std::string> PeerTransport::Answer(NodeId from, std::string_view request) {
  Peer& peer = *peers_[Number(from)];
  TF_ASSIGN(const Turnstile::Pass pass, peer.incoming_calls.Enter());
  Receiver* receiver = receiver_;
  if (receiver == nullptr) return Error(Code::kNotReady, "this node is starting");
  peer.received_bytes += request.size();
  TF_ASSIGN(std::string reply, receiver->OnCall(from, request));
  peer.sent_bytes += reply.size();
  return reply;
}

std::vector<PeerTraffic> PeerTransport::Traffic() const {
  std::vector<PeerTraffic> traffic;
  for (const auto& peer : peers_) {
    const std::lock_guard lock(peer->mutex);
    traffic.push_back({.linked = !peer->links.empty(),
                       .sent_bytes = peer->sent_bytes,
                       .received_bytes = peer->received_bytes,
                       .dropped_messages = peer->dropped_messages});
  }
  return traffic;
}

}  // namespace tallyfold
