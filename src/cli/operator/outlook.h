#pragma once

// What a look at the members says about doing without one of them.

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "cli/operator/survey.h"
#include "node/config/target.h"
#include "protocol/holdings.h"

namespace tallyfold {

// It has no versions if the member did not answer.
Holding HoldingOf(const v1::NodeStatus& status);

// Looks at every member of the target's network. The result points into it.
std::vector<Sighting> SurveyNetwork(const Target& target);

// Why nothing can commit while `absent` is away. Nothing if the others can go on.
std::optional<std::string> WhyCommitsStop(std::span<const Sighting> members, const Member& absent);

// Asks the members what they hold, has one read it back, and gives the verdict of
// CheckHeldElsewhere.
Status CheckPeersHold(const Target& target, const Stake& stake);

// Has a member read its stores back, and waits for as long as it gets further.
ReadBackProgress::Stage ReadBackOn(const Target& target, const Member& member);

}  // namespace tallyfold
