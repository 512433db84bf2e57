#pragma once

#include "node/host/local_files.h"

namespace tallyfold {

// Marks a validator's empty data directory as the start of a new ledger.
Status DeclareNewLedger(const Path& data_dir);

}  // namespace tallyfold
