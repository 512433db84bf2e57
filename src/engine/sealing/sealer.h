#pragma once

// The thread that keeps a live engine's sealed files: it seals new versions and old logs, oldest
// first, merges files, scrubs them, and drops those that retention has passed. A commit waits for
// it only behind its one write of the overall marker for each change (publisher.h).
//
// It then raises the horizons, below which the files replace the logs (horizons.h).

#include <memory>
#include <optional>

#include "base/io_purpose.h"
#include "disk/stoppable_disk.h"
#include "engine/cold/cold_mover.h"
#include "engine/sealing/backlog.h"
#include "engine/sealing/digest_adder.h"
#include "engine/sealing/horizons.h"
#include "engine/sealing/mender.h"
#include "engine/sealing/merger.h"
#include "engine/sealing/range_keeper.h"
#include "engine/sealing/seams.h"

namespace tallyfold {

class Sealer {
 public:
  // Null if the state's layout cannot be sealed.
  static std::unique_ptr<Sealer> Start(StoreSet& stores, Gate& gate, Committer& committer);
  // Cuts short the step that is under way, and waits for it.
  ~Sealer();

  // Seals what is committed and raises the horizons, on the caller's thread.
  Status SealAll();
  // These run on the caller's thread too. The first leaves files that give every version of
  // the live range, and need no store, and then stops the sealer so that they stay so.
  Status SealToStandAlone();
  Status SetAsideBeyondDamage();
  Status AddOlder(OlderBatch batch);
  Status AddStart(const sealed::ListedFile& snapshot);
  Status AddMarks(const sealed::ListedFile& file, const std::function<bool()>& given_up);
  Status Join();
  Status Bridge(const Header& last, const Header& anchor, std::span<const Hash> path);
  // Makes them end soon.
  void Stop() { pace_.Stop(); }
  // The same for one range, after which its own thread goes on. Says whether that got any further.
  Result<bool> SealForRoom();
  // Comes before each run of blocks, and waits if they have long outrun the sealer.
  void PaceCommits();

 private:
  Sealer(StoreSet& stores, Gate& gate, Committer& committer);

  void Run();
  Status Mend();
  Status MendForATurn();
  // As BesideSealing, and none of these files is dropped meanwhile, or none at all.
  Status RunSparing(std::span<const sealed::ListedFile> files, const std::function<Status()>& work);
  Status RunBesideSealing(const std::function<Status()>& work);
  Status Drop();
  Status JoinRanges() { return ranges_.Join(); }
  Status DropRanges() { return ranges_.Drop(); }
  Status Seal();
  Status SealMarks();
  Status KeepSeams();
  Status RaiseHorizons();
  Status AddDigests();
  Status Merge() { return merger_.Merge(); }
  Status MergeMarks() { return merger_.MergeMarks(); }
  Status TakeSnapshot() { return merger_.TakeSnapshot(); }
  Status MoveCold() { return cold_.Step(merger_.Limits(Version{0})); }
  Status ScrubCatalog();

  // Runs work that writes drafts and may take long on a thread of its own, and keeps the logs short
  // meanwhile. It also mends and drops files, so the work's inputs may be retired before it ends.
  Status BesideSealing(const std::function<Status()>& work);
  Status ShortenLogs();
  bool MendAndDrop();
  // For another thread's call.
  Status InTurn(const std::function<Status()>& step, const std::function<bool()>& given_up = {});
  // For a step that commits wait for, so that no version up to `last` is put off for their sake.
  Status BorrowingThrough(Version last, const std::function<Status()>& step);
  Status ForDiscard(const std::function<Status()>& step);
  // Takes each step until it has no more to do.
  Status Exhaust(std::initializer_list<Status (Sealer::*)()> steps);

  // A copy, since a pin would keep the files that a step retires from being deleted.
  sealed::Catalog Current(std::uint64_t range = sealed::kLiveRange) const {
    return stores_.sealed().catalog().Pin()->Part(range);
  }
  std::uint64_t LoggedBytes() const;
  bool HasMuchToSeal() const;
  Backlog::Sample SampleLogs() const;
  // Tells the disk how much of the logs has yet to be sealed.
  void ReportBacklog();
  // The last version of a range that leaves room for its marks, and for the checkpoints after it.
  Version LastThatFits(Version first, Version last, std::uint64_t room_bytes) const;
  Result<sealed::LogSpan> LogSpanOf(const sealed::Description& table);
  void ChooseWorkers();
  // For sealing, which may have been given workers since the work beside it began.
  sealed::Workshop OwnWorkshop() const;
  // Sealing and the work beside it have half of the memory each.
  std::uint64_t BytesToSeal() const { return memory_bytes_ >> long_works_; }

  const Site& site_;
  StoreSet& stores_;
  Gate& gate_;
  Committer& committer_;
  const std::uint64_t memory_bytes_;
  const Duration interval_;
  BackgroundPace pace_;
  Backlog backlog_{interval_, std::max(kLongLogsBytes, 4 * site_.options.tuning.segment_bytes)};
  IoBacklog io_backlog_;
  std::atomic<Version> first_unsealed_{};  // As of the last range that was begun or ended.
  std::atomic<Time> watch_backlog_at_{};
  std::atomic<bool> has_caught_up_ = true;  // Since the backlog was last watched.
  std::atomic<bool> is_awaited_ =
      false;  // By a discard, which must not keep its host from stopping.
  StoppableDisk paced_disk_;
  StoppableDisk cold_disk_{site_.cold->disk(), [this] { return pace_.stopping(); }};

  BlockingMutex step_mutex_{site_.runtime};  // Guards the rest, but for the thread.
  sealed::Workshop workshop_;
  Publisher publisher_;
  const SealingRoom room_{stores_, workshop_};
  Merger merger_{stores_,
                 gate_,
                 workshop_,
                 publisher_,
                 room_,
                 {.run = std::bind_front(&Sealer::BesideSealing, this),
                  .is_pressed = [this] { return pace_.IsPressed(); },
                  .is_behind = [this] { return goal_.has_value(); },
                  .on_work = [this] { has_more_ = true; }}};
  ColdMover cold_{stores_, gate_, publisher_};
  Mender mender_{stores_,
                 gate_,
                 workshop_,
                 publisher_,
                 pace_,
                 [this](std::uint64_t bytes) { return room_.Has(bytes); },
                 std::bind_front(&Sealer::RunSparing, this)};
  DigestAdder digests_{stores_, workshop_, publisher_,
                       [this](std::uint64_t bytes) { return room_.Has(bytes); },
                       std::bind_front(&Sealer::RunSparing, this)};
  RangeKeeper ranges_{stores_,
                      gate_,
                      committer_,
                      workshop_,
                      publisher_,
                      pace_,
                      std::bind_front(&Sealer::RunBesideSealing, this)};
  SeamKeeper seams_{site_, workshop_, std::bind_front(&Sealer::RunBesideSealing, this)};
  MarksSealer marks_{gate_, workshop_, pace_};
  HorizonRaiser horizons_{stores_, gate_, committer_, workshop_, pace_, publisher_, marks_};
  Time seal_at_;
  Time alone_until_{};  // Unless it is pressed, it takes no workers before then.
  std::uint64_t logged_when_sealed_;
  std::uint64_t written_when_sealed_ = stores_.MeasureLogs().written_bytes;
  std::optional<Version> goal_;         // Set while it works through what was committed by then.
  std::optional<Version> unsealable_;   // Sealing waits for the floor to pass it.
  std::atomic<bool> has_more_ = false;  // The next round need not wait.
  Version hurried_through_ = stores_.opened_at().log_floor();
  Time scrub_at_;
  unsigned long_works_ = 0;        // Under way. They may be using the workers.
  unsigned turns_of_mending_ = 0;  // Under way, each beside the long work of the last.
  std::vector<std::span<const sealed::ListedFile>> spared_;

  std::unique_ptr<Thread> thread_;
};

}  // namespace tallyfold
