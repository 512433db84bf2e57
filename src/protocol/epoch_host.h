#pragma once

// What a replica or a stub needs from its process when the validators change.
//
// The transport gives each key one NodeId for the life of the process, whatever its role. Options,
// status and the PeerList use those numbers. Only inside are members numbered by epoch.

#include <functional>
#include <optional>
#include <vector>

#include "base/transport.h"
#include "protocol/members.h"
#include "protocol/own_protocol.h"

namespace tallyfold {

struct EpochHost {
  // The handovers that the process knows at its start.
  std::optional<MemberChain> known;
  // Gives the transport's number for each of the newest validators, in their order, and links the
  // new ones. It is called before each epoch after 0 is entered: within Start, or else on the
  // member's loop, so it must not wait. A sleeper skips epochs. Without it no epoch is entered.
  // It needs a genesis with a PeerList.
  std::function<std::vector<NodeId>(const MemberChain& chain)> link;
  // Whether a program of that later protocol is ready to take over. It must not wait.
  std::function<bool(std::uint64_t protocol)> has_staged;

  bool CanSpeak(std::uint64_t protocol) const {
    return protocol <= OwnProtocol() || (has_staged && has_staged(protocol));
  }
};

}  // namespace tallyfold
