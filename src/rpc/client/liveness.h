#pragma once

// Tells a node that is paused or gone from one that waits for a slow ledger, which still answers a
// ping. Clients that share one send a node one ping at a time, and few while it answers any of
// them.

#include <chrono>
#include <map>
#include <mutex>
#include <optional>
#include <string>

#include "rpc/endpoint.h"
#include "tallyfold/runtime.h"

namespace tallyfold {

// Any thread may call it.
class Liveness {
 public:
  using Clock = std::chrono::steady_clock;
  // A node that keeps a request waiting is pinged once it has said nothing for this long.
  static constexpr Duration kQuiet = std::chrono::milliseconds(100);

  // Of any call, a ping too.
  void NoteAnswer(const Endpoint& node, Clock::time_point now);
  bool WasHeardSince(const Endpoint& node, Clock::time_point time);

  // If a ping is due, the caller must send it, and then call EndPing.
  bool BeginPing(const Endpoint& node, Clock::time_point now);
  void EndPing(const Endpoint& node, bool was_answered, Clock::time_point now);

  struct Silence {
    Clock::time_point since;  // The ping, or any later answer.
    Duration usual{};         // The longest that a ping has taken lately.
  };
  // Empty unless a ping is under way.
  std::optional<Silence> SilenceOf(const Endpoint& node);
  Clock::time_point NextPing(const Endpoint& node);

 private:
  struct Node {
    Clock::time_point heard;
    Clock::time_point pinged;
    bool awaits_ping = false;
    std::optional<Duration> usual;
  };
  static Clock::time_point NextPing(const Node& node);

  std::mutex mutex_;
  std::map<std::string, Node> nodes_;  // By address. Guarded by mutex_.
};

}  // namespace tallyfold
