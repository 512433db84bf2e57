#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "node/config/target.h"
#include "sync/remote_source.h"
#include "sync/reply_room.h"

namespace tallyfold {

struct ExportOptions {
  std::optional<ReplyRoom> room;
  // Commands that name the same holder release each other's leases.
  std::uint32_t lease_holder = 0;
};

// The holder for what is copied into this directory of this machine. A command that is run again
// takes over the leases that it left.
std::uint32_t LeaseHolderFor(const std::string& directory);

// Reads snapshots and history from one node through its admin service. Any thread may call the
// result, and calls run side by side on one connection.
RemoteCall NewExportCall(const Endpoint& node, const TlsIdentity& admin,
                         const ExportOptions& options = {});
// The same for AskToReadBack alone, which a member may call too.
RemoteCall NewReadBackCall(const Endpoint& node, const TlsIdentity& asker);

}  // namespace tallyfold
