#pragma once

// The thread that keeps a live engine's sealed files. It takes each step in turn: it mends and
// drops files, publishes what is sealed (sealer.h), merges (merger.h), and moves files to the cold
// folder. A commit waits for it only behind its one write of the overall marker for each change
// (publisher.h).

#include <memory>
#include <optional>

#include "base/io_purpose.h"
#include "disk/stoppable_disk.h"
#include "engine/cold/cold_mover.h"
#include "engine/sealing/digest_adder.h"
#include "engine/sealing/mender.h"
#include "engine/sealing/merger.h"
#include "engine/sealing/range_keeper.h"
#include "engine/sealing/sealer.h"
#include "engine/sealing/seams.h"

namespace tallyfold {

class HistoryKeeper {
 public:
  // Null if the state's layout cannot be sealed.
  static std::unique_ptr<HistoryKeeper> Start(StoreSet& stores, Gate& gate, Committer& committer);
  // Cuts short the step that is under way, and waits for it.
  ~HistoryKeeper();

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
  // Comes before each run of blocks. It waits if they have far outrun the sealer, and seals if
  // their logs would otherwise leave no room for that.
  void PaceCommits();
  void WarnIfStuck() { sealer_.WarnIfStuck(); }

 private:
  HistoryKeeper(StoreSet& stores, Gate& gate, Committer& committer);

  void Run();
  Status Mend();
  Status MendForATurn();
  // As BesideSealing, and none of these files is dropped meanwhile, or none at all.
  Status RunSparing(std::span<const sealed::ListedFile> files, const std::function<Status()>& work);
  Status RunBesideSealing(const std::function<Status()>& work);
  Status Drop();
  Status JoinRanges() { return ranges_.Join(); }
  Status DropRanges() { return ranges_.Drop(); }
  Status Seal() { return sealer_.Seal(); }
  Status SealMarks() { return sealer_.SealMarks(); }
  Status KeepSeams();
  Status RaiseHorizons() { return sealer_.RaiseHorizons(); }
  Status AddDigests();
  Status Merge() { return merger_.Merge(); }
  Status MergeMarks() { return merger_.MergeMarks(); }
  Status TakeSnapshot() { return merger_.TakeSnapshot(); }
  Status MoveCold() { return cold_.Step(merger_.Limits(Version{0})); }
  Status ScrubCatalog();

  // Runs work that writes drafts and may take long on a thread of its own, and keeps the logs short
  // meanwhile. It also mends and drops files, so the work's inputs may be retired before it ends.
  Status BesideSealing(std::uint64_t memory_bytes, const std::function<Status()>& work);
  Status ShortenLogs();
  Status SealToFreeLogs(Version committed);
  bool MendAndDrop();
  // For another thread's call.
  Status InTurn(const std::function<Status()>& step, const std::function<bool()>& given_up = {});
  // For a step that commits wait for, so that no version up to `last` is put off for their sake.
  Status BorrowingThrough(Version last, const std::function<Status()>& step);
  Status ForDiscard(const std::function<Status()>& step);
  // Takes each step until it has no more to do.
  Status Exhaust(std::initializer_list<Status (HistoryKeeper::*)()> steps);

  // A copy, since a pin would keep the files that a step retires from being deleted.
  sealed::Catalog Current(std::uint64_t range = sealed::kLiveRange) const {
    return stores_.sealed().catalog().Pin()->Part(range);
  }
  bool IsGivenUp() const;
  void ChooseWorkers(std::size_t threads);
  std::uint64_t BytesToMerge() const;

  const Site& site_;
  StoreSet& stores_;
  Gate& gate_;
  Committer& committer_;
  const std::uint64_t memory_bytes_;
  const Duration interval_;
  BackgroundPace pace_;
  IoBacklog io_backlog_;
  std::atomic<std::uint64_t> bytes_to_seal_ = memory_bytes_;  // What long work leaves.
  std::atomic<bool> is_awaited_ =
      false;  // By a discard, which must not keep its host from stopping.
  StoppableDisk paced_disk_{site_.disk, [this] { return !pace_.Yield().ok() || IsGivenUp(); }};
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
                 {.run = [this](const auto& work) { return BesideSealing(BytesToMerge(), work); },
                  .memory_bytes = [this] { return BytesToMerge(); },
                  .is_pressed = [this] { return pace_.IsPressed(); },
                  .is_behind = [this] { return sealer_.is_behind(); },
                  .on_work = [this] { has_more_ = true; }}};
  ColdMover cold_{stores_, gate_, publisher_};
  Mender mender_{stores_,
                 gate_,
                 workshop_,
                 publisher_,
                 pace_,
                 [this](std::uint64_t bytes) { return room_.Has(bytes); },
                 std::bind_front(&HistoryKeeper::RunSparing, this)};
  DigestAdder digests_{stores_, workshop_, publisher_,
                       [this](std::uint64_t bytes) { return room_.Has(bytes); },
                       std::bind_front(&HistoryKeeper::RunSparing, this)};
  RangeKeeper ranges_{stores_,
                      gate_,
                      committer_,
                      workshop_,
                      publisher_,
                      pace_,
                      std::bind_front(&HistoryKeeper::RunBesideSealing, this)};
  SeamKeeper seams_{site_, workshop_, std::bind_front(&HistoryKeeper::RunBesideSealing, this)};
  Sealer sealer_{stores_,
                 gate_,
                 committer_,
                 workshop_,
                 pace_,
                 publisher_,
                 room_,
                 io_backlog_,
                 {.memory_bytes = [this] { return bytes_to_seal_.load(); },
                  .choose_workers = std::bind_front(&HistoryKeeper::ChooseWorkers, this),
                  .on_work = [this] { has_more_ = true; },
                  .given_up = [this] { return IsGivenUp(); }}};
  std::atomic<bool> has_more_ = false;  // The next round need not wait.
  Time scrub_at_;
  std::atomic<unsigned> long_works_ = 0;  // Under way. They may be using the workers.
  unsigned turns_of_mending_ = 0;         // Under way, each beside the long work of the last.
  std::vector<std::span<const sealed::ListedFile>> spared_;

  std::unique_ptr<Thread> thread_;
};

}  // namespace tallyfold
