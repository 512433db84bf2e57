#pragma once

// Runs the state machine of node_state.h: it turns what happens into events, and carries out the
// actions that they lead to. It decides nothing about the stores itself.

#include <cstddef>
#include <functional>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "replica/commit/committer.h"
#include "replica/commit/fetcher.h"
#include "replica/custody/census.h"
#include "replica/custody/discard_check.h"
#include "replica/custody/history_drop.h"
#include "replica/lifecycle/genesis_check.h"
#include "replica/lifecycle/halt_keeper.h"
#include "replica/lifecycle/node_state.h"
#include "replica/lifecycle/setbacks.h"
#include "replica/lifecycle/storage.h"
#include "replica/voting/startup.h"
#include "replica/voting/voter.h"

namespace tallyfold::replica {

// Runs on the replica's loop, and has a thread of its own for the jobs.
class Lifecycle {
 public:
  Lifecycle(Context& context, Storage& storage, Committer& committer, Voter& voter,
            Fetcher& fetcher, Census& census);
  // After the loop has stopped.
  void Stop();

  // Null until the stores are open, and while a resync is to discard them.
  Startup* startup() { return startup_ ? &*startup_ : nullptr; }
  void Drive(Time now);
  // It starts up again as soon as the voter has entered the epoch.
  void Enter(Occasion occasion) { occasion_ = occasion; }
  bool is_crossing() const { return occasion_ == Occasion::kCrossing; }

  // An operator's commands. Each is answered once it is durable, and the node then opens again.
  using Done = std::function<void(Status)>;
  void ClearHalt(Done done);
  void Resync(ResyncRequest request, Done done);
  // This one leaves the node running.
  void DropHistory(const DropRequest& request, HistoryDrop::Done done);

  struct Standing {
    ReplicaState state = ReplicaState::kStarting;
    std::string reason;
  };
  Standing standing() const;
  // What the node tells its peers.
  Census::Own inventory() const;
  bool may_vote() const { return IsRunning(state_) && HasReachedTarget() && startup_->finished(); }
  // Set from the decision on, whether or not its record is durable.
  const std::optional<HaltRecord>& halt() const { return keeper_.halt(); }
  // Empty until the first attempt to open has ended.
  const std::optional<Status>& opening() const { return opening_; }

 private:
  struct Found {
    std::optional<HaltRecord> halt;
    std::optional<HaltRecord> second_halt;
    event::OpenEnded ended;
    VoteRecord votes;
  };
  struct ResyncCommand {
    ResyncRequest request;
    Done done;
    std::optional<DiscardCheck> check;  // Until it has passed.
  };

  Status CheckFenceIsSaved() const;

  // Events.
  void Apply(const Event& event);
  Facts Gather() const;
  CommitPoint Target() const;
  void Watch(Time now);
  // Begins a try, unless one is under way or has been made.
  bool IsRepairedBesideCommits(const Status& damage, Time now);
  void WatchProgress(Time now);
  void NoteProgress();
  void DriveResync(Time now);
  void Halt(HaltRecord halt, HaltKeeper::Record record = HaltKeeper::Record::kDue);
  // Runs `record` as a job, and if it succeeds starts over from opening.
  void Restart(std::function<Status()> record, Done done);

  // Actions.
  void Do(const action::Open& action);
  void Do(const action::WithdrawRequest& action);
  void Do(const action::DiscardHistory& action);
  void Do(const action::BuildGenesis& action);
  void Do(const action::FetchSnapshot& action);
  void Do(const action::Recover& action);
  void Do(const action::BeginVetting& action);
  void Do(const action::BeginStartup& action);
  void Do(const action::Attach& action);
  void Do(const action::Detach& action);
  void Do(const action::NoteFailure& action);
  void Do(const action::PostponeRepair& action);
  void Do(const action::HaltAsDamaged& action);
  Status OpenFiles(Found& found, bool halted, bool reads_votes);  // Runs off the loop.
  void OnOpenEnded(Found found);
  void Settle(Time now);
  void StartUp();
  // Runs `job` off the loop, and then `ended` on it.
  void RunJob(std::function<Status()> job, std::function<void(const Status&)> ended);
  // The same for a job that ends with JobEnded, which `on_success` may add to.
  void RunPlainJob(std::function<Status()> job,
                   std::function<void(event::JobEnded&)> on_success = {});

  template <typename State>
  bool Is() const {
    return std::holds_alternative<State>(state_);
  }
  bool HasReachedTarget() const;
  Status DiskFull() const;  // Success unless the stores or the vote log wait for space.
  std::optional<Hash> opening_root() const;  // While its commit point is version 0.
  Holding HeldVersions() const;
  std::vector<Stake> StakesFor(const ResyncRequest& request) const;
  Standing Activity() const;

  Context& context_;
  Storage& storage_;
  Committer& committer_;
  Voter& voter_;
  Fetcher& fetcher_;
  Census& census_;

  NodeState state_;
  Setbacks setbacks_;
  HaltKeeper keeper_;
  GenesisCheck genesis_check_;
  std::optional<Startup> startup_;
  std::optional<Epoch> started_in_;  // Empty if the voter had not entered one.
  Occasion occasion_ = Occasion::kStart;
  std::optional<DiscardCheck> vetting_;  // In that state.
  std::optional<ResyncCommand> resync_;  // Until it is answered.
  std::optional<Status> opening_;

  std::size_t jobs_under_way_ = 0;
  // Its commit point and the bytes of its snapshot, and until when they count as progress.
  std::pair<Version, std::uint64_t> reached_;
  Time advancing_until_ = Time::min();
  bool is_whole_ = false;  // At the last inspection.
  CommitPoint stranded_at_;
  Time stranded_until_{};
  Time inspect_at_ = Time::min();
  struct {
    std::string damage;  // The newest that was listed at the last try.
    int tries = 0;
    bool is_under_way = false;
  } beside_commits_;
  Time make_room_at_ = Time::min();
  bool has_run_ = false;
  Time settled_at_ = Time::min();
  Time settle_at_ = Time::min();
  EventLoop jobs_;
  HistoryDrop drop_{context_, census_, storage_, jobs_};
};

}  // namespace tallyfold::replica
