#pragma once

// The lines that `export` prints, read back as keys and values of the state.

#include <cstddef>
#include <cstdint>
#include <string_view>

#include "settlement/rules.h"
#include "tallyfold/status.h"
#include "tallyfold/types.h"

namespace tallyfold {

// The largest record in base64, with room for escapes.
inline constexpr std::size_t kMaxStateLineBytes = 8 << 20;

// Refuses a line by its start, which is all that a reader need hold of one that is too long.
Status CheckStateLine(std::string_view line);

// What a genesis says of its ledger.
struct OpenedLedger {
  Rules rules;
  Hash identity;  // Of its id and founders, which are all that a handover names of it.
};

// `text` is whole lines, of which the first has the number `first_line`. The entries keep their
// order. The ledger must be able to take each line.
Result<EntryList> ParseStateLines(std::string_view text, std::uint64_t first_line,
                                  const OpenedLedger& ledger);

}  // namespace tallyfold
