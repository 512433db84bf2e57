#include "sealed/file/piece_cache.h"

namespace tallyfold::sealed {

std::shared_ptr<const void> PieceCache::FindAny(const Key& key) {
  const std::lock_guard lock(mutex_);
  const auto found = places_.find(key);
  if (found == places_.end()) return nullptr;
  uses_.splice(uses_.begin(), uses_, found->second);
  return uses_.front().decoded;
}

void PieceCache::Add(const Key& key, std::shared_ptr<const void> decoded, std::size_t bytes) {
  if (bytes > memory_bytes_ / 2) return;
  std::list<Held> evicted;  // They are freed outside the lock.
  const std::lock_guard lock(mutex_);
  if (places_.contains(key)) return;
  uses_.push_front({key, std::move(decoded), bytes});
  places_.emplace(key, uses_.begin());
  for (held_bytes_ += bytes; held_bytes_ > memory_bytes_;) {
    evicted.splice(evicted.begin(), uses_, std::prev(uses_.end()));
    held_bytes_ -= evicted.front().bytes;
    places_.erase(evicted.front().key);
  }
}

}  // namespace tallyfold::sealed
