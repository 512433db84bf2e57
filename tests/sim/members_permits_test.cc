// Where changes of the validators meet permits. No model has both these and healing in two rounds,
// so each counterexample of journal/decisions/changing-members.md is played here.

#include <gmock/gmock.h>

#include "sim/changes.h"
#include "sim/revival.h"

namespace tallyfold::sim {
namespace {

using namespace std::chrono_literals;
using Ending = Cluster::Ending;

constexpr Version kBefore{1};
constexpr Version kChange{2};

// Only A closes on a change. Permits leave it out, and the others come back without the change,
// though D's vote log still holds it. B and C have images of that moment.
Handover LeaveOutTheOnlyCloser(Scenario& s) {
  s.BringAll();
  s.AwaitServing(s.replicas(), s.Pay(kA));
  CloseOnly(s, {kA}, {kA, kB, kC, kE});
  const Handover closing = *DecodeHandover(s.StatusOf(kA).closing);
  s.StopAll(Ending::kClean);
  s.Heal();
  s.oracle().GiveUpAbove(kBefore, {kA});
  for (const NodeId validator : {kB, kC}) {
    s.SaveImage(validator);
    s.oracle().NoteLoss(validator);
  }
  RemoveVoteLogs(s, {kB, kC});
  GivePermits(s, {kB, kC}, {kBefore, kSecondEra});
  s.Bring({kB, kC, kD});
  return closing;
}

// C and D commit another block in the change's place. B hears of the change first, and closes.
void CloseTwoAndCommitTwo(Scenario& s, const Handover& closing) {
  s.network().SetFilter([](NodeId, NodeId to, const wire::Message* message) {
    const auto* const bulletin = std::get_if<wire::Bulletin>(message);
    return to != kB || (bulletin != nullptr ? bulletin->certified < kChange
                                            : message != nullptr && !Is<wire::Supply>(message));
  });
  s.Start(kStub);
  s.AwaitServing({kC, kD}, kChange);
  s.StopAll(Ending::kClean);
  s.Heal();
  s.oracle().GiveUpAbove(kBefore, {kC, kD});
  s.oracle().Observe(kStub, wire::Bulletin{.certificate = closing.certificate});
  for (const NodeId validator : {kA, kB}) s.Start(validator);
  s.Await([&] { return s.StatusOf(kB).closed == kChange; });
}

class WithPermits : public testing::TestWithParam<std::uint64_t> {};
INSTANTIATE_TEST_SUITE_P(Members, WithPermits, testing::Range<std::uint64_t>(1, 4));

// M2.2, M7.2.
TEST_P(WithPermits, AnEraInheritsNoChangeAndBeginsWithNone) {
  const auto body = [](Scenario& s) {
    LeaveOutTheOnlyCloser(s);
    s.Start(kStub);
    s.AwaitServing({kB, kC, kD}, kChange);
    s.Start(kA);
    AwaitContradiction(s, kA);
    EXPECT_EQ(s.chain().epoch(), Epoch{0});

    Change(s, kB, {kA, kB, kC, kD});
    ASSERT_OK(s.replica(kA)->Resync({.last_copy = true}));
    AwaitHealed(s, {kA}, Epoch{1});
    s.Stop(kD, Ending::kKill);
    Write(s, kA);
  };
  RunWithNewcomers(1, body, GetParam());
}

TEST_P(WithPermits, AnErasFirstChangeFollowsAnAcknowledgedBlock) {
  const auto body = [](Scenario& s) {
    s.BringAll();
    s.AwaitServing(s.replicas(), s.Pay(kA));
    s.StopAll(Ending::kClean);
    for (const NodeId validator : s.replicas()) s.oracle().NoteLoss(validator);
    RemoveVoteLogs(s, s.replicas());
    GivePermits(s, s.replicas(), {kBefore, kSecondEra});
    s.on_message = [](NodeId, NodeId, const wire::Message& message) {
      const auto* const bulletin = std::get_if<wire::Bulletin>(&message);
      if (bulletin == nullptr || !bulletin->block || !IsLoneChange(bulletin->block->transactions))
        return;
      EXPECT_GT(bulletin->acknowledged, kBefore);
    };
    s.BringAll();
    EXPECT_EQ(Change(s, kB, {kA, kB, kC}), Version{3});
  };
  RunWithNewcomers(0, body, GetParam());
}

// M3.2. The power goes as soon as the block is acknowledged, so the pins must hold it by then.
TEST_P(WithPermits, NoHandoverGivesUpWhatALaterEraAcknowledged) {
  const auto body = [](Scenario& s) {
    LeaveOutTheOnlyCloser(s);
    s.Start(kStub);
    s.Await([&] { return s.StubStatusOf(kStub).acknowledged == kChange; });
    s.StopAll(Ending::kPowerCut);
    for (const NodeId validator : {kB, kC}) s.RestoreImage(validator, Cluster::Image::kDataOnly);
    for (const NodeId member : {kA, kB, kC, kStub}) s.Start(member);
    s.Sleep(10s);
    for (const NodeId validator : {kB, kC}) EXPECT_FALSE(s.StatusOf(validator).closed);
    EXPECT_EQ(s.chain().epoch(), Epoch{0});
  };
  RunWithNewcomers(1, body, GetParam());
}

// M3.2. Emptied, B and C would close on the earlier era's change, since their pins know no better.
TEST_P(WithPermits, AnEraAcknowledgesNothingThatAQuorumsPinsLack) {
  const auto body = [](Scenario& s) {
    LeaveOutTheOnlyCloser(s);
    for (const NodeId validator : {kB, kC}) {
      s.disk(validator).Inject({.path = "/keys", .times = Fault::kForever});
    }
    s.Start(kStub);
    s.AwaitServing({kB, kC, kD}, kChange);
    const std::uint64_t failures = s.disk(kB).tally().struck;
    s.Sleep(3s);
    EXPECT_LT(s.StubStatusOf(kStub).acknowledged, kChange);
    EXPECT_LE(s.disk(kB).tally().struck, failures + 4) << "it tries once a second";
    s.Await([&] { return s.StatusOf(kB).stall.has_value(); });
    EXPECT_THAT(s.Log(), testing::HasSubstr("stalled: it cannot write its pin"));
    for (const NodeId validator : {kB, kC}) s.disk(validator).ClearFaults();
    Write(s, kB);
  };
  RunWithNewcomers(1, body, GetParam());
}

// M7.3, M4.2.
TEST_P(WithPermits, OneThatNamesTheChangeEndsAnEpochThatCannotGoOn) {
  const auto body = [](Scenario& s) {
    const Handover closing = LeaveOutTheOnlyCloser(s);
    CloseTwoAndCommitTwo(s, closing);
    s.StartAll();
    s.Sleep(5s);
    EXPECT_EQ(s.chain().epoch(), Epoch{0});

    GivePermits(s, {kC}, {.version = kChange, .closes = closing.header().block});
    for (const NodeId holder : {kC, kD}) s.AwaitState(holder, ReplicaState::kHalted);
    AwaitHealed(s, {kA, kB, kE}, Epoch{1});
    Write(s, kA);
    ASSERT_OK(s.replica(kC)->Resync({.last_copy = true}));
    AwaitHealed(s, {kC}, Epoch{1});
    s.Stop(kA, Ending::kKill);
    Write(s, kC);
  };
  RunWithNewcomers(1, body, GetParam());
}

// M4.2. A fence at the change's version would not void another block of that version.
TEST_P(WithPermits, NoneGoesOnFromABlockThatAHandoverReplaced) {
  const auto body = [](Scenario& s) {
    const Handover closing = LeaveOutTheOnlyCloser(s);
    CloseTwoAndCommitTwo(s, closing);
    GivePermits(s, {kD}, {.version = kChange, .closes = closing.header().block});
    s.Start(kD);
    for (const NodeId closer : {kA, kB})
      s.Await([&] { return s.StatusOf(closer).epoch == Epoch{1}; });
    s.Sleep(1s);
    s.StopAll(Ending::kClean);
    Empty(s, {kA, kB});
    GivePermits(s, {kA, kB, kC},
                {.version = kChange, .term = NextEra(kSecondEra), .epoch = Epoch{1}});
    for (const NodeId member : {kA, kB, kC, kStub}) s.Start(member);
    AwaitContradiction(s, kC);
    s.Sleep(5s);
    EXPECT_LT(s.CommittedAt(kA), kChange);
    EXPECT_FALSE(s.StatusOf(kA).healed);
  };
  RunWithNewcomers(1, body, GetParam());
}

// M5, M7.1.
TEST_P(WithPermits, TheyCountOnlyInTheirEpochAndDownToItsHandover) {
  const auto body = [](Scenario& s) {
    const std::vector list = {kE, kA, kB, kC};
    s.BringAll();
    s.Pay(kA);
    Change(s, kA, list);
    const Version last = s.Pay(kA);
    s.AwaitServing(list, last);
    s.StopAll(Ending::kClean);
    for (const NodeId validator : list) s.oracle().NoteLoss(validator);
    RemoveVoteLogs(s, list);
    Empty(s, {kE});
    for (const replica::Permit& permit :
         {replica::Permit{last, kSecondEra},
          {.version = kBefore, .term = kSecondEra, .goes_back = true, .epoch = Epoch{1}}}) {
      GivePermits(s, list, permit);
      s.StartAll();
      s.Sleep(5s);
      for (const NodeId validator : list) {
        EXPECT_FALSE(s.StatusOf(validator).healed);
        EXPECT_FALSE(*replica::ReadPermit(s.files(validator), kData));
      }
      s.StopAll(Ending::kClean);
    }
    GivePermits(s, list, {.version = last, .term = kSecondEra, .epoch = Epoch{1}});
    s.BringAll();
    s.Pay(kE);
    Change(s, kD, {kA, kB, kC, kD});
    s.AwaitServing(s.replicas(), s.Pay(kE));
  };
  RunWithNewcomers(1, body, GetParam());
}

}  // namespace
}  // namespace tallyfold::sim
