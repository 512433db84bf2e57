#pragma once

#include <cstddef>
#include <cstdint>
#include <list>
#include <map>
#include <memory>
#include <mutex>
#include <utility>

#include "sealed/file/sectors.h"

namespace tallyfold::sealed {

// Keeps the decoded parts of files that were used last. Files never change, so nothing in it is
// ever out of date. Any thread may call it.
class PieceCache {
 public:
  using Key = std::pair<Identity, std::uint64_t>;  // A file, and a number for the part.

  explicit PieceCache(std::size_t memory_bytes) : memory_bytes_(memory_bytes) {}

  // Null if it is not here. A key always stands for one type.
  template <typename Decoded>
  std::shared_ptr<const Decoded> Find(const Key& key) {
    return std::static_pointer_cast<const Decoded>(FindAny(key));
  }
  // It takes nothing that would need more than half its memory.
  void Add(const Key& key, std::shared_ptr<const void> decoded, std::size_t bytes);

 private:
  struct Held {
    Key key;
    std::shared_ptr<const void> decoded;
    std::size_t bytes = 0;
  };

  std::shared_ptr<const void> FindAny(const Key& key);

  const std::size_t memory_bytes_;
  std::mutex mutex_;      // Guards the rest.
  std::list<Held> uses_;  // The last one used comes first.
  std::map<Key, std::list<Held>::iterator> places_;
  std::size_t held_bytes_ = 0;
};

}  // namespace tallyfold::sealed
