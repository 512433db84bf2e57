#include "replica/permit.h"

#include <cstdint>

#include "base/check.h"
#include "base/coding.h"
#include "disk/files.h"

namespace tallyfold::replica {
namespace {

constexpr std::uint8_t kFormat = 1;

std::string PathOf(const std::string& directory) { return JoinPath(directory, "permit"); }

}  // namespace

Status WritePermit(Disk& disk, const std::string& directory, Version version) {
  std::string contents;
  PutByte(contents, kFormat);
  PutVarint(contents, Number(version));
  return WriteCheckedFile(disk, PathOf(directory), contents);
}

Result<std::optional<Version>> ReadPermit(Disk& disk, const std::string& directory) {
  const Result<std::string> contents = ReadCheckedFile(disk, PathOf(directory));
  if (contents.status().code() == Code::kNotFound) return std::nullopt;
  TF_TRY(contents.status());
  Reader reader(*contents);
  if (reader.ReadByte() != kFormat) reader.Fail();
  const Version version{reader.ReadVarint()};
  TF_TRY(reader.Finish("a permit"));
  return version;
}

Status ClearPermit(Disk& disk, const std::string& directory) {
  return RemoveFile(disk, PathOf(directory));
}

}  // namespace tallyfold::replica
