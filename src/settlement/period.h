#pragma once

// Which versions a statement by time lists. Nodes and the command both decide it here.
//
// - A version is in a period if its ledger time is, so adjoining periods share none and skip none.
// - A version before the first tick is known only to be earlier than that tick. If that does not
//   decide it, a statement that comes to a line of that version fails.
// - A period is open, and can gain versions, until one with a later time has committed.
// - The opening state counts as of its own time, which is usually 0.

#include <cstdint>
#include <functional>
#include <optional>

#include "tallyfold/status.h"
#include "tallyfold/types.h"

namespace tallyfold {

// The last version by some time.
struct TimeMark {
  Version version{};
  std::uint64_t time = 0;
  std::uint64_t next_time = 0;  // That of the next version, unless this is the newest.
};

struct Period {
  Version since{};
  Version newest{};
  std::uint64_t from_time = 0;
  std::optional<std::uint64_t> to_time;
  // Whether some version from `since` to `newest` may lie outside the times.
  bool needs_times = false;
  // Set if it has an end and is open: the time of `newest`.
  std::optional<std::uint64_t> open_at;

  // Narrows the versions to the times. `find` searches up to `newest`, and fails as VersionAtTime.
  Status Narrow(const std::function<Result<TimeMark>(std::uint64_t time)>& find);

  // For a line of one of those versions. False means that the statement is whole without it, and
  // without any older line. `time` matters only if the period needs times.
  Result<bool> Lists(Version version, std::uint64_t time) const;
};

}  // namespace tallyfold
