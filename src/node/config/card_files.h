#pragma once

// A file of cards has one a line, in hex, so files can be joined. Each card proves itself, and a
// line that is no card is ignored, since the members will pass it on again.

#include <span>
#include <vector>

#include "node/host/local_files.h"
#include "rpc/cards/card.h"

namespace tallyfold {

// A missing file has none.
Result<std::vector<Card>> LoadCards(const Path& path);
std::string FormatCards(std::span<const Card> cards);

}  // namespace tallyfold
