#include "settlement/long_assets.h"

#include <algorithm>
#include <functional>

#include "base/check.h"
#include "settlement/block_limit.h"
#include "settlement/mentions.h"
#include "settlement/transaction.h"

namespace tallyfold {
namespace {

constexpr std::size_t kShortAssetBytes = 64;
constexpr std::size_t kBuckets = 1 << 18;

}  // namespace

Status CheckNetworkAsset(std::string_view asset) {
  if (asset.size() <= kShortAssetBytes) return {};
  return Error(Code::kInvalid, "\"asset\" has {} bytes, over a network's limit of {}", asset.size(),
               kShortAssetBytes);
}

std::uint64_t LongAssets::CostOfNext(const ByteList& transactions) {
  std::uint64_t repeated_bytes = 0;
  const auto count = [&](const NamedKey& key) {
    if (key.space != kAccountPrefix) return;
    const std::size_t bucket = std::hash<std::string_view>()(key.name) % kBuckets;
    if (!asset_bytes_.empty()) repeated_bytes += asset_bytes_[bucket];
    if (key.value.size() <= kShortAssetBytes) return;
    asset_bytes_.resize(kBuckets);
    asset_bytes_[bucket] = std::max<std::uint16_t>(asset_bytes_[bucket], key.value.size());
  };
  for (std::size_t i = 0; i < transactions.size(); ++i) {
    if (asset_bytes_.empty() && !NeedsRules(transactions[i])) continue;
    const Result<Transaction> transaction = DecodeTransaction(transactions[i]);
    if (transaction.ok()) ForEachKey(*transaction, count);
  }
  return kCostPerValueByte * repeated_bytes;
}

}  // namespace tallyfold
