// The steps that a model may take, and the names of its parts.

#include "agreement_model/steps.h"

#include <fmt/format.h>

#include <algorithm>

namespace tallyfold::agreement_model {
namespace {

using enum Step::Kind;

// In the order of Clause.
constexpr std::array<std::string_view, 55> kClauseNames = {"second-round",
                                                           "healer-boot-ids",
                                                           "adopt-term",
                                                           "adopt-blocks",
                                                           "replace-own-vote",
                                                           "reach-commit",
                                                           "pass-on-adopted",
                                                           "no-votes",
                                                           "no-reports",
                                                           "no-reads",
                                                           "second-grants",
                                                           "stub-boot-ids",
                                                           "reports-own-term",
                                                           "reports-once-won",
                                                           "blank-healers",
                                                           "blank-stubs",
                                                           "fence-above-inherited",
                                                           "seats-in-healing",
                                                           "seats-in-grants",
                                                           "seats-in-votes",
                                                           "adopt-seats",
                                                           "store-seats",
                                                           "seat-before-grants",
                                                           "ask-followers",
                                                           "blank-behind-pin",
                                                           "heal-up-to-pin",
                                                           "votes-meet-pin",
                                                           "pin-names-block",
                                                           "short-lead",
                                                           "pass-lead",
                                                           "healed-tell",
                                                           "joins-their-term",
                                                           "stub-hears-seat",
                                                           "third-round",
                                                           "only-valid-closes",
                                                           "ready-list",
                                                           "nothing-above",
                                                           "commit-before-closing",
                                                           "close-unhealed",
                                                           "closing-in-pin",
                                                           "certificate-in-pin",
                                                           "silent-once-closed",
                                                           "quorum-of-closings",
                                                           "own-epoch",
                                                           "handover-in-pin",
                                                           "heal-on-entering",
                                                           "keep-seats",
                                                           "keep-blank",
                                                           "keep-blocks",
                                                           "added-is-blank",
                                                           "healers-floor",
                                                           "stubs-floor",
                                                           "new-epoch-acknowledges",
                                                           "removed-stay",
                                                           "forgetful-is-lost"};

void AddLoss(const Options& options, Step loss, std::vector<Step>& steps) {
  steps.push_back(loss);
  loss.loses_pin = true;
  if (options.changes.pin_losses > 0) steps.push_back(loss);
}

void AddImages(const Options& options, int who, std::vector<Step>& steps) {
  // Term 0 is never closed, so no disk holds a doubled term of 1.
  for (int term = 0; term <= 2 * options.terms + 1; term += term == 0 ? 2 : 1) {
    for (int commit = 0; commit <= options.versions; ++commit) {
      const auto highest_vote = [&](int version) {
        return version > commit && version <= options.versions ? term / 2 : 0;
      };
      for (int first = 0; first <= highest_vote(1); ++first) {
        for (int second = 0; second <= highest_vote(2); ++second) {
          for (int third = 0; third <= highest_vote(3); ++third) {
            const Log log = {static_cast<std::uint8_t>(first), static_cast<std::uint8_t>(second),
                             static_cast<std::uint8_t>(third)};
            AddLoss(options, {kImage, who, term, commit, 0, log}, steps);
          }
        }
      }
    }
  }
}

void AddValidatorSteps(const Options& options, int who, std::vector<Step>& steps) {
  for (int term = 1; term <= options.terms; ++term) {
    steps.push_back({kGrant, who, term});
    steps.push_back({kConfirm, who, term});
    if (!options.forks_only || options.lead > 0) steps.push_back({kHear, who, term});
    if (options.lead > 0) steps.push_back({kJoin, who, term});
    for (int version = 1; version <= options.versions; ++version) {
      steps.push_back({kVote, who, term, version});
    }
  }
  for (int version = 1; version <= options.versions; ++version) {
    steps.push_back({kCommit, who, 0, version});
  }
  const bool changes = !options.changes.lists.empty();
  if (changes) steps.insert(steps.end(), {{kClose, who}, {kEnter, who}});
  // The older process never starts again, so it heals only when it enters an epoch.
  const int askers = options.validators + (options.twin && changes ? 1 : 0);
  if (who < askers) steps.insert(steps.end(), {{kAsk, who}, {kHeal, who}});
  for (int asker = 0; asker < askers; ++asker) {
    if (asker != who) steps.push_back({kAnswer, who, asker});
  }
  if (who == options.validators) return;
  if (options.twin) steps.insert(steps.end(), {{kTwin, who}, {kTell, who}});
  AddLoss(options, {kWipe, who}, steps);
  if (options.restarts) steps.push_back({kRestart, who});
  if (options.images) AddImages(options, who, steps);
}

}  // namespace

std::vector<Step> StepsWithin(const Options& options) {
  std::vector<Step> steps;
  const int processes = options.validators + (options.twin ? 1 : 0);
  for (int who = 0; who < processes; ++who) AddValidatorSteps(options, who, steps);
  for (int canvass = 0; canvass < kMostTerms + options.healers; ++canvass) {
    if (canvass >= options.terms && canvass < kMostTerms) continue;
    steps.push_back({kGiveUp, 0, canvass});
    if (options.extra) steps.push_back({kNextRound, 0, canvass});
  }
  for (int term = 1; term <= options.terms; ++term) {
    for (int chain = 0; chain < 1 << options.versions; ++chain) {
      steps.push_back({kWin, 0, term, 0, static_cast<Chain>(chain)});
    }
  }
  if (!options.changes.lists.empty()) steps.push_back({kHandOver});
  return steps;
}

std::string Describe(const Step& step) {
  const auto name = [](int validator) { return static_cast<char>('a' + validator); };
  const char who = name(step.who);
  const std::string_view pin = step.loses_pin ? " unpinned" : "";
  switch (step.kind) {
    case kGrant:
      return fmt::format("{} grants {}", who, step.number);
    case kConfirm:
      return fmt::format("{} confirms {}", who, step.number);
    case kWin:
      return fmt::format("stub {} wins {}", step.number, step.chain);
    case kVote:
      return fmt::format("{} votes t{} v{}", who, step.number, step.version);
    case kCommit:
      return fmt::format("{} commits {}", who, step.version);
    case kHear:
      return fmt::format("{} hears {}", who, step.number);
    case kAsk:
      return fmt::format("{} asks", who);
    case kJoin:
      return fmt::format("{} joins {}", who, step.number);
    case kAnswer:
      return fmt::format("{} answers {}", who, name(step.number));
    case kHeal:
      return fmt::format("{} heals", who);
    case kNextRound:
      return fmt::format("canvass {} goes on", step.number);
    case kGiveUp:
      return fmt::format("canvass {} gives up", step.number);
    case kRestart:
      return fmt::format("{} restarts", who);
    case kWipe:
      return fmt::format("{} wiped{}", who, pin);
    case kClose:
      return fmt::format("{} closes", who);
    case kHandOver:
      return "handover";
    case kEnter:
      return fmt::format("{} enters", who);
    case kTwin:
      return fmt::format("{} twinned", who);
    case kTell:
      return fmt::format("{} is told", who);
    case kImage:
      return fmt::format("{} image 2t={} c={} log={}{}", who, step.number, step.version,
                         fmt::join(step.log, ","), pin);
  }
  return {};
}

std::optional<Clause> ClauseNamed(std::string_view name) {
  const auto* const found = std::ranges::find(kClauseNames, name);
  if (found == kClauseNames.end()) return std::nullopt;
  return static_cast<Clause>(found - kClauseNames.begin());
}

std::vector<std::string_view> ClauseNames() { return {kClauseNames.begin(), kClauseNames.end()}; }

std::string_view ViolationName(Violation violation) {
  switch (violation) {
    case Violation::kNone:
      return "no violation";
    case Violation::kFork:
      return "a fork";
    case Violation::kStaleRead:
      return "a stale read";
    case Violation::kCommitLost:
      return "a lost commit";
    case Violation::kFalseFence:
      return "a fence that voids a certificate";
    case Violation::kFalsePin:
      return "a pin that stops a sound healer";
    case Violation::kBrokenPromise:
      return "a promise that too few keep";
    case Violation::kDeadlock:
      return "a deadlock";
  }
  return {};
}

}  // namespace tallyfold::agreement_model
