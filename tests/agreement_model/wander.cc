#include "agreement_model/wander.h"

#include <fmt/format.h>

#include <algorithm>
#include <deque>
#include <map>
#include <numeric>
#include <random>
#include <vector>

#include "agreement_model/epochs.h"

namespace tallyfold::agreement_model {
namespace {

using enum Step::Kind;
using Errand = std::deque<Step>;
using StepsByKind = std::map<Step::Kind, std::vector<Step>>;

constexpr int kMovesPerWalk = 60;

Violation Replay(const Model& model, const std::vector<Step>& steps) {
  State state = model.Initial();
  for (const Step& step : steps) {
    if (State next = state; model.Apply(next, step)) state = next;
  }
  return state.violation;
}

std::string Shorten(const Model& model, std::vector<Step> steps) {
  for (std::size_t before = 0; before != steps.size();) {
    before = steps.size();
    for (std::size_t i = steps.size(); i-- > 0;) {
      std::vector<Step> fewer = steps;
      fewer.erase(fewer.begin() + static_cast<std::ptrdiff_t>(i));
      if (Replay(model, fewer) != Violation::kNone) steps = std::move(fewer);
    }
  }
  std::vector<std::string> names(steps.size());
  std::ranges::transform(steps, names.begin(), Describe);
  return fmt::format("{}", fmt::join(names, "; "));
}

class Walk {
 public:
  Walk(const Model& model, const StepsByKind& steps, std::uint64_t seed)
      : model_(model),
        options_(model.options()),
        steps_(steps),
        random_(seed),
        state_(model.Initial()),
        order_(options_.validators + (options_.twin ? 1 : 0)) {
    std::iota(order_.begin(), order_.end(), 0);
    // Each walk has its own habits.
    std::array<int, 7> weights{};
    for (int& weight : weights) weight = 1 << Below(4);
    errands_ = {weights.begin(), weights.end()};
    breaks_off_in_ = 2 + Below(6);
    shuffles_in_ = 1 + Below(6);
  }

  void Run() {
    std::vector<Errand> begun;
    for (int move = 0; move < kMovesPerWalk; ++move) {
      if (begun.empty() || Below(5) > 0)
        begun.push_back(NewErrand());
      else
        std::swap(begun.back(), begun[Below(begun.size())]);
      Errand& errand = begun.back();
      const bool breaks_off = !errand.empty() && Below(breaks_off_in_) == 0;
      for (const std::size_t left = breaks_off ? Below(errand.size()) : 0; errand.size() > left;
           errand.pop_front()) {
        Try(errand.front());
        if (state_.violation != Violation::kNone) return;
      }
      if (errand.empty()) begun.pop_back();
    }
  }

  const State& state() const { return state_; }
  const std::vector<Step>& taken() const { return taken_; }

 private:
  int Below(std::size_t bound) { return static_cast<int>(random_() % bound); }

  void Try(const Step& step) {
    State next = state_;
    if (!model_.Apply(next, step)) return;
    state_ = next;
    taken_.push_back(step);
  }

  // The last in the order tend to be left out for several errands.
  std::vector<int> Some(int count, int but = -1) {
    if (Below(shuffles_in_) == 0) std::swap(order_[Below(order_.size())], order_.back());
    std::shuffle(order_.begin(), order_.end() - 1, random_);
    if (Below(2) == 0)
      std::ranges::stable_partition(order_, [this](int who) { return IsBehind(who); });
    std::vector<int> some = order_;
    std::erase_if(some, [&](int who) {
      return who == but || !Epochs::Lists(state_.handovers, state_.validators[who]);
    });
    some.resize(std::min<std::size_t>(count, some.size()));
    return some;
  }
  // Those that know least are the most dangerous to ask.
  bool IsBehind(int who) const {
    const Validator& one = state_.validators[who];
    return state_.certified > one.commit && one.log[state_.certified - 1] == 0;
  }
  int Quorum() const { return Epochs(options_).Quorum(state_.handovers); }

  int WonTerm() {
    int term = 1;
    for (int later = 2; later <= options_.terms; ++later) {
      if (state_.stubs[later - 1].won && Below(4) > 0) term = later;
    }
    return term;
  }

  Errand NewErrand() {
    switch (errands_(random_)) {
      case 0:
        return Voting();
      case 1:
        return Committing();
      case 2:
        return Below(3) == 0 ? Campaigning() : Voting();
      case 3:
        return Failing();
      case 4:
        return Healing(Unhealed());
      case 5:
        return {{kHeal, Unhealed()}};
      default:
        return MayCross() && Below(2) == 0 ? Crossing() : Anything();
    }
  }

  Errand Voting() {
    Errand errand;
    const int term = WonTerm();
    const int last = std::clamp(state_.certified + Below(3), 1, options_.versions);
    const bool commits = Below(2) == 0;
    for (const int who : Some(Below(2) == 0 ? Quorum() : 1 + Below(Quorum()))) {
      if (commits) errand.push_back({kCommit, who, 0, last - 1});
      for (int version = 1; version <= last; ++version)
        errand.push_back({kVote, who, term, version});
    }
    return errand;
  }

  Errand Committing() {
    Errand errand;
    for (const int who : Some(1 + Below(Quorum())))
      errand.push_back({kCommit, who, 0, state_.certified});
    return errand;
  }

  Errand Campaigning() {
    int term = 1;
    while (term < options_.terms && state_.stubs[term - 1].won) ++term;
    Errand errand = {{kGiveUp, 0, term - 1}};
    const std::vector<int> granters = Some(Quorum());
    for (const Step::Kind kind : {kGrant, kConfirm}) {
      for (const int who : granters) errand.push_back({kind, who, term});
    }
    // It differs from the certified chain as early as it may.
    for (int bit = 0; bit <= options_.versions; ++bit) {
      errand.push_back({kWin, 0, term, 0, Prefix(1 << bit, options_.versions)});
    }
    return errand;
  }

  Errand Failing() {
    const std::array kinds = {kWipe, kWipe, kImage, kRestart, kTwin};
    const auto found = steps_.find(kinds[Below(kinds.size())]);
    if (found == steps_.end()) return {};
    const Step fault = found->second[Below(found->second.size())];
    Errand errand = Below(3) > 0 ? Healing(fault.who) : Errand{};
    errand.push_front(fault);
    return errand;
  }

  int Unhealed() {
    std::vector<int> all = Some(static_cast<int>(order_.size()));
    const auto found =
        std::ranges::find_if(all, [this](int who) { return !state_.validators[who].healed; });
    return found == all.end() ? all.front() : *found;
  }

  Errand Healing(int healer) {
    const bool rejoins = options_.lead > 0 && Below(3) > 0;
    Errand errand = {rejoins ? Step{kJoin, healer, WonTerm()} : Step{kAsk, healer}};
    if (const int canvass = state_.validators[healer].canvass; canvass != 0 && Below(2) == 0)
      errand.push_front({kGiveUp, 0, canvass});
    const std::vector<int> others = Some(Quorum() - (rejoins ? 0 : 1), healer);
    for (int round = 0; round < 2; ++round) {
      for (const int who : others) {
        if (rejoins && round == 0)
          errand.push_back({kHear, who, WonTerm()});
        else
          errand.push_back({kAnswer, who, healer});
      }
    }
    if (rejoins && Below(2) == 0) std::ranges::copy(Voting(), std::back_inserter(errand));
    errand.push_back({kHeal, healer});
    return errand;
  }

  bool MayCross() const {
    return Epochs(options_).After(state_, state_.certified) > state_.handovers;
  }

  // Most of the next list enter it, and heal from each other.
  Errand Crossing() {
    Errand errand;
    for (const int who : Some(Quorum()))
      errand.insert(errand.end(), {{kCommit, who, 0, state_.certified}, {kClose, who}});
    errand.push_back({kHandOver});
    std::vector<int> entering = order_;
    if (Below(2) == 0) entering.pop_back();
    for (const int who : entering) errand.push_back({kEnter, who});
    for (const int healer : entering) {
      errand.push_back({kAsk, healer});
      for (int round = 0; round < 2; ++round) {
        for (const int who : entering) errand.push_back({kAnswer, who, healer});
      }
      errand.push_back({kHeal, healer});
    }
    return errand;
  }

  // One kind of step, for one validator or for most.
  Errand Anything() {
    const std::vector<Step>& steps = std::next(steps_.begin(), Below(steps_.size()))->second;
    Step step = steps[Below(steps.size())];
    Errand errand = {step};
    if (step.kind != kTell && step.kind != kClose && step.kind != kEnter) return errand;
    for (const int who : Some(Quorum() + Below(3))) {
      step.who = who;
      if (who < options_.validators || step.kind != kTell) errand.push_back(step);
    }
    if (step.kind == kClose) errand.push_back({kHandOver});
    return errand;
  }

  const Model& model_;
  const Options& options_;
  const StepsByKind& steps_;
  std::mt19937_64 random_;
  State state_;
  std::vector<Step> taken_;
  std::vector<int> order_;
  std::discrete_distribution<int> errands_;
  int breaks_off_in_ = 0;
  int shuffles_in_ = 0;
};

}  // namespace

Finding Wander(const Model& model, std::uint64_t walks) {
  StepsByKind steps;
  for (const Step& step : model.steps()) steps[step.kind].push_back(step);
  Finding finding;
  for (std::uint64_t seed = 0; seed < walks && finding.violation == Violation::kNone; ++seed) {
    Walk walk(model, steps, seed);
    walk.Run();
    finding.states += walk.taken().size();
    finding.certified = std::max<int>(finding.certified, walk.state().certified);
    finding.acknowledged = std::max<int>(finding.acknowledged, walk.state().acknowledged);
    finding.violation = walk.state().violation;
    if (finding.violation != Violation::kNone) finding.schedule = Shorten(model, walk.taken());
  }
  return finding;
}

}  // namespace tallyfold::agreement_model
