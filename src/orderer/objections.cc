#include "orderer/objections.h"

#include "protocol/block_check.h"

namespace tallyfold::orderer {

std::optional<wire::Objection> Objections::Note(NodeId from, const wire::Objection& objection,
                                                Time now) {
  if (!context_.genesis.IsValidator(from) || objection.term < context_.status.term)
    return std::nullopt;
  const Duration takeover = context_.timing.takeover;
  std::erase_if(standing_, [&](const auto& entry) {
    const wire::Objection& known = entry.second.objection;
    const bool is_replaced =
        entry.first == from && (known.term != objection.term || known.block != objection.block);
    return is_replaced || now > entry.second.heard_at + takeover;
  });
  standing_.try_emplace(from, objection, now).first->second.heard_at = now;

  std::size_t count = 0;
  wire::Objection lowest = objection;
  for (const auto& [validator, one] : standing_) {
    if (one.objection.term != objection.term || one.heard_at < one.since + takeover) continue;
    ++count;
    if (one.objection.block < lowest.block) lowest = one.objection;
  }
  if (count < BlockingCount(context_.genesis)) return std::nullopt;
  Forget();
  return lowest;
}

}  // namespace tallyfold::orderer
