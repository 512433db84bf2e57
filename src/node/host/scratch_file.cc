#include "node/host/scratch_file.h"

#include <fcntl.h>
#include <unistd.h>

#include <cerrno>
#include <cstdlib>
#include <deque>
#include <functional>
#include <memory>
#include <system_error>
#include <utility>

#include "base/aligned_buffer.h"
#include "base/check.h"

namespace tallyfold {
namespace {

std::uint32_t ChecksumOf(std::string_view bytes) {
  return static_cast<std::uint32_t>(std::hash<std::string_view>()(bytes));
}

}  // namespace

ScratchFile::~ScratchFile() {
  if (descriptor_ >= 0) close(descriptor_);
}

Result<ScratchFile::Piece> ScratchFile::Write(std::string_view bytes) {
  TF_ASSIGN(const std::uint64_t offset, Reserve(bytes.size()));
  for (std::size_t done = 0; done < bytes.size();) {
    const ssize_t count =
        pwrite(descriptor_, &bytes[done], bytes.size() - done, static_cast<off_t>(offset + done));
    if (count < 0) return Failure();
    done += count;
  }
  return Piece{offset, static_cast<std::uint32_t>(bytes.size()), ChecksumOf(bytes)};
}

Result<std::string> ScratchFile::Read(const Piece& piece) const {
  std::string bytes(piece.bytes, '\0');
  if (pread(descriptor_, bytes.data(), bytes.size(), static_cast<off_t>(piece.offset)) < 0) {
    return Failure();
  }
  if (ChecksumOf(bytes) == piece.checksum) return bytes;
  errno = EIO;
  return Failure();
}

void ScratchFile::Free(const Piece& piece) const {
  fallocate(descriptor_, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE,
            static_cast<off_t>(piece.offset), static_cast<off_t>(RoundUp(piece.bytes, kPageBytes)));
}

Result<std::uint64_t> ScratchFile::Reserve(std::size_t bytes) {
  const std::lock_guard lock(mutex_);
  if (descriptor_ < 0) {
    std::error_code error;
    std::string name =
        (directory_.empty() ? std::filesystem::temp_directory_path(error) : directory_) /
        "tallyfold-XXXXXX";
    descriptor_ = error ? -1 : mkostemp(name.data(), O_CLOEXEC);
    if (descriptor_ < 0 || unlink(name.c_str()) != 0) return Failure();
  }
  return std::exchange(end_, end_ + RoundUp(bytes, kPageBytes));
}

Status ScratchFile::Failure() const {
  const int error = errno;
  return Error(error == ENOSPC ? Code::kDiskFull : Code::kIo,
               "cannot keep a copy of the input in {}: {}",
               directory_.empty() ? "the temporary directory (TMPDIR)" : directory_.string(),
               std::generic_category().message(error));
}

Result<std::function<Result<std::string>()>> SpillInto(const Path& directory,
                                                       std::string_view bytes,
                                                       std::size_t piece_bytes) {
  constexpr std::uint64_t kFreeBytesPerSpilled = 4;
  std::error_code error;
  const std::uint64_t free_bytes = std::filesystem::space(directory, error).available;
  if (error || free_bytes < kFreeBytesPerSpilled * bytes.size()) {
    return Error(Code::kDiskFull, "commits may need the space in {}", directory.string());
  }
  const auto file = std::make_shared<ScratchFile>(directory);
  std::deque<ScratchFile::Piece> pieces;
  for (std::size_t offset = 0; offset < bytes.size(); offset += piece_bytes) {
    TF_ASSIGN(pieces.emplace_back(), file->Write(bytes.substr(offset, piece_bytes)));
  }
  return std::function([file, pieces = std::move(pieces)]() mutable {
    const ScratchFile::Piece piece = pieces.front();
    pieces.pop_front();
    return file->Read(piece);
  });
}

}  // namespace tallyfold
