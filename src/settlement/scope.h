#pragma once

// What a reader that is confined to some prefixes may see and send. docs/reference/scopes.md has
// the rules in full.
//
// - It sees a transaction of its own client or payment id with all its steps.
// - Of any other it sees only the steps that name something of its own, and only if they ran.
// - It never sees the value of another's account.

#include <functional>
#include <optional>
#include <set>
#include <string>
#include <string_view>

#include "merkle/ledger_leaves.h"
#include "settlement/mentions.h"
#include "settlement/transaction.h"
#include "tallyfold/block.h"
#include "tallyfold/status.h"

namespace tallyfold {

// It is immutable, so any thread may call it.
class Scope {
 public:
  using Prefixes = std::set<std::string, std::less<>>;

  explicit Scope(Prefixes prefixes) : prefixes_(std::move(prefixes)) {}

  // Whether an account, a record, a client or an id is under one of its prefixes.
  bool Has(std::string_view name) const;
  // Its own keys, the holds from or to its accounts, and what is public: supplies, time and rules.
  bool MayRead(std::string_view state_key) const;

  // kDenied unless each step names something of its own, and the receipt can be proved to it.
  Status CheckSubmitted(const Transaction& transaction) const;

  // Nothing if it may not know of the transaction. Otherwise the records are well formed, and are
  // the same as before unless something had to be left out. A cover is not shown, since only its
  // batch says whose it is.
  Result<std::optional<StoredTransaction>> Abridge(const TransactionRecords& records) const;

  friend bool operator==(const Scope&, const Scope&) = default;

 private:
  bool Owns(const NamedKey& key) const;
  bool IsPartyTo(const Transaction& step) const;
  bool HasSent(const Transaction& transaction) const;
  Status KeepOwnSteps(Transaction& transaction, std::string& events) const;

  Prefixes prefixes_;
};

inline TransactionRecords RecordsIn(const StoredTransaction& stored) {
  return {stored.transaction, stored.outcome, stored.events, stored.write_set};
}

// Whether Abridge left something out.
inline bool IsAbridged(const StoredTransaction& shown, const TransactionRecords& whole) {
  return shown.transaction != whole.transaction || shown.write_set != whole.write_set;
}

}  // namespace tallyfold
