#pragma once

#include <cstdint>
#include <deque>
#include <mutex>
#include <optional>
#include <string>
#include <string_view>

#include "tallyfold/runtime.h"
#include "tallyfold/types.h"

namespace tallyfold {

enum class SyncPhase : std::uint8_t {
  kIdle,
  kChoosing,   // Looking for a certified version that peers can serve.
  kSnapshot,   // Counted in bytes. The total is an estimate, which improves as chunks arrive.
  kVerifying,  // Reading the snapshot back from disk.
  kHistory,    // Counted in versions.
};

// "idle", "choosing", "snapshot", "verifying" or "history".
std::string_view SyncPhaseName(SyncPhase phase);

struct SyncProgress {
  SyncPhase phase = SyncPhase::kIdle;
  CommitPoint target;
  std::uint64_t done = 0;
  std::uint64_t total = 0;
  double per_second = 0;
  std::optional<Duration> time_left;

  // "bytes" or "versions".
  std::string_view unit() const { return phase == SyncPhase::kHistory ? "versions" : "bytes"; }
};

// Such as "snapshot for version 90: 1.2 GiB of 4.0 GiB, 510 MiB/s, 6 s left".
std::string FormatProgress(const SyncProgress& progress);

// Turns counts into a rate over the last few seconds. Any thread may call it.
class ProgressMeter {
 public:
  explicit ProgressMeter(Runtime& runtime) : runtime_(runtime) {}

  void Begin(SyncPhase phase, CommitPoint target);
  // `added` is new work. It is given apart from `done`, which also moves when an estimate does.
  void Update(std::uint64_t added, std::uint64_t done, std::uint64_t total);
  SyncProgress Read() const;

 private:
  struct Sample {
    Time time;
    std::uint64_t work = 0;
  };

  Runtime& runtime_;
  mutable std::mutex mutex_;
  SyncProgress progress_;       // Guarded by mutex_.
  std::uint64_t work_ = 0;      // Guarded by mutex_. All that was added in this phase.
  std::deque<Sample> samples_;  // Guarded by mutex_. Oldest first.
};

}  // namespace tallyfold
