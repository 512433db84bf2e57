#pragma once

// An earlier release could found a ledger with an orphan: a hold that lacks its accounts. Whoever
// opens them chooses the asset that it pays out. The state then looks like that of a funded hold,
// so only the opening file, or an old enough version, tells the two apart.

#include <cstdint>
#include <functional>
#include <map>
#include <string>
#include <string_view>

#include "tallyfold/status.h"

namespace tallyfold {

class Engine;
class Snapshot;

// Holds as the state has them: each key, and its value.
using HoldList = std::map<std::string, std::string, std::less<>>;
// The orphans that a member knows of.
struct OpeningOrphans {
  HoldList holds;
  bool is_whole = true;  // Only the opening file or version 0 can show that there is no other.
};

// A hold that is absent counts as funded, since only a transaction can put one in its place.
enum class Funding : std::uint8_t { kUnknown, kFunded, kOrphan };

// Reads a whole version, and lists each hold that lacks two accounts of one asset in it. It ends
// with kCancelled once `should_stop` gives true.
Result<OpeningOrphans> FindOrphansIn(const Snapshot& snapshot,
                                     const std::function<bool()>& should_stop);

// Judges the hold that has this state key in `snapshot`. Any thread may call it.
Result<Funding> FundingOf(const Engine& engine, const Snapshot& snapshot,
                          const OpeningOrphans& orphans, std::string_view key);

}  // namespace tallyfold
