#pragma once

// A file of cards has one a line, in hex, so files can be joined. A handover's line begins with
// "handover:". Each proves itself, and a line that is neither is ignored, since the members will
// pass it on again.

#include "node/host/local_files.h"
#include "rpc/cards/card_book.h"

namespace tallyfold {

// A missing file has none.
Result<News> LoadNews(const Path& path);
std::string FormatNews(const News& news);

// Has a client's book add to this file each handover that it learns of (M8), and the cards of the
// validators that are in no other file.
void KeepNewsIn(const Path& path, CardBook& book);

}  // namespace tallyfold
