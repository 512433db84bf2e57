#pragma once

// A source may hold a version whose state it cannot give, since a base or a sealed file is damaged.
// Later versions cease to need those bytes at its next snapshot, or once their keys have been
// written again. The source may not know where, so it is asked for the part that failed.

#include "sync/source.h"

namespace tallyfold {

struct FailedStart {
  VersionSpan span;  // Its first version failed. A start must lie below its last.
  Header anchor;
  std::vector<Prefix> prefixes;  // None if the shards' roots failed.
  std::size_t chunk_bytes = 0;
  Duration timeout{};
  std::function<bool()> given_up;
};

// About the lowest version of the span that passes the probe, or else its last, which is not tried.
// Its first is known to fail. Any other error than kCorrupt ends the search.
Result<Version> FindFirstWhole(VersionSpan span, const std::function<Status(Version)>& probe);

// About the lowest version at which the source gives that part. There is none unless it says itself
// that the first is damaged, so a slow source costs no second copy of the state.
CommitPoint FindLaterStart(Source& source, const FailedStart& failed);

}  // namespace tallyfold
