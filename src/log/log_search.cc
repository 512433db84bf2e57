// Finding a version with no index. Every sector says where its frame starts, so a probe anywhere
// yields a version, and frames are even enough in size that interpolation needs few probes.

#include <algorithm>

#include "base/check.h"
#include "log/log.h"
#include "log/parts.h"

namespace tallyfold {
namespace {

constexpr std::size_t kLandmarks = 128;

// The sectors [low, high) in which the wanted frame must start.
struct Bounds {
  Version wanted{};
  std::uint64_t low = 0;
  std::uint64_t high = 0;
  std::optional<Version> low_version;  // Of the frame that starts at `low`, if known.
  Version high_version{};

  void Narrow(const FrameInfo& frame) {
    if (frame.version() < wanted && logs::EndSector(frame) > low) {
      low = logs::EndSector(frame);
      low_version = Next(frame.version());
    } else if (frame.version() > wanted && logs::FirstSector(frame) < high) {
      high = logs::FirstSector(frame);
      high_version = frame.version();
    }
  }

  // Every third probe halves the range, which bounds the search when sizes are uneven.
  std::uint64_t Guess(std::size_t probes) const {
    if (low_version == wanted || (!low_version && probes == 0)) return low;
    double share = 0.5;
    if (low_version && probes % 3 != 2) {
      share = (static_cast<double>(Number(wanted) - Number(*low_version)) + 0.5) /
              static_cast<double>(Number(high_version) - Number(*low_version));
    }
    const auto span = static_cast<double>(high - low);
    return low + static_cast<std::uint64_t>(std::min(span - 1, share * span));
  }
};

}  // namespace

Result<FrameInfo> Log::Find(Version version) const {
  Parts& log = *parts_;
  Bounds bounds{.wanted = version, .low = log.segments.begin()};
  const auto dropped = [&] {
    return Error(Code::kPruned, "{} starts after version {}", log.options.store, Number(version));
  };
  std::uint64_t limit = 0;
  {
    const std::lock_guard lock(log.mutex);
    if (!log.tip || version > log.tip->version) {
      return Error(Code::kNotFound, "{} has no version {}", log.options.store, Number(version));
    }
    if (version < log.horizon.version) return dropped();
    if (log.horizon.position > 0 && bounds.low == logs::SectorOf(log.horizon.position)) {
      bounds.low_version = log.horizon.version;
    }
    if (const auto* frame = log.InMemoryLocked(version)) return (*frame)->info;
    limit = logs::EndSector(log.flushed);
    bounds.high = logs::EndSector(log.before_frames);
    if (log.before_frames) bounds.high_version = Next(log.before_frames->version);
    for (const FrameInfo& landmark : log.landmarks) {
      if (logs::FirstSector(landmark) < log.segments.begin()) continue;
      if (landmark.version() == version) return landmark;
      bounds.Narrow(landmark);
    }
  }

  logs::FrameReader reader(log.segments, limit);
  Status damage;
  for (std::size_t probes = 0; bounds.low < bounds.high; ++probes) {
    const std::uint64_t probe = bounds.Guess(probes);
    Result<FrameInfo> frame = reader.HeaderAround(probe);
    if (frame.status().code() == Code::kPruned) {
      bounds.low = probe + 1;
      bounds.low_version.reset();
      continue;
    }
    if (frame.status().code() == Code::kCorrupt) {
      // Damage must not hide the versions on either side of it.
      damage = frame.status();
      TF_ASSIGN(const std::optional<FrameInfo> next, reader.NextHeader(probe + 1, bounds.high));
      if (!next || next->version() > version) {
        bounds.high = probe;
        continue;
      }
      frame = *next;
    }
    TF_TRY(frame.status());
    {
      const std::lock_guard lock(log.mutex);
      const std::size_t slot = log.landmarks_added++ % kLandmarks;
      log.landmarks.resize(std::max(log.landmarks.size(), slot + 1));
      log.landmarks[slot] = *frame;
    }
    if (frame->version() == version) return frame;
    bounds.Narrow(*frame);
  }
  TF_TRY(damage);
  if (bounds.low_version && bounds.low >= log.segments.begin()) {
    return log.segments.Unreadable(bounds.low);
  }
  return dropped();
}

Result<std::uint64_t> Log::BytesFrom(Version version) const {
  const Result<FrameInfo> frame = Find(version);
  if (frame.status().code() == Code::kPruned) return disk_bytes();
  TF_TRY(frame.status());
  return (parts_->FlushedSector() - logs::FirstSector(*frame)) * logs::kSectorBytes;
}

}  // namespace tallyfold
