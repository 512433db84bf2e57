#pragma once

// History below the floor. An older range is sealed files alone: a snapshot of every shard at or
// below its first version, and the records and tables from there to its last. It has marks where
// there were any, and may have its first version's records. Its files are its own part of the
// catalog, so nothing that commits or recovers ever reads one.
//
// The overall marker lists the ranges, oldest first. Each ends at or below the first version of the
// next, or the floor. If it ends at that very version the two are joined, and a read may go from
// one to the other. Otherwise a gap follows it, and it has a bridge. These are plain values.

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/coding.h"
#include "merkle/accumulator.h"
#include "tallyfold/report.h"

namespace tallyfold {

// The inclusion proof of a range's last header, in an accumulator from beyond the gap. It shows
// that the range is an ancestor, and has every node that the range's proofs need from the gap.
struct Bridge {
  std::uint64_t tree_size = 0;
  std::vector<Hash> hashes;  // The header's leaf and then its path, or none.

  friend bool operator==(const Bridge&, const Bridge&) = default;
};

struct OlderRange {
  std::uint64_t id = 0;  // Of its part of the catalog.
  Version first{};
  Version last{};
  Hash last_header;
  std::uint64_t end_leaf = 0;  // The accumulator's size at the last version.
  Bridge bridge;

  bool Holds(Version version) const { return first <= version && version <= last; }
  // Nothing unless the node is complete in the bridge's tree, and on or beside its path.
  std::optional<Hash> BridgeNode(AccumulatorNode node) const;
  friend bool operator==(const OlderRange&, const OlderRange&) = default;
};

void PutRanges(std::string& out, std::span<const OlderRange> ranges);
std::vector<OlderRange> ReadRanges(Reader& reader);

// The ranges and the live versions, with those that are joined as one.
std::vector<VersionSpan> JoinRanges(std::span<const OlderRange> ranges, VersionSpan live);
// Leaves out the versions below this one.
void TrimRanges(std::vector<OlderRange>& ranges, Version first);

}  // namespace tallyfold
