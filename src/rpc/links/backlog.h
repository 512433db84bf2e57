#pragma once

// The blocks and replies that wait in all of a member's links. Slow links come to hold different
// ones, so a bound for each link is none for the member. What is refused is asked for again.
//
//   they take              refused to
//   over half the limit    a link that is behind
//   over three quarters    also any follower, whom no commit waits for
//   over the limit         everyone

#include <cstddef>
#include <map>
#include <memory>
#include <string>

namespace tallyfold::links {

// One thread at a time may call it.
class Backlog {
 public:
  using Message = std::shared_ptr<const std::string>;
  struct Taker {
    bool is_behind = false;
    bool can_wait = false;
  };

  explicit Backlog(std::size_t limit_bytes) : limit_bytes_(limit_bytes) {}

  // Null if it is refused. Otherwise the message counts, once, while any link holds the result.
  Message Admit(Message message, Taker taker);

 private:
  const std::size_t limit_bytes_;
  std::map<const std::string*, std::weak_ptr<const std::string>> waiting_;
};

}  // namespace tallyfold::links
