#pragma once

#include <functional>

#include "replica/context.h"

namespace tallyfold::replica {

// Asks peers for their headers, or to read their stores back, one at a time, on a thread that it
// starts when it is first used. Runs on the replica's loop.
class HeaderAsker {
 public:
  explicit HeaderAsker(Context& context) : context_(context), thread_(context.runtime) {}

  bool busy() const { return busy_; }
  // `answered` runs on the loop, and only if the peer answers.
  void Ask(NodeId peer, Version version, std::function<void(const Header&)> answered);
  void AskToReadBack(NodeId peer, std::uint64_t ticket,
                     std::function<void(const ReadBackProgress&)> answered);

 private:
  template <typename Answer>
  void Run(std::function<Result<Answer>(Duration timeout)> ask,
           std::function<void(const Answer&)> answered);

  Context& context_;
  bool started_ = false;
  bool busy_ = false;
  EventLoop thread_;
};

}  // namespace tallyfold::replica
