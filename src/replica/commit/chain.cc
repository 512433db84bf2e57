#include "replica/commit/chain.h"

#include <algorithm>
#include <set>
#include <utility>
#include <vector>

#include "protocol/window.h"

namespace tallyfold::replica {
namespace {

constexpr std::size_t kMostLinks = 4 * kWindowVersions;
constexpr std::size_t kMostStrays = 8 * kWindowVersions;
// Beside the largest stray. All that a stub may have outstanding must fit.
constexpr std::size_t kStrayBytes = 2 * kWindowBytes;

std::size_t SizeOf(const Chain::Link& link) { return BlockBytes(*link.block); }

}  // namespace

bool Chain::full() const { return links_.size() >= kMostLinks || link_bytes_ >= limit_bytes_; }

const Chain::Link* Chain::At(Version version) const {
  if (version > base_.version) {
    const std::uint64_t index = Number(version) - Number(base_.version) - 1;
    return index < links_.size() ? &links_[index] : nullptr;
  }
  const std::uint64_t age = Number(base_.version) - Number(version);
  return age < recent_.size() ? &recent_[recent_.size() - 1 - age] : nullptr;
}

Chain::Link* Chain::At(Version version) {
  return const_cast<Link*>(std::as_const(*this).At(version));
}

BlockPointer Chain::Find(const BlockId& id) const {
  if (HashAt(id.version) == id.hash && At(id.version) != nullptr) return At(id.version)->block;
  const auto stray = strays_.find(id);
  return stray == strays_.end() ? nullptr : stray->second.block;
}

void Chain::AddStray(BlockPointer block, Time arrived) {
  last_arrival_ = wire::IdOf(*block);
  Keep(std::move(block), arrived);
  EvictStrays();
}

Chain::Reached Chain::Follow(const BlockId& target, Authority authority, bool past_limit) {
  (authority == Authority::kStub ? stubs_target_ : certified_target_) = target;
  const Version settled = authority == Authority::kStub ? certified_ : base_.version;
  std::vector<BlockId> path;  // Newest first.
  BlockId joint = target;
  while (HashAt(joint.version) != joint.hash) {
    if (joint.version <= settled) return {.contradicts = HashAt(joint.version).has_value()};
    const auto stray = strays_.find(joint);
    if (stray == strays_.end()) return {.missing = joint};
    path.push_back(joint);
    joint = wire::ParentOf(*stray->second.block);
  }

  Reached reached{.through = joint.version, .kept = joint.version};
  if (!path.empty()) {
    reached.replaced = Number(tip().version) - Number(joint.version);
    DropLinksAbove(joint.version);
  }
  for (; !path.empty() && (past_limit || !full()); path.pop_back()) {
    links_.push_back(std::move(strays_.extract(path.back()).mapped()));
    stray_bytes_ -= SizeOf(links_.back());
    link_bytes_ += SizeOf(links_.back());
    reached.through = path.back().version;
  }
  if (authority == Authority::kCertificate) certified_ = std::max(certified_, *reached.through);
  return reached;
}

Chain::Reached Chain::Extend(BlockPointer block) {
  const BlockId id = wire::IdOf(*block);
  const bool is_large = BlockBytes(*block) > kStrayBytes;
  Keep(std::move(block), std::nullopt);
  const Reached reached = Follow(id, Authority::kCertificate, /*past_limit=*/true);
  // Its commit needs their memory. One that is still wanted afterwards is fetched again.
  for (auto stray = strays_.begin(); is_large && stray != strays_.end();) {
    const std::size_t bytes = SizeOf(stray->second);
    stray_bytes_ -= bytes > kStrayBytes ? bytes : 0;
    stray = bytes > kStrayBytes ? strays_.erase(stray) : std::next(stray);
  }
  return reached;
}

void Chain::Rebase(const BlockId& base) {
  if (base.version >= base_.version && HashAt(base.version) == base.hash) {
    for (; base_.version < base.version; base_.version = Next(base_.version)) {
      link_bytes_ -= SizeOf(links_.front());
      recent_bytes_ += SizeOf(links_.front());
      recent_.push_back(std::move(links_.front()));
      links_.pop_front();
    }
  } else {
    DropLinksAbove(base_.version);
    recent_.clear();
    recent_bytes_ = 0;
    certified_ = base.version;
  }
  base_ = base;
  certified_ = std::max(certified_, base.version);

  while (recent_.size() > kWindowVersions || recent_bytes_ > limit_bytes_) {
    recent_bytes_ -= SizeOf(recent_.front());
    recent_.pop_front();
  }
  EvictStrays();
}

void Chain::ForgetExecution() {
  for (Link& link : links_) link.header.reset();
}

std::optional<Hash> Chain::HashAt(Version version) const {
  if (version == base_.version) return base_.hash;
  const Link* const link = At(version);
  return link == nullptr ? std::nullopt : std::optional(link->block->hash);
}

void Chain::Keep(BlockPointer block, std::optional<Time> arrived) {
  const BlockId id = wire::IdOf(*block);
  if (id.version <= base_.version || Find(id) != nullptr) return;
  stray_bytes_ += BlockBytes(*block);
  strays_.emplace(id, Link{std::move(block), arrived});
}

void Chain::DropLinksAbove(Version version) {
  for (; tip().version > version; links_.pop_back()) {
    const Link& link = links_.back();
    link_bytes_ -= SizeOf(link);
    stray_bytes_ += SizeOf(link);
    strays_.emplace(wire::IdOf(*link.block), Link{link.block, link.arrived});
  }
  certified_ = std::min(certified_, version);
}

// Those that lead to no target go first, such as the blocks of ended terms. A block that is ordered
// and not yet certified is in nobody's history, so it must be able to stay. Of the rest the oldest
// go first, since those are the ones that peers' history can replace.
void Chain::EvictStrays() {
  const auto evict = [this](auto stray) {
    stray_bytes_ -= SizeOf(stray->second);
    return strays_.erase(stray);
  };
  while (!strays_.empty() && strays_.begin()->first.version <= base_.version) {
    evict(strays_.begin());
  }
  const std::size_t most_bytes = std::max(kStrayBytes, limit_bytes_);
  if (stray_bytes_ <= most_bytes && strays_.size() <= kMostStrays) return;

  std::size_t largest = 0;
  for (const auto& [id, stray] : strays_) largest = std::max(largest, SizeOf(stray));
  const auto overflows = [&] {
    return strays_.size() > kMostStrays || stray_bytes_ > most_bytes + largest;
  };
  std::set<BlockId> needed;
  for (const BlockId& target : {stubs_target_, certified_target_, last_arrival_}) {
    auto stray = strays_.find(target);
    while (stray != strays_.end() && needed.insert(stray->first).second) {
      stray = strays_.find(wire::ParentOf(*stray->second.block));
    }
  }
  for (auto stray = strays_.begin(); stray != strays_.end() && overflows();) {
    stray = needed.contains(stray->first) ? std::next(stray) : evict(stray);
  }
  while (overflows()) evict(strays_.begin());
}

}  // namespace tallyfold::replica
