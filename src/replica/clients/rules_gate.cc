#include "replica/clients/rules_gate.h"

#include "base/check.h"
#include "protocol/era.h"

namespace tallyfold::replica {
namespace {

Result<Rules> ReadRules(const Replica& replica, Version version) {
  const auto snapshot = replica.ReadAt(version);
  Result<Rules> rules = snapshot.ok() ? RulesAt(**snapshot) : snapshot.status();
  if (rules.ok()) return rules;
  return Error(Code::kNotReady, "this node cannot read the ledger's rules: {}",
               rules.status().message());
}

// A stub knows the founding rules only from its genesis file. If it ordered a change that then
// failed by the ledger's own, it would order nothing more.
Status CheckFirstChange(const Replica& replica, const Header& header, std::string_view bytes) {
  TF_ASSIGN(const SignedChange change, DecodeChange(bytes));
  if (change.record.epoch != Epoch{1}) return {};
  TF_ASSIGN(Rules rules, ReadRules(replica, header.version));
  // In a later epoch it is a retry, or the stub refuses it.
  if (header.validators != replica.engine()->founders()) return {};
  return CheckProposal(FoundingSet(header.ledger, change.previous, std::move(rules)),
                       change.record);
}

}  // namespace

Result<bool> RulesGate::Pass(const Replica& replica, const ByteList& transactions) {
  const Committed committed = replica.engine()->committed().value_or(Committed());
  if (IsLoneChange(transactions))
    TF_TRY(CheckFirstChange(replica, committed.header, transactions[0]));
  Look look{committed.header.validators, EraOf(TermOf(committed)), committed.header.version};
  std::unique_lock lock(mutex_);
  const std::optional<Look> last = last_;
  lock.unlock();
  const bool still_holds = last && last->validators == look.validators && last->era == look.era &&
                           last->version <= look.version;
  // A change's own version still names the old validators, so whatever needs more looks again.
  if (still_holds && CheckUnderRules(transactions, last->rules).ok()) return last->rules > 0;

  const Result<Rules> rules = ReadRules(replica, look.version);
  // Nothing in them can expire, so they do without a tick.
  if (!rules.ok() && CheckUnderRules(transactions, 0).ok()) return false;
  TF_TRY(rules.status());
  look.rules = rules->number;
  lock.lock();
  last_ = look;
  lock.unlock();
  TF_TRY(CheckUnderRules(transactions, look.rules));
  return look.rules > 0;
}

Status RulesGate::CatchUp(Replica& replica, const ByteList& transactions, Duration timeout) {
  if (CheckUnderRules(transactions, 0).ok() ||
      Pass(replica, transactions).status().code() != Code::kInvalid) {
    return {};
  }
  const Status fresh = replica.ReadFresh(timeout).status();
  if (fresh.ok()) return {};
  return Error(Code::kNotReady, "this node cannot tell whether the ledger has settlement rules: {}",
               fresh.message());
}

}  // namespace tallyfold::replica
