#include "node/host/local_files.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <system_error>

#include "base/check.h"
#include "base/text.h"

namespace tallyfold {
namespace {

Code CodeOf(int error) {
  switch (error) {
    case ENOENT:
      return Code::kNotFound;
    case EEXIST:
      return Code::kExists;
    case EACCES:
    case EPERM:
      return Code::kDenied;
    case ENOSPC:
    case EDQUOT:
      return Code::kDiskFull;
    case EISDIR:
    case ENOTDIR:
      return Code::kInvalid;
    default:
      return Code::kIo;
  }
}

Status SyncParent(const Path& path) {
  const Path parent = AbsolutePath(path).parent_path();
  const int directory = open(parent.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC);
  if (directory < 0) return SystemError("open", parent);
  const absl::Cleanup closer = [directory] { close(directory); };
  return fsync(directory) == 0 ? Status() : SystemError("sync", parent);
}

Status WriteAndSync(int file, std::string_view contents, const Path& path) {
  while (!contents.empty()) {
    const ssize_t count = write(file, contents.data(), contents.size());
    if (count < 0) return SystemError("write", path);
    contents.remove_prefix(static_cast<std::size_t>(count));
  }
  return fsync(file) == 0 ? Status() : SystemError("sync", path);
}

// What root writes in a member's folder must stay readable by that member.
Status MatchOwner(const Path& path, const Path& model) {
  struct stat owner{};
  if (geteuid() == 0 && stat(model.c_str(), &owner) == 0 &&
      lchown(path.c_str(), owner.st_uid, owner.st_gid) != 0) {
    return SystemError("set the owner of", path);
  }
  return {};
}

}  // namespace

Status SystemError(std::string_view action, const Path& path) {
  const int error = errno;
  return Error(CodeOf(error), "cannot {} {}: {}", action, path.string(),
               std::generic_category().message(error));
}

bool Exists(const Path& path) { return access(path.c_str(), F_OK) == 0; }

Path AbsolutePath(const Path& path) {
  std::error_code ignored;
  Path absolute = std::filesystem::absolute(path, ignored);
  const Path resolved = std::filesystem::weakly_canonical(absolute, ignored);
  if (resolved.empty()) return absolute;
  return resolved.has_filename() ? resolved : resolved.parent_path();
}

Status MakeDirectories(const Path& path) {
  std::error_code error;
  const bool created = std::filesystem::create_directories(path, error);
  errno = error.value();
  if (error) return SystemError("create", path);
  return created ? SyncParent(path) : Status();
}

Result<std::string> ReadLocalFile(const Path& path, Secrecy secrecy, std::size_t max_bytes) {
  const int file = open(path.c_str(), O_RDONLY | O_CLOEXEC);
  if (file < 0) return SystemError("open", path);
  const absl::Cleanup closer = [file] { close(file); };
  struct stat facts{};
  if (fstat(file, &facts) != 0) return SystemError("examine", path);
  if (secrecy == Secrecy::kPrivate && (facts.st_mode & (S_IRWXG | S_IRWXO)) != 0) {
    return Error(Code::kDenied, "other users have access to the key {}: give it mode 600",
                 path.string());
  }
  std::string contents;
  contents.reserve(std::min(static_cast<std::size_t>(facts.st_size), max_bytes));
  std::array<char, 64 << 10> buffer{};
  while (contents.size() <= max_bytes) {
    const ssize_t count = read(file, buffer.data(), buffer.size());
    if (count < 0) return SystemError("read", path);
    if (count == 0) return contents;
    contents.append(buffer.data(), static_cast<std::size_t>(count));
  }
  return Error(Code::kInvalid, "{} is larger than {}", path.string(), FormatSize(max_bytes));
}

Status WriteNewFile(const Path& path, std::string_view contents, Secrecy secrecy) {
  const mode_t mode = secrecy == Secrecy::kPrivate ? 0600 : 0644;
  const int file = open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, mode);
  if (file < 0) return SystemError("create", path);
  const absl::Cleanup closer = [file] { close(file); };
  absl::Cleanup remover = [&path] { unlink(path.c_str()); };
  TF_TRY(WriteAndSync(file, contents, path));
  std::move(remover).Cancel();
  return SyncParent(path);
}

Status ReplaceFile(const Path& path, std::string_view contents, Secrecy secrecy) {
  const Path target = AbsolutePath(path);
  const Path fresh = target.string() + ".partial";
  unlink(fresh.c_str());
  TF_TRY(WriteNewFile(fresh, contents, secrecy));
  TF_TRY(MatchOwner(fresh, Exists(target) ? target : target.parent_path()));
  if (rename(fresh.c_str(), target.c_str()) != 0) return SystemError("replace", target);
  return SyncParent(target);
}

Status AppendToFile(const Path& path, std::string_view contents) {
  if (const Status made = WriteNewFile(path, ""); made.code() != Code::kExists) {
    TF_TRY(made);
    TF_TRY(MatchOwner(path, AbsolutePath(path).parent_path()));
  }
  const int file = open(path.c_str(), O_WRONLY | O_APPEND | O_CLOEXEC);
  if (file < 0) return SystemError("write", path);
  const absl::Cleanup closer = [file] { close(file); };
  TF_TRY(WriteAndSync(file, contents, path));
  return SyncParent(path);
}

Result<std::shared_ptr<void>> LockFile(const Path& path) {
  const int file = open(path.c_str(), O_RDONLY | O_CLOEXEC);
  if (file < 0) return SystemError("open", path);
  std::shared_ptr<void> lock(nullptr, [file](void*) { close(file); });
  if (flock(file, LOCK_EX | LOCK_NB) == 0) return lock;
  if (errno != EWOULDBLOCK) return SystemError("lock", path);
  return Error(Code::kLocked, "another command is using {}: try again when it has ended",
               path.string());
}

}  // namespace tallyfold
