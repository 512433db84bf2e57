#pragma once

#include <cstdint>
#include <map>
#include <mutex>
#include <optional>
#include <string>

#include "settlement/state_keys.h"

namespace tallyfold {

// Checks that the books of a whole state balance as rules 2 keep them: each supply is the total of
// its declared accounts, and the accounts' standing is that of the counted holds. It takes memory
// only for each declared asset. Any thread may call it.
class TrialBalance {
 public:
  // Takes each entry of the state once, in any order.
  Status Add(const EntryList& entries);
  // kInvalid, with what is amiss.
  Status Check() const;

 private:
  struct Asset {
    std::optional<std::uint64_t> supply;
    NetAmount total = 0;
  };

  mutable std::mutex mutex_;  // Guards all of these.
  std::map<std::string, Asset, std::less<>> assets_;
  // Each account's standing less its holds, times a number drawn from its name. They sum to zero.
  __uint128_t held_ = 0;
  __uint128_t holds_ = 0;
};

}  // namespace tallyfold
