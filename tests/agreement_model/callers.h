#pragma once

// A finite model, with time, of a validator that makes itself heard by founders who were put back
// to before it joined, with their pins (A8.7, M8). It shares no code with the node.
//
// Each founder starts at any time. The newcomer runs and is within reach from 2 s after the first
// start at the latest. A tick is 200 ms, and a call takes one.

#include <cstdint>
#include <optional>

namespace tallyfold::agreement_model {

enum class CallerClause : std::uint8_t {
  kPushesHandovers,  // A member sends its handovers to one that answers from an earlier epoch.
  kCallsOften,       // While it lacks a quorum of links it calls at each tick, not each second.
  kListens,          // A validator that starts while the ledger stands still listens first,
  kListensForCall,   // for 2 s and the time that a call then needs.
};

// Whether the ended epoch can commit over the newcomer's versions.
bool EndedEpochCommits(std::optional<CallerClause> without = {});

}  // namespace tallyfold::agreement_model
