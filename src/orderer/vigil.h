#pragma once

// Tells a stub whose process has gone from one that is only busy, well within the takeover time.
//
// Each stub sends the others a pulse from a thread that does nothing else, so neither a large block
// nor a campaign holds one up. How long a silence must last follows the gaps that there have been,
// so a busy machine or an uneven link lengthens it. Time in which the watcher did not run itself
// counts as no silence.

#include <cstdint>
#include <map>

#include "base/transport.h"
#include "protocol/timing.h"

namespace tallyfold::orderer {

// It does no I/O. One thread at a time may use it.
class Vigil {
 public:
  static constexpr int kPulsesPerHeartbeat = 3;

  explicit Vigil(const Timing& timing) : timing_(timing) {}

  // The watcher calls it whenever it runs.
  void Advance(Time now);
  void OnPulse(NodeId stub, std::uint64_t process, Time now);

  struct Silence {
    Duration so_far{};
    Duration enough = Duration::max();  // To take the stub for gone.
  };
  // No silence is enough for a stub that it has never heard.
  Silence SilenceOf(NodeId stub) const;

 private:
  struct Watched {
    std::uint64_t process = 0;
    Time heard;
    Duration silence{};
    Duration longest_gap{};  // Lately.
  };

  const Timing timing_;
  Time ran_at_ = Time::min();
  std::map<NodeId, Watched> stubs_;
};

}  // namespace tallyfold::orderer
