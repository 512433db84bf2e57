#include <fmt/format.h>
#include <gtest/gtest.h>

#include <map>

#include "agreement_model/schedules.h"
#include "agreement_model/wander.h"

namespace tallyfold::agreement_model {
namespace {

using enum Clause;

// They commit the version before, and vote for this one.
std::string Advance(std::string_view voters, int term, int version) {
  return (version > 1 ? Each(voters, fmt::format("commits {}", version - 1)) : "") +
         Each(voters, fmt::format("votes t{} v{}", term, version));
}

std::string Join(char healer, std::string_view others) {
  return fmt::format("{} joins 1; ", healer) + Each(others, "hears 1") +
         Each(others, fmt::format("answers {}", healer));
}

// Each ends in a fork. An older process has the letter after the last validator's.
std::map<Clause, Counterexample> CounterexamplesOfRejoining() {
  const Options four{.versions = 2, .begun = true, .forks_only = true, .lead = 1};
  Options twins = four;
  twins.twin = true;
  twins.terms = 3;
  const Options seven{.validators = 7,
                      .versions = 3,
                      .healers = 2,
                      .images = true,
                      .restarts = true,
                      .begun = true,
                      .forks_only = true,
                      .twin = true,
                      .lead = 1};
  const auto replace = [](int term, int version, std::string_view by) {
    return WinTerm(term, 1 << (version - 1), by) + Advance(by, term, version);
  };
  const auto answer_forgetful = [](char who) {
    return fmt::format("{0} image 2t=2 c=0 log=0,0,0; {0} answers a; ", who);
  };
  const auto close_and_rejoin = [](char who, std::string_view others, int version) {
    return fmt::format("{0} answers a; {0} restarts; ", who) + Join(who, others) +
           Advance(others, 1, version) + fmt::format("{} heals; ", who);
  };
  return {
      {kShortLead,
       {four, "a votes t1 v1; a votes t1 v2; a wiped; " + Join('a', "bcd") + Advance("bcd", 1, 1) +
                  "a heals; " + Advance("bc", 1, 2) + WipeAndHeal('b', "ad") +
                  replace(2, 2, "abd")}},
      {kPassLead,
       {four, "a votes t1 v1; a wiped; " + Join('a', "bcd") + "a heals; " + Advance("bc", 1, 1) +
                  WipeAndHeal('b', "ad") + replace(2, 1, "abd")}},
      {kHealedTell,
       {seven, Advance("abcde", 1, 1) + Advance("abcde", 1, 2) + "a wiped; " + Join('a', "fg") +
                   answer_forgetful('b') + Heal('b', "cdef") + answer_forgetful('c') +
                   Heal('c', "bdef") + answer_forgetful('d') + "a heals; b wiped; " +
                   Heal('d', "abfg") + Heal('b', "adfg") + replace(2, 2, "abdfg")}},
      {kJoinsTheirTerm,
       {twins, "a twinned; " + WinTerm(2, 0, "bcd") + Join('a', "bcd") + Advance("bcde", 2, 1) +
                   "a heals; " + Advance("bce", 2, 2) + WipeAndHeal('b', "ad") +
                   replace(3, 2, "abd")}},
      {kStubHearsSeat,
       {twins, "a twinned; " + Join('a', "bcd") + Advance("bcd", 1, 1) + "a heals; " +
                   Advance("bce", 1, 2) + WipeAndHeal('b', "ad") + replace(2, 2, "abd")}},
      {kThirdRound,
       {seven, "a twinned; a asks; " + Each("bcde", "answers a") +
                   close_and_rejoin('b', "cdefg", 1) + close_and_rejoin('c', "bdefg", 2) +
                   Each("de", "answers a") + "a heals; " + Each("fg", "is told") +
                   Advance("bcfgh", 1, 3) + Each("bc", "wiped") + Heal('b', "acde") +
                   Heal('c', "abde") + replace(2, 3, "abcde")}},
  };
}

// The searches that found most of these are too long to repeat here.
std::map<Clause, Counterexample> Counterexamples() {
  const Options four{.begun = true};
  const Options three_lost{.lost = 3, .begun = true, .forks_only = true};
  const std::string certify = Each("abc", "votes t1 v1");
  const std::string acknowledge = certify + Each("abc", "commits 1");
  const std::string fork = certify + WipeAndHeal('a', "bd") + WipeAndHeal('b', "ad") +
                           WinTerm(2, 1, "abd") + Each("abd", "votes t2 v1");
  // The older process with a's key is e.
  const Options twins{.forks_only = true, .twin = true};
  const std::string superseded = "a twinned; " + Heal('a', "bc") + "d is told; ";
  const std::string forget = WinTerm(1, 0, "abc") + certify + WipeAndHeal('c', "de") +
                             WipeAndHeal('b', "cd") + WinTerm(2, 1, "bcd") +
                             Each("bcd", "votes t2 v1");
  const auto old_copies = [](Options options) {
    options.lost = 3;
    options.images = options.begun = options.settled = options.forks_only = true;
    return options;
  };
  const std::string put_back = Each("ab", "image 2t=0 c=0 log=0,0,0");
  const std::string replace =
      Heal('a', "bd") + Heal('b', "ad") + WinTerm(2, 1, "abd") + Each("abd", "votes t2 v1");
  std::map<Clause, Counterexample> all = {
      {kFenceAboveInherited, {{.begun = true, .fences = true}, certify + WinTerm(2, 0, "abc")}},
      {kStoreSeats,
       {{.restarts = true, .begun = true, .forks_only = true, .twin = true, .superseded = true},
        certify + "d restarts; " + WipeAndHeal('c', "de") + Heal('d', "ce") + WinTerm(2, 1, "cde") +
            Each("cde", "votes t2 v1")}},
      {kSeatBeforeGrants,
       {twins, "a twinned; a asks; " + Each("bc", "answers a") + WinTerm(1, 0, "bce") +
                   Each("bc", "answers a") + "a heals; d is told; " + Each("bce", "votes t1 v1") +
                   WipeAndHeal('c', "ad") + WinTerm(2, 1, "acd") + Each("acd", "votes t2 v1")}},
      {kAskFollowers, {old_copies({.follower = true}), put_back + replace}},
      {kBlankBehindPin,
       {old_copies({.pins = true, .unpinned = 2}),
        Each("ab", "wiped") + "c image 2t=0 c=0 log=0,0,0; " + Heal('a', "cd") + Heal('b', "cd") +
            WinTerm(2, 1, "abd") + Each("abd", "votes t2 v1")}},
      {kPinNamesBlock,
       {old_copies({.pins = true, .unpinned = 1}),
        put_back + Heal('a', "bd") + "b asks; a answers b; d answers b; a answers b; " +
            WinTerm(2, 1, "abd") + Each("ad", "votes t2 v1") +
            "d answers b; b heals; b votes t2 v1"}},
      {kHealUpToPin, {old_copies({.pins = true, .unpinned = 1}), put_back + replace}},
      {kVotesMeetPin,
       {{.begun = true, .forks_only = true, .pins = true},
        certify + "a commits 1; " + WipeAndHeal('a', "bc")}},
      {kSeatsInHealing, {twins, superseded + forget}},
      {kAdoptSeats, {twins, superseded + WipeAndHeal('d', "ab") + forget}},
      {kSeatsInGrants,
       {twins, superseded + WinTerm(1, 0, "abc") + certify + "c wiped; " + WinTerm(2, 1, "cde") +
                   Each("abd", "votes t2 v1")}},
      {kSeatsInVotes,
       {twins, superseded + WinTerm(1, 0, "abc") + "d votes t1 v1; " + WipeAndHeal('d', "ab") +
                   Each("ce", "votes t1 v1") + WinTerm(2, 1, "abd") + Each("abd", "votes t2 v1")}},
      {kSecondRound,
       {four, certify + "a commits 1; " + WipeAndHeal('a', "bd") + Each("bc", "commits 1") +
                  WipeAndHeal('b', "ad")}},
      {kHealerBootIds,
       {{.validators = 7, .healers = 2, .images = true, .begun = true},
        Each("abcde", "votes t1 v1") + "a image 2t=0 c=0 log=0,0,0; a asks; " +
            Each("bcfgfg", "answers a") + "b image 2t=0 c=0 log=0,0,0; b answers a; " +
            Heal('b', "cdef") + "c image 2t=0 c=0 log=0,0,0; c answers a; a heals; " +
            "b image 2t=0 c=0 log=0,0,0; " + Heal('b', "acfg") + WinTerm(2, 1, "abcfg") +
            Each("abdfg", "votes t2 v1")}},
      {kAdoptTerm,
       {{.validators = 7, .terms = 3, .healers = 2, .begun = true},
        WinTerm(2, 1, "abcde") + Each("abcde", "votes t2 v1") + "a wiped; a asks; " +
            Each("fg", "answers a") + "b wiped; b answers a; " + Heal('b', "cdef") + "c wiped; " +
            Each("cbcfg", "answers a") + "a heals; a votes t1 v1; " + WipeAndHeal('b', "acfg") +
            WinTerm(3, 0, "abcfg") + Each("abdfg", "votes t3 v1")}},
      {kAdoptBlocks, {four, fork}},
      {kReplaceOwnVote,
       {{.terms = 3, .images = true, .begun = true},
        "a votes t1 v1; " + WinTerm(2, 1, "bcd") + Each("abc", "votes t2 v1") +
            "a image 2t=2 c=0 log=1,0,0; " + Heal('a', "bd") + "b wiped; " + WinTerm(3, 0, "abd") +
            Each("acd", "votes t3 v1")}},
      {kReachCommit, {four, acknowledge + WipeAndHeal('a', "bc") + WipeAndHeal('b', "ad")}},
      {kPassOnAdopted, {four, fork}},
      {kNoVotes,
       {four, "d votes t1 v1; " + WinTerm(2, 1, "abc") +
                  "a wiped; a votes t1 v1; a asks; d answers a; b answers a; b answers a; "
                  "d votes t2 v1; d answers a; a heals; b wiped; b votes t1 v1; " +
                  Each("bc", "votes t2 v1")}},
      {kNoReports,
       {four, certify + Each("ab", "commits 1") + WipeAndHeal('a', "cd") +
                  "d wiped; d hears 1; d commits 1; " + WipeAndHeal('d', "ac")}},
      {kNoReads, {four, acknowledge + WipeAndHeal('a', "bc") + "b wiped"}},
      {kSecondGrants,
       {four,
        "a votes t1 v1; b grants 2; b wiped; b asks; a grants 2; c votes t1 v1; d votes t1 v1; "
        "c answers b; d answers b; c answers b; a commits 1; d answers b; c grants 2; b heals; "
        "stub 2 wins 0; a wiped; a asks; b answers a; d answers a; c commits 1; b hears 2; "
        "d answers a; b answers a; b commits 1; a heals; " +
            WipeAndHeal('b', "ad")}},
      {kStubBootIds,
       {four,
        "d votes t1 v1; a grants 2; a wiped; a asks; b votes t1 v1; c votes t1 v1; b grants 2; "
        "c answers a; b commits 1; d answers a; c answers a; d answers a; c grants 2; "
        "b confirms 2; c confirms 2; a heals; c wiped; c asks; d answers c; a answers c; "
        "d answers c; a answers c; a grants 2; a confirms 2; c heals; stub 2 wins 0; b wiped; "
        "b asks; c answers b; d answers b; c hears 2; a commits 1; d answers b; c answers b; "
        "c commits 1; b heals; " +
            WipeAndHeal('a', "bd")}},
      {kReportsOwnTerm,
       {four,
        Each("dab", "votes t1 v1") +
            "a grants 2; c commits 1; c wiped; c asks; b answers c; d answers c; a commits 1; "
            "b grants 2; d grants 2; a confirms 2; b confirms 2; d confirms 2; b answers c; "
            "d answers c; c heals; b commits 1; " +
            WipeAndHeal('a', "cd") + "stub 2 wins 0"}},
      {kReportsOnceWon,
       {four, certify +
                  "d commits 1; d grants 2; a commits 1; a grants 2; a wiped; a asks; b answers a; "
                  "c answers a; b grants 2; c grants 2; d confirms 2; b confirms 2; c confirms 2; "
                  "b answers a; c answers a; a heals; b commits 1; " +
                  WipeAndHeal('b', "ac") + "stub 2 wins 0"}},
      {kBlankHealers,
       {three_lost, certify + Each("abc", "wiped") + Heal('a', "bc") + Heal('b', "ac") +
                        Heal('c', "ab") + WinTerm(2, 1, "abc") + Each("abc", "votes t2 v1")}},
      {kBlankStubs,
       {three_lost, certify + Each("ab", "wiped") + "b asks; " + Each("cdc", "answers b") +
                        WinTerm(2, 1, "abd") + "d answers b; b heals; " +
                        Each("bcd", "votes t2 v1")}},
  };
  all.merge(CounterexamplesOfRejoining());
  return all;
}

TEST(AgreementModel, NoScheduleOfEmptyDisksAndOldImagesBreaksTheRulesInOneTerm) {
  const Finding finding = Search(Model({.terms = 1, .images = true}));
  EXPECT_EQ(finding.violation, Violation::kNone) << finding.schedule;
  EXPECT_GT(finding.states, 40'000);
}

TEST(AgreementModel, NorDoesAnyInWhichHealersRejoin) {
  const Finding finding =
      Search(Model({.terms = 1, .versions = 2, .begun = true, .promises = true, .lead = 1}));
  EXPECT_EQ(finding.violation, Violation::kNone) << finding.schedule;
  EXPECT_EQ(finding.acknowledged, 2);
}

TEST(AgreementModel, RandomSchedulesOfSevenBreakAPromiseOnlyWithoutAClause) {
  Options options{.validators = 7,
                  .terms = 3,
                  .versions = 3,
                  .healers = 2,
                  .images = true,
                  .restarts = true,
                  .begun = true,
                  .promises = true,
                  .lead = 1};
  const Finding finding = Wander(Model(options), 5'000);
  EXPECT_EQ(finding.violation, Violation::kNone) << finding.schedule;
  options.without = kPassLead;
  const Model careless(options);
  EXPECT_EQ(Play(careless, Wander(careless, 50'000).schedule), Violation::kBrokenPromise);
}

TEST(AgreementModel, ASearchFindsAScheduleThatReplays) {
  const Model model({.terms = 1, .without = kSecondRound});
  const Finding finding = Search(model);
  EXPECT_EQ(finding.violation, Violation::kStaleRead);
  EXPECT_EQ(Play(model, finding.schedule), Violation::kStaleRead) << finding.schedule;
}

TEST(AgreementModel, EachClauseStopsAScheduleThatSucceedsWithoutIt) {
  const std::map<Clause, Counterexample> counterexamples = Counterexamples();
  for (const std::string_view name : ClauseNames()) {
    const Clause clause = *ClauseNamed(name);
    if (clause < kFirstClauseOfChanges) ExpectNeeded(name, counterexamples.at(clause));
  }
}

}  // namespace
}  // namespace tallyfold::agreement_model
