#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <mutex>

#include "engine/gate.h"
#include "engine/sealing/sealed_files.h"

namespace tallyfold {

inline Duration SealingInterval(const EngineOptions& options) {
  return std::chrono::milliseconds(std::max(options.tuning.seal_interval_ms, 1U));
}
inline bool AreCommitsUrgent(const EngineOptions& options) {
  return options.commits_are_urgent && options.commits_are_urgent();
}
// Each takes about a MiB, from the quarter of the sealer's memory that a range leaves.
inline std::size_t SealerThreads(const EngineOptions& options) {
  return std::min<std::size_t>(8, SealerBytes(options) / (4 << 20));
}

// Makes background work yield to commits (H4), and stops it. While versions are being committed,
// the work gets a sixteenth of the time of the engine's threads, up to three quarters of one's.
// Its waits for the disk count as work, so it backs off from a busy device too.
//
// Work that has much to do may hurry: it gets up to half as many threads as the engine has, and no
// rests, for as long as commits are busy less than half of the time. Whatever it takes from them
// makes them busier, and so ends that. So does the host, while commits are urgent.
//
// Work that is pressed would fall behind for good, so a rest would only put it off. It takes none
// unless commits are urgent, and only the disk's scheduler holds it back (disk/io_policy.h).
//
// One thread at a time may hurry, rest or borrow. Any may call the rest.
class BackgroundPace {
 public:
  // `busy_time` is as Committer::busy_time.
  BackgroundPace(const Site& site, const Gate& gate, std::function<Duration()> busy_time);

  // Gives the workers to use until the next call, or null if the caller must work alone.
  WorkerPool* Hurry(std::size_t wanted_threads);
  WorkerPool* workers() const { return workers_.get(); }
  void PressUntil(Time time);
  bool IsPressed();
  // Comes between short pieces of work, and may rest. kCancelled once it has been stopped.
  Status Yield();
  // Returns false once it has been stopped.
  bool Rest(Duration duration);
  // Lets another thread work through what is left of that rest.
  void EndRest();
  // Waits for the host to lend memory. Others may wait for it in turn, so Yield takes no rest until
  // the result is destroyed. Large blocks come in bursts and need the same memory, so a version
  // is kNotReady until it has been seen committed for one interval of sealing.
  Result<std::shared_ptr<Pin>> Borrow(Version version, std::uint64_t bytes);
  // Versions up to this one do not wait for that interval.
  void BorrowAtOnceThrough(CommitPoint last) { at_once_through_ = last; }
  // Meanwhile every version is kNotReady.
  void RefuseLoans(bool refuses) { refuses_loans_ = refuses; }
  // Whether Borrow is waiting. Any thread may call it.
  bool awaits_loan() const { return awaits_loan_; }

  void Stop();
  bool stopping() const { return stopping_; }

 private:
  bool HasAged(Version version);
  // These need mutex_.
  void WatchCommits(Time now);
  bool GivesWay(Time now) const;
  void AwaitTurn(std::unique_lock<std::mutex>& lock);

  const Site& site_;
  const Gate& gate_;
  const std::function<Duration()> busy_time_;

  std::mutex mutex_;  // Guards the rest, but for the workers.
  const std::unique_ptr<Condition> stopped_or_lent_;
  std::atomic<bool> stopping_ = false;
  std::atomic<bool> awaits_loan_ = false;
  Time turn_at_;    // All threads rest until then.
  Version seen_{};  // The commit point before the last rest.
  std::weak_ptr<Pin> loan_;
  Version awaited_{};  // Versions up to this one may borrow from borrow_at_ on.
  Time borrow_at_{};
  Time pressed_until_{};
  Time watched_at_;
  Duration busy_when_watched_{};
  bool commits_are_busy_ = false;
  bool commits_are_urgent_ = false;
  std::int64_t width_ = 1;

  // These change only while no other thread uses them.
  std::unique_ptr<WorkerPool> workers_;
  CommitPoint at_once_through_;
  bool refuses_loans_ = false;
};

}  // namespace tallyfold
