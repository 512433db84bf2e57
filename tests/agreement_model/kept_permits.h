#pragma once

// A finite model of permits and healing across a change of validators (A9, M5). It shares no code
// with the node, and tries every schedule within its bounds.
//
// One of four founders has closed a change, and the other three are empty. The change keeps the
// list, or replaces the last founder with a newcomer. Any validator may lose its disk and its pin.
// A permit's command asks the newest list that a founder knows of. A quorum acts in one step.

#include <cstdint>
#include <optional>

namespace tallyfold::agreement_model {

enum class PermitClause : std::uint8_t {
  kChangeIsTarget,    // The holder of a permit fetches the change that it names, with no quorum.
  kKeepsPermit,       // It keeps a permit that led it to close,
  kUnlessKeyIsAdded,  // unless the change adds a key.
};

enum class PermitHarm : std::uint8_t {
  kNone,
  kGivesUpUnasked,  // A permit goes on without a version whose holder its command did not ask.
  kNeedsPermitsTwice,
};

PermitHarm SearchKeptPermits(std::optional<PermitClause> without = {});

}  // namespace tallyfold::agreement_model
