#pragma once

// The one way that state travels: into an engine, into a backup, or to a repair.

#include <functional>
#include <span>
#include <vector>

#include "sync/session.h"

namespace tallyfold {

// A proved chunk that is the leftmost subtree of its size under `asked`, in the state that the
// trusted `header` names. Only one that was cut out of a backup's larger chunk lacks its proof.
// Any thread may call it.
Result<Chunk> FetchChunk(SyncSession& session, const Header& header, const Prefix& asked);

// Called from several threads, for prefixes that never overlap. An error ends the fetch.
using ChunkSink = std::function<Status(const Chunk&)>;

// Gives the sink all of the state that `done` does not cover, and returns when every call of the
// sink has. Each prefix is kShardBits or longer. `failed` is given those that it could not get.
Status FetchChunks(SyncSession& session, const Header& header, std::span<const Prefix> done,
                   const ChunkSink& sink, std::vector<Prefix>* failed = nullptr);

}  // namespace tallyfold
