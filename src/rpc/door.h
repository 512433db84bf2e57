#pragma once

// A member's one port. The door makes each connection's TLS handshake on a thread of its own,
// learns who is there, and passes it on: a member that asks for a link to the peer transport, and
// anyone else to the gRPC server. From then on the two share no thread, queue or limit.

#include <cstddef>
#include <cstdint>
#include <string_view>

#include "rpc/access.h"
#include "rpc/calls/call_server.h"
#include "rpc/links/peer_transport.h"
#include "rpc/net/connection.h"
#include "rpc/net/listener.h"

namespace tallyfold {

// One thread at a time may call it. What it is given must outlive it.
class Door {
 public:
  struct Options {
    const TlsIdentity& identity;
    const AccessList& access;
    PeerTransport& transport;
    CallServer& calls;
    std::size_t most_handshakes = 0;
  };

  Door(const Options& options, Runtime& runtime);
  ~Door() { loop_.Stop(); }

  Status Open(std::string_view address) { return listener_.Listen(address); }

 private:
  class Handshake;

  void Pass(Socket socket);

  const Options options_;
  const TlsContext tls_;
  IoLoop loop_;
  Crowd handshakes_;
  Listener listener_;
};

}  // namespace tallyfold
