#include "rpc/client/node_ranking.h"

#include <algorithm>
#include <numeric>

namespace tallyfold {
namespace {

constexpr std::chrono::seconds kSlowFor{30};

}  // namespace

void NodeRanking::NoteSlow(const Endpoint& node, Clock::time_point now) {
  const std::lock_guard lock(mutex_);
  slow_until_[node.address] = now + kSlowFor;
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
