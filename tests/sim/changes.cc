#include "sim/changes.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace tallyfold::sim {

void RunWithNewcomers(std::size_t newcomers, const std::function<void(Scenario&)>& body,
                      std::uint64_t seed) {
  Scenario::Run({.seed = seed, .stubs = 2, .followers = newcomers, .members_change = true}, body);
}

Version Change(Scenario& s, NodeId at, const std::vector<NodeId>& validators) {
  const Submission change = s.ChangeTo(validators);
  const Result<Acknowledgement> answer = s.replica(at)->Submit(change, kPatience);
  EXPECT_OK(answer);
  if (!answer.ok()) return {};
  s.oracle().CheckAcknowledged(change, *answer);
  EXPECT_EQ(answer->version, s.chain().floor());
  return answer->version;
}

void AwaitHealed(Scenario& s, const std::vector<NodeId>& validators, Epoch epoch) {
  s.Await([&] {
    return std::ranges::all_of(validators, [&](NodeId validator) {
      const ReplicaStatus status = s.StatusOf(validator);
      return status.epoch == epoch && status.healed && status.state == ReplicaState::kServing;
    });
  });
}

Header CloseOnly(Scenario& s, const std::vector<NodeId>& closers,
                 const std::vector<NodeId>& validators) {
  const Submission change = s.ChangeTo(validators);
  s.network().SetFilter(
      [closers, at = Version{UINT64_MAX}](NodeId, NodeId to, const wire::Message* message) mutable {
        const auto* const bulletin = std::get_if<wire::Bulletin>(message);
        if (bulletin != nullptr && bulletin->block && IsLoneChange(bulletin->block->transactions))
          at = bulletin->head.version;
        if (Is<wire::Closing>(message)) return false;
        if (std::ranges::count(closers, to) > 0) return true;
        return bulletin != nullptr ? bulletin->certified < at
                                   : message != nullptr && !Is<wire::Supply>(message);
      });
  s.replica(closers.front())->Submit(change, kPatience, [](const auto&) {});
  for (const NodeId closer : closers)
    s.Await([&] { return s.StatusOf(closer).closed.has_value(); });
  return s.StatusOf(closers.front()).committed.value_or(Header{});
}

}  // namespace tallyfold::sim
