#pragma once

#include "base/check.h"
#include "merkle/sha256.h"
#include "protocol/cover_signing.h"
#include "settlement/execution.h"
#include "settlement/ledger_id.h"
#include "settlement/trial_balance.h"

namespace tallyfold {

// Executes a legal block on a new ledger of each kind, whose books must then balance. The seeds
// hold covers of the registrar's, and changes by its key as the only validator.
inline void ExecuteUnderAllRules(const BlockPointer& block) {
  static const auto runtime = NewRealRuntime();
  static const PrefixOwner registrar{1, {OwnerKeyOf(SigningKey::Insecure("R"))}};
  std::ignore = CheckSubmitted(block->transactions, /*as_block=*/false);
  WorkerPool workers(*runtime, "fuzz", 1);
  const Result<BlockPlan> plan =
      PlanBlock(block,
                {.ledger = Sha256(kSharedLedgerId),
                 .validators = Sha256(SigningKey::Insecure("R").public_key().view())},
                workers);
  for (const Rules& rules :
       {Rules{}, Rules{1}, Rules{1, registrar}, Rules{2}, Rules{2, registrar}}) {
    std::vector<Value> values(plan->read_slots.size());
    for (std::size_t i = 0; i < values.size() && rules.number > 0; ++i) {
      if (plan->keys[plan->read_slots[i]] == kRulesKey) values[i] = EncodeRules(rules);
    }
    const Result<Execution> execution = ExecuteBlock(*plan, values, workers);
    TF_CHECK(execution.ok());
    EntryList state;
    for (const Update& update : execution->updates) {
      if (update.value) state.Add(update.key_hash, update.key, *update.value);
    }
    TrialBalance books;
    TF_CHECK(books.Add(state).ok() && books.Check().ok());
  }
}

}  // namespace tallyfold
