#include "rpc/links/peer_transport.h"

#include <array>
#include <future>
#include <utility>

#include "base/check.h"
#include "protocol/wire.h"

namespace tallyfold {

PeerTransport::PeerTransport(PeerTransportOptions options, Runtime& runtime)
    : options_(std::move(options)),
      loop_("links", runtime),
      context_{.links = {.loop = loop_,
                         .tls = {TlsContext::Side::kDialling, options_.identity,
                                 std::array{links::kProtocol}},
                         .max_record_bytes = wire::kMaxMessageBytes,
                         .arriving = &arriving_,
                         .memory = options_.memory},
               .runtime = runtime,
               .queue_bytes = options_.queue_bytes,
               .max_reply_bytes = options_.max_reply_bytes,
               .largest_offers = std::vector<std::size_t>(options_.validators),
               .replies = replies_} {
  context_.threads.emplace();
  for (std::uint32_t index = 0; index < options_.members.size(); ++index) {
    peers_.push_back(
        std::make_unique<links::Peer>(context_, NodeId{index}, options_.members[index]));
  }
  if (options_.memory == nullptr) return;
  options_.memory->SetShed([this](bool arrivals_too) {
    loop_.Post([this, arrivals_too] {
      for (const auto& peer : peers_) peer->Shed(arrivals_too);
    });
  });
}

void PeerTransport::Start(Receiver& receiver) {
  loop_.Run([&] { context_.receiver = &receiver; });
}

void PeerTransport::Disconnect() {
  loop_.Run([this] {
    for (const auto& peer : peers_) peer->Disconnect();
  });
}

void PeerTransport::Withdraw() {
  loop_.Post([this] {
    for (const auto& peer : peers_) peer->Disconnect();
  });
}

void PeerTransport::Stop() {
  if (options_.memory != nullptr) options_.memory->SetShed(nullptr);
  Disconnect();
  loop_.Stop();
  context_.threads.reset();
}

void PeerTransport::Adopt(NodeId from, Socket socket) {
  loop_.Post([this, from, socket = std::make_shared<Socket>(std::move(socket))] {
    peers_[Number(from)]->Adopt(std::move(*socket));
  });
}

void PeerTransport::Send(NodeId to, std::shared_ptr<const std::string> message) {
  if (Number(to) >= peers_.size()) return;
  context_.NoteDeparture(message);
  const links::Lane lane = wire::IsPrompt(*message) ? links::Lane::kVotes : links::Lane::kBlocks;
  loop_.Post(
      [this, to, lane, message = std::move(message)] { peers_[Number(to)]->Send(lane, message); });
}

Result<std::string> PeerTransport::Call(NodeId to, std::string_view request, Duration timeout) {
  if (Number(to) >= peers_.size()) return Error(Code::kNotFound, "no member {}", Number(to));
  links::Peer& peer = *peers_[Number(to)];
  const std::uint64_t id = ++next_call_id_;
  std::future<Result<std::string>> answer;
  loop_.Run([&] { answer = peer.Call(id, std::make_shared<const std::string>(request), timeout); });
  if (!answer.valid()) return Error(Code::kUnavailable, "this node is stopping");
  while (answer.wait_for(timeout) != std::future_status::ready) {
    loop_.Run([&] { peer.OnTimeout(id, timeout); });
  }
  Result<std::string> reply = answer.get();
  if (reply.ok()) return reply;
  return reply.status().During("calling " + options_.members[Number(to)].name);
}

bool PeerTransport::IsArriving(NodeId from) {
  if (Number(from) >= peers_.size()) return false;
  bool is_arriving = false;
  loop_.Run([&] { is_arriving = peers_[Number(from)]->IsArriving(); });
  return is_arriving;
}

std::vector<PeerTraffic> PeerTransport::Traffic() {
  std::vector<PeerTraffic> traffic;
  loop_.Run([&] {
    for (const auto& peer : peers_) traffic.push_back(peer->Traffic());
  });
  return traffic;
}

}  // namespace tallyfold
