#include "settlement/block.h"

#include "base/check.h"
#include "settlement/cover.h"
#include "settlement/long_assets.h"
#include "settlement/mentions.h"
#include "settlement/transaction.h"

namespace tallyfold {
namespace {

Status CheckSubmittedOperation(const ByteList& transactions, std::size_t index, bool as_block) {
  if (IsTick(transactions[index])) {
    return Error(Code::kInvalid, "a network keeps its own time, and takes no tick");
  }
  TF_ASSIGN(const Transaction transaction, DecodeTransaction(transactions[index]));
  if (const auto* cover = std::get_if<Cover>(&transaction.operation);
      cover != nullptr && !as_block && !BatchStart(*cover, transactions, index + 1)) {
    return Error(
        Code::kInvalid,
        "a cover must be followed by its whole batch, numbered consecutively by one client");
  }
  return CheckNetworkAssets(transaction);
}

// A ledger never lowers its rules, so ones that no node has would stop it until a release has them.
Status CheckSubmittedChange(const ByteList& transactions) {
  if (transactions.size() > 1) return Error(Code::kInvalid, "a change must be submitted alone");
  TF_ASSIGN(const SignedChange change, DecodeChange(transactions[0]));
  return CheckRules(change.record.rules);
}

}  // namespace

Status CheckBlock(const ByteList& transactions) {
  TF_TRY(CheckBlockSize(transactions.size(), 0));
  std::size_t total_bytes = 0;
  for (std::size_t i = 0; i < transactions.size(); ++i) {
    const Result<std::size_t> bytes = CheckTransaction(transactions[i]);
    if (!bytes.ok()) return bytes.status().During(fmt::format("transaction {}", i + 1));
    total_bytes += *bytes;
  }
  return CheckBlockSize(transactions.size(), total_bytes);
}

Status CheckBlockSize(std::size_t transactions, std::size_t bytes) {
  if (transactions > kMaxBlockTransactions) {
    return Error(Code::kInvalid, "the block has {} transactions, over the limit of 100,000",
                 transactions);
  }
  if (bytes > kMaxBlockBytes) {
    return Error(Code::kInvalid, "the block has {} bytes, over the limit of 64 MiB", bytes);
  }
  return {};
}

Status CheckNetworkAssets(const Transaction& transaction) {
  Status status;
  ForEachKey(transaction, [&](const NamedKey& key) {
    if (status.ok())
      status = CheckNetworkAsset(key.space == kSupplyPrefix ? key.name : key.asset());
  });
  return status;
}

Status CheckSubmitted(const ByteList& transactions, bool as_block) {
  for (std::size_t i = 0; i < transactions.size(); ++i) {
    if (IsChange(transactions[i])) return CheckSubmittedChange(transactions);
    if (!NeedsRules(transactions[i])) continue;
    const Status fit = CheckSubmittedOperation(transactions, i, as_block);
    if (!fit.ok()) return fit.During(fmt::format("transaction {}", i + 1));
  }
  return {};
}

Status CheckUnderRules(const ByteList& transactions, std::uint64_t rules) {
  for (std::size_t i = 0; i < transactions.size() && rules < kNewestRules; ++i) {
    const std::uint64_t needed = RulesNeededBy(transactions[i]);
    if (needed <= rules) continue;
    return Error(Code::kInvalid,
                 "transaction {}: it needs settlement rules {}, which this ledger does not have",
                 i + 1, needed);
  }
  return {};
}

}  // namespace tallyfold
