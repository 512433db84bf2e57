#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "rpc/door.h"

namespace tallyfold {

struct ServerOptions {
  std::string listen_address;
  PeerTransportOptions peers;
  Membership membership;
  NodeId self{};
  std::uint64_t memory_bytes = std::uint64_t{1} << 30;  // The bound on the whole process.
  std::optional<std::uint64_t> tasks;                   // The system's limit on its threads.
  Reception* reception = nullptr;  // If set, it lasts until the server has stopped.
};

// A member's one port, which is always TLS, with its gRPC services and its transport to the other
// members. One thread at a time may call it.
class Server {
 public:
  Server(const ServerOptions& options, Runtime& runtime);
  ~Server() { Stop(); }

  PeerTransport& transport() { return transport_; }

  // The receiver must last until Stop returns.
  Status Start(Receiver& receiver, std::vector<std::unique_ptr<Service>> services);
  // If it cannot listen there, it goes on listening where it did.
  Status MoveTo(std::string_view address) { return door_->Open(address); }
  // Returns once the connections that are no longer welcome have been closed.
  void Update(const Membership& membership, const TlsIdentity& identity);
  // Cancels every call, and waits for their handlers.
  void Stop();

 private:
  const std::string listen_address_;
  const NodeId self_;
  PeerTransport transport_;
  CallServer calls_;
  std::optional<Door> door_;
};

}  // namespace tallyfold
