#include "disk/timed_disk.h"

#include <algorithm>
#include <chrono>
#include <utility>

#include "base/check.h"
#include "base/io_purpose.h"
#include "base/seconds.h"
#include "disk/forwarding_file.h"

namespace tallyfold {
namespace {

using namespace std::chrono_literals;

// A commit waits for four syncs in turn, and should take under 100 ms.
constexpr Duration kSlowSync = 25ms;
constexpr int kRecentSyncs = 16;
constexpr Duration kLongCall = 1s;
constexpr Duration kLongBackgroundCall = 5s;

}  // namespace

std::string VolumeTimes::Trouble() const {
  for (const auto& [work, limit] :
       {std::pair(&foreground, kLongCall), {&background, kLongBackgroundCall}}) {
    if (!work->oldest || work->oldest->age < limit) continue;
    const auto& [call, path, age] = *work->oldest;
    return fmt::format(
        "a {} of {} has not ended after {:.0f} s",
        call == DiskCall::kOther ? "use" : kDiskCallNames[static_cast<std::size_t>(call)], path,
        ToSeconds(age));
  }
  if (recent_sync < kSlowSync) return {};
  return fmt::format("its last syncs in {} took {:.0f} ms each", folder,
                     1000 * ToSeconds(recent_sync));
}

template <typename Action>
auto TimedDisk::Timing(Volume& volume, DiskCall call, const std::string& path,
                       const Action& action) {
  std::list<Running> own{{call, IsBackground(CurrentIoPurpose()), &path, runtime_.Now()}};
  const auto running = own.begin();
  {
    const std::lock_guard lock(volume.mutex);
    volume.running.splice(volume.running.end(), own);
  }
  auto result = action();
  const Duration taken = runtime_.Now() - running->began;
  const std::lock_guard lock(volume.mutex);
  own.splice(own.end(), volume.running, running);
  VolumeTimes& times = volume.times;
  auto& ended = (running->is_background ? times.background : times.foreground).ended;
  VolumeTimes::Total& total = ended[static_cast<std::size_t>(call)];
  ++total.calls;
  total.time += taken;
  if (call == DiskCall::kSync && !running->is_background) {
    times.recent_sync += (taken - times.recent_sync) / kRecentSyncs;
  }
  return result;
}

class TimedDisk::TimedFile final : public ForwardingFile {
 public:
  TimedFile(std::unique_ptr<File> below, TimedDisk& disk, Volume& volume)
      : ForwardingFile(std::move(below)), disk_(disk), volume_(volume) {}

  Volume& volume() const { return volume_; }

  Result<std::size_t> Read(std::uint64_t offset, std::span<char> buffer) override {
    return disk_.Timing(volume_, DiskCall::kRead, path(),
                        [&] { return below().Read(offset, buffer); });
  }
  Status Write(std::uint64_t offset, std::span<const char> bytes) override {
    return disk_.Timing(volume_, DiskCall::kWrite, path(),
                        [&] { return below().Write(offset, bytes); });
  }
  Status Sync() override {
    return disk_.Timing(volume_, DiskCall::kSync, path(), [&] { return below().Sync(); });
  }
  Status Truncate(std::uint64_t size_bytes) override {
    return disk_.Timing(volume_, DiskCall::kOther, path(),
                        [&] { return below().Truncate(size_bytes); });
  }
  Status Allocate(std::uint64_t size_bytes) override {
    return disk_.Timing(volume_, DiskCall::kOther, path(),
                        [&] { return below().Allocate(size_bytes); });
  }
  Status Punch(std::uint64_t offset, std::uint64_t length) override {
    return disk_.Timing(volume_, DiskCall::kOther, path(),
                        [&] { return below().Punch(offset, length); });
  }

 private:
  TimedDisk& disk_;
  Volume& volume_;
};

TimedDisk::TimedDisk(Disk& below, Runtime& runtime, const std::vector<std::string>& folders)
    : ForwardingDisk(below), runtime_(runtime) {
  TF_CHECK(!folders.empty());
  for (const std::string& folder : folders) {
    const auto is_it = [&](const Volume& volume) { return volume.times.folder == folder; };
    if (std::ranges::none_of(volumes_, is_it)) volumes_.emplace_back().times.folder = folder;
  }
}

TimedDisk::Volume& TimedDisk::VolumeOf(std::string_view path) {
  Volume* deepest = &volumes_.front();
  std::size_t depth = 0;
  for (Volume& volume : volumes_) {
    const std::string& folder = volume.times.folder;
    const bool is_in = path.starts_with(folder) && (path == folder || path[folder.size()] == '/');
    if (!is_in || folder.size() <= depth) continue;
    deepest = &volume;
    depth = folder.size();
  }
  return *deepest;
}

std::vector<VolumeTimes> TimedDisk::Times() const {
  std::vector<VolumeTimes> all;
  for (const Volume& volume : volumes_) {
    const std::lock_guard lock(volume.mutex);
    VolumeTimes& times = all.emplace_back(volume.times);
    for (const Running& running : volume.running) {
      auto& oldest = (running.is_background ? times.background : times.foreground).oldest;
      if (!oldest) oldest = {running.call, *running.path, runtime_.Now() - running.began};
    }
  }
  return all;
}

Result<std::unique_ptr<File>> TimedDisk::Open(const std::string& path, OpenMode mode) {
  Volume& volume = VolumeOf(path);
  TF_ASSIGN(std::unique_ptr<File> file,
            Timing(volume, DiskCall::kOther, path, [&] { return below().Open(path, mode); }));
  return std::unique_ptr<File>(std::make_unique<TimedFile>(std::move(file), *this, volume));
}

Result<PathFacts> TimedDisk::Stat(const std::string& path) {
  return Timing(VolumeOf(path), DiskCall::kOther, path, [&] { return below().Stat(path); });
}

Status TimedDisk::Remove(const std::string& path) {
  return Timing(VolumeOf(path), DiskCall::kOther, path, [&] { return below().Remove(path); });
}

Status TimedDisk::Rename(const std::string& from, const std::string& to) {
  return Timing(VolumeOf(to), DiskCall::kOther, to, [&] { return below().Rename(from, to); });
}

Status TimedDisk::CreateDirectory(const std::string& path) {
  return Timing(VolumeOf(path), DiskCall::kOther, path,
                [&] { return below().CreateDirectory(path); });
}

Status TimedDisk::SyncDirectory(const std::string& path) {
  return Timing(VolumeOf(path), DiskCall::kSync, path, [&] { return below().SyncDirectory(path); });
}

Result<std::vector<std::string>> TimedDisk::List(const std::string& path) {
  return Timing(VolumeOf(path), DiskCall::kOther, path, [&] { return below().List(path); });
}

Result<std::uint64_t> TimedDisk::FreeBytes(const std::string& path) {
  Volume& volume = VolumeOf(path);
  TF_ASSIGN(const std::uint64_t free_bytes,
            Timing(volume, DiskCall::kOther, path, [&] { return below().FreeBytes(path); }));
  const std::lock_guard lock(volume.mutex);
  volume.times.free_bytes = free_bytes;
  return free_bytes;
}

// The batch counts for the volume of its first file.
Status TimedDisk::ReadMany(std::span<ReadRequest> requests) {
  if (requests.empty()) return {};
  std::vector<File*> files;
  files.reserve(requests.size());
  for (ReadRequest& request : requests) {
    files.push_back(std::exchange(request.file, &static_cast<TimedFile*>(request.file)->below()));
  }
  const auto& first = static_cast<const TimedFile&>(*files.front());
  Status status = Timing(first.volume(), DiskCall::kRead, first.path(),
                         [&] { return below().ReadMany(requests); });
  for (std::size_t index = 0; index < files.size(); ++index) requests[index].file = files[index];
  return status;
}

}  // namespace tallyfold
