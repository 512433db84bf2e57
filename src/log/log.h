#pragma once

// The one append-only log, under all 22 stores and the vote log. README.md here has
// the bytes.
//
// - A version is one frame. Versions are consecutive, and the first may be any version.
// - A frame starts on a fresh sector, so a torn write never touches an earlier frame, and the log
//   can be cut after any version (C5).
// - A frame holds its own progress marker, whose checksum covers its payload and every earlier
//   one. So the marker cannot be valid before its data is (C1).
// - Every sector has a checksum bound to ledger, store and position, so the smallest read is
//   checked and a scrub parses nothing.
// - A position counts the log's bytes without the sectors' checksums, so byte N of a payload is at
//   the payload's position plus N. Positions do not depend on the segment size.

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <utility>

#include "log/progress.h"
#include "tallyfold/disk.h"
#include "tallyfold/status.h"
#include "tallyfold/types.h"

namespace tallyfold {

inline constexpr std::uint64_t kDefaultSegmentBytes = std::uint64_t{256} << 20;
// A frame's payload starts this far after the frame does.
inline constexpr std::uint64_t kFrameHeaderBytes = 32;

struct LogOptions {
  std::string directory;  // Files in it whose names do not end in ".log" are left alone.
  Hash ledger;
  std::string store;
  // A multiple of kPageBytes. A log that already has segments keeps their size.
  std::uint64_t segment_bytes = kDefaultSegmentBytes;
  std::size_t open_files = 8;
  // How much of the newest released frames stays in memory for reads.
  std::size_t cache_bytes = 0;
  Horizon horizon;
  // If set, the log keeps parity in memory of all that it writes or scrubs. A read then does
  // without a bad sector where it can, and reports it here, from any thread.
  std::function<void(const Status&)> on_rebuilt;
};

// Where a frame lies. The frame after it starts at `progress.end_position`.
struct FrameInfo {
  Progress progress;
  std::uint64_t position = 0;
  std::uint64_t payload_bytes = 0;
  std::uint64_t previous_checksum = 0;

  Version version() const { return progress.version; }
  std::uint64_t payload_position() const { return position + kFrameHeaderBytes; }
  // The progress before this frame, which a log's first frame does not have.
  std::optional<Progress> previous() const {
    if (position == 0) return std::nullopt;
    return Progress{Previous(progress.version), position, previous_checksum};
  }
};

struct Frame {
  FrameInfo info;
  std::string payload;
};

class Log;

struct LogRead {
  const Log* log = nullptr;
  std::uint64_t position = 0;
  std::size_t length = 0;
  std::string bytes;  // Set by the log, as by Log::Read.
  Status status;      // Set by the log.
};

// One thread at a time stages, and one at a time flushes. Examine, FindEnd and Cut run alone. Any
// thread may call the rest at any time. Damaged or missing bytes are kCorrupt, and bytes that were
// dropped are kPruned.
class Log {
 public:
  // Does no I/O. Examine or FindEnd makes the log readable, and Cut makes it writable as well.
  Log(Disk& disk, LogOptions options);
  ~Log();

  const LogOptions& options() const;

  // Recovery.

  enum class Standing : std::uint8_t {
    kAtMarker,
    kAhead,    // Holds bytes beyond the marker's progress.
    kBehind,   // Ends before the marker's progress with no gap, or is missing.
    kDamaged,  // Lacks a segment, or its last frame is unreadable or has another checksum.
    kForeign,  // Belongs to another ledger or another store.
  };
  struct Found {
    Standing standing = Standing::kAtMarker;
    // The marker's progress, or else the last whole frame before the trouble.
    std::optional<Progress> whole;
    std::uint64_t excess_bytes = 0;
  };
  // Writes nothing, and parses nothing beyond `marked`. A log that is at or ahead of the marker,
  // or damaged, can then be read up to the marker, and one that is behind up to `whole`. A log
  // that reaches back to neither `floor` nor its horizon is damaged. A later release's log is
  // kNewerFormat.
  Result<Found> Examine(const std::optional<Progress>& marked,
                        std::optional<Version> floor = std::nullopt);

  // For a log that no overall marker covers. Writes nothing, follows whole frames from `after`, or
  // from the start, and returns the end of the last. After a failed sync such frames may be only
  // in cache, so a caller that relies on them stages their contents again, and records elsewhere
  // that its live frames start there.
  Result<std::optional<Progress>> FindEnd(const std::optional<Progress>& after);
  // The next frame that starts past the one at which FindEnd stopped. Only its header is known to
  // be whole. FindEnd goes on from it if it is given the frame's previous().
  Result<std::optional<FrameInfo>> FramePastEnd();
  // For a log that cannot be recovered. Writes nothing, and makes it readable from its first whole
  // frame, which becomes its horizon, to its last, whose end it returns. Another's log has none.
  Result<std::optional<Progress>> FindWholeFrames();

  // Durably drops everything after `keep`, or everything, staged frames included. It creates the
  // directory if need be, and otherwise needs no free space (C6).
  Status Cut(const std::optional<Progress>& keep);
  // Follows a cut of everything. A log that was opened with a horizon gets it back, and the frame
  // of this version will start there. Does no I/O.
  void StartWith(Version version);

  // Writing.

  // Where the payload of the next staged frame will start.
  std::uint64_t next_payload_position() const;
  // Never blocks or fails. The frame can be read at once. A payload is under 4 GiB.
  FrameInfo Stage(Version version, std::string payload);
  // Writes and syncs every staged frame up to `version`. The first error latches until a Cut (C4).
  Status Flush(Version version);
  // The progress at the end of a version that is staged or flushed, and not below a released one.
  Progress ProgressAt(Version version) const;
  // Lets flushed frames up to `version` leave memory. Until then they stay.
  void Release(Version version);
  // The end of the newest frame, staged or not.
  std::optional<Progress> tip() const;

  // Reading.

  // Checked bytes from inside one payload. A caller that does not know a record's length may ask
  // for too much: the result may then be short, and what lies past the payload's end means nothing.
  Result<std::string> Read(std::uint64_t position, std::size_t length) const;
  // The same in parallel, over any logs of one disk. Returns the first error.
  static Status ReadMany(std::span<LogRead> reads);

  // The frame that holds `position`, which is checked against its chained checksum.
  Result<Frame> ReadFrame(std::uint64_t position) const;
  // The same without reading the payload.
  Result<FrameInfo> FrameAt(std::uint64_t position) const;
  // Searches the log itself, in a few small reads. A version before the first is kPruned, and one
  // after the last is kNotFound.
  Result<FrameInfo> Find(Version version) const;
  Result<Frame> ReadVersion(Version version) const;

  // Upkeep.

  // The first position that has not been dropped. It may lie inside a frame.
  std::uint64_t begin_position() const;
  // The size of its segments, which may not be that of the options.
  std::uint64_t segment_bytes() const;
  // The end of the flushed frames.
  std::uint64_t flushed_position() const;
  // Where it ended when it was last examined or cut.
  std::uint64_t opened_position() const;
  // About how much the segments take, found with no I/O.
  std::uint64_t disk_bytes() const;
  // About how much the frames of a flushed version and those after it take, of those that are kept.
  Result<std::uint64_t> BytesFrom(Version version) const;
  // Durably removes the segments that lie wholly below `position`, which is at or before the start
  // of a flushed frame. Needs no free space, and may be repeated.
  Status DropBelow(std::uint64_t position);

  // Whatever lies below the horizon counts as dropped. Cutting everything clears it.
  Horizon horizon() const;
  void SetHorizon(const Horizon& horizon);  // Does no I/O.
  // As DropBelow, but it also frees the start of the horizon's own segment.
  Status DropBelowHorizon();

  struct Scrubbed {
    std::uint64_t next_position = 0;  // Reaches flushed_position() when a pass is complete.
    std::optional<std::uint64_t> damaged_position;  // The first, if any.
    // The sectors there are whole, but one segment does not continue the one before it.
    bool broken_seam = false;
  };
  // Checks about `length` bytes on the disk, from `position` or from begin_position().
  Result<Scrubbed> Scrub(std::uint64_t position, std::uint64_t length) const;

  // The file and the sector that hold a position.
  Location Locate(std::uint64_t position) const;

  // Checks the labels of the segments from the one that holds `position`. A LogScanner checks all
  // the other bytes.
  Status CheckLabels(std::uint64_t position) const;

  // The whole frames on each side of some damage. The versions between them need rewriting.
  struct Damage {
    std::optional<Progress> before;  // Empty if the damage reaches the log's beginning.
    std::optional<FrameInfo> after;  // Empty if it reaches the end of the flushed frames.
  };
  Result<Damage> Surround(std::uint64_t damaged_position) const;
  // The first and last version of the frames in the patch of damage that an error or Locate has
  // placed there. Nothing if that is no sector of this log, or reads whole now.
  std::optional<std::pair<Version, Version>> LostAt(const Location& location) const;
  // Writes again in place, durably, the frame that follows `before`, or the log's first. The caller
  // has encoded the payload from data that it has proved, and must know to repeat the call after a
  // crash, which may tear the frame. Missing segments are made again. Returns the frame's end,
  // which is the next call's `before`. Fails with kMismatch, having written nothing, if what
  // survives of the frame or of the one after it names another payload.
  Result<Progress> Rewrite(const std::optional<Progress>& before, Version version,
                           std::string_view payload);
  // Where a segment starts whose checksums all hold, and whose frames are not this log's, such as a
  // file copied from a node with another history floor. Gives nothing if no seam is broken.
  Result<std::optional<std::uint64_t>> FindStraySegment() const;
  // Durably drops the frames of the segment that holds `position`, which leaves ordinary damage.
  Status EmptySegment(std::uint64_t position);
  // Durably rewrites every damaged segment label, which a scrub reports at the segment's first
  // position. Rewrite does the same for the segments that it touches.
  Status MendLabels();

  // The positions that the file at a location holds, if it is a segment of this log.
  std::optional<std::pair<std::uint64_t, std::uint64_t>> SegmentAt(const Location& location) const;
  // The first sector from a position on that reads have had to rebuild from parity.
  std::optional<std::uint64_t> NextRebuilt(std::uint64_t position) const;
  // Durably writes back the patch of bad sectors that starts at a position, or its segment's bad
  // label, beside appends and drops. False if parity cannot give them. All the writing happens
  // inside `guard`, because a sync that fails may drop an append's bytes in the same file.
  using WriteGuard = std::function<Status(const std::function<Status()>&)>;
  Result<bool> RestoreFromParity(std::uint64_t position, const WriteGuard& guard);

 private:
  friend class LogScanner;
  struct Parts;
  const std::unique_ptr<Parts> parts_;
};

// Reads frames in order with large reads, and checks the chain between them. For one thread.
class LogScanner {
 public:
  // `position` is the start of a frame: 0, a FrameInfo's position or a Progress's end position.
  LogScanner(const Log& log, std::uint64_t position, std::size_t read_ahead_bytes = 1 << 20);
  ~LogScanner();

  // Gives nothing at the log's tip, or before a frame whose payload is larger than allowed.
  Result<std::optional<Frame>> Next(std::uint64_t most_payload_bytes = UINT64_MAX);

 private:
  struct Cursor;
  const std::unique_ptr<Cursor> cursor_;
};

}  // namespace tallyfold
