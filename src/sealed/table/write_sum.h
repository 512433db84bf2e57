#pragma once

// Proves a table against write sets, or a merged table against its inputs, without sorting either
// side. Each side adds up its entries, as in keyed_sum.h.
//
// The two sides must be read separately. A sum that was taken from the writer's own buffer would
// agree with whatever had gone wrong in it.

#include <optional>
#include <utility>

#include "sealed/file/keyed_sum.h"
#include "sealed/table/table.h"

namespace tallyfold::sealed {

// One thread at a time may call it.
class WriteSum {
 public:
  // If both sides are tables, large entries may be summed as they were copied.
  explicit WriteSum(KeyedSum zero,
                    TableCursor::LargeValues large_values = TableCursor::LargeValues::kAlways)
      : sum_(std::move(zero)), large_values_(large_values) {}
  explicit WriteSum(Runtime& runtime,
                    TableCursor::LargeValues large_values = TableCursor::LargeValues::kAlways)
      : WriteSum(KeyedSum(runtime), large_values) {}

  // The key's hash stands for the key. Neither a table nor a write set stores it, so whoever reads
  // one has just computed it.
  void Add(const Entry& entry);
  // Adds what another thread has gathered under the same key.
  void Add(WriteSum& part);
  // Adds what ForMerging gave for a table.
  void Add(const KeyedSum::Total& table) { sum_.Add(table); }
  // Does now the hashing that would otherwise be left for a later call.
  void HashPending() { sum_.Settle(); }
  // Reads the whole table through its index. kCorrupt unless its entries ascend, and are of its
  // shard and versions. Every seek in a table that passes gives the right entry. Here and below,
  // only the entries of versions above `after` and up to `last` are summed.
  Status Add(const Table& table, Version after = {}, Version last = Version{UINT64_MAX});

  // kCorrupt unless the table passes that check, and holds exactly the entries added so far.
  Status Prove(const Table& table, Version after = {}, Version last = Version{UINT64_MAX});
  // The sum as a merge would find it. There is none if it has read an entry that a merge copies.
  std::optional<KeyedSum> ForMerging() const;

 private:
  Status Add(const TableCursor& cursor);

  KeyedSum sum_;
  TableCursor::LargeValues large_values_;
  bool has_large_entry_ = false;
};

}  // namespace tallyfold::sealed
