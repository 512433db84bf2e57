#pragma once

#include <array>
#include <atomic>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <mutex>
#include <vector>

#include "tallyfold/types.h"

namespace tallyfold {

// Finds numbered keys by the prefix of their hashes. It keeps the gaps between the numbers under
// each prefix, which take two or three bytes a key, so a whole pass hashes each key twice. Any
// thread may call it, and those that call first share the work of building it.
class GeneratedIndex {
 public:
  struct Found {
    Hash key_hash;
    std::uint64_t number = 0;
  };
  using AddKey = std::function<void(ByteList& keys, std::uint64_t number)>;

  // Prefixes longer than `prefix_length` cost as much as one of that length.
  GeneratedIndex(std::uint64_t count, std::size_t prefix_length, AddKey add_key);

  // In order of hash.
  std::vector<Found> Find(const Prefix& prefix);

 private:
  // A run of the numbers.
  struct Stripe {
    std::once_flag built;
    ByteList gaps;  // For each prefix, as varints.
  };
  static constexpr std::size_t kStripes = 32;

  const ByteList& GapsOf(std::size_t stripe);
  ByteList Build(std::size_t stripe) const;
  std::vector<Hash> HashKeys(const std::vector<std::uint64_t>& numbers) const;
  std::uint64_t StartOf(std::size_t stripe) const { return count_ * stripe / kStripes; }
  std::size_t SlotOf(const Hash& hash) const { return hash.top() >> (64 - prefix_length_); }

  const std::uint64_t count_;
  const std::size_t prefix_length_;
  const AddKey add_key_;
  std::atomic<std::size_t> next_stripe_ = 0;
  std::array<Stripe, kStripes> stripes_;
};

}  // namespace tallyfold
