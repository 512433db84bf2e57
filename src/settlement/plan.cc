#include <algorithm>
#include <array>
#include <numeric>
#include <set>

#include "base/check.h"
#include "merkle/sha256.h"
#include "merkle/sha256_lanes.h"
#include "settlement/cover.h"
#include "settlement/execution.h"
#include "settlement/mentions.h"

namespace tallyfold {
namespace {

constexpr std::size_t kPartTransactions = 500;

// One mention of a key by a transaction.
struct Mention {
  std::uint64_t top = 0;  // The first bits of the key's hash, which nearly always decide the order.
  std::uint32_t part = 0;
  std::uint32_t index = 0;  // Among the part's keys.
};

// A part's key hashes, with its mentions grouped by shard.
struct HashedPart {
  std::vector<Hash> hashes;
  std::vector<Mention> mentions;
  std::array<std::size_t, kShardCount + 1> shard_starts{};
};

// What a part leaves for the whole block to deal with.
struct Deferred {
  std::vector<BlockPlan::CheckedCover> covers;
  std::set<std::string_view> prefixes;  // Those whose owners may be asked.
};

void AddKey(ByteList& keys, std::string_view prefix, std::string_view name) {
  keys.buffer().append(prefix).append(name);
  keys.EndItem();
}

Status DecodePart(const Block& block, std::size_t number, BlockPlan::Part& part,
                  Deferred& deferred) {
  const std::size_t begin = number * kPartTransactions;
  const std::size_t end = std::min(begin + kPartTransactions, block.transactions.size());
  part.transactions.reserve(end - begin);
  part.keys.Reserve(3 * (end - begin) + 2, 48 * (end - begin));
  bool needs_time = false;
  std::set<std::string_view> assets;
  for (std::size_t i = begin; i < end; ++i) {
    Result<Transaction> decoded = DecodeTransaction(block.transactions[i]);
    if (!decoded.ok()) return decoded.status();
    const Transaction& transaction = part.transactions.emplace_back(*std::move(decoded));
    ForEachKey(transaction, [&](const NamedKey& key) {
      AddKey(part.keys, key.space, key.name);
      if (!key.asset().empty()) assets.insert(key.asset());
      ForEachOwnedPrefix(key, [&](std::string_view prefix) { deferred.prefixes.insert(prefix); });
    });
    if (!NeedsRules(transaction)) continue;
    needs_time = true;
    if (const auto* payment = std::get_if<Payment>(&transaction.operation)) {
      part.contents.push_back(ContentOf(*payment));
    }
    if (std::holds_alternative<Cover>(transaction.operation)) {
      deferred.covers.push_back({.index = i});
    }
  }
  part.first_shared_key = part.keys.size();
  if (number == 0) part.keys.Add(kRulesKey);
  if (needs_time) part.keys.Add(kTimeKey);
  for (const std::string_view asset : assets) AddKey(part.keys, kSupplyPrefix, asset);
  part.slots.resize(part.keys.size());
  return {};
}

void CheckCover(const BlockPlan& plan, BlockPlan::CheckedCover& checked) {
  const BlockPlan::Part& part = plan.parts[checked.index / kPartTransactions];
  const auto& cover =
      std::get<Cover>(part.transactions[checked.index % kPartTransactions].operation);
  const ByteList& transactions = plan.block->transactions;
  const std::optional<Sender> start = BatchStart(cover, transactions, checked.index + 1);
  if (!start) {
    checked.outcome = Outcome::kInvalid;
  } else if (!AllHaveSigned(cover, CoverMessage(plan.earlier.ledger, cover, transactions,
                                                checked.index + 1))) {
    checked.outcome = Outcome::kUnauthorized;
  } else {
    checked.start = *start;
    const auto client = std::ranges::lower_bound(plan.key_hashes, Sha256(ClientKey(start->client)));
    checked.client = static_cast<Slot>(client - plan.key_hashes.begin());
  }
}

HashedPart HashPart(const ByteList& keys, std::size_t number) {
  HashedPart hashed{.hashes = std::vector<Hash>(keys.size()),
                    .mentions = std::vector<Mention>(keys.size())};
  Sha256Many(keys, hashed.hashes);
  auto& starts = hashed.shard_starts;
  for (const Hash& hash : hashed.hashes) ++starts[ShardOf(hash) + 1];
  std::partial_sum(starts.begin(), starts.end(), starts.begin());
  auto next = starts;
  for (std::uint32_t i = 0; i < keys.size(); ++i) {
    hashed.mentions[next[ShardOf(hashed.hashes[i])]++] = {
        .top = hashed.hashes[i].top(), .part = static_cast<std::uint32_t>(number), .index = i};
  }
  return hashed;
}

Result<bool> HasRegistrar(Engine& engine) {
  TF_ASSIGN(const std::vector<Value> values, engine.ReadTip(std::array{Sha256(kRulesKey)}));
  TF_ASSIGN(const Rules rules, DecodeRules(values[0]));
  return rules.registrar.has_value();
}

// The distinct keys of one shard, and who mentions each.
class ShardKeys {
 public:
  void Collect(std::size_t shard, const std::vector<HashedPart>& parts) {
    for (const HashedPart& part : parts) {
      mentions_.insert(mentions_.end(), part.mentions.begin() + part.shard_starts[shard],
                       part.mentions.begin() + part.shard_starts[shard + 1]);
    }
    const auto hash_of = [&](const Mention& mention) -> const Hash& {
      return parts[mention.part].hashes[mention.index];
    };
    std::ranges::sort(mentions_, {}, &Mention::top);
    const auto collision = std::ranges::adjacent_find(
        mentions_, [&](auto& a, auto& b) { return a.top == b.top && hash_of(a) != hash_of(b); });
    if (collision != mentions_.end()) std::ranges::sort(mentions_, {}, hash_of);
    for (std::size_t i = 0; i < mentions_.size(); ++i) {
      if (i == 0 || hash_of(mentions_[i]) != hashes_.back()) {
        hashes_.push_back(hash_of(mentions_[i]));
        first_mentions_.push_back(i);
      }
    }
    first_mentions_.push_back(mentions_.size());
  }

  std::size_t size() const { return hashes_.size(); }

  void AssignSlots(Slot first_slot, BlockPlan& plan) const {
    for (Slot key = 0; key < size(); ++key) {
      const Mention& first = mentions_[first_mentions_[key]];
      plan.key_hashes[first_slot + key] = hashes_[key];
      plan.keys[first_slot + key] = plan.parts[first.part].keys[first.index];
      for (std::size_t i = first_mentions_[key]; i < first_mentions_[key + 1]; ++i) {
        plan.parts[mentions_[i].part].slots[mentions_[i].index] = first_slot + key;
      }
    }
  }

 private:
  std::vector<Mention> mentions_;
  std::vector<Hash> hashes_;
  std::vector<std::size_t> first_mentions_;  // For each hash, and one past the last.
};

}  // namespace

Result<BlockPlan> PlanBlock(BlockPointer block, Engine& engine, bool follows_a_change) {
  const std::optional<Committed> committed = engine.committed();
  if (!committed) return Error(Code::kNotReady, "there is no version for a block to follow");
  return PlanBlock(std::move(block), committed->header, engine.workers(),
                   [&] { return follows_a_change ? Result<bool>(true) : HasRegistrar(engine); });
}

Result<BlockPlan> PlanBlock(BlockPointer block, const Header& earlier, WorkerPool& workers,
                            const std::function<Result<bool>()>& has_registrar) {
  BlockPlan plan{.block = std::move(block), .earlier = earlier};
  plan.parts.resize((plan.block->transactions.size() + kPartTransactions - 1) / kPartTransactions);
  std::vector<HashedPart> hashed(plan.parts.size());
  std::vector<Deferred> deferred(plan.parts.size());
  TF_TRY(workers.TryEach(plan.parts.size(), [&](std::size_t number) {
    TF_TRY(DecodePart(*plan.block, number, plan.parts[number], deferred[number]));
    hashed[number] = HashPart(plan.parts[number].keys, number);
    return Status();
  }));

  std::set<std::string_view> prefixes;
  for (Deferred& found : deferred) {
    plan.covers.insert(plan.covers.end(), found.covers.begin(), found.covers.end());
    prefixes.merge(found.prefixes);
  }
  if (!prefixes.empty()) {
    TF_ASSIGN(const bool may_be_owned, has_registrar());
    plan.omits_owners = !may_be_owned;
    if (may_be_owned) {
      BlockPlan::Part& last = plan.parts.back();
      for (const std::string_view prefix : prefixes) AddKey(last.keys, kOwnerPrefix, prefix);
      last.slots.resize(last.keys.size());
      hashed.back() = HashPart(last.keys, hashed.size() - 1);
    }
  }

  // A small block is not worth waking the workers for.
  const std::size_t grain = kShardCount / std::clamp<std::size_t>(hashed.size(), 1, kShardCount);
  const auto for_each_shard = [&](const auto& body) {
    workers.ForRanges(kShardCount, grain, [&](std::size_t begin, std::size_t end) {
      for (std::size_t shard = begin; shard < end; ++shard) body(shard);
    });
  };
  std::array<ShardKeys, kShardCount> shards;
  for_each_shard([&](std::size_t shard) { shards[shard].Collect(shard, hashed); });
  std::array<Slot, kShardCount + 1> first_slots{};
  for (std::size_t shard = 0; shard < kShardCount; ++shard) {
    first_slots[shard + 1] = first_slots[shard] + shards[shard].size();
  }
  plan.key_hashes.resize(first_slots.back());
  plan.keys.resize(first_slots.back());
  for_each_shard([&](std::size_t shard) { shards[shard].AssignSlots(first_slots[shard], plan); });

  plan.read_hashes.reserve(plan.keys.size());
  for (Slot slot = 0; slot < plan.keys.size(); ++slot) {
    if (plan.keys[slot].starts_with(kRecordPrefix)) continue;
    plan.read_hashes.push_back(plan.key_hashes[slot]);
    plan.read_slots.push_back(slot);
  }

  if (plan.covers.empty()) return plan;
  workers.ForRanges(plan.covers.size(), 1, [&](std::size_t begin, std::size_t end) {
    for (std::size_t i = begin; i < end; ++i) CheckCover(plan, plan.covers[i]);
  });
  return plan;
}

}  // namespace tallyfold
