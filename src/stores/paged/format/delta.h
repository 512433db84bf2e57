#pragma once

// A delta is the entries of a bucket that have changed since its page was written. Keeping it in
// memory and in the checkpoint puts off writing the page, which is a hundred times larger, until
// several changes can share that.
//
// It is a run of records in hash order, one for each key. A record names its key by a mark: the 16
// bits of hash that follow the bucket's place. Where the page has the key, in the same coding and
// alone under its mark, the record leaves the key out.

#include <cstddef>
#include <cstdint>
#include <functional>
#include <span>
#include <string>
#include <string_view>

#include "stores/paged/format/entry.h"

namespace tallyfold::paged {

inline std::uint16_t MarkOf(std::uint64_t top, std::size_t bucket_depth) {
  return (top << bucket_depth) >> 48;
}

// What a record takes for an account, about.
inline constexpr std::size_t kUsualDeltaRecordBytes = 20;

struct DeltaChange {
  std::uint16_t mark = 0;
  bool mark_is_shared = false;  // With another entry of the bucket.
  std::string_view before;      // The key's entry until now, or nothing if it had none.
  std::string_view after;
};
void AmendDelta(std::string& delta, const DeltaChange& change);

// Appends the records that were made from this position of the log on, which make a delta too.
// Returns false, with some of them appended, if two of the delta's records share a mark.
[[nodiscard]] bool AppendRecordsSince(std::string_view delta, std::uint64_t position,
                                      std::string& out);
// The delta with those in place of its own records of the same marks.
std::string WithRecords(std::string_view delta, std::string_view newer);

std::size_t CountKeyedRecords(std::string_view delta);
// Appends the records that have these marks, which make a delta too.
void AppendRecordsIf(std::string_view delta, const std::function<bool(std::uint16_t)>& is_wanted,
                     std::string& out);

// Appends the delta's records to `out` as whole entries, in the order of their marks. `paged` is
// the page's entries, with their keys hashed. Returns false if the two do not fit together.
[[nodiscard]] bool ExpandDelta(std::string_view delta, std::span<const EntryView> paged,
                               std::size_t bucket_depth, std::string& out);

}  // namespace tallyfold::paged
