#pragma once

#include <optional>

#include "cli/client/target.h"
#include "sync/remote_source.h"
#include "sync/reply_room.h"

namespace tallyfold {

// Reads snapshots and history from one node through its admin service. Any thread may call the
// result, and calls run side by side on one connection.
RemoteCall NewExportCall(const Endpoint& node, const TlsIdentity& admin,
                         std::optional<ReplyRoom> room = std::nullopt);
// The same for AskToReadBack alone, which a member may call too.
RemoteCall NewReadBackCall(const Endpoint& node, const TlsIdentity& asker);

}  // namespace tallyfold
