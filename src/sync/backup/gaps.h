#pragma once

// Why a backup could not save some versions. No I/O.

#include <span>
#include <string_view>
#include <vector>

#include "sync/source.h"

namespace tallyfold::backup {

// Gathers what one run learns of its sources' holes.
class GapCauses {
 public:
  void NoteDamage(std::span<const Hole> holes);
  // No offer gives these versions. Says whether a hole among them may close.
  bool NoteLacking(VersionSpan versions, std::span<const Offer> offers);
  // A source that was waited for in vain may hold what the others have pruned.
  void NoteHolderAway() { holder_away_ = true; }

  // kCorrupt, or kUnavailable if the version may yet come, or else kPruned.
  Code Of(Version version) const;
  // Succeeds if there is no gap. Otherwise it names each with its cause, and has the first of those
  // three codes that any has.
  Status Report(std::vector<VersionSpan> gaps, std::string_view directory) const;

 private:
  std::vector<VersionSpan> damaged_;
  std::vector<VersionSpan> awaited_;
  bool holder_away_ = false;
};

}  // namespace tallyfold::backup
