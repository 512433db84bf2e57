#pragma once

#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "stores/ledger/ledger.h"
#include "tallyfold/report.h"

namespace tallyfold {

struct KnownDamage {
  std::vector<LedgerDamage> ledger;
  std::optional<Status> state;  // The first error. The state finds its own bad bytes again.

  bool empty() const { return ledger.empty() && !state; }
  std::vector<Damage> List() const;
};

// The damage that reads and the scrub have met in one directory, which outlasts rollbacks until a
// repair. It keeps a bounded amount, since the scrub finds the rest again. Any thread may call it.
class DamageLog {
 public:
  explicit DamageLog(Runtime& runtime) : runtime_(runtime) {}

  void AddLedger(LedgerDamage damage);
  void AddState(const Status& error);
  KnownDamage known() const;
  void Clear();

 private:
  Runtime& runtime_;
  mutable std::mutex mutex_;
  KnownDamage known_;  // Guarded by mutex_.
};

}  // namespace tallyfold
