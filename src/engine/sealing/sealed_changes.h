#pragma once

#include <map>
#include <span>
#include <string_view>

#include "engine/gate.h"

namespace tallyfold {

// What the tables of one part say of a key.
struct SealedChanges {
  std::string_view key;
  VersionSpan versions;  // From the part's first, up to the one that was asked for.
  std::span<const Snapshot::Change> changes;
  const std::map<Version, std::uint32_t>& last_writers;  // As SealedReads gives them.
  bool has_read_floor = false;                           // So is this.
};

// kCorrupt if the records deny a change, or the state's root denies the value at either end. The
// tables' digests vouch for the changes, so files that are lost or away cost only the reads that
// need them (H2). Only its root vouches for the value at the part's first version.
Status CheckSealedChanges(const Gate& gate, const View& view, const SealedChanges& claim);

}  // namespace tallyfold
