#pragma once

// The Transport between members, over gRPC with mutual TLS.
//
// Messages travel on a link: one stream that carries both directions, dialled by whichever side
// first has something to say. The newest link to a peer is the one that is written to, so a peer
// that restarts is reachable the moment it dials in, with no back-off to wait out. Calls use a
// second connection, so that bulk data never queues ahead of a vote.

#include <grpcpp/server_builder.h>

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "base/transport.h"
#include "rpc/access.h"
#include "rpc/coroutine_loop.h"
#include "rpc/endpoint.h"
#include "rpc/identity.h"

namespace tallyfold {

struct PeerTransportOptions {
  std::vector<Endpoint> members;  // Indexed by NodeId.
  TlsIdentity identity;
  // What may wait for one peer. One message may always wait, whatever its size.
  std::size_t queue_bytes = std::size_t{16} << 20;
};

struct PeerTraffic {
  bool linked = false;
  std::uint64_t sent_bytes = 0;
  std::uint64_t received_bytes = 0;
  std::uint64_t dropped_messages = 0;
};

// One thread starts and stops it. Any thread may call the rest.
class PeerTransport final : public Transport {
 public:
  // Registers the Peer service. It can send at once, and receives after Start.
  PeerTransport(PeerTransportOptions options, const AccessList& access,
                grpc::ServerBuilder& builder, Runtime& runtime);
  ~PeerTransport() override;

  // Call it once the server has started. The receiver must last until Stop returns.
  void Start(Receiver& receiver);
  // Ends every link and outgoing call, and refuses new ones.
  void Disconnect();
  // Call it after Disconnect and the server's shutdown. Nothing is delivered afterwards.
  void Stop();

  void Send(NodeId to, std::shared_ptr<const std::string> message) override;
  Result<std::string> Call(NodeId to, std::string_view request, Duration timeout) override;

  // Indexed by NodeId.
  std::vector<PeerTraffic> Traffic() const;

 private:
  class Service;
  class Link;
  struct Peer;

  Result<std::string> Answer(NodeId from, std::string_view request);

  // Starts a task to write the peer's queue, or to dial, unless one is under way.
  void Pump(Peer& peer, std::unique_lock<std::mutex> lock);
  CoroutineLoop::Task Accept();
  CoroutineLoop::Task Dial(Peer& peer);
  CoroutineLoop::Task ReadLink(Peer& peer, std::shared_ptr<Link> link);
  CoroutineLoop::Task WriteQueue(Peer& peer, std::shared_ptr<Link> link);

  const PeerTransportOptions options_;
  const AccessList& access_;
  Runtime& runtime_;
  const std::unique_ptr<Service> service_;
  std::vector<std::unique_ptr<Peer>> peers_;  // Indexed by NodeId.
  std::atomic<Receiver*> receiver_ = nullptr;
  std::atomic<bool> disconnected_ = false;
  CoroutineLoop loop_;
};

}  // namespace tallyfold
