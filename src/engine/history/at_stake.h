#pragma once

// What a discard of a data directory puts at stake below its floor (H1). Every guard asks here, for
// a stopped node or a running one.

#include <optional>
#include <string>

#include "tallyfold/engine.h"

namespace tallyfold {

struct OlderHistory {
  // An error if a marker could not be read. Anything may be at stake then, whatever the rest says.
  Status read;
  // The lowest version of the directory and its attached archives, as far as they can be read.
  // Both are empty unless the directory's marker shows a commit point.
  CommitPoint floor;
  // The lowest version that a discard would delete or cut off. An unfinished archive counts, since
  // its source may be gone, and one that cannot be read or is away may hold any version.
  CommitPoint floor_at_stake;
  // kNotFound if an attached archive is away. Nothing may be discarded then, whatever the operator
  // agrees to: its files would come back with their volume, and hide the next archive.
  Status present;
  // kNotFound if an empty volume is mounted in its place, so that every version is at stake. A
  // container makes one of the bare folder too, and only the operator can say that it is new.
  Status present_unless_new;
  // An archive that the directory's newest header does not vouch for, since it is not attached or
  // does not end at the floor. If it is from before a discard, or another copy of the directory
  // built it, it may hold later versions, or another history under the same numbers. A directory
  // with no commit point may have one too.
  struct Apart {
    std::string directory;
    Committed last;
  };
  std::optional<Apart> apart;

  // Whether any version is at stake that the directory does not serve.
  bool HasUnattached() const { return floor_at_stake < floor; }
  // Whether an archive reaches above the floor, as none that this directory has fetched does.
  bool HasLeftOver() const { return apart && apart->last.header.version > floor; }
  // Whether a member with these versions has all of those.
  bool IsWithin(Version first, Version last) const {
    return first <= floor_at_stake && last >= floor;
  }
};

// It writes nothing, and takes no lock.
OlderHistory FindOlderHistory(Disk& disk, const std::string& directory);

}  // namespace tallyfold
