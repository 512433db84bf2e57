#pragma once

// The steps that turn logs into sealed files: it seals new versions and old logs, oldest first, and
// then raises the horizons, below which the files replace the logs (horizons.h).
//
// A little is sealed on the caller's thread, once an interval. Much goes to a pipeline
// (range_pipeline.h), and the caller only publishes what that has finished.

#include <functional>
#include <memory>
#include <optional>

#include "engine/sealing/commit_brake.h"
#include "engine/sealing/horizons.h"
#include "engine/sealing/range_pipeline.h"

namespace tallyfold {

// For the keeper's thread, or one that has its turn. Any thread may use the brake.
class Sealer {
 public:
  struct Host {
    // What the work beside sealing leaves of the memory. Any thread may call it.
    std::function<std::uint64_t()> memory_bytes;
    // Gives the pace that many workers, or fewer.
    std::function<void(std::size_t threads)> choose_workers;
    std::function<void()> on_work;   // A step has done some, and may have more.
    std::function<bool()> given_up;  // Ends a wait for the pipeline.
  };
  Sealer(StoreSet& stores, Gate& gate, Committer& committer, const sealed::Workshop& workshop,
         BackgroundPace& pace, Publisher& publisher, const SealingRoom& room, IoBacklog& io_backlog,
         Host host);

  Status Seal();
  Status SealMarks();
  Status RaiseHorizons();
  HorizonRaiser& horizons() { return horizons_; }

  // Until the result is destroyed, Seal works on the caller's thread, through at least `goal`.
  class Demand {
   public:
    Demand(Sealer& sealer, Version goal);
    Demand(const Demand&) = delete;
    Demand& operator=(const Demand&) = delete;
    ~Demand() { sealer_.is_demanded_ = false; }

   private:
    Sealer& sealer_;
  };
  void TakeWorkersAtOnce() { alone_until_ = {}; }

  CommitBrake& brake() { return brake_; }
  // For one other thread, every second or so, since this one may be what has hung.
  void WarnIfStuck();

  bool is_pipelined() const { return pipeline_ != nullptr; }
  // Whether another range is about to be sealed.
  bool is_behind() const { return goal_ || (is_pipelined() && pace_.IsPressed()); }
  // Whether its steps should not wait for long work to end.
  bool HasMuchToSeal() const { return is_pipelined() || HasLongLogs() || pace_.IsPressed(); }
  // A version whose write sets are not what the state logged. Sealing waits for the floor to pass.
  std::optional<Version> unsealable() const { return unsealable_; }

 private:
  // A copy, since a pin would keep the files that a step retires from being deleted.
  sealed::Catalog Current() const {
    return stores_.sealed().catalog().Pin()->Part(sealed::kLiveRange);
  }
  std::uint64_t LoggedBytes() const;
  bool HasLongLogs() const;
  bool AreLogsRacing();
  // Starts the next interval. The sealer is pressed if there was much, and the last was short.
  void NoteSealing(bool was_much);
  // Sets the goal, if sealing is due. Says whether there is so much that it should not work alone.
  bool SetGoal(const OverallMarker& marker);
  // The last version of a range that leaves room for its marks, and for the checkpoints after it.
  Version LastThatFits(Version first, Version last, std::uint64_t room_bytes) const;
  // The pace may have been given workers since the work beside sealing began.
  sealed::Workshop OwnWorkshop() const;
  Status TakeStep();
  bool StartPipeline(const sealed::Catalog& catalog, Version first, std::uint64_t room_bytes);
  Status TakeFromPipeline();

  const Site& site_;
  StoreSet& stores_;
  Gate& gate_;
  const sealed::Workshop& workshop_;
  BackgroundPace& pace_;
  Publisher& publisher_;
  const SealingRoom& room_;
  const Host host_;
  const Duration interval_;
  CommitBrake brake_;
  MarksSealer marks_{gate_, workshop_, pace_};
  HorizonRaiser horizons_;

  Time seal_at_;
  Time alone_until_{};  // Unless it is pressed, it takes no workers before then.
  std::uint64_t logged_when_sealed_ = LoggedBytes();
  std::uint64_t written_when_sealed_ = 0;
  struct Look {
    Time at{};
    std::uint64_t written_bytes = 0;
  } looked_{site_.runtime.Now(), stores_.MeasureLogs().written_bytes};
  std::optional<Version> goal_;  // Set while it works through what was committed by then.
  std::optional<Version> unsealable_;
  Version hurried_through_ = stores_.opened_at().log_floor();
  Version unpiped_through_{};  // Something up to here has stopped the pipeline.
  bool is_demanded_ = false;
  // Until the next try. An error or a full disk has its own report, and needs no warning.
  std::atomic<bool> has_failed_ = false;
  struct Watched {
    Version version{};  // The first that is not sealed.
    Time since{};
    Duration patience{};
  } watched_;  // For WarnIfStuck alone.
  std::unique_ptr<RangePipeline> pipeline_;
};

}  // namespace tallyfold
