#pragma once

// A network inside one process, on any Runtime. It delays, loses, repeats and reorders messages.
// Given a topology, it carries them over a model of TCP instead.

#include <cstddef>
#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <random>
#include <vector>

#include "base/transport.h"
#include "protocol/shards.h"
#include "protocol/wire.h"
#include "sim/packet_model.h"

namespace tallyfold::sim {

// Any thread may call it.
class Network {
 public:
  // What holds up everything that one member sends.
  struct Uplink {
    Duration delay{};
    // As on a real link, blocks queue for each receiver, and prompt messages pass them. A packed
    // block counts at its plain size, so that a test's filler need not be random.
    Duration time_per_byte{};
  };
  struct Weather {
    Duration delay = std::chrono::microseconds(200);
    // A random extra, which lets messages overtake each other.
    Duration jitter{};
    double loss = 0;
    double repeats = 0;
    // The share of shards that are lost, damaged or forged, besides.
    double spoiled_shards = 0;
    // Members are dealt to this many sites in turn, with `site_delay` more between sites.
    std::size_t sites = 1;
    Duration site_delay{};
    std::map<NodeId, Uplink> uplinks;
  };
  // Decides, with the network's lock held, whether a message gets through. For a Call the message
  // is null.
  using Filter = std::function<bool(NodeId from, NodeId to, const wire::Message* message)>;
  // Sees every message that a live member sends, on its thread, with no lock held. It also sees
  // each bulletin that a stub sends in shards.
  using Observer = std::function<void(NodeId from, NodeId to, const wire::Message& message)>;
  using EpochObserver =
      std::function<void(NodeId from, NodeId to, const wire::Message& message, Epoch epoch)>;

  Network(Runtime& runtime, const Genesis& genesis, std::size_t members, std::uint64_t seed,
          EpochObserver observer);
  ~Network();

  Transport& TransportOf(NodeId member);
  // A member sends only while it is plugged in, and receives once it has a receiver too.
  void PlugIn(NodeId member);
  void SetReceiver(NodeId member, Receiver& receiver);
  void Unplug(NodeId member);
  // After Unplug, waits until nothing is inside the member's receiver.
  void Drain(NodeId member);

  void SetWeather(const Weather& weather);
  // Takes the place of the weather's delays. Call it once, before any member starts.
  void SetTopology(Topology topology);
  // Needs a topology.
  std::uint64_t WireBytesFrom(NodeId member) const;
  // When the member's host is next awake. It needs a topology too.
  Time AwakeAt(NodeId member, Time now);
  void SetFilter(Filter filter);
  // Hands over a message that nobody sent.
  void Inject(NodeId from, NodeId to, wire::Bytes bytes);

  // Messages that the weather lost or repeated.
  std::uint64_t mishaps() const;
  std::uint64_t spoiled_shards() const;

 private:
  class Port;
  struct Member {
    std::unique_ptr<Port> port;
    bool plugged_in = false;
    Receiver* receiver = nullptr;
    std::size_t inside = 0;
    std::map<NodeId, Time> sending_until;
  };
  using Decoded = std::pair<wire::Bytes, std::shared_ptr<const wire::Message>>;
  struct Parcel {
    NodeId from{};
    NodeId to{};
    wire::Bytes bytes;
  };

  void Send(NodeId from, NodeId to, wire::Bytes bytes);
  Result<std::string> Call(NodeId from, NodeId to, std::string_view request, Duration timeout);
  bool IsSending(NodeId from, NodeId to) const;
  void Deliver();
  void Observe(NodeId from, NodeId to, const wire::Message& message, Epoch epoch);

  // These need mutex_.
  bool Happens(double chance) { return std::uniform_real_distribution()(random_) < chance; }
  bool Passes(NodeId from, NodeId to, const wire::Message* message);
  wire::Bytes Spoil(const wire::Shard& shard);
  Duration DelayOf(NodeId from, NodeId to);
  void Enqueue(const Parcel& parcel);
  void Carry(NodeId from, NodeId to, Lane lane, const wire::Bytes& bytes,
             PacketModel::Arrived arrived);
  // Runs `visit` without the lock, if the member is listening.
  void Visit(std::unique_lock<std::mutex>& lock, NodeId member,
             const std::function<void(Receiver&)>& visit);

  Runtime& runtime_;
  const Genesis& genesis_;
  const EpochObserver observer_;
  ShardCollector observed_shards_{genesis_, 2 * wire::kMostPackedBytes};

  mutable std::mutex mutex_;  // Guards everything below.
  const std::unique_ptr<Condition> posted_;
  const std::unique_ptr<Condition> left_;
  std::mt19937_64 random_;
  std::vector<Member> members_;
  Weather weather_;
  std::optional<PacketModel> packets_;
  std::pair<wire::Bytes, std::size_t> last_compressed_;  // A message, and its size on a far link.
  Time wakes_at_ = Time::max();                          // The courier does.
  Filter filter_;
  std::multimap<Time, Parcel> in_flight_;
  std::deque<Decoded> decoded_;  // The same bulletin is sent many times, and checked here once.
  std::uint64_t mishaps_ = 0;
  std::uint64_t spoiled_shards_ = 0;
  bool stopping_ = false;
  std::unique_ptr<Thread> courier_;
};

}  // namespace tallyfold::sim
