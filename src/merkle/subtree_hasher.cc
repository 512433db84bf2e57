#include "merkle/subtree_hasher.h"

#include <algorithm>

#include "merkle/sha256_lanes.h"

namespace tallyfold {
namespace {

constexpr std::size_t kMostLeaves = 2048;
constexpr std::size_t kMostValueBytes = 64 << 10;

}  // namespace

void SubtreeHasher::Add(const Hash& key_hash, std::string_view value) {
  if (const std::size_t fork = SharedBits(at_.bits, key_hash); fork < at_.length) {
    const Subtree left = RiseTo(fork + 1);
    lefts_.back() = left;
    at_ = Prefix::Of(key_hash, fork + 1);
  }
  key_hashes_.push_back(key_hash);
  values_.Add(value);
  if (values_.bytes().size() >= kMostValueBytes) HashValues();
  while (key_hashes_.size() > kMostLeaves) {
    const bool right = key_hash.Bit(at_.length);
    at_ = at_.Child(right);
    const auto inside = std::ranges::lower_bound(key_hashes_, at_.bits);
    lefts_.push_back(Take(inside - key_hashes_.begin(), at_.length));
  }
}

Subtree SubtreeHasher::Finish() { return RiseTo(at_.length - lefts_.size()); }

void SubtreeHasher::HashValues() {
  leaves_.resize(key_hashes_.size());
  const std::span<Hash> fresh = std::span(leaves_).last(values_.size());
  Sha256Many(values_, fresh);
  Sha256Nodes(kLeafTag, std::span(key_hashes_).last(fresh.size()), fresh, fresh);
  values_ = {};
}

Subtree SubtreeHasher::Take(std::size_t count, std::size_t depth) {
  if (count == 0) return {};
  HashValues();
  const Subtree root =
      RootOf({std::span(key_hashes_).first(count), std::span(leaves_).first(count), depth});
  key_hashes_.erase(key_hashes_.begin(), key_hashes_.begin() + count);
  leaves_.erase(leaves_.begin(), leaves_.begin() + count);
  return root;
}

Subtree SubtreeHasher::RiseTo(std::size_t depth) {
  Subtree node = Take(key_hashes_.size(), at_.length);
  for (std::size_t length = at_.length; length > depth; --length, lefts_.pop_back()) {
    node = at_.bits.Bit(length - 1) ? Join(lefts_.back(), node) : Join(node, {});
  }
  return node;
}

}  // namespace tallyfold
