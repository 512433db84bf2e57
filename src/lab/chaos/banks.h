#pragma once

// What the recording clients also send to a ledger that has settlement rules. Any thread may call
// it, with dice of its own.

#include <string>
#include <vector>

#include "lab/chaos/dice.h"
#include "protocol/signing.h"
#include "settlement/rules.h"
#include "tallyfold/v1/ledger.pb.h"

namespace tallyfold::chaos {

class Banks {
 public:
  // Every name that it makes up starts with `prefix`.
  Banks(std::string prefix, const Hash& ledger, const Rules& rules);

  // Whether the registrar is the manual's example key, which anyone can sign with.
  bool can_sign() const { return can_sign_; }

  // A group, an operation on a hold, or another that needs the rules.
  void Invent(Dice& dice, v1::Transaction& transaction) const;
  // Puts a cover in front of the batch of a client that the registrar owns.
  void Sign(Dice& dice, v1::SubmitRequest& request) const;
  std::string PickAccount(Dice& dice) const;

 private:
  template <typename Step>
  void InventStep(Dice& dice, Step& step) const;
  template <typename Step>
  void InventStepOfRules2(Dice& dice, Step& step) const;
  void InventPayment(Dice& dice, v1::Payment& payment) const;
  std::string AssetName(std::uint64_t asset) const;
  std::string PaymentId(std::uint64_t number) const;
  std::string PickBank(Dice& dice) const;
  std::string PickAccount(Dice& dice, std::uint64_t asset) const;

  const std::string prefix_;
  const Hash ledger_;
  const std::vector<SigningKey> keys_;  // The registrar's, and one that it appoints.
  const bool can_sign_;
  const bool has_rules_2_;
};

}  // namespace tallyfold::chaos
