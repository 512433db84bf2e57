#pragma once

// What a replica says about itself.

#include <array>
#include <cstddef>
#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "protocol/certificate.h"
#include "protocol/fence.h"
#include "protocol/halt_record.h"
#include "protocol/holdings.h"
#include "sync/progress.h"
#include "tallyfold/runtime.h"

namespace tallyfold {

enum class ReplicaState : std::uint8_t {
  kStarting,    // Recovering its disk, or waiting to hear a quorum.
  kSyncing,     // Building version 0, or fetching a snapshot.
  kCatchingUp,  // Replaying blocks that the others have committed.
  kServing,     // The only state that answers clients.
  kRecovering,  // Rolling back after a failed write, or repairing a store.
  kDiskFull,
  kStranded,  // No peer has what it needs to go on, and it may not give up what it holds (H1).
  kHalting,   // As silent as when halted, but a restart may still forget it.
  kHalted,
};
// A stable lower-case name, such as "catching_up".
std::string_view StateName(ReplicaState state);

// Counts durations in buckets that are each a quarter of an octave wide, from 0.1 ms to a minute.
struct LatencyHistogram {
  static constexpr std::size_t kBuckets = 78;
  // The last bucket has no bound, and takes everything longer.
  static Duration UpperBound(std::size_t bucket);

  std::array<std::uint64_t, kBuckets> counts{};
  std::uint64_t count = 0;
  Duration sum{};

  void Add(Duration latency);
  // What was added after `earlier`, which is an older copy of this.
  LatencyHistogram Since(const LatencyHistogram& earlier) const;
  // Interpolated within a bucket. Zero if nothing was counted.
  Duration Quantile(double fraction) const;
};

// Each counts from the start of the process.
struct ReplicaCounters {
  std::uint64_t versions_committed = 0;
  std::uint64_t transactions_committed = 0;
  std::uint64_t votes_cast = 0;
  std::uint64_t certificates_checked = 0;
  std::uint64_t terms_granted = 0;
  std::uint64_t rollbacks = 0;        // After a failure.
  std::uint64_t blocks_replaced = 0;  // Uncommitted, and dropped for a later term's.
  std::uint64_t repairs = 0;
  std::uint64_t snapshot_syncs = 0;
  std::uint64_t versions_fetched = 0;  // From peers' history, to catch up.
  std::uint64_t submissions_acknowledged = 0;
  std::uint64_t submissions_overloaded = 0;
  std::uint64_t fresh_read_questions = 0;
  std::uint64_t messages_sent = 0;
  std::uint64_t bytes_sent = 0;
  std::uint64_t messages_received = 0;
  std::uint64_t bytes_received = 0;
  std::uint64_t messages_dropped = 0;  // Malformed, forged, or more than the inbox holds.
};

// Only members that this node has heard from. Most talk to few others.
struct PeerStatus {
  NodeId node{};
  Duration silent_for{};
  CommitPoint committed;  // As it last said, if it has.
};

// Why nothing can commit, as a node that serves sees it. It still answers what reads it can.
struct Stall {
  enum class Cause : std::uint8_t { kNoStub, kUnlistedStub, kNoQuorum, kNoCommits };
  Cause cause = Cause::kNoStub;
  std::string message;
};
// A stable lower-case name, such as "no_quorum".
std::string_view CauseName(Stall::Cause cause);

struct HistoryStatus {
  Holding own;
  // What it lacks and should hold, oldest first, and why it is not fetching that.
  std::vector<VersionRange> gaps;
  std::string obstacle;
  std::vector<VersionSpan> set_aside;  // As in EngineStatistics.
  std::uint64_t paused_bytes = 0;      // Of an archive that it is not importing.
  // It may hold what `own` leaves out, in an archive or on a volume that is away.
  bool withholds = false;
  // From version 0 on, among the members that it has heard of lately, itself included.
  std::vector<HeldRange> ranges;
  std::size_t members = 0;
  std::map<NodeId, Version> leases;  // Who holds its floor. One that is no member is a command.
};

struct ReplicaStatus {
  ReplicaState state = ReplicaState::kStarting;
  std::string reason;              // Why it is not serving.
  std::optional<HaltRecord> halt;  // While halting or halted.
  std::optional<Stall> stall;
  HistoryStatus history;
  SyncProgress sync;      // Of a snapshot, or of the history that it is catching up on.
  SyncProgress backfill;  // Of the history below its floor.

  std::optional<Header> committed;
  Version ordered{};       // The newest block that it has heard of.
  Version certified{};     // The newest certificate that it has.
  Version acknowledged{};  // The newest marker that it knows a quorum to hold.
  Version pin{};           // What its own pin holds, unless that has been given up.
  Version noted{};         // The newest that it held before a snapshot, or that its backups had.
  Epoch epoch{};
  bool validates = false;  // Its key is in that epoch's list.
  std::string closing;     // Its own closing of that epoch, as EncodeHandover gives it, or empty.
  CommitPoint closed;      // The version at which it has closed that epoch (M3).
  Term term{};
  Term certified_term{};
  Fence fence;                 // The network's (A11).
  bool healed = false;         // A validator has, since it started (A8).
  bool blank = false;          // A validator's disk is (A9).
  bool pin_failing = false;    // A validator's last write of its pin failed (A13).
  std::optional<NodeId> stub;  // The one that it has heard from lately.

  std::size_t pending_submissions = 0;
  std::vector<PeerStatus> peers;
  ReplicaCounters counters;
  // For each block, from its arrival at this node until the node's marker is durable.
  LatencyHistogram ordered_to_committed;
};

}  // namespace tallyfold
