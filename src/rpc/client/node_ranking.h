#pragma once

#include <chrono>
#include <cstddef>
#include <map>
#include <mutex>
#include <random>
#include <set>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "rpc/endpoint.h"

namespace tallyfold {

// Remembers which nodes have lately failed a client or kept it waiting. Clients that share one
// learn from each other. Any thread may call it.
class NodeRanking {
 public:
  using Clock = std::chrono::steady_clock;

  // `own` names the nodes that clients come back to, such as those at their site.
  explicit NodeRanking(std::set<std::string> own = {}) : own_(std::move(own)) {}

  void NoteSlow(const Endpoint& node, Clock::time_point now);
  // It failed a request promptly, as while it restarts. One of the client's own is soon tried
  // again.
  void NoteFailed(const Endpoint& node, Clock::time_point now);
  // Only of the client's own. A connection from before then is probably dead.
  bool HasFailedSince(const Endpoint& node, Clock::time_point time);
  void NoteAnswered(const Endpoint& node, Clock::time_point asked_at);
  // Whether it has answered a request that was sent after this time, and has not been slow since.
  bool HasAnsweredSince(const Endpoint& node, Clock::time_point time);

  // The order in which to ask: `current`, then the others at random, which keeps the clients of a
  // failed node from crowding one neighbour. Slow nodes come last, the most recently slow at the
  // end. Of the rest, the client's own come before all others.
  std::vector<std::size_t> Order(std::span<const Endpoint> nodes, std::size_t current,
                                 Clock::time_point now);

 private:
  void Shun(const Endpoint& node, Clock::time_point until);

  const std::set<std::string> own_;
  std::mutex mutex_;                                     // Guards the rest.
  std::map<std::string, Clock::time_point> slow_until_;  // By address.
  std::map<std::string, Clock::time_point> answered_;    // When the newest such was sent.
  std::map<std::string, Clock::time_point> failed_;
  std::minstd_rand random_{std::random_device()()};
};

}  // namespace tallyfold
