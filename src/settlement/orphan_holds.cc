#include "settlement/orphan_holds.h"

#include <algorithm>
#include <array>

#include "base/check.h"
#include "merkle/verify.h"
#include "settlement/state_keys.h"
#include "tallyfold/engine.h"

namespace tallyfold {
namespace {

constexpr std::size_t kChunkBytes = 4 << 20;

Result<bool> AreOfOneAsset(const Value& from, const Value& to) {
  if (!from || !to) return false;
  TF_ASSIGN(const AccountValue payer, DecodeAccount(*from));
  TF_ASSIGN(const AccountValue payee, DecodeAccount(*to));
  return payer.asset == payee.asset;
}

Status CheckNotStopped(const std::function<bool()>& should_stop) {
  return should_stop() ? Error(Code::kCancelled, "it was asked to stop") : Status();
}

Status AddOrphans(const Snapshot& snapshot, const EntryList& entries, HoldList& orphans,
                  const std::function<bool()>& should_stop) {
  for (std::size_t i = 0; i < entries.size(); ++i) {
    if (!entries.keys[i].starts_with(kHoldPrefix)) continue;
    TF_TRY(CheckNotStopped(should_stop));
    TF_ASSIGN(const HoldName name, DecodeHoldKey(entries.keys[i]));
    const std::string from = AccountKey(name.from);
    const std::string to = AccountKey(name.to);
    TF_ASSIGN(const auto accounts, snapshot.Peek(std::array<std::string_view, 2>{from, to}));
    TF_ASSIGN(const bool is_sound, AreOfOneAsset(accounts[0], accounts[1]));
    if (!is_sound) orphans.emplace(entries.keys[i], entries.values[i]);
  }
  return {};
}

// What some versions show of a hold that has this value at their end, or later.
Result<Funding> JudgeBy(const Engine& engine, VersionSpan span, std::string_view key,
                        const Value& value) {
  TF_ASSIGN(const HoldName name, DecodeHoldKey(key));
  const std::string from = AccountKey(name.from);
  const std::string to = AccountKey(name.to);
  const auto first = engine.ReadAt(span.first);
  const Result<std::vector<Value>> then =
      first.ok() ? (*first)->Peek(std::array<std::string_view, 3>{key, from, to}) : first.status();
  if (then.ok() && (*then)[0] != value) return Funding::kFunded;

  // This costs more, but needs no old version for a recent hold, and those may be away.
  TF_ASSIGN(const auto last, engine.ReadAt(span.last));
  TF_ASSIGN(const auto changes, last->Changes(key, 1));
  if (!changes.empty() && changes.front().version > span.first) return Funding::kFunded;
  TF_TRY(then.status());
  TF_ASSIGN(const bool is_sound, AreOfOneAsset((*then)[1], (*then)[2]));
  if (!is_sound) return Funding::kOrphan;
  return span.first == Version{0} ? Funding::kFunded : Funding::kUnknown;
}

}  // namespace

Result<OpeningOrphans> FindOrphansIn(const Snapshot& snapshot,
                                     const std::function<bool()>& should_stop) {
  OpeningOrphans orphans{.is_whole = snapshot.header().version == Version{0}};
  for (std::vector<Prefix> left = {Prefix()}; !left.empty();) {
    TF_TRY(CheckNotStopped(should_stop));
    const Prefix prefix = left.back();
    left.pop_back();
    TF_ASSIGN(const std::optional<Chunk> chunk, snapshot.Export(prefix, kChunkBytes));
    if (!chunk) {
      left.insert(left.end(), {prefix.Child(/*right=*/true), prefix.Child(/*right=*/false)});
      continue;
    }
    TF_TRY(VerifyChunk(snapshot.header().state_root, *chunk).status());
    TF_TRY(AddOrphans(snapshot, chunk->entries, orphans.holds, should_stop));
  }
  return orphans;
}

Result<Funding> FundingOf(const Engine& engine, const Snapshot& snapshot,
                          const OpeningOrphans& orphans, std::string_view key) {
  const auto listed = orphans.holds.find(key);
  const bool is_listed = listed != orphans.holds.end();
  if (orphans.is_whole && !is_listed) return Funding::kFunded;
  TF_ASSIGN(const std::vector<Value> now, snapshot.Get({&key, 1}));
  if (!now[0] || (is_listed && listed->second != *now[0])) return Funding::kFunded;
  const Version newest = snapshot.header().version;
  std::vector<VersionSpan> spans = engine.served();
  std::ranges::reverse(spans);
  for (const auto& [first, last] : spans) {
    if (first > newest) continue;
    Result<Funding> shown = JudgeBy(engine, {first, std::min(last, newest)}, key, now[0]);
    if (shown.ok() ? *shown != Funding::kUnknown : shown.status().code() != Code::kPruned)
      return shown;
  }
  return is_listed ? Funding::kOrphan : Funding::kUnknown;
}

}  // namespace tallyfold
