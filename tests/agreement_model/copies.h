#pragma once

// A finite model of permits and going back in old copies of data directories (A13). It shares no
// code with the node, and tries every schedule. All validators are treated alike, so one stands for
// them all, and no other node holds what it has lost. Its pin may be damaged or lost, but is
// never put back. Every copy is from after its first pin.

#include <cstddef>
#include <cstdint>
#include <optional>

namespace tallyfold::agreement_model {

enum class CopyClause : std::uint8_t {
  kPermitNamesPin,     // A permit overrides only the pin that it was given over,
  kDamageOutdates,     // even if the pin is now damaged.
  kGoingBackNamesPin,  // No permit follows a restore's fence that voids a pin which it did not see.
  kEraNamesPin,        // A later era overrides only a pin that its vote log knew of.
  kPinBeforeVotes,     // The pin holds an era before anything is committed in it.
  kPinBeforeReport,    // It holds a commit before that is acknowledged.
  kRivalIsBehind,      // A disk with another block at the pin's version is behind it.
  kStampDamage,        // A command makes a damaged pin unlike any other before it overrides it.
  kLossIsDamage,       // A disk that has had a pin, and finds none, is blank.
  kStampLoss,          // A command writes such a pin in place of a missing one too.
};

struct CopyFinding {
  bool gives_up_unasked = false;  // It went on without a commit that no operator had given up.
  std::size_t states = 0;
};

enum class PinMishap : std::uint8_t { kDamage, kLoss };

CopyFinding SearchCopies(PinMishap mishap, std::optional<CopyClause> without = {});

}  // namespace tallyfold::agreement_model
