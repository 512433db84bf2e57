#pragma once

#include <absl/container/node_hash_map.h>

#include <array>
#include <atomic>
#include <cstddef>
#include <cstdint>
#include <deque>
#include <mutex>
#include <string>
#include <string_view>

#include "bench/rocksdb/format.h"

namespace tallyfold::rocks {

// The newest known record at each path, with second-chance eviction. A record that is not yet
// committed is never evicted, because the databases may not have it. Any thread may call it.
class RecordCache {
 public:
  explicit RecordCache(std::uint64_t capacity_bytes)
      : stripe_capacity_bytes_(capacity_bytes / kStripes) {}

  enum class Match : std::uint8_t { kExact, kOrNewer };
  // Copies the record to `bytes` if it is here.
  bool Find(const RecordId& id, Match match, std::string& bytes);
  // Does nothing if a record at least as new is here.
  void Insert(const RecordId& id, std::string_view bytes);

  std::uint64_t capacity_bytes() const { return stripe_capacity_bytes_ * kStripes; }
  void SetCommitted(Version version) { committed_ = version; }

 private:
  static constexpr std::size_t kStripes = 256;

  struct Slot {
    Version version{};
    bool used = false;
    std::string bytes;
  };
  struct PathHash {
    std::size_t operator()(const Prefix& path) const noexcept;
  };
  using Slots = absl::node_hash_map<Prefix, Slot, PathHash>;
  struct alignas(64) Stripe {
    std::mutex mutex;
    Slots slots;                           // Guarded by mutex.
    std::deque<Slots::value_type*> queue;  // Guarded by mutex. The next to evict is first.
    std::uint64_t bytes = 0;               // Guarded by mutex.
  };

  Stripe& StripeOf(const Prefix& path) { return stripes_[(PathHash()(path) >> 56) % kStripes]; }
  void Evict(Stripe& stripe);

  const std::uint64_t stripe_capacity_bytes_;
  std::atomic<Version> committed_{};
  std::array<Stripe, kStripes> stripes_;
};

}  // namespace tallyfold::rocks
