#pragma once

// The blocks and replies that wait in all of a member's links. Slow links come to hold different
// ones, so a bound for each link is none for the member. What is refused is asked for again.
//
//   they take              refused to
//   over half the limit    a link that is behind, counting its own message unless that is alone
//   over three quarters    also any follower, whom no commit waits for
//   over the limit         everyone

#include <cstddef>
#include <map>
#include <memory>
#include <string>

#include "base/transport.h"

namespace tallyfold::links {

// One thread at a time may call it.
class Backlog {
 public:
  using Message = std::shared_ptr<const std::string>;
  static constexpr std::size_t kSmallBytes = 64 << 10;  // Such a message is never refused.
  struct Taker {
    bool is_behind = false;
    bool can_wait = false;
  };

  explicit Backlog(std::size_t limit_bytes) : limit_bytes_(limit_bytes) {}

  // Null if it is refused. Otherwise the message counts, once, while any link holds the result.
  // Messages with the same bytes give the same result.
  Message Admit(Message message, Taker taker);
  // Notes how long a validator's last large message took. Gives the longest in the fastest quorum.
  Duration NoteWait(NodeId validator, Duration wait);
  void ForgetWait(NodeId member) { waits_.erase(member); }

 private:
  const std::size_t limit_bytes_;
  std::map<const std::string*, std::weak_ptr<const std::string>> waiting_;
  std::map<NodeId, Duration> waits_;
};

}  // namespace tallyfold::links
