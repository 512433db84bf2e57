#include "engine/reserve.h"

#include <algorithm>
#include <cstring>

#include "base/aligned_buffer.h"
#include "base/check.h"
#include "base/text.h"
#include "disk/files.h"

namespace tallyfold {
namespace {

// It grows with the node, and is never more than a segment, the unit in which pruning frees space.
std::uint64_t ReserveBytes(const EngineOptions& options) {
  const std::uint64_t bytes = std::min(options.memory_bytes / 256, options.tuning.segment_bytes);
  return RoundUp(std::clamp<std::uint64_t>(bytes, 64 << 10, 64 << 20), kPageBytes);
}

}  // namespace

Reserve::Reserve(const Site& site)
    : site_(site),
      path_(JoinPath(site.options.directory, "reserve")),
      size_bytes_(ReserveBytes(site.options)) {}

Status Reserve::Take() {
  if (held_) return {};
  if (const auto file = site_.disk.Open(path_, OpenMode::kRead); file.ok()) {
    TF_ASSIGN(const std::uint64_t size, (*file)->Size());
    held_ = size >= size_bytes_;
    if (held_) return {};
  }
  TF_ASSIGN(const std::uint64_t free_bytes, site_.disk.FreeBytes(site_.options.directory));
  if (free_bytes < 2 * size_bytes_) {
    return Error(Code::kDiskFull, "the disk of {} is full: commits resume when {} is free",
                 site_.options.directory, FormatSize(2 * size_bytes_));
  }
  Status written = Write();
  held_ = written.ok();
  if (written.code() == Code::kDiskFull) TF_TRY(Release());
  return written;
}

Status Reserve::Write() {
  TF_ASSIGN(const std::unique_ptr<File> file, site_.disk.Open(path_, OpenMode::kCreate));
  const AlignedBuffer zeros(std::min<std::uint64_t>(size_bytes_, 1 << 20));
  std::memset(zeros.data(), 0, zeros.size());
  for (std::uint64_t offset = 0; offset < size_bytes_; offset += zeros.size()) {
    TF_TRY(file->Write(offset, zeros.span().first(std::min(zeros.size(), size_bytes_ - offset))));
  }
  TF_TRY(file->Sync());
  return site_.disk.SyncDirectory(site_.options.directory);
}

Status Reserve::Release() {
  held_ = false;
  return RemoveAll(site_.disk, path_);
}

Status Reserve::ReleaseIfNeeded() {
  TF_ASSIGN(const std::uint64_t free_bytes, site_.disk.FreeBytes(site_.options.directory));
  return free_bytes < 4 * size_bytes_ ? Release() : Status();
}

}  // namespace tallyfold
