// `tallyfold adopt`, the way out when a store's folder is refused as `locked`.

#include <fmt/format.h>

#include <memory>

#include "base/check.h"
#include "cli/program.h"
#include "engine/directory/stamp.h"
#include "node/host/console.h"
#include "tallyfold/directory.h"

namespace tallyfold {
namespace {

struct AdoptArguments {
  std::vector<std::string> folders;
  std::string data;
  bool yes = false;
};

Result<std::string> DirectoryOf(const AdoptArguments& arguments, Disk& disk) {
  if (!arguments.data.empty()) return arguments.data;
  const std::string& folder = arguments.folders.front();
  TF_TRY(disk.List(folder).status());
  TF_ASSIGN(const StampFiles files, StampFiles::Read(disk, folder));
  if (files.stamp()) return files.stamp()->directory;
  return Error(Code::kInvalid, "{} has no stamp that names a data directory: give --data", folder);
}

Status Adopt(const AdoptArguments& arguments) {
  const std::unique_ptr<Disk> disk = NewRealDisk();
  TF_ASSIGN(const std::string directory, DirectoryOf(arguments, *disk));
  const auto confirm = [&](const std::string& risks) { return Confirm(risks, arguments.yes); };
  TF_ASSIGN(const std::size_t adopted, AdoptFolders(directory, arguments.folders, *disk, confirm));
  PrintLine(fmt::format("{} may {} use {}", directory, adopted > 0 ? "now" : "already",
                        fmt::join(arguments.folders, " and ")));
  return {};
}

}  // namespace

void AddAdoptCommand(Command program) {
  Command command =
      program.Subcommand("adopt", "Give a data directory a store's folder that it was refused");
  auto arguments = std::make_shared<AdoptArguments>();
  command.Add("folder", arguments->folders, "The folders that the refusal names")
      .Named("DIR")
      .Required();
  command
      .Add("--data", arguments->data, "The data directory, if not the one at the path in the stamp")
      .Named("DIR");
  command.AddFlag("--yes", arguments->yes, "Do not ask");
  command.Run([arguments] { return Adopt(*arguments); });
}

}  // namespace tallyfold
