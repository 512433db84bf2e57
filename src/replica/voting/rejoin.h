#pragma once

// Rule A16. While the others certify, a healer need close no term. It finds a version that no vote
// which it has forgotten can be above, and has healed once it has committed that.
//
//   step        it waits for
//   the stub    to answer that it knows the healer's seat, and so counts no earlier process
//   round one   the boot ids of a quorum of other validators that have healed
//   round two   the same processes, at the stub's term, to note the seat and say what they logged
//
// One of that quorum has logged each version that was certified before the healer started, and no
// vote leads its voter's commit point by more than kLeadVersions. So the bound rests on nothing
// that a stub says, and a stub that orders two chains in a term gets no second vote from it.

#include <map>
#include <optional>

#include "protocol/two_rounds.h"
#include "replica/voting/voter.h"

namespace tallyfold::replica {

// Runs on a validator's loop.
class Rejoin {
 public:
  struct Footing {
    Term term{};
    Version horizon{};
  };

  Rejoin(Context& context, const Voter& voter, wire::Seating seating);

  // Returns false for an answer to another question.
  bool OnAnswer(NodeId from, const wire::Answer& answer);
  void Drive(Time now);

  // Empty until its rounds are done, and again if one of their answers turns out not to count.
  const std::optional<Footing>& footing() const { return footing_; }

 private:
  void Begin();
  void AskStubs(Time now);

  Context& context_;
  const Voter& voter_;
  const wire::Seating seating_;

  wire::Ask stub_ask_;
  std::optional<Term> term_;  // As the first stub to answer has it.
  std::size_t attempts_ = 0;
  Time ask_stubs_at_ = Time::min();
  std::optional<TwoRounds<wire::Answer>> rounds_;
  std::optional<Footing> footing_;
};

}  // namespace tallyfold::replica
