#pragma once

// The Transport between members, over links with mutual TLS. links/link.h says what a link is.
//
// A link is dialled by whichever side first has something to say. The newest link to a peer is the
// one that is written to, so a peer that restarts is reachable the moment it dials in.

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/transport.h"
#include "rpc/endpoint.h"
#include "rpc/identity.h"
#include "rpc/links/peer.h"
#include "rpc/memory/call_threads.h"

namespace tallyfold {

struct PeerTransportOptions {
  std::vector<Endpoint> members;  // Indexed by NodeId.
  TlsIdentity identity;
  // What may wait for one peer in one lane. One message may always wait, whatever its size.
  std::size_t queue_bytes = std::size_t{16} << 20;
  std::size_t backlog_bytes = SIZE_MAX;  // For all peers together. See backlog.h.
  // Large messages that are on their way in, from all peers together. One alone may be larger.
  // Large replies have as much again.
  std::size_t arriving_bytes = std::size_t{128} << 20;
  // A larger reply is refused until more than a third of the validators have offered as much. One
  // of those is honest, so the ledger has a version that large.
  std::size_t max_reply_bytes = SIZE_MAX;
  // If set, it hears the size of each large message that begins to arrive, and must not block.
  std::function<void(std::uint64_t bytes)> on_arrival;
  LinkMemory* memory = nullptr;  // If set, it counts large messages. It outlives the transport.
};

// One thread starts and stops it. Any thread may call the rest.
class PeerTransport final : public Transport {
 public:
  // It can send at once, and receives after Start.
  PeerTransport(PeerTransportOptions options, Runtime& runtime);
  ~PeerTransport() override { Stop(); }

  // The receiver must last until Stop returns.
  void Start(Receiver& receiver);
  // Ends every link and outgoing call, and refuses new ones.
  void Disconnect();
  // Nothing is delivered afterwards.
  void Stop();

  // The members keep their numbers, and new ones follow them.
  void Update(const std::vector<Endpoint>& members, const TlsIdentity& identity);

  // Takes a connection whose handshake has shown it to come from this member.
  void Adopt(NodeId from, Socket socket);

  void Send(NodeId to, std::shared_ptr<const std::string> message) override;
  Result<std::string> Call(NodeId to, std::string_view request, Duration timeout) override;
  bool IsArriving(NodeId from) override;
  void Withdraw() override;

  // Indexed by NodeId.
  std::vector<PeerTraffic> Traffic();

 private:
  void SetPeers(const std::vector<Endpoint>& members);
  void DisconnectPeers();

  const PeerTransportOptions options_;
  Turnstile arriving_{"bytes of large messages", options_.arriving_bytes, options_.on_arrival};
  Turnstile replies_{"bytes of large replies", options_.arriving_bytes, options_.on_arrival};
  IoLoop loop_;
  links::PeerContext context_;
  std::vector<std::unique_ptr<links::Peer>> peers_;  // Indexed by NodeId.
  bool disconnected_ = false;                        // Only the loop uses this and the last.
  std::atomic<std::size_t> peer_count_ = 0;
  std::atomic<std::size_t> posted_messages_ = 0;  // Those that the loop has yet to take.
  std::atomic<std::uint64_t> next_call_id_ = 0;
};

}  // namespace tallyfold
