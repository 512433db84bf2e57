#include "sim/network.h"

#include <zstd.h>

#include <algorithm>
#include <utility>

#include "base/check.h"

namespace tallyfold::sim {
namespace {

constexpr std::size_t kRememberedBulletins = 32;
// Waking for each packet would cost more than all else.
constexpr Duration kPacketTick = std::chrono::microseconds(200);

// What a far link makes of these bytes, as in rpc/links/lane.cc.
std::size_t CompressedSize(std::string_view bytes) {
  constexpr std::size_t kPieceBytes = 32 << 10;
  if (bytes.size() < 512 || wire::IsDense(bytes)) return bytes.size();
  std::string buffer(kPieceBytes, 0);
  std::size_t total = 0;
  for (std::size_t offset = 0; offset < bytes.size(); offset += kPieceBytes) {
    const std::string_view piece = bytes.substr(offset, kPieceBytes);
    // An error is a larger number than any size.
    total += std::min(piece.size(),
                      ZSTD_compress(buffer.data(), piece.size(), piece.data(), piece.size(), 1));
  }
  return total;
}

}  // namespace

class Network::Port final : public Transport {
 public:
  Port(Network& network, NodeId self) : network_(network), self_(self) {}

  void Send(NodeId to, wire::Bytes message) override {
    network_.Send(self_, to, std::move(message));
  }
  Result<std::string> Call(NodeId to, std::string_view request, Duration timeout) override {
    return network_.Call(self_, to, request, timeout);
  }
  bool IsArriving(NodeId from) override { return network_.IsSending(from, self_); }

 private:
  Network& network_;
  const NodeId self_;
};

Network::Network(Runtime& runtime, const Genesis& genesis, std::size_t members, std::uint64_t seed,
                 EpochObserver observer)
    : runtime_(runtime),
      genesis_(genesis),
      observer_(std::move(observer)),
      posted_(runtime.NewCondition()),
      left_(runtime.NewCondition()),
      random_(seed),
      members_(members) {
  for (std::uint32_t i = 0; i < members; ++i) {
    members_[i].port = std::make_unique<Port>(*this, NodeId{i});
  }
  courier_ = runtime.Spawn("network", [this] { Deliver(); });
}

Network::~Network() {
  {
    const std::lock_guard lock(mutex_);
    stopping_ = true;
    posted_->NotifyOne();
  }
  courier_.reset();
}

Transport& Network::TransportOf(NodeId member) { return *members_.at(Number(member)).port; }

void Network::PlugIn(NodeId member) {
  const std::lock_guard lock(mutex_);
  members_.at(Number(member)).plugged_in = true;
}

void Network::SetReceiver(NodeId member, Receiver& receiver) {
  const std::lock_guard lock(mutex_);
  members_.at(Number(member)).receiver = &receiver;
}

void Network::Unplug(NodeId member) {
  const std::lock_guard lock(mutex_);
  members_.at(Number(member)).plugged_in = false;
}

void Network::Drain(NodeId member) {
  std::unique_lock lock(mutex_);
  Member& drained = members_.at(Number(member));
  drained.receiver = nullptr;
  left_->Wait(lock, [&] { return drained.inside == 0; });
}

void Network::SetWeather(const Weather& weather) {
  const std::lock_guard lock(mutex_);
  weather_ = weather;
}

void Network::SetTopology(Topology topology) {
  const std::lock_guard lock(mutex_);
  TF_CHECK(!packets_ && topology.hosts.size() == members_.size());
  packets_.emplace(std::move(topology), random_(), runtime_.Now());
}

std::uint64_t Network::WireBytesFrom(NodeId member) const {
  const std::lock_guard lock(mutex_);
  return packets_->sent_bytes(member);
}

Time Network::AwakeAt(NodeId member, Time now) {
  const std::lock_guard lock(mutex_);
  return packets_->AwakeAt(member, now);
}

void Network::SetFilter(Filter filter) {
  const std::lock_guard lock(mutex_);
  filter_ = std::move(filter);
}

void Network::Inject(NodeId from, NodeId to, wire::Bytes bytes) {
  const std::lock_guard lock(mutex_);
  Enqueue({from, to, std::move(bytes)});
}

std::uint64_t Network::mishaps() const {
  const std::lock_guard lock(mutex_);
  return mishaps_;
}

std::uint64_t Network::spoiled_shards() const {
  const std::lock_guard lock(mutex_);
  return spoiled_shards_;
}

void Network::Observe(NodeId from, NodeId to, const wire::Message& message, Epoch epoch) {
  observer_(from, to, message, epoch);
  const auto* const shard = std::get_if<wire::Shard>(&message);
  if (shard == nullptr || !genesis_.IsStub(from)) return;
  if (const wire::Bytes bulletin = observed_shards_.Add(from, *shard)->bulletin) {
    observer_(from, to, *wire::Decode(genesis_, *bulletin), epoch);
  }
}

// Null for one that is lost.
wire::Bytes Network::Spoil(const wire::Shard& shard) {
  ++spoiled_shards_;
  const std::uint64_t way = random_() % 3;
  if (way == 0) return nullptr;
  if (way == 1) {
    std::string damaged = *wire::Encode(shard, shard.label.epoch);
    damaged[1 + random_() % (damaged.size() - 1)] ^= 1;
    return std::make_shared<std::string>(std::move(damaged));
  }
  // It is sound in all but the signature.
  wire::Shard forged = CutIntoShards(std::string(shard.label.bytes, 'x'), shard.label,
                                     SigningKey::Insecure("forger"))[shard.index];
  forged.label.stub = shard.label.stub;
  return wire::Encode(forged, shard.label.epoch);
}

void Network::Send(NodeId from, NodeId to, wire::Bytes bytes) {
  TF_CHECK(from != to);
  std::unique_lock lock(mutex_);
  if (!members_.at(Number(from)).plugged_in) return;
  const auto known = std::ranges::find(decoded_, bytes, &Decoded::first);
  const bool is_new = known == decoded_.end();
  const std::shared_ptr<const wire::Message> message =
      is_new ? std::make_shared<wire::Message>(*wire::Decode(genesis_, *bytes)) : known->second;
  const auto* const shard = std::get_if<wire::Shard>(message.get());
  if (is_new && (shard != nullptr || std::holds_alternative<wire::Bulletin>(*message))) {
    decoded_.emplace_front(bytes, message);
    if (decoded_.size() > kRememberedBulletins) decoded_.pop_back();
  }
  lock.unlock();
  if (is_new) Observe(from, to, *message, wire::EpochOf(*bytes));

  lock.lock();
  if (!Passes(from, to, message.get())) return;
  if (shard != nullptr && Happens(weather_.spoiled_shards)) bytes = Spoil(*shard);
  if (bytes == nullptr) return;
  const Parcel parcel{from, to, std::move(bytes)};
  Enqueue(parcel);
  if (Happens(weather_.repeats)) {
    ++mishaps_;
    Enqueue(parcel);
  }
}

Result<std::string> Network::Call(NodeId from, NodeId to, std::string_view request,
                                  Duration timeout) {
  const Time deadline = runtime_.Now() + timeout;
  Result<std::string> reply = Error(Code::kUnavailable, "member {} is down", Number(to));
  const Status silence = Error(Code::kUnavailable, "member {} did not answer", Number(to));
  std::unique_lock lock(mutex_);
  const auto travel = [&](NodeId start, NodeId end, std::string_view bytes) {
    const bool passes = Passes(start, end, nullptr);
    const auto arrival = std::make_shared<Time>(deadline);
    const auto arrived = [arrival](Time time) { *arrival = std::min(*arrival, time); };
    if (passes && packets_) {
      Carry(start, end, Lane::kCalls, std::make_shared<std::string>(bytes), arrived);
    } else if (passes) {
      arrived(runtime_.Now() + DelayOf(start, end));
    }
    const Duration step = std::chrono::milliseconds(packets_ ? 2 : 50);
    // A caller that has crashed must not wait out its timeout, since a dead process does not.
    while (members_[Number(from)].plugged_in && runtime_.Now() < *arrival) {
      const Duration left = *arrival - runtime_.Now();
      lock.unlock();
      runtime_.Sleep(std::min(left, step));
      lock.lock();
    }
    return members_[Number(from)].plugged_in && *arrival < deadline;
  };

  if (!travel(from, to, request)) return silence;
  Visit(lock, to, [&](Receiver& receiver) { reply = receiver.OnCall(from, request); });
  if (!members_[Number(to)].plugged_in) reply = silence;
  if (!travel(to, from, reply.ok() ? *reply : std::string_view())) return silence;
  return reply;
}

void Network::Deliver() {
  std::unique_lock lock(mutex_);
  while (!stopping_) {
    const Time now = runtime_.Now();
    if (packets_) packets_->AdvanceTo(now);
    wakes_at_ = in_flight_.empty() ? Time::max() : in_flight_.begin()->first;
    if (packets_) {
      wakes_at_ = std::min(wakes_at_, std::max(packets_->next_event(), now + kPacketTick));
    }
    if (wakes_at_ == Time::max()) {
      posted_->Block(lock);
    } else if (now < wakes_at_) {
      posted_->BlockUntil(lock, Time(wakes_at_));
    } else {
      const Parcel parcel = std::move(in_flight_.extract(in_flight_.begin()).mapped());
      Visit(lock, parcel.to,
            [&](Receiver& receiver) { receiver.OnMessage(parcel.from, parcel.bytes); });
    }
  }
}

bool Network::Passes(NodeId from, NodeId to, const wire::Message* message) {
  if (filter_ && !filter_(from, to, message)) return false;
  if (!Happens(weather_.loss)) return true;
  ++mishaps_;
  return false;
}

Duration Network::DelayOf(NodeId from, NodeId to) {
  Duration delay = weather_.delay + Duration(random_() % (weather_.jitter.count() + 1));
  if (Number(from) % weather_.sites != Number(to) % weather_.sites) delay += weather_.site_delay;
  return delay;
}

bool Network::IsSending(NodeId from, NodeId to) const {
  const std::lock_guard lock(mutex_);
  const Member& sender = members_.at(Number(from));
  if (packets_) return sender.plugged_in && packets_->IsCarrying(from, to, Lane::kBlocks);
  const auto until = sender.sending_until.find(to);
  return sender.plugged_in && until != sender.sending_until.end() && runtime_.Now() < until->second;
}

void Network::Enqueue(const Parcel& parcel) {
  const bool is_prompt = wire::IsPrompt(*parcel.bytes, genesis_.IsValidator(parcel.to));
  if (packets_) {
    const Lane lane = is_prompt ? Lane::kVotes : Lane::kBlocks;
    return Carry(parcel.from, parcel.to, lane, parcel.bytes, [this, parcel](Time time) {
      if (members_[Number(parcel.from)].plugged_in) in_flight_.emplace(time, parcel);
    });
  }
  Time leaves = runtime_.Now();
  if (const auto uplink = weather_.uplinks.find(parcel.from); uplink != weather_.uplinks.end()) {
    if (!is_prompt) {
      Time& until = members_.at(Number(parcel.from))
                        .sending_until.try_emplace(parcel.to, leaves)
                        .first->second;
      leaves = until =
          std::max(until, leaves) + uplink->second.time_per_byte * wire::PlainSize(*parcel.bytes);
    }
    leaves += uplink->second.delay;
  }
  const auto queued = in_flight_.emplace(leaves + DelayOf(parcel.from, parcel.to), parcel);
  if (queued == in_flight_.begin()) posted_->NotifyOne();
}

void Network::Carry(NodeId from, NodeId to, Lane lane, const wire::Bytes& bytes,
                    PacketModel::Arrived arrived) {
  std::size_t size = bytes->size();
  if (lane != Lane::kVotes && packets_->topology().IsFar(from, to)) {
    if (last_compressed_.first != bytes) last_compressed_ = {bytes, CompressedSize(*bytes)};
    size = last_compressed_.second;
  }
  const Time now = runtime_.Now();
  packets_->Send(from, to, lane, size, now, std::move(arrived));
  if (wakes_at_ > now + kPacketTick) posted_->NotifyOne();
}

void Network::Visit(std::unique_lock<std::mutex>& lock, NodeId member,
                    const std::function<void(Receiver&)>& visit) {
  Member& visited = members_.at(Number(member));
  if (!visited.plugged_in || visited.receiver == nullptr) return;
  Receiver& receiver = *visited.receiver;
  ++visited.inside;
  lock.unlock();
  visit(receiver);
  lock.lock();
  if (--visited.inside == 0) left_->NotifyAll();
}

}  // namespace tallyfold::sim
