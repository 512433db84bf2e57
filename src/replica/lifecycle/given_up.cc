#include "replica/lifecycle/given_up.h"

#include <algorithm>
#include <charconv>
#include <cstdint>
#include <string_view>
#include <vector>

#include "base/check.h"
#include "disk/files.h"

namespace tallyfold::replica {
namespace {

constexpr std::string_view kPrefix = "given-up.";

std::string NameOf(Version version) { return fmt::format("{}{}", kPrefix, Number(version)); }

}  // namespace

Result<Version> ReadGivenUp(Disk& disk, const std::string& directory) {
  TF_ASSIGN(const std::vector<std::string> names, disk.List(directory));
  Version highest{};
  for (const std::string& name : names) {
    if (!name.starts_with(kPrefix)) continue;
    std::uint64_t number = 0;
    std::from_chars(name.data() + kPrefix.size(), name.data() + name.size(), number);
    if (name == NameOf(Version{number})) highest = std::max(highest, Version{number});
  }
  return highest;
}

Status WriteGivenUp(Disk& disk, const std::string& directory, Version version) {
  TF_ASSIGN(const Version noted, ReadGivenUp(disk, directory));
  const std::string path = JoinPath(directory, NameOf(version));
  if (noted == Version{0}) {
    TF_TRY(disk.Open(path, OpenMode::kCreate).status());
  } else if (noted != version) {
    TF_TRY(disk.Rename(JoinPath(directory, NameOf(noted)), path));
  }
  return disk.SyncDirectory(directory);
}

Status ClearGivenUp(Disk& disk, const std::string& directory) {
  TF_ASSIGN(const Version noted, ReadGivenUp(disk, directory));
  return RemoveFile(disk, JoinPath(directory, NameOf(noted)));
}

}  // namespace tallyfold::replica
