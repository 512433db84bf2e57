#include "disk/salvaging_disk.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "base/aligned_buffer.h"
#include "base/check.h"
#include "disk/files.h"
#include "disk/forwarding_file.h"

namespace tallyfold {
namespace {

// Not zero, which padding is meant to be.
constexpr char kNoise = '\x5a';

bool SectorReads(File& file, std::uint64_t byte) {
  const AlignedBuffer sector(file.sector_bytes());
  return file.Read(RoundDown(byte, sector.size()), sector.span()).ok();
}

}  // namespace

class SalvagingDisk::SalvagedFile final : public ForwardingFile {
 public:
  SalvagedFile(const SalvagingDisk& disk, std::unique_ptr<File> below)
      : ForwardingFile(std::move(below)), disk_(disk) {}

  Result<std::size_t> Read(std::uint64_t offset, std::span<char> buffer) override {
    Result<std::size_t> read = below().Read(offset, buffer);
    if (read.status().code() != Code::kIo) return read;
    return disk_.Salvage(below(), offset, buffer, read.status());
  }

 private:
  const SalvagingDisk& disk_;
};

Result<std::unique_ptr<File>> SalvagingDisk::Open(const std::string& path, OpenMode mode) {
  TF_ASSIGN(std::unique_ptr<File> file, below().Open(path, mode));
  return std::make_unique<SalvagedFile>(*this, std::move(file));
}

Status SalvagingDisk::ReadMany(std::span<ReadRequest> requests) {
  std::vector<ReadRequest> inner;
  inner.reserve(requests.size());
  for (const ReadRequest& request : requests) {
    inner.push_back(
        {&static_cast<SalvagedFile*>(request.file)->below(), request.offset, request.buffer});
  }
  // Each request carries its own outcome.
  static_cast<void>(below().ReadMany(inner));

  Status first;
  for (std::size_t i = 0; i < requests.size(); ++i) {
    ReadRequest& read = inner[i];
    // After one error that is no bad sector, a second look at the rest would only take time.
    if (read.status.code() == Code::kIo && first.code() != Code::kIo) {
      const Result<std::size_t> length = Salvage(*read.file, read.offset, read.buffer, read.status);
      read.status = length.status();
      if (length.ok()) std::ranges::fill(read.buffer.subspan(*length), kNoise);
    }
    if (first.ok() && !read.status.ok()) first = read.status;
    requests[i].status = std::move(read.status);
  }
  return first;
}

Result<std::size_t> SalvagingDisk::Salvage(File& file, std::uint64_t offset, std::span<char> buffer,
                                           const Status& error) const {
  TF_ASSIGN(const std::uint64_t size, file.Size());
  if (!DeviceAnswers(below(), file, size)) return error;
  const std::size_t length = std::min<std::uint64_t>(buffer.size(), size - std::min(size, offset));
  std::vector<std::uint64_t> bad_offsets;
  for (std::size_t done = 0; done < length; done += file.sector_bytes()) {
    const std::span<char> sector = buffer.subspan(done, file.sector_bytes());
    if (file.Read(offset + done, sector).ok()) continue;
    const Status again = file.Read(offset + done, sector).status();
    if (again.ok()) continue;
    if (again.code() != Code::kIo) return again;
    std::ranges::fill(sector, kNoise);
    bad_offsets.push_back(offset + done);
  }
  // The device may have gone away meanwhile.
  if (bad_offsets.empty() || !DeviceAnswers(below(), file, size)) return error;
  listener_({.file = file.path(),
             .offset = bad_offsets.front(),
             .length = bad_offsets.back() + file.sector_bytes() - bad_offsets.front()});
  return length;
}

// A failing device may take seconds over each read, so this makes three at most.
bool DeviceAnswers(Disk& disk, File& file, std::uint64_t size) {
  if (size > 0 && (SectorReads(file, 0) || SectorReads(file, size - 1))) return true;
  return NeighbourReads(disk, file.path());
}

bool NeighbourReads(Disk& disk, const std::string& path) {
  const std::string folder = ParentOf(path);
  const Result<std::vector<std::string>> names = disk.List(folder);
  if (!names.ok()) return false;
  for (const std::string& name : *names) {
    if (JoinPath(folder, name) == path) continue;
    const Result<std::unique_ptr<File>> neighbour =
        disk.Open(JoinPath(folder, name), OpenMode::kRead);
    if (!neighbour.ok()) continue;
    const Result<std::uint64_t> held = (*neighbour)->Size();
    if (held.ok() && *held > 0) return SectorReads(**neighbour, 0);
  }
  return false;
}

}  // namespace tallyfold
