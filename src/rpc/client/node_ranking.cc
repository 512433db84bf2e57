#include "rpc/client/node_ranking.h"

#include <algorithm>
#include <numeric>

namespace tallyfold {
namespace {

constexpr std::chrono::seconds kSlowFor{30};
// Asking a near node in vain costs next to nothing, and a far one needs a handshake.
constexpr std::chrono::seconds kOwnFailedFor{1};

}  // namespace

void NodeRanking::NoteSlow(const Endpoint& node, Clock::time_point now) {
  Shun(node, now + kSlowFor);
}

void NodeRanking::NoteFailed(const Endpoint& node, Clock::time_point now) {
  if (!own_.contains(node.name)) return NoteSlow(node, now);
  Shun(node, now + kOwnFailedFor);
  const std::lock_guard lock(mutex_);
  failed_[node.address] = now;
}

bool NodeRanking::HasFailedSince(const Endpoint& node, Clock::time_point time) {
  const std::lock_guard lock(mutex_);
  const auto last = failed_.find(node.address);
  return last != failed_.end() && last->second > time;
}

void NodeRanking::Shun(const Endpoint& node, Clock::time_point until) {
  const std::lock_guard lock(mutex_);
  slow_until_[node.address] = until;
  answered_.erase(node.address);
}

void NodeRanking::NoteAnswered(const Endpoint& node, Clock::time_point asked_at) {
  const std::lock_guard lock(mutex_);
  slow_until_.erase(node.address);
  Clock::time_point& newest = answered_[node.address];
  newest = std::max(newest, asked_at);
}

bool NodeRanking::HasAnsweredSince(const Endpoint& node, Clock::time_point time) {
  const std::lock_guard lock(mutex_);
  const auto newest = answered_.find(node.address);
  return newest != answered_.end() && newest->second > time;
}

std::vector<std::size_t> NodeRanking::Order(std::span<const Endpoint> nodes, std::size_t current,
                                            Clock::time_point now) {
  std::vector<std::size_t> order(nodes.size());
  std::iota(order.begin(), order.end(), 0);
  std::swap(order.front(), order[current]);
  std::vector<Clock::time_point> usable_at(nodes.size(), now);
  {
    const std::lock_guard lock(mutex_);
    std::shuffle(order.begin() + 1, order.end(), random_);
    std::erase_if(slow_until_, [&](const auto& entry) { return entry.second <= now; });
    for (std::size_t node = 0; node < nodes.size(); ++node) {
      const auto slow = slow_until_.find(nodes[node].address);
      if (slow != slow_until_.end()) usable_at[node] = slow->second;
    }
  }
  std::ranges::stable_partition(order,
                                [&](std::size_t node) { return own_.contains(nodes[node].name); });
  std::ranges::stable_sort(order, {}, [&](std::size_t node) { return usable_at[node]; });
  return order;
}

}  // namespace tallyfold
