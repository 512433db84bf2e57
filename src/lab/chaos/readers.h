#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <vector>

#include "lab/chaos/writers.h"

namespace tallyfold::chaos {

// Clients that visit every member in every state, until they are destroyed. A visit asks for the
// status and then reads. If the node said that it was not serving, it asks for the status again,
// so that the checker knows the state in which the reads were met.
class Readers {
 public:
  Readers(Session& session, const Workload& workload, const Writers& writers, double per_second,
          Dice dice);
  ~Readers();

 private:
  MemberIndex PickMember(Dice& dice) const;
  void Visit(MemberIndex member, Dice& dice);
  void Read(MemberIndex node, const v1::NodeStatus& status, Dice& dice);
  void ReadState(MemberIndex node, std::optional<std::uint64_t> version, Dice& dice);
  void ReadHistory(MemberIndex node, std::optional<std::uint64_t> version, Dice& dice);

  Session& session_;
  const Workload& workload_;
  const Writers& writers_;
  std::vector<std::atomic<bool>> troubled_;  // By member: it was not serving when last visited.
  std::vector<std::atomic<int>> visitors_;   // By member.
  std::atomic<bool> stopping_ = false;
  std::vector<std::unique_ptr<Thread>> threads_;
};

}  // namespace tallyfold::chaos
