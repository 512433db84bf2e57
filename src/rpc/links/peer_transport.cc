#include "rpc/links/peer_transport.h"

#include <algorithm>
#include <array>
#include <future>
#include <utility>

#include "base/check.h"
#include "protocol/wire.h"

namespace tallyfold {
namespace {

// The validators' lanes share about a thousand connections.
std::size_t MostBlockStrands(const std::vector<Endpoint>& members) {
  const std::size_t validators = std::ranges::count_if(members, &Endpoint::validates);
  return std::max<std::size_t>(4, 1024 / (validators + 1));
}

}  // namespace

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
               .backlog = links::Backlog(options_.backlog_bytes),
               .max_reply_bytes = options_.max_reply_bytes,
               .replies = replies_} {
  context_.threads.emplace();
  SetPeers(options_.members);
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

void PeerTransport::Update(const std::vector<Endpoint>& members, const TlsIdentity& identity) {
  loop_.Run([&] {
    context_.links.tls.Show(identity);
    SetPeers(members);
  });
}

void PeerTransport::SetPeers(const std::vector<Endpoint>& members) {
  context_.links.most_block_strands = MostBlockStrands(members);
  for (std::uint32_t index = 0; index < members.size(); ++index) {
    if (members[index].validates) {
      context_.largest_offers.try_emplace(NodeId{index});
    } else {
      context_.largest_offers.erase(NodeId{index});
      context_.backlog.ForgetWait(NodeId{index});
    }
    if (index < peers_.size()) {
      peers_[index]->Update(members[index]);
    } else {
      peers_.push_back(std::make_unique<links::Peer>(context_, NodeId{index}, members[index]));
    }
  }
  peer_count_ = peers_.size();
  if (disconnected_) DisconnectPeers();
}

void PeerTransport::DisconnectPeers() {
  disconnected_ = true;
  for (const auto& peer : peers_) peer->Disconnect();
}

void PeerTransport::Disconnect() {
  loop_.Run([this] { DisconnectPeers(); });
}

void PeerTransport::Withdraw() {
  loop_.Post([this] { DisconnectPeers(); });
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
  // Sockets get one turn for each batch of posted work, so a batch must not grow without bound.
  constexpr std::size_t kMostPostedMessages = 32'768;
  if (Number(to) >= peer_count_ || posted_messages_ >= kMostPostedMessages) return;
  context_.NoteDeparture(message);
  ++posted_messages_;
  loop_.Post([this, to, message = std::move(message)] {
    --posted_messages_;
    links::Peer& peer = *peers_[Number(to)];
    const bool is_prompt = wire::IsPrompt(*message, peer.endpoint().validates);
    peer.Send(is_prompt ? links::Lane::kVotes : links::Lane::kBlocks, message);
  });
}

Result<std::string> PeerTransport::Call(NodeId to, std::string_view request, Duration timeout) {
  if (Number(to) >= peer_count_) return Error(Code::kNotFound, "no member {}", Number(to));
  const std::uint64_t id = ++next_call_id_;
  std::future<Result<std::string>> answer;
  std::string name;
  loop_.Run([&] {
    links::Peer& peer = *peers_[Number(to)];
    name = peer.endpoint().name;
    answer = peer.Call(id, std::make_shared<const std::string>(request), timeout);
  });
  if (!answer.valid()) return Error(Code::kUnavailable, "this node is stopping");
  while (answer.wait_for(timeout) != std::future_status::ready) {
    loop_.Run([&] { peers_[Number(to)]->OnTimeout(id, timeout); });
  }
  Result<std::string> reply = answer.get();
  if (reply.ok()) return reply;
  return reply.status().During("calling " + name);
}

bool PeerTransport::IsArriving(NodeId from) {
  if (Number(from) >= peer_count_) return false;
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
