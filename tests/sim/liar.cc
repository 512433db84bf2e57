#include "sim/liar.h"

#include "protocol/warrant.h"

namespace tallyfold::sim {

Liar::Liar(Scenario& scenario) : s_(scenario) {
  s_.oracle().NoteLiar(kStub);
  s_.on_message = [this](NodeId from, NodeId to, const wire::Message& message) {
    if (to != kStub) return;
    if (const auto* offer = std::get_if<wire::Offer>(&message)) offers_.push_back(*offer);
    const auto* const grant = std::get_if<wire::Grant>(&message);
    if (grant != nullptr && grant->granted && grant->nonce == nonce_) grants_[from] = *grant;
  };
}

std::map<NodeId, wire::Grant> Liar::Ask(wire::Claim claim, const std::vector<NodeId>& validators) {
  grants_.clear();
  claim.nonce = ++nonce_;
  claim.badge = wire::BadgeOf(s_.genesis(), kStub);
  s_.oracle().Observe(kStub, claim);
  for (const NodeId validator : validators)
    s_.network().Inject(kStub, validator, wire::Encode(claim));
  s_.Sleep(std::chrono::milliseconds(20));
  return grants_;
}

wire::Roll Liar::Claim(Term term, const std::vector<NodeId>& validators, wire::Roll roll) {
  roll.resize(s_.genesis().validators.size());
  for (const auto& [validator, grant] : Ask({.term = term}, validators)) {
    roll[Number(validator)] = grant.ticket;
  }
  return roll;
}

void Liar::AskAgain(Term term, const std::vector<NodeId>& validators, wire::Warrant& warrant) {
  const wire::Claim claim{.term = term, .again = true, .roll = wire::HashOf(warrant.roll)};
  for (const auto& [validator, grant] : Ask(claim, validators)) {
    warrant.pledges.push_back(PledgeOf(validator, grant));
  }
}

wire::Warrant Liar::Win(Term term, const std::vector<NodeId>& validators) {
  wire::Warrant warrant{Claim(term, validators)};
  AskAgain(term, validators, warrant);
  return warrant;
}

void Liar::Order(Term term, const wire::Warrant& warrant, const BlockPointer& block,
                 const std::vector<NodeId>& members) {
  s_.Announce({.term = term, .head = wire::IdOf(*block), .block = block, .warrant = warrant},
              members);
}

bool Liar::IsCertified(const BlockPointer& block, Term term) const {
  return CheckCertificate(s_.genesis(), s_.VotesFor(block, term)).ok();
}

void Liar::Publish(Term term, const wire::Warrant& warrant, const BlockPointer& block,
                   const std::vector<NodeId>& members) {
  s_.Announce({.term = term,
               .head = wire::IdOf(*block),
               .certified = block->version,
               .acknowledged = block->version,
               .certificate = s_.VotesFor(block, term),
               .warrant = warrant},
              members);
}

}  // namespace tallyfold::sim
