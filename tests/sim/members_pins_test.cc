// What pins must keep across a change of the validators (A13, M3, M5).

#include <gmock/gmock.h>

#include "disk/files.h"
#include "sim/changes.h"
#include "sim/revival.h"

namespace tallyfold::sim {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;
using Ending = Cluster::Ending;

// Each start saves the handover in the pin, long before the validator has healed.
TEST(Members, ADamagedPinKeepsAnOldCopyBlankAtEveryStart) {
  RunWithNewcomers(0, [](Scenario& s) {
    const std::vector copied = {kA, kB, kC};
    s.BringAll();
    Change(s, kA, s.replicas());
    const Version old = s.Pay(kA);
    s.AwaitServing(s.replicas(), old);
    s.StopAll(Ending::kClean);
    for (const NodeId validator : copied) s.SaveImage(validator);
    s.BringAll();
    const Version last = s.Pay(kA, 2);
    s.AwaitServing(s.replicas(), last);
    s.StopAll(Ending::kClean);
    for (const NodeId validator : copied) {
      ASSERT_OK(WriteRawFile(s.disk(validator), kPinPath, "no longer a pin"));
    }
    for (int start = 0; start < 2; ++start) {
      for (const NodeId validator : copied) s.RestoreImage(validator, Cluster::Image::kDataOnly);
      for (const NodeId member : {kA, kB, kC, kStub}) s.Start(member);
      s.Sleep(5s);
      EXPECT_THAT(s.StatusOf(kA).reason, HasSubstr("have blank disks"));
      s.StopAll(Ending::kClean);
    }

    GivePermits(s, copied, {.version = last, .term = kSecondEra, .epoch = Epoch{1}});
    s.BringAll();
    EXPECT_EQ(s.Pay(kA), Next(last));
    s.StopAll(Ending::kClean);
    s.Bring(copied);
  });
}

// The kill leaves a pin that reads back, and that a power cut would take away.
TEST(Members, NoClosingIsSentFromAPinThatWasNeverSynced) {
  RunWithNewcomers(0, [](Scenario& s) {
    s.Bring({kA, kB, kC, kStub});
    s.Pay(kA);
    s.Sleep(2s);
    const Fault unsynced{.operations = Operations::kSyncDirectory,
                         .path = "/keys",
                         .times = Fault::kForever,
                         .effect = Fault::Effect::kNone};
    s.disk(kC).Inject(unsynced);
    s.replica(kA)->Submit(s.ChangeTo({kA, kB}), kPatience, [](const auto&) {});
    s.Await([&] { return s.StatusOf(kA).closed && s.StatusOf(kC).pin_failing; });
    s.Sleep(2s);
    s.Stop(kC, Ending::kKill);
    s.disk(kC).Inject(unsynced);
    s.Start(kC);
    s.Sleep(3s);
    EXPECT_EQ(s.chain().epoch(), Epoch{0});
    s.disk(kC).ClearFaults();
    AwaitHealed(s, {kA, kB}, Epoch{1});
  });
}

TEST(Members, AChangeIsRefusedIfTooFewCouldCloseTheEpoch) {
  RunWithNewcomers(0, [](Scenario& s) {
    s.Bring({kA, kB, kC, kStub});
    s.disk(kC).Inject({.path = "/keys", .times = Fault::kForever});
    s.PayLater(kA);
    s.Await([&] { return s.StatusOf(kC).pin_failing; });
    const Result<Acknowledgement> answer = s.replica(kA)->Submit(s.ChangeTo({kA, kB}), 5s);
    EXPECT_TRUE(HasCode(answer, Code::kInvalid));
    EXPECT_THAT(answer.status().message(), HasSubstr("only 2 of the present validators"));
    s.disk(kC).ClearFaults();
    s.Pay(kA);
  });
}

TEST(Members, AChangeIsRefusedIfItNeedsANewcomerThatCannotWriteItsPin) {
  RunWithNewcomers(2, [](Scenario& s) {
    s.BringAll();
    s.disk(kE).Inject({.path = "/keys", .times = Fault::kForever});
    EXPECT_THAT(s.replica(kA)->Submit(s.ChangeTo({kA, kE}), 5s).status().message(),
                HasSubstr("cannot write its pin"));
    s.disk(kE).ClearFaults();
    Change(s, kA, {kA, kE});
    s.disk(kF).Inject({.kind = Fault::Kind::kSlow, .path = "/keys", .delay = 3s});
    Change(s, kA, {kA, kE, kF});
  });
}

TEST(Members, ANodeThatCannotCloseOrEnterSaysWhy) {
  RunWithNewcomers(1, [](Scenario& s) {
    const auto await_stall = [&](NodeId node, std::string_view why) {
      s.Await([&] {
        const std::optional<Stall> stall = s.StatusOf(node).stall;
        return stall && stall->message.ends_with(why);
      });
    };
    s.Bring({kA, kB, kC, kE, kStub});
    const Fault unwritable{.path = "/keys", .times = Fault::kForever};
    s.disk(kC).Inject(unwritable);
    s.replica(kA)->Submit(s.ChangeTo({kA, kE}), kPatience, [](const auto&) {});
    await_stall(kA, "waits for 3 validators to close");
    await_stall(kC, "to close, and cannot write its pin");
    s.disk(kE).Inject(unwritable);
    s.disk(kC).ClearFaults();
    await_stall(kE, "saving the handover to epoch 1, and cannot write its pin");
    s.disk(kE).ClearFaults();
    AwaitHealed(s, {kA, kE}, Epoch{1});
  });
}

// The founders' keys are stolen once they have retired, and sign another first handover.
TEST(Members, AnEmptiedValidatorEntersByNoRivalOfItsPinsHandover) {
  RunWithNewcomers(0, [](Scenario& s) {
    s.BringAll();
    Change(s, kA, {kA, kB});
    AwaitHealed(s, {kA, kB}, Epoch{1});
    Handover rival = s.chain().HandoverInto(Epoch{1});
    rival.record.validators.resize(1);
    for (auto& [closer, signature] : rival.closings) {
      signature = Cluster::KeyOf(closer).Sign(ClosingMessage(rival.header(), rival.record));
    }
    s.StopAll(Ending::kClean);
    s.Wipe(kA);
    s.Start(kA);
    s.network().Inject(kD, kA, wire::Encode(wire::Handovers{{rival}}, Epoch{1}));
    s.AwaitState(kA, ReplicaState::kStarting);
    s.Sleep(3s);
    EXPECT_THAT(s.StatusOf(kA).reason, HasSubstr("its pin holds another handover to epoch 1"));
  });
}

}  // namespace
}  // namespace tallyfold::sim
