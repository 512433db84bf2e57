#pragma once

// The only way to stored data. All I/O is direct: buffers, offsets and lengths are multiples of
// the file's sector size. Any thread may call any method, and every call may block.

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "tallyfold/runtime.h"
#include "tallyfold/status.h"

namespace tallyfold {

// A multiple of every supported sector size, so I/O aligned to it is always legal. It is not the
// size of a page of memory, which may be larger.
inline constexpr std::size_t kPageBytes = 4096;

// Tells a file or a directory from any other, even from a later one of the same name.
struct FileId {
  std::uint64_t device = 0;
  std::uint64_t inode = 0;
  // Zero where the file system keeps none. So it is for a directory, whose time of birth an overlay
  // changes at the first write, and whose lock keeps its number from being used again.
  std::uint64_t birth_ns = 0;
  friend bool operator==(const FileId&, const FileId&) = default;
};

struct PathFacts {
  enum class Kind : std::uint8_t { kFile, kDirectory, kLink };
  Kind kind = Kind::kFile;
  FileId id;  // Of what the path leads to. It is all zeros for a link that leads nowhere.
  bool is_mount_point = false;  // Also of what it leads to.
  // Set for a directory whose file system has several device numbers, as btrfs has one for each
  // subvolume.
  std::optional<std::uint64_t> file_system;

  // Directories that share their free space have the same.
  std::uint64_t volume() const { return file_system.value_or(id.device); }
};

class File {
 public:
  virtual ~File() = default;

  virtual const std::string& path() const = 0;
  virtual FileId id() const = 0;
  // The unit that the device writes without touching its neighbours: 512 to 4096.
  virtual std::size_t sector_bytes() const = 0;

  // Returns the bytes read, which fall short only at the end of the file.
  virtual Result<std::size_t> Read(std::uint64_t offset, std::span<char> buffer) = 0;
  // After an error, any part of the bytes may have been written.
  virtual Status Write(std::uint64_t offset, std::span<const char> bytes) = 0;
  // Makes data and size durable. After an error the unsynced bytes may be gone for good, even
  // though they still read back and a later sync succeeds.
  virtual Status Sync() = 0;
  virtual Status Truncate(std::uint64_t size_bytes) = 0;
  virtual Result<std::uint64_t> Size() = 0;

  // Grows an empty file to this many zeros, and takes the space for them now.
  virtual Status Allocate(std::uint64_t size_bytes) = 0;
  // Frees the space of whole pages that will never be read again, if the file system can. The size
  // stays, and the pages then hold either zeros or what they held.
  virtual Status Punch(std::uint64_t /*offset*/, std::uint64_t /*length*/) { return {}; }
  // What removing the file would free: neither its holes, nor blocks that a copy shares.
  virtual Result<std::uint64_t> OwnedBytes() = 0;
};

struct ReadRequest {
  File* file = nullptr;
  std::uint64_t offset = 0;
  std::span<char> buffer;
  Status status;  // Set by the disk. A read that meets the end of the file is kCorrupt.
};

enum class OpenMode : std::uint8_t {
  kRead,
  kWrite,   // The file must exist.
  kCreate,  // Made if it is missing, and never truncated.
};

// Held until destroyed, or until the process dies.
class DirectoryLock {
 public:
  virtual ~DirectoryLock() = default;
};

// A missing path is kNotFound, a lack of bytes or inodes is kDiskFull, and a lack of descriptors or
// memory is kOverloaded. A create, rename or remove is durable only after SyncDirectory of its
// parent.
class Disk {
 public:
  virtual ~Disk() = default;

  virtual Result<std::unique_ptr<File>> Open(const std::string& path, OpenMode mode) = 0;
  virtual Result<PathFacts> Stat(const std::string& path) = 0;
  // Removes a file, a link itself or an empty directory. A mount point is kLocked.
  virtual Status Remove(const std::string& path) = 0;
  virtual Status Rename(const std::string& from, const std::string& to) = 0;
  virtual Status CreateDirectory(const std::string& path) = 0;  // Succeeds if it exists.
  virtual Status SyncDirectory(const std::string& path) = 0;
  // Sorted names. Listing a file is kInvalid.
  virtual Result<std::vector<std::string>> List(const std::string& path) = 0;
  // Writes nothing. Fails with kLocked if the directory is held.
  virtual Result<std::unique_ptr<DirectoryLock>> Lock(const std::string& path) = 0;
  virtual Result<std::uint64_t> FreeBytes(const std::string& path) = 0;
  // The sector size of the files in this directory, which need not exist yet.
  virtual std::size_t SectorBytes(const std::string& path) = 0;

  // Runs the requests in parallel, within one bound for the whole disk. Returns when every one has
  // ended, with the first error.
  virtual Status ReadMany(std::span<ReadRequest> requests) = 0;

  struct Counters {
    std::uint64_t reads = 0;
    std::uint64_t read_bytes = 0;
    std::uint64_t writes = 0;
    std::uint64_t written_bytes = 0;
    std::uint64_t syncs = 0;
  };
  virtual Counters counters() const = 0;
};

// The machine's file system. What root creates gets the owner of the directory that it is in. A
// drive whose sectors are larger than kPageBytes is kDenied. The sink gets one warning for each
// file system that works through the kernel's cache.
std::unique_ptr<Disk> NewRealDisk(LogSink sink = {});

}  // namespace tallyfold
