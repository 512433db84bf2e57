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
    hashes.push_back(TransactionLeafHash(
        {records.transactions[i], records.outcomes[i], records.events[i], records.write_sets[i]}));
  }
  return AccumulatorRoot(hashes);
}

}  // namespace

Result<std::size_t> NextWanted(const ByteList& transactions, std::size_t first,
                               std::string_view account_prefix) {
  for (; first < transactions.size(); ++first) {
    TF_ASSIGN(const Transaction transaction, DecodeTransaction(transactions[first]));
    bool is_wanted = IsTick(transactions[first]);
    ForEachKey(transaction, [&](const NamedKey& key) {
      if (key.space == kAccountPrefix && key.name.starts_with(account_prefix)) is_wanted = true;
    });
    if (is_wanted) break;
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
