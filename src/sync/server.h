#pragma once

// Serves snapshots and history straight from the live engine: no copy is prepared, and commits do
// not pause. Rule S5: a snapshot is read under a lease, which a request for a new chunk renews.

#include <cstddef>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <string>
#include <string_view>

#include "base/transport.h"
#include "tallyfold/engine.h"

namespace tallyfold {

// Call requests that start with this byte or a higher one are for the sync server.
inline constexpr std::uint8_t kFirstSyncRequest = 0x40;
inline bool IsSyncRequest(std::string_view request) {
  return !request.empty() && static_cast<std::uint8_t>(request.front()) >= kFirstSyncRequest;
}

// Stands for an operator's command where the server expects a member. No member has the top bit.
constexpr NodeId CommandHolder(std::uint32_t name) { return NodeId{name | std::uint32_t{1} << 31}; }
constexpr bool IsCommand(NodeId holder) {
  return holder == CommandHolder(static_cast<std::uint32_t>(holder));
}

// The oldest version that each holder keeps from being pruned. All commands are CommandHolder(0).
using LeaseHolders = std::map<NodeId, Version>;

struct LeaseOptions {
  // Long enough for the holder to restart.
  Duration term = std::chrono::minutes(5);
  // No renewal keeps a version for longer.
  Duration longest = std::chrono::hours(24);
  std::size_t versions = 16;
  // A holder that takes one more loses its least recently used. Once all are taken, so do all
  // commands together.
  std::size_t versions_per_holder = 2;
};

struct ThrottleOptions {
  // Reads that run at once. Four times as many may wait, and the rest are refused.
  std::size_t readers = 4;
  std::uint64_t bytes_per_second = std::uint64_t{1} << 30;
  // True while the node's own commits are falling behind. The server then halves its readers,
  // down to one that rests as long as it works. Called from any thread, and must not block.
  std::function<bool()> commits_are_late;
};

struct SyncServerOptions {
  LeaseOptions leases;
  ThrottleOptions throttle;
  // Caps the limit of a chunk or history request. A reply may still pass it by its proof and by one
  // entry or block. A version's records are always sent whole.
  std::size_t reply_bytes = std::size_t{8} << 20;
};

// Any thread may call it. The engine must outlive it, and calls must have returned before it is
// destroyed. It has a thread only while a lease is held.
class SyncServer {
 public:
  SyncServer(Engine& engine, Runtime& runtime, SyncServerOptions options);
  ~SyncServer();

  // kNotReady unless the engine is live. A halted node must not pass requests on.
  Result<std::string> OnCall(NodeId from, std::string_view request);

  struct Counters {
    std::uint64_t served_bytes = 0;
    std::size_t leases = 0;
  };
  Counters counters() const;
  LeaseHolders lease_holders() const;  // Never blocks.

 private:
  class Parts;
  const std::unique_ptr<Parts> parts_;
};

}  // namespace tallyfold
