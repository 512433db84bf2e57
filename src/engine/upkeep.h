#pragma once

// The background thread of a live engine, which prunes, scrubs, and watches that its files stay
// where they are. Commits never wait for it, except behind its one write of the overall marker.
//
// Pruning takes three steps, so that a version is always either whole or refused:
//
//   step                                          after a crash in it
//   the state makes its new base durable          the old floor stands
//   the overall marker takes the new floor        either floor, with all its files
//   once earlier readers have left, files go      the next start drops them
//
// A lease holds the floor only while every volume has room to spare (S5).

#include <atomic>
#include <functional>
#include <memory>
#include <mutex>

#include "base/io_purpose.h"
#include "engine/commit.h"
#include "engine/history/landmarks.h"
#include "engine/history/retention.h"
#include "engine/repair/read_backs.h"

namespace tallyfold {

// Totals that outlast rollbacks.
struct ScrubCounters {
  std::atomic<std::uint64_t> passes = 0;
  std::atomic<std::uint64_t> checked_bytes = 0;
};

enum class Room : std::uint8_t { kEnough, kFull, kFullBeyondSealing };

// Any thread may call it.
class Upkeep {
 public:
  // It calls `keep_reserve` with each look at the files.
  Upkeep(const Site& site, StoreSet& stores, Gate& gate, Committer& committer,
         ScrubCounters& counters, ReadBacks& read_backs, Room room,
         std::function<Status(bool is_pruning)> keep_reserve);
  // Cuts short the step that is under way, and waits for it.
  ~Upkeep();

  void OnCommitted();
  Retention& retention() { return retention_; }
  // Waits, for a few seconds at most, until pruning has had its first step. For one thread.
  void AwaitFirstPrune();
  // Has it look for work now.
  void Wake();
  // Waits for its next try at dropping the frames below the horizons, and gives the outcome.
  Status AwaitHorizons();
  // The same, once it has replaced every base that holds the logs back.
  Status AwaitBases();

 private:
  void Run();
  void FollowHorizons();
  void FollowRanges();
  Status DropBelowHorizons();
  // Each of these takes a step, and says when the next is due. Time::max() is never.
  Time Prune();
  Time Scrub();
  Time Watch();

  void ChooseScrubStart();
  void RewindScrub();
  void AwaitCheckpoints(Version wanted);
  bool AreCheckpointsWhole();
  bool KnowsOfDamage() const;
  Status RaiseFloor(Version wanted);
  Version ClaimFloor(Version wanted);
  // Why the disk cannot afford leases, or success if it can.
  Status CheckRoomForLeases() const;
  Status KeepOpening();
  Status KeepLandmarks(Version floor);
  Status FindLandmarks(Version floor);
  Status WriteFoundLandmarks();
  Status DropFiles();
  Status CutLargeSegments(Version floor);
  void Report(std::string_view doing, const Status& status);

  const Site& site_;
  StoreSet& stores_;
  Gate& gate_;
  Committer& committer_;
  ScrubCounters& counters_;
  ReadBacks& read_backs_;
  const std::function<Status(bool)> keep_reserve_;
  IoBacklog io_backlog_;

  // For the thread.
  Retention retention_;
  bool in_a_hurry_;             // The disk was full, so even one version is worth pruning at once.
  bool freeing_space_ = false;  // Lack of space has raised the floor, so files go without a rest.
  bool files_to_drop_;
  std::string pruning_obstacle_;
  std::array<Horizon, kStoreCount> dropped_below_;
  Time drop_again_at_{};
  Time look_at_bases_at_{};
  std::uint64_t opening_kept_for_ = 0;  // The accumulator's size then, down to a power of two.
  std::optional<OpeningProof> unwritten_opening_;
  std::optional<Landmarks> unwritten_landmarks_;
  std::uint64_t landmark_failures_ = 0;  // In a row.
  Time rest_until_{};
  Time floor_rest_until_{};
  std::size_t scrub_stage_ = 0;
  std::uint64_t pass_bytes_ = 0;
  bool has_scrubbed_old_logs_ = false;
  bool partial_pass_ = false;
  bool reading_back_ = false;  // This pass was asked for.

  std::mutex mutex_;  // Guards the next six.
  const std::unique_ptr<Condition> woken_;
  bool has_pruned_ = false;
  bool has_news_ = false;
  bool stopping_ = false;
  bool drop_is_awaited_ = false;
  std::optional<Status> awaited_drop_;

  std::unique_ptr<Thread> thread_;
};

}  // namespace tallyfold
