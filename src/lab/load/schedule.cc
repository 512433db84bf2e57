#include "lab/load/schedule.h"

#include <algorithm>
#include <chrono>

#include "base/seconds.h"

namespace tallyfold::load {
namespace {

// A backlog is worked off for this long after the end, and then abandoned.
constexpr Duration kOvertime = std::chrono::seconds(5);

}  // namespace

Schedule::Schedule(const ScheduleOptions& options, Runtime& runtime)
    : options_(options),
      runtime_(runtime),
      start_(runtime.Now()),
      stopping_(runtime.NewCondition()) {}

Time Schedule::DueTime(std::uint64_t tick) const {
  const double seconds =
      static_cast<double>((tick + 1) * options_.tick_items) / options_.per_second;
  return start_ + FromSeconds(seconds);
}

Batch Schedule::Take() {
  std::unique_lock lock(mutex_);
  const Time now = runtime_.Now();
  const Time end = start_ + options_.duration;
  if (stopped_ || now > end + kOvertime) return {};
  if (options_.per_second == 0) return now < end ? Batch{options_.batch_items, {now}} : Batch{};

  Batch batch;
  while (DueTime(next_tick_) <= (batch.due.empty() ? end : std::min(now, end)) &&
         batch.items + options_.tick_items <= options_.batch_items) {
    batch.items += options_.tick_items;
    batch.due.push_back(DueTime(next_tick_++));
  }
  if (batch.due.empty()) return {};
  return stopping_->WaitUntil(lock, batch.due[0], [this] { return stopped_; }) ? Batch{} : batch;
}

void Schedule::Finish(const Batch& batch) {
  const std::lock_guard lock(mutex_);
  const Time now = runtime_.Now();
  for (const Time due : batch.due) tally_.latency.Add(now - due);
  tally_.worst_latency = std::max(tally_.worst_latency, now - batch.due[0]);
  if (tally_.items > 0) {
    tally_.longest_pause = std::max(tally_.longest_pause, now - start_ - tally_.elapsed);
  }
  tally_.elapsed = now - start_;
  tally_.items += batch.items;
}

void Schedule::Stop() {
  const std::lock_guard lock(mutex_);
  stopped_ = true;
  stopping_->NotifyAll();
}

Tally Schedule::tally() const {
  const std::lock_guard lock(mutex_);
  return tally_;
}

}  // namespace tallyfold::load
