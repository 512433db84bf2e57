#include "engine/sealing/commit_brake.h"

#include <algorithm>

#include "engine/sealing/horizons.h"

namespace tallyfold {
namespace {

constexpr std::uint64_t kCeilingBytes = 2 * kLongLogsBytes;
constexpr double kPressingGrowth = 0.5;
constexpr Duration kPressTime = std::chrono::seconds(2);
constexpr Duration kDelayStep = std::chrono::milliseconds(200);
constexpr Duration kWarningInterval = std::chrono::minutes(10);
constexpr std::uint64_t kBytesPerLook = 1 << 20;
// Shorter logs would free too little to be worth a wait.
constexpr std::uint64_t kLeastCrampingBytes = 8 << 20;
constexpr std::uint64_t kLeastAmpleRoomBytes = 32 << 20;

}  // namespace

CommitBrake::CommitBrake(StoreSet& stores, Gate& gate, BackgroundPace& pace,
                         const SealingRoom& room, IoBacklog& io_backlog)
    : site_(stores.site()),
      stores_(stores),
      gate_(gate),
      pace_(pace),
      room_(room),
      io_backlog_(io_backlog),
      backlog_(SealingInterval(site_.options), kCeilingBytes) {
  const StoreSet::LogBytes logs = stores.MeasureLogs();
  meter_.Note(stores.opened_at().log_floor(),
              logs.written_bytes - std::min(logs.written_bytes, logs.kept_bytes));
  meter_.Note(stores.opened_at().version(), logs.written_bytes);
}

void CommitBrake::NoteProgress(Version next) {
  const std::lock_guard lock(mutex_);
  taken_ = std::max(taken_, Previous(next));
}

Duration CommitBrake::Measure() {
  const std::lock_guard lock(mutex_);
  const std::shared_ptr<const OverallMarker> marker = gate_.marker();
  Backlog::Sample now{site_.runtime.Now(), stores_.MeasureLogs().written_bytes};
  written_bytes_ = now.written_bytes;
  meter_.Note(marker->version(), now.written_bytes);
  now.sealed_bytes = meter_.WrittenAt(std::max(taken_, marker->log_floor()));
  io_backlog_.Set(static_cast<double>(now.written_bytes - now.sealed_bytes), kCeilingBytes / 4.0,
                  kCeilingBytes);
  const Duration delay = backlog_.Delay(now);
  if (backlog_.growth() >= kPressingGrowth) pace_.PressUntil(now.at + delay + kPressTime);
  // The sealer is then slow because it has been told to be.
  if (delay == Duration::zero() || AreCommitsUrgent(site_.options)) return {};
  if (now.at >= warn_at_) {
    warn_at_ = now.at + kWarningInterval;
    site_.runtime.Log(Severity::kWarning, "sealing cannot keep up, so commits are slowed");
  }
  return delay;
}

bool CommitBrake::IsShortOfRoom() {
  std::unique_lock lock(mutex_);
  const auto grown_bytes = static_cast<std::uint64_t>(backlog_.growth() * kCeilingBytes);
  if (grown_bytes < kLeastCrampingBytes || written_bytes_ - written_when_looked_ < kBytesPerLook)
    return false;
  written_when_looked_ = written_bytes_;
  lock.unlock();
  const std::uint64_t ample_bytes =
      std::max(kLeastAmpleRoomBytes, kRoomPerRangeByte * SealerBytes(site_.options));
  const Result<std::uint64_t> room_bytes = room_.ToSeal();
  return room_bytes.ok() && *room_bytes >= kLeastRoomBytes &&
         *room_bytes < std::min(grown_bytes, ample_bytes);
}

void CommitBrake::Apply() {
  const auto& should_stop = site_.options.should_stop;
  for (Duration left = Measure(); left > Duration::zero(); left -= kDelayStep) {
    site_.runtime.Sleep(std::min(left, kDelayStep));
    // This block may hold the very memory that the sealer needs.
    if (pace_.awaits_loan() || pace_.stopping() || (should_stop && should_stop())) break;
    const std::lock_guard lock(mutex_);
    if (taken_ >= gate_.marker()->version()) break;
  }
}

}  // namespace tallyfold
