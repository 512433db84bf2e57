// Staging and flushing.

#include "log/log.h"

#include <algorithm>

#include "base/check.h"
#include "log/parts.h"

namespace tallyfold {
namespace {

using logs::EndSector;
using logs::FirstSector;
using logs::kSectorBytes;

constexpr std::size_t kLargestWriteBytes = 1 << 20;
// A larger buffer is freed after its flush, so that a burst does not keep memory.
constexpr std::size_t kKeptBufferBytes = 128 << 10;

std::size_t MemoryOf(const Frame& frame) { return sizeof(Frame) + frame.payload.capacity(); }

Status WriteFrames(std::span<const std::shared_ptr<const Frame>> frames, logs::Segments& segments,
                   AlignedBuffer& buffer, logs::SegmentWriter& writer) {
  std::uint64_t first = FirstSector(frames.front()->info);
  const std::uint64_t end = EndSector(frames.back()->info);
  const std::size_t wanted = std::min((end - first) * kSectorBytes, kLargestWriteBytes);
  if (buffer.size() < wanted) buffer = AlignedBuffer(RoundUp(wanted, kPageBytes));

  std::size_t filled = 0;
  for (const auto& frame : frames) {
    for (auto number = FirstSector(frame->info); number < EndSector(frame->info); ++number) {
      segments.format().EncodeSector(frame->info, frame->payload, number, buffer.data() + filled);
      filled += kSectorBytes;
      if (filled == buffer.size() || number + 1 == end) {
        TF_TRY(writer.Write(first, buffer.span().first(filled)));
        if (logs::Parity* parity = segments.parity())
          parity->Add(first, buffer.span().first(filled));
        first = number + 1;
        filled = 0;
      }
    }
  }
  if (buffer.size() > kKeptBufferBytes) buffer = {};
  return writer.Sync();
}

}  // namespace

void Log::Parts::Reset(const std::optional<Progress>& end) {
  writer.reset();
  const std::lock_guard lock(mutex);
  writable = false;
  tip = flushed = before_frames = end;
  opened_position = end ? end->end_position : 0;
  frames.clear();
  released_frames = released_bytes = 0;
  landmarks.clear();
  landmarks_added = 0;
}

std::optional<Progress> Log::Parts::Flushed() {
  const std::lock_guard lock(mutex);
  return flushed;
}

std::shared_ptr<const Frame> Log::Parts::InMemory(std::uint64_t position) {
  const std::lock_guard lock(mutex);
  if (frames.empty() || position < frames.front()->info.position) return nullptr;
  const auto found = std::ranges::partition_point(
      frames, [&](const auto& frame) { return frame->info.progress.end_position <= position; });
  return found == frames.end() ? nullptr : *found;
}

const std::shared_ptr<const Frame>* Log::Parts::InMemoryLocked(Version version) const {
  if (frames.empty() || version < frames.front()->info.version()) return nullptr;
  const std::uint64_t index = Number(version) - Number(frames.front()->info.version());
  return index < frames.size() ? &frames[index] : nullptr;
}

Log::Log(Disk& disk, LogOptions options)
    : parts_(std::make_unique<Parts>(disk, std::move(options))) {
  SetHorizon(parts_->options.horizon);
}

Log::~Log() = default;

const LogOptions& Log::options() const { return parts_->options; }

std::optional<Progress> Log::tip() const {
  const std::lock_guard lock(parts_->mutex);
  return parts_->tip;
}

std::uint64_t Log::next_payload_position() const {
  return logs::PositionOf(EndSector(tip())) + kFrameHeaderBytes;
}

FrameInfo Log::Stage(Version version, std::string payload) {
  Parts& log = *parts_;
  const FrameInfo info = log.format.Place(tip(), version, payload, log.segments.unit_sectors());
  auto frame = std::make_shared<const Frame>(Frame{info, std::move(payload)});
  const std::lock_guard lock(log.mutex);
  TF_CHECK(log.writable);
  log.frames.push_back(std::move(frame));
  log.tip = info.progress;
  return info;
}

Status Log::Flush(Version version) {
  Parts& log = *parts_;
  TF_TRY(log.first_error);
  std::vector<std::shared_ptr<const Frame>> due;
  {
    const std::lock_guard lock(log.mutex);
    for (std::size_t i = log.released_frames; i < log.frames.size(); ++i) {
      const Version staged = log.frames[i]->info.version();
      if (staged > version) break;
      if (!log.flushed || staged > log.flushed->version) due.push_back(log.frames[i]);
    }
  }
  if (due.empty()) return {};

  log.first_error = WriteFrames(due, log.segments, log.write_buffer, *log.writer);
  if (!log.first_error.ok()) return log.first_error;
  const std::lock_guard lock(log.mutex);
  log.flushed = due.back()->info.progress;
  return {};
}

Progress Log::ProgressAt(Version version) const {
  const std::lock_guard lock(parts_->mutex);
  if (const auto* frame = parts_->InMemoryLocked(version)) return (*frame)->info.progress;
  TF_CHECK(parts_->before_frames && parts_->before_frames->version == version);
  return *parts_->before_frames;
}

void Log::Release(Version version) {
  Parts& log = *parts_;
  const std::lock_guard lock(log.mutex);
  if (!log.flushed) return;
  version = std::min(version, log.flushed->version);
  while (log.released_frames < log.frames.size() &&
         log.frames[log.released_frames]->info.version() <= version) {
    log.released_bytes += MemoryOf(*log.frames[log.released_frames++]);
  }
  while (log.released_bytes > log.options.cache_bytes) {
    log.before_frames = log.frames.front()->info.progress;
    log.released_bytes -= MemoryOf(*log.frames.front());
    --log.released_frames;
    log.frames.pop_front();
  }
}

std::uint64_t Log::begin_position() const { return logs::PositionOf(parts_->segments.begin()); }

std::uint64_t Log::segment_bytes() const { return parts_->segments.StartOf(1) * kSectorBytes; }

std::uint64_t Log::flushed_position() const { return logs::PositionOf(parts_->FlushedSector()); }

std::uint64_t Log::opened_position() const {
  const std::lock_guard lock(parts_->mutex);
  return parts_->opened_position;
}

std::uint64_t Log::disk_bytes() const {
  const std::uint64_t begin = parts_->segments.begin();
  const std::uint64_t end = parts_->FlushedSector();
  if (end <= begin) return 0;
  const std::uint64_t labels = parts_->segments.IndexOf(end - 1 - begin) + 1;
  return (end - begin) * kSectorBytes + labels * logs::kLabelBytes;
}

Status Log::DropBelow(std::uint64_t position) {
  TF_CHECK(position <= flushed_position());
  return parts_->segments.DropBelow(logs::SectorOf(position));
}

Horizon Log::horizon() const {
  const std::lock_guard lock(parts_->mutex);
  return parts_->horizon;
}

// A reader that meets a dropped sector then finds the horizon that dropped it.
void Log::SetHorizon(const Horizon& horizon) {
  const std::lock_guard lock(parts_->mutex);
  parts_->horizon = horizon;
  parts_->segments.set_horizon(logs::SectorOf(horizon.position));
}

Status Log::DropBelowHorizon() {
  const std::uint64_t position = horizon().position;
  TF_TRY(DropBelow(position));
  return parts_->segments.PunchBelow(logs::SectorOf(position));
}

}  // namespace tallyfold
