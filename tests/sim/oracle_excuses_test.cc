// What the oracle excuses, and the nearest faults that it must still report.

#include <gmock/gmock.h>

#include "sim/changes.h"
#include "sim/revival.h"

namespace tallyfold::sim {
namespace {

using testing::HasSubstr;

// Shows it the first epoch's blocks and certificates, and nothing that a validator says.
void ShowBulletins(Scenario& s, Oracle& oracle) {
  s.on_message = [&oracle](NodeId from, NodeId /*to*/, const wire::Message& message) {
    if (Is<wire::Bulletin>(&message)) oracle.Observe(from, message);
  };
}

Status ForgetVote(bool is_above_change, Epoch log_epoch) {
  Status verdict;
  RunWithNewcomers(0, [&](Scenario& s) {
    Oracle oracle(s.genesis(), s.oracle().opening_state());
    ShowBulletins(s, oracle);
    s.BringAll();
    Header voted = CloseOnly(s, {kD}, s.replicas());
    s.StopAll(Cluster::Ending::kClean);
    if (is_above_change) voted.version = Next(voted.version);
    oracle.Observe(kA, wire::Ballot{.term = Term{1}, .votes = {{voted}}});
    ASSERT_OK(oracle.verdict());
    replica::VoteRecord found;
    found.epoch = log_epoch;
    oracle.CheckVoteLog(kA, found);
    verdict = oracle.verdict();
  });
  return verdict;
}

TEST(OracleExcuses, AForgottenVoteOnlyAboveAChangeWhoseEpochTheLogHasEntered) {
  EXPECT_OK(ForgetVote(/*is_above_change=*/true, Epoch{1}));
  EXPECT_THAT(ForgetVote(/*is_above_change=*/true, Epoch{0}).message(), HasSubstr("A2"));
  EXPECT_THAT(ForgetVote(/*is_above_change=*/false, Epoch{1}).message(), HasSubstr("A2"));
}

// Two validators report a version, and so does a second process with this key.
Status AcknowledgeWithTwinOf(NodeId doubled) {
  Status verdict;
  Scenario::Run([&](Scenario& s) {
    Oracle oracle(s.genesis(), s.oracle().opening_state());
    ShowBulletins(s, oracle);
    s.BringAll();
    const Version paid = s.Pay(kA);
    s.StopAll(Cluster::Ending::kClean);
    for (const NodeId validator : {kA, kB})
      oracle.Observe(validator, wire::Ballot{.committed = paid});
    oracle.NoteReportOfTwin(doubled, paid);
    ASSERT_OK(oracle.verdict());
    oracle.CheckAcknowledged({}, {paid});
    verdict = oracle.verdict();
  });
  return verdict;
}

TEST(OracleExcuses, ASecondProcessCountsForItsKeyOnlyOnce) {
  EXPECT_OK(AcknowledgeWithTwinOf(kC));
  EXPECT_THAT(AcknowledgeWithTwinOf(kA).message(), HasSubstr("A6"));
}

}  // namespace
}  // namespace tallyfold::sim
