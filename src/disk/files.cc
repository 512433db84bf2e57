#include "disk/files.h"

#include <algorithm>

#include "base/aligned_buffer.h"
#include "base/check.h"
#include "base/coding.h"
#include "disk/xxh3.h"

namespace tallyfold {
namespace {

constexpr std::size_t kCopyBytes = 1 << 20;
constexpr std::string_view kDraftSuffix = ".new";

std::string_view WithoutTrailingSlashes(std::string_view path) {
  while (path.size() > 1 && path.ends_with('/')) path.remove_suffix(1);
  return path;
}

// The bytes of a file, which may be large, in the two parts that they are held in.
struct Parts {
  std::string_view head;
  std::string_view body;

  std::size_t size() const { return head.size() + body.size(); }
  // Fills the buffer from `offset`, and with zeros past the end.
  void CopyTo(std::span<char> buffer, std::size_t offset) const {
    for (const std::string_view part : {head, body}) {
      const std::size_t skipped = std::min(offset, part.size());
      offset -= skipped;
      buffer = buffer.subspan(part.copy(buffer.data(), buffer.size(), skipped));
    }
    std::ranges::fill(buffer, '\0');
  }
};

Status Replace(File& file, const Parts& bytes) {
  const std::size_t padded = RoundUp(bytes.size(), file.sector_bytes());
  const AlignedBuffer buffer(std::min(padded, kCopyBytes));
  std::size_t offset = 0;
  do {
    const auto piece = buffer.span().first(std::min(buffer.size(), padded - offset));
    bytes.CopyTo(piece, offset);
    TF_TRY(file.Write(offset, piece));
    offset += piece.size();
  } while (offset < padded);
  return file.Truncate(bytes.size());
}

Result<bool> Holds(Disk& disk, const std::string& path, const Parts& bytes) {
  TF_ASSIGN(const auto file, disk.Open(path, OpenMode::kRead));
  TF_ASSIGN(const std::uint64_t size, file->Size());
  if (size != bytes.size()) return false;
  const AlignedBuffer stored(
      std::min<std::size_t>(RoundUp(size, file->sector_bytes()), kCopyBytes));
  std::string expected;
  for (std::size_t offset = 0; offset < size; offset += stored.size()) {
    TF_ASSIGN(const std::size_t length, file->Read(offset, stored.span()));
    expected.resize(std::min<std::size_t>(stored.size(), size - offset));
    bytes.CopyTo(expected, offset);
    if (stored.view().substr(0, length) != expected) return false;
  }
  return true;
}

std::string SealOf(std::string_view contents) {
  std::string seal;
  PutFixed64(seal, Checksum(contents));
  return seal;
}

Status UnlessMissing(const Status& status) {
  return status.code() == Code::kNotFound ? Status() : status;
}

Status RemoveTree(Disk& disk, const std::string& path) {
  const Result<PathFacts> facts = disk.Stat(path);
  TF_TRY(UnlessMissing(facts.status()));
  if (facts.ok() && facts->kind == PathFacts::Kind::kDirectory) {
    TF_ASSIGN(const std::vector<std::string> names, disk.List(path));
    for (const std::string& name : names) TF_TRY(RemoveTree(disk, JoinPath(path, name)));
  }
  return UnlessMissing(disk.Remove(path));
}

}  // namespace

std::string JoinPath(std::string_view directory, std::string_view name) {
  return fmt::format("{}{}{}", directory, directory.ends_with('/') ? "" : "/", name);
}

std::string ParentOf(std::string_view path) {
  const std::size_t slash = WithoutTrailingSlashes(path).rfind('/');
  if (slash == std::string_view::npos) return ".";
  return std::string(WithoutTrailingSlashes(path.substr(0, slash + 1)));
}

std::optional<std::string_view> PathBelow(std::string_view directory, std::string_view path) {
  directory = WithoutTrailingSlashes(directory);
  if (!path.starts_with(directory)) return std::nullopt;
  path.remove_prefix(directory.size());
  if (!path.empty() && !path.starts_with('/') && directory != "/") return std::nullopt;
  return path.substr(std::min(path.find_first_not_of('/'), path.size()));
}

// A directory is made only once its parent's name is durable, so at most the last name is in doubt.
Status CreateDirectories(Disk& disk, const std::string& path) {
  const std::string parent = ParentOf(path);
  const Status listed = disk.List(path).status();
  const bool missing = listed.code() == Code::kNotFound && parent != path;
  if (missing) TF_TRY(CreateDirectories(disk, parent));
  TF_TRY(missing ? disk.CreateDirectory(path) : listed);
  // A mount point's name is on another volume, which may be an image that has no sync at all.
  if (const auto facts = disk.Stat(path); facts.ok() && facts->is_mount_point) return {};
  const Status synced = disk.SyncDirectory(parent);
  // A parent that may not be opened was set up by someone else, and this directory with it.
  return !missing && synced.code() == Code::kDenied ? Status() : synced;
}

// Each of these syncs even if it finds nothing, since an earlier run may have died before it did.
Status RemoveFile(Disk& disk, const std::string& path) {
  TF_TRY(UnlessMissing(disk.Remove(path)));
  return UnlessMissing(disk.SyncDirectory(ParentOf(path)));
}

Status RemoveOwnFiles(Disk& disk, const std::string& directory, const NameTest& is_own) {
  TF_ASSIGN(const std::vector<std::string> paths, ListOwnFiles(disk, directory, is_own));
  for (const std::string& path : paths) TF_TRY(UnlessMissing(disk.Remove(path)));
  return UnlessMissing(disk.SyncDirectory(directory));
}

Status RemoveIfEmpty(Disk& disk, const std::string& directory) {
  const Result<PathFacts> facts = disk.Stat(directory);
  TF_TRY(UnlessMissing(facts.status()));
  if (facts.ok()) {
    if (facts->kind != PathFacts::Kind::kDirectory) return {};
    TF_ASSIGN(const std::vector<std::string> names, disk.List(directory));
    if (!names.empty()) return {};
  }
  const Status removed = RemoveFile(disk, directory);
  return removed.code() == Code::kLocked ? Status() : removed;
}

Status RemoveAll(Disk& disk, const std::string& path) {
  TF_TRY(RemoveTree(disk, path));
  return UnlessMissing(disk.SyncDirectory(ParentOf(path)));
}

Result<std::vector<std::string>> ListOwnFiles(Disk& disk, const std::string& directory,
                                              const NameTest& is_own) {
  std::vector<std::string> paths;
  const Result<std::vector<std::string>> names = disk.List(directory);
  if (names.status().code() == Code::kNotFound) return paths;
  TF_TRY(names.status());
  for (const std::string& name : *names) {
    if (is_own(name)) paths.push_back(JoinPath(directory, name));
  }
  return paths;
}

Result<std::vector<std::string>> ListFiles(Disk& disk, const std::string& path) {
  std::vector<std::string> files;
  const auto names = disk.List(path);
  if (names.status().code() == Code::kNotFound) return files;
  if (names.status().code() == Code::kInvalid) return std::vector{path};
  TF_TRY(names.status());
  for (const std::string& name : *names) {
    TF_ASSIGN(const auto below, ListFiles(disk, JoinPath(path, name)));
    files.insert(files.end(), below.begin(), below.end());
  }
  std::ranges::sort(files);
  return files;
}

Status CopyAll(Disk& from_disk, const std::string& from, Disk& to_disk, const std::string& to) {
  const auto names = from_disk.List(from);
  if (names.status().code() == Code::kInvalid) {
    TF_ASSIGN(const auto source, from_disk.Open(from, OpenMode::kRead));
    TF_ASSIGN(const auto copy, to_disk.Open(to, OpenMode::kCreate));
    TF_TRY(CopyContents(*source, *copy));
    TF_TRY(copy->Sync());
    return to_disk.SyncDirectory(ParentOf(to));
  }
  TF_TRY(names.status());
  TF_TRY(CreateDirectories(to_disk, to));
  for (const std::string& name : *names) {
    TF_TRY(CopyAll(from_disk, JoinPath(from, name), to_disk, JoinPath(to, name)));
  }
  return {};
}

Status CheckStillAtPath(Disk& disk, const std::string& path, const FileId& id) {
  const Result<PathFacts> facts = disk.Stat(path);
  if (facts.ok() && facts->id == id) return {};
  const Code code = facts.status().code();
  if (!facts.ok() && code != Code::kNotFound && code != Code::kInvalid) return facts.status();
  return Error(Code::kIo, "{} was {} while in use", path, facts.ok() ? "replaced" : "removed")
      .At({.file = path});
}

Status ReadExactly(File& file, std::uint64_t offset, std::span<char> buffer) {
  TF_ASSIGN(const std::size_t length, file.Read(offset, buffer));
  if (length == buffer.size()) return {};
  return Error(Code::kCorrupt, "{} ends before byte {}", file.path(), offset + buffer.size())
      .At({.file = file.path(), .offset = offset + length, .length = buffer.size() - length});
}

Status ReadPadded(File& file, std::uint64_t offset, std::span<char> buffer) {
  TF_ASSIGN(const std::size_t length, file.Read(offset, buffer));
  std::ranges::fill(buffer.subspan(length), 0);
  return {};
}

Status CopyContents(File& from, File& to) {
  TF_ASSIGN(const std::uint64_t size, from.Size());
  const std::uint64_t padded = RoundUp(size, std::max(from.sector_bytes(), to.sector_bytes()));
  const AlignedBuffer buffer(std::min<std::uint64_t>(padded, kCopyBytes));
  for (std::uint64_t offset = 0; offset < padded; offset += buffer.size()) {
    const auto piece = buffer.span().first(std::min<std::uint64_t>(buffer.size(), padded - offset));
    TF_TRY(ReadPadded(from, offset, piece));
    TF_TRY(to.Write(offset, piece));
  }
  return to.Truncate(size);
}

Result<std::string> ReadRawFile(Disk& disk, const std::string& path) {
  TF_ASSIGN(const auto file, disk.Open(path, OpenMode::kRead));
  TF_ASSIGN(const std::uint64_t size, file->Size());
  const AlignedBuffer buffer(RoundUp(size, file->sector_bytes()));
  TF_ASSIGN(const std::size_t length, file->Read(0, buffer.span()));
  return std::string(buffer.data(), length);
}

Status WriteRawFile(Disk& disk, const std::string& path, std::string_view bytes) {
  TF_ASSIGN(const auto file, disk.Open(path, OpenMode::kCreate));
  return Replace(*file, {.body = bytes});
}

std::string DraftOf(std::string_view path) { return fmt::format("{}{}", path, kDraftSuffix); }

std::string_view WithoutDraftSuffix(std::string_view path) {
  if (path.ends_with(kDraftSuffix)) path.remove_suffix(kDraftSuffix.size());
  return path;
}

Status OverwriteCheckedFile(File& file, std::string_view contents) {
  TF_TRY(Replace(file, {SealOf(contents), contents}));
  return file.Sync();
}

namespace {

Status ReplaceThroughDraft(Disk& disk, const std::string& path, const Parts& bytes) {
  const std::string temporary = DraftOf(path);
  TF_ASSIGN(const auto file, disk.Open(temporary, OpenMode::kCreate));
  TF_TRY(Replace(*file, bytes));
  TF_TRY(file->Sync());
  const Result<bool> stored = Holds(disk, temporary, bytes);
  if (stored.status().code() != Code::kCorrupt) TF_TRY(stored.status());
  if (!stored.ok() || !*stored) {
    // Written again, the same draft would lie on the same sectors.
    TF_TRY(disk.Remove(temporary));
    return Error(Code::kIo, "{} does not read back as it was written", temporary)
        .At({.file = temporary});
  }
  TF_TRY(disk.Rename(temporary, path));
  return disk.SyncDirectory(ParentOf(path));
}

}  // namespace

Status ReplaceFile(Disk& disk, const std::string& path, std::string_view bytes) {
  return ReplaceThroughDraft(disk, path, {.body = bytes});
}

Status WriteCheckedFile(Disk& disk, const std::string& path, std::string_view contents) {
  return ReplaceThroughDraft(disk, path, {SealOf(contents), contents});
}

Result<std::string> ReadCheckedFile(Disk& disk, const std::string& path) {
  TF_ASSIGN(std::string bytes, ReadRawFile(disk, path));
  Reader reader(bytes);
  const std::uint64_t checksum = reader.ReadFixed64();
  if (!reader.ok() || checksum != Checksum(reader.rest())) {
    return Error(Code::kCorrupt, "{} fails its checksum", path).At({.file = path});
  }
  bytes.erase(0, sizeof(checksum));
  return bytes;
}

std::uint64_t Checksum(std::string_view bytes, std::uint64_t seed) {
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}

}  // namespace tallyfold
