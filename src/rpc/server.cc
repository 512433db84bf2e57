#include "rpc/server.h"

#include <utility>

namespace tallyfold {
namespace {

// A handshake takes about a 16th of this.
constexpr std::uint64_t kMemoryPerHandshake = 1 << 20;

}  // namespace

Server::Server(const ServerOptions& options, Runtime& runtime)
    : listen_address_(options.listen_address),
      self_(options.self),
      transport_(options.peers, runtime),
      calls_({options.memory_bytes, options.tasks, options.peers.on_arrival}, runtime) {
  // When a whole network starts, every member is in a handshake at once.
  const std::size_t handshakes =
      options.memory_bytes / kMemoryPerHandshake + options.membership.members.size();
  door_.emplace(Door::Options{transport_, calls_, handshakes, options.reception},
                AccessList(options.membership, self_), options.peers.identity, runtime);
}

Status Server::Start(Receiver& receiver, std::vector<std::unique_ptr<Service>> services) {
  calls_.Start(std::move(services));
  transport_.Start(receiver);
  return door_->Open(listen_address_);
}

void Server::Update(const Membership& membership, const TlsIdentity& identity) {
  // The transport must know of a member before the door passes it one.
  transport_.Update(EndpointsOf(membership.members), identity);
  door_->Update(AccessList(membership, self_), identity);
}

void Server::Stop() {
  door_.reset();
  transport_.Disconnect();
  calls_.Stop();
  transport_.Stop();
}

}  // namespace tallyfold
