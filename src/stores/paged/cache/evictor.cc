#include "stores/paged/cache/evictor.h"

#include <algorithm>
#include <cmath>
#include <limits>

namespace tallyfold::paged {
namespace {

// The newest visitors may take the first part of the cache, since a client often reads a key just
// after changing it. Beyond the second, the oldest become residents unjudged.
constexpr std::size_t kCachePerSparedByte = 64;
constexpr std::size_t kCachePerVisitingByte = 8;

constexpr std::size_t kVisitorsPerRound = 48;
// A sweep comes this often even if the visitors free enough, so that the price can fall.
constexpr std::size_t kRoundsPerSweep = 16;
constexpr std::size_t kSampledBuckets = 128;
constexpr std::size_t kMostSweptNodes = 16384;
constexpr std::size_t kSampledPerThinnedByte = 12;
constexpr std::size_t kWeighedAhead = 2;
// The weight of each sweep in the price.
constexpr float kSweepWeight = 0.25F;

}  // namespace

void Evictor::ForgetEndedPins() {
  for (; !pins_.empty() && pins_.front().expired(); ++ended_pins_) pins_.pop_front();
}

CachePin Evictor::NewPin() {
  ForgetEndedPins();
  CachePin pin = std::make_shared<const Ticket>(ended_pins_ + pins_.size());
  pins_.push_back(pin);
  return pin;
}

void Evictor::Pin(const Node& node, const CachePin& pin) {
  Ticket& ticket = cache_.StandingOf(node).ticket;
  if (IndexOf(ticket) >= pins_.size() || IndexOf(ticket) < IndexOf(*pin)) ticket = *pin;
}

void Evictor::AddVisitor(NodeId id, std::size_t limit_bytes) {
  Standing& standing = cache_.StandingOf(nodes_[id]);
  if (standing.visiting) return;
  standing.visiting = true;
  const std::uint32_t bytes = cache_.BytesOf(nodes_[id]);
  visitors_.push_back({id, bytes, ended_pins_ + pins_.size()});
  visitor_bytes_ += bytes;
  for (; visitor_bytes_ > limit_bytes / kCachePerVisitingByte; visitors_.pop_front()) {
    visitor_bytes_ -= visitors_.front().bytes;
    const Node& oldest = nodes_[visitors_.front().id];
    if (oldest.has_cells) cache_.StandingOf(oldest).visiting = false;
  }
}

void Evictor::ForgetDroppedNodes() {
  std::erase_if(visitors_, [&](const Visitor& visitor) { return visitor.id >= nodes_.size(); });
  visitor_bytes_ = 0;
  for (const Visitor& visitor : visitors_) visitor_bytes_ += visitor.bytes;
}

bool Evictor::CanThin(const Node& node) {
  return IndexOf(cache_.StandingOf(node).ticket) >= pins_.size() &&
         (cache_.Find(node)->whole == 0 || !nodes_.IsDirty(node));
}

float Evictor::WorthOfChosen(std::size_t index) {
  const std::size_t end = std::min(index + kWeighedAhead + 1, chosen_.size());
  for (std::size_t later = index == 0 ? 0 : index + kWeighedAhead; later < end; ++later) {
    cache_.PrefetchAll(nodes_[chosen_[later]]);
  }
  const Node& node = nodes_[chosen_[index]];
  return thinner_.WorthOf(*cache_.Find(node), cache_.StandingOf(node).reads);
}

bool Evictor::JudgeVisitors(std::size_t spared_bytes, float price) {
  chosen_.clear();
  for (; visitor_bytes_ > spared_bytes && visitors_.front().pins_before <= ended_pins_ &&
         chosen_.size() < kVisitorsPerRound;
       visitors_.pop_front()) {
    visitor_bytes_ -= visitors_.front().bytes;
    chosen_.push_back(visitors_.front().id);
    PrefetchLine(&nodes_[chosen_.back()]);
  }
  if (chosen_.empty()) return false;
  std::erase_if(chosen_, [&](NodeId id) { return !nodes_[id].has_cells; });
  for (const NodeId id : chosen_) cache_.Prefetch(nodes_[id]);
  std::erase_if(chosen_, [&](NodeId id) {
    const Node& node = nodes_[id];
    Standing& standing = cache_.StandingOf(node);
    // A bucket that left the cache and came back is in the queue twice.
    if (!standing.visiting) return true;
    standing.visiting = false;
    return !CanThin(node);
  });
  std::size_t cold_count = 0;
  for (std::size_t i = 0; i < chosen_.size(); ++i) {
    if (WorthOfChosen(i) <= price) chosen_[cold_count++] = chosen_[i];
  }
  chosen_.resize(cold_count);
  thinner_.Thin(chosen_, price, nodes_, cache_);
  return true;
}

bool Evictor::Sweep(std::size_t limit_bytes) {
  rounds_until_sweep_ = kRoundsPerSweep;
  std::vector<std::pair<float, NodeId>> by_worth;
  by_worth.reserve(2 * kSampledBuckets);
  std::size_t sampled_bytes = 0;
  for (std::size_t left = std::min(kMostSweptNodes, nodes_.size());
       left > 0 && by_worth.size() < kSampledBuckets / 2;) {
    for (chosen_.clear(); left > 0 && chosen_.size() < kSampledBuckets; --left) {
      if (++next_to_sweep_ >= nodes_.size()) next_to_sweep_ = 0;
      if (!nodes_[next_to_sweep_].has_cells) continue;
      cache_.Prefetch(nodes_[next_to_sweep_]);
      chosen_.push_back(next_to_sweep_);
    }
    std::erase_if(chosen_, [&](NodeId id) {
      return cache_.StandingOf(nodes_[id]).visiting || !CanThin(nodes_[id]);
    });
    for (std::size_t i = 0; i < chosen_.size(); ++i) {
      const Node& node = nodes_[chosen_[i]];
      by_worth.emplace_back(WorthOfChosen(i), chosen_[i]);
      cache_.StandingOf(node).reads /= 2;
      sampled_bytes += cache_.BytesOf(node);
    }
  }
  if (by_worth.empty()) return false;

  // A cache that is far over its limit gives up nearly as large a part of the sample.
  const std::size_t cached_per_excess_byte =
      cache_.memory_bytes() / (cache_.memory_bytes() - limit_bytes);
  const std::size_t wanted_bytes =
      sampled_bytes / std::min(kSampledPerThinnedByte, cached_per_excess_byte + 1);
  std::ranges::make_heap(by_worth, std::greater());
  chosen_.clear();
  float price = 0;
  for (std::size_t bytes = 0; bytes < wanted_bytes; by_worth.pop_back()) {
    std::ranges::pop_heap(by_worth, std::greater());
    price = by_worth.back().first;
    chosen_.push_back(by_worth.back().second);
    bytes += cache_.BytesOf(nodes_[chosen_.back()]);
  }
  thinner_.Thin(chosen_, price, nodes_, cache_);
  price_ = std::lerp(price_, price, kSweepWeight);
  return true;
}

bool Evictor::ThinSome(std::size_t limit_bytes, std::uint64_t position) {
  if (cache_.memory_bytes() <= limit_bytes) return false;
  has_thinned_ = true;
  ForgetEndedPins();
  thinner_.SetPosition(position);
  const std::size_t spared_bytes = limit_bytes / kCachePerSparedByte;
  if (rounds_until_sweep_ > 0 && JudgeVisitors(spared_bytes, price_)) {
    --rounds_until_sweep_;
    return true;
  }
  return Sweep(limit_bytes) || JudgeVisitors(0, price_);
}

}  // namespace tallyfold::paged
