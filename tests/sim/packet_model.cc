#include "sim/packet_model.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace tallyfold::sim {
namespace {

// Of a packet of 1,500 bytes, and what Ethernet, IP and TCP add to it.
constexpr std::uint64_t kPayloadBytes = 1448;
constexpr std::uint64_t kPacketOverheadBytes = 90;
// What TLS and a link's framing add to a message.
constexpr std::uint64_t kMessageOverheadBytes = 46;
constexpr std::uint64_t kFirstWindowBytes = 10 * kPayloadBytes;
constexpr std::uint64_t kLargestWindowBytes = 4 << 20;
constexpr std::uint64_t kQueueBytes = 16 << 20;
// A real lane has backed up once more waits than its socket and one piece take.
constexpr std::uint64_t kBackedUpBytes = 40 << 10;
// For TCP, TLS and the greeting.
constexpr int kDialRoundTrips = 3;
// Linux waits this much longer to resend a lone packet, whose acknowledgement may be delayed.
constexpr Duration kLonePacketDelay = std::chrono::milliseconds(200);

}  // namespace

PacketModel::PacketModel(Topology topology, std::uint64_t seed, Time now)
    : topology_(std::move(topology)),
      random_(seed),
      hosts_(topology_.hosts.size(),
             {.downlink_free_at = now, .pause_begins = now, .pause_ends = now}) {}

void PacketModel::Send(NodeId from, NodeId to, Lane lane, std::size_t bytes, Time now,
                       Arrived arrived) {
  AdvanceTo(now);
  Flow& flow = FlowOf(from, to, lane);
  if (flow.written_bytes - flow.sent_bytes >= kQueueBytes) return;
  if (!flow.open_at) Dial(from, to, lane, now);
  if (flow.written_bytes - flow.sent_bytes > kBackedUpBytes) flow.shrinks = false;
  ShrinkIfIdle(flow, now);
  flow.written_bytes += bytes + kMessageOverheadBytes;
  flow.messages.emplace_back(flow.written_bytes, std::move(arrived));
  AskForTurn(flow, now);
}

void PacketModel::AdvanceTo(Time now) {
  while (next_event() <= now) {
    const Event event = events_.top();
    events_.pop();
    Handle(event);
  }
}

bool PacketModel::IsCarrying(NodeId from, NodeId to, Lane lane) const {
  const auto flow = flows_.find({from, to, lane});
  return flow != flows_.end() && !flow->second.messages.empty();
}

PacketModel::Flow& PacketModel::FlowOf(NodeId from, NodeId to, Lane lane) {
  const auto [entry, is_new] = flows_.try_emplace({from, to, lane});
  if (is_new) {
    entry->second = {.from = from,
                     .to = to,
                     .window_bytes = kFirstWindowBytes,
                     .shrinks = topology_.windows_shrink && lane != Lane::kCalls};
  }
  return entry->second;
}

// A link begins with its votes' lane, and a lane serves both directions.
Time PacketModel::Dial(NodeId from, NodeId to, Lane lane, Time now) {
  Flow& out = FlowOf(from, to, lane);
  if (out.open_at) return std::max(now, *out.open_at);
  const Time begins = lane == Lane::kVotes ? now : Dial(from, to, Lane::kVotes, now);
  const Time open_at = begins + kDialRoundTrips * RoundTrip(out);
  for (Flow* const flow : {&out, &FlowOf(to, from, lane)}) {
    flow->open_at = open_at;
    Schedule(open_at, Step::kOpen, *flow, {});
  }
  return open_at;
}

Duration PacketModel::RoundTrip(const Flow& flow) const {
  return topology_.IsFar(flow.from, flow.to) ? topology_.far_round_trip : topology_.near_round_trip;
}

Duration PacketModel::TimeOnWire(NodeId host, const Packet& packet) const {
  const auto bits = static_cast<double>(8 * (packet.bytes + kPacketOverheadBytes));
  return Duration(std::llround(1000 * bits / topology_.hosts[Number(host)].megabits_per_second));
}

Time PacketModel::AwakeAt(NodeId host, Time now) {
  const Host& given = topology_.hosts[Number(host)];
  if (given.pause == Duration{}) return now;
  const auto draw = [this](Duration mean) {
    return std::chrono::duration_cast<Duration>(mean * std::exponential_distribution()(random_));
  };
  HostState& state = hosts_[Number(host)];
  while (state.pause_ends <= now) {
    state.pause_begins = state.pause_ends + draw(given.between_pauses);
    state.pause_ends = state.pause_begins + draw(given.pause);
  }
  return now >= state.pause_begins ? state.pause_ends : now;
}

void PacketModel::Schedule(Time time, Step step, Flow& flow, const Packet& packet) {
  events_.push({time, ++events_made_, step, &flow, packet});
}

void PacketModel::Handle(const Event& event) {
  Flow& flow = *event.flow;
  const Packet& packet = event.packet;
  const auto resend_through = [&](std::uint64_t serial) {
    const auto end = std::ranges::upper_bound(flow.lost, serial, {}, &Packet::serial);
    if (end != flow.lost.begin()) ShrinkAfterLoss(flow, event.time);
    flow.to_resend.insert(flow.to_resend.end(), flow.lost.begin(), end);
    flow.lost.erase(flow.lost.begin(), end);
  };
  switch (event.step) {
    case Step::kTransmit:
      return Transmit(flow, event.time);
    case Step::kReach: {
      Time& free_at = hosts_[Number(flow.to)].downlink_free_at;
      free_at = std::max(free_at, AwakeAt(flow.to, event.time)) + TimeOnWire(flow.to, packet);
      return Schedule(free_at, Step::kReceive, flow, packet);
    }
    case Step::kReceive:
      return Receive(flow, packet, event.time);
    case Step::kAcknowledge:
      Grow(flow, packet);
      flow.flying_bytes -= packet.bytes;
      [[fallthrough]];
    case Step::kTimeOut:
      resend_through(packet.serial);
      [[fallthrough]];
    case Step::kOpen:
      return AskForTurn(flow, event.time);
  }
}

// Only a window that is in use grows. After a loss it gains half a packet in a round trip.
void PacketModel::Grow(Flow& flow, const Packet& acknowledged) {
  if (flow.sent_bytes == flow.written_bytes && 2 * flow.flying_bytes <= flow.window_bytes) return;
  const std::uint64_t gain = !flow.shrinks || flow.window_bytes < flow.doubles_below_bytes
                                 ? acknowledged.bytes
                                 : acknowledged.bytes * kPayloadBytes / (2 * flow.window_bytes);
  flow.window_bytes = std::min(flow.window_bytes + gain, kLargestWindowBytes);
}

void PacketModel::ShrinkAfterLoss(Flow& flow, Time now) {
  if (!flow.shrinks || now < flow.shrunk_at + RoundTrip(flow)) return;
  flow.shrunk_at = now;
  flow.window_bytes = flow.doubles_below_bytes =
      std::max(2 * kPayloadBytes, flow.window_bytes * 7 / 10);
}

// Linux halves it for each timeout of a lone packet that has gone by.
void PacketModel::ShrinkIfIdle(Flow& flow, Time now) {
  if (!flow.shrinks || flow.received_bytes < flow.written_bytes) return;
  const auto timeouts = (now - flow.sent_at) / (RoundTrip(flow) + kLonePacketDelay);
  flow.window_bytes = std::max(flow.window_bytes >> std::min<std::int64_t>(timeouts, 32),
                               std::min(flow.window_bytes, kFirstWindowBytes));
}

void PacketModel::AskForTurn(Flow& flow, Time now) {
  const bool has_new =
      flow.sent_bytes < flow.written_bytes && flow.flying_bytes < flow.window_bytes;
  if (flow.has_turn || now < flow.open_at || (!has_new && flow.to_resend.empty())) return;
  flow.has_turn = true;
  HostState& host = hosts_[Number(flow.from)];
  host.turns.push_back(&flow);
  if (!std::exchange(host.is_sending, true)) Schedule(now, Step::kTransmit, flow, {});
}

// Sends the next packet of the host that `waker` leaves from.
void PacketModel::Transmit(Flow& waker, Time now) {
  HostState& host = hosts_[Number(waker.from)];
  host.is_sending = !host.turns.empty();
  if (!host.is_sending) return;
  if (const Time awake_at = AwakeAt(waker.from, now); awake_at > now) {
    return Schedule(awake_at, Step::kTransmit, waker, {});
  }
  Flow& flow = *host.turns.front();
  host.turns.pop_front();
  flow.has_turn = false;

  Packet packet{flow.sent_bytes, std::min(kPayloadBytes, flow.written_bytes - flow.sent_bytes)};
  if (flow.to_resend.empty()) {
    flow.sent_bytes += packet.bytes;
    flow.flying_bytes += packet.bytes;
  } else {
    packet = flow.to_resend.front();
    flow.to_resend.erase(flow.to_resend.begin());
  }
  packet.serial = ++flow.serial;
  flow.sent_at = now;
  host.sent_bytes += packet.bytes + kPacketOverheadBytes;

  const Time left = now + TimeOnWire(flow.from, packet);
  if (topology_.IsFar(flow.from, flow.to) &&
      std::bernoulli_distribution(topology_.far_loss)(random_)) {
    flow.lost.push_back(packet);
    const Duration extra = flow.flying_bytes == packet.bytes ? kLonePacketDelay : Duration{};
    Schedule(left + 2 * RoundTrip(flow) + extra, Step::kTimeOut, flow, packet);
  } else {
    Schedule(left + RoundTrip(flow) / 2, Step::kReach, flow, packet);
  }
  AskForTurn(flow, now);
  Schedule(left, Step::kTransmit, flow, {});
}

void PacketModel::Receive(Flow& flow, const Packet& packet, Time now) {
  Schedule(now + RoundTrip(flow) / 2, Step::kAcknowledge, flow, packet);
  if (packet.offset == flow.received_bytes) {
    flow.received_bytes += packet.bytes;
  } else {
    flow.early.emplace(packet.offset, packet.offset + packet.bytes);
  }
  while (!flow.early.empty() && flow.early.begin()->first == flow.received_bytes) {
    flow.received_bytes = flow.early.extract(flow.early.begin()).mapped();
  }
  while (!flow.messages.empty() && flow.messages.front().first <= flow.received_bytes) {
    flow.messages.front().second(now);
    flow.messages.pop_front();
  }
}

}  // namespace tallyfold::sim
