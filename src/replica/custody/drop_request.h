#pragma once

namespace tallyfold {

// An operator's request that a node delete older history that does not join the rest.
struct DropRequest {
  bool attached = false;   // What does join it goes too.
  bool last_copy = false;  // The operator agrees to lose whatever no peer holds.
  bool dry_run = false;    // It only says what would go.
};

}  // namespace tallyfold
