#pragma once

// Plays the first stub of a scenario as a thief of its key would. It has no validator's key, so its
// warrants and certificates are made only of what validators have really signed.

#include <map>
#include <vector>

#include "sim/scenario.h"

namespace tallyfold::sim {

// It takes the scenario's `on_message`.
class Liar {
 public:
  explicit Liar(Scenario& scenario);
  ~Liar() { s_.on_message = nullptr; }

  // Gives the tickets of those that grant the term, added to `roll`.
  wire::Roll Claim(Term term, const std::vector<NodeId>& validators, wire::Roll roll = {});
  // Adds the pledges of those that grant it again.
  void AskAgain(Term term, const std::vector<NodeId>& validators, wire::Warrant& warrant);
  // Both rounds.
  wire::Warrant Win(Term term, const std::vector<NodeId>& validators);

  void Order(Term term, const wire::Warrant& warrant, const BlockPointer& block,
             const std::vector<NodeId>& members);
  bool IsCertified(const BlockPointer& block, Term term) const;
  // Shows them the block's certificate.
  void Publish(Term term, const wire::Warrant& warrant, const BlockPointer& block,
               const std::vector<NodeId>& members);

  // The offers that nodes have sent it.
  const std::vector<wire::Offer>& offers() const { return offers_; }

 private:
  std::map<NodeId, wire::Grant> Ask(wire::Claim claim, const std::vector<NodeId>& validators);

  Scenario& s_;
  std::uint64_t nonce_ = 1 << 20;
  std::map<NodeId, wire::Grant> grants_;  // For that nonce.
  std::vector<wire::Offer> offers_;
};

}  // namespace tallyfold::sim
