#include "replica/context.h"

#include <tuple>

namespace tallyfold::replica {

std::shared_ptr<const EpochView> Context::SharedView() const {
  const std::lock_guard lock(mutex_);
  return shared_view_;
}

void Context::Enter() {
  const std::shared_ptr<const EpochView> earlier =
      std::exchange(view, std::make_shared<EpochView>(options.genesis, options.epochs, options.self,
                                                      handovers.chain()));
  genesis = view->genesis();
  messenger.Enter(view);
  view->Renumber(*earlier, peers);
  keepers.clear();
  judged_block_ = {};
  const std::lock_guard lock(mutex_);
  shared_view_ = view;
}

std::optional<MemberRecord> Context::ChangeIn(const Block& block) {
  if (!IsLoneChange(block.transactions)) return std::nullopt;
  if (std::exchange(judged_block_, block.hash) != block.hash) {
    judged_change_ = ValidChangeIn(view->chain().newest(), block.transactions);
  }
  return judged_change_;
}

void Context::SendToOtherValidators(const EpochView& in, const wire::Bytes& bytes) {
  // Each begins with its successor, so that nobody is last in every queue.
  const std::size_t validators = in.genesis().validators.size();
  for (std::size_t step = 1; step < validators; ++step) {
    messenger.SendOnLink(in.LinkOf(Genesis::Validator((Number(in.self()) + step) % validators)),
                         bytes);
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
    if (node != self() && !peers.contains(node)) {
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
  for (const auto& entry : ranked) sources.push_back(view->LinkOf(std::get<NodeId>(entry)));
  return sources;
}

std::optional<NodeId> Context::RandomValidator() {
  const std::size_t others = genesis.validators.size() - (is_validator() ? 1 : 0);
  if (others == 0) return std::nullopt;
  const std::size_t index = runtime.Random() % others;
  return Genesis::Validator(index < Number(self()) ? index : index + 1);
}

}  // namespace tallyfold::replica
