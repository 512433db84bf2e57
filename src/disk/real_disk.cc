#include "disk/real_disk.h"

#include <fcntl.h>
#include <linux/btrfs.h>
#include <linux/fiemap.h>
#include <linux/fs.h>
#include <linux/magic.h>
#include <sys/file.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <sys/statvfs.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cerrno>
#include <cstdio>
#include <filesystem>
#include <list>
#include <map>
#include <set>
#include <system_error>

#include "base/aligned_buffer.h"
#include "base/check.h"
#include "base/io_purpose.h"
#include "disk/batch_reader.h"
#include "disk/drive.h"
#include "disk/files.h"
#include "disk/freeing.h"
#include "disk/io_counters.h"
#include "disk/io_scheduler.h"
#include "disk/mount_id.h"
#include "tallyfold/disk.h"

namespace tallyfold {
namespace {

using Access = IoScheduler::Access;

constexpr blkcnt_t kLeastPacedRemovalBytes = 512 << 10;

// It takes the flag for direct I/O, yet caches whatever is less than one of its records.
constexpr std::int64_t kZfsMagic = 0x2fc12fc1;
constexpr std::uint64_t kZerosPerWrite = 1 << 20;
constexpr std::uint32_t kExtentsPerQuery = 64;

Status SystemError(std::string_view action, std::string_view path, int number = errno) {
  Code code = Code::kIo;
  if (number == ENOENT) code = Code::kNotFound;
  if (number == ENOSPC || number == EDQUOT || number == EFBIG) code = Code::kDiskFull;
  if (number == ENOTDIR || number == EISDIR) code = Code::kInvalid;
  if (number == EACCES || number == EPERM) code = Code::kDenied;
  if (number == EBUSY) code = Code::kLocked;
  if (number == EMFILE || number == ENFILE || number == ENOMEM || number == ENOBUFS ||
      number == ENOLCK || number == EAGAIN) {
    code = Code::kOverloaded;
  }
  return Error(code, "cannot {} {}: {}", action, path, std::generic_category().message(number))
      .At({.file = std::string(path)});
}

// Returns false, with errno set, on failure.
bool Examine(int directory, const char* path, int flags, struct statx& facts) {
  return statx(directory, path, flags, STATX_TYPE | STATX_INO | STATX_BTIME, &facts) == 0;
}

FileId IdOf(const struct statx& facts) {
  FileId id{.device = makedev(facts.stx_dev_major, facts.stx_dev_minor), .inode = facts.stx_ino};
  if ((facts.stx_mask & STATX_BTIME) != 0 && !S_ISDIR(facts.stx_mode)) {
    id.birth_ns = static_cast<std::uint64_t>(facts.stx_btime.tv_sec) * 1'000'000'000 +
                  facts.stx_btime.tv_nsec;
  }
  return id;
}

Result<bool> IsMountPoint(const std::string& path, const struct statx& facts) {
  if ((facts.stx_attributes_mask & STATX_ATTR_MOUNT_ROOT) != 0 || !S_ISDIR(facts.stx_mode)) {
    return (facts.stx_attributes & STATX_ATTR_MOUNT_ROOT) != 0;
  }
  std::error_code failed;
  const std::filesystem::path real = std::filesystem::canonical(path, failed);
  if (failed) return SystemError("examine", path, failed.value());
  const std::optional<std::uint64_t> own = MountIdOf(real);
  const std::optional<std::uint64_t> outer = own ? MountIdOf(real.parent_path()) : std::nullopt;
  if (outer) return own != outer;
  if (errno != ENOSYS) return SystemError("examine", path);
  return Error(Code::kDenied,
               "cannot tell whether {} is a mount point: a kernel before Linux 5.8 needs /proc",
               path);
}

// Zero if it cannot be told.
std::int64_t TypeOfFileSystem(const std::string& path) {
  struct statfs system{};
  return statfs(path.c_str(), &system) == 0 ? system.f_type : 0;
}

// A file system that cannot map extents shares none that it could show.
std::uint64_t SharedBytes(int descriptor) {
  const AlignedBuffer buffer(kPageBytes);
  static_assert(sizeof(fiemap) + kExtentsPerQuery * sizeof(fiemap_extent) <= kPageBytes);
  auto& map = *reinterpret_cast<fiemap*>(buffer.data());
  std::uint64_t shared_bytes = 0;
  for (std::uint64_t start = 0;;) {
    std::ranges::fill(buffer.span(), 0);
    map.fm_start = start;
    map.fm_length = FIEMAP_MAX_OFFSET - start;
    map.fm_extent_count = kExtentsPerQuery;
    if (ioctl(descriptor, FS_IOC_FIEMAP, &map) != 0) return shared_bytes;
    for (const fiemap_extent& extent : std::span(&map.fm_extents[0], map.fm_mapped_extents)) {
      if ((extent.fe_flags & FIEMAP_EXTENT_SHARED) != 0) shared_bytes += extent.fe_length;
      start = extent.fe_logical + extent.fe_length;
    }
    if (map.fm_mapped_extents < kExtentsPerQuery) return shared_bytes;
  }
}

class Descriptor {
 public:
  explicit Descriptor(int number) : number_(number) {}
  Descriptor(Descriptor&& other) noexcept : number_(std::exchange(other.number_, -1)) {}
  ~Descriptor() {
    if (number_ >= 0) close(number_);
  }

  int number() const { return number_; }

 private:
  int number_;
};

// A file that took the number of a closed standard stream would get what the program prints, and
// be closed when the program reopens the stream.
int AboveStandardStreams(int number) {
  if (number < 0 || number > STDERR_FILENO) return number;
  const Descriptor low(number);
  return fcntl(number, F_DUPFD_CLOEXEC, STDERR_FILENO + 1);
}

Result<Descriptor> OpenDirectory(const std::string& path) {
  const int number = AboveStandardStreams(open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (number < 0) return SystemError("open", path);
  return Descriptor(number);
}

// Empty unless the directory is on btrfs.
Result<std::optional<std::uint64_t>> FileSystemOfSubvolume(const std::string& path) {
  if (TypeOfFileSystem(path) != BTRFS_SUPER_MAGIC) return std::nullopt;
  const Result<Descriptor> directory = OpenDirectory(path);
  if (directory.status().code() == Code::kDenied) return std::nullopt;  // Nothing is kept there.
  TF_TRY(directory.status());
  btrfs_ioctl_fs_info_args facts{};
  if (ioctl(directory->number(), BTRFS_IOC_FS_INFO, &facts) != 0) {
    return SystemError("examine", path);
  }
  const auto [low, high] = std::bit_cast<std::array<std::uint64_t, 2>>(facts.fsid);
  return low ^ high;
}

Result<PathFacts> FactsOf(PathFacts::Kind kind, const std::string& path,
                          const struct statx& facts) {
  PathFacts found{kind, IdOf(facts)};
  TF_ASSIGN(found.is_mount_point, IsMountPoint(path, facts));
  // A subvolume's device is made up, and all of those have this major number.
  if (S_ISDIR(facts.stx_mode) && facts.stx_dev_major == 0) {
    TF_ASSIGN(found.file_system, FileSystemOfSubvolume(path));
  }
  return found;
}

// Whether the kernel says that it has no direct I/O for this file. It may take the flag all the
// same, as it does on ext4 with data=journal. Only Linux 6.1 and later say.
bool IsKnownToBeBuffered([[maybe_unused]] int descriptor) {
#ifdef STATX_DIOALIGN
  struct statx facts{};
  return statx(descriptor, "", AT_EMPTY_PATH, STATX_DIOALIGN, &facts) == 0 &&
         (facts.stx_mask & STATX_DIOALIGN) != 0 && facts.stx_dio_offset_align == 0;
#else
  return false;
#endif
}

// What is known of one device number.
struct Device {
  std::int64_t type = 0;  // Of its file system.
  DriveSectors sectors;
  IoScheduler scheduler;
};

class RealFile final : public File {
 public:
  RealFile(Descriptor descriptor, std::string path, FileId id, Device& device, IoCounters& counters)
      : descriptor_(std::move(descriptor)),
        path_(std::move(path)),
        id_(id),
        sector_bytes_(device.sectors.write_unit_bytes),
        scheduler_(device.scheduler),
        counters_(counters) {}

  int descriptor() const { return descriptor_.number(); }
  IoScheduler& scheduler() const { return scheduler_; }
  const std::string& path() const override { return path_; }
  FileId id() const override { return id_; }
  std::size_t sector_bytes() const override { return sector_bytes_; }

  Result<std::size_t> Read(std::uint64_t offset, std::span<char> buffer) override {
    std::size_t done = 0;
    // Part of a sector means the end of the file.
    while (done < buffer.size() && done % sector_bytes_ == 0) {
      const IoScheduler::Turn turn(scheduler_, Access::kRead, buffer.size() - done);
      const ssize_t moved = pread(descriptor(), &buffer[done], turn.bytes(), offset + done);
      if (moved < 0 && errno == EINTR) continue;
      if (moved < 0) return SystemError("read", path_);
      if (moved == 0) break;
      done += moved;
    }
    counters_.CountReads(1, done);
    return done;
  }

  Status Write(std::uint64_t offset, std::span<const char> bytes) override {
    counters_.CountWrite(bytes.size());
    for (std::size_t done = 0; done < bytes.size();) {
      const IoScheduler::Turn turn(scheduler_, Access::kWrite, bytes.size() - done);
      const ssize_t moved = pwrite(descriptor(), &bytes[done], turn.bytes(), offset + done);
      if (moved < 0 && errno == EINTR) continue;
      if (moved <= 0) return SystemError("write", path_, moved < 0 ? errno : ENOSPC);
      done += moved;
    }
    return {};
  }

  Status Sync() override {
    counters_.CountSync();
    return fdatasync(descriptor()) == 0 ? Status() : SystemError("sync", path_);
  }

  Status Truncate(std::uint64_t size_bytes) override {
    return ftruncate(descriptor(), size_bytes) == 0 ? Status() : SystemError("truncate", path_);
  }

  Result<std::uint64_t> Size() override {
    struct stat facts{};
    if (fstat(descriptor(), &facts) != 0) return SystemError("measure", path_);
    return static_cast<std::uint64_t>(facts.st_size);
  }

  // Space that was never written is not compressed, and XFS does not share it with a copy.
  Status Allocate(std::uint64_t size_bytes) override {
    if (fallocate(descriptor(), 0, 0, static_cast<off_t>(size_bytes)) == 0) return {};
    if (errno != EOPNOTSUPP) return SystemError("allocate", path_);
    const std::uint64_t padded_bytes = RoundUp(size_bytes, sector_bytes_);
    const AlignedBuffer zeros(std::min(padded_bytes, kZerosPerWrite));
    std::ranges::fill(zeros.span(), 0);
    for (std::uint64_t offset = 0; offset < padded_bytes; offset += zeros.size()) {
      TF_TRY(Write(offset, zeros.span().first(std::min(zeros.size(), padded_bytes - offset))));
    }
    return Truncate(size_bytes);
  }

  Status Punch(std::uint64_t offset, std::uint64_t length) override {
    const int outcome = PunchInSteps(scheduler_, descriptor(), offset, length);
    return outcome == 0 || errno == EOPNOTSUPP ? Status() : SystemError("free part of", path_);
  }

  Result<std::uint64_t> OwnedBytes() override {
    struct stat facts{};
    if (fstat(descriptor(), &facts) != 0) return SystemError("measure", path_);
    const auto stored_bytes = static_cast<std::uint64_t>(facts.st_blocks) * S_BLKSIZE;
    return stored_bytes - std::min(stored_bytes, SharedBytes(descriptor()));
  }

 private:
  const Descriptor descriptor_;
  const std::string path_;
  const FileId id_;
  const std::size_t sector_bytes_;
  IoScheduler& scheduler_;
  IoCounters& counters_;
};

struct RealLock final : DirectoryLock {
  explicit RealLock(std::shared_ptr<const Descriptor> locked) : descriptor(std::move(locked)) {}
  // A change that is under way may keep the descriptor open for a moment longer.
  ~RealLock() override { flock(descriptor->number(), LOCK_UN); }
  const std::shared_ptr<const Descriptor> descriptor;
};

// A path as the calls that end in "at" take it.
struct Place {
  std::shared_ptr<const Descriptor> base;  // Null for the working directory.
  std::string path;

  int directory() const { return base ? base->number() : AT_FDCWD; }
};

// A node runs as its own user, and could not use what root's commands had left for it. Where root
// may not give a file away, it stays root's.
void GiveToOwnerOfParent(const Place& made) {
  struct stat parent{};
  if (geteuid() != 0 || fstatat(made.directory(), ParentOf(made.path).c_str(), &parent, 0) != 0 ||
      parent.st_uid == 0) {
    return;
  }
  std::ignore = fchownat(made.directory(), made.path.c_str(), parent.st_uid, parent.st_gid,
                         AT_SYMLINK_NOFOLLOW);
}

// Returns -1, with errno set, on failure.
int OpenFile(const Place& place, OpenMode mode) {
  const auto open_with = [&](int flags) {
    return openat(place.directory(), place.path.c_str(), O_CLOEXEC | flags, 0644);
  };
  if (mode != OpenMode::kCreate) return open_with(mode == OpenMode::kRead ? O_RDONLY : O_RDWR);
  const int made = open_with(O_RDWR | O_CREAT | O_EXCL);
  if (made < 0) return errno == EEXIST ? open_with(O_RDWR | O_CREAT) : made;
  GiveToOwnerOfParent(place);
  return made;
}

class RealDisk final : public Disk {
 public:
  explicit RealDisk(LogSink sink) : sink_(std::move(sink)) {}

  Result<std::unique_ptr<File>> Open(const std::string& path, OpenMode mode) override {
    const Place place = mode == OpenMode::kRead ? Place{.path = path} : PlaceOfChange(path);
    Descriptor descriptor(AboveStandardStreams(OpenFile(place, mode)));
    struct statx facts{};
    if (descriptor.number() < 0 || !Examine(descriptor.number(), "", AT_EMPTY_PATH, facts)) {
      return SystemError("open", path);
    }
    if (S_ISDIR(facts.stx_mode)) return SystemError("open", path, EISDIR);
    const FileId id = IdOf(facts);
    Device& device = DeviceAt(path, id.device);
    TF_TRY(CheckUsable(path, device));
    TF_TRY(AskForDirectIo(descriptor.number(), path, id.device, device));
    return std::make_unique<RealFile>(std::move(descriptor), path, id, device, counters_);
  }

  Result<PathFacts> Stat(const std::string& path) override {
    using Kind = PathFacts::Kind;
    struct statx facts{};
    if (!Examine(AT_FDCWD, path.c_str(), AT_SYMLINK_NOFOLLOW, facts)) {
      return SystemError("examine", path);
    }
    if (!S_ISLNK(facts.stx_mode)) {
      return FactsOf(S_ISDIR(facts.stx_mode) ? Kind::kDirectory : Kind::kFile, path, facts);
    }
    if (Examine(AT_FDCWD, path.c_str(), 0, facts)) return FactsOf(Kind::kLink, path, facts);
    if (errno == ENOMEM || errno == EIO) return SystemError("examine", path);
    return PathFacts{Kind::kLink};
  }

  Status Remove(const std::string& path) override {
    const Place place = PlaceOfChange(path);
    const auto remove = [&](int flags) {
      return unlinkat(place.directory(), place.path.c_str(), flags) == 0;
    };
    // While the file is open, taking its name frees nothing.
    IoScheduler* const pacer = PacerOfRemoval(place, path);
    const Descriptor held(pacer == nullptr ? -1
                                           : AboveStandardStreams(openat(
                                                 place.directory(), place.path.c_str(),
                                                 O_WRONLY | O_CLOEXEC | O_NOFOLLOW | O_NONBLOCK)));
    if (!remove(0) && !(errno == EISDIR && remove(AT_REMOVEDIR)))
      return SystemError("remove", path);
    if (held.number() >= 0) EmptyInSteps(*pacer, held.number());
    return {};
  }

  Status Rename(const std::string& from, const std::string& to) override {
    const Place source = PlaceOfChange(from);
    const Place target = PlaceOfChange(to);
    const int outcome =
        renameat(source.directory(), source.path.c_str(), target.directory(), target.path.c_str());
    return outcome == 0 ? Status() : SystemError("rename", from);
  }

  Status CreateDirectory(const std::string& path) override {
    const Place place = PlaceOfChange(path);
    if (mkdirat(place.directory(), place.path.c_str(), 0755) != 0) {
      return errno == EEXIST ? OpenDirectory(path).status() : SystemError("create", path);
    }
    GiveToOwnerOfParent(place);
    return {};
  }

  Status SyncDirectory(const std::string& path) override {
    TF_ASSIGN(const Descriptor directory, OpenDirectory(path));
    counters_.CountSync();
    return fsync(directory.number()) == 0 ? Status() : SystemError("sync", path);
  }

  Result<std::vector<std::string>> List(const std::string& path) override {
    std::vector<std::string> names;
    std::error_code error;
    std::filesystem::directory_iterator entry(path, error);
    for (; !error && entry != std::filesystem::directory_iterator(); entry.increment(error)) {
      names.push_back(entry->path().filename());
    }
    if (error) return SystemError("list", path, error.value());
    std::ranges::sort(names);
    return names;
  }

  Result<std::unique_ptr<DirectoryLock>> Lock(const std::string& path) override {
    TF_ASSIGN(Descriptor directory, OpenDirectory(path));
    // A directory that cannot be used is refused before anything is made in it.
    if (struct stat facts{}; fstat(directory.number(), &facts) == 0) {
      TF_TRY(CheckUsable(path, DeviceAt(path, facts.st_dev)));
    }
    if (flock(directory.number(), LOCK_EX | LOCK_NB) == 0) {
      auto locked = std::make_shared<const Descriptor>(std::move(directory));
      const std::lock_guard lock(mutex_);
      std::erase_if(locked_, [](const auto& entry) { return entry.second.expired(); });
      locked_[path] = locked;
      return std::make_unique<RealLock>(std::move(locked));
    }
    if (errno == EWOULDBLOCK) return Error(Code::kLocked, "{} is in use by another process", path);
    return SystemError("lock", path);
  }

  Result<std::uint64_t> FreeBytes(const std::string& path) override {
    struct statvfs facts{};
    if (statvfs(path.c_str(), &facts) != 0) return SystemError("measure", path);
    // A file system with no limit, such as ramfs, reports no sizes at all.
    constexpr std::uint64_t kUnlimitedBytes = std::uint64_t{1} << 60;
    if (facts.f_blocks == 0) return kUnlimitedBytes;
    // Blocks are counted in f_frsize. f_bsize is only the size of I/O that the file system prefers.
    return std::uint64_t{facts.f_bavail} * facts.f_frsize;
  }

  std::size_t SectorBytes(const std::string& path) override {
    struct stat facts{};
    if (stat(path.c_str(), &facts) == 0)
      return DeviceAt(path, facts.st_dev).sectors.write_unit_bytes;
    const std::string parent = ParentOf(path);
    return parent == path ? kPageBytes : SectorBytes(parent);
  }

  Status ReadMany(std::span<ReadRequest> requests) override {
    std::vector<QueuedRead> transfers;
    transfers.reserve(requests.size());
    for (const ReadRequest& request : requests) {
      const auto& file = static_cast<const RealFile&>(*request.file);
      transfers.push_back({file.descriptor(), request.offset, request.buffer.data(),
                           request.buffer.size(), file.id().device});
    }
    ReadInTurns(requests, transfers);

    Status first;
    std::uint64_t whole_reads = 0;
    std::uint64_t whole_bytes = 0;
    for (std::size_t i = 0; i < requests.size(); ++i) {
      ReadRequest& request = requests[i];
      if (std::cmp_equal(transfers[i].outcome, request.buffer.size())) {
        ++whole_reads;
        whole_bytes += request.buffer.size();
        request.status = {};
      } else {
        request.status = ReadExactly(*request.file, request.offset, request.buffer);
        if (first.ok()) first = request.status;
      }
    }
    counters_.CountReads(whole_reads, whole_bytes);
    return first;
  }

  Counters counters() const override { return counters_.Get(); }
  const IoCounters& io_counters() const { return counters_; }

 private:
  static IoScheduler& SchedulerOf(const ReadRequest& request) {
    return static_cast<const RealFile&>(*request.file).scheduler();
  }

  // Null unless the calling thread's removal of this file must give way to commits.
  IoScheduler* PacerOfRemoval(const Place& place, const std::string& path) {
    struct stat facts{};
    if (!IsBackground(CurrentIoPurpose()) ||
        fstatat(place.directory(), place.path.c_str(), &facts, AT_SYMLINK_NOFOLLOW) != 0 ||
        !S_ISREG(facts.st_mode) || facts.st_blocks * S_BLKSIZE < kLeastPacedRemovalBytes) {
      return nullptr;
    }
    IoScheduler& scheduler = DeviceAt(path, facts.st_dev).scheduler;
    return scheduler.PieceBytes() ? &scheduler : nullptr;
  }

  // Paced reads go a few at a time, so they never join the queue of a device's reading thread.
  void ReadInTurns(std::span<const ReadRequest> requests, std::span<QueuedRead> transfers) {
    std::set<IoScheduler*> schedulers;
    for (const ReadRequest& request : requests) schedulers.insert(&SchedulerOf(request));
    if (std::ranges::none_of(schedulers, [](auto* one) { return one->PieceBytes().has_value(); })) {
      std::list<IoScheduler::Turn> turns;
      for (IoScheduler* scheduler : schedulers) turns.emplace_back(*scheduler, Access::kRead, 0);
      return batch_reader_.Read(transfers);
    }
    for (std::size_t begin = 0, end = 0; begin < requests.size(); begin = end) {
      IoScheduler& scheduler = SchedulerOf(requests[begin]);
      const std::size_t most_bytes = scheduler.PieceBytes().value_or(SIZE_MAX);
      std::size_t bytes = 0;
      for (; end < requests.size() && &SchedulerOf(requests[end]) == &scheduler; ++end) {
        const std::size_t more = std::max(transfers[end].length, IoPolicy::kLeastRequestBytes);
        if (end > begin && bytes + more > most_bytes) break;
        bytes += more;
      }
      // A lone read is left to the plain call, which cuts it up if it is long.
      if (end - begin == 1) continue;
      const IoScheduler::Turn turn(scheduler, Access::kRead, bytes);
      batch_reader_.Read(transfers.subspan(begin, end - begin));
    }
  }

  // A change under a locked directory goes to that directory, whatever has been mounted on its path
  // since. No look at the path beforehand could promise as much.
  Place PlaceOfChange(const std::string& path) {
    Place place{.path = path};
    const std::lock_guard lock(mutex_);
    // A directory sorts before those within it, so the innermost comes last.
    for (const auto& [directory, descriptor] : locked_) {
      const std::optional<std::string_view> below = PathBelow(directory, path);
      if (!below || below->empty()) continue;
      if (auto base = descriptor.lock()) place = {std::move(base), std::string(*below)};
    }
    return place;
  }

  Device& DeviceAt(const std::string& path, dev_t number) {
    const std::lock_guard lock(mutex_);
    const auto [entry, is_new] = devices_.try_emplace(number);
    Device& device = entry->second;
    if (is_new) {
      device.type = TypeOfFileSystem(path);
      device.sectors = ReadDriveSectors(number);
      if (device.type == TMPFS_MAGIC) device.sectors.write_unit_bytes = kSmallestSectorBytes;
    }
    return device;
  }

  static Status CheckUsable(const std::string& path, const Device& device) {
    if (device.sectors.least_bytes <= kPageBytes) return {};
    return Error(Code::kDenied,
                 "{} is on a drive with sectors of {} bytes, and the largest that can be used are "
                 "{}: use another drive, or format this one with smaller sectors",
                 path, device.sectors.least_bytes, kPageBytes);
  }

  // A file system with no direct I/O works through its cache. That is no loss on tmpfs, which has
  // no drive behind it.
  Status AskForDirectIo(int descriptor, const std::string& path, dev_t number,
                        const Device& device) {
    const bool is_refused = fcntl(descriptor, F_SETFL, O_DIRECT) != 0;
    if (is_refused && errno != EINVAL) return SystemError("open", path);
    if (!sink_ || device.type == TMPFS_MAGIC) return {};
    if (const std::lock_guard lock(mutex_); !judged_devices_.insert(number).second) return {};
    if (is_refused || device.type == kZfsMagic || IsKnownToBeBuffered(descriptor)) {
      sink_(Severity::kWarning,
            fmt::format("the file system of {} does not do all I/O directly, so its cache takes "
                        "memory beyond the bound, and a check may read that cache and miss damage "
                        "on the drive: use ext4 or XFS, with their default options",
                        ParentOf(path)));
    }
    return {};
  }

  const LogSink sink_;
  IoCounters counters_;
  BatchReader batch_reader_;
  std::mutex mutex_;  // Guards the next three.
  std::map<dev_t, Device> devices_;
  std::set<dev_t> judged_devices_;  // Those whose direct I/O has been looked at.
  std::map<std::string, std::weak_ptr<const Descriptor>> locked_;
};

}  // namespace

bool IsRealDisk(const Disk& disk) { return dynamic_cast<const RealDisk*>(&disk) != nullptr; }

const IoCounters& CountersOf(const Disk& real_disk) {
  TF_CHECK(IsRealDisk(real_disk));
  return static_cast<const RealDisk&>(real_disk).io_counters();
}

std::unique_ptr<Disk> NewRealDisk(LogSink sink) {
  return std::make_unique<RealDisk>(std::move(sink));
}

}  // namespace tallyfold
