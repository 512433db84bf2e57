#pragma once

#include <memory>
#include <optional>
#include <utility>
#include <vector>

#include "merkle/accumulator.h"
#include "merkle/ledger_leaves.h"
#include "protocol/genesis.h"
#include "rpc/cards/card_book.h"
#include "tallyfold/v1/ledger.pb.h"

namespace tallyfold {

TreeHead HeadOf(const Header& header);
// The result points into a transaction's leaf.
Result<TransactionRecords> ReadLeaf(std::string_view leaf);

// Whether two entries say the same of a key, whatever their proofs.
bool SameContent(const v1::Entry& a, const v1::Entry& b);

// Checks a node's replies against the genesis and the handovers that follow from it, trusting
// nothing else. A reply that fails is kCorrupt, or kUnavailable if its node may only be an epoch
// behind. One thread at a time may call it.
class Verifier {
 public:
  // The genesis state is read only for a ledger that is still at version 0.
  // It asks the book's members for any handover that it lacks, and trusts only the newest epoch
  // (M8). With a book that is offline, it is the same as the next.
  Verifier(Genesis genesis, const std::shared_ptr<CardBook>& book);
  // For what was saved long ago. It asks nobody, and trusts each epoch for its own versions.
  Verifier(Genesis genesis, MemberChain chain);
  explicit Verifier(const Genesis& genesis) : Verifier(genesis, MemberChain(genesis.Founders())) {}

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
    bool has_abridged = false;  // Such records have no events or writes.
  };
  Result<Leaves> Check(const v1::GetLeavesRequest& request, const v1::GetLeavesReply& reply);

 private:
  Result<Header> GenesisHeader();
  Status CheckSignatures(const Certificate& certificate);
  Status SeekEpochOf(const Header& header);

  const Genesis genesis_;
  const std::shared_ptr<CardBook> book_;
  MemberChain chain_;
  std::optional<Hash> unknown_;  // The last validators that no member knew of.
  std::optional<Header> genesis_header_;
  std::optional<std::pair<Header, Term>> certified_;  // The last one whose signatures were checked.
};

}  // namespace tallyfold
