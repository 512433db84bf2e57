#pragma once

#include <memory>
#include <string>
#include <utility>

#include "tallyfold/disk.h"

namespace tallyfold {

// Passes every call to another file. A layer overrides what it changes.
class ForwardingFile : public File {
 public:
  explicit ForwardingFile(std::unique_ptr<File> below) : below_(std::move(below)) {}

  File& below() const { return *below_; }

  const std::string& path() const override { return below_->path(); }
  FileId id() const override { return below_->id(); }
  std::size_t sector_bytes() const override { return below_->sector_bytes(); }
  Result<std::size_t> Read(std::uint64_t offset, std::span<char> buffer) override {
    return below_->Read(offset, buffer);
  }
  Status Write(std::uint64_t offset, std::span<const char> bytes) override {
    return below_->Write(offset, bytes);
  }
  Status Sync() override { return below_->Sync(); }
  Status Truncate(std::uint64_t size_bytes) override { return below_->Truncate(size_bytes); }
  Result<std::uint64_t> Size() override { return below_->Size(); }
  Status Allocate(std::uint64_t size_bytes) override { return below_->Allocate(size_bytes); }
  Status Punch(std::uint64_t offset, std::uint64_t length) override {
    return below_->Punch(offset, length);
  }
  Result<std::uint64_t> OwnedBytes() override { return below_->OwnedBytes(); }

 private:
  const std::unique_ptr<File> below_;
};

}  // namespace tallyfold
