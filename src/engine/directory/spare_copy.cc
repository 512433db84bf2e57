#include "engine/directory/spare_copy.h"

#include "base/aligned_buffer.h"
#include "base/check.h"
#include "disk/files.h"

namespace tallyfold {
namespace {

Result<bool> IsUnused(Disk& disk, const std::string& path, std::uint64_t size_bytes) {
  TF_ASSIGN(const std::unique_ptr<File> file, disk.Open(path, OpenMode::kRead));
  TF_ASSIGN(const std::uint64_t owned_bytes, file->OwnedBytes());
  const AlignedBuffer start(kPageBytes);
  TF_TRY(ReadPadded(*file, 0, start.span()));
  return owned_bytes >= size_bytes &&
         start.view().find_first_not_of('\0') == std::string_view::npos;
}

}  // namespace

Status KeepSpareCopy(Disk& disk, const std::string& directory, std::uint64_t size_bytes) {
  const std::string path = JoinPath(directory, kSpareCopyName);
  const Result<bool> is_unused = IsUnused(disk, path, size_bytes);
  if (is_unused.ok() && *is_unused) return {};
  if (is_unused.status().code() == Code::kOverloaded) return is_unused.status();
  if (is_unused.status().code() != Code::kNotFound) TF_TRY(disk.Remove(path));
  // It gets its name only once its size is durable.
  TF_ASSIGN(const std::unique_ptr<File> file, disk.Open(DraftOf(path), OpenMode::kCreate));
  TF_ASSIGN(const std::uint64_t left_bytes, file->Size());
  if (left_bytes > 0) TF_TRY(file->Truncate(0));
  TF_TRY(file->Allocate(size_bytes));
  TF_TRY(file->Sync());
  TF_TRY(disk.Rename(DraftOf(path), path));
  return disk.SyncDirectory(directory);
}

}  // namespace tallyfold
