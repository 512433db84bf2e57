#include "engine/directory/reserve.h"

#include <algorithm>
#include <bit>
#include <mutex>

#include "base/aligned_buffer.h"
#include "base/check.h"
#include "base/text.h"
#include "disk/files.h"

namespace tallyfold {

// It grows with the node, and is never more than a segment, the unit in which pruning frees space.
// Even a small node's holds what one sealing writes before it can free any log.
std::uint64_t ReserveBytes(const EngineOptions& options) {
  const std::uint64_t to_seal =
      std::min<std::uint64_t>({4 << 20, options.memory_bytes / 16, options.tuning.segment_bytes});
  return RoundUp(std::max(2 * RecoveryBytes(options), to_seal), kPageBytes);
}

std::uint64_t RecoveryBytes(const EngineOptions& options) {
  const std::uint64_t bytes = std::min(options.memory_bytes / 256, options.tuning.segment_bytes);
  return RoundUp(std::clamp<std::uint64_t>(bytes, 2 * kLeastRecoveryBytes, 64 << 20), kPageBytes) /
         2;
}

Reserve::Reserve(const Site& site)
    : site_(site),
      path_(JoinPath(site.options.directory, kReserveName)),
      mutex_(site.runtime),
      size_bytes_(ReserveBytes(site.options)) {}

Status Reserve::Take() {
  const std::lock_guard lock(mutex_);
  if (held_) return {};
  TF_ASSIGN(owned_bytes_, OwnedBytes());
  made_bytes_ = owned_bytes_;
  held_ = owned_bytes_ >= ReserveBytes(site_.options);
  if (held_) return {};

  TF_ASSIGN(const std::uint64_t free_bytes, site_.disk.FreeBytes(site_.options.directory));
  if (free_bytes + owned_bytes_ < 2 * size_bytes_) {
    // A smaller one, of an earlier release or another configuration, is needed now.
    if (owned_bytes_ > 0) TF_TRY(RemoveFile(site_.disk, path_));
    return Error(Code::kDiskFull, "the disk of {} is full: commits resume when {} is free",
                 site_.options.directory, FormatSize(2 * size_bytes_));
  }
  return Hold();
}

Status Reserve::Grow(std::uint64_t bytes) {
  const std::lock_guard lock(mutex_);
  if (bytes > size_bytes_) size_bytes_ = std::bit_ceil(bytes);
  if (!held_ || made_bytes_ >= size_bytes_) return {};
  TF_ASSIGN(const std::uint64_t free_bytes, site_.disk.FreeBytes(site_.options.directory));
  return free_bytes < 2 * size_bytes_ ? Status() : Hold();
}

Status Reserve::Hold() {
  Status made = Make();
  made_bytes_ = size_bytes_;
  held_ = made.ok();
  if (made.code() == Code::kDiskFull) TF_TRY(RemoveFile(site_.disk, path_));
  return made;
}

Status Reserve::Make() {
  if (site_.disk.Stat(path_).ok()) TF_TRY(site_.disk.Remove(path_));
  TF_ASSIGN(const std::unique_ptr<File> file, site_.disk.Open(path_, OpenMode::kCreate));
  TF_TRY(file->Allocate(size_bytes_));
  TF_TRY(file->Sync());
  TF_ASSIGN(owned_bytes_, file->OwnedBytes());
  return site_.disk.SyncDirectory(site_.options.directory);
}

Result<std::uint64_t> Reserve::OwnedBytes() const {
  const Result<std::unique_ptr<File>> file = site_.disk.Open(path_, OpenMode::kRead);
  if (file.status().code() == Code::kNotFound) return std::uint64_t{0};
  TF_TRY(file.status());
  return (*file)->OwnedBytes();
}

Result<bool> Reserve::DropIfHollow() {
  const std::lock_guard lock(mutex_);
  if (!held_) return false;
  TF_ASSIGN(const std::uint64_t owned_bytes, OwnedBytes());
  held_ = owned_bytes >= std::min(owned_bytes_, size_bytes_);
  return !held_;
}

Status Reserve::Release() {
  const std::lock_guard lock(mutex_);
  held_ = false;
  return RemoveFile(site_.disk, path_);
}

Status Reserve::ReleaseIfNeeded() {
  TF_ASSIGN(const std::uint64_t free_bytes, site_.disk.FreeBytes(site_.options.directory));
  return free_bytes < 4 * size_bytes_ ? Release() : Status();
}

Result<bool> IsMissingOrAReserve(Disk& disk, const std::string& path) {
  const Result<PathFacts> facts = disk.Stat(path);
  if (facts.status().code() == Code::kNotFound) return true;
  TF_TRY(facts.status());
  if (facts->kind != PathFacts::Kind::kFile) return false;
  TF_ASSIGN(const std::unique_ptr<File> file, disk.Open(path, OpenMode::kRead));
  const AlignedBuffer start(kPageBytes);
  TF_TRY(ReadPadded(*file, 0, start.span()));
  return start.view().find_first_not_of('\0') == std::string_view::npos;
}

}  // namespace tallyfold
