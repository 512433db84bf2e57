#pragma once

namespace tallyfold {

// An operator's request that a node delete the archives that it does not serve.
struct DropRequest {
  bool attached = false;   // Those that it serves go too.
  bool last_copy = false;  // The operator agrees to lose whatever no peer holds.
  bool dry_run = false;    // It only says what would go.
};

}  // namespace tallyfold
