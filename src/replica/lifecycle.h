#pragma once

// Decides what the node does with its disk, and which state it is in. It looks at how things stand,
// starts the one slow job that is needed next, and looks again when that ends.
//
//   how things stand                                   job
//   not open, and not halting                          open, which recovers (R1)
//   halting or halted                                  none: see halt_keeper.h (A4)
//   a write failed, or prepared blocks were replaced   roll back, and repair any damage (C4)
//   a resync was requested                             discard the stores, keeping the vote log
//   live                                               none: run the pipeline
//   empty, and the ledger has hardly begun             build version 0, but see given_up.h
//   empty, restoring, or too far behind to replay      sync a snapshot
//
// A full disk is waited out (C6), and so are silent peers. Any other failure that comes back too
// often with no commit in between halts the node.

#include <cstddef>
#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "replica/committer.h"
#include "replica/fetcher.h"
#include "replica/halt_keeper.h"
#include "replica/startup.h"
#include "replica/storage.h"
#include "replica/voter.h"

namespace tallyfold::replica {

// Runs on the replica's loop, and has a thread of its own for the jobs.
class Lifecycle {
 public:
  Lifecycle(Context& context, Storage& storage, Committer& committer, Voter& voter,
            Fetcher& fetcher);
  // After the loop has stopped.
  void Stop();

  void OnAnswer(NodeId from, const wire::Answer& answer);
  void Drive(Time now);

  // Runs `record` as a job, and if it succeeds starts over from opening.
  void Restart(std::function<Status()> record, std::function<void(Status)> done);

  struct Standing {
    ReplicaState state = ReplicaState::kStarting;
    std::string reason;
  };
  Standing standing() const;
  bool may_vote() const { return !halt() && committer_.attached() && HasReachedTarget(); }
  // Set from the decision on, whether or not its record is durable.
  const std::optional<HaltRecord>& halt() const { return keeper_.halt(); }
  // Empty until the first attempts to open have ended.
  const std::optional<Status>& opening() const { return opening_; }

 private:
  struct Found {
    std::optional<HaltRecord> halt;
    bool resync_requested = false;
    VoteRecord votes;
  };

  bool HasReachedTarget() const;
  std::uint64_t lag() const;  // In versions.
  void Watch(Time now);
  void TrackLag();
  void StartNextJob();
  void Open();
  void OnOpened(Found found);
  void Discard();
  void BuildGenesis();
  void Recover();
  void OnRecoveryFailed(const Status& error, bool has_peers);
  void SyncSnapshot();

  // Runs `job` off the loop, and then `then` on it.
  void RunJob(Standing doing, std::function<Status()> job, std::function<void(Status)> then);
  void Suspend();
  void NoteFailure(const Status& error);
  void Halt(HaltRecord halt, HaltKeeper::Record record = HaltKeeper::Record::kDue);

  Context& context_;
  Storage& storage_;
  Committer& committer_;
  Voter& voter_;
  Fetcher& fetcher_;

  std::optional<Startup> startup_;
  std::optional<Status> opening_;
  HaltKeeper keeper_;

  bool open_ = false;
  bool needs_recovery_ = false;
  bool needs_discard_ = false;
  bool needs_snapshot_ = false;
  bool needs_settling_ = true;
  bool may_outrun_replay_ = true;  // False from a snapshot until the node has caught up.
  bool far_behind_ = true;

  Standing doing_;  // The job that is running, or that ran last.
  bool busy_ = false;
  Time next_job_at_ = Time::min();
  Time inspect_at_ = Time::min();

  Status trouble_;  // The last failure, until the stores have written again.
  std::size_t failures_ = 0;
  std::size_t waits_ = 0;  // For space or for peers, in a row.
  Version failed_at_{};    // The commit point at the last failure.
  Time forget_failures_at_ = Time::min();

  EventLoop jobs_;
};

}  // namespace tallyfold::replica
