#pragma once

#include <cstddef>
#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "tallyfold/runtime.h"
#include "tallyfold/status.h"
#include "tallyfold/types.h"

namespace tallyfold {

// Lets threads that work on different versions share some lanes, such as the state's shards. A lane
// has one holder at a time, and goes through the versions in order. Any thread may call it.
class Turns {
 public:
  Turns(Runtime& runtime, std::size_t lanes, Version first);

  // Waits until some lane has come to `version`, and takes it. After Fail it gives that error.
  Result<std::size_t> Take(Version version);
  // Gives back a lane, which has come to `next`.
  void Pass(std::size_t lane, Version next);
  // Ends every wait, now and later, so a holder that fails need pass nothing on.
  void Fail(const Status& error);
  // The first that Fail was given.
  Status error() const;

 private:
  mutable std::mutex mutex_;  // Guards everything below.
  const std::unique_ptr<Condition> changed_;
  std::vector<std::optional<Version>> lanes_;  // Empty while it is held.
  Status error_;
};

}  // namespace tallyfold
