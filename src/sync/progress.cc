#include "sync/progress.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/text.h"

namespace tallyfold {
namespace {

constexpr Duration kSampleEvery = std::chrono::milliseconds(250);
constexpr std::size_t kSamples = 20;
constexpr double kLongestSecondsLeft = 1e9;

}  // namespace

std::string_view SyncPhaseName(SyncPhase phase) {
  switch (phase) {
    case SyncPhase::kIdle:
      return "idle";
    case SyncPhase::kChoosing:
      return "choosing";
    case SyncPhase::kSnapshot:
      return "snapshot";
    case SyncPhase::kVerifying:
      return "verifying";
    case SyncPhase::kHistory:
      return "history";
  }
  return "unknown";
}

std::string FormatProgress(const SyncProgress& progress) {
  std::string text(SyncPhaseName(progress.phase));
  if (progress.target) text += fmt::format(" for version {}", Number(*progress.target));
  if (progress.total == 0) return text;
  const auto rate = static_cast<std::uint64_t>(progress.per_second);
  if (progress.phase == SyncPhase::kHistory) {
    text += fmt::format(": {} of {} versions, {}/s", progress.done, progress.total, rate);
  } else {
    text += fmt::format(": {} of {}, {}/s", FormatSize(progress.done), FormatSize(progress.total),
                        FormatSize(rate));
  }
  if (progress.time_left) {
    text += fmt::format(", {} s left",
                        std::chrono::ceil<std::chrono::seconds>(*progress.time_left).count());
  }
  return text;
}

void ProgressMeter::Begin(SyncPhase phase, CommitPoint target) {
  const std::lock_guard lock(mutex_);
  progress_ = {.phase = phase, .target = target};
  work_ = 0;
  samples_ = {{.time = runtime_.Now()}};
}

void ProgressMeter::Update(std::uint64_t added, std::uint64_t done, std::uint64_t total) {
  const std::lock_guard lock(mutex_);
  progress_.done = std::min(done, total);
  progress_.total = total;
  work_ += added;
  const Time now = runtime_.Now();
  if (samples_.empty() || now >= samples_.back().time + kSampleEvery) {
    samples_.push_back({.time = now, .work = work_});
  }
  if (samples_.size() > kSamples) samples_.pop_front();
}

SyncProgress ProgressMeter::Read() const {
  const std::lock_guard lock(mutex_);
  SyncProgress progress = progress_;
  if (samples_.empty()) return progress;
  const Sample& oldest = samples_.front();
  const std::chrono::duration<double> elapsed = runtime_.Now() - oldest.time;
  if (work_ == oldest.work || elapsed.count() <= 0) return progress;

  progress.per_second = static_cast<double>(work_ - oldest.work) / elapsed.count();
  const double seconds = static_cast<double>(progress.total - progress.done) / progress.per_second;
  progress.time_left = std::chrono::duration_cast<Duration>(
      std::chrono::duration<double>(std::min(seconds, kLongestSecondsLeft)));
  return progress;
}

}  // namespace tallyfold
