#pragma once

#include <functional>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "engine/marker.h"
#include "stores/ledger/ledger.h"
#include "tallyfold/report.h"

namespace tallyfold {

struct KnownDamage {
  std::vector<LedgerDamage> ledger;
  // The first error in each store. The state finds its own bad bytes again.
  std::vector<Status> state;

  bool empty() const { return ledger.empty() && state.empty(); }
  bool Lists(const LedgerDamage& damage) const;
  bool Lists(const Status& state_error) const;
  bool Includes(const KnownDamage& other) const;
  std::vector<Damage> List() const;
  std::vector<DamageNote> Notes() const;
};

// The damage that reads and the scrub have met in one directory, which outlasts rollbacks until a
// repair. It keeps a bounded amount, since the scrub finds the rest again. Any thread may call it.
class DamageLog {
 public:
  explicit DamageLog(Runtime& runtime) : runtime_(runtime) {}

  void AddLedger(LedgerDamage damage);
  void AddState(const Status& error);
  void Recall(const std::vector<DamageNote>& notes);
  KnownDamage known() const;
  void ForgetLedgerIf(const std::function<bool(const LedgerDamage&)>& is_mended);
  void Clear() { Replace({}); }
  // With what a repair had to leave. That, and damage to still older versions, may then take only
  // half of the room, so that damage that can be mended is always noticed.
  void Replace(KnownDamage left);

 private:
  Runtime& runtime_;
  mutable std::mutex mutex_;
  KnownDamage known_;               // Guarded by mutex_.
  std::vector<LedgerDamage> left_;  // Guarded by mutex_.
};

}  // namespace tallyfold
