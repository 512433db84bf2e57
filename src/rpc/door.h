#pragma once

// A member's one port. The door makes each connection's TLS handshake on a thread of its own,
// learns who is there, and passes it on: a member that asks for a link to the peer transport, and
// anyone else to the gRPC server. From then on the two share no thread, queue or limit. It answers
// questions about cards itself, whoever asks.

#include <cstddef>
#include <cstdint>
#include <string_view>

#include "rpc/access.h"
#include "rpc/calls/call_server.h"
#include "rpc/links/peer_transport.h"
#include "rpc/net/connection.h"
#include "rpc/net/listener.h"

namespace tallyfold {

// What the door asks about those that it does not know. Neither call may block.
class Reception {
 public:
  virtual ~Reception() = default;

  virtual Result<std::string> AnswerAboutCards(std::string_view question) = 0;
  // The holder of this certificate was refused a link.
  virtual void OnRefused(const std::string& certificate) = 0;
};

// One thread at a time may call it. The transport, the server and the reception must outlive it.
class Door {
 public:
  struct Options {
    PeerTransport& transport;
    CallServer& calls;
    std::size_t most_handshakes = 0;
    Reception* reception = nullptr;
  };

  Door(const Options& options, AccessList access, const TlsIdentity& identity, Runtime& runtime);
  ~Door() { loop_.Stop(); }

  Status Open(std::string_view address) { return listener_.Listen(address); }
  // Closes the gRPC connections whose rights this changes.
  void Update(const AccessList& access, const TlsIdentity& identity);

 private:
  class Handshake;

  void Pass(Socket socket);

  const Options options_;
  AccessList access_;  // Only the loop uses this and the next.
  TlsContext tls_;
  IoLoop loop_;
  Crowd handshakes_;
  Listener listener_;
};

}  // namespace tallyfold
