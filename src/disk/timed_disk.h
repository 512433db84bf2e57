#pragma once

// Times every call to a disk, so that an operator can tell which volume is slow, and whether a call
// hangs. A background call's time includes its wait for its turn.

#include <array>
#include <cstdint>
#include <deque>
#include <list>
#include <mutex>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "disk/forwarding_disk.h"

namespace tallyfold {

// A batch of reads is one call.
enum class DiskCall : std::uint8_t { kRead, kWrite, kSync, kOther };
inline constexpr auto kDiskCallNames =
    std::to_array<std::string_view>({"read", "write", "sync", "other"});

struct VolumeTimes {
  struct Total {
    std::uint64_t calls = 0;
    Duration time{};
  };
  struct Oldest {
    DiskCall call = DiskCall::kOther;
    std::string path;
    Duration age{};
  };
  struct OfWork {
    std::array<Total, kDiskCallNames.size()> ended;  // Indexed by DiskCall.
    std::optional<Oldest> oldest;                    // Of the calls that are under way.
  };

  std::string folder;
  OfWork foreground;  // Commits, recovery and clients' reads.
  OfWork background;
  Duration recent_sync{};                   // A moving mean of about the last 16 in the foreground.
  std::optional<std::uint64_t> free_bytes;  // As of the last time that anyone asked.

  // Says what is slow or hangs, and is otherwise empty.
  std::string Trouble() const;
};

// Any thread may call it. It must outlive the files that it opens.
class TimedDisk final : public ForwardingDisk {
 public:
  // A path counts for the deepest of the folders that it is in, or else for the first.
  TimedDisk(Disk& below, Runtime& runtime, const std::vector<std::string>& folders);

  std::vector<VolumeTimes> Times() const;

  Result<std::unique_ptr<File>> Open(const std::string& path, OpenMode mode) override;
  Result<PathFacts> Stat(const std::string& path) override;
  Status Remove(const std::string& path) override;
  Status Rename(const std::string& from, const std::string& to) override;
  Status CreateDirectory(const std::string& path) override;
  Status SyncDirectory(const std::string& path) override;
  Result<std::vector<std::string>> List(const std::string& path) override;
  Result<std::uint64_t> FreeBytes(const std::string& path) override;
  Status ReadMany(std::span<ReadRequest> requests) override;

 private:
  class TimedFile;
  struct Running {
    DiskCall call;
    bool is_background;
    const std::string* path;
    Time began;
  };
  struct Volume {
    mutable std::mutex mutex;  // Guards the rest, but for the folder's name.
    VolumeTimes times;
    std::list<Running> running;  // Oldest first.
  };

  Volume& VolumeOf(std::string_view path);
  template <typename Action>
  auto Timing(Volume& volume, DiskCall call, const std::string& path, const Action& action);

  Runtime& runtime_;
  std::deque<Volume> volumes_;
};

}  // namespace tallyfold
