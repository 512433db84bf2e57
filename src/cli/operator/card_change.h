#pragma once

#include <optional>
#include <string>

#include "node/config/target.h"

namespace tallyfold {

// Whatever is not set stays as it is.
struct CardChange {
  std::optional<TlsIdentity> identity;
  std::optional<std::string> address;
  bool joins = false;  // The card gains the member's name, for those who have no entry for it.
};

// Signs a member's next card, puts it in its files, and has it reload them if it runs. If the
// member refuses, the files are put back. Gives whether a running member has taken the card.
Result<bool> ChangeCard(const TargetArguments& member, const CardChange& change);

// Gives false if the member cannot be reached, or then has no card of that serial.
Result<bool> ReloadIfRunning(const ClientOptions& member, std::uint64_t least_serial = 0);

}  // namespace tallyfold
