#include "replica/context.h"

#include <tuple>

namespace tallyfold::replica {

void Context::SendToOtherValidators(const wire::Bytes& bytes) {
  // Each begins with its successor, so that nobody is last in every queue.
  const std::size_t validators = genesis.validators.size();
  for (std::size_t step = 1; step < validators; ++step) {
    messenger.Send(Genesis::Validator((Number(options.self) + step) % validators), bytes);
  }
}

std::vector<NodeId> Context::LikelySources() {
  const Time lately = runtime.Now() - 2 * timing.takeover;
  std::vector<std::tuple<bool, std::uint64_t, NodeId>> ranked;
  for (const auto& [node, peer] : peers) {
    if (genesis.IsStub(node) || !genesis.IsListed(node)) continue;
    ranked.emplace_back(peer.heard < lately, runtime.Random(), node);
  }
  for (std::size_t i = 0; i < genesis.validators.size(); ++i) {
    const NodeId node = Genesis::Validator(i);
    if (node != options.self && !peers.contains(node)) {
      ranked.emplace_back(true, runtime.Random(), node);
    }
  }
  for (const NodeId node : keepers) {
    if (genesis.IsFollower(node) && !peers.contains(node)) {
      ranked.emplace_back(true, runtime.Random(), node);
    }
  }
  // The only validator has nobody else to ask, and its followers may not have spoken yet.
  if (ranked.empty() && is_validator()) {
    for (const NodeId follower : genesis.ListedFollowers()) {
      ranked.emplace_back(true, runtime.Random(), follower);
    }
  }
  std::ranges::sort(ranked);

  std::vector<NodeId> sources;
  sources.reserve(ranked.size());
  for (const auto& entry : ranked) sources.push_back(std::get<NodeId>(entry));
  return sources;
}

std::optional<NodeId> Context::RandomValidator() {
  const std::size_t others = genesis.validators.size() - (is_validator() ? 1 : 0);
  if (others == 0) return std::nullopt;
  const std::size_t index = runtime.Random() % others;
  return Genesis::Validator(index < Number(options.self) ? index : index + 1);
}

}  // namespace tallyfold::replica
