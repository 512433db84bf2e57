#include "disk/memory_disk.h"

#include <algorithm>
#include <array>
#include <cstring>
#include <map>
#include <mutex>

#include "base/aligned_buffer.h"
#include "base/check.h"
#include "disk/files.h"
#include "disk/io_counters.h"

namespace tallyfold {
namespace {

// A file or a directory. As in a real file system, an open file outlives its name.
struct Inode {
  using Page = std::array<char, kPageBytes>;

  FileId id;
  bool directory = false;
  std::weak_ptr<int> holder;  // Of the directory's lock. Guarded by the disk's mutex_.
  std::mutex mutex;
  std::uint64_t size = 0;               // Guarded by mutex.
  std::map<std::uint64_t, Page> pages;  // Guarded by mutex. Holes are left out.
  bool allocated = false;               // Guarded by mutex. Its holes count as taken.
};

class MemoryFile final : public File {
 public:
  MemoryFile(std::shared_ptr<Inode> inode, std::string path, OpenMode mode,
             std::size_t sector_bytes, IoCounters& counters)
      : inode_(std::move(inode)),
        path_(std::move(path)),
        mode_(mode),
        sector_bytes_(sector_bytes),
        counters_(counters) {}

  const std::string& path() const override { return path_; }
  FileId id() const override { return inode_->id; }
  std::size_t sector_bytes() const override { return sector_bytes_; }

  Result<std::size_t> Read(std::uint64_t offset, std::span<char> buffer) override {
    CheckAligned(offset, buffer);
    const std::lock_guard lock(inode_->mutex);
    const std::size_t length =
        std::min<std::uint64_t>(buffer.size(), inode_->size - std::min(offset, inode_->size));
    for (std::size_t done = 0, step = 0; done < length; done += step) {
      const std::size_t within = (offset + done) % kPageBytes;
      step = std::min(length - done, kPageBytes - within);
      const auto page = inode_->pages.find((offset + done) / kPageBytes);
      if (page == inode_->pages.end()) {
        std::memset(&buffer[done], 0, step);
      } else {
        std::memcpy(&buffer[done], &page->second[within], step);
      }
    }
    counters_.CountReads(1, length);
    return length;
  }

  Status Write(std::uint64_t offset, std::span<const char> bytes) override {
    CheckAligned(offset, bytes);
    TF_CHECK(mode_ != OpenMode::kRead);
    const std::lock_guard lock(inode_->mutex);
    for (std::size_t done = 0, step = 0; done < bytes.size(); done += step) {
      const std::size_t within = (offset + done) % kPageBytes;
      step = std::min(bytes.size() - done, kPageBytes - within);
      std::memcpy(&inode_->pages[(offset + done) / kPageBytes][within], &bytes[done], step);
      inode_->size = std::max(inode_->size, offset + done + step);
    }
    counters_.CountWrite(bytes.size());
    return {};
  }

  Status Sync() override {
    counters_.CountSync();
    return {};
  }

  Status Truncate(std::uint64_t size_bytes) override {
    TF_CHECK(mode_ != OpenMode::kRead);
    const std::lock_guard lock(inode_->mutex);
    auto& pages = inode_->pages;
    pages.erase(pages.lower_bound(RoundUp(size_bytes, kPageBytes) / kPageBytes), pages.end());
    if (const auto last = pages.find(size_bytes / kPageBytes); last != pages.end()) {
      std::fill(last->second.begin() + size_bytes % kPageBytes, last->second.end(), 0);
    }
    inode_->size = size_bytes;
    inode_->allocated = false;
    return {};
  }

  Result<std::uint64_t> Size() override {
    const std::lock_guard lock(inode_->mutex);
    return inode_->size;
  }

  Status Allocate(std::uint64_t size_bytes) override {
    TF_TRY(Truncate(size_bytes));
    const std::lock_guard lock(inode_->mutex);
    inode_->allocated = true;
    return {};
  }

  Status Punch(std::uint64_t offset, std::uint64_t length) override {
    TF_CHECK(mode_ != OpenMode::kRead && (offset | length) % kPageBytes == 0);
    const std::lock_guard lock(inode_->mutex);
    auto& pages = inode_->pages;
    pages.erase(pages.lower_bound(offset / kPageBytes),
                pages.lower_bound((offset + length) / kPageBytes));
    return {};
  }

  Result<std::uint64_t> OwnedBytes() override {
    const std::lock_guard lock(inode_->mutex);
    return inode_->allocated ? inode_->size : inode_->pages.size() * kPageBytes;
  }

 private:
  void CheckAligned(std::uint64_t offset, std::span<const char> bytes) const {
    TF_CHECK(offset % sector_bytes_ == 0 && bytes.size() % sector_bytes_ == 0);
    TF_CHECK(reinterpret_cast<std::uintptr_t>(bytes.data()) % sector_bytes_ == 0);
  }

  const std::shared_ptr<Inode> inode_;
  const std::string path_;
  const OpenMode mode_;
  const std::size_t sector_bytes_;
  IoCounters& counters_;
};

struct MemoryLock final : DirectoryLock {
  const std::shared_ptr<int> token = std::make_shared<int>();
};

class MemoryDisk final : public Disk {
 public:
  explicit MemoryDisk(std::size_t sector_bytes) : sector_bytes_(sector_bytes) {
    inodes_["/"] = NewInode(true);
  }

  Result<std::unique_ptr<File>> Open(const std::string& path, OpenMode mode) override {
    const std::lock_guard lock(mutex_);
    if (mode == OpenMode::kCreate) TF_TRY(Create(path, false));
    TF_ASSIGN(std::shared_ptr<Inode> inode, Lookup(path, false));
    return std::make_unique<MemoryFile>(std::move(inode), path, mode, sector_bytes_, counters_);
  }

  Result<PathFacts> Stat(const std::string& path) override {
    const std::lock_guard lock(mutex_);
    const auto found = inodes_.find(path);
    if (found == inodes_.end()) return Missing(path);
    const Inode& inode = *found->second;
    return PathFacts{inode.directory ? PathFacts::Kind::kDirectory : PathFacts::Kind::kFile,
                     inode.id};
  }

  Status Remove(const std::string& path) override {
    const std::lock_guard lock(mutex_);
    if (!Descendants(path).empty()) return Error(Code::kIo, "{} is not empty", path);
    return inodes_.erase(path) == 1 ? Status() : Missing(path);
  }

  Status Rename(const std::string& from, const std::string& to) override {
    const std::lock_guard lock(mutex_);
    if (!inodes_.contains(from)) return Missing(from);
    TF_TRY(Lookup(ParentOf(to), true).status());
    if (!Descendants(to).empty()) return Error(Code::kIo, "{} is not empty", to);
    const std::vector<std::string_view> below = Descendants(from);
    std::vector<std::string> moved(below.begin(), below.end());
    moved.push_back(from);
    for (const std::string& path : moved) {
      std::shared_ptr<Inode> inode = inodes_.extract(path).mapped();
      inodes_[to + path.substr(from.size())] = std::move(inode);
    }
    return {};
  }

  Status CreateDirectory(const std::string& path) override {
    const std::lock_guard lock(mutex_);
    TF_TRY(Create(path, true));
    return Lookup(path, true).status();
  }

  Status SyncDirectory(const std::string& path) override {
    const std::lock_guard lock(mutex_);
    counters_.CountSync();
    return Lookup(path, true).status();
  }

  Result<std::vector<std::string>> List(const std::string& path) override {
    const std::lock_guard lock(mutex_);
    TF_TRY(Lookup(path, true).status());
    std::vector<std::string> names;
    const std::size_t skipped = JoinPath(path, "").size();
    for (const std::string_view descendant : Descendants(path)) {
      if (descendant.find('/', skipped) == std::string::npos) {
        names.emplace_back(descendant.substr(skipped));
      }
    }
    return names;
  }

  Result<std::unique_ptr<DirectoryLock>> Lock(const std::string& path) override {
    const std::lock_guard lock(mutex_);
    TF_ASSIGN(const std::shared_ptr<Inode> inode, Lookup(path, true));
    if (!inode->holder.expired()) return Error(Code::kLocked, "{} is in use", path);
    auto held = std::make_unique<MemoryLock>();
    inode->holder = held->token;
    return held;
  }

  Result<std::uint64_t> FreeBytes(const std::string& /*path*/) override {
    return std::uint64_t{1} << 40;
  }
  std::size_t SectorBytes(const std::string& /*path*/) override { return sector_bytes_; }

  Status ReadMany(std::span<ReadRequest> requests) override {
    Status first;
    for (ReadRequest& request : requests) {
      request.status = ReadExactly(*request.file, request.offset, request.buffer);
      if (first.ok()) first = request.status;
    }
    return first;
  }

  Counters counters() const override { return counters_.Get(); }

 private:
  static Status Missing(const std::string& path) {
    return Error(Code::kNotFound, "{} does not exist", path).At({.file = path});
  }

  Result<std::shared_ptr<Inode>> Lookup(const std::string& path, bool directory) const {
    const auto found = inodes_.find(path);
    if (found == inodes_.end()) return Missing(path);
    if (found->second->directory == directory) return found->second;
    return Error(Code::kInvalid, "{} is not a {}", path, directory ? "directory" : "file");
  }

  std::shared_ptr<Inode> NewInode(bool directory) {
    auto inode = std::make_shared<Inode>();
    inode->id.inode = ++inodes_made_;
    inode->directory = directory;
    return inode;
  }

  Status Create(const std::string& path, bool directory) {
    if (inodes_.contains(path)) return {};
    TF_TRY(Lookup(ParentOf(path), true).status());
    inodes_[path] = NewInode(directory);
    return {};
  }

  // The result views the keys of inodes_.
  std::vector<std::string_view> Descendants(const std::string& path) const {
    const std::string prefix = JoinPath(path, "");
    std::vector<std::string_view> paths;
    auto entry = inodes_.upper_bound(prefix);
    for (; entry != inodes_.end() && entry->first.starts_with(prefix); ++entry) {
      paths.emplace_back(entry->first);
    }
    return paths;
  }

  const std::size_t sector_bytes_;
  IoCounters counters_;
  std::mutex mutex_;
  std::map<std::string, std::shared_ptr<Inode>> inodes_;  // Guarded by mutex_.
  std::uint64_t inodes_made_ = 0;                         // Guarded by mutex_.
};

}  // namespace

std::unique_ptr<Disk> NewMemoryDisk(std::size_t sector_bytes) {
  return std::make_unique<MemoryDisk>(sector_bytes);
}

}  // namespace tallyfold
