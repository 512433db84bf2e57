#pragma once

#include <functional>
#include <memory>
#include <span>
#include <string>
#include <string_view>

#include "base/transport.h"
#include "sync/source.h"

namespace tallyfold {

// Carries a request to some SyncServer::OnCall, and brings back its reply or its error.
using RemoteCall = std::function<Result<std::string>(std::string_view request, Duration timeout)>;

std::unique_ptr<Source> NewRemoteSource(std::string name, RemoteCall call);

// Engine::ReadBack at the far end.
Result<ReadBackProgress> AskToReadBack(const RemoteCall& call, std::uint64_t ticket,
                                       Duration timeout);

// The transport must outlive the result.
RemoteCall PeerCall(Transport& transport, NodeId peer);

// One source for each peer, in the same order. The transport must outlive them.
Sources PeerSources(Transport& transport, std::span<const NodeId> peers);

}  // namespace tallyfold
