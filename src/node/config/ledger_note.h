#pragma once

// A handover names its ledger only by the name and the founders, which a ledger that was carried
// into a new genesis may keep. So a member notes the opening mark of the genesis that it runs with,
// in NAME.opening beside its cards, and brings no handover from there into another ledger.

#include "node/config/node_config.h"

namespace tallyfold {

// kMismatch if the note is another genesis's, and the member's cards, pin or data hold a handover.
Status CheckLedgerNote(const NodeConfig& config, const Network& network);
// For the member's own process, once that check has passed.
Status WriteLedgerNote(const NodeConfig& config, const Network& network);

}  // namespace tallyfold
