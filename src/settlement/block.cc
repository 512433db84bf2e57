#include "settlement/block.h"

#include "base/check.h"
#include "settlement/transaction.h"

namespace tallyfold {

Status CheckBlock(const ByteList& transactions) {
  if (transactions.size() > kMaxBlockTransactions) {
    return Error(Code::kInvalid, "the block has {} transactions, over the limit of 100,000",
                 transactions.size());
  }
  std::size_t total_bytes = 0;
  for (std::size_t i = 0; i < transactions.size(); ++i) {
    const Result<std::size_t> bytes = CheckTransaction(transactions[i]);
    if (!bytes.ok()) return bytes.status().During(fmt::format("transaction {}", i + 1));
    total_bytes += *bytes;
  }
  if (total_bytes > kMaxBlockBytes) {
    return Error(Code::kInvalid, "the block has {} bytes, over the limit of 64 MiB", total_bytes);
  }
  return {};
}

}  // namespace tallyfold
