#pragma once

#include <string>
#include <string_view>

#include "base/check.h"

namespace tallyfold {

// An operator's request that a node delete older history that does not join the rest.
struct DropRequest {
  bool attached = false;   // What does join it goes too.
  bool last_copy = false;  // The operator agrees to lose whatever no peer holds.
  bool dry_run = false;    // It only says what would go.
  std::string confirmed;   // The description of what the operator has agreed to, if any.
};

inline Status CheckIsConfirmed(std::string_view confirmed, std::string_view description) {
  if (confirmed.empty() || confirmed == description) return {};
  return Error(Code::kMismatch,
               "its history changed meanwhile, so it has dropped nothing. It would now delete {}",
               description);
}

}  // namespace tallyfold
