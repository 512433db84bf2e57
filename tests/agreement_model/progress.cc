#include "agreement_model/progress.h"

#include <algorithm>
#include <vector>

#include "agreement_model/epochs.h"

namespace tallyfold::agreement_model {
namespace {

using enum Clause;
using enum Step::Kind;

// What outlasts a restart of everyone. Terms never keep a healer waiting, and the search itself
// checks that the versions in pins do not, so both are left out.
State DisksOf(const State& state, int validators) {
  State disks{
      .certified = state.certified, .chain = state.chain, .acknowledged = state.acknowledged};
  for (int who = 0; who < validators; ++who) {
    const Validator& one = state.validators[who];
    disks.validators[who] = {
        .commit = one.commit,
        .blank = one.blank,
        .healed = false,
        .lost = one.lost,
        .absent = one.absent,
        .epoch = one.epoch,
        .closed = one.closed,
        .kept = static_cast<std::uint8_t>(one.kept | LoggedVersions(state, one.log))};
  }
  return disks;
}

class Recovery {
 public:
  Recovery(const Model& model, const State& disks, int up)
      : model_(model), epochs_(model.options()), state_(disks) {
    for (int who = 0; who < model.options().validators; ++who) {
      if ((up >> who & 1) != 0) up_.push_back(who);
    }
  }

  bool HasQuorums() const {
    for (int epoch = epochs_.After(state_, state_.acknowledged); epoch < epochs_.count(); ++epoch) {
      if (CountUp(epoch) < epochs_.Quorum(epoch)) return false;
    }
    return true;
  }

  bool Succeeds() {
    std::erase_if(up_, [this](int who) {
      const Validator& one = state_.validators[who];
      return !Has(kRemovedStay) && Epochs::WasListed(one) && !Epochs::Lists(one.epoch, one);
    });
    for (const int who : up_)
      state_.handovers = std::max(state_.handovers, state_.validators[who].epoch);
    do {
      for (int epoch = 0; epoch < state_.handovers; ++epoch) Each({kEnter});
      if (!Fetch()) return false;
      Each({kClose});
      Heal();
      Each({kClose});
      for (const int who : up_) {
        Validator& one = state_.validators[who];
        one.sent_closing = one.closed;
      }
    } while (Take({kHandOver}));
    const auto serves = [this](const Validator& one) {
      return one.healed && one.commit >= state_.acknowledged;
    };
    return Count(state_.handovers, serves) >= epochs_.Quorum(state_.handovers) || IsExcused();
  }

 private:
  bool Has(Clause clause) const { return model_.options().without != clause; }

  int Count(int epoch, const auto& predicate) const {
    return static_cast<int>(std::ranges::count_if(up_, [&](int who) {
      return Epochs::Lists(epoch, state_.validators[who]) && predicate(state_.validators[who]);
    }));
  }
  int CountUp(int epoch) const {
    return Count(epoch, [](const Validator&) { return true; });
  }

  bool Take(const Step& step) {
    State next = state_;
    if (!model_.Apply(next, step)) return false;
    state_ = next;
    return true;
  }

  void Each(Step step) {
    for (const int who : up_) {
      step.who = who;
      Take(step);
    }
  }

  // Returns false if they know of a version whose block none of them has.
  bool Fetch() {
    int known = epochs_.Floor(state_.handovers);
    int blocks = 0;
    for (const int who : up_) {
      const Validator& one = state_.validators[who];
      known = std::max<int>(known, one.commit);
      if (one.closed && Has(kCertificateInPin))
        known = std::max(known, epochs_.ChangeVersion(one.epoch));
      blocks |= Prefix(~0, one.commit) | one.kept;
    }
    if (Prefix(~blocks, known) != 0) return false;
    Each({.kind = kCommit, .version = known});
    return true;
  }

  void Heal() {
    for (const int who : up_) {
      if (!Take({kAsk, who})) continue;
      // Those that are not blank answer first, since a round may take only a quorum.
      std::vector<int> answerers = up_;
      std::ranges::partition(answerers,
                             [this](int other) { return !state_.validators[other].blank; });
      for (int round = 0; round < 2; ++round) {
        for (const int other : answerers) Take({kAnswer, other, who});
        Take({kNextRound, 0, kMostTerms});
      }
      if (!Take({kHeal, who})) Take({kGiveUp, 0, kMostTerms});
    }
  }

  bool IsExcused() const {
    const int epoch = state_.handovers;
    const auto is_faulty = [epoch](const Validator& one) {
      return one.blank && (one.lost || (epoch > 0 && Epochs::Lists(epoch - 1, one)));
    };
    return CountUp(epoch) < epochs_.Quorum(epoch) + epochs_.Spare(epoch) &&
           Count(epoch, is_faulty) > 0 &&
           Count(epoch, [](const Validator& one) { return !one.blank; }) <= epochs_.Spare(epoch);
  }

  const Model& model_;
  const Epochs epochs_;
  State state_;
  std::vector<int> up_;
};

}  // namespace

Violation Progress::Judge(const State& state) {
  const Options& options = model_.options();
  // Beyond the limit on faults, the network is meant to wait for permits.
  if (state.violation != Violation::kNone || options.changes.lists.empty() || options.lost)
    return state.violation;
  const State disks = DisksOf(state, options.validators);
  const std::string bytes(reinterpret_cast<const char*>(&disks), sizeof(disks));
  if (sound_.contains(bytes)) return Violation::kNone;
  for (int up = 0; up < 1 << options.validators; ++up) {
    Recovery recovery(model_, disks, up);
    if (recovery.HasQuorums() && !recovery.Succeeds()) return Violation::kDeadlock;
  }
  sound_.emplace(bytes);
  return Violation::kNone;
}

}  // namespace tallyfold::agreement_model
