#include "replica/permit.h"

#include <cstdint>

#include "base/check.h"
#include "base/coding.h"
#include "disk/files.h"

namespace tallyfold::replica {
namespace {

constexpr std::uint8_t kFormat = 1;

std::string PathOf(const std::string& directory) { return JoinPath(directory, "permit"); }
std::string PathOfReached(const std::string& directory) { return JoinPath(directory, "reached"); }

Status WriteVersion(Disk& disk, const std::string& path, Version version) {
  std::string contents;
  PutByte(contents, kFormat);
  PutVarint(contents, Number(version));
  return WriteCheckedFile(disk, path, contents);
}

Result<std::optional<Version>> ReadVersion(Disk& disk, const std::string& path) {
  const Result<std::string> contents = ReadCheckedFile(disk, path);
  if (contents.status().code() == Code::kNotFound) return std::nullopt;
  TF_TRY(contents.status());
  Reader reader(*contents);
  if (reader.ReadByte() != kFormat) reader.Fail();
  const Version version{reader.ReadVarint()};
  TF_TRY(reader.Finish(path));
  return version;
}

}  // namespace

Status NoteReached(Disk& disk, const std::string& directory, Version version) {
  const Result<std::optional<Version>> noted = ReadVersion(disk, PathOfReached(directory));
  if (noted.ok() && *noted >= version) return {};
  return WriteVersion(disk, PathOfReached(directory), version);
}

Status ForgetReached(Disk& disk, const std::string& directory) {
  return RemoveFile(disk, PathOfReached(directory));
}

Status CheckPermit(Disk& disk, const std::string& directory, Version version) {
  TF_ASSIGN(const std::optional<Version> reached, ReadVersion(disk, PathOfReached(directory)));
  if (!reached || *reached <= version) return {};
  return Error(Code::kDenied,
               "{} was restored from backups that reached version {}, so the ledger cannot go on "
               "from {}. To give up the later versions, restore every node with --go-back",
               directory, Number(*reached), Number(version));
}

Status WritePermit(Disk& disk, const std::string& directory, Version version) {
  TF_TRY(CheckPermit(disk, directory, version));
  return WriteVersion(disk, PathOf(directory), version);
}

Result<std::optional<Version>> ReadPermit(Disk& disk, const std::string& directory) {
  return ReadVersion(disk, PathOf(directory));
}

Status ClearPermit(Disk& disk, const std::string& directory) {
  return RemoveFile(disk, PathOf(directory));
}

}  // namespace tallyfold::replica
