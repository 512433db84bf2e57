#pragma once

#include <algorithm>
#include <cstddef>
#include <map>
#include <utility>
#include <vector>

#include "base/check.h"
#include "disk/guarded_disk.h"
#include "protocol/event_loop.h"
#include "protocol/messenger.h"
#include "protocol/origins.h"
#include "replica/clients/rules_gate.h"
#include "replica/replica.h"

namespace tallyfold::replica {

// What the parts of one replica share. The parts run on `loop`, which never waits for the disk or
// the network: they hand such work to other threads, which post the result back.
class Context {
 public:
  Context(ReplicaOptions replica_options, Disk& disk, Runtime& runtime, Transport& transport)
      : options(std::move(replica_options)),
        genesis(options.genesis),
        timing(options.timing),
        disk(disk),
        runtime(runtime),
        messenger(transport),
        loop(runtime) {}

  // Any thread may use these.

  const ReplicaOptions options;
  const Genesis& genesis;
  const Timing& timing;
  GuardedDisk disk;  // Storage has it guard the data directory.
  Runtime& runtime;
  Messenger messenger;
  RulesGate rules;
  EventLoop loop;

  bool is_validator() const { return genesis.IsValidator(options.self); }
  // One `divisor`th of the node's memory, within bounds.
  std::size_t MemoryShare(std::size_t divisor, std::size_t least, std::size_t most) const {
    return std::clamp<std::size_t>(options.engine.memory_bytes / divisor, least, most);
  }
  void SendToOtherValidators(const wire::Bytes& bytes);
  template <typename... Arguments>
  void Log(Severity severity, fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    runtime.Log(severity, fmt::format(format, std::forward<Arguments>(arguments)...));
  }

  // Only the loop may use these.

  struct Peer {
    Time heard;
    CommitPoint committed;
  };
  std::map<NodeId, Peer> peers;
  // Members that are said to keep all their history, or to reach further back than the validators.
  // See census.h.
  std::vector<NodeId> keepers;
  ReplicaCounters counters;
  Origins origins{MemoryShare(128, 256 << 10, 16 << 20)};
  WorkerPool* workers = nullptr;  // The engine's, once it is open.

  // The other replicas that may hold history: those heard from lately first, each group shuffled.
  std::vector<NodeId> LikelySources();
  // Any validator but this node. Nothing if there is no other.
  std::optional<NodeId> RandomValidator();
};

}  // namespace tallyfold::replica
