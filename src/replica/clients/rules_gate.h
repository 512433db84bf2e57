#pragma once

#include <mutex>
#include <optional>

#include "replica/replica.h"

namespace tallyfold::replica {

// Tells submissions whether the ledger has settlement rules. The committed state decides that, and
// not the genesis file, which may have been edited. Any thread may call it, and may read the disk.
class RulesGate {
 public:
  // Whether it has any. It fails if the transactions need later ones than it has.
  Result<bool> Pass(const Replica& replica, const ByteList& transactions);
  // A node that is behind must not call a request invalid by rules that have changed since. So if
  // Pass would, this waits for a fresh read, and fails with kNotReady if there is none in time.
  Status CatchUp(Replica& replica, const ByteList& transactions, Duration timeout);

 private:
  // Rules change only with the validators, or when a new era gives versions up.
  struct Look {
    Hash validators;
    std::uint64_t era = 0;
    Version version{};
    std::uint64_t rules = 0;
  };

  std::mutex mutex_;
  std::optional<Look> last_;  // Guarded by mutex_.
};

}  // namespace tallyfold::replica
