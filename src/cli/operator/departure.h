#pragma once

// A validator that is removed is shut out with all that it holds, so a removal can drop a last copy
// as a resync can (H1).

#include <cstdint>

#include "cli/operator/proposal.h"
#include "node/config/target.h"

namespace tallyfold {

// What it takes of a member that would be left with the only copy.
enum class Assurance : std::uint8_t { kWord, kReadBack };

// kDenied if the change would leave some versions with no member that keeps them. A validator whose
// key is only replaced stays. kUnavailable if no member that stays answers.
Status CheckHistoryStays(const Target& target, const Proposal& proposal,
                         Assurance assurance = Assurance::kReadBack);
Status CheckHistoryStaysWithout(const Target& target, const std::string& follower);

}  // namespace tallyfold
