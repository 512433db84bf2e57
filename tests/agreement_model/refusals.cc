#include "agreement_model/refusals.h"

#include <bit>

namespace tallyfold::agreement_model {
namespace {

using enum RefusalClause;

using Set = unsigned;  // Of validators, a bit each.
constexpr Set kAll = 0b1111;
constexpr int kQuorum = 3;

enum class Kind : std::uint8_t {
  kTrueTime,     // Only the wrong clock refuses it.
  kFalseTime,    // Only the wrong clock takes it.
  kOldQuorums,   // Every clock refuses it now, but a quorum once voted for it.
  kUndecodable,  // An earlier release logged it.
};

struct Case {
  Kind kind;
  Set holders;
  Set wrong;
  Set down;
};

// A false time is within the limit on faults only while the wrong clock is the one fault.
bool CanHappen(const Case& given) {
  if (given.kind == Kind::kOldQuorums) return std::popcount(given.holders) >= kQuorum;
  if (given.kind != Kind::kFalseTime) return true;
  return (given.holders & ~given.wrong) == 0 && std::popcount(given.wrong | given.down) <= 1;
}

void Play(const Case& given, std::optional<RefusalClause> without, RefusalFinding& finding) {
  const auto has = [&](RefusalClause clause) { return without != clause; };
  const Set up = kAll & ~given.down;
  Set voters = 0;
  if (given.kind == Kind::kTrueTime) voters = kAll & ~given.wrong;
  if (given.kind == Kind::kFalseTime) voters = given.wrong;
  if (has(kOwnLogCounts)) voters |= given.holders;
  if (!has(kCheckTicks)) voters = kAll;
  voters &= given.kind == Kind::kUndecodable ? 0 : up;
  if (has(kBackingCounts) && std::popcount(voters) >= (has(kBackingIsOfMany) ? 2 : 1)) voters = up;

  if (std::popcount(voters) >= kQuorum) {
    finding.certifies_false_time |= given.kind == Kind::kFalseTime;
  } else if (given.kind == Kind::kUndecodable && has(kDropUndecodable)) {
    return;  // Nobody can have voted for it.
  } else if (has(kAvoidHolders) && std::popcount(up & ~given.holders & ~voters) >= kQuorum) {
    finding.drops_certified |= std::popcount(given.holders) >= kQuorum;
  } else {
    finding.stalls_for_good = true;
  }
}

}  // namespace

RefusalFinding SearchRefusals(std::optional<RefusalClause> without) {
  RefusalFinding finding;
  for (const Kind kind :
       {Kind::kTrueTime, Kind::kFalseTime, Kind::kOldQuorums, Kind::kUndecodable}) {
    for (Set holders = 0; holders <= kAll; ++holders) {
      for (const Set wrong : {0, 1, 2, 4, 8}) {
        for (const Set down : {0, 1, 2, 4, 8}) {
          if (!CanHappen({kind, holders, wrong, down})) continue;
          ++finding.cases;
          Play({kind, holders, wrong, down}, without, finding);
        }
      }
    }
  }
  return finding;
}

}  // namespace tallyfold::agreement_model
