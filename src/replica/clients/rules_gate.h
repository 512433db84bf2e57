#pragma once

#include <atomic>

#include "replica/replica.h"

namespace tallyfold::replica {

// Tells submissions whether the ledger has settlement rules. The committed state decides that, and
// not the genesis file, which may have been edited. Any thread may call it, and may read the disk.
class RulesGate {
 public:
  // Whether it has them. It fails if the transactions need them, and it has not.
  Result<bool> Pass(const Replica& replica, const ByteList& transactions);
  // A block has found them.
  void NoteRules() { has_rules_ = true; }

 private:
  std::atomic<bool> has_rules_ = false;
  std::atomic<bool> has_looked_ = false;  // After that, only transactions that need them look.
};

}  // namespace tallyfold::replica
