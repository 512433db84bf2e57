#pragma once

// TCP between hosts, packet by packet. It shows what a model of whole messages hides:
//
// - All of a host's lanes share its uplink, in turn, and its downlink.
// - A lost packet holds up everything behind it in its lane until it has been sent again.
// - A lane's first use waits for a dial, and its window then starts small.
// - A host may stand still, neither sending nor receiving.
//
// It is kinder than a real network: no queue drops a packet, and by default, as under BBR, loss
// never shrinks a window. It is harsher in that a lane has one connection.

#include <cstddef>
#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <queue>
#include <random>
#include <tuple>
#include <vector>

#include "base/transport.h"

namespace tallyfold::sim {

enum class Lane : std::uint8_t { kVotes, kBlocks, kCalls };

struct Host {
  std::size_t site = 0;
  double megabits_per_second = 1000;  // Each way.
  // Both are means of exponential distributions.
  Duration pause{};
  Duration between_pauses = std::chrono::seconds(2);
};

struct Topology {
  bool IsFar(NodeId from, NodeId to) const {
    return hosts[Number(from)].site != hosts[Number(to)].site;
  }

  std::vector<Host> hosts;  // One for each member.
  Duration near_round_trip = std::chrono::milliseconds(2);
  Duration far_round_trip = std::chrono::milliseconds(80);
  double far_loss = 0;  // Of packets.
  // As under CUBIC, a window shrinks at a loss and while it is idle, and is slow to grow back.
  // That spares the calls' lanes, and any that has backed up, since real ones then have BBR.
  bool windows_shrink = false;
};

// It has no clock or thread of its own. One thread at a time may call it.
class PacketModel {
 public:
  // Is given the time at which the last byte arrived.
  using Arrived = std::function<void(Time)>;

  PacketModel(Topology topology, std::uint64_t seed, Time now);

  // As on a real link, the message is dropped if too much waits in its lane.
  void Send(NodeId from, NodeId to, Lane lane, std::size_t bytes, Time now, Arrived arrived);
  void AdvanceTo(Time now);
  Time AwakeAt(NodeId host, Time now);
  Time next_event() const { return events_.empty() ? Time::max() : events_.top().time; }

  const Topology& topology() const { return topology_; }
  bool IsCarrying(NodeId from, NodeId to, Lane lane) const;
  // With headers and resent packets.
  std::uint64_t sent_bytes(NodeId member) const { return hosts_[Number(member)].sent_bytes; }

 private:
  struct Packet {
    std::uint64_t offset = 0;
    std::uint64_t bytes = 0;
    std::uint64_t serial = 0;  // A packet that is sent again gets a new one.
  };

  // One direction of a lane.
  struct Flow {
    NodeId from{};
    NodeId to{};
    std::optional<Time> open_at;
    std::uint64_t written_bytes = 0;
    std::uint64_t sent_bytes = 0;
    std::uint64_t received_bytes = 0;  // With no gap before them.
    std::uint64_t flying_bytes = 0;
    std::uint64_t window_bytes = 0;
    bool shrinks = false;
    std::uint64_t doubles_below_bytes = UINT64_MAX;
    Time sent_at;
    Time shrunk_at;
    std::uint64_t serial = 0;
    bool has_turn = false;
    std::deque<std::pair<std::uint64_t, Arrived>> messages;  // By where each ends.
    std::vector<Packet> lost;                                // The sender does not know it yet.
    std::vector<Packet> to_resend;
    std::map<std::uint64_t, std::uint64_t> early;  // Where each packet begins and ends.
  };

  struct HostState {
    std::deque<Flow*> turns;
    bool is_sending = false;
    Time downlink_free_at;
    Time pause_begins;
    Time pause_ends;
    std::uint64_t sent_bytes = 0;
  };

  enum class Step : std::uint8_t { kOpen, kTransmit, kReach, kReceive, kAcknowledge, kTimeOut };
  struct Event {
    Time time;
    std::uint64_t serial = 0;
    Step step{};
    Flow* flow = nullptr;
    Packet packet;

    bool operator>(const Event& other) const {
      return std::tie(time, serial) > std::tie(other.time, other.serial);
    }
  };

  Flow& FlowOf(NodeId from, NodeId to, Lane lane);
  Time Dial(NodeId from, NodeId to, Lane lane, Time now);
  Duration RoundTrip(const Flow& flow) const;
  Duration TimeOnWire(NodeId host, const Packet& packet) const;
  void Schedule(Time time, Step step, Flow& flow, const Packet& packet);
  void Handle(const Event& event);
  static void Grow(Flow& flow, const Packet& acknowledged);
  void ShrinkAfterLoss(Flow& flow, Time now);
  void ShrinkIfIdle(Flow& flow, Time now);
  void AskForTurn(Flow& flow, Time now);
  void Transmit(Flow& waker, Time now);
  void Receive(Flow& flow, const Packet& packet, Time now);

  const Topology topology_;
  std::mt19937_64 random_;
  std::vector<HostState> hosts_;
  std::map<std::tuple<NodeId, NodeId, Lane>, Flow> flows_;
  std::priority_queue<Event, std::vector<Event>, std::greater<>> events_;
  std::uint64_t events_made_ = 0;
};

}  // namespace tallyfold::sim
