#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <mutex>
#include <set>

#include "sync/progress.h"
#include "sync/source.h"
#include "sync/source_pool.h"

namespace tallyfold {

struct SyncOptions {
  // Bounds what has been asked for and not yet written, however large the snapshot is.
  std::uint64_t memory_bytes = std::uint64_t{64} << 20;
  // Requests in flight. Each has a thread, which also proves and writes the answer.
  std::size_t requests = 8;
  // The most that one request asks for.
  std::size_t piece_bytes = std::size_t{4} << 20;
  Duration renew_every = std::chrono::seconds(20);
  // If set, the lease is renewed only while it is true. Any thread may call it.
  std::function<bool()> may_renew;
  PoolOptions pool;
};

// How many requests for pieces of this size fit the options' memory: one at least.
std::size_t RequestsThatFit(const SyncOptions& options, std::uint64_t piece_bytes);

// What the steps of one sync share: its sources, its lease, its progress and its cancellation.
// One step at a time may use it. It has no thread until it holds a lease.
class SyncSession {
 public:
  SyncSession(Runtime& runtime, Sources sources, SyncOptions options);
  // Stops renewing the lease but leaves it to expire, so that a restart can still resume.
  ~SyncSession();

  // Any thread may call these two. After Cancel, the running step and all later ones end with
  // kCancelled as soon as their requests in flight have, and the lease is no longer renewed.
  void Cancel() { pool_.Cancel(); }
  SyncProgress progress() const { return meter_.Read(); }

  // Rule S5: keeps renewing a lease on `version`, in place of any other, at the sources in use.
  void HoldLease(Version version);
  // Ends every lease that it has held. Call it once the history after the snapshot has been fetched
  // as well.
  void ReleaseLease();

  Runtime& runtime() const { return runtime_; }
  SourcePool& pool() { return pool_; }
  ProgressMeter& meter() { return meter_; }
  std::size_t requests() const { return options_.requests; }
  std::uint64_t memory_bytes() const { return options_.memory_bytes; }
  // What one request may ask for, so that all of them together fit the memory.
  std::size_t piece_bytes() const;

 private:
  void RenewUntilStopped(Version version);
  void StopRenewing();

  Runtime& runtime_;
  const SyncOptions options_;
  SourcePool pool_;
  ProgressMeter meter_;
  std::set<Version> unreleased_;

  std::mutex mutex_;
  const std::unique_ptr<Condition> lease_ended_;
  bool renewing_ = false;  // Guarded by mutex_.
  std::unique_ptr<Thread> renewer_;
};

}  // namespace tallyfold
