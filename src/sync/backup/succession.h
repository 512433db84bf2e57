#pragma once

#include <string>
#include <vector>

#include "tallyfold/types.h"

namespace tallyfold {

// How a ledger's validators followed from its first ones. Backups carry it, and never look inside.
struct Succession {
  Hash founders;  // The `validators` of version 0.
  std::vector<std::string> handovers;

  friend bool operator==(const Succession&, const Succession&) = default;
};

}  // namespace tallyfold
