#pragma once

// The parts of a replica that run on its loop, and the order in which they run.

#include <optional>

#include "protocol/repair_budget.h"
#include "replica/clients/fresh_reads.h"
#include "replica/clients/pinned_point.h"
#include "replica/clients/submitter.h"
#include "replica/commit/ancestor_check.h"
#include "replica/commit/committer.h"
#include "replica/commit/dead_end_watch.h"
#include "replica/commit/fetcher.h"
#include "replica/commit/relay.h"
#include "replica/commit/stall_watch.h"
#include "replica/context.h"
#include "replica/lifecycle/lifecycle.h"
#include "replica/lifecycle/storage.h"
#include "replica/voting/rejoin_patience.h"
#include "replica/voting/seat_probe.h"
#include "replica/voting/voter.h"

namespace tallyfold::replica {

// What a client is told by a node in this state. Success only for one that is serving.
Status RefusalOf(ReplicaState state, const std::string& reason);

// Runs on the replica's loop.
class Protocol {
 public:
  Protocol(Context& context, Storage& storage);
  // After the loop has stopped.
  void Stop();

  void OnMessage(NodeId from, const wire::Message& message, const wire::Bytes& bytes);
  // Lets each part act on what has changed. Returns when it next needs to run.
  Time Drive();

  // Brings everything up to date but the traffic counters, the peers and the history.
  void Describe(ReplicaStatus& status) const;
  HistoryStatus DescribeHistory() const;

  // Whether messages must wait, because its disk is not in the epoch yet.
  bool IsEntering() const { return voter_.open() && !voter_.has_entered(); }
  bool IsFull() const { return fetcher_->IsFull(); }

  // A follower asks through a validator, since it may have no link to the stub.
  void AskForTick(const wire::WantTick& want);

  Lifecycle& lifecycle() { return lifecycle_; }
  Submitter& submitter() { return submitter_; }
  SeatProbe& seat_probe() { return seat_probe_; }
  FreshReads& reads() { return reads_; }
  // Any thread may call this.
  Version pinned() const { return pinned_.version(); }

 private:
  // These are in protocol_epochs.cc.
  void Enter(Time now);
  void OnClosing(const Handover& closing);
  void OnMuster(NodeId from, const wire::Muster& muster);
  Lifecycle::Standing StandingForClients(Time now) const;

  void OnBulletin(NodeId from, const wire::Bulletin& bulletin, const wire::Bytes& bytes);
  // Whether a question is from a stub that the genesis lists as it shows itself (A3).
  bool Believes(NodeId from, const std::optional<wire::Badge>& badge);
  void OnAsk(NodeId from, const wire::Ask& ask);
  void OnAnswer(NodeId from, const wire::Answer& answer);
  void OnWant(NodeId from, const wire::Want& want);
  void ForgetHistory();
  Time DriveClients(Time now);
  bool CommitsAreLate(Time now) const;

  Context& context_;
  Storage& storage_;
  Relay relay_;
  RepairBudget repairs_{context_.timing, kWindowBytes};
  FenceKeeper fences_;
  Committer committer_;
  AncestorCheck ancestors_;
  Voter voter_;
  SeatProbe seat_probe_;
  std::optional<Fetcher> fetcher_;  // Until Stop.
  Census census_;
  Lifecycle lifecycle_;
  StallWatch stall_watch_;
  DeadEndWatch dead_end_watch_{context_, census_, committer_};
  Submitter submitter_;
  FreshReads reads_;
  PinnedPoint pinned_{context_};
  Briskness briskness_;
  // These two are as of the last Drive.
  bool gives_up_ = false;
  bool has_version_ = false;
  Lifecycle::Standing standing_;
  Time crossing_until_ = Time::min();  // It goes on serving while it heals in a new epoch.
};

}  // namespace tallyfold::replica
