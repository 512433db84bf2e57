#include "replica/voting/adoption.h"

#include <utility>

namespace tallyfold::replica {
namespace {

// In takeover times.
constexpr int kPatience = 4;

}  // namespace

Adoption::Adoption(Context& context, const Committer& committer, const Voter& voter,
                   std::map<Version, LatestVote> wanted)
    : context_(context),
      committer_(committer),
      voter_(voter),
      wanted_(std::move(wanted)),
      progressed_at_(context.runtime.Now()) {}

void Adoption::OnSupply(const wire::Supply& supply) {
  for (const BlockPointer& block : supply.blocks) Take(block);
}

void Adoption::Drive(Time now) {
  const Version committed = committer_.chain().base().version;
  wanted_.erase(wanted_.begin(), wanted_.upper_bound(committed));
  for (auto next = wanted_.begin(); next != wanted_.end();) {
    const wire::BlockId id = (next++)->second.vote.block;
    const BlockPointer logged = voter_.Find(id);
    if (const BlockPointer block = logged ? logged : committer_.chain().Find(id)) Take(block);
  }
  if (wanted_.empty() || now < want_at_) return;

  const auto& [vote, holders, is_open] = wanted_.rbegin()->second;
  const NodeId holder = holders[context_.runtime.Random() % holders.size()];
  context_.messenger.Send(holder, wire::Want{vote.block, Previous(wanted_.begin()->first)});
  want_at_ = now + context_.timing.Backoff(++attempts_);
}

bool Adoption::IsStuck(Time now) const {
  return !wanted_.empty() && now > progressed_at_ + kPatience * context_.timing.takeover;
}

void Adoption::Take(const BlockPointer& block) {
  const auto wanted = wanted_.find(block->version);
  if (wanted == wanted_.end() || wanted->second.vote.block.hash != block->hash) return;
  blocks_[block->version] = {wanted->second.vote.term, block};
  wanted_.erase(wanted);
  attempts_ = 0;
  want_at_ = progressed_at_ = context_.runtime.Now();
}

}  // namespace tallyfold::replica
