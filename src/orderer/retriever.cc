#include "orderer/retriever.h"

#include <algorithm>
#include <iterator>
#include <utility>

namespace tallyfold::orderer {
namespace {

// While a copy is arriving, it asks for another after this many takeover times. Each later wait is
// so much longer than all before it that further copies cannot keep the first from ending.
constexpr int kSecondCopyAfter = 5;
constexpr int kWaitGrowth = 4;

}  // namespace

void Retriever::Seek(const std::vector<Inheritance::Voted>& blocks, Time now) {
  const std::map<Version, Sought> before = std::exchange(sought_, {});
  bool is_resumed = false;
  bool still_lacks = false;
  for (const Inheritance::Voted& voted : blocks) {
    Sought& sought = sought_[voted.block.version];
    const auto known = before.find(voted.block.version);
    if (known != before.end() && known->second.voted.block == voted.block) {
      sought = known->second;
      is_resumed = true;
      still_lacks = still_lacks || sought.block == nullptr;
    }
    sought.voted = voted;
  }
  if (!is_resumed) asked_.clear();
  if (!still_lacks) {
    // No later than the second copy, so that it is asked of the holders that the new term shows.
    avoid_wait_ = kSecondCopyAfter * context_.timing.takeover;
    avoid_at_ = now + avoid_wait_;
  }
  began_ = progressed_at_ = look_at_ = now;
}

void Retriever::Take(const BlockPointer& block, Time now) {
  const auto found = sought_.find(block->version);
  if (found == sought_.end()) return;
  Sought& sought = found->second;
  if (sought.block != nullptr || sought.voted.block != wire::IdOf(*block)) return;
  sought.block = block;
  waiting_since_ = asked_at_ = progressed_at_ = now;
}

void Retriever::OnSupply(const wire::Supply& supply, Time now) {
  for (const BlockPointer& block : supply.blocks) Take(block, now);
}

std::optional<wire::BlockId> Retriever::TakeBlockToAvoid(Time now) {
  if (now < avoid_at_) return std::nullopt;
  const std::size_t spare = context_.genesis.validators.size() - context_.genesis.quorum();
  for (const auto& [version, sought] : sought_) {
    if (sought.block != nullptr || sought.voted.holders.size() > spare) continue;
    avoid_wait_ *= kWaitGrowth;
    avoid_at_ = now + avoid_wait_;
    return sought.voted.block;
  }
  return std::nullopt;
}

void Retriever::Drive(Time now) {
  const auto is_lacking = [](const auto& entry) { return entry.second.block == nullptr; };
  const auto oldest = std::ranges::find_if(sought_, is_lacking);
  if (oldest == sought_.end()) return;
  const bool is_new = !oldest->second.is_asked_for;
  if (!is_new && !IsOverdue(now)) return;

  // A supply starts from the newest block and may be cut short, so the oldest is asked for as well.
  Sought& newest = std::find_if(sought_.rbegin(), sought_.rend(), is_lacking)->second;
  Ask(oldest->second, Previous(oldest->first));
  if (&newest != &oldest->second && !(is_new && newest.is_asked_for)) Ask(newest, oldest->first);
  if (is_new) waiting_since_ = now;
  asked_at_ = now;
  look_at_ = now + context_.timing.heartbeat;
}

bool Retriever::IsOverdue(Time now) {
  if (now < look_at_) return false;
  const Timing& timing = context_.timing;
  look_at_ = now + timing.heartbeat;
  // What has only just arrived may still be waiting for this loop.
  const bool was_arriving = !std::exchange(sending_, {}).empty();
  for (const NodeId holder : asked_) {
    if (context_.messenger.transport().IsArriving(context_.view->LinkOf(holder)))
      sending_.insert(holder);
  }
  if (!was_arriving && sending_.empty()) return now >= asked_at_ + 2 * (asked_at_ - progressed_at_);
  progressed_at_ = now;
  return now >= asked_at_ + std::max(kSecondCopyAfter * timing.takeover,
                                     kWaitGrowth * (asked_at_ - waiting_since_));
}

void Retriever::ForgetThrough(Version certified) {
  sought_.erase(sought_.begin(), sought_.upper_bound(certified));
}

BlockPointer Retriever::Find(Version version) const {
  const auto found = sought_.find(version);
  return found == sought_.end() ? nullptr : found->second.block;
}

Duration Retriever::OverdueFor(Time now) const {
  return std::max(Duration{}, now - began_ - kSecondCopyAfter * context_.timing.takeover);
}

void Retriever::Ask(Sought& sought, Version above) {
  const Inheritance::Voted& voted = sought.voted;
  std::vector<NodeId> idle;
  std::ranges::copy_if(voted.holders, std::back_inserter(idle),
                       [this](NodeId holder) { return !sending_.contains(holder); });
  const bool tries_near = !sought.is_asked_for && sending_.empty() && !voted.near_holders.empty();
  if (tries_near) idle = voted.near_holders;
  const std::vector<NodeId>& choice = idle.empty() ? voted.holders : idle;
  const NodeId holder = choice[context_.runtime.Random() % choice.size()];
  context_.messenger.Send(holder, wire::Want{voted.block, above});
  asked_.insert(holder);
  sought.is_asked_for = true;
}

}  // namespace tallyfold::orderer
