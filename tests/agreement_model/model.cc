#include "agreement_model/model.h"

#include <algorithm>
#include <span>
#include <type_traits>

#include "agreement_model/steps.h"
#include "base/check.h"

namespace tallyfold::agreement_model {
namespace {

static_assert(std::has_unique_object_representations_v<State>);

using enum Clause;

int QuorumOf(const Options& options) { return 2 * options.validators / 3 + 1; }
Chain Prefix(int chain, int version) { return static_cast<Chain>(chain & ((1 << version) - 1)); }
bool Agree(Chain one, Chain other, int version) { return Prefix(one ^ other, version) == 0; }
void RaiseTo(std::uint8_t& value, int least) {
  value = static_cast<std::uint8_t>(std::max<int>(value, least));
}

// Takes one step on one state. Each rule returns false if it refuses.
class Rules {
 public:
  Rules(const Options& options, State& state)
      : options_(options),
        quorum_(QuorumOf(options)),
        state_(state),
        validators_(state.validators.data(),
                    static_cast<std::size_t>(options.validators) + (options.twin ? 1 : 0)) {}

  bool Take(const Step& step) {
    Validator& validator = validators_[step.who];
    if (step.who == options_.validators && validator.process != Process::kOlder) return false;
    switch (step.kind) {
      using enum Step::Kind;
      case kGrant:
        return Grant(validator, step.number);
      case kConfirm:
        return Confirm(validator, step.number);
      case kWin:
        return Win(step.number, step.chain);
      case kVote:
        return Vote(validator, step.number, step.version);
      case kCommit:
        if (step.version <= validator.commit || step.version > state_.certified) return false;
        Commit(validator, step.version);
        return true;
      case kHear:
        if (!StubOf(step.number).won || validator.term >= 2 * step.number) return false;
        Raise(validator, 2 * step.number);
        return true;
      case kAsk:
        return Ask(validator);
      case kAnswer:
        return validators_[step.number].canvass != 0 &&
               Answer(validator, validators_[step.number].canvass);
      case kHeal:
        return Heal(validator);
      case kNextRound:
        return HasTwoRounds(step.number) && BeginSecondRound(step.number);
      case kGiveUp:
        if (CountHeard(step.number, Heard::kOnce) == 0) return false;
        Abandon(step.number);
        return true;
      case kRestart:
        Restart(validator, /*disk_lost=*/false);
        return true;
      case kWipe:
      case kImage:
        return LoseDisk(validator, step);
      case kTwin:
        return Twin(validator);
      case kTell:
        return Tell(validator);
    }
    return false;
  }

  // A6, A7. Every report that may be sent is, and every answer that a reader may get is noted.
  void Observe() {
    if (options_.fences) CheckFences();
    if (options_.twin) Retire();
    for (Validator& validator : validators_) {
      if (validator.keeps_pin && validator.healed) validator.pin = validator.commit;
    }
    if (options_.forks_only || state_.certified == 0) return;
    for (int term = 1; term <= options_.terms; ++term) Acknowledge(term);
    for (Validator& validator : validators_) {
      // Reports of what is acknowledged change nothing more, and would only multiply the states.
      for (std::uint8_t& reported : validator.reported) {
        if (reported <= state_.acknowledged) reported = 0;
      }
      if (!validator.healed && Has(kNoReads)) continue;
      for (int i = validator.commit; i < state_.acknowledged; ++i) validator.denied[i] = true;
    }
    for (int i = 0; i < state_.acknowledged; ++i) {
      if (Count([i](const Validator& one) { return one.denied[i]; }) >= quorum_) {
        Violate(Violation::kStaleRead);
      }
    }
    if (Count([this](const Validator& one) { return one.commit >= state_.acknowledged; }) == 0) {
      Violate(Violation::kCommitLost);
    }
  }

 private:
  bool Has(Clause clause) const { return options_.without != clause; }
  static bool IsStubs(int canvass) { return canvass < kMostTerms; }
  bool HasTwoRounds(int canvass) const {
    return Has(IsStubs(canvass) ? kSecondGrants : kSecondRound);
  }
  Stub& StubOf(int term) { return state_.stubs[term - 1]; }
  int Count(const auto& predicate) const {
    return static_cast<int>(std::ranges::count_if(validators_, predicate));
  }
  int CountHeard(int canvass, Heard least) const {
    return Count([=](const Validator& one) { return one.heard[canvass] >= least; });
  }
  void Violate(Violation violation) {
    if (state_.violation == Violation::kNone) state_.violation = violation;
  }

  // Nobody votes in term 0, so it is never closed.
  static void RaiseUnsynced(Validator& validator, int term) {
    if (term > 1) RaiseTo(validator.term, term);
  }
  void Raise(Validator& validator, int term) const {
    RaiseUnsynced(validator, term);
    if (options_.restarts) validator.synced_term = validator.term;
  }

  static void Commit(Validator& validator, int version) {
    RaiseTo(validator.commit, version);
    std::fill_n(validator.log.begin(), validator.commit, 0);
    std::fill_n(validator.withheld.begin(), validator.commit, false);
  }

  // Canvasses, which stubs and healers both hold.

  void Merge(int index, Validator& validator) {
    Canvass& canvass = state_.canvasses[index];
    validator.heard[index] = Heard::kCounted;
    canvass.knows_seat = canvass.knows_seat || validator.knows_seat;
    RaiseTo(canvass.commit, validator.commit);
    for (int i = 0; i < kMostVersions; ++i) {
      if (!validator.withheld[i]) RaiseTo(canvass.log[i], validator.log[i]);
      if (i < canvass.commit) canvass.log[i] = 0;
    }
    if (!validator.blank && canvass.not_blank <= options_.validators - quorum_) ++canvass.not_blank;
  }

  bool IsFull(int canvass) const {
    return !options_.extra && CountHeard(canvass, Heard::kCounted) >= quorum_;
  }

  // A9.
  bool Suffices(int canvass) const {
    if (CountsSuperseded(canvass)) return false;
    return CountHeard(canvass, Heard::kCounted) >= quorum_ &&
           (state_.canvasses[canvass].not_blank > options_.validators - quorum_ ||
            !Has(IsStubs(canvass) ? kBlankStubs : kBlankHealers));
  }

  bool BeginSecondRound(int index) {
    Canvass& canvass = state_.canvasses[index];
    if (canvass.second || CountHeard(index, Heard::kOnce) < quorum_) return false;
    canvass.second = true;
    for (Validator& validator : validators_) {
      if (!IsStubs(index) && validator.canvass == index) AnswerAgain(validator, index);
    }
    return true;
  }

  void Abandon(int canvass) {
    state_.canvasses[canvass] = {};
    for (Validator& validator : validators_) {
      validator.heard[canvass] = Heard::kNot;
      if (validator.canvass == canvass) validator.canvass = 0;
    }
  }

  // A8.

  bool Ask(Validator& healer) {
    if (healer.healed || healer.canvass != 0) return false;
    for (int index = kMostTerms; index < kMostTerms + options_.healers; ++index) {
      if (Count([index](const Validator& one) { return one.canvass == index; }) > 0) continue;
      healer.canvass = static_cast<std::uint8_t>(index);
      return Answer(healer, index);
    }
    return false;
  }

  bool Answer(Validator& validator, int index) {
    Canvass& canvass = state_.canvasses[index];
    if (IsKeyHeard(validator, index)) return false;
    if (canvass.second || !Has(kSecondRound)) return AnswerAgain(validator, index);
    if (validator.heard[index] != Heard::kNot) return false;
    validator.heard[index] = Heard::kOnce;
    if (validator.term != 0) RaiseTo(canvass.closing, validator.term | 1);
    if (!options_.extra) BeginSecondRound(index);
    return true;
  }

  bool AnswerAgain(Validator& validator, int index) {
    const Heard expected = Has(kSecondRound) ? Heard::kOnce : Heard::kNot;
    if (validator.heard[index] != expected || IsFull(index)) return false;
    Canvass& canvass = state_.canvasses[index];
    RaiseUnsynced(validator, canvass.closing);
    const auto takes_seat = [index](const Validator& one) {
      return one.canvass == index && one.process == Process::kNewer;
    };
    if (Count(takes_seat) > 0) validator.knows_seat = true;
    RaiseTo(canvass.term, validator.term);
    Merge(index, validator);
    return true;
  }

  bool Heal(Validator& healer) {
    if (healer.canvass == 0 || !Suffices(healer.canvass)) return false;
    const Canvass& canvass = state_.canvasses[healer.canvass];
    if (options_.follower && Has(kAskFollowers)) Commit(healer, state_.certified);
    if (Has(kHealUpToPin) && !MeetsPin(healer, canvass)) {
      // Within the limit on faults, no pin may keep a validator waiting.
      if (options_.lost) return false;
      Violate(Violation::kFalsePin);
    }
    Raise(healer, Has(kAdoptTerm) ? std::max(canvass.term, canvass.closing) : canvass.closing);
    for (int i = 0; i < kMostVersions && Has(kAdoptBlocks); ++i) {
      if (canvass.log[i] <= healer.log[i] || (healer.log[i] != 0 && !Has(kReplaceOwnVote)))
        continue;
      healer.log[i] = canvass.log[i];
      healer.withheld[i] = !Has(kPassOnAdopted);
    }
    Commit(healer, Has(kReachCommit) ? canvass.commit : 0);
    healer.healed = true;
    if (canvass.knows_seat && Has(kAdoptSeats)) healer.knows_seat = true;
    healer.lost = healer.blank = false;
    Abandon(healer.canvass);
    return true;
  }

  // A13.
  bool MeetsPin(const Validator& healer, const Canvass& canvass) const {
    if (std::max(healer.commit, canvass.commit) >= healer.pin) return true;
    const int voted_in = canvass.log[healer.pin - 1];
    if (voted_in == 0 || !Has(kVotesMeetPin)) return false;
    return Agree(state_.stubs[voted_in - 1].chain, state_.chain, healer.pin) ||
           !Has(kPinNamesBlock);
  }

  // A3.

  bool Grant(Validator& validator, int term) {
    const int index = term - 1;
    const bool second = state_.canvasses[index].second;
    if (StubOf(term).won || validator.term >= 2 * term || IsFull(index)) return false;
    if ((second && Has(kStubBootIds)) || IsKeyHeard(validator, index)) return false;
    Raise(validator, 2 * term);
    if (second || validator.heard[index] != Heard::kNot) return true;
    if (Has(kSecondGrants)) {
      validator.heard[index] = Heard::kOnce;
      if (!options_.extra) BeginSecondRound(index);
    } else {
      Merge(index, validator);
    }
    return true;
  }

  bool Confirm(Validator& validator, int term) {
    const int index = term - 1;
    if (!state_.canvasses[index].second || validator.heard[index] != Heard::kOnce ||
        validator.term != 2 * term) {
      return false;
    }
    Merge(index, validator);
    return true;
  }

  // The stub inherits what chains, and takes the rest of its chain from `fresh`.
  bool Win(int term, Chain fresh) {
    if (!Suffices(term - 1)) return false;
    const Canvass& canvass = state_.canvasses[term - 1];
    int length = canvass.commit;
    Chain chain = Prefix(state_.chain, length);
    for (; length < kMostVersions; ++length) {
      const int voted_in = canvass.log[length];
      if (voted_in == 0 || !Agree(StubOf(voted_in).chain, chain, length)) break;
      chain = Prefix(StubOf(voted_in).chain, length + 1);
    }
    if (Prefix(fresh, length) != 0) return false;
    chain |= fresh;
    // The first block on any parent is called 0.
    for (int i = length; i < kMostVersions; ++i) {
      const auto is_sibling = [&](const Stub& other) {
        return other.won && Agree(other.chain, chain, i);
      };
      if ((fresh >> i & 1) != 0 && std::ranges::none_of(state_.stubs, is_sibling)) return false;
    }
    StubOf(term) = {true, canvass.commit, chain, canvass.knows_seat};
    if (options_.fences)
      RaiseTo(StubOf(term).fence, Has(kFenceAboveInherited) ? length : canvass.commit);
    Abandon(term - 1);
    return true;
  }

  // A1, A2.

  bool Vote(Validator& validator, int term, int version) {
    const Stub& stub = StubOf(term);
    if (!stub.won || validator.term > 2 * term || (!validator.healed && Has(kNoVotes)))
      return false;
    if (version <= stub.base || version <= validator.commit) return false;
    const bool has_parent = version == validator.commit + 1
                                ? Agree(state_.chain, stub.chain, validator.commit)
                                : validator.log[version - 2] == term;
    if (!has_parent) return false;
    Raise(validator, 2 * term);
    validator.log[version - 1] = static_cast<std::uint8_t>(term);
    validator.withheld[version - 1] = false;
    const bool is_older = validator.process == Process::kOlder;
    if (is_older && stub.knows_seat && Has(kSeatsInVotes)) return true;
    (is_older ? Newer() : validator).voted[term - 1][version - 1] = true;
    if (Count([=](const Validator& one) { return one.voted[term - 1][version - 1]; }) >= quorum_) {
      Certify(stub.chain, version);
      if (options_.fences) RaiseTo(StubOf(term).certified, version);
    }
    if (!options_.fences) ForgetSettledVotes();
    return true;
  }

  // A certificate confirms the block's ancestors too.
  void Certify(Chain chain, int version) {
    if (!Agree(state_.chain, chain, std::min<int>(version, state_.certified))) {
      Violate(Violation::kFork);
    } else if (version > state_.certified) {
      state_.certified = static_cast<std::uint8_t>(version);
      state_.chain = Prefix(chain, version);
    }
  }

  // Votes for what is already certified change nothing, and would only multiply the states.
  void ForgetSettledVotes() {
    for (int term = 1; term <= kMostTerms; ++term) {
      for (int version = 1; version <= state_.certified; ++version) {
        if (!Agree(state_.chain, StubOf(term).chain, version)) break;
        for (Validator& validator : validators_) validator.voted[term - 1][version - 1] = false;
      }
    }
  }

  // A6.
  void Acknowledge(int term) {
    const bool won = StubOf(term).won;
    for (Validator& validator : validators_) {
      const bool counts = Has(kReportsOwnTerm)
                              ? validator.term == 2 * term && (won || !Has(kReportsOnceWon))
                              : validator.term != 0 && validator.term <= 2 * term;
      if (counts && (validator.healed || !Has(kNoReports))) {
        RaiseTo(validator.reported[term - 1], validator.commit);
      }
    }
    const auto is_above = [&](const Validator& one) {
      return one.reported[term - 1] > state_.acknowledged;
    };
    while (won && Count(is_above) >= quorum_) ++state_.acknowledged;
  }

  // A11.
  void CheckFences() {
    for (int later = 2; later <= options_.terms; ++later) {
      for (int earlier = 1; earlier < later && StubOf(later).won; ++earlier) {
        if (StubOf(earlier).certified > StubOf(later).fence) Violate(Violation::kFalseFence);
      }
    }
  }

  // A12.

  Validator& Older() const { return validators_.back(); }
  Validator& Newer() const {
    return *std::ranges::find(validators_, Process::kNewer, &Validator::process);
  }

  // A canvass has one place for each key.
  bool IsKeyHeard(const Validator& validator, int canvass) const {
    if (validator.process == Process::kOnly) return false;
    return (validator.process == Process::kOlder ? Newer() : Older()).heard[canvass] != Heard::kNot;
  }

  bool CountsSuperseded(int canvass) const {
    return options_.twin && Older().heard[canvass] == Heard::kCounted &&
           state_.canvasses[canvass].knows_seat &&
           Has(IsStubs(canvass) ? kSeatsInGrants : kSeatsInHealing);
  }

  bool Twin(Validator& validator) {
    if (Older().process == Process::kOlder || !validator.healed || !MayLose(validator))
      return false;
    Older() = {.term = validator.term,
               .synced_term = validator.synced_term,
               .commit = validator.commit,
               .log = validator.log,
               .lost = true,
               .process = Process::kOlder};
    Restart(validator, /*disk_lost=*/true);
    validator.process = Process::kNewer;
    validator.lost = true;
    return true;
  }

  bool Tell(Validator& validator) const {
    if (validator.knows_seat || Older().process != Process::kOlder || !Newer().knows_seat)
      return false;
    validator.knows_seat = true;
    return true;
  }

  void Retire() {
    const auto is_unaware = [](const Validator& one) {
      return one.process != Process::kOlder && !one.knows_seat;
    };
    if (Count(is_unaware) == 0) Older().lost = false;
  }

  // Faults.

  bool MayLose(const Validator& validator) const {
    const bool twins_are_lost = options_.twin && Older().lost;
    const auto is_lost = [&](const Validator& one) {
      return one.process != Process::kOlder &&
             (one.lost || (one.process == Process::kNewer && twins_are_lost));
    };
    return is_lost(validator) ||
           Count(is_lost) < options_.lost.value_or((options_.validators - 1) / 3);
  }

  void Restart(Validator& validator, bool disk_lost) {
    if (validator.canvass != 0) Abandon(validator.canvass);
    validator.healed = validator.knows_seat = false;
    if (options_.restarts) validator.term = validator.synced_term;
    for (int index = 0; index < kCanvasses; ++index) {
      const bool boot_id_repeats =
          disk_lost && !Has(IsStubs(index) ? kStubBootIds : kHealerBootIds);
      if (validator.heard[index] != Heard::kOnce || boot_id_repeats) continue;
      validator.heard[index] = Heard::kNot;
      const bool cannot_finish =
          state_.canvasses[index].second && CountHeard(index, Heard::kOnce) < quorum_;
      if (cannot_finish) Abandon(index);
    }
  }

  bool LoseDisk(Validator& validator, const Step& disk) {
    if (!MayLose(validator) || disk.version > state_.certified) return false;
    for (int i = 0; i < kMostVersions; ++i) {
      const int voted_in = disk.log[i];
      if (voted_in != 0 && (!StubOf(voted_in).won || i < StubOf(voted_in).base)) return false;
    }
    if (options_.losses && ++state_.losses > *options_.losses) return false;
    Restart(validator, /*disk_lost=*/true);
    validator.term = 0;
    validator.commit = static_cast<std::uint8_t>(disk.version);
    validator.log = disk.log;
    validator.withheld = {};
    validator.lost = true;
    validator.blank =
        disk.kind == Step::Kind::kWipe || (disk.version < validator.pin && Has(kBlankBehindPin));
    Raise(validator, disk.number);
    return true;
  }

  const Options& options_;
  const int quorum_;
  State& state_;
  const std::span<Validator> validators_;
};

}  // namespace

Model::Model(Options options) : options_(options), steps_(StepsWithin(options)) {
  TF_CHECK(options.validators <= kMostValidators && options.terms <= kMostTerms &&
           options.versions <= kMostVersions && options.healers <= kMostHealers);
  TF_CHECK(!options.twin || (options.forks_only && options.validators < kMostValidators));
}

State Model::Initial() const {
  State state;
  if (options_.superseded) {
    for (int who = 0; who < options_.validators; ++who) state.validators[who].knows_seat = true;
    state.validators[0].process = Process::kNewer;
    state.validators[options_.validators].process = Process::kOlder;
  }
  for (int who = options_.unpinned; who < options_.validators; ++who) {
    state.validators[who].keeps_pin = options_.pins;
  }
  if (!options_.begun) return state;
  const auto take = [&](const Step& step) {
    if (State next = state; Apply(next, step)) state = next;
  };
  for (int who = 0; who < QuorumOf(options_); ++who) take({Step::Kind::kGrant, who, 1});
  take({Step::Kind::kNextRound, 0, 0});
  for (int who = 0; who < QuorumOf(options_); ++who) take({Step::Kind::kConfirm, who, 1});
  take({Step::Kind::kWin, 0, 1});
  if (!options_.settled) return state;
  for (int who = 0; who < QuorumOf(options_); ++who) take({Step::Kind::kVote, who, 1, 1});
  for (int who = 0; who < QuorumOf(options_); ++who) take({Step::Kind::kCommit, who, 0, 1});
  return state;
}

bool Model::Apply(State& state, const Step& step) const {
  Rules rules(options_, state);
  if (!rules.Take(step)) return false;
  rules.Observe();
  return true;
}

}  // namespace tallyfold::agreement_model
