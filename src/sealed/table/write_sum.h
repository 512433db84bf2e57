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
  // Draws a key, so that nobody can choose writes whose hashes cancel. If both sides are tables,
  // large entries may be summed as they were copied.
  explicit WriteSum(Runtime& runtime,
                    TableCursor::LargeValues large_values = TableCursor::LargeValues::kAlways)
      : key_(Identity::Random(runtime)), large_values_(large_values) {}

  void Add(const Entry& entry);
  // Adds what another thread has gathered under the same key.
  void Add(WriteSum& part);
  // Does now the hashing that would otherwise be left for a later call.
  void HashPending();
  // Reads the whole table through its index. kCorrupt unless its entries ascend, and are of its
  // shard and versions. Every seek in a table that passes gives the right entry. Here and below,
  // only the entries of versions above `after` and up to `last` are summed.
  Status Add(const Table& table, Version after = {}, Version last = Version{UINT64_MAX});

  // kCorrupt unless the table passes that check, and holds exactly the entries added so far.
  Status Prove(const Table& table, Version after = {}, Version last = Version{UINT64_MAX});

 private:
  WriteSum(const Identity& key, TableCursor::LargeValues large_values)
      : key_(key), large_values_(large_values) {}
  Status Add(const TableCursor& cursor);

  Identity key_;
  TableCursor::LargeValues large_values_;
  ByteList pending_;
  std::array<std::uint64_t, 4> sum_{};
};

}  // namespace tallyfold::sealed
