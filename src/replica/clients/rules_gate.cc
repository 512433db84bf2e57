#include "replica/clients/rules_gate.h"

#include "base/check.h"

namespace tallyfold::replica {

Result<bool> RulesGate::Pass(const Replica& replica, const ByteList& transactions) {
  if (has_rules_) return true;
  const Status without_rules = CheckWithoutRules(transactions);
  if (without_rules.ok() && has_looked_) return false;

  const std::optional<Committed> committed = replica.engine()->committed();
  const auto snapshot = replica.ReadAt(committed ? committed->header.version : Version{0});
  const Result<Rules> rules = snapshot.ok() ? RulesAt(**snapshot) : snapshot.status();
  if (!rules.ok()) {
    // Nothing in them can expire, so they do without a tick.
    if (without_rules.ok()) return false;
    return Error(Code::kNotReady, "this node cannot read the ledger's rules: {}",
                 rules.status().message());
  }
  if (rules->number > 0) {
    has_rules_ = true;
    return true;
  }
  has_looked_ = true;
  TF_TRY(without_rules);
  return false;
}

}  // namespace tallyfold::replica
