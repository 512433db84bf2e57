#pragma once

#include <optional>
#include <vector>

#include "merkle/accumulator.h"
#include "merkle/ledger_leaves.h"
#include "protocol/genesis.h"
#include "tallyfold/v1/ledger.pb.h"

namespace tallyfold {

TreeHead HeadOf(const Header& header);
// The result points into a transaction's leaf.
Result<TransactionRecords> ReadLeaf(std::string_view leaf);

// Whether two entries say the same of a key, whatever their proofs.
bool SameContent(const v1::Entry& a, const v1::Entry& b);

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
  Status Check(const v1::FindVersionRequest& request, const v1::FindVersionReply& reply);
  // The records point into the reply. There is at least one, unless none was asked for.
  struct Leaves {
    std::uint64_t transaction_count = 0;  // Of the whole version.
    std::vector<TransactionRecords> records;
  };
  Result<Leaves> Check(const v1::GetLeavesRequest& request, const v1::GetLeavesReply& reply);

 private:
  Result<Header> GenesisHeader();

  const Genesis genesis_;
  std::optional<Header> genesis_header_;
  std::optional<Header> certified_;  // The last one whose signatures were checked.
};

}  // namespace tallyfold
