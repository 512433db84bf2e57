#pragma once

// Comparisons of a state's answers with the model's. They fail the running test.

#include <string>
#include <vector>

#include "state/state_driver.h"
#include "support/expect.h"
#include "support/model.h"

namespace tallyfold {

inline constexpr std::size_t kNoLimit = std::size_t{1} << 40;

std::vector<Hash> HashesOf(const std::vector<std::string>& keys);
// Every key that the model has seen, and a few that it has not.
std::vector<std::string> KeysToProbe(const Model& model);
TestBlock BlockOf(const std::vector<Write>& writes);

// Applies a block to both, compares the roots, and commits it.
void CommitToBoth(StateDriver& driver, Model& model, const TestBlock& block);

void ExpectTip(State& state, const Model& model);
void ExpectValues(State& state, const Model& model, Version version);
void ExpectProofs(State& state, const Model& model, Version version);
void ExpectChanges(State& state, const Model& model, Version version, Version floor = {});
void ExpectChunk(State& state, const Model& model, Version version, const Prefix& prefix);
// All the reads of one committed version.
void ExpectVersion(State& state, const Model& model, Version version, Version floor = {});
// All the reads of every version, then the same after a restart, and a verification.
void ExpectHistory(StateDriver& driver, const Model& model, Version floor = {});

}  // namespace tallyfold
