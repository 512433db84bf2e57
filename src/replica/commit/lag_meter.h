#pragma once

#include <algorithm>
#include <optional>

#include "tallyfold/runtime.h"
#include "tallyfold/types.h"

namespace tallyfold::replica {

// How much later than a quorum this node commits. It times one version at a time, from the news
// that a quorum holds it. So a network that is slow everywhere shows no lag.
class LagMeter {
 public:
  void Update(Time now, Version committed, Version acknowledged) {
    if (awaited_ && committed >= *awaited_) {
      last_ = now - since_;
      awaited_.reset();
    }
    if (awaited_ || committed >= acknowledged) return;
    awaited_ = acknowledged;
    since_ = now;
  }

  // Zero while it holds all that a quorum does.
  Duration Lag(Time now) const { return awaited_ ? std::max(last_, now - since_) : Duration{}; }

 private:
  std::optional<Version> awaited_;
  Time since_;
  Duration last_{};
};

}  // namespace tallyfold::replica
