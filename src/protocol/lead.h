#pragma once

// How far a validator's votes may lead its commits (A2). That bounds the votes which it can have
// forgotten, whatever a stub has sent it, so it can heal in a term that goes on (A16).

#include <cstdint>

#include "tallyfold/types.h"

namespace tallyfold {

// Half a stub's window. A validator commits a block about halfway to its acknowledgement, so this
// holds up no vote that the window would not. A rejoining validator waits for this many versions.
inline constexpr std::uint64_t kLeadVersions = 32;

// The last version that a validator may vote for while it has committed no more than `committed`.
constexpr Version LastVotable(Version committed, std::uint64_t lead = kLeadVersions) {
  return Version{Number(committed) + lead};
}

}  // namespace tallyfold
