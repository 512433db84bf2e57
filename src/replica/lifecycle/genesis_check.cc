#include "replica/lifecycle/genesis_check.h"

#include <algorithm>
#include <utility>

#include "base/text.h"

namespace tallyfold::replica {

void GenesisCheck::Drive(Time now, const std::optional<Hash>& opening) {
  if (opening != opening_) {
    opening_ = opening;
    same_opening_ = false;
    rounds_ = 0;
    ask_at_ = Time::min();
  }
  while (!passed()) {
    const Tally tally = Count();
    if (tally.agreeing >= context_.genesis.quorum()) {
      (same_ledger_ ? same_opening_ : same_ledger_) = true;
      continue;
    }
    Explain(tally);
    if (now < ask_at_) return;
    // A question also shows this node's root, so the first goes to those that agree as well.
    std::vector<NodeId> asked = tally.unheard;
    asked.insert(asked.end(), tally.differing.begin(), tally.differing.end());
    if (rounds_ == 0) asked = census_.Members();
    for (const NodeId member : asked) census_.Ask(member);
    ask_at_ = now + std::min(context_.timing.Backoff(2 + rounds_++), context_.timing.takeover / 2);
    return;
  }
}

GenesisCheck::Tally GenesisCheck::Count() const {
  Tally tally{.agreeing = context_.is_validator() ? 1U : 0U};
  for (std::size_t i = 0; i < context_.genesis.validators.size(); ++i) {
    const NodeId validator = Genesis::Validator(i);
    if (validator == context_.self()) continue;
    const auto found = census_.origins().find(validator);
    if (found == census_.origins().end() || (same_ledger_ && !found->second.opening)) {
      tally.unheard.push_back(validator);
    } else if (found->second.same_ledger && (!same_ledger_ || found->second.opening == opening_)) {
      ++tally.agreeing;
    } else {
      tally.differing.push_back(validator);
    }
  }
  return tally;
}

void GenesisCheck::Explain(const Tally& tally) {
  const std::size_t quorum = context_.genesis.quorum();
  obstacle_ = fmt::format("heard {} validators{}, and needs {}", tally.agreeing,
                          same_ledger_ ? " with its version 0" : "", quorum);
  if (tally.differing.empty()) return;

  obstacle_ += fmt::format(". {} others, such as {}, have ", tally.differing.size(),
                           context_.genesis.Describe(tally.differing.front()));
  obstacle_ += same_ledger_
                   ? "a genesis with another opening state. Give every member the same genesis "
                     "file, and resync those that had another"
                   : fmt::format(
                         "a genesis of another ledger than {}, or with other validators. "
                         "Give every member the same genesis file",
                         Quote(context_.genesis.ledger_id));
  if (tally.agreeing + tally.unheard.size() < quorum && !std::exchange(warned_, true)) {
    context_.Log(Severity::kError, "its genesis is not the network's: it {}", obstacle_);
  }
}

}  // namespace tallyfold::replica
