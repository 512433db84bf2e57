#include "stores/paged/tree/revision.h"

#include <algorithm>
#include <bit>

namespace tallyfold::paged {
namespace {

// Goes down the touched part of the tree a level at a time, and hashes it on the way back up.
class Planner {
 public:
  Planner(const Nodes& nodes, std::span<const Target> targets, Revision& revision)
      : nodes_(nodes), targets_(targets), revision_(revision), edits_(revision.edits) {}

  void Run(bool lists_tiers) {
    edits_.resize(CountEdits());
    siblings_.resize(edits_.size());
    walkers_.resize(targets_.size());
    for (std::size_t i = 0; i < walkers_.size(); ++i) walkers_[i].target = i;
    level_ends_.reserve(kMaxBucketDepth);
    level_ends_ = {0, 1};
    for (std::size_t depth = kShardBits; !walkers_.empty(); ++depth) {
      if (lists_tiers && IsTier(Place::Of(0, depth))) ListTiers(depth);
      StepDown(depth);
    }
    PlanSiblings();
    plan_.Run();
    jobs_.resize(targets_.size());
    for (std::size_t level = level_ends_.size() - 1; level > 0; --level) {
      HashLevel(level_ends_[level - 1], level_ends_[level]);
    }
  }

 private:
  // A bucket that lies at or below the level in hand, and the edit there that leads to it.
  struct Walker {
    std::uint32_t target = 0;
    std::uint32_t edit = 0;
  };

  std::size_t CountEdits() const {
    std::size_t count = 1 + targets_[0].place.depth - kShardBits;
    for (std::size_t i = 1; i < targets_.size(); ++i) {
      const Place& place = targets_[i].place;
      count += place.depth - std::countl_zero(place.bits ^ targets_[i - 1].place.bits);
    }
    return count;
  }

  // A frame lists them from left to right, each before those below it.
  void ListTiers(std::size_t depth) {
    std::vector<Revision::Tier>& tiers = revision_.tiers;
    const std::ptrdiff_t above = std::ssize(tiers);
    tiers.reserve(2 * targets_.size());
    for (const Walker& walker : walkers_) {
      const Place& place = targets_[walker.target].place;
      const NodeId id = edits_[walker.edit].node;
      if (place.depth == depth || (!tiers.empty() && tiers.back().node == id)) continue;
      tiers.emplace_back(Place::Of(place.bits, depth), id);
      nodes_.PrefetchDetail(nodes_[id]);
    }
    std::ranges::inplace_merge(tiers, tiers.begin() + above, {},
                               [](const Revision::Tier& tier) { return tier.place.bits; });
  }

  void StepDown(std::size_t depth) {
    std::size_t count = level_ends_.back();
    std::size_t kept = 0;
    NodeId last_child = kRootNode;
    for (const Walker walker : walkers_) {
      const Place& place = targets_[walker.target].place;
      Edit& edit = edits_[walker.edit];
      if (place.depth == depth) {
        edit.subtree = revision_.rewritten.buckets[walker.target].root;
        continue;
      }
      const bool right = Place::Of(0, depth).GoesRight(place.bits);
      const NodeId child = nodes_[edit.node].child(right);
      PrefetchLine(&nodes_[child]);
      count += std::exchange(last_child, child) != child ? 1 : 0;
      edits_[count - 1].node = child;
      edit.children[right ? 1 : 0] = count - 1;
      walkers_[kept].target = walker.target;
      walkers_[kept++].edit = count - 1;
    }
    walkers_.resize(kept);
    level_ends_.push_back(count);
  }

  void PlanSiblings() {
    for (std::size_t i = 0; i < edits_.size(); ++i) {
      Edit& edit = edits_[i];
      const Node& node = nodes_[edit.node];
      if (!node.inner) continue;
      edit.kind = node.hashed() ? Edit::Kind::kHashed : Edit::Kind::kUnhashed;
      const bool right = edit.children[1] == Edit::kUntouched;
      if (right || edit.children[0] == Edit::kUntouched) {
        siblings_[i] = nodes_.PlanSubtree(nodes_[node.child(right)], plan_);
      }
    }
    for (const Revision::Tier& tier : revision_.tiers) {
      PrefetchLine(&nodes_.ChainOf(nodes_[tier.node]));
    }
  }

  void HashLevel(std::size_t begin, std::size_t end) {
    std::size_t job_count = 0;
    for (std::size_t i = begin; i < end; ++i) {
      Edit& edit = edits_[i];
      if (edit.kind == Edit::Kind::kBucket) continue;
      // Indexing has no branch to mispredict.
      const auto child = [&](std::uint32_t index) {
        const Subtree& edited = edits_[index].subtree;
        const std::array both{HashPlan::Known(edited.hash, edited.shape), siblings_[i]};
        return both[index == Edit::kUntouched ? 1 : 0];
      };
      const HashPlan::Future left = child(edit.children[0]);
      const HashPlan::Future right = child(edit.children[1]);
      if (JoinIsInner(left.shape(), right.shape())) {
        edit.subtree.shape = Subtree::Shape::kInner;
        jobs_[job_count++] = {left.hash, right.hash, &edit.subtree.hash};
      } else {
        edit.subtree = Join(left.Get(), right.Get());
      }
    }
    Sha256Nodes(kInnerTag, std::span(jobs_).first(job_count));
  }

  const Nodes& nodes_;
  const std::span<const Target> targets_;
  Revision& revision_;
  std::vector<Edit>& edits_;
  std::vector<Walker> walkers_;
  std::vector<std::size_t> level_ends_;     // In edits_, after a zero.
  std::vector<HashPlan::Future> siblings_;  // The untouched child of each edit that has one.
  HashPlan plan_;
  std::vector<NodeJob> jobs_;
};

}  // namespace

void PlanNodes(const Nodes& nodes, std::span<const Target> targets, FrameWriter* frame,
               Revision& revision) {
  if (targets.empty()) {
    revision.root = nodes.SubtreeOf(nodes[kRootNode]);
    return;
  }
  Planner(nodes, targets, revision).Run(/*lists_tiers=*/frame != nullptr);
  revision.root = revision.edits.front().subtree;

  for (const Revision::Tier& tier : revision.tiers) {
    PrefetchLine(nodes.ChainOf(nodes[tier.node]).data());
  }
  constexpr std::size_t kUsualChainBytes = 32;
  revision.tier_chains.reserve(revision.tiers.size() * kUsualChainBytes);
  std::string chain;
  for (Revision::Tier& tier : revision.tiers) {
    const Node& node = nodes[tier.node];
    frame->AddTier(tier.place, nodes.SubtreeOf(node), chain = nodes.ChainOf(node));
    tier.chain_end = revision.tier_chains.append(chain).size();
  }
}

}  // namespace tallyfold::paged
