#include "sim/revival.h"

#include "disk/files.h"
#include "replica/voting/pin.h"

namespace tallyfold::sim {

void PutBack(Scenario& s, const std::vector<NodeId>& validators, Version kept, Version last,
             Cluster::Image image) {
  s.BringAll();
  s.AwaitServing(s.replicas(), s.Pay(kA, Number(kept)));
  s.StopAll(Cluster::Ending::kClean);
  for (const NodeId validator : validators) s.SaveImage(validator);
  s.BringAll();
  s.AwaitServing(s.replicas(), s.Pay(kA, Number(last) - Number(kept)));
  s.StopAll(Cluster::Ending::kClean);
  for (const NodeId validator : validators) s.RestoreImage(validator, image);
}

void Empty(Scenario& s, const std::vector<NodeId>& validators) {
  for (const NodeId validator : validators) {
    s.Wipe(validator);
    ASSERT_OK(CreateDirectories(s.disk(validator), kData));
  }
}

void RemoveVoteLogs(Scenario& s, const std::vector<NodeId>& validators) {
  for (const NodeId validator : validators) {
    ASSERT_OK(RemoveAll(s.disk(validator), JoinPath(kData, "votes")));
    s.oracle().NoteLostSeats(validator);
  }
}

void GivePermits(Scenario& s, const std::vector<NodeId>& validators,
                 const replica::Permit& permit) {
  for (const NodeId validator : validators) {
    ASSERT_OK(replica::WritePermitOverPin(s.disk(validator), s.runtime(), kData, kPinPath, permit));
  }
}

Submission NextWrite(Scenario& s, NodeId at) {
  const std::string key = fmt::format("new-{}", Number(s.CommittedAt(at)));
  return {s.BlockAfter(nullptr, key)->transactions, s.CommittedAt(at),
          RequestId{s.runtime().Random()}};
}

Version Write(Scenario& s, NodeId at) {
  const Result<Acknowledgement> answer = s.replica(at)->Submit(NextWrite(s, at), kPatience);
  EXPECT_OK(answer);
  return answer.ok() ? answer->version : Version{0};
}

void AwaitContradiction(Scenario& s, NodeId member) {
  s.Await([&] { return s.Serve({member}) || s.StatusOf(member).state == ReplicaState::kHalted; });
  EXPECT_EQ(s.StatusOf(member).state, ReplicaState::kHalted);
  EXPECT_EQ(s.StatusOf(member).halt.value_or(HaltRecord{}).reason, HaltReason::kContradicted);
}

}  // namespace tallyfold::sim
