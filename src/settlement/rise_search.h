#pragma once

// Searches history for where a number that never falls, such as the time or a client's sequence,
// reached a value.

#include <cstdint>
#include <functional>
#include <span>

#include "tallyfold/engine.h"

namespace tallyfold {

struct NumberAtVersion {
  std::uint64_t version = 0;
  std::uint64_t number = 0;
};

struct Rise {
  Version reached{};  // The oldest version that was seen to have reached the value.
  // Why an older one may have too. If it is kPruned, it names the versions that are lacking.
  Status doubt;
};

// The number has reached `wanted` at `newest`. The search goes down from there, through each of
// the `held` spans. Versions that cannot be read matter only if the rise may lie among them.
Result<Rise> FindRise(std::uint64_t wanted, const NumberAtVersion& newest,
                      std::span<const VersionSpan> held,
                      const std::function<Result<std::uint64_t>(Version)>& number_at);

}  // namespace tallyfold
