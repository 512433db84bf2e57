#include "merkle/forest.h"

#include <algorithm>
#include <array>
#include <span>

namespace tallyfold {
namespace {

constexpr Hash kEmptyHash{};

}  // namespace

std::size_t Forest::SortForks() {
  // Each depth has first its count, and then its next place. The slots with no fork come last.
  std::array<Index, kMaxTreeDepth + 1> places{};
  int deepest = 0;
  for (const Slot& slot : slots_) {
    ++places[slot.fork - kNoFork];
    deepest = std::max(deepest, slot.fork - kNoFork);
  }
  const std::size_t fork_count = slots_.size() - places[0];
  for (Index start = 0; deepest >= 0; --deepest) start += std::exchange(places[deepest], start);
  for (Index i = 0; i < slots_.size(); ++i) forks_[places[slots_[i].fork - kNoFork]++] = i;
  return fork_count;
}

void Forest::Flush() {
  if (slots_.empty()) return;
  slots_.push_back({.fork = kNoFork});
  if (forks_.size() < slots_.size()) {
    forks_.resize(slots_.capacity());
    nodes_.resize(slots_.capacity());
    rising_.resize(slots_.capacity() / 2 + 1);
    jobs_.resize(slots_.capacity() / 2);
  }
  const std::span forks = std::span(forks_).first(SortForks());
  const std::span slots(slots_);
  const std::span nodes(nodes_);
  const std::span rising(rising_);
  const std::span jobs(jobs_);

  std::size_t rising_count = 0;
  auto next = forks.begin();
  for (int depth = slots[*next].fork; next != forks.end() || rising_count != 0; --depth) {
    std::size_t job_count = 0;
    const auto hash = [&](const Hash* left, const Hash* right, Rising made) {
      jobs[job_count++] = {left, right, &nodes[made.first]};
      rising[rising_count] = made;
      rising_count += made.parent_depth < depth - 1 ? 1 : 0;
    };
    for (const Rising one : rising.first(std::exchange(rising_count, 0))) {
      std::array<const Hash*, 2> children = {&kEmptyHash, &kEmptyHash};
      children[slots[one.first].key_hash->Bit(depth) ? 1 : 0] = &nodes[one.first];
      hash(children[0], children[1], one);
    }
    for (; next != forks.end() && slots[*next].fork == depth; ++next) {
      const Index first = slots[*next - 1].other_end;
      const Index last = slots[*next].other_end;
      Slot& slot = slots[first];
      const int parent = std::max<int>({slot.fork, slots[last + 1].fork, slot.root_depth - 1});
      hash(std::exchange(slot.hash, &nodes[first]), slots[*next].hash, {first, parent});
      slot.other_end = last;
      slots[last].other_end = first;
    }
    Sha256Nodes(kInnerTag, jobs.first(job_count));
  }
  for (const auto& [first, out] : roots_) *out = nodes[first];
  slots_.clear();
  roots_.clear();
}

}  // namespace tallyfold
