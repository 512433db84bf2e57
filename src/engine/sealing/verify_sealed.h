#pragma once

#include <cstdint>

#include "engine/store_set.h"

namespace tallyfold {

// Compares the sealed files with the logs, which have been verified. Writes nothing. Returns how
// many are missing or fail their checksums, which costs no read. One that is whole and yet differs
// from the logs would give wrong answers, and is kCorrupt.
Result<std::uint64_t> VerifySealed(StoreSet& stores);

}  // namespace tallyfold
