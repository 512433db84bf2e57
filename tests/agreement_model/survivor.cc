#include "agreement_model/survivor.h"

#include <algorithm>
#include <array>
#include <bit>
#include <compare>
#include <set>
#include <utility>
#include <vector>

namespace tallyfold::agreement_model {
namespace {

using enum SurvivorClause;
using Era = std::uint8_t;

constexpr int kValidators = 4;
constexpr int kQuorum = 3;
constexpr Era kLastEra = 2;

enum class Holds : std::uint8_t { kNothing, kKept, kLater };

// Every fence lies at the kept version, so it is only an era.
struct Validator {
  Holds holds = Holds::kNothing;
  Era certified_in = 0;   // Of the later version, which is the old one in era 0.
  bool reported = false;  // It committed that version while still in its era.
  Era term = 0;
  Era agreed = 0;
  Era intended = 0;
  bool was_told = false;

  Era fence() const { return std::max(agreed, intended); }
  bool goes_back() const { return intended > agreed; }
  bool IsVoidedBy(Era fence) const { return holds == Holds::kLater && certified_in < fence; }

  friend auto operator<=>(const Validator&, const Validator&) = default;
};

using State = std::array<Validator, kValidators>;

// The era whose later version a quorum has reported.
std::optional<Era> Acknowledged(const State& state) {
  for (Era era = 0; era <= kLastEra; ++era) {
    const auto reports = [era](const Validator& v) { return v.reported && v.certified_in == era; };
    if (std::ranges::count_if(state, reports) >= kQuorum) return era;
  }
  return std::nullopt;
}

class Search {
 public:
  explicit Search(std::optional<SurvivorClause> without) : without_(without) {}

  SurvivorHarm Run(int later) {
    State first;
    for (int i = kValidators - later; i < kValidators; ++i) {
      first[i] = {.holds = Holds::kLater, .reported = true};
    }
    Add(first);
    bool goes_on = false;
    while (!waiting_.empty() && harm_ == SurvivorHarm::kNone) {
      const State state = waiting_.back();
      waiting_.pop_back();
      if (const std::optional<Era> era = Acknowledged(state)) {
        goes_on = true;
        if (std::ranges::max(state, {}, &Validator::agreed).agreed > *era) {
          return SurvivorHarm::kAcknowledgedIsGivenUp;
        }
      }
      for (int i = 0; i < kValidators; ++i) StepOne(state, i);
      for (unsigned quorum = 0; quorum < 1U << kValidators; ++quorum) {
        if (std::popcount(quorum) == kQuorum) StepQuorum(state, quorum);
      }
    }
    return harm_ == SurvivorHarm::kNone && !goes_on ? SurvivorHarm::kNeverGoesOn : harm_;
  }

 private:
  bool Has(SurvivorClause clause) const { return without_ != clause; }

  void Add(State state) {
    std::ranges::sort(state);
    if (seen_.insert(state).second) waiting_.push_back(state);
  }

  void Change(State state, int i, const auto& change) {
    change(state[i]);
    Add(state);
  }

  void StepOne(const State& state, int i) {
    const Validator& own = state[i];
    for (Era era = 1; era <= kLastEra && !own.was_told && own.holds != Holds::kLater; ++era) {
      Change(state, i, [&](Validator& v) {
        v.was_told = true;
        Era& fence = Has(kWordBindsOneNode) ? v.intended : v.agreed;
        fence = std::max(fence, era);
      });
    }
    if (own.holds == Holds::kNothing) {
      Change(state, i, [](Validator& v) { v.holds = Holds::kKept; });
    }
    int dissenters = 0;
    for (const Validator& other : state) {
      Change(state, i, [&](Validator& v) { v.agreed = std::max(v.agreed, other.agreed); });
      const bool is_void = other.IsVoidedBy(own.fence());
      dissenters += is_void ? 1 : 0;
      if (own.holds == Holds::kLater || other.holds != Holds::kLater) continue;
      if (is_void && Has(kFenceVoidsLater)) continue;
      if (is_void) harm_ = SurvivorHarm::kGivenUpIsCopied;
      Change(state, i, [&](Validator& v) { Commit(v, other.certified_in); });
    }
    if (dissenters >= kQuorum) Change(state, i, [](Validator& v) { v.intended = 0; });
  }

  static void Commit(Validator& validator, Era era) {
    validator.holds = Holds::kLater;
    validator.certified_in = era;
    validator.reported = validator.term <= era;
    validator.term = std::max(validator.term, era);
  }

  void StepQuorum(const State& state, unsigned quorum) {
    std::vector<int> members;
    for (int i = 0; i < kValidators; ++i) {
      if ((quorum >> i & 1U) != 0) members.push_back(i);
    }
    for (const int healer : members) Confirm(state, members, healer);
    Certify(state, members);
  }

  // A healer's second round.
  void Confirm(State state, const std::vector<int>& members, int healer) {
    if (!state[healer].goes_back()) return;
    const Era era = state[healer].intended;
    for (const int i : members) {
      if (state[i].IsVoidedBy(era)) return;
      if (Has(kQuorumClosesTerms)) state[i].term = std::max(state[i].term, era);
    }
    state[healer].agreed = era;
    Add(state);
  }

  // A stub's term, up to the first commit of its empty block.
  void Certify(State state, const std::vector<int>& members) {
    if (!Has(kEmptyBlock)) return;
    Era era = 0;
    for (const int i : members) {
      if (state[i].holds != Holds::kKept || state[i].goes_back() || state[i].agreed == 0) return;
      era = std::max({era, state[i].term, state[i].agreed});
    }
    for (const int i : members) state[i].term = era;
    for (const int i : members) Change(state, i, [era](Validator& v) { Commit(v, era); });
  }

  std::optional<SurvivorClause> without_;
  std::set<State> seen_;
  std::vector<State> waiting_;
  SurvivorHarm harm_ = SurvivorHarm::kNone;
};

}  // namespace

SurvivorHarm SearchSurvivors(std::optional<SurvivorClause> without) {
  for (int later = 0; later < kValidators; ++later) {
    const SurvivorHarm harm = Search(without).Run(later);
    if (harm != SurvivorHarm::kNone) return harm;
  }
  return SurvivorHarm::kNone;
}

}  // namespace tallyfold::agreement_model
