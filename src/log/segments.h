#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <memory>
#include <mutex>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "log/format.h"
#include "log/parity.h"

namespace tallyfold::logs {

// A log's files, seen as one run of sectors. Segments are all one size, and each is named for the
// sectors that it covers, so a listing shows any that is missing. Load and Cut run alone, and any
// thread may call the rest.
class Segments {
 public:
  Segments(Disk& disk, const LogOptions& options, const Format& format);

  Disk& disk() const { return disk_; }
  const Format& format() const { return format_; }
  // The sectors of the log in one sector of the device.
  std::uint64_t unit_sectors() const { return unit_sectors_; }
  std::uint64_t IndexOf(std::uint64_t sector) const { return sector / segment_sectors_; }
  std::uint64_t StartOf(std::uint64_t index) const { return index * segment_sectors_; }
  std::uint64_t OffsetOf(std::uint64_t sector) const {
    return kLabelBytes + sector % segment_sectors_ * kSectorBytes;
  }
  std::string PathOf(std::uint64_t index) const;

  // The first sector that has not been dropped.
  std::uint64_t begin() const { return std::max<std::uint64_t>(begin_, horizon_); }
  void set_begin(std::uint64_t sector) { begin_ = sector; }
  // The sectors below this one count as dropped, whatever files are left.
  void set_horizon(std::uint64_t sector) { horizon_ = sector; }
  Location Locate(std::uint64_t sector) const;
  std::optional<std::uint64_t> SectorAt(const Location& location) const;  // The reverse.
  // Why a sector failed its checks: kPruned or kCorrupt.
  Status Unreadable(std::uint64_t sector) const;

  // Null unless the options ask for it.
  Parity* parity() { return options_.on_rebuilt ? &parity_ : nullptr; }
  // Checks a sector that has been read. If parity can stand in for a bad one, it changes `bytes`.
  std::optional<Sector> DecodeOrRebuild(std::uint64_t sector, char* bytes);

  // Lists the directory, and returns the indexes of the segments from the horizon's on, in order.
  Result<std::vector<std::uint64_t>> Load();
  // Drops every sector from `end` on.
  Status Cut(std::uint64_t end);
  Status DropBelow(std::uint64_t sector);
  // Frees what precedes the sector in its own segment, but for the label.
  Status PunchBelow(std::uint64_t sector);

  Result<std::shared_ptr<File>> OpenForReading(std::uint64_t index);
  // Makes the next reads look the files up by name again.
  void CloseAll();
  // Whole units. What is missing reads as zeros, which fail every check.
  Status Read(std::uint64_t first, std::span<char> buffer);
  Result<std::string> ReadLabel(std::uint64_t index);

 private:
  Disk& disk_;
  const LogOptions& options_;
  const Format& format_;
  std::uint64_t segment_sectors_;
  std::uint64_t unit_sectors_ = 1;
  std::atomic<std::uint64_t> begin_ = 0;
  std::atomic<std::uint64_t> horizon_ = 0;
  Parity parity_{*this};

  std::mutex mutex_;
  // Guarded by mutex_. The most recently used is last.
  std::vector<std::pair<std::uint64_t, std::shared_ptr<File>>> open_;
};

// Writes sectors, making segments as it needs them. For one thread at a time.
class SegmentWriter {
 public:
  // Only a repair may make a segment again from its middle. For an append that would hide a hole.
  // An overwrite makes none, so it may run beside a drop.
  enum class Purpose : std::uint8_t { kAppend, kRepair, kOverwrite };
  SegmentWriter(Segments& segments, Purpose purpose) : segments_(segments), purpose_(purpose) {}

  // `bytes` are whole sectors in an aligned buffer.
  Status Write(std::uint64_t first, std::span<const char> bytes);
  Status WriteLabel(std::uint64_t index);
  // Makes everything written durable, with the names of new segments. After an error the writer
  // must not be used again.
  Status Sync();

 private:
  Result<std::unique_ptr<File>> Open(std::uint64_t index, OpenMode mode) const;
  Status MoveTo(std::uint64_t index, OpenMode mode);
  Status WriteAt(std::uint64_t offset, std::span<const char> bytes);
  Status SyncFile();

  Segments& segments_;
  const Purpose purpose_;
  std::unique_ptr<File> file_;
  std::uint64_t index_ = 0;
  std::vector<std::pair<std::uint64_t, std::size_t>> unsynced_;  // Offsets and lengths in file_.
  bool unsynced_name_ = false;
};

}  // namespace tallyfold::logs
