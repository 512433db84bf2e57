#include "rpc/services/stream_filter.h"

#include <algorithm>
#include <bit>
#include <vector>

#include "base/check.h"
#include "merkle/accumulator.h"
#include "merkle/ledger_leaves.h"
#include "settlement/mentions.h"
#include "settlement/transaction.h"

namespace tallyfold {
namespace {

// `count` is a power of two. Halving keeps the hashes of a long run from being held at once.
Hash SubtreeRoot(const BlockRecords& records, std::size_t first, std::size_t count) {
  constexpr std::size_t kLeavesAtOnce = 256;
  std::vector<Hash> hashes;
  if (count > kLeavesAtOnce) {
    hashes = {SubtreeRoot(records, first, count / 2),
              SubtreeRoot(records, first + count / 2, count / 2)};
    return AccumulatorRoot(hashes);
  }
  for (std::size_t i = first; i < first + count; ++i) {
    hashes.push_back(TransactionLeafHash(RecordsAt(records, i)));
  }
  return AccumulatorRoot(hashes);
}

Result<bool> HasPrefix(std::string_view bytes, std::string_view account_prefix) {
  if (account_prefix.empty() || IsTick(bytes)) return true;
  TF_ASSIGN(const Transaction transaction, DecodeTransaction(bytes));
  bool is_wanted = false;
  ForEachKey(transaction, [&](const NamedKey& key) {
    if (key.space == kAccountPrefix && key.name.starts_with(account_prefix)) is_wanted = true;
  });
  return is_wanted;
}

// The prefix is sought only in the steps that the reader may see, or it could test for the others.
Result<bool> Passes(const TransactionRecords& records, const StreamFilter& filter) {
  if (filter.scope == nullptr) return HasPrefix(records.transaction, filter.account_prefix);
  TF_ASSIGN(const std::optional<StoredTransaction> shown, filter.scope->Abridge(records));
  return shown ? HasPrefix(shown->transaction, filter.account_prefix) : false;
}

}  // namespace

Result<std::size_t> NextWanted(const BlockRecords& records, std::size_t first,
                               const StreamFilter& filter) {
  for (; first < records.transactions.size(); ++first) {
    TF_ASSIGN(const bool passes, Passes(RecordsAt(records, first), filter));
    if (passes) break;
  }
  return first;
}

void ProveSkipped(const VersionRecords& version, std::size_t first, std::size_t end,
                  v1::ExecutedTransaction::Skipped& out) {
  const std::uint64_t first_leaf =
      version.header.accumulator_size - version.records.transactions.size();
  while (first < end) {
    const std::size_t aligned = std::size_t{1} << std::countr_zero(first_leaf + first);
    const std::size_t count = std::min(aligned, std::bit_floor(end - first));
    out.add_subtrees()->assign(SubtreeRoot(version.records, first, count).view());
    first += count;
  }
}

}  // namespace tallyfold
