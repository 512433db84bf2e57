#pragma once

// Asks every member what it holds, before older history that is not attached is deleted (H1). An
// offer of versions says nothing of damage or of a resync, and a rumour may be old.

#include <map>
#include <optional>

#include "replica/custody/census.h"

namespace tallyfold::replica {

// Runs on the replica's loop.
class HolderPoll {
 public:
  // What each member holds that is sound, as in Holding.
  using Answers = std::map<NodeId, VersionRange>;

  HolderPoll(Context& context, Census& census) : context_(context), census_(census) {}

  // No answer to an earlier question counts.
  void Begin(Time now);
  bool under_way() const { return asked_at_.has_value(); }
  // The answers, once, when members have had the time to give them.
  std::optional<Answers> Drive(Time now);

 private:
  Context& context_;
  Census& census_;
  std::optional<Time> asked_at_;
};

}  // namespace tallyfold::replica
