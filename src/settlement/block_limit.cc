#include "settlement/block_limit.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "base/text.h"
#include "settlement/mentions.h"
#include "settlement/transaction.h"

namespace tallyfold {
namespace {

// A key has a place in the plan, the updates, the events, the write sets and the shard's frame.
constexpr std::uint64_t kCostPerKey = 512;
// A name is held wherever a value is, and in the plan and the events as well.
constexpr std::uint64_t kCostPerNameByte = 10;
// An owner of 16 keys is held in its page and in the block's reads.
constexpr std::uint64_t kCostPerOwner = 1024;
constexpr std::size_t kMostRememberedOwners = 10'000;
// A group's step is held decoded.
constexpr std::uint64_t kCostPerStep = 128;
// What is kept of a payment is a value of up to 64 bytes.
constexpr std::uint64_t kCostPerPayment = 64 * kCostPerValueByte;
// This stands for the time to verify it.
constexpr std::uint64_t kCostPerSignature = 16 << 10;

// What a member needs beside the block, and at most half of a small one's memory.
constexpr std::uint64_t kRestingBytes = 96 << 20;
// Keeps a block's records well within what the engine takes, and its commit to a few seconds.
constexpr std::uint64_t kHighestCostBytes = std::uint64_t{2} << 30;

BlockCost CostOfKey(std::string_view name, std::string_view value = {}) {
  return {1, kCostPerKey + kCostPerNameByte * name.size() + kCostPerValueByte * value.size()};
}

std::uint64_t CostBesideKeys(const Transaction& transaction) {
  if (const auto* cover = std::get_if<Cover>(&transaction.operation)) {
    return kCostPerSignature * cover->signatures.size();
  }
  if (const auto* members = std::get_if<ChangeMembers>(&transaction.operation)) {
    return kCostPerValueByte * EncodeChange(*members->change).size();
  }
  if (const auto* set = std::get_if<SetOwner>(&transaction.operation)) {
    return kCostPerKey * set->owner.keys.size();
  }
  std::uint64_t bytes = kCostPerPayment;
  if (const auto* group = std::get_if<StepGroup>(&transaction.operation)) {
    bytes = kCostPerValueByte * group->reference.size();
  } else if (!std::holds_alternative<Payment>(transaction.operation)) {
    return 0;
  }
  for (const Transaction& step : StepsOf(transaction)) {
    bytes += CostBesideKeys(step) + (KeyCount(step) == 0 ? kCostPerKey : kCostPerStep);
  }
  return bytes;
}

void AddIfItDecodes(CostMeter& meter, std::string_view transaction) {
  if (const Result<Transaction> decoded = DecodeTransaction(transaction); decoded.ok())
    meter.Add(*decoded);
}

}  // namespace

void CostMeter::Add(const Transaction& transaction) {
  BlockCost cost;
  std::string_view last_prefix;
  ForEachKey(transaction, [&](const NamedKey& key) {
    cost += CostOfKey(key.name, key.value);
    if (!key.asset().empty() && std::exchange(last_asset_, key.asset()) != key.asset()) {
      cost.memory_bytes += kCostPerKey + key.asset().size();
      cost.owner_bytes += kCostPerKey + key.asset().size();
    }
    ForEachOwnedPrefix(key, [&](std::string_view prefix) {
      if (std::exchange(last_prefix, prefix) == prefix) return;
      cost.memory_bytes += kCostPerKey + prefix.size();
      if (asked_.contains(prefix)) return;
      cost.memory_bytes += kCostPerOwner;
      cost.owner_bytes += kCostPerOwner;
      if (asked_.size() < kMostRememberedOwners) asked_.insert(prefix);
    });
  });
  if (!std::holds_alternative<Transfer>(transaction.operation))
    cost.memory_bytes += CostBesideKeys(transaction);
  // One that names no key still has its records and its receipt.
  cost.memory_bytes = std::max(cost.memory_bytes, kCostPerKey);
  total_ += cost;
}

BlockCost& BlockCost::operator+=(const BlockCost& other) {
  keys += other.keys;
  memory_bytes += other.memory_bytes;
  owner_bytes += other.owner_bytes;
  return *this;
}

BlockCost CostOf(std::string_view transaction) {
  CostMeter meter;
  AddIfItDecodes(meter, transaction);
  return meter.total();
}

BlockCost CostOf(const ByteList& transactions) {
  CostMeter meter;
  for (std::size_t i = 0; i < transactions.size(); ++i) AddIfItDecodes(meter, transactions[i]);
  return meter.total();
}

std::uint64_t BlockLimit::cost_bytes() const {
  const std::uint64_t resting_bytes = std::min(kRestingBytes, least_memory_bytes_ / 2);
  return std::min(least_memory_bytes_ - resting_bytes, kHighestCostBytes);
}

std::uint64_t BlockLimit::most_keys() const { return cost_bytes() / kCostPerKey; }

std::uint64_t BlockLimit::most_bytes() const { return cost_bytes() / kCostPerValueByte; }

bool BlockLimit::TakesOrdered(const BlockCost& cost) const {
  return std::min(cost.memory_bytes - cost.owner_bytes, kHighestCostBytes) <= cost_bytes();
}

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
