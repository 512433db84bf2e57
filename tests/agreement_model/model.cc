#include "agreement_model/model.h"

#include <algorithm>
#include <span>
#include <type_traits>
#include <utility>

#include "agreement_model/epochs.h"
#include "agreement_model/steps.h"
#include "base/check.h"
#include "protocol/lead.h"

namespace tallyfold::agreement_model {
namespace {

static_assert(std::has_unique_object_representations_v<State>);

using enum Clause;

void RaiseTo(std::uint8_t& value, int least) {
  value = static_cast<std::uint8_t>(std::max<int>(value, least));
}

// Takes one step on one state. Each rule returns false if it refuses.
class Rules {
 public:
  Rules(const Options& options, State& state)
      : options_(options),
        epochs_(options),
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
        if (!epochs_.CanCheck(state_, validator, step.version)) return false;
        Commit(validator, step.version);
        return true;
      case kHear:
        if (!StubOf(step.number).won || validator.term >= 2 * step.number) return false;
        if (!CountsInTerm(validator, step.number)) return false;
        Raise(validator, 2 * step.number);
        return true;
      case kAsk:
        return Ask(validator);
      case kJoin:
        return Join(validator, step.number);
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
      case kClose:
        return Close(validator);
      case kHandOver:
        return HandOver();
      case kEnter:
        return Enter(validator);
    }
    return false;
  }

  // A6, A7. Every report that may be sent is, and every answer that a reader may get is noted.
  void Observe() {
    if (options_.fences) CheckFences();
    if (options_.twin) Retire();
    if (options_.promises) CheckPromises();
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
    }
    for (int epoch = 0; epoch <= state_.handovers; ++epoch) Read(epoch);
    epochs_.ForgetThePast(state_);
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
  int EpochOf(int canvass) const {
    return IsStubs(canvass) ? epochs_.OfTerm(canvass + 1) : state_.canvasses[canvass].epoch;
  }
  int QuorumOf(int canvass) const { return epochs_.Quorum(EpochOf(canvass)); }
  bool CountsInTerm(const Validator& validator, int term) const {
    const int epoch = epochs_.OfTerm(term);
    const bool runs =
        options_.changes.lingering ? epoch <= state_.handovers : epoch == state_.handovers;
    return runs && epochs_.Counts(validator, epoch);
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
    validator.kept ^= Prefix(validator.kept, validator.commit);
  }

  // Canvasses, which stubs and healers both hold.

  void Merge(int index, Validator& validator) {
    Canvass& canvass = state_.canvasses[index];
    validator.heard[index] = Heard::kCounted;
    canvass.knows_seat = canvass.knows_seat || validator.knows_seat;
    RaiseTo(canvass.commit, validator.commit);
    if (EpochOf(index) < state_.handovers) canvass.kept |= validator.kept;
    if (Has(IsStubs(index) ? kStubsFloor : kHealersFloor)) {
      RaiseTo(canvass.commit, epochs_.Floor(EpochOf(index)));
    }
    for (int i = 0; i < kMostVersions; ++i) {
      if (!validator.withheld[i]) RaiseTo(canvass.log[i], validator.log[i]);
      if (i < canvass.commit) canvass.log[i] = 0;
    }
    if (!validator.blank && canvass.not_blank <= epochs_.Spare(EpochOf(index))) ++canvass.not_blank;
  }

  bool IsFull(int canvass) const {
    return !options_.extra && CountHeard(canvass, Heard::kCounted) >= QuorumOf(canvass);
  }

  // A9.
  bool Suffices(int canvass) const {
    if (CountsSuperseded(canvass)) return false;
    return CountHeard(canvass, Heard::kCounted) >= QuorumOf(canvass) &&
           (state_.canvasses[canvass].not_blank > epochs_.Spare(EpochOf(canvass)) ||
            !Has(IsStubs(canvass) ? kBlankStubs : kBlankHealers));
  }

  bool BeginSecondRound(int index) {
    Canvass& canvass = state_.canvasses[index];
    if (canvass.second || canvass.joins != 0) return false;
    if (CountHeard(index, Heard::kOnce) < QuorumOf(index)) return false;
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

  bool Ask(Validator& healer) { return BeginCanvass(healer) && Answer(healer, healer.canvass); }

  bool BeginCanvass(Validator& healer) {
    if (healer.healed || healer.canvass != 0 || !epochs_.Counts(healer, healer.epoch)) return false;
    for (int index = kMostTerms; index < kMostTerms + options_.healers; ++index) {
      if (Count([index](const Validator& one) { return one.canvass == index; }) > 0) continue;
      healer.canvass = static_cast<std::uint8_t>(index);
      state_.canvasses[index].epoch = healer.epoch;
      return true;
    }
    return false;
  }

  bool Answer(Validator& validator, int index) {
    Canvass& canvass = state_.canvasses[index];
    if (IsKeyHeard(validator, index) || !epochs_.Counts(validator, canvass.epoch)) return false;
    if (canvass.joins != 0) return TellReach(validator, index);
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
    if (Count(takes_seat) > 0) {
      validator.knows_seat = true;
      if (validator.granted_without_seat > canvass.closing && Has(kSeatBeforeGrants)) return true;
    }
    RaiseTo(canvass.term, validator.term);
    Merge(index, validator);
    return true;
  }

  bool Heal(Validator& healer) {
    if (healer.canvass == 0 || !Suffices(healer.canvass)) return false;
    const Canvass& canvass = state_.canvasses[healer.canvass];
    if (canvass.joins != 0) return Rejoin(healer);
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
    healer.kept |= canvass.kept;
    Commit(healer, Has(kReachCommit) ? canvass.commit : 0);
    FinishHealing(healer);
    return true;
  }

  void FinishHealing(Validator& healer) {
    healer.healed = true;
    if (state_.canvasses[healer.canvass].knows_seat && Has(kAdoptSeats)) healer.knows_seat = true;
    healer.lost = healer.blank = false;
    Abandon(healer.canvass);
  }

  // A third round shows that no answerer restarted before the last had answered.
  bool SpoilsClosing(const Validator& restarted, int index) const {
    return options_.lead > 0 && Has(kThirdRound) && !IsStubs(index) &&
           state_.canvasses[index].closing != 0 && restarted.heard[index] == Heard::kCounted &&
           !Suffices(index);
  }

  // A16. The node asks twice, under boot ids, which only leaves out some of these runs.

  bool Join(Validator& healer, int term) {
    if (!StubOf(term).won || !CountsInTerm(healer, term) || !BeginCanvass(healer)) return false;
    state_.canvasses[healer.canvass].joins = static_cast<std::uint8_t>(term);
    if (healer.process != Process::kNewer) return true;
    healer.knows_seat = true;
    if (Has(kStubHearsSeat)) StubOf(term).knows_seat = true;
    return true;
  }

  bool TellReach(Validator& validator, int index) {
    Canvass& canvass = state_.canvasses[index];
    const Validator& healer = *std::ranges::find(validators_, index, &Validator::canvass);
    const bool is_twin = healer.process != Process::kOnly && validator.process != Process::kOnly;
    if (is_twin || validator.heard[index] != Heard::kNot || IsFull(index)) return false;
    if (!validator.healed && Has(kHealedTell)) return false;
    if (validator.term != 2 * canvass.joins && Has(kJoinsTheirTerm)) return false;
    if (healer.process == Process::kNewer) validator.knows_seat = true;
    for (int i = 0; i < kMostVersions; ++i) {
      if (validator.log[i] != 0 || (validator.kept >> i & 1) != 0) RaiseTo(canvass.commit, i + 1);
    }
    Merge(index, validator);
    canvass.log = {};
    return true;
  }

  bool Rejoin(Validator& healer) {
    const Canvass& canvass = state_.canvasses[healer.canvass];
    const int horizon = static_cast<int>(
        Number(LastVotable(Version(canvass.commit), Has(kPassLead) ? options_.lead : 0)));
    if (horizon > state_.certified || !epochs_.CanCheck(state_, healer, horizon)) return false;
    Commit(healer, horizon);
    // This speaks only of versions, so it would hold as well if a stub ordered two chains.
    for (const auto& votes : healer.voted) {
      const bool may_vote_twice =
          std::find(votes.begin() + healer.commit, votes.end(), true) != votes.end();
      if (options_.promises && may_vote_twice && healer.process == Process::kOnly)
        Violate(Violation::kBrokenPromise);
    }
    if (healer.commit < healer.pin) {
      if (options_.lost) return false;
      Violate(Violation::kFalsePin);
    }
    Raise(healer, 2 * canvass.joins);
    FinishHealing(healer);
    return true;
  }

  // A13.
  bool MeetsPin(const Validator& healer, const Canvass& canvass) const {
    if (std::max(healer.commit, canvass.commit) >= healer.pin) return true;
    if ((canvass.kept >> (healer.pin - 1) & 1) != 0) return true;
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
    if (!CountsInTerm(validator, term)) return false;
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
        validator.term != 2 * term || !CountsInTerm(validator, term)) {
      return false;
    }
    if (options_.twin && !validator.knows_seat) validator.granted_without_seat = validator.term;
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
    // The first block on any parent is called 0, unless it is a change.
    const int epoch = epochs_.OfTerm(term);
    if (fresh >> epochs_.LastVersion(epoch, chain) != 0) return false;
    for (int i = length; i < kMostVersions; ++i) {
      if (i + 1 == epochs_.ChangeVersion(epoch)) continue;
      if (i < state_.certified && Agree(state_.chain, chain, i)) continue;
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
    if (!CountsInTerm(validator, term) || !epochs_.MayOrder(state_, term, version)) return false;
    if (version <= stub.base || version <= validator.commit) return false;
    if (options_.lead > 0 && Has(kShortLead) &&
        Version(version) > LastVotable(Version(validator.commit), options_.lead)) {
      return false;
    }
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
    if (Count([=](const Validator& one) { return one.voted[term - 1][version - 1]; }) >=
        QuorumOf(term - 1)) {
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
    const int epoch = epochs_.OfTerm(term);
    const bool withholds = Has(kNewEpochAcknowledges) && epochs_.Ends(epoch, state_.chain);
    const int most = withholds ? epochs_.ChangeVersion(epoch) - 1 : kMostVersions;
    for (Validator& validator : validators_) {
      const bool counts = Has(kReportsOwnTerm)
                              ? validator.term == 2 * term && (won || !Has(kReportsOnceWon))
                              : validator.term != 0 && validator.term <= 2 * term;
      if (counts && CountsInTerm(validator, term) && (validator.healed || !Has(kNoReports))) {
        RaiseTo(validator.reported[term - 1], std::min<int>(validator.commit, most));
      }
    }
    const auto is_above = [&](const Validator& one) {
      return one.reported[term - 1] > state_.acknowledged;
    };
    while (won && Count(is_above) >= QuorumOf(term - 1)) ++state_.acknowledged;
  }

  // A7, for a reader who knows of no later epoch.
  void Read(int epoch) {
    const auto bit = static_cast<std::uint8_t>(1 << epoch);
    for (Validator& validator : validators_) {
      if ((!validator.healed && Has(kNoReads)) || !epochs_.Counts(validator, epoch)) continue;
      for (int i = validator.commit; i < state_.acknowledged; ++i) validator.denied[i] |= bit;
    }
    for (int i = 0; i < state_.acknowledged; ++i) {
      const auto denied = [=](const Validator& one) { return (one.denied[i] & bit) != 0; };
      if (Count(denied) >= epochs_.Quorum(epoch)) Violate(Violation::kStaleRead);
    }
  }

  void CheckPromises() {
    const auto expect_quorum = [this](int epoch, const auto& keeps) {
      const auto counts = [&](const Validator& one) {
        if (one.process == Process::kOlder || !Epochs::Lists(epoch, one)) return false;
        return keeps(one) || one.lost || (one.process == Process::kNewer && Older().lost);
      };
      if (Count(counts) < epochs_.Quorum(epoch)) Violate(Violation::kBrokenPromise);
    };
    const int epoch = state_.handovers;
    for (int term = 1; term <= options_.terms; ++term) {
      if (!StubOf(term).won || epochs_.OfTerm(term) != epoch) continue;
      expect_quorum(epoch,
                    [=](const Validator& one) { return one.term >= 2 * term || one.closed; });
    }
    for (int version = epochs_.Floor(epoch) + 1; version <= state_.certified; ++version) {
      expect_quorum(epoch, [&](const Validator& one) {
        const int voted_in = one.log[version - 1];
        return one.commit >= version || (version > state_.acknowledged && voted_in != 0 &&
                                         Agree(StubOf(voted_in).chain, state_.chain, version));
      });
    }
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
    if (Older().process == Process::kOlder || !validator.healed) return false;
    Older() = {.term = validator.term,
               .synced_term = validator.synced_term,
               .commit = validator.commit,
               .log = validator.log,
               .lost = true,
               .process = Process::kOlder,
               .absent = validator.absent,
               .epoch = validator.epoch,
               .had_left = validator.had_left};
    Restart(validator, /*disk_lost=*/true);
    validator.process = Process::kNewer;
    validator.lost = true;
    return AreFewLost();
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
    // A grant from before a first answer is closed anyway, and would only multiply the states.
    const int canvass = Older().process == Process::kOlder ? Newer().canvass : 0;
    for (Validator& one : validators_) {
      if (canvass == 0 || one.heard[canvass] != Heard::kOnce) one.granted_without_seat = 0;
    }
  }

  // M3, M5.

  bool Close(Validator& validator) {
    const int epoch = validator.epoch;
    const int held = Has(kCommitBeforeClosing) ? validator.commit : state_.certified;
    if (validator.closed || !Epochs::Lists(epoch, validator) || held < epochs_.ChangeVersion(epoch))
      return false;
    if (!epochs_.Ends(epoch, state_.chain) && Has(kOnlyValidCloses)) return false;
    if (!validator.healed && !Has(kCloseUnhealed)) return false;
    if (Has(kSilentOnceClosed)) Withdraw(validator);
    validator.closed = true;
    RaiseTo(validator.pin, validator.commit);
    RaiseTo(validator.had_left, Has(kClosingInPin) ? epoch + 1 : 0);
    if (epoch == state_.handovers) {
      (validator.process == Process::kOlder ? Newer() : validator).sent_closing = true;
    }
    return true;
  }

  bool HandOver() {
    const int epoch = state_.handovers;
    if (Count(&Validator::sent_closing) < (Has(kQuorumOfClosings) ? epochs_.Quorum(epoch) : 1))
      return false;
    ++state_.handovers;
    for (Validator& validator : validators_) validator.sent_closing = false;
    if (!options_.changes.lingering) ForgetTerms();
    if (!options_.changes.prompt && !options_.changes.swift) return true;
    for (Validator& validator : validators_) {
      Enter(validator);
      if (!options_.changes.swift || validator.process == Process::kOlder || validator.blank ||
          validator.lost)
        continue;
      Commit(validator, epochs_.ChangeVersion(epoch));
      validator.healed = Epochs::Lists(epoch + 1, validator);
    }
    return true;
  }

  // Whatever the old stubs could still do, they do in a run that assembles the handover later.
  void ForgetTerms() {
    for (Validator& validator : validators_) {
      ForgetVotes(validator);
      validator.voted = {};
      validator.reported = {};
    }
    for (int index = 0; index < kMostTerms; ++index) Abandon(index);
    for (Canvass& canvass : state_.canvasses) {
      canvass.closing = canvass.term = 0;
      canvass.kept |= LoggedVersions(state_, canvass.log);
      canvass.log = {};
    }
    state_.stubs = {};
  }

  void ForgetVotes(Validator& validator) const {
    validator.kept |= LoggedVersions(state_, validator.log);
    validator.log = {};
    validator.term = validator.synced_term = 0;
  }

  // It leaves its epoch's quorums, but the process goes on.
  void Withdraw(Validator& validator) {
    const bool knows_seat = validator.knows_seat;
    Restart(validator, /*disk_lost=*/false);
    validator.knows_seat = knows_seat;
    ForgetVotes(validator);
  }

  bool Enter(Validator& validator) {
    if (validator.epoch == state_.handovers) return false;
    const bool stays_healed = !Has(kHealOnEntering) && validator.healed;
    Withdraw(validator);
    validator.healed = stays_healed;
    validator.closed = false;
    validator.granted_without_seat = 0;
    if (!Has(kKeepSeats)) validator.knows_seat = false;
    // They are needed only after a lost pin, and would otherwise only multiply the states.
    if (!Has(kKeepBlocks) || (state_.pin_losses == 0 && !options_.without)) validator.kept = 0;
    if (!Has(kKeepBlank)) validator.blank = false;
    if (!Epochs::Lists(validator.epoch, validator))
      validator.blank = Has(kAddedIsBlank) || validator.lost;
    ++validator.epoch;
    if (Has(kHandoverInPin)) {
      RaiseTo(validator.had_left, validator.epoch);
    } else {
      validator.had_left = 0;
    }
    return true;
  }

  // Faults.

  bool AreFewLost() const {
    const bool twins_are_lost = options_.twin && Older().lost;
    for (int epoch = 0; epoch < epochs_.count(); ++epoch) {
      // M8. Once its change is acknowledged, an epoch needs only its pins.
      const bool needs_disks = epoch >= epochs_.After(state_, state_.acknowledged);
      const auto is_lost = [&](const Validator& one) {
        if (one.process == Process::kOlder || !Epochs::Lists(epoch, one)) return false;
        return (one.lost && needs_disks) || (one.process == Process::kNewer && twins_are_lost) ||
               (Has(kForgetfulIsLost) && Epochs::HasForgotten(one, epoch));
      };
      if (Count(is_lost) > options_.lost.value_or(epochs_.Spare(epoch))) return false;
    }
    return true;
  }

  void Restart(Validator& validator, bool disk_lost) {
    if (validator.canvass != 0) Abandon(validator.canvass);
    validator.healed = false;
    if (disk_lost || !Has(kStoreSeats)) validator.knows_seat = false;
    if (options_.restarts) validator.term = validator.synced_term;
    for (int index = 0; index < kCanvasses; ++index) {
      if (SpoilsClosing(validator, index)) Abandon(index);
      const bool boot_id_repeats =
          disk_lost && !Has(IsStubs(index) ? kStubBootIds : kHealerBootIds);
      if (validator.heard[index] != Heard::kOnce || boot_id_repeats) continue;
      validator.heard[index] = Heard::kNot;
      const bool cannot_finish =
          state_.canvasses[index].second && CountHeard(index, Heard::kOnce) < QuorumOf(index);
      if (cannot_finish) Abandon(index);
    }
  }

  bool LoseDisk(Validator& validator, const Step& disk) {
    if (options_.losses && ++state_.losses > *options_.losses) return false;
    if (disk.version > state_.certified || !Epochs::WasListed(validator)) return false;
    if (!epochs_.PutBack(state_, validator, disk)) return false;
    for (int i = 0; i < kMostVersions; ++i) {
      const int voted_in = disk.log[i];
      if (voted_in != 0 && (!StubOf(voted_in).won || i < StubOf(voted_in).base)) return false;
    }
    Restart(validator, /*disk_lost=*/true);
    validator.term = 0;
    validator.commit = static_cast<std::uint8_t>(disk.version);
    validator.log = disk.log;
    validator.withheld = {};
    validator.kept = 0;
    validator.lost = true;
    validator.blank =
        disk.kind == Step::Kind::kWipe || (disk.version < validator.pin && Has(kBlankBehindPin));
    Raise(validator, disk.number);
    return AreFewLost();
  }

  const Options& options_;
  const Epochs epochs_;
  State& state_;
  const std::span<Validator> validators_;
};

}  // namespace

Model::Model(Options options)
    : options_(WithBoundsOfChanges(std::move(options))), steps_(StepsWithin(options_)) {
  TF_CHECK(options_.validators <= kMostValidators && options_.terms <= kMostTerms &&
           options_.versions <= kMostVersions && options_.healers <= kMostHealers);
  TF_CHECK(!options_.twin || (options_.forks_only && options_.validators < kMostValidators));
}

State Model::Initial() const {
  State state;
  const Epochs epochs(options_);
  for (int who = 0; who < options_.validators; ++who) {
    Validator& validator = state.validators[who];
    validator.absent = epochs.Lacking(who);
    validator.healed = Epochs::Lists(0, validator);
    validator.blank = !validator.healed;
    validator.knows_seat = options_.superseded && validator.healed;
  }
  if (options_.superseded) {
    state.validators[options_.validators].absent = state.validators[0].absent;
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
  for (int who = 0; who < epochs.Quorum(0); ++who) take({Step::Kind::kGrant, who, 1});
  take({Step::Kind::kNextRound, 0, 0});
  for (int who = 0; who < epochs.Quorum(0); ++who) take({Step::Kind::kConfirm, who, 1});
  take({Step::Kind::kWin, 0, 1, 0, Prefix(1 << (epochs.ChangeVersion(0) - 1), kMostVersions)});
  if (!options_.settled) return state;
  for (int who = 0; who < epochs.Quorum(0); ++who) take({Step::Kind::kVote, who, 1, 1});
  for (int who = 0; who < epochs.Quorum(0); ++who) take({Step::Kind::kCommit, who, 0, 1});
  return state;
}

bool Model::Apply(State& state, const Step& step) const {
  Rules rules(options_, state);
  if (!rules.Take(step)) return false;
  rules.Observe();
  return true;
}

}  // namespace tallyfold::agreement_model
