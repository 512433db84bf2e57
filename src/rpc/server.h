#pragma once

#include <grpcpp/server.h>
#include <grpcpp/server_builder.h>

#include <list>
#include <memory>
#include <string>
#include <vector>

#include "rpc/access.h"
#include "rpc/call_threads.h"
#include "rpc/coroutine_loop.h"
#include "rpc/guarded_service.h"
#include "rpc/peer_transport.h"

namespace tallyfold {

struct ServerOptions {
  std::string listen_address;
  PeerTransportOptions peers;
  Membership membership;
  NodeId self{};
};

// A member's one gRPC listener, which is always TLS, with its transport to the other members. One
// thread at a time may call it.
class Server {
 public:
  Server(const ServerOptions& options, Runtime& runtime);
  ~Server() { Stop(); }

  const AccessList& access() const { return access_; }
  PeerTransport& transport() { return transport_; }

  // The receiver must last until Stop returns.
  Status Start(Receiver& receiver, std::vector<std::unique_ptr<GuardedService>> services);
  // Cancels every call, and waits for their handlers.
  void Stop();

 private:
  const std::string listen_address_;
  const TlsIdentity identity_;
  const AccessList access_;
  grpc::ServerBuilder builder_;
  PeerTransport transport_;
  std::vector<std::unique_ptr<GuardedService>> services_;
  std::list<CoroutineLoop> loops_;
  CallThreads threads_;
  std::unique_ptr<grpc::Server> server_;
};

}  // namespace tallyfold
