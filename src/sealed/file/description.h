#pragma once

// What a sealed file is called, and what it says of itself. These are plain values.
//
//   name        = the identity as 32 hex digits, ".sealed", and ".new" until a catalog lists it
//   description = kind (byte), shard (byte), ledger (hash), first and last version (fixed64 each),
//                 the header hashes of the last version and of the one before the first, and as
//                 fixed64 the first leaf, the end leaf and the two largest sizes

#include <compare>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/coding.h"
#include "tallyfold/runtime.h"
#include "tallyfold/types.h"

namespace tallyfold::sealed {

// Drawn afresh for every file that is begun, so that no two attempts share a name or a checksum.
struct Identity {
  std::uint64_t high = 0;
  std::uint64_t low = 0;

  static Identity Random(Runtime& runtime) { return {runtime.Random(), runtime.Random()}; }
  friend auto operator<=>(const Identity&, const Identity&) = default;
};
void PutIdentity(std::string& out, const Identity& identity);
Identity ReadIdentity(Reader& reader);

// The final name. `DraftOf` gives the other.
std::string NameOf(const Identity& identity);
// Takes either name. There is none for a name that no sealed file has.
std::optional<Identity> IdentityOf(std::string_view name);

enum class Kind : std::uint8_t { kRecords = 1, kTable = 2, kMarks = 3, kSnapshot = 4 };
// A snapshot is written and read as a table.
constexpr Kind FormOf(Kind kind) { return kind == Kind::kSnapshot ? Kind::kTable : kind; }

struct Description {
  Kind kind = Kind::kRecords;
  std::uint8_t shard = 0;  // Zero for records.
  Hash ledger;
  Version first{1};  // The genesis has neither records nor writes, so only snapshots.
  Version last{1};
  Hash last_header;  // Going back reuses version numbers, so this names the history.
  Hash parent_header;
  // The accumulator's size before the first version, and after the last.
  std::uint64_t first_leaf = 0;
  std::uint64_t end_leaf = 0;
  // Of the range's plain records. They tell what a read or a merge may need before it begins, and
  // a piece that would need more is refused.
  std::uint64_t largest_transaction_bytes = 0;
  std::uint64_t largest_version_bytes = 0;

  bool Holds(Version version) const { return first <= version && version <= last; }
  bool IsValid() const;
  // Takes in the versions of the file that follows. False, with no change, if `next` does not.
  bool Extend(const Description& next);
  friend bool operator==(const Description&, const Description&) = default;
};
inline constexpr std::size_t kDescriptionBytes = 146;
void PutDescription(std::string& out, const Description& description);
// Fails the reader unless the result is valid.
Description ReadDescription(Reader& reader);

// Where a table's versions lie in this node's log of the shard. It is empty if that is not known.
struct LogSpan {
  std::uint64_t begin = 0;
  std::uint64_t end = 0;

  bool empty() const { return begin >= end; }
  friend bool operator==(const LogSpan&, const LogSpan&) = default;
};

}  // namespace tallyfold::sealed
