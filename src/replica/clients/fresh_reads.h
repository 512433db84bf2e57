#pragma once

// Rule A7. A read waits for a question that is put after it began, and then for the highest marker
// that a quorum reports. An acknowledged marker is held by a quorum too, and the two quorums share
// more than a third of the validators, so one that has lost nothing.
//
// It then waits for a quorum's pins to hold what this node has committed. If they are slow, it
// takes the version that they do hold, once the answers show that no later one was acknowledged.

#include <deque>
#include <map>
#include <optional>
#include <vector>

#include "protocol/canvass.h"
#include "protocol/seats.h"
#include "replica/context.h"

namespace tallyfold::replica {

// Holds the calls that wait for a version. Runs on the replica's loop.
class FreshReads {
 public:
  FreshReads(Context& context, const Seats& seats) : context_(context), seats_(seats) {}

  void AwaitFresh(Time deadline, Replica::VersionCallback done);
  void AwaitVersion(Version version, Time deadline, Replica::VersionCallback done);
  void OnAnswer(NodeId from, const wire::Answer& answer);

  // `own` is what this node would answer. It has committed `header`, and a quorum's pins hold
  // `pinned`. Returns when it next needs to run.
  Time Drive(Time now, wire::Answer own, const Header& header, Version pinned);
  // Its questions will be put again, to the new validators.
  void Enter();
  void FailAll(const Status& error);

 private:
  struct Waiter {
    Time deadline;
    Replica::VersionCallback done;
  };
  struct Question {
    Canvass<wire::Answer> canvass;
    std::vector<Waiter> waiters;
    Version shown{};  // When it was put.
    // Any quorum will do, so this falls as more answers come.
    std::optional<Version> target;
    Version least{};  // The same by the pins.
    // The commit point when that first reached the target, and until when the pins may lack it.
    std::optional<Version> wanted;
    Time wanted_until = Time::max();
  };

  bool Admit(const Replica::VersionCallback& done);
  void Finish(Waiter& waiter, Result<Version> result);
  void Record(Question& question, NodeId from, const wire::Answer& answer);
  void Expire(Time now, Version committed, Version shown);

  Context& context_;
  const Seats& seats_;
  std::vector<Waiter> unasked_;
  std::deque<Question> questions_;  // Only the last may lack a quorum.
  std::multimap<Version, Waiter> by_version_;
  std::size_t waiting_ = 0;
  Time ask_at_ = Time::min();
  Time expire_at_ = Time::min();
};

}  // namespace tallyfold::replica
