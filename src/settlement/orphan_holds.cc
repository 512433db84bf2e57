#include "settlement/orphan_holds.h"

#include <algorithm>
#include <array>

#include "base/check.h"
#include "settlement/state_keys.h"
#include "tallyfold/engine.h"

namespace tallyfold {
namespace {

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
  if (!(*then)[1] || !(*then)[2]) return Funding::kOrphan;
  TF_ASSIGN(const AccountValue payer, DecodeAccount(*(*then)[1]));
  TF_ASSIGN(const AccountValue payee, DecodeAccount(*(*then)[2]));
  if (payer.asset != payee.asset) return Funding::kOrphan;
  return span.first == Version{0} ? Funding::kFunded : Funding::kUnknown;
}

}  // namespace

Result<Funding> FundingOf(const Engine& engine, const Snapshot& snapshot,
                          const OpeningOrphans& orphans, std::string_view key) {
  if (orphans && !orphans->contains(key)) return Funding::kFunded;
  TF_ASSIGN(const std::vector<Value> now, snapshot.Get({&key, 1}));
  if (!now[0] || (orphans && orphans->find(key)->second != *now[0])) return Funding::kFunded;
  const Version newest = snapshot.header().version;
  std::vector<VersionSpan> spans = engine.served();
  std::ranges::reverse(spans);
  for (const auto& [first, last] : spans) {
    if (first > newest) continue;
    Result<Funding> shown = JudgeBy(engine, {first, std::min(last, newest)}, key, now[0]);
    if (shown.ok() ? *shown != Funding::kUnknown : shown.status().code() != Code::kPruned)
      return shown;
  }
  return orphans ? Funding::kOrphan : Funding::kUnknown;
}

}  // namespace tallyfold
