#pragma once

// State proofs as serialized cosmos.ics23.v1.CommitmentProof messages, for the stock SmtSpec.

#include <string>
#include <string_view>

#include "tallyfold/proof.h"
#include "tallyfold/status.h"
#include "tallyfold/verify.h"  // Declares EncodeIcs23.

namespace tallyfold {

// Takes only what EncodeIcs23 makes for `key`, and anything else is kCorrupt. The result still
// needs VerifyStateProof.
Result<StateProof> DecodeIcs23(std::string_view key, std::string_view bytes);

// As EncodeIcs23, but a proof of absence holds only the hashes of its neighbours' keys and values.
// It is for SmtSpec without the prehashing.
std::string EncodeIcs23HidingNeighbours(std::string_view key, const StateProof& proof);

// Returns what a proof of either kind shows of `key` under the trusted root, or else kCorrupt.
Result<Value> VerifyIcs23(const Hash& root, std::string_view key, std::string_view bytes);

}  // namespace tallyfold
