#pragma once

#include "node/config/member_setup.h"
#include "node/host/local_files.h"

namespace tallyfold {

// Marks a validator's empty data directory as the start of a new ledger.
Status DeclareNewLedger(const Path& data_dir);

// Whether the member is one of the first validators, and has neither data nor a pin that shows a
// commit. Nothing then tells its genesis from a new ledger's.
bool WouldFoundLedger(const MemberSetup& setup);
// kInvalid if it would, and its genesis names no id.
Status CheckNewLedgerIsNamed(const MemberSetup& setup);

}  // namespace tallyfold
