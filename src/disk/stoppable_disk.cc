#include "disk/stoppable_disk.h"

#include <vector>

#include "base/check.h"

namespace tallyfold {
namespace {

class StoppableFile final : public File {
 public:
  StoppableFile(const StoppableDisk& disk, std::unique_ptr<File> below)
      : disk_(disk), below_(std::move(below)) {}

  File& below() const { return *below_; }

  Result<std::size_t> Read(std::uint64_t offset, std::span<char> buffer) override {
    TF_TRY(disk_.Check());
    return below_->Read(offset, buffer);
  }

  const std::string& path() const override { return below_->path(); }
  FileId id() const override { return below_->id(); }
  std::size_t sector_bytes() const override { return below_->sector_bytes(); }
  Status Write(std::uint64_t offset, std::span<const char> bytes) override {
    return below_->Write(offset, bytes);
  }
  Status Sync() override { return below_->Sync(); }
  Status Truncate(std::uint64_t size_bytes) override { return below_->Truncate(size_bytes); }
  Result<std::uint64_t> Size() override { return below_->Size(); }
  Status Allocate(std::uint64_t size_bytes) override { return below_->Allocate(size_bytes); }
  Result<std::uint64_t> OwnedBytes() override { return below_->OwnedBytes(); }

 private:
  const StoppableDisk& disk_;
  const std::unique_ptr<File> below_;
};

}  // namespace

Status StoppableDisk::Check() const {
  return should_stop_() ? Error(Code::kCancelled, "the reading was stopped") : Status();
}

Result<std::unique_ptr<File>> StoppableDisk::Open(const std::string& path, OpenMode mode) {
  TF_ASSIGN(std::unique_ptr<File> file, below().Open(path, mode));
  return std::make_unique<StoppableFile>(*this, std::move(file));
}

Status StoppableDisk::ReadMany(std::span<ReadRequest> requests) {
  std::vector<ReadRequest> inner;
  inner.reserve(requests.size());
  Status status = Check();
  for (const ReadRequest& request : requests) {
    inner.push_back({&static_cast<StoppableFile*>(request.file)->below(), request.offset,
                     request.buffer, status});
  }
  if (status.ok()) status = below().ReadMany(inner);
  for (std::size_t i = 0; i < requests.size(); ++i) requests[i].status = std::move(inner[i].status);
  return status;
}

}  // namespace tallyfold
