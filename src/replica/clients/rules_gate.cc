#include "replica/clients/rules_gate.h"

#include "base/check.h"
#include "protocol/era.h"

namespace tallyfold::replica {

Result<bool> RulesGate::Pass(const Replica& replica, const ByteList& transactions) {
  const Committed committed = replica.engine()->committed().value_or(Committed());
  Look look{committed.header.validators, EraOf(TermOf(committed)), committed.header.version};
  std::unique_lock lock(mutex_);
  const std::optional<Look> last = last_;
  lock.unlock();
  const bool still_holds = last && last->validators == look.validators && last->era == look.era &&
                           last->version <= look.version;
  if (still_holds && last->has_rules) return true;
  // A change's own version still names the old validators, so whatever needs rules looks again.
  const Status without_rules = CheckWithoutRules(transactions);
  if (still_holds && without_rules.ok()) return false;

  const auto snapshot = replica.ReadAt(look.version);
  const Result<Rules> rules = snapshot.ok() ? RulesAt(**snapshot) : snapshot.status();
  if (!rules.ok()) {
    // Nothing in them can expire, so they do without a tick.
    if (without_rules.ok()) return false;
    return Error(Code::kNotReady, "this node cannot read the ledger's rules: {}",
                 rules.status().message());
  }
  look.has_rules = rules->number > 0;
  lock.lock();
  last_ = look;
  if (!look.has_rules) TF_TRY(without_rules);
  return look.has_rules;
}

}  // namespace tallyfold::replica
