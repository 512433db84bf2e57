#include "settlement/generated_index.h"

#include <algorithm>
#include <numeric>
#include <string>
#include <utility>

#include "base/coding.h"
#include "merkle/sha256_lanes.h"

namespace tallyfold {
namespace {

constexpr std::size_t kHashBatch = 1024;
constexpr std::size_t kMostBits = 20;

}  // namespace

GeneratedIndex::GeneratedIndex(std::uint64_t count, std::size_t prefix_length, AddKey add_key)
    : count_(count),
      prefix_length_(std::min(prefix_length, kMostBits)),
      add_key_(std::move(add_key)) {}

std::vector<GeneratedIndex::Found> GeneratedIndex::Find(const Prefix& prefix) {
  for (std::size_t stripe = 0; (stripe = next_stripe_++) < kStripes;) GapsOf(stripe);

  std::vector<Found> found;
  std::vector<std::uint64_t> numbers;
  const auto keep_matches = [&] {
    const std::vector<Hash> hashes = HashKeys(numbers);
    for (std::size_t i = 0; i < hashes.size(); ++i) {
      if (prefix.Contains(hashes[i])) found.push_back({hashes[i], numbers[i]});
    }
    numbers.clear();
  };
  const std::size_t free_bits =
      prefix_length_ - std::min<std::size_t>(prefix.length, prefix_length_);
  const std::size_t first_slot = SlotOf(prefix.bits);
  const std::size_t end_slot = first_slot + (std::size_t{1} << free_bits);
  for (std::size_t stripe = 0; stripe < kStripes; ++stripe) {
    const ByteList& gaps = GapsOf(stripe);
    for (std::size_t slot = first_slot; slot < end_slot; ++slot) {
      std::uint64_t number = StartOf(stripe);
      for (Reader reader(gaps[slot]); !reader.done();) {
        numbers.push_back(number += reader.ReadVarint());
        if (numbers.size() == kHashBatch) keep_matches();
      }
    }
  }
  keep_matches();
  std::ranges::sort(found, {}, &Found::key_hash);
  return found;
}

const ByteList& GeneratedIndex::GapsOf(std::size_t stripe) {
  std::call_once(stripes_[stripe].built, [&] { stripes_[stripe].gaps = Build(stripe); });
  return stripes_[stripe].gaps;
}

ByteList GeneratedIndex::Build(std::size_t stripe) const {
  struct Slot {
    std::uint64_t last = 0;
    std::string gaps;
  };
  std::vector<Slot> slots(std::size_t{1} << prefix_length_, {.last = StartOf(stripe)});
  std::vector<std::uint64_t> numbers;
  const std::uint64_t end = StartOf(stripe + 1);
  for (std::uint64_t start = StartOf(stripe); start < end; start += kHashBatch) {
    numbers.resize(std::min<std::uint64_t>(kHashBatch, end - start));
    std::iota(numbers.begin(), numbers.end(), start);
    const std::vector<Hash> hashes = HashKeys(numbers);
    for (std::size_t i = 0; i < hashes.size(); ++i) {
      Slot& slot = slots[SlotOf(hashes[i])];
      PutVarint(slot.gaps, numbers[i] - std::exchange(slot.last, numbers[i]));
    }
  }
  std::size_t bytes = 0;
  for (const Slot& slot : slots) bytes += slot.gaps.size();
  ByteList gaps;
  gaps.Reserve(slots.size(), bytes);
  for (const Slot& slot : slots) gaps.Add(slot.gaps);
  return gaps;
}

std::vector<Hash> GeneratedIndex::HashKeys(const std::vector<std::uint64_t>& numbers) const {
  ByteList keys;
  for (const std::uint64_t number : numbers) add_key_(keys, number);
  std::vector<Hash> hashes(numbers.size());
  Sha256Many(keys, hashes);
  return hashes;
}

}  // namespace tallyfold
