#pragma once

// Who the members are now. The files name the founders, the stubs and the followers. The handovers
// say which keys validate, and cards say what to call those that joined later.

#include <functional>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "protocol/members.h"
#include "rpc/membership.h"

namespace tallyfold {

struct Roll {
  Epoch epoch{};
  Version floor{};  // That of the change which began it.
  // The newest epoch's validators in their order, then the stubs, then the followers. A key that
  // has retired is no follower either, whatever the files say, since it may have leaked.
  std::vector<Member> present;
  // The validators that the newest change removed.
  std::vector<Member> leavers;
};

// `own` is the member whose files these are. It keeps its name, and is at least a follower. One
// that has no name, or whose name is taken, is called by the start of its key.
Roll CallRoll(std::span<const Member> entries, const std::optional<Member>& own,
              const MemberChain& chain,
              const std::function<std::string(const PublicKey&)>& name_of);

// Whether the key validated in some epoch, and does not in the newest.
bool HasRetired(const MemberChain& chain, const PublicKey& key);

}  // namespace tallyfold
