#pragma once

// The stub orders nothing that would end an orphan hold (settlement/orphan_holds.h). Execution
// cannot refuse one, since ledgers that have ended one must keep their roots.
//
// A stub has no state, so it asks the validators about each hold that may be an orphan: those that
// the opening file shows, or all if it has never read that. The word of more than a third clears a
// hold. Short of that, the file or any one validator bars it. One of which nobody knows anything
// passes only once every validator has said so.

#include <cstddef>
#include <optional>
#include <set>
#include <vector>

#include "orderer/stub_context.h"

namespace tallyfold::orderer {

// For one offer. Runs on the stub's loop.
class HoldInquiry {
 public:
  // Nothing if the transactions can end no orphan.
  static std::optional<HoldInquiry> For(StubContext& context, const ByteList& transactions);

  std::uint64_t nonce() const { return question_.nonce; }
  void OnAnswer(NodeId from, const wire::HoldsJudged& answer);
  // Nothing until it is decided. Then kInvalid bars the offer, and kOverloaded says that too few
  // validators answered.
  std::optional<Status> Drive(Time now);

 private:
  struct Findings {
    std::size_t funded_by = 0;
    bool accused = false;
  };

  HoldInquiry(StubContext& context, wire::JudgeHolds question);

  StubContext& context_;
  wire::JudgeHolds question_;
  Time began_;
  Time ask_at_;
  std::vector<Findings> findings_;  // For each key.
  std::set<NodeId> answered_;
  std::optional<Time> had_quorum_at_;
};

}  // namespace tallyfold::orderer
