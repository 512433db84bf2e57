#pragma once

// The small files that a member keeps in its pin's folder. Setting keys.pin changes that folder,
// so whatever is still beside the key counts until the new folder has its own. It is copied and
// never removed, since another ledger's member may share that key.

#include <string_view>

#include "node/config/node_config.h"

namespace tallyfold {

inline constexpr std::string_view kBackupNote = ".backup";
inline constexpr std::string_view kCardsNote = ".cards";
inline constexpr std::string_view kFoundingNote = ".founded";
inline constexpr std::string_view kHoldsNote = ".holds";

// Where a note is written.
Path NotePath(const NodeConfig& config, std::string_view kind);
// Where it is read.
Path FindNote(const NodeConfig& config, std::string_view kind);
// For a start, since the key's folder may not last.
Status CarryNotesOver(const NodeConfig& config);

// kInvalid, with the way out, while a halt waits beside the key, where a start would not look.
Status CheckNoHaltIsLeftBehind(const NodeConfig& config);

}  // namespace tallyfold
