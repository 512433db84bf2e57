#include "disk/stoppable_disk.h"

#include <vector>

#include "base/check.h"
#include "disk/forwarding_file.h"

namespace tallyfold {
namespace {

class StoppableFile final : public ForwardingFile {
 public:
  StoppableFile(const StoppableDisk& disk, std::unique_ptr<File> below)
      : ForwardingFile(std::move(below)), disk_(disk) {}

  Result<std::size_t> Read(std::uint64_t offset, std::span<char> buffer) override {
    TF_TRY(disk_.Check());
    return below().Read(offset, buffer);
  }

 private:
  const StoppableDisk& disk_;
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
