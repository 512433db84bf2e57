#include "bench/rocksdb/record_cache.h"

#include <absl/hash/hash.h>

namespace tallyfold::rocks {
namespace {

// The map's node and slot, the queue's pointer and the allocator's headers.
constexpr std::uint64_t kSlotOverheadBytes = 144;
// Bounds the work of one insertion when most of a stripe is uncommitted.
constexpr int kMaxUncommittedSkips = 16;

}  // namespace

std::size_t RecordCache::PathHash::operator()(const Prefix& path) const noexcept {
  return absl::HashOf(path.bits.top(), path.length);
}

bool RecordCache::Find(const RecordId& id, Match match, std::string& bytes) {
  Stripe& stripe = StripeOf(id.path);
  const std::lock_guard lock(stripe.mutex);
  const auto found = stripe.slots.find(id.path);
  if (found == stripe.slots.end()) return false;
  Slot& slot = found->second;
  if (match == Match::kExact ? slot.version != id.version : slot.version < id.version) return false;
  slot.used = true;
  bytes = slot.bytes;
  return true;
}

void RecordCache::Insert(const RecordId& id, std::string_view bytes) {
  Stripe& stripe = StripeOf(id.path);
  const std::lock_guard lock(stripe.mutex);
  const auto [found, is_new] = stripe.slots.try_emplace(id.path);
  Slot& slot = found->second;
  if (is_new) {
    stripe.queue.push_back(&*found);
    stripe.bytes += kSlotOverheadBytes + slot.bytes.capacity();
  } else if (slot.version >= id.version) {
    return;
  }
  slot.version = id.version;
  stripe.bytes -= slot.bytes.capacity();
  if (bytes.size() > slot.bytes.capacity()) {
    slot.bytes = std::string(bytes);  // Assigning in place would double the capacity.
  } else {
    slot.bytes = bytes;
  }
  stripe.bytes += slot.bytes.capacity();
  Evict(stripe);
}

void RecordCache::Evict(Stripe& stripe) {
  const Version committed = committed_;
  int skips = 0;
  while (stripe.bytes > stripe_capacity_bytes_ && skips < kMaxUncommittedSkips) {
    Slots::value_type* const oldest = stripe.queue.front();
    stripe.queue.pop_front();
    Slot& slot = oldest->second;
    if (slot.version > committed) {
      ++skips;
      stripe.queue.push_back(oldest);
    } else if (slot.used) {
      slot.used = false;
      stripe.queue.push_back(oldest);
    } else {
      stripe.bytes -= kSlotOverheadBytes + slot.bytes.capacity();
      stripe.slots.erase(Prefix(oldest->first));
    }
  }
}

}  // namespace tallyfold::rocks
