#pragma once

#include "merkle/ordered_block.h"
#include "tallyfold/status.h"
#include "tallyfold/types.h"

namespace tallyfold {

// Checks every transaction and the limits of a block, naming the first transaction that fails.
Status CheckBlock(const ByteList& transactions);

}  // namespace tallyfold
