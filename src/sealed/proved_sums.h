#pragma once

// The sum of what each file held when this process proved it. A merge of such files needs no second
// reading of them, and hashes no records again: the new file must read back with the sum of their
// sums. A file that has none here, as after a start, is merged with the whole proof.

#include <cstdint>
#include <map>
#include <mutex>
#include <optional>

#include "sealed/file/description.h"
#include "sealed/file/keyed_sum.h"

namespace tallyfold::sealed {

// It forgets the oldest, and so takes under half a MiB. Any thread may call it.
class ProvedSums {
 public:
  explicit ProvedSums(Runtime& runtime) : runtime_(runtime) {}

  KeyedSum Zero();
  // It passes over a sum that did not begin as Zero gave it.
  void Keep(const Identity& file, KeyedSum sum);
  // Forgets it too, so a merge that fails is tried again with the whole proof.
  std::optional<KeyedSum::Total> Take(const Identity& file);

 private:
  struct Kept {
    KeyedSum::Total total;
    std::uint64_t number = 0;
  };

  Runtime& runtime_;
  std::mutex mutex_;  // Guards the rest.
  std::optional<KeyedSum> zero_;
  std::map<Identity, Kept> kept_;
  std::uint64_t count_ = 0;
};

}  // namespace tallyfold::sealed
