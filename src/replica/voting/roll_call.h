#pragma once

// A healer's third round (A8). One who closed a term for it may restart, forget that, and rejoin
// the term (A16), and so may each of the others in turn. But once a quorum have had it closed at
// one moment, nobody can. Answers from the same processes, after the last has closed, show that.

#include <algorithm>
#include <map>
#include <vector>

#include "protocol/canvass.h"
#include "replica/context.h"

namespace tallyfold::replica {

// Runs on a validator's loop.
class RollCall {
 public:
  using Answers = std::map<NodeId, wire::Answer>;

  // `closers` are the second round's answers so far, which include the healer's own.
  RollCall(Context& context, const Answers& closers)
      : context_(context),
        canvass_(context.genesis, context.self(),
                 wire::Ask{.nonce = context.runtime.Random(), .of_unhealed_too = true},
                 context.timing.retry, context.timing.takeover / 2) {
    for (std::size_t i = 0; i < context.genesis.validators.size(); ++i) {
      if (!closers.contains(Genesis::Validator(i))) canvass_.Skip(Genesis::Validator(i));
    }
    for (const auto& [validator, answer] : closers) boots_[validator] = answer.boot;
  }

  // Returns false for an answer to another question.
  bool OnAnswer(NodeId from, const wire::Answer& answer) { return canvass_.Update(from, answer); }
  void Drive(Time now) { canvass_.Drive(context_.messenger, now); }

  // Those of the closers that have not been shown to run still.
  std::vector<NodeId> Missing(const Answers& closers) const {
    std::vector<NodeId> missing;
    for (const auto& [validator, answer] : closers) {
      if (validator != context_.self() && !IsPresent(validator)) missing.push_back(validator);
    }
    return missing;
  }

 private:
  bool IsPresent(NodeId validator) const {
    const auto reply = canvass_.replies().find(validator);
    const auto boot = boots_.find(validator);
    return reply != canvass_.replies().end() && boot != boots_.end() &&
           reply->second.boot == boot->second;
  }

  Context& context_;
  Canvass<wire::Answer> canvass_;
  std::map<NodeId, wire::BootId> boots_;
};

}  // namespace tallyfold::replica
