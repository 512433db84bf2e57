#pragma once

#include <optional>
#include <vector>

#include "replica/genesis.h"
#include "tallyfold/v1/ledger.pb.h"

namespace tallyfold {

// Checks a node's replies against the genesis, trusting nothing else. A reply that fails is
// kCorrupt. One thread at a time may call it.
class Verifier {
 public:
  // The genesis state is read only for a ledger that is still at version 0.
  explicit Verifier(Genesis genesis) : genesis_(std::move(genesis)) {}

  // Gives the header that the validators vouch for.
  Result<Header> Check(const v1::Confirmation& confirmation);
  // The request must have asked for proofs.
  Status Check(const v1::GetBatchRequest& request, const v1::GetBatchReply& reply);
  Status Check(const v1::GetTransactionRequest& request, const v1::GetTransactionReply& reply);

 private:
  Result<Header> GenesisHeader();

  const Genesis genesis_;
  std::optional<Header> genesis_header_;
  std::optional<Header> certified_;  // The last one whose signatures were checked.
};

}  // namespace tallyfold
