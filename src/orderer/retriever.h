#pragma once

// Gets the blocks that a stub inherits from the validators that hold them.
//
// - A block may take any time to arrive. Only silence counts against its holders.
// - Copies share the stub's link, so while one is arriving it seldom asks for another. It must at
//   last, since the narrow link may be that holder's own.
// - A slow block that few are known to hold may never have committed. The stub then tries, ever
//   more seldom, for a new term from a quorum without it.
// - It outlasts a term, which may end while a block is on its way.

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "orderer/campaign.h"
#include "orderer/stub_context.h"

namespace tallyfold::orderer {

// Runs on the stub's loop.
class Retriever {
 public:
  explicit Retriever(StubContext& context) : context_(context) {}

  // Begins a term. It keeps what it has of these blocks, and drops the others.
  void Seek(const std::vector<Inheritance::Voted>& blocks, Time now);
  // Takes a block that it seeks, and ignores any other.
  void Take(const BlockPointer& block, Time now);
  void OnSupply(const wire::Supply& supply, Time now);
  // The block that a new term should try to do without, if such a try is due.
  std::optional<wire::BlockId> TakeBlockToAvoid(Time now);
  // Asks for what it lacks, if that is due.
  void Drive(Time now);
  // No later term will inherit these versions.
  void ForgetThrough(Version certified);

  // Null until it has come.
  BlockPointer Find(Version version) const;
  // How long this term has lasted beyond the time in which one slow holder is got round.
  Duration OverdueFor(Time now) const;
  // When the term began, or a block last came or was seen to be arriving.
  Time progressed_at() const { return progressed_at_; }

 private:
  struct Sought {
    Inheritance::Voted voted;
    BlockPointer block;
    bool is_asked_for = false;
  };

  // Looks at what is arriving, and says whether to repeat its questions.
  bool IsOverdue(Time now);
  void Ask(Sought& sought, Version above);

  StubContext& context_;
  std::map<Version, Sought> sought_;
  std::set<NodeId> asked_;    // Those that it has asked for any of them.
  std::set<NodeId> sending_;  // Those of them from which something was arriving at the last look.
  Time waiting_since_;        // When it first asked for the oldest that it lacks, or last got one.
  Time began_;
  Time asked_at_;
  Time progressed_at_;
  Time look_at_;
  Time avoid_at_;
  Duration avoid_wait_{};
};

}  // namespace tallyfold::orderer
