#pragma once

#include <memory>
#include <vector>

#include "protocol/peer_list.h"
#include "rpc/membership.h"

namespace tallyfold {

// Numbers everyone that a process has known. A member keeps its number for as long as the process
// lives, even while it is not listed, and a new key is a new member. One thread at a time may call
// it.
class MemberTable {
 public:
  // These are the members now, and any other has gone.
  void Replace(const std::vector<Member>& present);

  // Gives each key's number. A key that is new gets one, and is admitted only by Replace.
  std::vector<NodeId> Reserve(const std::vector<PublicKey>& validators);
  // For one that it has not known, the next number.
  NodeId NumberOf(const Member& member) const;
  // Indexed by NodeId.
  const std::vector<Member>& members() const { return members_; }
  // The protocol's view, which follows each change.
  std::shared_ptr<const PeerList> peers() const { return peers_; }

 private:
  std::vector<Member> members_;
  const std::shared_ptr<PeerList> peers_ = std::make_shared<PeerList>();
};

}  // namespace tallyfold
