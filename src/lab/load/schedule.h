#pragma once

#include <cstdint>
#include <mutex>
#include <vector>

#include "protocol/status.h"
#include "tallyfold/runtime.h"

namespace tallyfold::load {

struct ScheduleOptions {
  // Items fall due at this rate whether or not earlier ones have been answered. With zero, a full
  // batch is due whenever a sender is free.
  double per_second = 0;
  std::uint64_t tick_items = 1;  // How many fall due together.
  std::uint64_t batch_items = 1;
  Duration duration{};
};

// One request's worth of work.
struct Batch {
  std::uint64_t items = 0;
  std::vector<Time> due;  // For each tick in it.
};

struct Tally {
  std::uint64_t items = 0;
  // From when each tick was due, so a stall counts against everything that it held up.
  LatencyHistogram latency;
  Duration worst_latency{};
  Duration longest_pause{};  // Between one answer and the next.
  Duration elapsed{};        // Until the latest answer.
};

// Hands out open-loop work to many senders, and times it. Any thread may call it.
class Schedule {
 public:
  Schedule(const ScheduleOptions& options, Runtime& runtime);

  // Waits for the next tick, and gives it with any others that are overdue. An empty batch means
  // that the run is over.
  Batch Take();
  void Finish(const Batch& batch);
  void Stop();

  Tally tally() const;

 private:
  Time DueTime(std::uint64_t tick) const;

  const ScheduleOptions options_;
  Runtime& runtime_;
  const Time start_;

  mutable std::mutex mutex_;  // Guards everything below.
  const std::unique_ptr<Condition> stopping_;
  bool stopped_ = false;
  std::uint64_t next_tick_ = 0;
  Tally tally_;
};

}  // namespace tallyfold::load
