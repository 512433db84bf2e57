#pragma once

#include <algorithm>
#include <cstddef>
#include <map>
#include <mutex>
#include <utility>
#include <vector>

#include "base/check.h"
#include "disk/guarded_disk.h"
#include "protocol/event_loop.h"
#include "protocol/handover_exchange.h"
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

        timing(options.timing),
        disk(disk),
        runtime(runtime),
        loop(runtime),
        view(EpochView::First(options.genesis, options.epochs, options.self)),
        genesis(view->genesis()),
        messenger(transport, view),
        shared_view_(view) {}

  // Any thread may use these.

  const ReplicaOptions options;
  const Timing& timing;
  GuardedDisk disk;  // Storage has it guard the data directory.
  Runtime& runtime;
  RulesGate rules;
  EventLoop loop;

  std::shared_ptr<const EpochView> SharedView() const;
  // Whether it is a validator, or could be one in another epoch.
  bool has_key() const { return options.key && !options.pin.empty(); }
  // One `divisor`th of the node's memory, within bounds.
  std::size_t MemoryShare(std::size_t divisor, std::size_t least, std::size_t most) const {
    return std::clamp<std::size_t>(options.engine.memory_bytes / divisor, least, most);
  }
  void EndStage(BlockStage stage, Version version) const {
    if (options.on_stage) options.on_stage(stage, version);
  }
  void SendToOtherValidators(const EpochView& in, const wire::Bytes& bytes);
  template <typename... Arguments>
  void Log(Severity severity, fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    runtime.Log(severity, fmt::format(format, std::forward<Arguments>(arguments)...));
  }

  // Only the loop may use these.
  std::shared_ptr<const EpochView> view;
  Genesis genesis;      // The view's. `options` has that of epoch 0.
  Messenger messenger;  // See there for other threads.
  HandoverExchange handovers{view->chain(), timing, runtime, messenger};

  Epoch epoch() const { return view->epoch(); }
  NodeId self() const { return view->self(); }
  bool is_validator() const { return genesis.IsValidator(self()); }
  // Moves to the newest epoch that it knows of.
  void Enter();
  // The next epoch's record, if the block is a valid change in this one.
  std::optional<MemberRecord> ChangeIn(const Block& block);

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

  // The links of other replicas that may hold history: those heard from lately first, each group
  // shuffled.
  std::vector<NodeId> LikelySources();
  // Any validator but this node. Nothing if there is no other.
  std::optional<NodeId> RandomValidator();

 private:
  Hash judged_block_;  // Checking a change's signatures takes milliseconds.
  std::optional<MemberRecord> judged_change_;

  mutable std::mutex mutex_;
  std::shared_ptr<const EpochView> shared_view_;  // Guarded by mutex_.
};

}  // namespace tallyfold::replica
