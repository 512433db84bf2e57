#pragma once

// Every version but 0 has a certificate, which shows a node that it is on the network's ledger.
// Version 0 has only the node's own genesis file. So a node builds nothing until a quorum has named
// the same ledger and validators, and serves version 0 only once a quorum has the same state root.

#include <cstddef>
#include <optional>
#include <string>
#include <vector>

#include "replica/custody/census.h"

namespace tallyfold::replica {

// Runs on the replica's loop.
class GenesisCheck {
 public:
  GenesisCheck(Context& context, Census& census) : context_(context), census_(census) {}

  // `opening` is the node's state root if its commit point is version 0.
  void Drive(Time now, const std::optional<Hash>& opening);

  bool same_ledger() const { return same_ledger_; }
  bool passed() const { return same_ledger_ && (!opening_ || same_opening_); }
  // Why it has not passed.
  const std::string& obstacle() const { return obstacle_; }

 private:
  struct Tally {
    std::size_t agreeing = 0;
    std::vector<NodeId> differing;
    std::vector<NodeId> unheard;
  };
  // Of the validators, on the ledger until that is agreed and then on version 0.
  Tally Count() const;
  void Explain(const Tally& tally);

  Context& context_;
  Census& census_;
  bool same_ledger_ = false;
  std::optional<Hash> opening_;
  bool same_opening_ = false;

  std::string obstacle_;
  bool warned_ = false;
  std::size_t rounds_ = 0;
  Time ask_at_ = Time::min();
};

}  // namespace tallyfold::replica
