#pragma once

// The steps of a change of the validators, which `members` takes one at a time.

#include "cli/operator/proposal.h"
#include "node/config/target.h"

namespace tallyfold {

// Resolves the target, once a few members have been asked for their handovers and cards.
Result<Target> ResolveNewest(const TargetArguments& arguments);

// Signs with the member's key. A follower that the proposal adds also signs the card by which
// the others will know it.
Status SignAsMember(const Network& network, const TargetArguments& member, Proposal& proposal);
Status SignWithKey(const Network& network, const SigningKey& key, Proposal& proposal);

// Gives the change's version, once the new validators serve. It is safe to repeat.
Result<Version> SubmitProposal(const Target& target, const Proposal& proposal, Duration timeout);

// Moves the keys in a directory into the place of a stopped validator's, which a change has
// retired, and signs their first card. If it is cut short, it can be run again.
Status Rekey(const TargetArguments& member, const Path& keys);

}  // namespace tallyfold
