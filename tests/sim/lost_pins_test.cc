// Validators whose pins have gone, as with a folder that a deployment replaces (A13.2).

#include <gmock/gmock.h>

#include "disk/files.h"
#include "replica/voting/pin.h"
#include "replica/voting/vote_log.h"
#include "sim/revival.h"

namespace tallyfold::sim {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;
using Ending = Cluster::Ending;
using enum Cluster::Image;

const std::vector<NodeId> kThree = {kA, kB, kC};
const std::vector<NodeId> kThreeAndStub = {kA, kB, kC, kStub};

void LosePins(Scenario& s) {
  for (const NodeId validator : kThree) ASSERT_OK(RemoveFile(s.disk(validator), kPinPath));
}

void ExpectToWaitForPermits(Scenario& s) {
  for (const NodeId member : kThreeAndStub) s.Start(member);
  s.Sleep(10s);
  EXPECT_THAT(s.StatusOf(kA).reason, HasSubstr("have blank disks"));
  EXPECT_FALSE(s.Serve({kA}));
  s.StopAll(Ending::kPowerCut);
}

void RunAndStop(Scenario& s, std::size_t payments) {
  s.Bring(kThreeAndStub);
  if (payments > 0) s.AwaitServing(kThree, s.Pay(kA, payments));
  s.Sleep(100ms);
  s.StopAll(Ending::kClean);
}

// Leaves the vote logs as 0.4.1 wrote them in a ledger's first era.
void ForgetNotesOfPins(Scenario& s) {
  for (const NodeId validator : kThree) {
    replica::VoteLog log(s.disk(validator), kData, s.genesis().LedgerHash());
    replica::VoteRecord record = *log.Recover();
    record.pinned_term = {};
    ASSERT_OK(log.Replace(record));
  }
}

void PayAndPutBackWithoutPins(Scenario& s) {
  for (const NodeId validator : kThree) s.SaveImage(validator);
  RunAndStop(s, 1);
  for (const NodeId validator : kThree) s.RestoreImage(validator, kDataOnly);
  LosePins(s);
}

TEST(LostPins, OldDataWaitsForPermitsHoweverOftenItStarts) {
  for (const std::size_t payments : {0, 2}) {
    Scenario::Run([&](Scenario& s) {
      RunAndStop(s, payments);
      PayAndPutBackWithoutPins(s);
      ExpectToWaitForPermits(s);
      for (const NodeId validator : kThree) s.RestoreImage(validator, kDataOnly);
      ExpectToWaitForPermits(s);
    });
  }
}

TEST(LostPins, SoDoesThatOfAReleaseWhichDidNotNoteItsPin) {
  Scenario::Run([](Scenario& s) {
    RunAndStop(s, 1);
    ForgetNotesOfPins(s);
    PayAndPutBackWithoutPins(s);
    ExpectToWaitForPermits(s);
  });
}

TEST(LostPins, ThatReleaseWroteNoneBeforeTheFirstCommit) {
  Scenario::Run([](Scenario& s) {
    RunAndStop(s, 0);
    ForgetNotesOfPins(s);
    LosePins(s);
    s.Bring(kThreeAndStub);
    EXPECT_EQ(s.Pay(kA), Version{1});
  });
}

TEST(LostPins, APermitOverOneLossDoesNotOverrideTheNext) {
  Scenario::Run([](Scenario& s) {
    RunAndStop(s, 1);
    LosePins(s);
    GivePermits(s, kThree, {Version{1}, kSecondEra});
    PayAndPutBackWithoutPins(s);
    ExpectToWaitForPermits(s);
  });
}

TEST(LostPins, OneValidatorHealsByItself) {
  Scenario::Run([](Scenario& s) {
    s.BringAll();
    for (const NodeId validator : {kA, kB, kC, kD}) {
      s.Pay(kFollower);
      s.Stop(validator, Ending::kKill);
      ASSERT_OK(RemoveFile(s.disk(validator), kPinPath));
      s.Bring({validator});
    }
    EXPECT_EQ(s.Pay(kA), Version{5});
    EXPECT_THAT(s.Log(), HasSubstr("signing.key.pin is missing"));
  });
}

// Slow pins widen the time between a vote log that is no longer blank and the pin.
TEST(LostPins, NoPowerCutAroundTheFirstPinCallsForAnotherPermit) {
  for (const bool is_new : {true, false}) {
    for (Duration lasted = 2400ms; lasted < 5s; lasted += 370ms) {
      Scenario::Run([&](Scenario& s) {
        if (!is_new) {
          RunAndStop(s, 1);
          LosePins(s);
          GivePermits(s, kThree, {Version{1}, kSecondEra});
        }
        for (const NodeId validator : kThree) {
          s.disk(validator).Inject({.kind = Fault::Kind::kSlow,
                                    .operations = Operations::kWrite,
                                    .path = ".pin",
                                    .delay = 2s});
        }
        const Time until = s.runtime().Now() + lasted;
        s.Bring(kThreeAndStub);
        s.replica(kA)->Submit(NextWrite(s, kA), kPatience, [](const auto&) {});
        s.Sleep(std::max(until - s.runtime().Now(), Duration{}));
        s.StopAll(Ending::kPowerCut);
        s.Bring(kThreeAndStub);
        s.Pay(kA);
      });
    }
  }
}

TEST(LostPins, ARunningValidatorWritesItsOwnAgain) {
  for (const Ending ending : {Ending::kClean, Ending::kPowerCut}) {
    Scenario::Run([&](Scenario& s) {
      s.Bring(kThreeAndStub);
      s.Pay(kA);
      s.Sleep(100ms);
      LosePins(s);
      if (ending == Ending::kPowerCut) s.Sleep(2s);
      s.StopAll(ending);
      s.Bring(kThreeAndStub);
      EXPECT_EQ(s.Pay(kA), Version{2});
    });
  }
}

}  // namespace
}  // namespace tallyfold::sim
