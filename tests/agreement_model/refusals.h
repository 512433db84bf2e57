#pragma once

// A finite model of refusing blocks (A14). It shares no code with the node. One block is in some of
// four validators' vote logs, and an honest stub begins a term. It tries every kind of block, every
// set of holders, every wrong clock and every validator that may be down.
//
// Refusing is only not voting, and leaving out a holder's grant is only losing it, so model.h
// covers forks. This one asks whether the ledger goes on, and with what.

#include <cstddef>
#include <cstdint>
#include <optional>

namespace tallyfold::agreement_model {

enum class RefusalClause : std::uint8_t {
  kCheckTicks,       // A validator refuses a tick that is far ahead of its clock,
  kOwnLogCounts,     // unless the block is in its vote log,
  kBackingCounts,    // or others have voted for it,
  kBackingIsOfMany,  // so many that no quorum is without them.
  kAvoidHolders,     // After a refusal, a stub seeks a quorum that does not hold the block.
  kDropUndecodable,  // It inherits no block that does not decode.
};

struct RefusalFinding {
  bool stalls_for_good = false;
  bool certifies_false_time = false;
  bool drops_certified = false;
  std::size_t cases = 0;

  bool is_harmless() const { return !stalls_for_good && !certifies_false_time && !drops_certified; }
};

RefusalFinding SearchRefusals(std::optional<RefusalClause> without = {});

}  // namespace tallyfold::agreement_model
