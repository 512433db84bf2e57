#include "sealed/file/keyed_sum.h"

#include <bit>
#include <cstring>
#include <utility>

#include "merkle/sha256_lanes.h"

namespace tallyfold::sealed {
namespace {

// Enough to fill the hash's lanes, and little enough to stay in the cache.
constexpr std::size_t kBatchItems = 128;
constexpr std::size_t kBatchBytes = 32 << 10;
constexpr std::size_t kOneBlockBytes = 55;

}  // namespace

KeyedSum::KeyedSum(Runtime& runtime)
    : key_(std::bit_cast<Hash>(Total{runtime.Random(), runtime.Random()})) {}

void KeyedSum::Add(Item item, const Hash& hash, std::string_view place, std::string_view rest) {
  if (pending_.empty()) pending_.Reserve(kBatchItems, kBatchItems * kOneBlockBytes);
  std::array<char, kOneBlockBytes> head{};
  for (std::size_t i = 0; i < sizeof(Hash); ++i) {
    head[i] = static_cast<char>(hash.bytes[i] ^ key_.bytes[i]);
  }
  std::size_t size = sizeof(Hash);
  head[size++] = static_cast<char>(item);
  if (size + place.size() + rest.size() <= head.size()) {
    size += place.copy(head.data() + size, place.size());
    size += rest.copy(head.data() + size, rest.size());
    pending_.buffer().append(head.data(), size);
  } else {
    pending_.buffer().append(head.data(), size).append(place).append(rest);
  }
  pending_.EndItem();
  if (pending_.size() == kBatchItems || pending_.bytes().size() >= kBatchBytes) Settle();
}

void KeyedSum::Add(const Total& total) {
  for (std::size_t i = 0; i < total_.size(); ++i) total_[i] += total[i];
}

const KeyedSum::Total& KeyedSum::Settle() {
  if (pending_.empty()) return total_;
  std::array<Hash, kBatchItems> room;
  const std::span hashes(room.data(), pending_.size());
  // A string that is assigned a short one keeps its memory.
  Sha256Many(std::exchange(pending_, {}), hashes);
  for (const Hash& hash : hashes) Add(std::bit_cast<Total>(hash));
  return total_;
}

}  // namespace tallyfold::sealed
