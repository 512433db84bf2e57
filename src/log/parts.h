#pragma once

// What the log's source files share.

#include <cstddef>
#include <deque>
#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "base/aligned_buffer.h"
#include "log/frame_reader.h"
#include "log/log.h"
#include "log/segments.h"

namespace tallyfold {

struct Log::Parts {
  Parts(Disk& disk, LogOptions given)
      : options(std::move(given)),
        format(options.ledger, options.store),
        segments(disk, options, format) {}

  // Forgets what is in memory, and makes the log end at `end`. It is not writable.
  void Reset(const std::optional<Progress>& end);
  std::optional<Progress> Flushed();
  std::uint64_t FlushedSector() { return logs::EndSector(Flushed()); }
  // The frame that holds `position`, if that is in memory. If not, then it is flushed or nowhere.
  std::shared_ptr<const Frame> InMemory(std::uint64_t position);
  // Needs the mutex.
  const std::shared_ptr<const Frame>* InMemoryLocked(Version version) const;

  const LogOptions options;
  const logs::Format format;
  logs::Segments segments;

  // For the flushing thread.
  std::optional<logs::SegmentWriter> writer;
  AlignedBuffer write_buffer;
  Status first_error;

  std::mutex mutex;  // Guards all below.
  bool writable = false;
  Horizon horizon;
  std::optional<Progress> tip;
  std::optional<Progress> flushed;
  std::uint64_t opened_position = 0;
  // The newest frames, in order. The first `released_frames` are only a cache.
  std::deque<std::shared_ptr<const Frame>> frames;
  std::optional<Progress> before_frames;
  std::size_t released_frames = 0;
  std::size_t released_bytes = 0;
  // A few frames that searches have met, which narrow later searches.
  std::vector<FrameInfo> landmarks;
  std::size_t landmarks_added = 0;
};

}  // namespace tallyfold
