#pragma once

// Proves a table against write sets, or a merged table against its inputs, without sorting either
// side. Each side adds up a keyed hash of its entries. The sums are equal only if the entries are,
// whatever their order. Sums are never stored, so they are no part of the format.
//
// The two sides must be read separately. A sum that was taken from the writer's own buffer would
// agree with whatever had gone wrong in it.

#include <array>
#include <cstdint>

#include "sealed/table/table.h"

namespace tallyfold::sealed {

// One thread at a time may call it.
class WriteSum {
 public:
  // Draws a key, so that nobody can choose writes whose hashes cancel.
  explicit WriteSum(Runtime& runtime) : key_(Identity::Random(runtime)) {}

  void Add(const Entry& entry);
  // Adds what another thread has gathered under the same key.
  void Add(WriteSum& part);
  // Does now the hashing that would otherwise be left for a later call.
  void HashPending();
  // Reads the whole table through its index. kCorrupt unless its entries ascend, and are of its
  // shard and versions. Every seek in a table that passes gives the right entry. Here and below,
  // only the entries of versions above `after` are summed.
  Status Add(const Table& table, Version after = {});

  // kCorrupt unless the table passes that check, and holds exactly the entries added so far.
  Status Prove(const Table& table, Version after = {});

 private:
  explicit WriteSum(const Identity& key) : key_(key) {}

  Identity key_;
  ByteList pending_;
  std::array<std::uint64_t, 4> sum_{};
};

}  // namespace tallyfold::sealed
