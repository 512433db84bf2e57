#include <gtest/gtest.h>

#include <map>
#include <utility>

#include "agreement_model/schedules.h"

namespace tallyfold::agreement_model {
namespace {

using enum Clause;

// Validators abcd become `list`, and term 1 has ordered that change.
Options To(const std::string& list, Changes changes = {}, Options options = {}) {
  changes.lists = {"abcd", list};
  changes.epochs = "011";
  options.begun = true;
  options.changes = std::move(changes);
  return options;
}

std::string Certify() { return Each("abc", "votes t1 v1"); }

std::string Close(std::string_view closers, int version = 1) {
  return Each(closers, fmt::format("commits {}", version)) + Each(closers, "closes");
}

std::string HandOver() { return Certify() + Close("abc") + "handover; "; }

// Three validators enter the new epoch, heal from each other, and certify version 2.
std::string GoOn(const std::string& three, int term, int chain) {
  std::string steps = Each(three, "enters");
  for (const char healer : three) {
    std::string others = three;
    std::erase(others, healer);
    steps += Heal(healer, others);
  }
  return steps + WinTerm(term, chain, three) + Each(three, fmt::format("votes t{} v2", term));
}

// Both b and c close, lose their disks, and heal in the old epoch. Then a goes on alone.
std::string ForgetClosings(std::string_view loss) {
  return Certify() + Close("ab") + Each("b", loss) + "b asks; " + Each("cdc", "answers b") +
         Close("c") + "d answers b; b heals; " + Each("c", loss) + Heal('c', "bd") +
         "handover; a enters; a asks; a heals; " + WinTerm(2, 0, "a");
}

std::map<Clause, Counterexample> Counterexamples() {
  const Options superseded{.forks_only = true, .twin = true, .superseded = true};
  const std::string alone = "handover; a enters; a asks; a heals; ";
  const std::string left_behind =
      Each("bcd", "votes t1 v1") + Each("bcd", "votes t1 v2") + Close("bcd", 2) + alone;
  const std::string second_version = WinTerm(2, 0, "a") + "a votes t2 v2; a commits 2";
  return {
      {kOnlyValidCloses,
       {{.changes = {.lists = {"abcd", "a"}, .epochs = "01", .onward = true}},
        WinTerm(1, 0, "abc") + left_behind}},
      {kReadyList,
       {{.begun = true, .changes = {.lists = {"abcd", "abce", "e"}, .epochs = "012"}},
        HandOver() + GoOn("abc", 2, 2) + "a commits 2"}},
      {kNothingAbove,
       {To("a"), Certify() + Each("abc", "votes t1 v2") + Close("abc") + alone +
                     WinTerm(2, 2, "a") + "a votes t2 v2"}},
      {kCloseUnhealed, {To("abce"), Certify() + Close("a")}},
      {kClosingInPin, {To("a"), ForgetClosings("wiped")}},
      {kCertificateInPin, {To("a"), Certify() + Close("b") + "b wiped"}},
      {kSilentOnceClosed, {To("a"), Certify() + Close("abc") + alone + second_version}},
      {kQuorumOfClosings, {To("a"), Certify() + Close("a") + alone + second_version}},
      {kOwnEpoch,
       {To("a"), Certify() + "a commits 1; " + Close("bcd") + "handover; " + WinTerm(2, 0, "a")}},
      {kHandoverInPin,
       {To("a", {}, {.images = true}),
        HandOver() + alone + second_version + "; d commits 1; " + Each("bc", "enters") +
            Each("bc", "image 2t=0 c=1 log=0,0,0") + Heal('b', "cd") + Heal('c', "bd")}},
      {kHealOnEntering, {To("a", {.first = 2}), left_behind}},
      // The older process with a's key takes the first letter that no list has.
      {kKeepSeats,
       {To("abcd", {}, superseded), HandOver() + Each("cde", "enters") + Heal('e', "cd") +
                                        GoOn("abc", 2, 0) + "c wiped; " + GoOn("cde", 3, 2)}},
      {kKeepBlank,
       {To("abcd", {.pin_losses = 2}, {.lost = 2, .forks_only = true}),
        HandOver() + GoOn("abc", 2, 0) + Each("ab", "wiped unpinned") + GoOn("abd", 3, 2)}},
      {kKeepBlocks,
       {To("abcd", {.pin_losses = 1}), Certify() + Close("ab") + "a wiped unpinned; " +
                                           Heal('a', "cd") + Close("c") +
                                           "handover; a enters; b wiped"}},
      {kAddedIsBlank,
       {To("abce", {}, superseded),
        HandOver() + GoOn("abc", 2, 0) + "c wiped; " + GoOn("cef", 3, 2)}},
      {kHealersFloor, {To("a", {.first = 2}), left_behind}},
      {kNewEpochAcknowledges, {To("a"), Certify() + Each("abc", "commits 1")}},
      {kRemovedStay, {To("a"), HandOver() + "b enters"}},
      {kForgetfulIsLost, {To("a", {.pin_losses = 2}), ForgetClosings("wiped unpinned")}},
  };
}

TEST(ChangeModel, NoScheduleOfEmptyDisksBreaksAChangeThatLeavesOneValidator) {
  const Finding finding = Search(Model(To("a")));
  EXPECT_EQ(finding.violation, Violation::kNone) << finding.schedule;
  EXPECT_EQ(finding.acknowledged, 2);
}

TEST(ChangeModel, EachClauseStopsAScheduleThatSucceedsWithoutIt) {
  const std::map<Clause, Counterexample> counterexamples = Counterexamples();
  for (const std::string_view name : ClauseNames()) {
    const Clause clause = *ClauseNamed(name);
    // The journal says why these two are kept, although no schedule needs them.
    if (clause == kCommitBeforeClosing || clause == kStubsFloor) continue;
    if (clause >= kFirstClauseOfChanges) ExpectNeeded(name, counterexamples.at(clause));
  }
}

TEST(ChangeModel, AddingTwoKeysOfFourLetsOneAbsenceStopTheLedger) {
  EXPECT_EQ(Play(Model(To("abef")), HandOver()), Violation::kNone);
  EXPECT_EQ(Play(Model(To("abef", {}, {.without = kReadyList})), HandOver()), Violation::kDeadlock);
}

TEST(ChangeModel, AKeyThatIsStillBlankFromTheLastChangeCountsAsAdded) {
  ExpectNeeded("ready-list",
               {{.begun = true, .changes = {.lists = {"abcd", "abce", "abef"}, .epochs = "012"}},
                HandOver() + GoOn("abc", 2, 2) + "a wiped; a commits 2"});
}

TEST(ChangeModel, AKeyThatRunsTwiceIsLostAgainUntilANewcomerHasHeardOfItsSeat) {
  const Model model(
      To("abce", {}, {.images = true, .forks_only = true, .twin = true, .superseded = true}));
  const std::string before = HandOver() + GoOn("abc", 2, 0);
  const std::string after = "c image 2t=0 c=1 log=0,0,0; " + GoOn("cef", 3, 2);
  EXPECT_EQ(Play(model, before + after), Violation::kFork);
  EXPECT_EQ(Play(model, before + "e is told; " + after), Violation::kNone);
}

// A12.3 with M5.2. The older process, e, enters with its seat, and wins a term unopposed.
TEST(ChangeModel, ASeatThatComesLateInANewEpochIsTakenAgain) {
  ExpectNeeded("seat-before-grants",
               {To("abcd", {}, {.forks_only = true, .twin = true}),
                Certify() + "a twinned; " + Close("bcd") + "handover; " + Each("abcde", "enters") +
                    Heal('b', "cd") + Heal('c', "bd") + Heal('d', "bc") + Heal('e', "bc") +
                    "a asks; " + Each("bc", "answers a") + WinTerm(2, 0, "bce") +
                    Each("bc", "answers a") + "a heals; d is told; " + Each("bce", "votes t2 v2") +
                    WipeAndHeal('c', "ad") + WinTerm(3, 2, "acd") + Each("acd", "votes t3 v2")});
}

TEST(ChangeModel, ASearchSaysWhenItStoppedAtItsLimit) {
  const Model model(To("a", {}, {.losses = 0}));
  EXPECT_TRUE(Search(model, 100).bounded_at.has_value());
  EXPECT_FALSE(Search(model).bounded_at.has_value());
}

}  // namespace
}  // namespace tallyfold::agreement_model
