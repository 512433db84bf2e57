#include "settlement/block_limit.h"

#include <algorithm>

#include "base/check.h"
#include "base/text.h"
#include "settlement/transaction.h"

namespace tallyfold {
namespace {

// A key has a place in the plan, the updates, the events, the write sets and the shard's frame.
constexpr std::uint64_t kCostPerKey = 512;
// A value is held as a submission, a block, write sets and three frames. A name is in the plan and
// the events as well.
constexpr std::uint64_t kCostPerValueByte = 6;
constexpr std::uint64_t kCostPerNameByte = 10;

// What a member needs beside the block, and at most half of a small one's memory.
constexpr std::uint64_t kRestingBytes = 96 << 20;
// Keeps a block's records well within what the engine takes, and its commit to a few seconds.
constexpr std::uint64_t kHighestCostBytes = std::uint64_t{2} << 30;

BlockCost CostOfKey(std::string_view name, std::string_view value = {}) {
  return {1, kCostPerKey + kCostPerNameByte * name.size() + kCostPerValueByte * value.size()};
}

}  // namespace

BlockCost& BlockCost::operator+=(const BlockCost& other) {
  keys += other.keys;
  memory_bytes += other.memory_bytes;
  return *this;
}

BlockCost CostOf(std::string_view transaction) {
  BlockCost cost;
  const Result<Transaction> decoded = DecodeTransaction(transaction);
  if (!decoded.ok()) return cost;
  if (decoded->sender) cost += CostOfKey(decoded->sender->client);
  if (const auto* transfer = std::get_if<Transfer>(&decoded->operation)) {
    cost += CostOfKey(transfer->from);
    cost += CostOfKey(transfer->to);
  } else if (const auto* open = std::get_if<OpenAccount>(&decoded->operation)) {
    cost += CostOfKey(open->account);
  } else {
    const auto& write = std::get<WriteRecords>(decoded->operation);
    for (const auto& [key, value] : write.puts) cost += CostOfKey(key, value);
    for (const std::string_view key : write.deletes) cost += CostOfKey(key);
  }
  // One that names no key still has its records and its receipt.
  cost.memory_bytes = std::max(cost.memory_bytes, kCostPerKey);
  return cost;
}

BlockCost CostOf(const ByteList& transactions) {
  BlockCost cost;
  for (std::size_t i = 0; i < transactions.size(); ++i) cost += CostOf(transactions[i]);
  return cost;
}

std::uint64_t BlockLimit::cost_bytes() const {
  const std::uint64_t resting_bytes = std::min(kRestingBytes, least_memory_bytes_ / 2);
  return std::min(least_memory_bytes_ - resting_bytes, kHighestCostBytes);
}

std::uint64_t BlockLimit::most_keys() const { return cost_bytes() / kCostPerKey; }

std::uint64_t BlockLimit::most_bytes() const { return cost_bytes() / kCostPerValueByte; }

Status BlockLimit::Check(const BlockCost& cost) const {
  if (cost.memory_bytes <= cost_bytes()) return {};
  if (cost.memory_bytes > kHighestCostBytes) {
    return Error(Code::kInvalid, "a block of {} keys is over the limit with any memory: split it",
                 cost.keys);
  }
  const std::uint64_t needed_bytes = cost.memory_bytes + std::min(kRestingBytes, cost.memory_bytes);
  return Error(Code::kInvalid,
               "a block of {} keys and their values needs {}MiB of memory, over the limit of {}: "
               "split it",
               cost.keys, (needed_bytes >> 20) + 1, FormatSize(least_memory_bytes_));
}

}  // namespace tallyfold
