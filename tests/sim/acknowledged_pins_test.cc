// A validator helps to acknowledge only what its pin holds (A6, A13).

#include <gmock/gmock.h>

#include "disk/files.h"
#include "replica/voting/pin.h"
#include "replica/voting/pin_writer.h"
#include "sim/revival.h"

namespace tallyfold::sim {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;
using Ending = Cluster::Ending;

Version PinnedAt(Scenario& s, NodeId validator) {
  return replica::ReadPin(s.files(validator), kPinPath, s.genesis(), s.genesis().KeyOf(validator))
      ->version;
}

TEST(Pins, HoldAPaymentFromTheMomentThatItIsAcknowledged) {
  Scenario::Run([](Scenario& s) {
    for (std::size_t payments = 1; payments <= 5; ++payments) {
      s.Bring({kA, kB, kC, kStub});
      const Version paid = s.Pay(kA, payments);
      for (const NodeId validator : {kA, kB, kC}) s.CutPower(validator);
      s.StopAll(Ending::kPowerCut);
      for (const NodeId validator : {kA, kB, kC}) EXPECT_EQ(PinnedAt(s, validator), paid);
    }
  });
}

TEST(Pins, OneThatFailsOrHangsHelpsToAcknowledgeNothing) {
  const Fault fails{.path = "/keys", .times = Fault::kForever};
  const Fault hangs{.kind = Fault::Kind::kSlow, .path = "/keys", .times = 1, .delay = 20s};
  for (const Fault& fault : {fails, hangs}) {
    Scenario::Run([&](Scenario& s) {
      s.Bring({kA, kB, kC, kStub});
      const Version before = s.Pay(kA);
      s.Sleep(2s);
      s.disk(kC).Inject(fault);
      s.PayLater(kA);
      s.Sleep(15s);
      EXPECT_EQ(s.StatusOf(kA).acknowledged, before);
      EXPECT_TRUE(s.StatusOf(kC).pin_failing);
      EXPECT_THAT(s.Log(), HasSubstr("cannot write its pin"));

      s.disk(kC).ClearFaults();
      s.Await([&] { return s.StatusOf(kA).acknowledged > before; });
      EXPECT_FALSE(s.StatusOf(kC).pin_failing);
    });
  }
}

TEST(Pins, AWriteThatHangsIsLeftBehind) {
  Scenario::Run([](Scenario& s) {
    const Time began = s.runtime().Now();
    replica::PinWriter writer(s.disk(kA), s.runtime());
    const auto hang = [&](Disk& /*disk*/) {
      s.Sleep(60s);
      return Status();
    };
    writer.Post(hang, [](const Status&) { ADD_FAILURE() << "its replica is gone"; });
    writer.Finish();
    EXPECT_FALSE(writer.idle());
    EXPECT_LT(s.runtime().Now() - began, 10s);
  });
}

TEST(Pins, AWriteBesideThemThatHangsHoldsItsCallerUpOnlyOnce) {
  Scenario::Run([](Scenario& s) {
    const Time began = s.runtime().Now();
    replica::PinWriter writer(s.disk(kA), s.runtime());
    const auto hang = [&](Disk& /*disk*/) {
      s.Sleep(60s);
      return Status();
    };
    for (int write = 0; write < 3; ++write)
      EXPECT_TRUE(HasCode(writer.Await(hang), Code::kUnavailable));
    EXPECT_LT(s.runtime().Now() - began, 6s);
    s.Sleep(60s);
    EXPECT_OK(writer.Await([](Disk& /*disk*/) { return Status(); }));
  });
}

TEST(Pins, OneThatFailsHoldsUpNoQuorumOfOthers) {
  Scenario::Run([](Scenario& s) {
    s.BringAll();
    s.disk(kC).Inject({.path = "/keys", .times = Fault::kForever});
    s.AwaitServing(s.replicas(), s.Pay(kC, 100));
  });
}

// The kill leaves a pin that reads back, and that a power cut would take away.
TEST(Pins, OneThatWasNeverSyncedCountsForNothingAfterARestart) {
  Scenario::Run([](Scenario& s) {
    s.Bring({kA, kB, kC, kStub});
    const Version before = s.Pay(kA);
    const Fault unsynced{.operations = Operations::kSyncDirectory,
                         .path = "/keys",
                         .times = Fault::kForever,
                         .effect = Fault::Effect::kNone};
    s.disk(kC).Inject(unsynced);
    s.PayLater(kA);
    s.Await([&] { return PinnedAt(s, kC) > before; });
    s.Stop(kC, Ending::kKill);
    s.disk(kC).Inject(unsynced);
    s.Bring({kC});
    s.Sleep(5s);
    EXPECT_EQ(s.StatusOf(kA).acknowledged, before);
  });
}

TEST(Pins, ACopyWithAnotherBlockAtTheirVersionIsBlank) {
  Scenario::Run([](Scenario& s) {
    const std::vector quorum = {kA, kB, kC};
    s.Bring({kA, kB, kC, kStub});
    const Version shared = s.Pay(kA);
    s.StopAll(Ending::kClean);
    for (const NodeId one : quorum) ASSERT_OK(CopyAll(s.disk(one), kData, s.disk(one), "/before"));

    s.Bring({kA, kB, kC, kStub});
    for (const NodeId one : quorum) s.disk(one).Inject({.path = "/keys", .times = Fault::kForever});
    s.PayLater(kA);
    s.AwaitServing(quorum, Next(shared));
    s.StopAll(Ending::kClean);
    for (const NodeId one : quorum) {
      s.disk(one).ClearFaults();
      s.SaveImage(one);
      s.oracle().NoteLoss(one);
      ASSERT_OK(RemoveAll(s.disk(one), kData));
      ASSERT_OK(CopyAll(s.disk(one), "/before", s.disk(one), kData));
    }
    s.oracle().GiveUpAbove(shared, {});
    s.Bring({kA, kB, kC, kStub});
    ASSERT_EQ(Write(s, kA), Next(shared));
    s.StopAll(Ending::kClean);

    s.RestoreImage(kA, Cluster::Image::kDataOnly);
    s.oracle().GiveUpAbove(shared, {kA, kB, kC});
    s.Start(kA);
    s.Sleep(1s);
    EXPECT_TRUE(s.StatusOf(kA).blank);
  });
}

TEST(Pins, NeedNoFreeSpace) {
  Scenario::Run([](Scenario& s) {
    s.Bring({kA, kB, kC, kStub});
    s.Pay(kA);
    s.disk(kC).Inject({.path = ".pin.new", .times = Fault::kForever, .error = Code::kDiskFull});
    const Version paid = s.Pay(kA, 3);
    s.StopAll(Ending::kPowerCut);
    EXPECT_EQ(PinnedAt(s, kC), paid);
  });
}

}  // namespace
}  // namespace tallyfold::sim
