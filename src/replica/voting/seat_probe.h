#pragma once

// Lets a superseded process find out that it is (A12). Its peers send their messages over the
// newest link, which is the other process's, so it may hear nothing at all. The reply to a call
// comes back the way that the call went.

#include "replica/voting/voter.h"

namespace tallyfold::replica {

// Opens a call about a seat, which no sync request does. A wire::Seated follows.
inline constexpr char kSeatCall = 0;

// Runs on the replica's loop, and has a thread of its own once it has something to ask.
class SeatProbe {
 public:
  SeatProbe(Context& context, Voter& voter)
      : context_(context), voter_(voter), caller_(context.runtime) {}
  void Stop() { caller_.Stop(); }

  void Drive(Time now, bool hears_a_stub);
  // The other side: the reply to a validator's call.
  Result<std::string> Reply(NodeId from, Epoch epoch, const wire::Seated& own);

 private:
  Context& context_;
  Voter& voter_;
  bool started_ = false;
  bool calling_ = false;
  std::optional<Time> call_at_;
  EventLoop caller_;
};

}  // namespace tallyfold::replica
