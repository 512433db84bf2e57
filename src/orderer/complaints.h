#pragma once

// Tells a standby when the stub that it hears orders nothing, whatever that one's bulletins say. A
// node complains, and a quorum must bear it out, since the fault may be that node's. Safety does
// not depend on it.

#include <optional>

#include "orderer/stub_context.h"
#include "protocol/canvass.h"

namespace tallyfold::orderer {

// Runs on the stub's loop.
class Complaints {
 public:
  explicit Complaints(StubContext& context) : context_(context) {}

  // For each bulletin of another stub.
  void NoteTerm(Term term, Time now);
  void OnComplaint(NodeId from, const wire::Complaint& complaint, Time now);
  // Gives the term, once a quorum that can vote has committed no more than the node had.
  std::optional<Term> OnAnswer(NodeId from, const wire::Answer& answer, Time now);

 private:
  struct Inquiry {
    Canvass<wire::Answer> canvass;
    Version committed{};
    Time lapses_at;
  };

  StubContext& context_;
  Term term_{};
  Time heard_since_;
  std::optional<Inquiry> inquiry_;
};

}  // namespace tallyfold::orderer
