#pragma once

// Release 0.4.0 could found a ledger with an orphan: a hold that lacks its accounts. Whoever opens
// them chooses the asset that it pays out, and the state then looks like that of a funded hold.
// Execution cannot refuse to end one, since a ledger that has done so must keep its roots.
//
// So there is one rule. A hold counts as funded only if the member knows the names of the opening
// state's orphans, and this is none of them. A stub orders nothing that names any other hold, and a
// node marks it in an export.

#include <functional>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <utility>

#include "tallyfold/status.h"
#include "tallyfold/types.h"

namespace tallyfold {

// As the state has them.
using HoldKeys = std::set<std::string, std::less<>>;

// Any thread may call it.
class OrphanHolds {
 public:
  OrphanHolds() = default;  // There are none.
  explicit OrphanHolds(HoldKeys keys) : keys_(std::move(keys)) {}
  static OrphanHolds Unknown();

  bool is_known() const { return keys_.has_value(); }
  bool MayInclude(std::string_view key) const { return !keys_ || keys_->contains(key); }
  // kInvalid, with the way out, if a transaction places or ends a hold that may be an orphan.
  // Placing counts, since the money could not be released.
  Status CheckUnused(const ByteList& transactions) const;

 private:
  std::optional<HoldKeys> keys_ = HoldKeys();
};

}  // namespace tallyfold
