#pragma once

#include <memory>
#include <string>
#include <vector>

#include "tallyfold/disk.h"

namespace tallyfold {

// Passes every call to another disk, which must outlive it. A layer overrides what it changes.
class ForwardingDisk : public Disk {
 public:
  explicit ForwardingDisk(Disk& below) : below_(below) {}

  Result<std::unique_ptr<File>> Open(const std::string& path, OpenMode mode) override {
    return below_.Open(path, mode);
  }
  Result<PathFacts> Stat(const std::string& path) override { return below_.Stat(path); }
  Status Remove(const std::string& path) override { return below_.Remove(path); }
  Status Rename(const std::string& from, const std::string& to) override {
    return below_.Rename(from, to);
  }
  Status CreateDirectory(const std::string& path) override { return below_.CreateDirectory(path); }
  Status SyncDirectory(const std::string& path) override { return below_.SyncDirectory(path); }
  Result<std::vector<std::string>> List(const std::string& path) override {
    return below_.List(path);
  }
  Result<std::unique_ptr<DirectoryLock>> Lock(const std::string& path) override {
    return below_.Lock(path);
  }
  Result<std::uint64_t> FreeBytes(const std::string& path) override {
    return below_.FreeBytes(path);
  }
  std::size_t SectorBytes(const std::string& path) override { return below_.SectorBytes(path); }
  Status ReadMany(std::span<ReadRequest> requests) override { return below_.ReadMany(requests); }
  Counters counters() const override { return below_.counters(); }

 protected:
  Disk& below() const { return below_; }

 private:
  Disk& below_;
};

}  // namespace tallyfold
